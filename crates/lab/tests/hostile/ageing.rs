//! What a start, a rotation, a rest and a page cost at two ages, ten times apart. `--nocapture` prints the figures.

use std::sync::Arc;

use folkmoot_client::{Command, Event, Outcome, Setting, StaffCommand};
use folkmoot_protocol::authority::{Authority, visits};
use folkmoot_protocol::control::{Action, Admission, Draft, Field, Permissions, Rank};
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::keys::{Forest, Keyring, Repairs, ScopeRoster};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Tag;
use folkmoot_session::audit;

use crate::costs::{Cost, strangers};
use crate::member_roles::view;
use crate::moot::*;
use crate::moved_addresses::talk_under_a_void_rotation;

const EPOCHS_A_DAY: usize = 8;
const EPOCHS_AN_ADDRESS: usize = 64;
/// In days. The first fills every window that a start looks at: 30 days of decisions, and 400 keys to give to newcomers.
const AGES: [usize; 2] = [52, 520];
/// In visits and bytes, for each of the [`MEASURED`]. A search by date begins up to 128 events early, and positions take more digits.
/// Staff listen to up to 900 former staff. One pass over the added epochs makes 3,744 visits, and naming the added staff 45 KB.
const SLACK: [(u64, usize); 3] = [(5_000, 4_000), (2_000, 1_000), (400, 600)];
/// The key of the record that says which former staff need not be listed again.
const CLEARED_STAFF: u8 = 211;
const MEASURED: [usize; 3] = [OWNER, ANN, YUL];

/// Gives the event to the relays and to every disk.
fn append(moot: &mut Moot, log: &mut Authority, action: Action) {
    let draft = Draft { parents: log.heads().collect(), ..moot.draft(OWNER, action) };
    let event = Arc::new(draft.sign(&moot.secret_key(OWNER)).unwrap());
    log.insert(event.clone()).unwrap();
    let offset = log.offset(event.id()).unwrap();
    moot.publish(OWNER, |publisher, rng| publisher.control(&event, offset, rng));
    moot.members.iter_mut().for_each(|member| member.log.push(event.clone()));
}

fn rotate(moot: &mut Moot, log: &mut Authority, keyring: &mut Keyring, moves: bool) {
    let scope = Scope::Community;
    keyring.survey(log, &[]);
    let (roster, inheritance) = (ScopeRoster(log, scope), keyring.inheritance(log, scope, moves));
    let new = Forest::default()
        .rotate(&roster, &moot.secret_key(OWNER), &Repairs::default(), &inheritance, &mut moot.rng)
        .unwrap();
    for (_, piece) in &new.pieces {
        moot.publish(OWNER, |publisher, rng| publisher.piece(piece, None, rng));
    }
    append(moot, log, Action::Rotate { scope, keys: new.keys() });
    keyring.accept(log, log.epoch(scope).unwrap(), &new.secret).unwrap();
}

/// Each epoch follows the admission and the ban of a stranger. Each day a moderator comes and goes, and the log is marked
/// as packed. The addresses last moved 32 epochs ago.
fn aged(days: usize) -> Moot {
    let (mut moot, scope) = (Moot::on(3, true), Scope::Community);
    let mut log = Authority::clone(&moot.fold(OWNER));
    let mut keyring = view(&moot, OWNER).keyring().clone();
    for number in (0..days * EPOCHS_A_DAY).rev() {
        let moves = number % EPOCHS_AN_ADDRESS == EPOCHS_AN_ADDRESS / 2;
        if number % EPOCHS_A_DAY == EPOCHS_A_DAY / 2 {
            moot.pass_days(1);
            let (to, rank) = (strangers(&mut moot, 1)[0], Rank::MODERATOR);
            let (permissions, request_key) = (Permissions::KICK, [].into());
            let grant = Action::Grant { to, rank, permissions, role: None, request_key };
            for action in [grant, Action::Demote { target: to }, Action::Merge { packed: true }] {
                append(&mut moot, &mut log, action);
            }
        }
        let targets = strangers(&mut moot, 1);
        let members = vec![Admission::new(targets[0], None)];
        append(&mut moot, &mut log, Action::Admit { scope, invite: None, members, names: None });
        append(&mut moot, &mut log, Action::Ban { targets, purge: false, reason: None });
        rotate(&mut moot, &mut log, &mut keyring, moves);
    }
    moot.pass_days(1);
    moot.has_pages = true;
    for member in MEASURED {
        moot.members[member].lag = TICK;
        moot.restart_with_records(member);
    }
    moot.wait(30);
    for member in MEASURED {
        moot.command(member, Command::Follow { channel: moot.general(), since_ms: None });
    }
    for _ in 0..60 {
        moot.command(ANN, Command::Send { channel: moot.general(), body: Body::text("hello") });
        moot.wait(5);
    }
    moot
}

fn rotation(moot: &mut Moot) {
    let before = moot.epoch();
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(10);
    assert_ne!(moot.epoch(), before);
    assert!(view(moot, YUL).keyring().secret(moot.epoch()).is_some());
}

/// Each sends a message.
fn start(moot: &mut Moot, resumes: bool) {
    moot.resumes = resumes;
    for member in MEASURED {
        moot.restart_with_records(member);
        let channel = moot.general();
        moot.command(member, Command::Follow { channel, since_ms: Some(moot.now().unix_ms) });
        moot.command(member, Command::Send { channel, body: Body::text("back") });
    }
    moot.wait(5);
    assert!(MEASURED.iter().all(|&member| moot.members[member].client.status().unsaved == 0));
}

fn return_after_a_rotation(moot: &mut Moot) {
    crate::moves::stop(moot, [ANN, YUL]);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(60);
    start(moot, true);
}

fn page(moot: &mut Moot) {
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(5);
    assert!(moot.members[YUL].events.iter().any(|event| {
        matches!(event, Event::Finished { result: Ok(Outcome::History { next: Some(_), .. }), .. })
    }));
}

/// The visits to the fold and the bytes sent, for each of the [`MEASURED`].
fn cost_of(moot: &mut Moot, play: impl FnOnce(&mut Moot)) -> [(u64, usize); 3] {
    moot.members.iter_mut().for_each(|member| member.cost = Cost::default());
    play(moot);
    MEASURED.map(|member| moot.members[member].cost).map(|cost| (cost.visits, cost.bytes_out))
}

/// A member's spot checks fall on random dates, and end at a budget. No request of theirs names more than one slice of keys.
fn rest_within_budgets(moot: &mut Moot) {
    let costs = cost_of(moot, |moot| moot.wait(1_800));
    println!("half an hour, in visits and bytes sent: {costs:?}");
    let cost = moot.members[YUL].cost;
    assert!(cost.largest_out < 10_000 && cost.bytes_out < 200_000, "{cost:?}");
}

#[test]
fn a_start_a_rotation_a_rest_and_a_page_cost_no_more_in_an_old_community() {
    let [young, old] = AGES.map(aged).map(|mut moot| {
        let before = visits::made();
        assert_eq!(audit::own_void(&view(&moot, OWNER)), []);
        assert_eq!(visits::made(), before);
        // The first page of a device lists all former staff.
        page(&mut moot);
        let plays: [fn(&mut Moot); 6] = [
            rotation,
            |moot| moot.wait(60),
            |moot| start(moot, true),
            |moot| start(moot, false),
            return_after_a_rotation,
            page,
        ];
        let costs = plays.map(|play| cost_of(&mut moot, play));
        rest_within_budgets(&mut moot);
        costs
    });
    // A page still names every address that the channel has had, in three searches on each of three relays.
    let addresses =
        (AGES[1] - AGES[0]) * EPOCHS_A_DAY / EPOCHS_AN_ADDRESS * 3 * 3 * size_of::<Tag>();
    let allowed = [
        ("a rotation", 0),
        ("a minute at rest", 0),
        ("a start", 0),
        ("a start without positions", 0),
        ("a return after a rotation", 0),
        ("a page", addresses),
    ];
    for ((name, _), (young, old)) in allowed.into_iter().zip(young.into_iter().zip(old)) {
        println!("{name}, in visits and bytes sent: {young:?}, and then {old:?}");
    }
    for ((name, bytes), (young, old)) in allowed.into_iter().zip(young.into_iter().zip(old)) {
        for ((young, old), slack) in young.into_iter().zip(old).zip(SLACK) {
            assert!(old.0 <= young.0 + slack.0, "{name}: {young:?}, and then {old:?}");
            assert!(old.1 <= young.1 + bytes + slack.1, "{name}: {young:?}, and then {old:?}");
        }
    }
}

#[test]
#[ignore = "only prints figures, and takes minutes"]
fn the_time_of_a_rotation() {
    for days in [2, 200] {
        let mut moot = aged(days);
        let mut times = [const { Vec::new() }; 3];
        for _ in 0..9 {
            moot.members.iter_mut().for_each(|member| member.cost = Cost::default());
            moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
            moot.wait(2);
            (0..3).for_each(|it| times[it].push(moot.members[MEASURED[it]].cost.time));
        }
        times.iter_mut().for_each(|times| times.sort());
        let (epochs, visits) =
            (days * EPOCHS_A_DAY, MEASURED.map(|it| moot.members[it].cost.visits));
        println!("{epochs} epochs: {:?}, {visits:?} visits", times.map(|times| times[4]));
    }
}

#[test]
fn a_channel_that_was_never_read_is_found_unread_without_going_through_the_epochs() {
    let [young, old] = [16, 160].map(aged).map(|mut moot| {
        moot.restart_with_records(YUL);
        moot.wait(5);
        let watch = Command::WatchUnread([(moot.general(), 0)].into_iter().collect());
        moot.members[YUL].events.clear();
        let [.., (visits, _)] = cost_of(&mut moot, |moot| {
            moot.command(YUL, watch);
            moot.wait(10);
        });
        assert!(moot.members[YUL].events.iter().any(|it| matches!(it, Event::Unread { .. })));
        visits
    });
    assert!(old <= young + 1_000, "{young}, and then {old}");
}

#[test]
fn an_empty_channel_that_was_never_read_costs_its_addresses_and_not_their_write_keys() {
    let ages = [32, 160];
    let [young, old] = ages.map(aged).map(|mut moot| {
        let channel = ChannelId::random(false, &mut moot.rng);
        let name = (Field::ChannelName(channel), Setting::Text("empty".into()));
        moot.order(OWNER, StaffCommand::Edit(vec![name]));
        moot.wait(5);
        let before = moot.members[YUL].cost.bytes_out;
        moot.command(YUL, Command::WatchUnread([(channel, 0)].into_iter().collect()));
        moot.wait(10);
        assert!(!moot.members[YUL].events.iter().any(|it| matches!(it, Event::Unread { .. })));
        moot.members[YUL].cost.bytes_out - before
    });
    println!("{young} bytes, and then {old}");
    let added = (ages[1] - ages[0]) * EPOCHS_A_DAY / EPOCHS_AN_ADDRESS;
    assert!(old <= young + 3 * 16 * added + 1_000, "{young} bytes, and then {old}");
}

#[test]
fn a_void_rotation_of_long_ago_is_found_by_every_run_that_pages() {
    let mut moot = Moot::on(8, true);
    let void = talk_under_a_void_rotation(&mut moot);
    moot.restart_with_records(YUL);
    moot.wait(30);
    let (mut log, mut keyring) =
        (moot.fold(YUL).without(void).0, view(&moot, YUL).keyring().clone());
    for _ in 0..2 {
        (0..20).for_each(|_| rotate(&mut moot, &mut log, &mut keyring, true));
        (0..300).for_each(|_| append(&mut moot, &mut log, Action::Merge { packed: false }));
        moot.pass_days(10);
    }
    // This run reads all that she has missed, so the later ones have no reason to look that far back.
    moot.restart_with_records(YUL);
    moot.wait(60);
    let held_before_paging = [(); 2].map(|()| {
        // Few void events are stored.
        moot.members[YUL].log.retain(|event| event.id() != void);
        moot.restart_with_records(YUL);
        moot.wait(2);
        let is_held = moot.fold(YUL).holds(void);
        moot.members[YUL].events.clear();
        moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(30);
        assert_eq!(moot.shown(YUL), ["under the void one"]);
        assert!(moot.members[YUL].records.contains_key(&[CLEARED_STAFF][..]));
        is_held
    });
    assert_eq!(held_before_paging, [false; 2]);
}

/// Ann has never rotated, so a search for her last rotation finds no end. Its parent is an event that nobody holds.
fn rotation_that_waits(moot: &mut Moot) {
    let log = moot.fold(OWNER);
    let last = log.rotations(Scope::Community).next_back().unwrap().event.clone();
    let parents = vec![EventId([7; 32])];
    let draft = Draft { parents, ..moot.draft(ANN, last.action().clone()) };
    let event = draft.sign(&moot.secret_key(ANN)).unwrap();
    let offset = log.offset(last.id()).unwrap();
    moot.publish(ANN, |publisher, rng| publisher.control(&event, offset, rng));
    moot.wait(1);
    assert!(moot.fold(YUL).waiting().any(|waiting| waiting.id() == event.id()));
}

#[test]
fn a_rotation_that_waits_costs_a_member_no_more_in_an_old_community() {
    let [[.., young], [.., old]] =
        AGES.map(|days| cost_of(&mut aged(days), rotation_that_waits).map(|(visits, _)| visits));
    assert!(old <= young + SLACK[2].0, "{young}, and then {old}");
}
