//! Beside relays that are late or silent, a page that lacks nothing does not call itself incomplete.

use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, StaffCommand};
use folkmoot_protocol::control::Draft;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Tag;

use crate::flooder::{Flooder, read_history};
use crate::moot::*;
use crate::traffic::*;
use crate::whole_pages::{is_doubted, made_up_rotation};

/// Yul starts and reads, after a former moderator has made up two rotations. One liar ends no answer. Another, and an honest
/// relay, are so many milliseconds late, from the start or from when she has caught up. Gives the seconds that it all took.
fn read_beside_two_liars([liar_ms, honest_ms]: [u64; 2], from_the_start: bool) -> u64 {
    let mut moot = Moot::on(8, true);
    moot.post(XAN, "said", moot.now().unix_ms);
    let made_up = made_up_rotation(&moot);
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    (OWNER..=YUL).for_each(|member| moot.members[member].running = false);
    moot.forge(MEG, Draft { parents: vec![EventId([9; 32])], ..made_up.clone() });
    moot.forge(MEG, made_up);
    let lies = withhold(&mut moot, |p| p.relay == 0 && p.frame.is_end());
    let lags = [(1, liar_ms), (2, honest_ms)].map(|(relay, ms)| (relay, Duration::from_millis(ms)));
    if from_the_start {
        moot.relay_lag = lags.into();
    }
    moot.restart(YUL);
    let began = moot.now().elapsed;
    while !moot.members[YUL].client.status().caught_up {
        moot.tick();
    }
    moot.relay_lag = lags.into();
    moot.members[YUL].events.clear();
    read_history(&mut moot);
    lies.assert_told();
    assert_eq!((moot.shown(YUL), is_doubted(&moot)), (vec!["said"], false), "{lags:?}");
    (moot.now().elapsed - began).as_secs()
}

/// As in seed 8273 of the check under load. The app gives a page 19 s.
#[test]
fn made_up_rotations_leave_a_page_whole_and_in_time_beside_two_liars() {
    for lags in [[0, 0], [900, 0], [2_000, 0], [6_000, 0], [6_000, 1_500], [60_000, 1_500]] {
        for from_the_start in [true, false] {
            let seconds = read_beside_two_liars(lags, from_the_start);
            assert!(seconds < 19, "{lags:?}: {seconds} s");
        }
    }
}

#[test]
fn edits_and_deletions_are_found_with_two_relays_down_and_a_third_suddenly_slow() {
    let mut moot = Moot::on(8, true);
    (0..2).for_each(|relay| _ = moot.stop_relay(relay));
    moot.relay_lag = [(2, Duration::from_secs(3))].into();
    moot.command(
        YUL,
        Command::FindAmendments { channels: vec![moot.general()], since: 1, until: None },
    );
    moot.wait(5);
    assert!(moot.members[YUL].events.iter().any(|event| {
        matches!(
            event,
            Event::Finished { result: Ok(Outcome::Amendments { whole: Some(_), .. }), .. }
        )
    }));
}

#[test]
fn a_deletion_under_a_strangers_junk_is_found_with_the_second_request() {
    let mut moot = Moot::on(3, true);
    let channel = moot.general();
    moot.command(YUL, Command::Unfollow(channel));
    let (post, _, destination) = moot.seal(XAN, "regretted", 0);
    moot.command(XAN, Command::Send { channel, body: Body::Delete { of: post.id() } });
    moot.wait(5);
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    let address = Tag::amendments(&destination.address_secret, channel);
    let flooder = Flooder { bytes: 20, ..Flooder::at(&mut moot, vec![address], None) };
    for _ in 0..20 {
        (0..100).for_each(|_| flooder.strike(&mut moot));
        moot.wait(1);
    }
    moot.wait(30);
    let mut whole_from = |until| {
        moot.members[YUL].events.clear();
        moot.command(YUL, Command::FindAmendments { channels: vec![channel], since: 1, until });
        moot.wait(10);
        moot.members[YUL].events.iter().find_map(|event| match event {
            Event::Finished { result: Ok(Outcome::Amendments { whole, .. }), .. } => {
                Some(*whole.as_ref()?.start())
            }
            _ => None,
        })
    };
    let first = whole_from(None).unwrap();
    assert_eq!(whole_from(Some(first - 1)), Some(1));
    assert!(moot.members[YUL].events.iter().any(|event| matches!(event, Event::Message(_))));
}

#[test]
fn a_glance_at_earlier_edits_does_not_wait_for_a_hung_relay() {
    for feeds in [true, false] {
        let mut moot = Moot::on(5, feeds);
        let channel = moot.general();
        moot.command(YUL, Command::Unfollow(channel));
        moot.wait(2);
        let body = Body::Edit { of: folkmoot_protocol::ids::MessageId([1; _]), text: "v2".into() };
        moot.command(XAN, Command::Send { channel, body: body.clone() });
        moot.wait(2);
        moot.relay_lag = [(0, Duration::from_secs(60))].into();
        moot.members[YUL].events.clear();
        moot.command(YUL, Command::GlanceAtAmendments { channel, since: 1, until: None });
        let began = moot.now().elapsed;
        while !moot.members[YUL].events.iter().any(|event| matches!(event, Event::Finished { .. }))
        {
            moot.tick();
        }
        assert!(moot.now().elapsed - began < Duration::from_millis(500), "{feeds}");
        let is_it =
            |event: &Event| matches!(event, Event::Message(it) if it.message.content.body == body);
        assert!(moot.members[YUL].events.iter().any(is_it), "{feeds}");
    }
}
