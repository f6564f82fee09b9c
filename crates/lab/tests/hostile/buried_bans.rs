//! A saved ban that nothing cites is found before anything is sent, whatever lies on top of it.

use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::publish::Publisher;

use crate::false_marks::{ban_of, ticks_until_yul_sends};
use crate::hidden_pasts::only_run;
use crate::moot::*;
use crate::shut_out::everywhere;
use crate::traffic::BOTH_KINDS;
use crate::witnesses::stop_everyone;

/// Signs an event after all that Yul holds, which claims to be `age_s` old. She gets it.
fn sign(moot: &mut Moot, by: usize, action: Action, age_s: u64) {
    let (fold, draft) = (moot.fold(YUL), moot.draft(by, action));
    let under = draft.under.filter(|_| by != OWNER);
    let draft = Draft { parents: fold.heads().collect(), under, at: draft.at - age_s, ..draft };
    let event = draft.sign(&moot.secret_key(by)).unwrap();
    moot.publish(by, |publisher, rng| publisher.control(&event, fold.frontier(), rng));
    moot.wait(1);
}

fn ann_bans_strangers(moot: &mut Moot, count: usize) {
    for _ in 0..count {
        let stranger = SecretKey::random(&mut moot.rng).public();
        sign(moot, ANN, ban_of(stranger), 0);
    }
}

/// After `before`, Ann bans Xan on relays that nobody else reaches, and the others `bury` that ban. It then gets to every relay,
/// while Yul is away. Asserts that she has it by the time that she next sends.
fn assert_found(before: impl Fn(&mut Moot), bury: impl Fn(&mut Moot)) {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        only_run(&mut moot, &[YUL]);
        moot.wait(100);
        before(&mut moot);
        let key = moot.secret_key(ANN);
        let ban = moot.draft(ANN, ban_of(moot.key(XAN))).sign(&key).unwrap();
        let publisher =
            Publisher { control: &moot.address.control, key: &key, date: moot.unix_s() };
        // It is kept out of the buckets that the search of a gap reads.
        let envelope = publisher.control(&ban, u64::MAX / 2, &mut moot.rng);
        moot.wait(1);
        bury(&mut moot);
        stop_everyone(&mut moot);
        everywhere(&mut moot, &envelope.frame);
        ticks_until_yul_sends(&mut moot);
        assert!(moot.fold(YUL).is_banned(moot.key(XAN)), "feeds: {feeds}");
    }
}

fn owner_packs(moot: &mut Moot) {
    sign(moot, OWNER, Action::Merge { packed: false }, 0);
    sign(moot, OWNER, Action::Merge { packed: true }, 0);
}

#[test]
fn under_more_removals_than_one_list_covers() {
    assert_found(|_| {}, |moot| ann_bans_strangers(moot, 560));
}

#[test]
fn under_a_false_mark_and_its_own_signers_later_removals() {
    assert_found(
        |_| {},
        |moot| {
            ann_bans_strangers(moot, 40);
            moot.wait(100);
            sign(moot, MEG, Action::Merge { packed: false }, 0);
            sign(moot, MEG, Action::Merge { packed: true }, 0);
            moot.wait(100);
        },
    );
}

#[test]
fn within_a_minute_of_a_pack() {
    assert_found(owner_packs, |moot| ann_bans_strangers(moot, 30));
}

#[test]
fn under_events_that_claim_to_be_older_than_the_last_pack() {
    assert_found(owner_packs, |moot| {
        (0..30).for_each(|_| sign(moot, ANN, Action::Merge { packed: false }, 3_600));
        moot.wait(100);
    });
}

/// Yul has dug once in this run. While she is cut off, Ann's uncited ban arrives, and then so many that do not lead to it.
fn is_found_after_a_reconnection(later: usize) -> bool {
    let mut moot = Moot::on(3, true);
    only_run(&mut moot, &[OWNER, YUL]);
    moot.members[OWNER].is_steward = false;
    moot.restart_with_records(OWNER);
    moot.wait(100);
    let (key, xan) = (moot.secret_key(ANN), moot.key(XAN));
    let ban = moot.draft(ANN, ban_of(xan)).sign(&key).unwrap();
    let mut events = vec![(ban, u64::MAX / 2)];
    let mut draft = moot.draft(ANN, ban_of(xan));
    for _ in 0..later {
        draft.action = ban_of(SecretKey::random(&mut moot.rng).public());
        let event = draft.clone().sign(&key).unwrap();
        draft.parents = vec![event.id()];
        events.push((event, moot.fold(YUL).frontier()));
    }
    only_run(&mut moot, &[]);
    moot.sever(YUL);
    for (event, offset) in events {
        moot.publish(ANN, |publisher, rng| publisher.control(&event, offset, rng));
        (0..5).for_each(|_| moot.tick());
    }
    moot.wait(5);
    (0..3).for_each(|relay| moot.reconnect(YUL, relay));
    moot.members[YUL].running = true;
    let has_gone_on = (0..1_500).any(|_| {
        moot.tick();
        moot.members[YUL].client.status().hold.is_none() || moot.fold(YUL).is_banned(xan)
    });
    has_gone_on && moot.fold(YUL).is_banned(xan)
}

#[test]
fn after_a_reconnection_whether_or_not_the_feeds_make_up_for_all_of_it() {
    assert_eq!([30, 700].map(is_found_after_a_reconnection), [true; 2]);
}
