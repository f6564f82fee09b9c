//! A follower knows when it is far behind, and a burst keeps its order.

use folkmoot_client::{Command, Event, RESUME_SLACK_S};
use folkmoot_protocol::message::Body;

use crate::member_roles::audited;
use crate::moot::*;
use crate::old_decisions::set_steward;
use crate::traffic::BOTH_KINDS;
use crate::whole_pages::made_up_rotation;

const SECONDS: u64 = 10;
const A_SECOND: u64 = 100;

/// Ann posts for ten seconds. For each second until Yul has it all: how old the oldest post is that he lacks, and whether he
/// says that chat is late.
fn follow_a_burst(moot: &mut Moot) -> Vec<(u64, bool)> {
    let (mut seen, began) = (Vec::new(), moot.unix_s());
    for second in 0..400 {
        for number in (0..A_SECOND).filter(|_| second < SECONDS) {
            let body = Body::text(format!("{second} {number} {}", "word ".repeat(60)));
            moot.command(ANN, Command::Send { channel: moot.general(), body });
        }
        moot.wait(1);
        let shown = moot.shown(YUL);
        let of = |at: u64| shown.iter().filter(|it| it.starts_with(&format!("{at} "))).count();
        let Some(oldest) = (0..SECONDS).find(|&at| of(at) < A_SECOND as usize) else { return seen };
        let status = moot.members[YUL].client.status();
        let mark_s = moot.members[YUL].client.followed_until_ms().unwrap_or(0) / 1000;
        assert!(mark_s <= began + oldest + RESUME_SLACK_S, "his mark has passed a post: {seen:?}");
        seen.push(((second + 1).saturating_sub(oldest), status.is_chat_late || status.has_backlog));
    }
    panic!("he never caught up");
}

#[test]
fn a_follower_on_a_thin_line_says_that_it_is_behind() {
    for (relays, feeds) in [(1, true), (3, true), (8, true), (1, false), (3, false)] {
        let mut moot = audited(relays, feeds);
        // A relay without feeds sends it all whole, and must be done before its answer to a sync is overdue.
        moot.members[YUL].line = Some(if feeds { 15_000 } else { 25_000 * relays as u32 });
        let seen = follow_a_burst(&mut moot);
        let mut far_behind = seen.iter().filter(|(age, _)| *age > RESUME_SLACK_S).peekable();
        assert!(far_behind.peek().is_some(), "the line was fast enough");
        assert!(far_behind.all(|(_, is_late)| *is_late), "{relays} {feeds}: {seen:?}");
        moot.wait(35);
        assert!(!moot.members[YUL].client.status().is_chat_late, "{relays} {feeds}");
    }
}

#[test]
fn one_that_keeps_up_does_not_whatever_its_clock_says() {
    for (feeds, fast_ms) in BOTH_KINDS.into_iter().flat_map(|it| [(it, 0), (it, 60_000)]) {
        let mut moot = audited(3, feeds);
        moot.members[YUL].fast_ms = fast_ms;
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
        moot.wait(25);
        let seen = follow_a_burst(&mut moot);
        assert!(seen.iter().all(|(_, is_late)| !is_late), "{feeds} {fast_ms}: {seen:?}");
    }
}

#[test]
fn following_vouches_for_nothing_after_a_key_that_does_not_come() {
    let mut moot = audited(3, true);
    set_steward(&mut moot, OWNER, false);
    let rotated = moot.unix_s();
    moot.forge(MEG, made_up_rotation(&moot));
    moot.wait(RESUME_SLACK_S);
    let end =
        |moot: &Moot| *moot.members[YUL].client.followed_seconds(moot.general()).unwrap().end();
    assert!(end(&moot) < rotated);
    set_steward(&mut moot, OWNER, true);
    moot.wait(60);
    assert_eq!(end(&moot), u64::MAX);
}

#[test]
fn a_burst_of_any_length_is_dated_in_order() {
    let mut moot = Moot::on(1, true);
    crate::moves::stop(&mut moot, [OWNER, MEG, XAN]);
    for number in 0..8_000 {
        let body = Body::text(number.to_string());
        moot.command(ANN, Command::Send { channel: moot.general(), body });
    }
    moot.wait(15);
    let mut dated = Vec::from_iter(moot.members[YUL].events.iter().filter_map(|event| {
        let Event::Message(arrival) = event else { return None };
        Some((arrival.at_ms, arrival.message.content.body.post()?.text.parse::<u32>().unwrap()))
    }));
    dated.sort();
    assert!(dated.into_iter().map(|(_, number)| number).eq(0..8_000));
}
