//! Unread marks, by following everything and by looking now and then. `--nocapture` prints what each costs.

use std::collections::BTreeSet;

use folkmoot_client::{Accepted, Command, Event, Setting, StaffCommand};
use folkmoot_feeds::Request;
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use rand::Rng;

use crate::catching_up::{Cost, grow_old, rotate, with_channels};
use crate::moot::*;
use crate::moves::{Move, OLD, stop};

const CHANNELS: usize = 1_200;

/// Plays 20 s of chat at 100 messages a second, and returns the bytes that reached the member who was given `commands`.
fn cost(commands: impl Fn(&[ChannelId], u64) -> Vec<Command>) -> usize {
    let mut moot = Moot::on(8, true);
    let channels: Vec<_> = (0..CHANNELS).map(|_| ChannelId::random(false, &mut moot.rng)).collect();
    let names = channels.iter().map(|&id| (Field::ChannelName(id), Setting::Text("c".into())));
    moot.order(OWNER, StaffCommand::Edit(names.collect()));
    moot.wait(2);
    commands(&channels, moot.now().unix_ms)
        .into_iter()
        .for_each(|command| moot.command(YUL, command));
    moot.wait(2);
    // Three relays claim to have nothing, and send nothing as it happens.
    moot.tamper = Box::new(|passing| {
        let hidden = passing.member == YUL && passing.relay < 3 && passing.frame.offers_events();
        if hidden { Vec::new() } else { vec![passing.frame] }
    });
    let (before, mut spoken) = (moot.members[YUL].received_bytes, BTreeSet::new());
    for _ in 0..1_000 {
        for sender in [ANN, XAN] {
            // The nth channel gets about an nth of the first's traffic.
            let channel = channels[(CHANNELS as f64).powf(moot.rng.random()) as usize - 1];
            spoken.insert(channel);
            moot.command(sender, Command::Send { channel, body: Body::text("hello") });
        }
        moot.tick();
    }
    moot.wait(45);
    let marked = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Unread(channel) => Some(*channel),
        Event::Message(arrival) => Some(arrival.message.content.channel),
        _ => None,
    });
    assert_eq!(marked.collect::<BTreeSet<_>>(), spoken);
    let bytes = moot.members[YUL].received_bytes - before;
    println!("{} channels marked for {bytes} bytes", spoken.len());
    bytes
}

#[test]
fn three_silent_relays_hide_no_unread_channel_and_looking_costs_less_than_following() {
    let following = cost(|channels, _| {
        channels.iter().map(|&channel| Command::Follow { channel, since_ms: None }).collect()
    });
    let looking = cost(|channels, now| {
        vec![Command::WatchUnread(channels.iter().map(|&channel| (channel, now)).collect())]
    });
    assert!(looking < following, "{looking} bytes against {following}");
}

fn is_marked(moot: &Moot, channel: ChannelId) -> bool {
    let mut events = moot.members[YUL].events.iter();
    events.any(|event| matches!(event, Event::Unread(marked) if *marked == channel))
}

fn watch(moot: &mut Moot, channels: &[ChannelId], read_ms: u64) {
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::WatchUnread(channels.iter().map(|&id| (id, read_ms)).collect()));
}

pub fn send(moot: &mut Moot, member: usize, channel: ChannelId, body: Body) -> MessageId {
    let now = moot.now();
    match moot.members[member].client.handle_command(now, Command::Send { channel, body }) {
        Ok(Accepted::Message(id)) => id,
        other => panic!("{other:?}"),
    }
}

pub fn say(moot: &mut Moot, member: usize, channel: ChannelId) -> MessageId {
    let id = send(moot, member, channel, Body::text("said"));
    moot.wait(1);
    id
}

#[test]
fn a_post_is_marked_however_many_rotations_have_followed_it() {
    for (feeds, rotations) in [(false, 10), (true, 10), (true, 270)] {
        let (mut moot, channels) = with_channels(feeds, 3);
        let read_ms = moot.now().unix_ms;
        stop(&mut moot, [YUL]);
        rotate(&mut moot, 1);
        say(&mut moot, OWNER, channels[0]);
        rotate(&mut moot, rotations);
        for _ in 0..2 {
            moot.restart_with_records(YUL);
            watch(&mut moot, &channels, read_ms);
            moot.wait(90);
            let marked = Vec::from_iter(channels.iter().map(|&id| is_marked(&moot, id)));
            assert_eq!(marked, [true, false, false], "{rotations} rotations");
        }
    }
}

#[test]
fn channels_that_have_long_been_quiet_cost_no_more_in_an_old_community() {
    let [young, old] = [30, 120].map(|age| {
        let (mut moot, channels) = with_channels(true, 50);
        let read_ms = moot.now().unix_ms;
        watch(&mut moot, &channels, read_ms);
        grow_old(&mut moot, age);
        stop(&mut moot, [YUL]);
        say(&mut moot, OWNER, channels[0]);
        rotate(&mut moot, 1);
        Cost::of(&mut moot, |moot| {
            moot.restart_with_records(YUL);
            watch(moot, &channels, read_ms);
            moot.wait(4);
            assert!(is_marked(moot, channels[0]));
        })
    });
    old.assert_about(young);
}

#[test]
fn a_post_in_the_second_of_the_read_mark_is_unread_only_if_it_came_later() {
    let mut moot = Moot::on(3, true);
    let (channel, sent_ms) = (moot.general(), moot.unix_s() * 1000 + 500);
    moot.post(XAN, "said", sent_ms);
    for (read_ms, is_unread) in [(sent_ms, false), (sent_ms - 1, true)] {
        watch(&mut moot, &[channel], read_ms);
        moot.wait(120);
        assert_eq!(is_marked(&moot, channel), is_unread);
    }
}

#[test]
fn reactions_edits_deleted_posts_and_ones_own_mark_nothing_and_hide_no_post() {
    for (feeds, is_away) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut moot, channels) = with_channels(feeds, 2);
        let old = [0, 1].map(|place| (channels[place], say(&mut moot, OWNER, channels[place])));
        let read_ms = moot.now().unix_ms;
        watch(&mut moot, &channels, read_ms);
        moot.wait(1);
        say(&mut moot, YUL, channels[0]);
        moot.members[YUL].running = !is_away;
        rotate(&mut moot, 1);
        say(&mut moot, OWNER, channels[1]);
        for (channel, post) in old {
            let regretted = send(&mut moot, OWNER, channel, Body::text("regretted"));
            send(&mut moot, OWNER, channel, Body::Delete { of: regretted });
            send(&mut moot, OWNER, channel, Body::Edit { of: post, text: "edited".into() });
            for number in 0..100 {
                let (emoji, on) = ("👍".into(), number % 2 == 0);
                send(&mut moot, OWNER, channel, Body::React { to: post, emoji, on });
                (0..5).for_each(|_| moot.tick());
            }
        }
        rotate(&mut moot, 1);
        if is_away {
            moot.restart_with_records(YUL);
            watch(&mut moot, &channels, read_ms);
        }
        moot.wait(100);
        let marked = old.map(|(channel, _)| is_marked(&moot, channel));
        assert_eq!(marked, [false, true], "feeds: {feeds}, away: {is_away}");
    }
}

#[test]
fn a_post_on_three_relays_is_marked_when_one_of_them_is_back() {
    let (mut moot, channels) = with_channels(true, 1);
    let read_ms = moot.now().unix_ms;
    stop(&mut moot, [YUL]);
    moot.wait(2);
    moot.swallowing = (3..8).collect();
    say(&mut moot, OWNER, channels[0]);
    stop(&mut moot, [OWNER]);
    let [holder, ..] = [0, 1, 2].map(|relay| moot.stop_relay(relay));
    for _ in 0..2 {
        moot.restart_with_records(YUL);
        watch(&mut moot, &channels, read_ms);
        moot.wait(400);
    }
    assert!(!is_marked(&moot, channels[0]));
    moot.relays[0] = holder;
    moot.wait(180);
    assert!(is_marked(&moot, channels[0]));
}

#[test]
fn a_mark_for_more_edits_than_are_read_through_goes_for_good_once_the_channel_was_opened() {
    let (mut moot, channels) = with_channels(true, 1);
    let (channel, of) = (channels[0], say(&mut moot, OWNER, channels[0]));
    let read_ms = moot.now().unix_ms;
    for _ in 0..80 {
        send(&mut moot, OWNER, channel, Body::Edit { of, text: "long".repeat(2_000) });
        (0..5).for_each(|_| moot.tick());
    }
    watch(&mut moot, &channels, read_ms);
    moot.wait(10);
    assert!(is_marked(&moot, channel));
    moot.command(YUL, Command::Follow { channel, since_ms: None });
    moot.wait(2);
    moot.command(YUL, Command::Unfollow(channel));
    for _ in 0..2 {
        watch(&mut moot, &channels, read_ms);
        moot.wait(400);
        assert!(!is_marked(&moot, channel));
        moot.restart_with_records(YUL);
    }
}

fn answers_a_look(passing: &Passing<'_>) -> bool {
    passing.member == YUL
        && matches!(passing.cause, Asked::Record(Request::List { filter, .. }) if !filter.write_keys.is_empty())
}

#[test]
fn three_relays_that_hang_do_not_hold_up_a_returning_members_marks() {
    let (mut moot, channels) = with_channels(true, 1);
    let read_ms = moot.now().unix_ms;
    stop(&mut moot, [YUL]);
    moot.wait(2);
    say(&mut moot, OWNER, channels[0]);
    moot.tamper = Box::new(|passing| {
        Vec::from_iter((passing.relay >= 3 || !answers_a_look(&passing)).then_some(passing.frame))
    });
    moot.restart_with_records(YUL);
    watch(&mut moot, &channels, read_ms);
    moot.wait(15);
    assert!(is_marked(&moot, channels[0]));
}

/// The old relays do not answer her, and the new ones are asked before they have been filled.
#[test]
fn a_relay_that_had_nothing_before_a_move_is_asked_again_after_it() {
    let mut moot = Moot::on(3, true);
    let (channel, read_ms) = (moot.general(), moot.now().unix_ms);
    moot.wait(2);
    say(&mut moot, OWNER, channel);
    moot.wait(60);
    moot.tamper = Box::new(|passing| {
        let is_hidden = answers_a_look(&passing)
            && (OLD.contains(&passing.relay) || passing.frame.offers_events());
        Vec::from_iter((!is_hidden).then_some(passing.frame))
    });
    Move::new(&mut moot).begin();
    watch(&mut moot, &[channel], read_ms);
    moot.wait(200);
    assert!(!is_marked(&moot, channel));
    moot.tamper = Box::new(|passing| {
        let is_hidden = answers_a_look(&passing) && OLD.contains(&passing.relay);
        Vec::from_iter((!is_hidden).then_some(passing.frame))
    });
    assert_eq!(Move::new(&mut moot).retire(), []);
    moot.wait(200);
    assert!(is_marked(&moot, channel));
}

/// As after a move or a refill, it reaches the relays long after the rotation that closed its write key.
#[test]
fn a_post_that_has_been_copied_is_marked() {
    let mut moot = Moot::on(3, true);
    let (channel, read_ms) = (moot.general(), moot.now().unix_ms);
    stop(&mut moot, [YUL]);
    moot.wait(2);
    let date = moot.unix_s();
    let (content, sealed, address) = moot.seal(XAN, "unread", moot.now().unix_ms);
    moot.ban(OWNER, moot.key(MEG));
    moot.wait(120);
    moot.publish(XAN, |today, _| Publisher { date, ..today }.message(&content, &sealed, &address));
    moot.restart_with_records(YUL);
    watch(&mut moot, &[channel], read_ms);
    moot.wait(15);
    assert!(is_marked(&moot, channel));
}

#[test]
fn what_the_banned_write_late_neither_marks_a_channel_nor_hides_a_post() {
    for has_post in [false, true] {
        let mut moot = Moot::on(3, true);
        let (channel, read_ms) = (moot.general(), moot.now().unix_ms);
        stop(&mut moot, [YUL]);
        moot.wait(2);
        if has_post {
            moot.command(ANN, Command::Send { channel, body: Body::text("unread") });
        }
        moot.ban(OWNER, moot.key(XAN));
        moot.wait(60);
        stop(&mut moot, [OWNER, ANN, MEG, XAN]);
        (0..200).for_each(|_| moot.post(XAN, &"x".repeat(3_900), moot.now().unix_ms));
        moot.restart_with_records(YUL);
        watch(&mut moot, &[channel], read_ms);
        moot.wait(15);
        assert_eq!(is_marked(&moot, channel), has_post);
    }
}

#[test]
fn a_copied_post_under_much_junk_is_marked() {
    let mut moot = Moot::on(3, true);
    let (channel, read_ms) = (moot.general(), moot.now().unix_ms);
    moot.command(YUL, Command::Unfollow(channel));
    moot.wait(2);
    let date = moot.unix_s();
    let (content, sealed, address) = moot.seal(MEG, "unread", moot.now().unix_ms);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(60);
    Move::new(&mut moot).in_full();
    moot.wait(60);
    stop(&mut moot, [OWNER, ANN, MEG, XAN, YUL]);
    moot.publish(MEG, |today, _| Publisher { date, ..today }.message(&content, &sealed, &address));
    (0..200).for_each(|_| moot.post(XAN, &"x".repeat(3_900), moot.now().unix_ms));
    // She who has read the channel since the move cannot lack a copy.
    for (read_ms, is_unread) in [(read_ms, true), (moot.now().unix_ms - 5_000, false)] {
        moot.members[YUL].events.clear();
        moot.restart_with_records(YUL);
        watch(&mut moot, &[channel], read_ms);
        moot.wait(15);
        assert_eq!(is_marked(&moot, channel), is_unread);
    }
}
