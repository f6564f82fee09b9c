//! A member's devices keep to slow mode together, and readers mark what is over it. No post is hidden or sent twice.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Arrival, Command, Event, Hold, PostMark, Progress, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{MessageId, Scope};
use folkmoot_protocol::message::Body;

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
fn two_posts_that_are_sent_at_once_are_both_saved_and_neither_is_marked() {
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
        assert_eq!([XAN, phone].map(|device| outbox(&moot, device)).concat(), [], "{feeds}");
        assert_eq!(BTreeSet::from_iter(moot.shown(YUL)), ["laptop", "phone"].into());
        say(&mut moot, phone, "next");
        moot.wait(INTERVAL_S - 10);
        assert_eq!(outbox(&moot, phone), [Progress::Queued(Hold::SlowMode)]);
        moot.wait(10);
        assert_eq!(moot.marked(YUL), []);
        assert_eq!(read_afresh(&mut moot), (vec!["laptop", "next", "phone"], 0));
    }
}

#[test]
fn a_post_whose_device_could_not_know_of_an_earlier_one_is_marked_and_not_sent_again() {
    let (mut moot, phone) = in_slow_mode(false);
    say(&mut moot, phone, "first");
    moot.wait(5);
    let address = general_address(&mut moot);
    let lies = withhold(&mut moot, move |p| {
        p.member == XAN && p.cause.reads(address) && p.frame.offers_events()
    });
    say(&mut moot, XAN, "second");
    moot.wait(2);
    lies.assert_told();
    assert_eq!((moot.shown(YUL), outbox(&moot, XAN)), (vec!["first"], vec![]));
    assert_eq!(moot.marked(YUL), [("second", PostMark::OverSlowMode)]);

    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.restart_with_records(XAN);
    moot.command(XAN, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(2 * INTERVAL_S);
    assert_eq!(read_afresh(&mut moot), (vec!["first", "second"], 1));
}

/// The text of each envelope that a new reader finds, in alphabetical order, and how many of them are marked.
fn read_afresh(moot: &mut Moot) -> (Vec<&str>, usize) {
    moot.restart(YUL);
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(5);
    let (mut texts, marked) = (moot.shown(YUL), moot.marked(YUL));
    texts.extend(marked.iter().map(|&(text, _)| text));
    texts.sort_unstable();
    (texts, marked.len())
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
fn a_saved_post_stays_though_an_earlier_one_comes_late_and_its_device_has_stopped() {
    for (feeds, stops) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut moot, phone) = in_slow_mode(feeds);
        let rival = stuck_on_the_line(&mut moot, phone, "phone");
        say(&mut moot, XAN, "laptop");
        moot.wait(1);
        assert_eq!(outbox(&moot, XAN), []);
        moot.members[XAN].running = !stops;
        let_through(&mut moot, &rival);
        moot.wait(3 * INTERVAL_S);
        assert_eq!(moot.shown(YUL), ["laptop", "phone"]);
        assert_eq!(read_afresh(&mut moot), (vec!["laptop", "phone"], 0), "{feeds}, {stops}");
    }
}

#[test]
fn posts_that_are_saved_before_their_device_hears_of_slow_mode_are_not_marked() {
    let mut moot = Moot::on(3, false);
    moot.wait(INTERVAL_S - moot.unix_s() % INTERVAL_S);
    moot.command(XAN, Command::Typing);
    moot.wait(1);
    withhold(&mut moot, |p| p.member == XAN && p.frame.offers_events());
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(INTERVAL_S));
    ["one", "two"].iter().for_each(|text| say(&mut moot, XAN, text));
    moot.wait(1);
    assert_eq!((moot.shown(YUL), outbox(&moot, XAN)), (vec!["one", "two"], vec![]));
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wake(XAN);
    moot.wait(10);
    say(&mut moot, XAN, "wiser");
    moot.wait(INTERVAL_S + 10);
    assert_eq!((moot.shown(YUL), moot.marked(YUL)), (vec!["one", "two", "wiser"], vec![]));
    assert_eq!(read_afresh(&mut moot), (vec!["one", "two", "wiser"], 0));
}

#[test]
fn a_post_that_overtakes_the_end_of_slow_mode_loses_its_mark() {
    let (mut moot, _) = in_slow_mode(false);
    ["one", "two"].iter().for_each(|text| say(&mut moot, XAN, text));
    moot.wait(10);
    let address = general_address(&mut moot);
    withhold(&mut moot, move |p| {
        p.member == YUL && !p.cause.reads(address) && p.frame.offers_events()
    });
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(0));
    moot.wait(3);
    assert_eq!(moot.marked(YUL), [("two", PostMark::OverSlowMode)]);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wake(YUL);
    moot.wait(10);
    assert_eq!(moot.shown(YUL), ["one", "two"]);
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
fn a_post_waits_until_the_relays_have_answered_its_look() {
    let (mut moot, _) = in_slow_mode(false);
    let address = general_address(&mut moot);
    moot.tamper = Box::new(move |p| match p.member == XAN && p.cause.reads(address) {
        true => vec![p.cause.refusal("error: try later")],
        false => vec![p.frame],
    });
    say(&mut moot, XAN, "laptop");
    moot.wait(25);
    assert_eq!(outbox(&moot, XAN), [Progress::Queued(Hold::SlowMode)]);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    // The relays still have the subscriptions that they were made to refuse.
    moot.wake(XAN);
    moot.wait(10);
    assert_eq!(moot.shown(YUL), ["laptop"]);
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
    assert_eq!((moot.shown(YUL), moot.marked(YUL).len()), (vec!["0", "1"], 18));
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
    client.hold_copied_work();
    // The servers are told to delete what is listed for a post that has left the queue.
    assert!(client.is_queued(post) && client.abandoned_uploads().is_empty());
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
        let post = moot.members[XAN].client.outbox()[0].0.id();
        for (key, record) in &mut moot.members[XAN].records {
            if is_upgraded && key.ends_with(&post.0) && folkmoot_client::is_work(key) {
                // 0fc936e did not store whether it had sealed a post.
                record.pop();
            }
        }
        moot.restart_with_records(XAN);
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
    assert!(!outside_it);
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
    assert!(!after_an_edit);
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
    assert!(in_slow_mode <= most, "{in_slow_mode}");
}
