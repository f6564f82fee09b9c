//! Mentions from while a client was not running are fetched when it starts, or reported as missing.

use std::collections::BTreeSet;

use folkmoot_client::{Command, Event, Hidden};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::limits::MAX_MENTIONS;
use folkmoot_protocol::message::Body;

use crate::moot::*;

/// Yul stops, and Xan's envelopes go to Yul's address for mentions too.
pub fn mention_yul(moot: &mut Moot, text: &str) {
    moot.members[YUL].running = false;
    let (mut content, sealed, address) = moot.seal(XAN, text, moot.now().unix_ms);
    if let Body::Post { mentions, .. } = &mut content.body {
        mentions.push(moot.key(YUL));
    }
    moot.publish(XAN, |publisher, _| publisher.message(&content, &sealed, &address));
}

#[test]
fn a_mention_on_three_relays_that_are_down_at_the_start_comes_when_one_is_back() {
    let mut moot = Moot::on(8, true);
    let others = moot.relays.split_off(3);
    mention_yul(&mut moot, "@Yul");
    moot.relays.extend(others);
    moot.wait(600);
    let mut down: Vec<_> = (0..3).map(|relay| moot.stop_relay(relay)).collect();
    moot.restart(YUL);
    moot.wait(60);
    moot.relays[2] = down.pop().unwrap();
    moot.wait(60);
    assert_eq!(moot.shown(YUL), ["@Yul"]);
}

#[test]
fn more_mentions_than_are_fetched_are_reported_as_a_gap() {
    let mut moot = Moot::on(8, true);
    mention_yul(&mut moot, "the first");
    for _ in 0..600 {
        moot.tick();
        mention_yul(&mut moot, "another");
    }
    moot.wait(600);
    moot.restart(YUL);
    moot.wait(60);
    assert!(!moot.shown(YUL).contains(&"the first"));
    assert!(moot.members[YUL].events.iter().any(|event| matches!(event, Event::Gap { .. })));
}

#[test]
fn a_deletion_from_before_a_ban_reaches_someone_who_was_mentioned_and_away() {
    let mut moot = Moot::new();
    let (channel, mentioned) = (moot.general(), vec![moot.key(YUL)]);
    moot.command(YUL, Command::Unfollow(channel));
    let body = Body::Post { text: "regretted".into(), reply_to: None, mentions: mentioned.clone() };
    moot.command(XAN, Command::Send { channel, body });
    moot.wait(5);
    let arrivals = |moot: &Moot| {
        Vec::from_iter(moot.members[YUL].events.iter().filter_map(|event| match event {
            Event::Message(arrival) => Some(arrival.clone()),
            _ => None,
        }))
    };
    let body = Body::Delete { of: arrivals(&moot).pop().unwrap().message.id };
    moot.members[YUL].running = false;
    moot.command(XAN, Command::Amend { channel, body: body.clone(), mentioned });
    moot.wait(5);
    moot.ban(ANN, moot.key(XAN));
    moot.wait(10);
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Unfollow(channel));
    moot.wait(10);
    let deletion = arrivals(&moot).into_iter().find(|each| each.message.content.body == body);
    assert_eq!(deletion.map(|each| each.hidden), Some(Some(Hidden::Unverified)));
}

/// Xan deletes a post that mentions as many as it can, with Yul in this place among them. Yul does not follow the channel.
fn is_told_of_a_deletion(place: usize) -> bool {
    let mut moot = Moot::new();
    let channel = moot.general();
    let mut mentioned =
        Vec::from_iter((1..MAX_MENTIONS).map(|_| SecretKey::random(&mut moot.rng).public()));
    mentioned.insert(place, moot.key(YUL));
    moot.command(YUL, Command::Unfollow(channel));
    let post = Body::Post { text: "regretted".into(), reply_to: None, mentions: mentioned.clone() };
    moot.command(XAN, Command::Send { channel, body: post.clone() });
    moot.wait(5);
    let arrived = |moot: &Moot, member: usize, body: &Body| {
        moot.members[member].events.iter().find_map(|event| match event {
            Event::Message(each) if each.message.content.body == *body => Some(each.message.id),
            _ => None,
        })
    };
    let body = Body::Delete { of: arrived(&moot, YUL, &post).expect("the mention never came") };
    moot.command(XAN, Command::Amend { channel, body: body.clone(), mentioned });
    moot.wait(120);
    assert!(arrived(&moot, ANN, &body).is_some());
    arrived(&moot, YUL, &body).is_some()
}

#[test]
fn the_last_of_sixteen_who_were_mentioned_is_told_of_a_deletion() {
    assert!(is_told_of_a_deletion(MAX_MENTIONS - 2));
    assert!(is_told_of_a_deletion(MAX_MENTIONS - 1));
}

#[test]
fn dm_under_mentions() {
    let mut moot = Moot::on(8, true);
    crate::moves::stop(&mut moot, [YUL]);
    crate::direct::dm(&mut moot, MEG, YUL, "a request");
    for _ in 0..600 {
        moot.tick();
        mention_yul(&mut moot, "another");
    }
    moot.wait(60);
    moot.restart_with_records(YUL);
    moot.wait(30);
    assert!(moot.shown(YUL).contains(&"a request"));
}

#[test]
fn dm_under_more_mentions_than_one_page_has() {
    let mut moot = Moot::on(3, true);
    crate::moves::stop(&mut moot, [YUL]);
    crate::direct::dm(&mut moot, MEG, YUL, "a request");
    crate::moves::stop(&mut moot, OWNER..=XAN);
    for _ in 0..110 {
        moot.wait(1);
        (0..100).for_each(|_| mention_yul(&mut moot, "another"));
    }
    moot.restart_with_records(YUL);
    moot.wait(60);
    assert!(moot.shown(YUL).contains(&"a request"));
}

#[test]
fn a_gap_in_the_mentions_is_filled_in_the_same_run_or_a_later_one() {
    for (feeds, restarts) in [(true, false), (true, true), (false, true)] {
        let mut moot = Moot::on(3, feeds);
        for number in 0..900 {
            moot.tick();
            mention_yul(&mut moot, &number.to_string());
        }
        moot.wait(600);
        moot.restart_with_records(YUL);
        moot.wait(70);
        let mut shown = BTreeSet::from_iter(moot.shown(YUL).into_iter().map(String::from));
        let is_coming = |moot: &Moot| moot.members[YUL].client.status().mentions_are_coming;
        assert!(shown.len() == 900 || is_coming(&moot));
        if restarts {
            moot.restart_with_records(YUL);
        }
        moot.wait(600);
        shown.extend(moot.shown(YUL).into_iter().map(String::from));
        assert_eq!(shown.len(), 900, "feeds: {feeds}, restarts: {restarts}");
        assert!(!is_coming(&moot));
    }
}
