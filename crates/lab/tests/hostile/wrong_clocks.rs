//! Following a channel on stock relays that do not tell the time, so that nothing corrects the members' clocks.

use std::time::Duration;

use folkmoot_client::Command;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use moot_lab::simulate::Relay;

use crate::moot::*;

/// The errors of the senders' clocks, in seconds.
const ERRORS_S: [i64; 6] = [0, -30, 120, -120, 400, -400];

fn following() -> Moot {
    let mut moot = Moot::on(3, false);
    moot.boast = Box::new(|_, info| info.unix_ms = None);
    moot.wait(600);
    moot.restart(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
    moot.wait(10);
    moot.post(XAN, "first", moot.now().unix_ms);
    moot.wait(40);
    moot
}

/// The envelope has the wrong date too.
fn post_with_clock(moot: &mut Moot, text: &str, error_s: i64) {
    let date = moot.unix_s().saturating_add_signed(error_s);
    let (mut content, sealed, address) = moot.seal(XAN, text, date * 1000);
    if let Body::Post { mentions, .. } = &mut content.body {
        mentions.extend((text == "@Yul").then(|| moot.key(YUL)));
    }
    moot.publish(XAN, |by, _| Publisher { date, ..by }.message(&content, &sealed, &address));
}

fn speak_while_she_is_away(moot: &mut Moot) {
    moot.sever(YUL);
    for error_s in ERRORS_S {
        post_with_clock(moot, &error_s.to_string(), error_s);
    }
}

#[track_caller]
fn assert_all_are_shown(mut moot: Moot) {
    moot.wait(20);
    let shown = moot.shown(YUL);
    assert!(ERRORS_S.iter().all(|error_s| shown.contains(&&*error_s.to_string())), "{shown:?}");
}

#[test]
fn a_follower_who_reconnects_is_shown_what_they_wrote() {
    let mut moot = following();
    speak_while_she_is_away(&mut moot);
    // She finds her connections dead when her next sync goes unanswered.
    moot.wait(45);
    assert_all_are_shown(moot);
}

#[test]
fn so_is_one_who_restarts() {
    let mut moot = following();
    let since_ms = moot.members[YUL].client.followed_until_ms();
    assert!(since_ms.is_some());
    speak_while_she_is_away(&mut moot);
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    assert_all_are_shown(moot);
}

#[test]
fn a_mention_from_a_slow_clock_reaches_a_member_who_was_away() {
    let mut moot = following();
    moot.wait(400);
    moot.post(XAN, "second", moot.now().unix_ms);
    moot.wait(320);
    moot.sever(YUL);
    post_with_clock(&mut moot, "@Yul", -800);
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(20);
    assert!(moot.shown(YUL).contains(&"@Yul"));
}

/// Xan's own client posts by a clock that is so many minutes slow or fast, while Yul is away.
fn is_shown_after_an_absence(slow_min: u64, fast_min: u64, habit: fn(&mut Relay)) -> bool {
    let mut moot = following();
    moot.relays.iter_mut().flatten().for_each(habit);
    let since_ms = moot.members[YUL].client.followed_until_ms();
    moot.members[YUL].running = false;
    let xan = &mut moot.members[XAN];
    (xan.slow_ms, xan.fast_ms) = (slow_min * 60_000, fast_min * 60_000);
    xan.lag = Duration::from_millis(100);
    moot.restart_with_records(XAN);
    moot.command(XAN, Command::Send { channel: moot.general(), body: Body::text("mine") });
    moot.wait(10);
    let error_ms = moot.members[XAN].client.clock_correction_ms()
        - (slow_min as i64 - fast_min as i64) * 60_000;
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    moot.wait(20);
    moot.shown(YUL).contains(&"mine") && error_ms.abs() <= 2_000
}

#[test]
fn a_clock_that_is_hours_wrong_is_set_by_the_dates_that_the_relays_refuse() {
    for (slow_min, fast_min) in [(60, 0), (0, 0), (20, 0), (14 * 60, 0), (0, 60)] {
        let like_strfry = |relay: &mut Relay| relay.ephemeral_lifetime_s = Some(60);
        assert!(
            is_shown_after_an_absence(slow_min, fast_min, like_strfry),
            "{slow_min}, {fast_min}"
        );
    }
}

#[test]
fn or_by_the_events_that_they_call_expired() {
    for (slow_min, fast_min) in [(60, 0), (0, 0), (20, 0), (14 * 60, 0), (0, 60)] {
        let habit = |relay: &mut Relay| relay.heeds_expiry = true;
        assert!(is_shown_after_an_absence(slow_min, fast_min, habit), "{slow_min}, {fast_min}");
    }
}

#[test]
fn where_relays_take_any_date_those_who_meet_a_post_from_a_very_slow_clock_announce_it() {
    let mut moot = following();
    moot.wait(1_800);
    moot.post(XAN, "second", moot.now().unix_ms);
    moot.wait(40);
    let since_ms = moot.members[YUL].client.followed_until_ms();
    moot.sever(YUL);
    post_with_clock(&mut moot, "late", -1_200);
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    moot.wait(20);
    assert!(moot.shown(YUL).contains(&"late"));
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 10 });
    moot.wait(20);
    assert!(moot.shown(YUL).contains(&"late"));
}

#[test]
fn a_minority_that_refuses_the_true_date_sets_no_clock() {
    let mut moot = following();
    moot.members[XAN].slow_ms = 30_000;
    moot.relays[0].as_mut().unwrap().ephemeral_lifetime_s = Some(0);
    moot.restart_with_records(XAN);
    moot.wait(10);
    let client = &moot.members[XAN].client;
    assert_eq!((client.clock_correction_ms(), client.status().hold), (0, None));
}

#[test]
fn a_first_follow_that_no_relay_answers_skips_nothing_in_silence() {
    for (fast_ms, slow_ms, is_mended) in
        [(0, 0, false), (120_000, 0, false), (0, 120_000, false), (120_000, 0, true)]
    {
        let mut moot = Moot::on(3, true);
        moot.wait(200);
        moot.post(XAN, "earlier", moot.now().unix_ms);
        moot.wait(60);
        let (channel, relays) = (moot.general(), crate::witnesses::stop(&mut moot, 0..3));
        (moot.members[YUL].fast_ms, moot.members[YUL].slow_ms) = (fast_ms, slow_ms);
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Follow { channel, since_ms: None });
        let since_ms = moot.members[YUL].client.first_follow_mark(channel);
        moot.tick();
        moot.members[YUL].running = false;
        crate::witnesses::start(&mut moot, relays);
        moot.wait(10);
        moot.post(XAN, "between", moot.now().unix_ms);
        moot.wait(300);
        if is_mended {
            moot.members[YUL].fast_ms = 0;
        }
        moot.restart_with_records(YUL);
        moot.members[YUL].events.clear();
        moot.command(YUL, Command::Follow { channel, since_ms });
        moot.wait(10);
        let is_gap =
            |event: &folkmoot_client::Event| matches!(event, folkmoot_client::Event::Gap { .. });
        assert!(moot.members[YUL].events.iter().any(is_gap), "{fast_ms} {slow_ms}");
        let is_news = |text: &str| {
            moot.members[YUL].events.iter().any(|event| {
            matches!(event, folkmoot_client::Event::Message(it) if it.live && it.message.content.body == Body::text(text))
        })
        };
        assert_eq!(
            ["earlier", "between"].map(is_news),
            [false, !is_mended && since_ms.is_some()],
            "{fast_ms} {slow_ms}"
        );
    }
}
