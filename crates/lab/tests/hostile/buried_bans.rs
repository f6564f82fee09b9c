//! A saved ban that nothing cites is found, whatever lies on top of it: before anything is sent, or else as soon as it can be read.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_client::StaffCommand;
use folkmoot_protocol::control::{Action, Draft, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::publish::Publisher;

use crate::false_marks::{ban_of, ticks_until_yul_sends};
use crate::hidden_pasts::{long_ban, only_run};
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

/// The frame of a ban of Xan, signed now, which nobody has been sent.
fn unseen_ban(moot: &mut Moot, by: usize) -> Arc<str> {
    let key = moot.secret_key(by);
    let ban = moot.draft(by, ban_of(moot.key(XAN))).sign(&key).unwrap();
    let publisher = Publisher { control: &moot.address.control, key: &key, date: moot.unix_s() };
    // It is kept out of the buckets that the search of a gap reads.
    let envelope = publisher.control(&ban, u64::MAX / 2, &mut moot.rng);
    moot.wait(1);
    envelope.frame.clone()
}

fn with_yul_alone(relays: usize, feeds: bool) -> Moot {
    let mut moot = Moot::on(relays, feeds);
    only_run(&mut moot, &[YUL]);
    moot.wait(100);
    moot
}

fn yul_has_the_ban(moot: &Moot) -> bool {
    moot.fold(YUL).is_banned(moot.key(XAN))
}

/// After `before`, Ann bans Xan on relays that nobody else reaches, and the others `bury` that ban. It then gets to every relay,
/// while Yul is away. Asserts that she has it by the time that she next sends.
fn assert_found(before: impl Fn(&mut Moot), bury: impl Fn(&mut Moot)) {
    for feeds in BOTH_KINDS {
        let mut moot = with_yul_alone(3, feeds);
        before(&mut moot);
        let ban = unseen_ban(&mut moot, ANN);
        bury(&mut moot);
        stop_everyone(&mut moot);
        everywhere(&mut moot, &ban);
        ticks_until_yul_sends(&mut moot);
        assert!(yul_has_the_ban(&moot), "feeds: {feeds}");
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

fn meg_marks(moot: &mut Moot) {
    moot.wait(100);
    sign(moot, MEG, Action::Merge { packed: false }, 0);
    sign(moot, MEG, Action::Merge { packed: true }, 0);
    moot.wait(100);
}

/// Only the first three relays will show Ann's ban, which lies under 40 more. Yul is away.
fn with_three_holders(feeds: bool, is_marked: bool) -> Moot {
    let mut moot = with_yul_alone(8, feeds);
    let ban = unseen_ban(&mut moot, ANN);
    ann_bans_strangers(&mut moot, 40);
    if is_marked {
        meg_marks(&mut moot);
    }
    stop_everyone(&mut moot);
    (0..3).for_each(|relay| moot.publish_to(relay, &ban));
    moot
}

#[test]
fn on_relays_that_answer_late() {
    for (feeds, is_marked) in BOTH_KINDS.into_iter().flat_map(|is| [(is, false), (is, true)]) {
        let mut moot = with_three_holders(feeds, is_marked);
        moot.connect_time = (0..3).map(|relay| (relay, Duration::from_secs(14))).collect();
        ticks_until_yul_sends(&mut moot);
        moot.wait(25);
        assert!(yul_has_the_ban(&moot), "feeds: {feeds}, marked: {is_marked}");
    }
}

#[test]
fn under_a_mark_on_relays_that_were_down_during_an_earlier_run() {
    for feeds in BOTH_KINDS {
        let mut moot = with_three_holders(feeds, true);
        let holders = [0, 1, 2].map(|relay| moot.stop_relay(relay));
        ticks_until_yul_sends(&mut moot);
        moot.wait(30);
        assert!(!yul_has_the_ban(&moot));
        stop_everyone(&mut moot);
        moot.relays.splice(0..3, holders);
        ticks_until_yul_sends(&mut moot);
        moot.wait(5);
        assert!(yul_has_the_ban(&moot), "feeds: {feeds}");
    }
}

#[test]
fn under_megabytes_of_its_own_signers_real_bans() {
    let mut moot = with_yul_alone(3, false);
    let ban = unseen_ban(&mut moot, ANN);
    for _ in 0..200 {
        let long = long_ban(&mut moot, 20_000);
        sign(&mut moot, ANN, long, 0);
    }
    stop_everyone(&mut moot);
    everywhere(&mut moot, &ban);
    ticks_until_yul_sends(&mut moot);
    moot.wait(10);
    assert!(yul_has_the_ban(&moot));
}

fn ann_marks_over_megs_events(moot: &mut Moot) {
    (0..40).for_each(|_| sign(moot, MEG, Action::Merge { packed: false }, 0));
    moot.wait(100);
    sign(moot, ANN, Action::Merge { packed: false }, 0);
    sign(moot, ANN, Action::Merge { packed: true }, 0);
    moot.wait(100);
}

#[test]
fn a_steward_finds_a_juniors_ban_under_a_seniors_mark() {
    for feeds in BOTH_KINDS {
        let mut moot = with_yul_alone(3, feeds);
        let ban = unseen_ban(&mut moot, MEG);
        ann_marks_over_megs_events(&mut moot);
        stop_everyone(&mut moot);
        everywhere(&mut moot, &ban);
        [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
        moot.wait(30);
        assert!(yul_has_the_ban(&moot), "feeds: {feeds}");
    }
}

/// She outranks Meg, but could not put Xan back into a private channel.
#[test]
fn under_the_mark_of_a_senior_who_could_not_overrule_it() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let (to, rank, permissions) = (moot.key(ANN), Rank::ADMIN, Permissions::MODERATOR);
        moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
        moot.wait(10);
        only_run(&mut moot, &[YUL]);
        moot.wait(100);
        let ban = unseen_ban(&mut moot, MEG);
        ann_marks_over_megs_events(&mut moot);
        stop_everyone(&mut moot);
        everywhere(&mut moot, &ban);
        ticks_until_yul_sends(&mut moot);
        assert!(yul_has_the_ban(&moot), "feeds: {feeds}");
    }
}
