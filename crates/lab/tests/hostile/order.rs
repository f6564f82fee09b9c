//! Whatever a member posts is listed after what she had seen, and no clock drags the others' dates far ahead.

use folkmoot_client::{Arrival, Command, Event};
use folkmoot_protocol::message::Body;
use folkmoot_session::order;

use crate::moot::*;

fn timeline(moot: &Moot, reader: usize) -> Vec<&Arrival> {
    let mut posts =
        Vec::from_iter(moot.members[reader].events.iter().filter_map(|event| match event {
            Event::Message(arrival) if arrival.hidden.is_none() => Some(arrival),
            _ => None,
        }));
    posts.sort_by_key(|post| (post.at_ms, post.message.id));
    posts.dedup_by_key(|post| post.message.id);
    posts
}

/// As a screen lists them.
fn displayed(moot: &Moot, reader: usize) -> Vec<Body> {
    let posts = Vec::from_iter(timeline(moot, reader).into_iter().map(|post| &*post.message));
    let named = posts.iter().map(|post| (post.id.into(), &post.content.extras.seen[..]));
    order::places(named).into_iter().map(|place| posts[place].content.body.clone()).collect()
}

/// Returns as soon as Xan and Yul have both been shown it.
fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
    let deadline = moot.unix_s() + 4;
    while ![XAN, YUL].iter().all(|&reader| moot.shown(reader).contains(&text)) {
        assert!(moot.unix_s() <= deadline, "{text:?} is late");
        moot.tick();
    }
}

#[test]
fn a_conversation_keeps_its_order_for_every_reader_whose_clock_is_near_the_relays() {
    for xan_ahead_ms in [1_000, 3_900] {
        let mut moot = Moot::new();
        moot.boast = Box::new(|_, info| info.unix_ms = info.unix_ms.map(|ms| ms + 1_950));
        moot.members[XAN].fast_ms = xan_ahead_ms;
        moot.command(MEG, Command::Unfollow(moot.general()));
        moot.wait(1);
        let talk = ["question", "answer", "second question", "second answer"];
        talk.iter().zip([XAN, YUL, XAN, YUL]).for_each(|(text, by)| say(&mut moot, by, text));
        moot.command(MEG, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(3);
        for reader in OWNER..=YUL {
            assert_eq!(
                displayed(&moot, reader),
                talk.map(Body::text),
                "{xan_ahead_ms} ms, {reader}"
            );
        }
    }
}

#[test]
fn a_reply_keeps_its_place_across_a_restart() {
    let mut moot = Moot::new();
    moot.post(XAN, "question", moot.now().unix_ms + 4_000);
    moot.tick();
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("answer") });
    moot.tick();
    moot.restart_with_records(YUL);
    moot.wait(5);
    assert_eq!(displayed(&moot, OWNER), ["question", "answer"].map(Body::text));
}

#[test]
fn posts_from_the_future_move_no_honest_date_by_more_than_two_seconds() {
    let mut moot = Moot::new();
    for round in 0..12 {
        let ahead_ms = [1_900, 4_900, 3_600_000][round % 3];
        moot.post(MEG, "from the future", moot.now().unix_ms + ahead_ms);
        moot.tick();
        let text = round.to_string();
        say(&mut moot, [XAN, YUL][round % 2], &text);
        let posts = timeline(&moot, YUL);
        let post = posts.iter().find(|post| post.message.content.body == Body::text(&text));
        assert!(post.unwrap().message.sent_ms <= moot.now().unix_ms + 2_000);
    }
}

#[test]
fn an_answer_follows_its_question_on_relays_that_tell_no_time() {
    let keeps_its_order = |slow_ms| {
        let mut moot = Moot::on(3, false);
        moot.boast = Box::new(|_, info| info.unix_ms = None);
        moot.wait(60);
        moot.members[YUL].slow_ms = slow_ms;
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
        moot.wait(10);
        say(&mut moot, XAN, "question");
        say(&mut moot, YUL, "answer");
        displayed(&moot, XAN) == ["question", "answer"].map(Body::text)
    };
    assert!(keeps_its_order(3_000));
    assert!(keeps_its_order(20_000));
}

#[test]
fn a_post_that_is_dated_ahead_holds_up_no_answer() {
    let mut moot = Moot::new();
    moot.post(XAN, "question", moot.now().unix_ms + 4_900);
    moot.tick();
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("answer") });
    moot.wait(1);
    assert_eq!(displayed(&moot, OWNER), ["question", "answer"].map(Body::text));
}

#[test]
fn a_post_names_an_answer_that_is_dated_before_many_others() {
    let mut moot = Moot::new();
    moot.boast = Box::new(|_, info| info.unix_ms = None);
    moot.wait(60);
    for (member, slow_ms) in [(YUL, 10_000), (MEG, 20_000)] {
        moot.members[member].slow_ms = slow_ms;
        moot.restart_with_records(member);
        moot.command(member, Command::Follow { channel: moot.general(), since_ms: None });
    }
    moot.wait(10);
    let talk = ["1", "2", "3", "4", "answer", "objection", "last word"];
    talk.iter().zip([XAN, XAN, XAN, XAN, YUL, MEG, YUL]).for_each(|(text, by)| {
        say(&mut moot, by, text);
        moot.wait(1);
    });
    assert_eq!(displayed(&moot, OWNER), talk.map(Body::text));
}

#[test]
fn before_the_switch_a_post_names_none() {
    let mut moot = Moot::before_the_switch(3, true);
    say(&mut moot, XAN, "question");
    say(&mut moot, YUL, "answer");
    assert!(timeline(&moot, XAN).iter().all(|post| post.message.content.extras.is_empty()));
}

#[test]
fn a_slow_clock_that_too_few_relays_can_correct_moves_no_post() {
    for in_reach in 1..=3 {
        let mut moot = Moot::on(8, true);
        moot.members[MEG].running = false;
        say(&mut moot, XAN, "in time");
        moot.wait(20);
        moot.members[MEG].slow_ms = 7 * 60_000;
        moot.part(MEG, in_reach..8);
        moot.restart_with_records(MEG);
        moot.command(MEG, Command::Follow { channel: moot.general(), since_ms: Some(0) });
        moot.wait(10);
        moot.command(MEG, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(60);
        let dates = |reader| Vec::from_iter(timeline(&moot, reader).iter().map(|post| post.at_ms));
        assert_eq!(dates(MEG), dates(YUL), "{in_reach}");
    }
}

#[test]
fn before_the_switch_the_dates_alone_keep_a_conversations_order() {
    for xan_ahead_ms in [1_000, 3_900] {
        let mut moot = Moot::before_the_switch(8, true);
        moot.boast = Box::new(|_, info| info.unix_ms = info.unix_ms.map(|ms| ms + 1_950));
        moot.members[XAN].fast_ms = xan_ahead_ms;
        moot.wait(1);
        let talk = ["question", "answer", "second question", "second answer"];
        talk.iter().zip([XAN, YUL, XAN, YUL]).for_each(|(text, by)| say(&mut moot, by, text));
        moot.wait(3);
        for reader in OWNER..=YUL {
            assert_eq!(displayed(&moot, reader), talk.map(Body::text), "{xan_ahead_ms}, {reader}");
        }
    }
}

#[test]
fn before_the_switch_a_reply_keeps_its_place_across_a_restart() {
    let mut moot = Moot::before_the_switch(8, true);
    moot.post(XAN, "question", moot.now().unix_ms + 4_000);
    moot.tick();
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("answer") });
    moot.tick();
    moot.restart_with_records(YUL);
    moot.wait(5);
    assert_eq!(displayed(&moot, OWNER), ["question", "answer"].map(Body::text));
}
