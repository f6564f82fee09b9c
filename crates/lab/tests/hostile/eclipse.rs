//! Hiding a ban from a member who was away, with honest relays, by filling their answer to "what is newest?".

use folkmoot_client::{Command, Event, Progress, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Field};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::{Envelope, KIND, Place};

use crate::moot::*;

/// More than a client asks for.
const PAGE: u64 = 40;

/// Who bans, and whom. A returner listens to the staff that it last knew, so only they can fill a page of control events.
const ATTACKS: [[usize; 2]; 3] = [[MEG, XAN], [OWNER, ANN], [ANN, MEG]];

/// Has `by` ban `attacker` while Yul is away, lets it act, and has Yul come back with something to say.
fn yul_returns(cast: [usize; 2], attack: impl Fn(&mut Moot, Draft)) {
    for feeds in [false, true] {
        yul_returns_to(Moot::on(3, feeds), cast, &attack);
    }
}

fn yul_returns_to(
    mut moot: Moot,
    [by, attacker]: [usize; 2],
    attack: impl FnOnce(&mut Moot, Draft),
) {
    moot.members[YUL].running = false;
    moot.members[OWNER].running = by == OWNER;
    let stale = moot.draft(attacker, Action::Merge { packed: false });
    moot.ban(by, moot.key(attacker));
    moot.order(by, StaffCommand::Rotate(Scope::Community));
    moot.wait(5);
    attack(&mut moot, stale);
    moot.restart(YUL);
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("secret") });
    moot.wait(5);
    let sealed_under = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Outbox { progress: Progress::Sending { epoch }, .. } => Some(*epoch),
        _ => None,
    });
    assert_eq!(sealed_under.collect::<Vec<_>>(), [moot.fold(by).epoch(Scope::Community).unwrap()]);
}

#[test]
fn by_replaying_old_events() {
    for [by, attacker] in ATTACKS {
        yul_returns([by, attacker], |moot, _| {
            let genesis = moot.fold(XAN).genesis().unwrap().clone();
            for _ in 0..PAGE {
                moot.publish(attacker, |publisher, rng| publisher.control(&genesis, 0, rng));
            }
        });
    }
}

#[test]
fn with_junk() {
    for [by, attacker] in ATTACKS {
        yul_returns([by, attacker], |moot, _| {
            let control =
                [Place::Control, Place::Rotations].map(|at| moot.address.control.address(at));
            for junk in (0..PAGE).map(u64::to_le_bytes) {
                moot.publish(attacker, |by, _| {
                    Envelope::new(by.key, KIND, by.date, &control, &junk)
                });
            }
        });
    }
}

/// To a client that has not heard of the ban, these count.
#[test]
fn with_new_events_by_banned_staff() {
    for attacker in [ANN, MEG] {
        yul_returns([OWNER, attacker], |moot, stale| {
            (0..PAGE).for_each(|at| _ = moot.forge(attacker, Draft { at, ..stale.clone() }));
        });
    }
}

#[test]
fn by_having_a_steward_repeat_old_events() {
    for feeds in [false, true] {
        let mut moot = Moot::on(3, feeds);
        (0..PAGE).for_each(|n| {
            moot.set(OWNER, Field::ChannelPosition(moot.general()), Setting::Number(n))
        });
        yul_returns_to(moot, [OWNER, XAN], |moot, _| {
            let old: Vec<_> = moot.fold(YUL).events().map(|event| event.id()).collect();
            for events in old.chunks(32) {
                moot.ask(MEG, Ask::Stuck { events: events.to_vec() });
                moot.wait(1);
            }
        });
    }
}

/// Nostr allows a tag of three, which none of our envelopes has.
#[test]
fn with_events_that_a_client_cannot_parse() {
    for [by, attacker] in ATTACKS {
        yul_returns([by, attacker], |moot, _| {
            let control =
                [Place::Control, Place::Rotations].map(|at| moot.address.control.address(at));
            for junk in (0..PAGE).map(u64::to_le_bytes) {
                let envelope =
                    Envelope::new(&moot.secret_key(attacker), KIND, moot.unix_s(), &control, &junk);
                let frame = envelope.frame.replace(r#"["y","#, r#"["y","","#);
                (0..moot.relays.len()).for_each(|relay| moot.publish_to(relay, &frame));
            }
        });
    }
}
