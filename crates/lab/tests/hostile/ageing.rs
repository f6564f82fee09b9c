//! What a rotation, a minute at rest and a page cost at two ages, ten times apart. `--nocapture` prints the figures.

use std::sync::Arc;

use folkmoot_client::{Command, Event, Outcome, StaffCommand};
use folkmoot_protocol::authority::{Authority, visits};
use folkmoot_protocol::control::{Action, Admission, Draft};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::keys::{Forest, Repairs, ScopeRoster};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Tag;
use folkmoot_session::audit;

use crate::costs::{Cost, strangers};
use crate::member_roles::view;
use crate::moot::*;

const EPOCHS_A_DAY: usize = 64;
/// In days.
const AGES: [usize; 2] = [2, 20];
/// A search by date begins up to 128 events early, and positions take more digits. One pass over the added epochs makes 1,152 visits.
const SLACK_VISITS: u64 = 400;
const SLACK_BYTES: usize = 100;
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

/// Each epoch follows the admission and the ban of a stranger. The addresses move daily, and last did so 32 epochs ago.
fn aged(days: usize) -> Moot {
    let (mut moot, scope) = (Moot::on(3, true), Scope::Community);
    let (mut log, owner) = (Authority::clone(&moot.fold(OWNER)), moot.secret_key(OWNER));
    let mut keyring = view(&moot, OWNER).keyring().clone();
    for number in (0..days * EPOCHS_A_DAY).rev() {
        let moves = number % EPOCHS_A_DAY == EPOCHS_A_DAY / 2;
        moot.pass_days(moves.into());
        let targets = strangers(&mut moot, 1);
        let members = vec![Admission::new(targets[0], None)];
        append(&mut moot, &mut log, Action::Admit { scope, invite: None, members, names: None });
        append(&mut moot, &mut log, Action::Ban { targets, purge: false, reason: None });
        keyring.survey(&log, &[]);
        let (roster, inheritance) =
            (ScopeRoster(&log, scope), keyring.inheritance(&log, scope, moves));
        let new = Forest::default()
            .rotate(&roster, &owner, &Repairs::default(), &inheritance, &mut moot.rng)
            .unwrap();
        for (_, piece) in &new.pieces {
            moot.publish(OWNER, |publisher, rng| publisher.piece(piece, None, rng));
        }
        append(&mut moot, &mut log, Action::Rotate { scope, keys: new.keys() });
        keyring.accept(&log, log.epoch(scope).unwrap(), &new.secret).unwrap();
    }
    moot.pass_days(1);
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

#[test]
fn a_rotation_a_rest_and_a_page_cost_no_more_in_an_old_community() {
    let [young, old] = AGES.map(aged).map(|mut moot| {
        let before = visits::made();
        assert_eq!(audit::own_void(&view(&moot, OWNER)), []);
        assert_eq!(visits::made(), before);
        [rotation, |moot: &mut Moot| moot.wait(60), page].map(|play| cost_of(&mut moot, play))
    });
    // A page still names every address that the channel has had, in three searches on each of three relays.
    let addresses = (AGES[1] - AGES[0]) * 3 * 3 * size_of::<Tag>();
    let allowed = [("a rotation", 0), ("a minute at rest", 0), ("a page", addresses)];
    for ((name, bytes), (young, old)) in allowed.into_iter().zip(young.into_iter().zip(old)) {
        println!("{name}, in visits and bytes sent: {young:?}, and then {old:?}");
        for (young, old) in young.into_iter().zip(old) {
            assert!(old.0 <= young.0 + SLACK_VISITS, "{name}: {young:?}, and then {old:?}");
            assert!(old.1 <= young.1 + bytes + SLACK_BYTES, "{name}: {young:?}, and then {old:?}");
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
