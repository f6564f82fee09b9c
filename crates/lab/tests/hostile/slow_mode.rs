//! A member's devices keep to slow mode together, and every reader takes the same post of an interval.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Arrival, Command, Event, Hidden, Hold, Progress, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{MessageId, Scope};
use folkmoot_protocol::message::Body;

use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::{VAULT, with_a_private_channel};
use crate::traffic::{BOTH_KINDS, general_address, withhold};

const INTERVAL_S: u64 = 60;

/// Gives Xan's phone too, at the start of an interval. Neither of his devices follows the channel.
fn in_slow_mode(feeds: bool) -> (Moot, usize) {
    let mut moot = Moot::on(3, feeds);
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(INTERVAL_S));
    moot.command(XAN, Command::Unfollow(moot.general()));
    let phone = moot.second_device(XAN);
    moot.wait(10);
    moot.wait(INTERVAL_S - moot.unix_s() % INTERVAL_S);
    (moot, phone)
}

fn say(moot: &mut Moot, device: usize, text: &str) {
    moot.command(device, Command::Send { channel: moot.general(), body: Body::text(text) });
}

fn outbox(moot: &Moot, device: usize) -> Vec<Progress> {
    moot.members[device].client.outbox().into_iter().map(|(_, progress)| progress).collect()
}

#[test]
fn a_second_device_waits_for_its_turn_though_the_key_has_changed() {
    for feeds in BOTH_KINDS {
        let (mut moot, phone) = in_slow_mode(feeds);
        moot.members[phone].running = false;
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        say(&mut moot, XAN, "first");
        moot.wait(8);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.wake(phone);
        say(&mut moot, phone, "second");
        moot.wait(10);
        assert_eq!(outbox(&moot, phone), [Progress::Queued(Hold::SlowMode)], "feeds: {feeds}");
        moot.wait(INTERVAL_S);
        assert_eq!((moot.shown(YUL), outbox(&moot, phone)), (vec!["first", "second"], vec![]));
    }
}

#[test]
fn of_two_posts_that_are_sent_at_once_only_one_is_called_saved_and_the_other_follows() {
    for feeds in BOTH_KINDS {
        let (mut moot, phone) = in_slow_mode(feeds);
        for device in [XAN, phone] {
            moot.members[device].lag = Duration::from_millis(200);
            moot.command(device, Command::Typing);
        }
        moot.wait(2);
        say(&mut moot, XAN, "laptop");
        say(&mut moot, phone, "phone");
        moot.wait(5);
        let arrived = moot.members[YUL].events.iter().filter(|e| matches!(e, Event::Message(_)));
        assert_eq!(arrived.count(), 2, "they did not race");
        let waiting = [XAN, phone].map(|device| outbox(&moot, device)).concat();
        assert_eq!(waiting, [Progress::Queued(Hold::SlowMode)], "feeds: {feeds}");
        moot.wait(INTERVAL_S);
        assert_eq!(BTreeSet::from_iter(moot.shown(YUL)), ["laptop", "phone"].into());
    }
}

#[test]
fn a_device_that_learns_too_late_of_the_earlier_post_says_so_and_sends_its_own_again() {
    let (mut moot, phone) = in_slow_mode(false);
    say(&mut moot, phone, "first");
    moot.wait(2);
    let address = general_address(&mut moot);
    let lies = withhold(&mut moot, move |p| {
        p.member == XAN && p.cause.reads(address) && p.frame.offers_events()
    });
    say(&mut moot, XAN, "second");
    moot.wait(2);
    lies.assert_told();
    assert_eq!((moot.shown(YUL), outbox(&moot, XAN)), (vec!["first"], vec![]));

    moot.tamper = Box::new(|passing| vec![passing.frame]);
    let read_afresh = |moot: &mut Moot| {
        moot.restart_with_records(XAN);
        moot.command(XAN, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(5);
        moot.members[XAN].client.outbox()
    };
    let [(post, progress)] = &read_afresh(&mut moot)[..] else { panic!("she was not told") };
    assert_eq!((&post.body, progress), (&Body::text("second"), &Progress::Queued(Hold::SlowMode)));
    moot.wait(INTERVAL_S);
    assert_eq!(moot.shown(YUL), ["first", "second"]);
    assert!(read_afresh(&mut moot).is_empty());
}

/// The posts that have a turn, among the envelopes that a new reader finds.
fn with_a_turn(moot: &mut Moot) -> BTreeSet<String> {
    moot.restart(YUL);
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(5);
    let mut turns = BTreeMap::<_, BTreeSet<_>>::new();
    for event in &moot.members[YUL].events {
        if let Event::Message(Arrival { message, .. }) = event
            && let Some(post) = message.content.body.post()
        {
            let copy = (message.sent_ms, message.id, post.text.to_string());
            turns.entry(message.sent_ms / 1000 / INTERVAL_S).or_default().insert(copy);
        }
    }
    turns.into_values().filter_map(|mut copies| Some(copies.pop_first()?.2)).collect()
}

fn all_of<const N: usize>(texts: [&str; N]) -> BTreeSet<String> {
    texts.map(String::from).into()
}

fn follow_for_an_interval(moot: &mut Moot, device: usize) {
    moot.command(device, Command::Follow { channel: moot.general(), since_ms: None });
    moot.wait(2 * INTERVAL_S);
}

/// The device seals a post and stops. Gives the frame, which no relay has yet.
fn stuck_on_the_line(moot: &mut Moot, device: usize, text: &str) -> String {
    moot.swallowing = Vec::from_iter(0..moot.relays.len());
    say(moot, device, text);
    moot.wait(1);
    (moot.members[device].running, moot.swallowing) = (false, Vec::new());
    let mut records = moot.members[device].records.iter();
    let (_, record) = records.find(|(key, _)| folkmoot_client::is_work(key)).unwrap();
    let record = String::from_utf8_lossy(record);
    let json = &record[record.find(r#"{"id":"#).unwrap()..=record.rfind('}').unwrap()];
    format!(r#"["EVENT",{json}]"#)
}

fn let_through(moot: &mut Moot, frame: &str) {
    (0..moot.relays.len()).for_each(|relay| moot.publish_to(relay, frame));
}

#[test]
fn a_post_that_has_lost_its_turn_keeps_clear_of_the_winners_next_copy() {
    for feeds in BOTH_KINDS {
        let (mut moot, phone) = in_slow_mode(feeds);
        follow_for_an_interval(&mut moot, XAN);
        moot.wait(INTERVAL_S - 5);
        let first_copy = stuck_on_the_line(&mut moot, phone, "phone");
        // The phone never hears of the laptop's post.
        moot.swallowing = Vec::from_iter(0..moot.relays.len());
        say(&mut moot, XAN, "laptop");
        moot.wait(1);
        moot.swallowing.clear();
        let_through(&mut moot, &first_copy);
        moot.wait(1);
        assert_eq!(outbox(&moot, XAN), [Progress::Queued(Hold::SlowMode)]);
        moot.wait(5);
        moot.restart_with_records(phone);
        moot.wait(3 * INTERVAL_S);
        assert_eq!(with_a_turn(&mut moot), all_of(["laptop", "phone"]), "feeds: {feeds}");
    }
}

/// Gives the frame of the phone's post, which is dated just before one that the laptop has called saved.
fn saved_ahead_of_a_rival(moot: &mut Moot, phone: usize) -> String {
    let rival = stuck_on_the_line(moot, phone, "phone");
    say(moot, XAN, "laptop");
    moot.wait(1);
    assert_eq!(outbox(moot, XAN), []);
    rival
}

#[test]
fn a_saved_post_is_sent_again_if_its_rival_comes_late() {
    for (feeds, stops) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut moot, phone) = in_slow_mode(feeds);
        let rival = saved_ahead_of_a_rival(&mut moot, phone);
        moot.members[XAN].running = !stops;
        moot.wait(3);
        let_through(&mut moot, &rival);
        if stops {
            moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
            moot.wait(INTERVAL_S);
            moot.restart_with_records(XAN);
        }
        moot.wait(INTERVAL_S + 10);
        assert_eq!(with_a_turn(&mut moot), all_of(["laptop", "phone"]), "{feeds}, {stops}");
    }
}

#[test]
fn a_saved_post_is_sent_again_though_the_device_has_posted_since() {
    let (mut moot, phone) = in_slow_mode(false);
    follow_for_an_interval(&mut moot, XAN);
    let rival = saved_ahead_of_a_rival(&mut moot, phone);
    say(&mut moot, XAN, "next");
    moot.wait(INTERVAL_S + 5);
    let_through(&mut moot, &rival);
    moot.restart_with_records(XAN);
    moot.command(XAN, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(INTERVAL_S + 5);
    assert_eq!(with_a_turn(&mut moot), all_of(["laptop", "next", "phone"]));
}

#[test]
fn a_saved_post_that_yields_while_a_relay_has_yet_to_answer_outlasts_a_restart() {
    let mut moot = Moot::on(8, true);
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(INTERVAL_S));
    let phone = moot.second_device(XAN);
    moot.wait(3 * INTERVAL_S - moot.unix_s() % INTERVAL_S);
    let rival = stuck_on_the_line(&mut moot, phone, "phone");
    moot.relay_lag = (3..8).map(|relay| (relay, Duration::from_secs(1))).collect();
    say(&mut moot, XAN, "laptop");
    while !outbox(&moot, XAN).is_empty() {
        moot.tick();
    }
    let_through(&mut moot, &rival);
    moot.wait(10);
    moot.restart_with_records(XAN);
    assert_eq!(outbox(&moot, XAN).len(), 1);
    moot.wait(INTERVAL_S);
    assert_eq!(with_a_turn(&mut moot), all_of(["laptop", "phone"]));
}

#[test]
fn a_saved_post_waits_for_its_device_if_that_stops_before_the_rival_comes() {
    let (mut moot, phone) = in_slow_mode(true);
    let rival = saved_ahead_of_a_rival(&mut moot, phone);
    moot.members[XAN].running = false;
    let_through(&mut moot, &rival);
    moot.restart_with_records(phone);
    moot.wait(3 * INTERVAL_S);
    known_bug("slow-mode-hides-a-saved-post", with_a_turn(&mut moot).contains("laptop"));
}

#[test]
fn posts_that_are_saved_before_their_device_hears_of_slow_mode_each_get_a_turn() {
    let mut moot = Moot::on(3, false);
    moot.wait(INTERVAL_S - moot.unix_s() % INTERVAL_S);
    moot.command(XAN, Command::Typing);
    moot.wait(1);
    withhold(&mut moot, |p| p.member == XAN && p.frame.offers_events());
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(INTERVAL_S));
    ["one", "two"].iter().for_each(|text| say(&mut moot, XAN, text));
    moot.wait(1);
    assert_eq!((moot.shown(YUL), outbox(&moot, XAN)), (vec!["one"], vec![]));
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wake(XAN);
    moot.wait(INTERVAL_S + 10);
    let is_shown = moot.shown(YUL) == ["one", "two"];
    let (channel, reader) = (moot.general(), moot.second_device(ANN));
    moot.wait(10);
    moot.command(reader, Command::History { channel, until: None, count: 10 });
    moot.wait(10);
    let marked = moot.members[reader].events.iter().filter(|event| {
        matches!(event, Event::Message(Arrival { hidden: None | Some(Hidden::Unverified), .. }))
    });
    assert!(marked.count() >= 2, "history has both");
    known_bug("slow-mode-overtakes-two-posts", is_shown);
}

#[test]
fn a_new_slow_mode_takes_back_no_post_that_was_saved_just_before_it() {
    let mut moot = Moot::on(3, false);
    ["one", "two", "three"].iter().for_each(|text| say(&mut moot, XAN, text));
    while !outbox(&moot, XAN).is_empty() {
        moot.tick();
    }
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(3600));
    moot.wait(60);
    assert_eq!((moot.shown(YUL), outbox(&moot, XAN)), (vec!["one", "two", "three"], vec![]));
}

#[test]
fn a_look_that_no_relay_answers_confirms_no_post() {
    let (mut moot, phone) = in_slow_mode(false);
    let (rival, address) =
        (stuck_on_the_line(&mut moot, phone, "phone"), general_address(&mut moot));
    moot.members[XAN].lag = TICK;
    let mut is_acknowledged = false;
    moot.tamper = Box::new(move |p| {
        is_acknowledged |= p.member == XAN && p.frame.is_ok();
        match is_acknowledged && p.member == XAN && p.cause.reads(address) {
            true => vec![p.cause.refusal("error: try later")],
            false => vec![p.frame],
        }
    });
    say(&mut moot, XAN, "laptop");
    moot.wait(1);
    let_through(&mut moot, &rival);
    moot.wait(25);
    assert_eq!(outbox(&moot, XAN).len(), 1);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    // The relays still have the subscriptions that they were made to refuse.
    moot.wake(XAN);
    moot.wait(INTERVAL_S);
    assert_eq!(with_a_turn(&mut moot), all_of(["laptop", "phone"]));
}

#[test]
fn a_late_rival_brings_back_no_post_that_was_cancelled_or_deleted() {
    for is_saved in [false, true] {
        let (mut moot, phone) = in_slow_mode(true);
        follow_for_an_interval(&mut moot, XAN);
        let (rival, channel) = (stuck_on_the_line(&mut moot, phone, "phone"), moot.general());
        moot.swallowing = Vec::from_iter((0..moot.relays.len()).filter(|_| !is_saved));
        say(&mut moot, XAN, "laptop");
        let of = moot.members[XAN].client.outbox()[0].0.id();
        moot.wait(1);
        let delete = Command::Amend { channel, body: Body::Delete { of }, mentioned: Vec::new() };
        moot.command(XAN, if is_saved { delete } else { Command::Cancel(of) });
        moot.swallowing.clear();
        let_through(&mut moot, &rival);
        moot.wait(2 * INTERVAL_S);
        assert_eq!(with_a_turn(&mut moot), all_of(["phone"]), "saved: {is_saved}");
    }
}

#[test]
fn nor_one_that_another_device_has_deleted() {
    let is_sent_again = [false, true].map(|is_elsewhere| {
        let (mut moot, phone) = in_slow_mode(true);
        let (tablet, channel) = (moot.second_device(XAN), moot.general());
        follow_for_an_interval(&mut moot, XAN);
        let rival = stuck_on_the_line(&mut moot, phone, "phone");
        say(&mut moot, XAN, "laptop");
        let of = moot.members[XAN].client.outbox()[0].0.id();
        moot.wait(1);
        let delete = Command::Amend { channel, body: Body::Delete { of }, mentioned: Vec::new() };
        moot.command(if is_elsewhere { tablet } else { XAN }, delete);
        moot.wait(5);
        let_through(&mut moot, &rival);
        moot.wait(2 * INTERVAL_S);
        with_a_turn(&mut moot).contains("laptop")
    });
    assert_eq!(is_sent_again, [false, false]);
}

/// The laptop does not follow the channel, so only a look can find the deletion.
#[test]
fn nor_one_whose_deletion_it_has_to_ask_for() {
    #[derive(Debug, Clone, Copy)]
    enum Case {
        Running,
        DeletedAsItWaits,
        BackAfterRotations,
        BackAfterSlowMode,
    }
    use Case::*;
    let play = |feeds, case, is_deleted: bool| {
        let (mut moot, phone) = in_slow_mode(feeds);
        let (tablet, channel) = (moot.second_device(XAN), moot.general());
        moot.wait(5);
        let rival = stuck_on_the_line(&mut moot, phone, "phone");
        say(&mut moot, XAN, "laptop");
        let of = moot.members[XAN].client.outbox()[0].0.id();
        moot.wait(2);
        assert_eq!(outbox(&moot, XAN), []);
        let_through(&mut moot, &rival);
        if let DeletedAsItWaits | BackAfterSlowMode = case {
            moot.wait(35);
            assert_eq!(outbox(&moot, XAN), [Progress::Queued(Hold::SlowMode)]);
        }
        moot.members[XAN].running = matches!(case, Running | DeletedAsItWaits);
        if is_deleted {
            let body = Body::Delete { of };
            moot.command(tablet, Command::Amend { channel, body, mentioned: Vec::new() });
        }
        moot.wait(2 * INTERVAL_S);
        match case {
            Running | DeletedAsItWaits => {}
            BackAfterRotations => {
                (0..20).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
                moot.restart_with_records(XAN);
            }
            BackAfterSlowMode => {
                moot.set(OWNER, Field::ChannelSlowMode(channel), Setting::Number(0));
                moot.restart_with_records(XAN);
            }
        }
        moot.wait(30);
        assert_eq!(outbox(&moot, XAN), [], "{case:?}, feeds: {feeds}");
        with_a_turn(&mut moot).contains("laptop")
    };
    for feeds in BOTH_KINDS {
        for case in [Running, DeletedAsItWaits, BackAfterRotations, BackAfterSlowMode] {
            let is_sent_again = [false, true].map(|is_deleted| play(feeds, case, is_deleted));
            assert_eq!(is_sent_again, [true, false], "{case:?}, feeds: {feeds}");
        }
    }
}

#[test]
fn dating_each_post_before_the_last_gets_only_two_announced() {
    let (mut moot, _) = in_slow_mode(true);
    moot.wait(2);
    for earlier in 0..20 {
        moot.post(XAN, &earlier.to_string(), moot.now().unix_ms - 50 * earlier);
        moot.tick();
    }
    moot.wait(2);
    let is_news = |event: &&Event| matches!(event, Event::Message(post) if post.live && post.hidden.is_none());
    assert_eq!(moot.members[YUL].events.iter().filter(is_news).count(), 2);
    assert_eq!(moot.shown(YUL).last(), Some(&"19"));
}

/// Queues a post behind slow mode, and then what `amend` makes of its id.
fn amend_a_waiting_post(amend: impl Fn(MessageId) -> Vec<Body>) -> (Moot, MessageId) {
    let (mut moot, _) = in_slow_mode(true);
    let channel = moot.general();
    moot.command(MEG, Command::Unfollow(channel));
    say(&mut moot, XAN, "first");
    moot.wait(5);
    let body = Body::Post { text: "code".into(), reply_to: None, mentions: vec![moot.key(MEG)] };
    moot.command(XAN, Command::Send { channel, body });
    let post = moot.members[XAN].client.outbox()[0].0.id();
    for body in amend(post) {
        moot.command(XAN, Command::Amend { channel, body, mentioned: Vec::new() });
    }
    moot.wait(5);
    (moot, post)
}

fn edit(of: MessageId) -> Body {
    Body::Edit { of, text: "another code".into() }
}

fn received(moot: &Moot, member: usize) -> Vec<&Body> {
    let bodies = moot.members[member].events.iter().filter_map(|event| match event {
        Event::Message(arrival) => Some(&arrival.message.content.body),
        _ => None,
    });
    bodies.filter(|body| **body != Body::text("first")).collect()
}

#[test]
fn an_edit_waits_for_its_post_and_reaches_whom_that_mentions() {
    let (mut moot, post) = amend_a_waiting_post(|post| vec![edit(post)]);
    assert!(received(&moot, YUL).is_empty());
    moot.wait(INTERVAL_S + 10);
    for member in [YUL, MEG] {
        assert_eq!(received(&moot, member)[1..], [&edit(post)]);
    }
}

#[test]
fn a_deletion_cancels_a_post_that_waits_and_its_edits() {
    let (mut moot, of) = amend_a_waiting_post(|of| vec![edit(of), Body::Delete { of }]);
    moot.wait(INTERVAL_S + 10);
    assert_eq!((received(&moot, YUL), received(&moot, MEG)), (vec![&Body::Delete { of }], vec![]));
}

#[test]
fn a_cancelled_posts_edit_never_goes_out() {
    let (mut moot, post) = amend_a_waiting_post(|post| vec![edit(post)]);
    moot.command(XAN, Command::Cancel(post));
    moot.wait(INTERVAL_S + 10);
    assert!(received(&moot, YUL).is_empty() && outbox(&moot, XAN).is_empty());
    let (now, channel) = (moot.now(), moot.general());
    let later = Command::Amend { channel, body: edit(post), mentioned: Vec::new() };
    assert!(moot.members[XAN].client.handle_command(now, later).is_err());
}

#[test]
fn restored_home_deletes_a_saved_posts_file() {
    let (mut moot, post) = amend_a_waiting_post(|_| Vec::new());
    let client = &mut moot.members[XAN].client;
    client.await_uploads(post, Vec::new());
    client.give_up_copied_work();
    // The servers are told to delete what is listed for a post that has left the queue.
    assert!(!client.is_queued(post) && client.awaited_uploads().is_empty());
}

#[test]
fn cancel_after_upgrade_deletes_a_saved_posts_file() {
    use folkmoot_protocol::file::{Attachment, Sealer};
    use folkmoot_protocol::message::PostParts;
    for is_upgraded in [false, true] {
        let mut moot = Moot::on(3, true);
        (0..3).for_each(|relay| _ = moot.stop_relay(relay));
        moot.wait(1);
        let blob = Sealer::new(&mut moot.rng).finish(&mut Vec::new());
        let files =
            &[Attachment { name: "a".into(), media_type: "a/b".into(), blob, picture: None }];
        let body =
            PostParts { text: "", reply_to: None, mentions: &[], thread: None, files }.into();
        moot.command(XAN, Command::Send { channel: moot.general(), body });
        moot.wait(1);
        for (key, record) in &mut moot.members[XAN].records {
            if is_upgraded && folkmoot_client::is_work(key) {
                // 0fc936e did not store whether it had sealed a post.
                record.pop();
            }
        }
        moot.restart_with_records(XAN);
        let post = moot.members[XAN].client.outbox()[0].0.id();
        moot.command(XAN, Command::Cancel(post));
        assert_eq!(moot.members[XAN].client.abandoned_uploads().is_empty(), is_upgraded);
    }
}

#[test]
fn a_leave_waits_for_a_goodbye_until_that_is_saved_or_cancelled() {
    for (restarts, cancels) in [(false, false), (true, false), (false, true)] {
        let (mut moot, _) = in_slow_mode(true);
        ["one", "goodbye"].iter().for_each(|text| say(&mut moot, XAN, text));
        moot.command(XAN, Command::Leave);
        moot.wait(20);
        if restarts {
            moot.restart_with_records(XAN);
        } else if cancels {
            let id = moot.members[XAN].client.outbox()[0].0.id();
            moot.command(XAN, Command::Cancel(id));
        }
        moot.wait(if cancels { 15 } else { INTERVAL_S });
        assert_eq!(moot.shown(YUL).contains(&"goodbye"), !cancels);
        assert!(!moot.fold(YUL).is_member(Scope::Community, moot.key(XAN)));
    }
}

/// A new device of Yul's, which follows the channel from now on.
fn new_follower(moot: &mut Moot) -> usize {
    let follower = moot.second_device(YUL);
    moot.command(follower, Command::Follow { channel: moot.general(), since_ms: None });
    moot.wait(5);
    follower
}

/// Whether it has been shown the laptop's post, and not given `change`.
fn is_shown_without(moot: &Moot, follower: usize, change: &Body) -> bool {
    let is_change = |event: &Event| matches!(event, Event::Message(Arrival { message, .. }) if message.content.body == *change);
    moot.shown(follower).contains(&"laptop") && !moot.members[follower].events.iter().any(is_change)
}

#[test]
fn deleted_post_is_sent_again() {
    let [in_slow_mode, outside_it] = [INTERVAL_S, 0].map(|seconds| {
        let (mut moot, phone) = in_slow_mode(true);
        let channel = moot.general();
        moot.set(OWNER, Field::ChannelSlowMode(channel), Setting::Number(seconds));
        moot.swallowing = vec![1, 2];
        say(&mut moot, XAN, "laptop");
        let of = moot.members[XAN].client.outbox()[0].0.id();
        moot.wait(3);
        assert_eq!((moot.shown(YUL), outbox(&moot, XAN).len()), (vec!["laptop"], 1));
        (moot.members[XAN].running, moot.swallowing) = (false, Vec::new());
        let body = Body::Delete { of };
        moot.command(phone, Command::Amend { channel, body: body.clone(), mentioned: Vec::new() });
        moot.wait(2 * INTERVAL_S);
        assert_eq!(outbox(&moot, phone), []);
        let follower = new_follower(&mut moot);
        assert!(moot.shown(follower).is_empty());
        moot.restart_with_records(XAN);
        moot.wait(2 * INTERVAL_S);
        is_shown_without(&moot, follower, &body)
    });
    assert!(!in_slow_mode);
    known_bug("deleted-post-is-sent-again", !outside_it);
}

#[test]
fn resent_post_lacks_its_edit() {
    let [after_a_deletion, after_an_edit] = [false, true].map(|is_edit| {
        let (mut moot, phone) = in_slow_mode(true);
        let (tablet, channel) = (moot.second_device(XAN), moot.general());
        follow_for_an_interval(&mut moot, XAN);
        let rival = stuck_on_the_line(&mut moot, phone, "phone");
        say(&mut moot, XAN, "laptop");
        let of = moot.members[XAN].client.outbox()[0].0.id();
        moot.wait(1);
        let body =
            if is_edit { Body::Edit { of, text: "edited".into() } } else { Body::Delete { of } };
        moot.command(tablet, Command::Amend { channel, body: body.clone(), mentioned: Vec::new() });
        moot.wait(5);
        assert_eq!(outbox(&moot, tablet), []);
        let_through(&mut moot, &rival);
        moot.wait(35);
        let follower = new_follower(&mut moot);
        assert!(moot.shown(follower).is_empty());
        moot.wait(2 * INTERVAL_S);
        is_shown_without(&moot, follower, &body)
    });
    assert!(!after_a_deletion);
    known_bug("resent-post-lacks-its-edit", !after_an_edit);
}

/// Yul queues a post offline in a private channel, and is stopped while both of its keys change in turn.
#[test]
fn look_names_every_pair_of_keys() {
    const ROTATIONS: usize = 30;
    let [outside_it, in_slow_mode] = [0, INTERVAL_S].map(|seconds| {
        let mut moot = with_a_private_channel(true);
        moot.set(ANN, Field::ChannelSlowMode(VAULT), Setting::Number(seconds));
        moot.wait(2 * INTERVAL_S);
        moot.part(YUL, 0..3);
        moot.command(YUL, Command::Send { channel: VAULT, body: Body::text("queued") });
        moot.wait(5);
        moot.members[YUL].running = false;
        for scope in [Scope::Community, VAULT.scope()] {
            (0..ROTATIONS).for_each(|_| _ = moot.order(ANN, StaffCommand::Rotate(scope)));
        }
        let authors = Rc::new(RefCell::new(BTreeSet::new()));
        let named = authors.clone();
        moot.tamper = Box::new(move |p| {
            if let Some(filter) = p.cause.filter().filter(|_| p.member == YUL) {
                named.borrow_mut().extend(filter.authors.iter().copied());
            }
            vec![p.frame]
        });
        moot.part(YUL, []);
        moot.restart_with_records(YUL);
        moot.wait(INTERVAL_S);
        assert_eq!((outbox(&moot, YUL), moot.shown(YUL).last()), (vec![], Some(&"queued")));
        authors.take().len()
    });
    // The newest 16 of each are paired in any look.
    let most = 16 * 16 + 4 * ROTATIONS;
    assert!(outside_it <= most, "{outside_it}");
    known_bug("look-names-every-pair-of-keys", in_slow_mode <= most);
}
