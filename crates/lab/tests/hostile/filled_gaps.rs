//! What a page or a follower has gone without is kept as a gap, and fetched unasked.

use std::time::Duration;

use folkmoot_client::{Cause, Command, Event, Gap, Gaps, Outcome, StaffCommand};
use folkmoot_protocol::ids::Scope;

use crate::flooder::read_history;
use crate::moot::*;
use crate::traffic::*;

/// The gaps that a store beside this member's client would hold.
pub fn stored_gaps(moot: &Moot, member: usize) -> Gaps {
    let mut gaps = Gaps::unfetched();
    for event in &moot.members[member].events {
        if let Event::GapsChanged { change, .. } = event {
            gaps.apply(change);
        }
    }
    moot.members[member].client.review_gaps(gaps)
}

/// Their causes, but for what nobody has asked for.
pub fn stored_causes(moot: &Moot, member: usize) -> Vec<Cause> {
    let gaps = stored_gaps(moot, member);
    gaps.into_iter().map(|gap| gap.cause).filter(|cause| *cause != Cause::Unfetched).collect()
}

fn unread(relays: usize) -> Cause {
    let urls = (0..relays).map(|relay| format!("ws://{relay}")).collect();
    Cause::Unread { relays: urls, could_save: relays >= 3 }
}

/// Yul follows nothing, and only the first `holders` relays have a message.
fn held_by(holders: usize, feeds: bool) -> Moot {
    let mut moot = Moot::on(8, feeds);
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(1);
    let others = moot.relays.split_off(holders);
    moot.post(XAN, "rare", moot.now().unix_ms);
    moot.relays.extend(others);
    // Or Yul would copy it to them.
    moot.discarding = (holders..8).collect();
    moot
}

fn fills(moot: &Moot) -> usize {
    moot.members[YUL].events.iter().filter(|event| matches!(event, Event::Filled(_))).count()
}

#[test]
fn a_page_names_the_relays_that_were_too_slow_and_what_they_hold_comes_later() {
    for (feeds, slow) in BOTH_KINDS.into_iter().flat_map(|feeds| [(feeds, 2), (feeds, 3)]) {
        let mut moot = held_by(slow, feeds);
        moot.relay_lag = (0..slow).map(|relay| (relay, Duration::from_secs(10))).collect();
        read_history(&mut moot);
        assert_eq!((moot.shown(YUL), stored_causes(&moot, YUL)), (vec![], vec![unread(slow)]));
        moot.wait(60);
        assert_eq!((moot.shown(YUL), stored_causes(&moot, YUL)), (vec!["rare"], vec![]));
    }
}

#[test]
fn relays_that_were_down_cost_nothing_until_they_are_back_and_then_they_alone_are_asked() {
    for feeds in BOTH_KINDS {
        let mut moot = held_by(3, feeds);
        let address = general_address(&mut moot);
        let mut down = Vec::from_iter((0..3).map(|relay| moot.stop_relay(relay)));
        read_history(&mut moot);
        moot.wait(300);
        assert_eq!((fills(&moot), stored_causes(&moot, YUL)), (0, vec![unread(3)]));

        let _silent = withhold(&mut moot, move |p| p.relay >= 3 && lists(p.cause, address));
        moot.relays[2] = down.pop().unwrap();
        moot.wait(60);
        assert_eq!((moot.shown(YUL), stored_causes(&moot, YUL)), (vec!["rare"], vec![unread(2)]));
        assert_eq!(fills(&moot), 1);
    }
}

#[test]
fn a_liar_that_never_answers_keeps_no_slow_relay_unread_and_is_asked_ever_more_rarely() {
    let mut moot = held_by(2, true);
    let lies = withhold(&mut moot, |p| p.relay == 0 && is_of_history(p.cause));
    moot.relay_lag = [(1, Duration::from_secs(10))].into();
    read_history(&mut moot);
    moot.wait(1_200);
    lies.assert_told();
    assert_eq!((moot.shown(YUL), stored_causes(&moot, YUL)), (vec!["rare"], vec![unread(1)]));
    assert!(fills(&moot) <= 9, "{}", fills(&moot));
}

#[test]
fn a_gap_from_an_earlier_run_is_filled_and_nothing_outside_it_is_fetched() {
    for feeds in BOTH_KINDS {
        let mut moot = held_by(8, feeds);
        moot.wait(5);
        let from = moot.unix_s();
        for number in 0..450 {
            moot.post(XAN, &number.to_string(), moot.now().unix_ms);
            moot.tick();
        }
        let gaps = vec![Gap { from, until: moot.unix_s(), cause: Cause::Skipped }];
        moot.wait(5);
        moot.post(XAN, "later", moot.now().unix_ms);
        moot.command(YUL, Command::FillGaps { channel: moot.general(), gaps });
        moot.wait(10);
        let numbers = moot.shown(YUL).into_iter().map(|text| text.parse::<usize>().unwrap());
        assert!(std::collections::BTreeSet::from_iter(numbers).into_iter().eq(0..450));
    }
}

/// A liar gave the third acknowledgement. Until the two answer, they look just like two liars who never will.
#[test]
fn a_page_that_leaves_two_slow_relays_has_their_message_or_is_incomplete() {
    let mut moot = held_by(2, true);
    moot.relay_lag = (0..2).map(|relay| (relay, Duration::from_secs(10))).collect();
    read_history(&mut moot);
    let is_firm = |cause: &Cause| matches!(cause, Cause::Unread { could_save: true, .. });
    let held = moot.shown(YUL) == ["rare"] || stored_causes(&moot, YUL).iter().any(is_firm);
    crate::known_bug::known_bug("page-leaves-two-slow-relays", held);
}

#[test]
fn a_post_that_was_on_its_way_during_a_first_follow_and_its_page_comes() {
    for feeds in BOTH_KINDS {
        let mut moot = held_by(8, feeds);
        moot.wait(60);
        let sent_ms = moot.now().unix_ms - 5_000;
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
        moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(2);
        moot.post(XAN, "slow", sent_ms);
        moot.wait(30);
        assert_eq!(moot.shown(YUL), ["rare", "slow"], "feeds: {feeds}");
    }
}

#[test]
fn a_rotation_that_nobody_opens_gives_a_follower_no_gap_and_locks_no_later_page() {
    use crate::attestations::{ALL_KINDS, attest, with_a_made_up_rotation};
    for (kind, is_used) in ALL_KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let (mut moot, draft) = with_a_made_up_rotation(3, true, kind);
        if is_used {
            attest(&mut moot, XAN, draft);
        }
        moot.wait(2_000);
        let has_gap = moot.members[YUL].events.iter().any(|it| matches!(it, Event::Gap { .. }));
        let mark_ms = moot.members[YUL].client.followed_until_ms();
        assert!(mark_ms > Some(moot.now().unix_ms - 100_000), "{kind:?}");
        moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(20);
        let is_locked = moot.members[YUL].events.iter().any(|event| {
            matches!(
                event,
                Event::Finished { result: Ok(Outcome::History { locked: 1.., .. }), .. }
            )
        });
        assert_eq!(has_gap, is_used, "{kind:?}");
        assert!(is_used || !is_locked, "{kind:?}");
    }
}

#[test]
fn a_page_waits_for_relays_that_could_hide_a_message_and_take_five_seconds_to_connect() {
    for connect_s in [3, 5] {
        let mut moot = held_by(8, true);
        moot.connect_time = (0..3).map(|relay| (relay, Duration::from_secs(connect_s))).collect();
        moot.members[YUL].events.clear();
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(20);
        let unanswered = moot.members[YUL].events.iter().find_map(|event| match event {
            Event::Finished { result: Ok(Outcome::History { unanswered, .. }), .. } => {
                Some(*unanswered)
            }
            _ => None,
        });
        assert_eq!(unanswered, Some(0), "{connect_s}");
    }
}

#[test]
fn a_reader_who_is_paused_while_connecting_gives_the_relays_one_more_attempt() {
    let mut moot = held_by(8, true);
    let connecting = |moot: &Moot| {
        moot.members[YUL].client.status().relays.iter().filter(|it| it.connecting).count()
    };
    moot.connect_time = (0..8).map(|relay| (relay, Duration::from_secs(60))).collect();
    moot.restart_with_records(YUL);
    moot.wait(1);
    moot.members[YUL].running = false;
    moot.wait(20);
    moot.members[YUL].running = true;
    moot.wait(1);
    assert_eq!(connecting(&moot), 8);
    moot.wait(16);
    assert_eq!(connecting(&moot), 0);
}

#[test]
fn a_former_member_reads_what_was_said_in_her_time_under_a_key_that_she_had_missed() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        moot.command(YUL, Command::Unfollow(moot.general()));
        moot.wait(1);
        moot.members[YUL].running = false;
        moot.sever(YUL);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.wait(5);
        moot.post(XAN, "in her time", moot.now().unix_ms);
        moot.wait(60);
        moot.ban(OWNER, moot.key(YUL));
        moot.wait(60);
        moot.post(XAN, "later", moot.now().unix_ms);
        moot.restart_with_records(YUL);
        moot.wait(10);
        read_history(&mut moot);
        assert_eq!((moot.shown(YUL), stored_causes(&moot, YUL)), (vec!["in her time"], vec![]));
    }
}
