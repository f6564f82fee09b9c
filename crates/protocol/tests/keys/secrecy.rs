//! No removed account can open an epoch made after its removal, whatever it once held or made.

use std::collections::BTreeMap;

use folkmoot_protocol::authority::Verdict;
use folkmoot_protocol::control::{Action, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};
use folkmoot_protocol::keys::{Opening, Refusal, Repairs, Roster, ScopeRoster, Standing};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::attacker::attack;
use crate::world::{COMMUNITY, World, sorted};

/// The owner, two admins, and members enough for three levels of cohorts.
fn cast(seed: u64) -> (World, [SecretKey; 3], Vec<SecretKey>) {
    let mut world = World::new(seed);
    let mut members = world.join(200);
    let staff = [world.owner.clone(), members.pop().unwrap(), members.pop().unwrap()];
    staff[1..].iter().for_each(|admin| world.appoint(admin, Rank::ADMIN));
    (world, staff, members)
}

/// Also checks that the attacker works, by having it open `before`.
fn assert_locked_out(world: &World, pool: &[&SecretKey], before: EventId, after: EventId) {
    let loot = attack(world, pool.iter().copied());
    assert!(loot.has_secret(world, before));
    assert!(!loot.has_secret(world, after) && !loot.has_text_key(world, after));
}

#[test]
fn banned_members_together_open_nothing_later() {
    let (mut world, [owner, ..], members) = cast(1);
    let mut before = world.rotate(&owner, COMMUNITY);
    for banned in [1, 2, 30, 190] {
        world.ban(&owner, &members[..banned]);
        let after = world.rotate(&owner, COMMUNITY);
        assert_locked_out(&world, &members[..banned].iter().collect::<Vec<_>>(), before, after);
        before = after;
    }
}

/// A rotator who minds who is in a cohort, and not who made it.
struct Untracked<'a>(ScopeRoster<'a>);

impl Roster for Untracked<'_> {
    fn scope(&self) -> Scope {
        self.0.scope()
    }

    fn contains(&self, account: &MemberKey) -> bool {
        self.0.contains(account)
    }

    fn count(&self) -> usize {
        self.0.count()
    }

    fn members(&self) -> impl Iterator<Item = MemberKey> {
        self.0.members()
    }

    fn standing(&self, _: &MemberKey) -> Standing {
        Standing::Staff
    }
}

#[test]
fn a_removed_maker_is_locked_out_only_because_makers_are_tracked() {
    let (mut world, [owner, alice, _], _) = cast(2);
    let before = world.rotate(&alice, COMMUNITY);
    world.ban(&owner, [&alice]);

    let mut careless = world.fork();
    let epoch =
        careless.prepare(&owner, &Untracked(world.roster(COMMUNITY)), &Repairs::default(), false);
    let leaky = careless.publish(&owner, COMMUNITY, epoch);
    assert_eq!(careless.open(&alice, leaky), Opening::Refused(Refusal::NotIncluded));
    assert!(attack(&careless, [&alice]).has_secret(&careless, leaky));
    assert_eq!(
        careless.forest(COMMUNITY).compare(&careless.roster(COMMUNITY)).included,
        [alice.public()]
    );

    let after = world.rotate(&owner, COMMUNITY);
    assert_locked_out(&world, &[&alice], before, after);
}

/// Alice makes a few cohorts, Bob builds above them, and she is banned long after she was demoted.
#[test]
fn knowing_a_cohort_taints_those_that_others_built_above_it() {
    let (mut world, [owner, alice, bob], members) = cast(3);
    world.rotate(&owner, COMMUNITY);
    world.ban(&alice, &members[..5]);
    world.rotate(&alice, COMMUNITY);
    world.ban(&bob, &members[5..25]);
    let before = world.rotate(&bob, COMMUNITY);
    world.decree(Action::Demote { target: alice.public() });
    world.ban(&bob, [&alice]);
    let after = world.rotate(&bob, COMMUNITY);
    assert_locked_out(&world, &[&alice], before, after);
}

/// ```text
/// rotation ─┬─ alice bans A ── alice rotates ─┬─ rotation
///           └─ bob bans B ──── bob rotates ───┘
/// ```
#[test]
fn rival_rotations_are_merged_by_one_that_neither_target_opens() {
    let (mut world, [owner, alice, bob], members) = cast(4);
    world.rotate(&owner, COMMUNITY);
    let mut branch = world.fork();
    world.ban(&alice, [&members[0]]);
    let by_alice = world.rotate(&alice, COMMUNITY);
    branch.ban(&bob, [&members[1]]);
    let by_bob = branch.rotate(&bob, COMMUNITY);
    world.merge(branch);
    assert!(world.authority.sendable(COMMUNITY).is_err());

    let after = world.rotate(&owner, COMMUNITY);
    assert_locked_out(&world, &[&members[0]], by_bob, by_alice);
    assert_locked_out(&world, &[&members[1]], by_alice, by_bob);
    assert_locked_out(&world, &[&members[0], &members[1]], by_bob, after);
    for epoch in [by_alice, by_bob, after] {
        assert_eq!(world.open(&members[2], epoch), world.opened(epoch));
    }
}

/// ```text
/// rotation ─┬─ alice bans A ── alice rotates ─┬─ rotation
///           └─ owner bans alice ──────────────┘
/// ```
#[test]
fn a_voided_ban_takes_a_new_rotation_that_keeps_nothing_of_the_void_one() {
    let (mut world, [owner, alice, _], members) = cast(5);
    world.rotate(&owner, COMMUNITY);
    let mut branch = world.fork();
    world.ban(&alice, [&members[0]]);
    let void = world.rotate(&alice, COMMUNITY);
    let forest = world.forest(COMMUNITY);
    branch.ban(&owner, [&alice]);
    world.merge(branch);
    assert!(matches!(world.authority.verdict(void), Some(Verdict::Void(_))));

    // A steward may still hold the void rotation's cohorts.
    let (repairs, inheritance) = Default::default();
    let roster = ScopeRoster(&world.authority, COMMUNITY);
    let epoch = forest.rotate(&roster, &owner, &repairs, &inheritance, &mut world.rng).unwrap();
    let after = world.publish(&owner, COMMUNITY, epoch);
    assert_locked_out(&world, &[&alice], void, after);
    assert_eq!(world.open(&members[0], after), world.opened(after));
    world.deliver(&members[0], COMMUNITY);
    assert!(!attack(&world, [&members[0]]).has_secret(&world, void));
}

#[test]
fn a_readmitted_maker_cannot_read_their_absence() {
    let (mut world, [owner, alice, _], _) = cast(6);
    let before = world.rotate(&alice, COMMUNITY);
    world.ban(&owner, [&alice]);
    let absent = [world.rotate(&owner, COMMUNITY), world.rotate(&owner, COMMUNITY)];
    assert_eq!(world.deliverable(COMMUNITY, alice.public(), true), []);
    world.appoint(&alice, Rank::ADMIN);
    world.deliver(&alice, COMMUNITY);
    let back = world.rotate(&alice, COMMUNITY);
    // Having no key to the epochs that she missed, she broke the chain of text keys. The owner mends it.
    assert!(!attack(&world, [&alice]).has_text_key(&world, absent[1]));
    world.rotate(&owner, COMMUNITY);
    world.deliver(&alice, COMMUNITY);

    let loot = attack(&world, [&alice]);
    assert!(loot.has_secret(&world, before) && loot.has_secret(&world, back));
    for epoch in absent {
        assert!(!loot.has_secret(&world, epoch));
        assert!(loot.has_text_key(&world, epoch), "names given meanwhile must be readable");
    }
}

#[test]
fn a_joiner_banned_before_they_were_in_any_cohort_opens_nothing_later() {
    let (mut world, [owner, ..], _) = cast(7);
    let before = world.rotate(&owner, COMMUNITY);
    let joiner = world.join(1).remove(0);
    world.deliver(&joiner, COMMUNITY);
    world.ban(&owner, [&joiner]);
    let after = world.rotate(&owner, COMMUNITY);
    assert_locked_out(&world, &[&joiner], before, after);
}

#[test]
fn precomputed_cohorts_are_no_way_in_for_those_who_go_before_or_after() {
    let (mut world, [owner, alice, _], members) = cast(9);
    let before = world.rotate(&owner, COMMUNITY);
    let joiners = world.join(60);
    world.ban(&owner, &members[..60]);
    // Alice stops half way, and is banned with some of those for whom she dealt.
    assert!(!world.precompute_cohorts(&alice, COMMUNITY, 60).is_empty());
    assert!((30..=60).contains(&world.ahead[&COMMUNITY].arrears(&world.roster(COMMUNITY))));
    let gone: Vec<_> = members[..70].iter().chain(&joiners[..10]).chain([&alice]).collect();
    world.ban(&owner, gone[60..].iter().copied());
    let after = world.rotate(&owner, COMMUNITY);
    assert_locked_out(&world, &gone, before, after);
    for member in members[70..].iter().chain(&joiners[10..]) {
        assert_eq!(world.open(member, after), world.opened(after));
    }
}

#[test]
fn a_private_channel_shuts_out_other_members_and_its_own_removed() {
    let (mut world, [owner, alice, bob], members) = cast(8);
    let scope = ChannelId::random(true, &mut world.rng).scope();
    world.admit(scope, &sorted(members[..60].iter().chain([&alice, &bob])));
    let community = world.rotate(&owner, COMMUNITY);
    let first = world.rotate(&alice, scope);
    assert_locked_out(&world, &members[60..].iter().collect::<Vec<_>>(), community, first);

    // Alice is still an admin of the community, but no longer entitled to what she made here.
    world.decree(Action::Kick { scope, targets: vec![alice.public()], left: true, reason: None });
    let second = world.rotate(&bob, scope);
    assert_locked_out(&world, &[&alice], first, second);

    world.ban(&owner, [&members[0]]);
    let later = world.rotate(&owner, COMMUNITY);
    assert_locked_out(&world, &[&members[0]], second, later);
    let third = world.rotate(&bob, scope);
    assert_locked_out(&world, &[&members[0]], second, third);

    let all = [community, later, second, third];
    all.iter().for_each(|&epoch| assert_eq!(world.open(&members[1], epoch), world.opened(epoch)));
    let keyring = &world.keyrings[&members[1].public()];
    let pairs =
        [(community, None), (community, Some(second)), (later, Some(second)), (later, Some(third))];
    let chat_keys = pairs.map(|(epoch, private)| keyring.chat_key(epoch, private).unwrap().0);
    assert_eq!(std::collections::BTreeSet::from(chat_keys).len(), pairs.len());
}

/// Anything that honest staff might do next. The first few `accounts` are the ones who come to hold rank.
fn step(world: &mut World, accounts: &[SecretKey], channel: Scope, untracked: bool) {
    let staff =
        accounts[..5].iter().filter(|one| world.authority.rank(one.public()) > Rank::MEMBER);
    let staff: Vec<_> = staff.chain([&world.owner]).cloned().collect();
    let by = staff.choose(&mut world.rng).unwrap();
    let among = if world.rng.random_bool(0.4) { 5 } else { accounts.len() };
    let target = accounts[..among].choose(&mut world.rng).unwrap();
    let scope = if world.rng.random_bool(0.3) { channel } else { COMMUNITY };
    let targets = vec![target.public()];
    if world.rng.random_bool(0.3) && world.authority.is_member(scope, by.public()) {
        let most = world.rng.random_range(1..200);
        world.precompute_cohorts(by, scope, most);
    }
    match world.rng.random_range(0..12) {
        0 => world.ban(by, [target]),
        1 => world.ban(&world.owner.clone(), [target]),
        2 => drop(world.decree(Action::Kick { scope, targets, left: false, reason: None })),
        3 => drop(world.decree(Action::Demote { target: target.public() })),
        4 if among == 5 => world.appoint(target, Rank::ADMIN),
        4 | 5 => {
            world.decree(Action::Unban { targets: targets.clone() });
            world.admit(scope, &targets);
            world.deliver(target, scope);
        }
        6 => drop(world.deliver(target, scope)),
        _ if !world.authority.is_member(scope, by.public()) => {}
        _ if untracked => {
            let authority = world.authority.clone();
            let epoch = world.prepare(
                by,
                &Untracked(ScopeRoster(&authority, scope)),
                &Repairs::default(),
                false,
            );
            world.publish(by, scope, epoch);
        }
        _ => {
            // The second roster has no snapshot, so it is compared from nothing.
            let (forest, roster) = (world.forest(scope), world.roster(scope));
            assert_eq!(forest.compare(&roster), forest.compare(&Untracked(roster)));
            world.rotate(by, scope);
        }
    }
}

/// Plays a random history with forks, and counts the epochs attacked and those that fell.
fn attack_random_history(seed: u64, untracked: bool) -> (usize, usize) {
    let mut world = World::new(seed);
    let accounts = world.join(150);
    accounts[..5].iter().for_each(|admin| world.appoint(admin, Rank::ADMIN));
    let channel = ChannelId::random(true, &mut world.rng).scope();
    world.admit(channel, &sorted(&accounts[..40]));
    for _ in 0..8 {
        let mut branch = world.fork();
        for side in [&mut world, &mut branch] {
            (0..side.rng.random_range(0..6))
                .for_each(|_| step(side, &accounts, channel, untracked));
        }
        world.merge(branch);
    }

    let mut by_pool: BTreeMap<Vec<usize>, Vec<EventId>> = BTreeMap::new();
    let authority = world.authority.clone();
    for epoch in world.epochs.keys().copied().collect::<Vec<_>>() {
        let audience = authority.audience(epoch).unwrap();
        let removed = |&at: &usize| audience.left_out_by_removal(accounts[at].public());
        by_pool.entry((0..accounts.len()).filter(removed).collect()).or_default().push(epoch);
        for account in &accounts[..25] {
            let opens = world.open(account, epoch) == world.opened(epoch);
            assert_eq!(opens, audience.contains(account.public()), "seed {seed}");
        }
    }
    by_pool.remove(&Vec::new());
    let fallen = by_pool.iter().map(|(pool, epochs)| {
        let loot = attack(&world, pool.iter().map(|&at| &accounts[at]));
        epochs.iter().filter(|&&epoch| loot.has_secret(&world, epoch)).count()
    });
    (by_pool.values().map(Vec::len).sum(), fallen.sum())
}

fn attack_random_histories(seeds: u64, untracked: bool) -> (usize, usize) {
    let (attacked, fallen) = std::thread::scope(|scope| {
        let play = |seed| scope.spawn(move || attack_random_history(seed, untracked));
        let runs: Vec<_> = (0..seeds).map(play).collect();
        let results = runs.into_iter().map(|run| run.join().unwrap());
        results.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
    });
    println!(
        "{seeds} histories, {attacked} epochs after a removal, {fallen} opened by the removed"
    );
    (attacked, fallen)
}

fn seeds() -> u64 {
    std::env::var("SECRECY_SEEDS").map_or(12, |seeds| seeds.parse().unwrap())
}

#[test]
fn random_histories_keep_every_epoch_from_all_the_removed_together() {
    let (attacked, fallen) = attack_random_histories(seeds(), false);
    assert!(attacked as u64 > 5 * seeds());
    assert_eq!(fallen, 0);
}

#[test]
fn the_same_histories_leak_without_maker_tracking() {
    assert!(attack_random_histories(seeds(), true).1 > 0);
}
