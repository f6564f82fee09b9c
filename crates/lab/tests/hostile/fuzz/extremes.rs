//! Insiders sign extreme dates and counts, while members use the community and relays come and go. No client may panic or
//! spin, and each must open again. `FUZZ_SEEDS=1000` runs more than the usual few.

use std::collections::BTreeSet;
use std::hint::black_box;

use folkmoot_client::{
    Cause, Command, Event, Folder, GapChange, InviteTerms, Outcome, StaffCommand,
};
use folkmoot_protocol::checkpoint::Warrant;
use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::direct::Pair;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_session::{audit, status};
use rand::Rng;
use rayon::prelude::*;

use super::insider::{self, FORGERIES, Insider, LAX};
use crate::moot::*;

const SEEDS: u64 = 48;
const RELAYS: usize = 4;
const ROUNDS: usize = 10;
/// Long enough for a round of tallies.
const SETTLING_S: u64 = 75;

fn invite(moot: &mut Moot, terms: InviteTerms) -> folkmoot_protocol::invite::Invite {
    match moot.order(OWNER, StaffCommand::Invite(terms)) {
        Outcome::Invite(invite) => *invite,
        other => panic!("{other:?}"),
    }
}

/// A refusal is a sound answer.
fn attempt(moot: &mut Moot, member: usize, command: Command) {
    let now = moot.now_for(member);
    _ = moot.members[member].client.handle_command(now, command);
}

fn write_directly(moot: &mut Moot, from: usize, to: usize) {
    let pair = Pair::new(&moot.secret_key(from), moot.key(to), moot.address.community).unwrap();
    attempt(moot, from, Command::Converse { peer: moot.key(to), stance: None });
    attempt(moot, from, Command::Send { channel: pair.channel(), body: Body::text("psst") });
}

fn restart_relay(moot: &mut Moot, relay: usize, is_wiped: bool) {
    let mut server = moot.stop_relay(relay).unwrap();
    moot.wait(2);
    match is_wiped {
        true => server.wipe_at(std::time::Duration::from_millis(moot.now().unix_ms)),
        false => server.restart(),
    }
    moot.relays[relay] = Some(server);
}

/// A community with two stewards, a warrant, an open role, an applicant, conversations, marks and claims.
fn begin(seed: u64) -> Insider {
    let mut moot = Moot::on(RELAYS, !seed.is_multiple_of(3));
    moot.relays[LAX].as_mut().unwrap().takes_any_date = true;
    moot.resumes = seed.is_multiple_of(2);
    crate::old_decisions::set_steward(&mut moot, MEG, true);
    let edits = Vec::from_iter(Warrant::due(&moot.fold(OWNER), true, &[]));
    crate::costs::sign(&mut moot, OWNER, Action::Edit { edits });
    let role = crate::member_roles::role(&mut moot, "Birds", true);
    let queued = invite(&mut moot, InviteTerms { needs_approval: true, ..<_>::default() });
    let limited = invite(&mut moot, InviteTerms { max_uses: Some(3), ..<_>::default() });
    let (applicant, _) = (moot.arrive(&queued), moot.arrive(&limited));
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    for (from, to) in [(XAN, YUL), (YUL, XAN), (ANN, YUL)] {
        write_directly(&mut moot, from, to);
        moot.wait(1);
    }
    moot.command(XAN, Command::Send { channel: moot.general(), body: Body::text("hello") });
    restart_relay(&mut moot, 1, false);
    moot.wait(SETTLING_S);
    Insider::new(moot, seed, limited, role, applicant)
}

/// Something that honest members or relays do.
fn carry_on(insider: &mut Insider) {
    let member = insider.pick(&[OWNER, ANN, MEG, XAN, YUL, YUL]);
    let (relay, deed) = (insider.rng.random_range(1..RELAYS), insider.rng.random_range(0..14));
    let (moot, role) = (&mut insider.moot, insider.role);
    let channel = moot.general();
    match deed {
        0 | 1 => restart_relay(moot, relay, deed == 0),
        2 => moot.restart_as_stored(member),
        3 => _ = moot.second_device(member),
        4 => _ = moot.arrive(&insider.invite),
        5 => write_directly(moot, member, if member == YUL { XAN } else { YUL }),
        6 => attempt(moot, member, Command::History { channel, until: None, count: 20 }),
        7 => attempt(moot, OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community))),
        8 => attempt(moot, XAN, Command::PickRole { role, on: relay == 1 }),
        9 => attempt(moot, MEG, Command::ReadReports { folder: Folder::Cases, since: None }),
        10 => attempt(moot, OWNER, Command::Vouch),
        11 => attempt(moot, OWNER, Command::Refill(crate::moves::urls(relay..relay + 1))),
        _ => attempt(moot, member, Command::Send { channel, body: Body::text("on") }),
    }
}

/// Reads all that a screen would.
fn look(moot: &mut Moot, member: usize) {
    let (client, everything) = (&moot.members[member].client, audit::Filter::default());
    let (view, state) = (client.view(), client.status());
    black_box((
        client.applicants(),
        client.outbox(),
        client.queue(),
        client.follow_marks().count(),
    ));
    black_box((view.roles(), view.invites(), view.members(), view.banned(), view.conversations()));
    black_box((audit::entries(&view, &everything, 0, usize::MAX), status::obstacle(&state)));
    black_box(status::verification_in_words(&view, &state));
    let conversations = view.conversations().into_iter().map(|it| it.channel);
    for channel in view.channels().into_iter().map(|it| it.id).chain(conversations) {
        black_box(view.pins(channel));
        attempt(moot, member, Command::Follow { channel, since_ms: None });
        attempt(moot, member, Command::History { channel, until: None, count: 20 });
    }
}

/// Gives the kinds of thing that were signed.
fn run(seed: u64) -> BTreeSet<&'static str> {
    let (mut insider, mut signed) = (begin(seed), BTreeSet::new());
    for _ in 0..ROUNDS {
        let forge = insider.pick(&FORGERIES);
        signed.extend(forge(&mut insider));
        insider.moot.wait(1);
        carry_on(&mut insider);
        insider.moot.wait(insider.rng.random_range(1..10));
    }
    let moot = &mut insider.moot;
    restart_relay(moot, 2, false);
    (0..moot.members.len()).for_each(|member| look(moot, member));
    moot.wait(SETTLING_S);
    (OWNER..=YUL).for_each(|member| moot.restart_as_stored(member));
    moot.wait(10);
    (OWNER..=YUL).for_each(|member| look(moot, member));

    // The owner can still act on all this.
    let (targets, reason) = (vec![moot.key(MEG)], String::new());
    moot.order(OWNER, StaffCommand::Ban { targets, purge: false, reason });
    moot.wait(10);
    assert!(!moot.fold(YUL).is_member(Scope::Community, moot.key(MEG)), "seed {seed}");
    signed
}

#[test]
fn extreme_numbers_that_are_well_signed_stop_no_client() {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    let play = |seed| std::panic::catch_unwind(|| run(seed)).map_err(|_| seed);
    let runs: Vec<_> = (0..seeds).into_par_iter().map(play).collect();
    assert_eq!(Vec::from_iter(runs.iter().filter_map(|run| run.clone().err())), [0; 0]);
    let signed = BTreeSet::from_iter(runs.into_iter().flatten().flatten());
    assert_eq!(signed.len(), 14, "some kind was never signed: {signed:?}");
}

#[test]
fn a_channel_that_is_dated_in_the_future_does_not_pass_for_whole_once_its_posts_are_lost() {
    for ahead_s in [0, 86_400, u64::MAX] {
        let mut moot = Moot::on(3, true);
        let channel = ChannelId::random(false, &mut moot.rng);
        let at = moot.unix_s().saturating_add(ahead_s);
        let naming = insider::naming(&mut moot, channel).unwrap();
        let draft = moot.draft(ANN, Action::Edit { edits: vec![naming] });
        moot.forge(ANN, Draft { at, ..draft });
        moot.wait(2);
        moot.command(XAN, Command::Send { channel, body: Body::text("lost") });
        moot.wait(5);
        crate::moves::stop(&mut moot, [XAN]);
        let stopped = Vec::from_iter((0..3).map(|relay| moot.stop_relay(relay).unwrap()));
        for (relay, mut server) in stopped.into_iter().enumerate() {
            server.wipe_at(std::time::Duration::from_millis(moot.now().unix_ms));
            moot.relays[relay] = Some(server);
        }
        moot.wait(SETTLING_S);
        assert!(crate::moves::read_afresh(&mut moot, channel).0.is_empty());
        let mut gaps = moot.members[YUL].events.iter().flat_map(|event| match event {
            Event::GapsChanged { change: GapChange::Fetched { left, .. }, .. } => &left[..],
            _ => &[],
        });
        assert!(gaps.any(|gap| matches!(gap.cause, Cause::Lost { .. })), "{ahead_s} s ahead");
    }
}
