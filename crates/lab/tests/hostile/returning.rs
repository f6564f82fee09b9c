//! What has made a return slow or dear, and what its short cuts must not let through.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_client::StaffCommand;
use folkmoot_feeds::{Envelope, Priority, Request};
use folkmoot_protocol::control::{Action, Draft, Unverified};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{PublicKey, Scope};
use folkmoot_protocol::keys::{Prefix, SignedHeader};
use folkmoot_protocol::pack::pack;
use folkmoot_protocol::wire::{Payload, Place};

use crate::moot::*;
use crate::traffic::priority;

fn ban(target: PublicKey) -> Action {
    Action::Ban { targets: vec![target], purge: false, reason: None }
}

/// Yul is away for ten packs of bans and a rotation.
fn after_a_wave() -> Moot {
    let mut moot = Moot::on(3, true);
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    for _ in 0..10 {
        for _ in 0..130 {
            let action = ban(PublicKey(crypto::random(&mut moot.rng)));
            let event = moot.draft(MEG, action).sign(&moot.secret_key(MEG)).unwrap();
            let offset = moot.fold(OWNER).frontier() + event.size() as u64;
            moot.publish(MEG, |publisher, rng| publisher.control(&event, offset, rng));
        }
        moot.wait(1);
    }
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.members[YUL].lag = Duration::from_millis(40);
    moot
}

/// Picks the answers to Yul's fetches that name a pack.
fn pack_fetches(moot: &Moot) -> impl Fn(&Passing<'_>) -> bool + use<> {
    let stored = moot.relays[0].as_ref().unwrap().events();
    let packs: BTreeSet<_> = stored
        .map(|json| Envelope::from_json(json).unwrap().1)
        .filter(|each| matches!(moot.address.control.open(&each.content), Ok(Payload::Pack(_))))
        .map(|pack| pack.id().short())
        .collect();
    assert!(!packs.is_empty());
    move |passing| {
        let Asked::Record(Request::Fetch { ids, .. }) = passing.cause else { return false };
        passing.member == YUL && ids.iter().any(|id| packs.contains(id))
    }
}

/// Waits for Yul to be able to send, and gives what she has downloaded since she had `before` bytes.
fn cost(moot: &mut Moot, before: usize) -> usize {
    moot.wait(3);
    assert_eq!(moot.members[YUL].client.status().hold, None);
    assert_eq!(moot.fold(YUL).fingerprint(), moot.fold(OWNER).fingerprint());
    moot.members[YUL].received_bytes - before
}

#[test]
fn the_key_is_fetched_while_the_packs_are_on_their_way() {
    let mut moot = after_a_wave();
    let rotation = SignedHeader::of(moot.fold(OWNER).event(moot.epoch()).unwrap()).unwrap();
    let top = moot.address.control.piece_address(rotation.header.top.unwrap());
    let route = moot.address.control.route_address(Scope::Community, Prefix::TOP);
    let asked = Rc::new(Cell::new(false));
    let (seen, fetches_packs) = (asked.clone(), pack_fetches(&moot));
    moot.tamper = Box::new(move |passing| {
        seen.set(seen.get() || (passing.member == YUL && passing.cause.reads(top)));
        // The guess that is made on connecting would bring the piece unasked.
        let is_guess = priority(passing.cause) == Some(Priority::Chat)
            && passing.cause.reads(route)
            && passing.frame.offers_events();
        if is_guess || fetches_packs(&passing) { Vec::new() } else { vec![passing.frame] }
    });
    moot.restart(YUL);
    moot.wait(1);
    assert!(!moot.fold(YUL).is_placed(moot.epoch()));
    assert!(asked.get());
}

/// Any member may compare the relays from 5 s after connecting, which only the busy return lasts until. Both go without it.
fn answers_upkeep(passing: &Passing<'_>) -> bool {
    passing.member == YUL
        && matches!(passing.cause, Asked::Record(Request::List { priority: Priority::Refill, .. }))
}

#[test]
fn a_returner_who_is_too_busy_to_read_downloads_no_more_for_it() {
    let mut moot = after_a_wave();
    moot.tamper =
        Box::new(|passing| Vec::from_iter((!answers_upkeep(&passing)).then_some(passing.frame)));
    let before = moot.members[YUL].received_bytes;
    moot.restart(YUL);
    let usual = cost(&mut moot, before);

    let mut moot = after_a_wave();
    let unread = Rc::new(RefCell::new(Vec::new()));
    let (socket, fetches_packs, mut first) = (unread.clone(), pack_fetches(&moot), None);
    // One relay's share of the packs stays in its socket.
    moot.tamper = Box::new(move |passing| {
        if answers_upkeep(&passing) {
            return Vec::new();
        }
        if fetches_packs(&passing) && *first.get_or_insert(passing.relay) == passing.relay {
            socket.borrow_mut().push((passing.relay, passing.frame));
            return Vec::new();
        }
        vec![passing.frame]
    });
    let before = moot.members[YUL].received_bytes;
    moot.restart(YUL);
    (0..25).for_each(|_| moot.tick());
    assert!(!unread.borrow().is_empty());
    moot.members[YUL].running = false;
    moot.wait(7);
    moot.members[YUL].running = true;
    moot.tick();
    moot.members[YUL].lag = Duration::ZERO;
    unread.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, YUL, frame));
    let busy = cost(&mut moot, before);
    assert!(busy < usual * 11 / 10, "{busy} bytes against {usual}");
}

#[test]
fn a_returner_downloads_no_more_from_relays_that_are_all_slow() {
    let download = |lag| {
        let mut moot = after_a_wave();
        let before = moot.members[YUL].received_bytes;
        moot.members[YUL].lag = lag;
        moot.restart(YUL);
        moot.wait(90);
        moot.members[YUL].lag = Duration::ZERO;
        moot.wait(10);
        cost(&mut moot, before)
    };
    let (usual, slow) = (download(Duration::from_millis(40)), download(Duration::from_secs(6)));
    assert!(slow < usual * 12 / 10, "{slow} bytes against {usual}");
}

#[test]
fn a_pack_that_comes_before_its_turn_is_believed_only_up_to_a_forgery() {
    let mut moot = Moot::new();
    let (merge, ann) = (Action::Merge { packed: false }, moot.secret_key(ANN));
    let late = moot.draft(ANN, merge.clone()).sign(&ann).unwrap();
    let genuine = Draft { parents: vec![late.id()], ..moot.draft(ANN, merge) }.sign(&ann).unwrap();
    let draft = Draft { parents: vec![genuine.id()], ..moot.draft(ANN, ban(moot.key(MEG))) };
    let forged = Unverified::new(ann.public(), draft, *genuine.signature()).unwrap();
    let events = [genuine, forged.checked_before()].map(Arc::new);
    let (payload, inbox) = (Payload::Pack(pack(&events).remove(0).bytes.into()), moot.key(YUL));
    moot.publish(XAN, |publisher, rng| publisher.payload(&payload, &[Place::Inbox(inbox)], rng));
    moot.publish(ANN, |publisher, rng| publisher.control(&late, 0, rng));
    moot.wait(1);
    assert!(moot.fold(YUL).is_placed(events[0].id()));
    assert!(!moot.fold(YUL).holds(events[1].id()));
}

#[test]
fn a_newcomer_gets_the_log_from_four_honest_relays_while_one_is_down_and_three_stall() {
    let mut moot = Moot::on(8, true);
    let invite = moot.invite();
    for _ in 0..40 {
        let target = PublicKey(crypto::random(&mut moot.rng));
        moot.forge(OWNER, moot.draft(OWNER, ban(target)));
        moot.wait(1);
    }
    moot.stop_relay(7);
    let newcomer = moot.arrive(&invite);
    let lies = crate::traffic::withhold(&mut moot, move |passing| {
        let is_list = matches!(passing.cause, Asked::Record(Request::List { .. }));
        passing.member == newcomer && passing.relay < 3 && is_list
    });
    moot.wait(8);
    lies.assert_told();
    assert!(moot.fold(newcomer).frontier() > 0);
    assert_eq!(moot.fold(newcomer).frontier(), moot.fold(OWNER).frontier());
}
