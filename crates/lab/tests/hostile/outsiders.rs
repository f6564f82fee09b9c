//! What anyone who ever had an invite has tried, and what relays have.

use std::sync::Arc;
use std::time::Instant;

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, ControlEvent, Draft, Field, Unverified};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{EventId, PublicKey, Scope};
use folkmoot_protocol::pack::pack;
use folkmoot_protocol::request::{Ask, Endorsement};
use folkmoot_protocol::wire::{Payload, Place};

use crate::moot::*;

/// Clients read the first only from staff, but the second from anyone, whatever it holds.
const OPEN_TO_ALL: &[Place<'_>] = &[Place::Control, Place::Rotations];

fn rotation() -> Action {
    Action::Rotate { scope: Scope::Community, keys: Box::default() }
}

/// Publishes `count` void events by Xan, in packs.
fn flood(moot: &mut Moot, count: u64, action: &Action) {
    let (key, draft) = (moot.secret_key(XAN), moot.draft(XAN, action.clone()));
    let sign = |at| Arc::new(Draft { at, ..draft.clone() }.sign(&key).unwrap());
    for packed in pack(&(0..count).map(sign).collect::<Vec<Arc<ControlEvent>>>()) {
        let payload = Payload::Pack(packed.bytes.into());
        moot.publish(XAN, |publisher, rng| publisher.payload(&payload, OPEN_TO_ALL, rng));
    }
    moot.wait(1);
    assert!(moot.fold(YUL).holds(sign(0).id()), "the flood did not arrive");
}

#[test]
fn void_rotations_do_not_put_off_a_lockout() {
    let mut moot = Moot::new();
    // After one ban the next waits for its batch.
    moot.ban(OWNER, PublicKey([9; 32]));
    moot.wait(3);
    let ban = moot.ban(OWNER, moot.key(XAN));
    for _ in 0..3 {
        moot.forge(XAN, moot.draft(XAN, rotation()));
        moot.wait(14);
    }
    assert!(moot.fold(OWNER).in_past(ban, moot.epoch()));
}

#[test]
fn an_event_dated_at_the_end_of_time_does_not_crash_stewards() {
    let mut moot = Moot::new();
    let draft = Draft { at: u64::MAX, ..moot.draft(XAN, Action::Resign) };
    let event = draft.sign(&moot.secret_key(XAN)).unwrap();
    let payload = Payload::Control(Box::new(Unverified::clone(&event)));
    moot.publish(XAN, |publisher, rng| publisher.payload(&payload, OPEN_TO_ALL, rng));
    moot.wait(40);
    assert!(moot.fold(OWNER).holds(event.id()));
}

#[test]
fn a_flood_of_void_events_does_not_make_a_restart_lose_a_ban() {
    let mut moot = Moot::new();
    flood(&mut moot, 4_200, &Action::Resign);
    // Meg's event races her demotion, and Ann, who saw only the former, cites it.
    let raced = moot.draft(MEG, Action::Merge { packed: false });
    let raced = raced.sign(&moot.secret_key(MEG)).unwrap();
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.publish(ANN, |publisher, rng| publisher.control(&raced, 0, rng));
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    moot.forge(ANN, Draft { parents: vec![raced.id()], ..moot.draft(ANN, ban) });
    moot.wait(5);
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)));

    let before = moot.fold(YUL).fingerprint();
    moot.restart(YUL);
    assert_eq!(moot.fold(YUL).fingerprint(), before);
}

#[test]
fn junk_at_a_channels_address_is_not_worked_through_again_and_again() {
    let mut moot = Moot::new();
    flood(&mut moot, 200, &rotation());
    let turns = |moot: &mut Moot| {
        let (now, began) = (moot.now(), Instant::now());
        for _ in 0..200 {
            moot.members[YUL].client.handle_timeout(now);
            while moot.members[YUL].client.poll_output().is_some() {}
        }
        began.elapsed()
    };
    let (content, _, address) = moot.seal(XAN, "", 0);
    let began = Instant::now();
    for _ in 0..1_000 {
        let junk: [u8; 64] = crypto::random(&mut moot.rng);
        moot.publish(XAN, |publisher, _| publisher.message(&content, &junk, &address));
    }
    let making = began.elapsed();
    moot.wait(1);
    // Measured against the attacker's own effort, so that a slow machine slows both.
    let turning = (0..3).map(|_| turns(&mut moot)).min().unwrap();
    assert!(turning < making / 4, "{turning:?} against {making:?}");
}

#[test]
fn packs_that_follow_nothing_take_little_memory() {
    let mut moot = Moot::new();
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    let parents = (0..32).map(|n| EventId([n; 32])).collect();
    let draft = Draft { parents, ..moot.draft(XAN, Action::Resign) };
    let event = Arc::new(draft.sign(&moot.secret_key(XAN)).unwrap());
    let payload = Payload::Pack(pack(&vec![event; 500]).remove(0).bytes.into());
    let held = allocation_counter::measure(|| {
        for _ in 0..200 {
            moot.publish(XAN, |publisher, rng| publisher.payload(&payload, OPEN_TO_ALL, rng));
            moot.relays.iter_mut().flatten().for_each(|relay| relay.wipe());
        }
        // They all arrive together, before the budget for junk can pause the stream.
        moot.tick();
    });
    assert!(held.bytes_current < 40 << 20, "{} MB", held.bytes_current >> 20);
}

#[test]
fn the_declined_are_back_in_the_queue_when_they_ask_again_and_not_before() {
    let mut moot = Moot::new();
    moot.set(OWNER, Field::Lockdown, Setting::Number(1));
    let invite = moot.invite();
    let zed = moot.arrive(&invite);
    let decline = StaffCommand::Decline(vec![moot.key(zed)]);
    let waiting = |moot: &mut Moot| {
        moot.wait(2);
        moot.members[OWNER].client.applicants().len()
    };
    assert_eq!(waiting(&mut moot), 1);
    moot.order(OWNER, decline.clone());
    assert_eq!(waiting(&mut moot), 0);
    moot.command(zed, Command::Join(Box::new(invite)));
    assert_eq!(waiting(&mut moot), 1);

    // On its return the client repeats its request before it has read the answer.
    moot.members[zed].running = false;
    moot.wait(30);
    moot.order(OWNER, decline);
    moot.wait(60);
    moot.wake(zed);
    assert_eq!(waiting(&mut moot), 0);
}

#[test]
fn an_applicant_who_dates_a_request_far_ahead_can_be_declined() {
    let mut moot = Moot::new();
    moot.set(OWNER, Field::Lockdown, Setting::Number(1));
    let invite = moot.invite();
    for at in [moot.unix_s() + 86_400, u64::MAX] {
        let key = SecretKey::random(&mut moot.rng);
        let endorse = |by| Box::new(Endorsement::new(by, invite.address.community, key.public()));
        let ask =
            Ask::Join { invite: endorse(&invite.key()), identity: endorse(&key), name: "Z".into() };
        let waiting = |moot: &mut Moot| {
            moot.ask_as_of(&key, at, ask.clone());
            moot.wait(2);
            [OWNER, ANN].map(|staff| moot.members[staff].client.applicants().len())
        };
        assert_eq!(waiting(&mut moot), [1, 1]);
        // The second time the request is no longer at the request address, and must not be reopened.
        for _ in 0..2 {
            moot.order(OWNER, StaffCommand::Decline(vec![key.public()]));
            assert_eq!(waiting(&mut moot), [0, 0]);
        }
    }
}
