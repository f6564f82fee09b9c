//! A fetch has time for as long as it makes progress, and a new try does not begin again.

use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, StaffCommand};
use folkmoot_protocol::ids::{MessageId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Tag;

use crate::moot::*;
use crate::traffic::{BOTH_KINDS, junk, lists, withhold};
use crate::whole_pages::is_doubted;

const REPLIES: usize = 400;

/// Yul follows nothing, and has a line of 160 kbit/s. Xan has written 600 KB in a thread.
fn with_a_long_thread(relays: usize, feeds: bool) -> (Moot, MessageId) {
    let mut moot = Moot::on(relays, feeds);
    moot.restart(YUL);
    let root = moot.seal(XAN, "root", moot.now().unix_ms).0.id();
    for _ in 0..REPLIES {
        (0..5).for_each(|_| moot.tick());
        let (text, reply_to, mentions, files) = ("word ".repeat(250), None, vec![], vec![]);
        let reply = Body::RichPost { text, reply_to, mentions, thread: Some(root), files };
        let (content, sealed, to) = moot.seal_body(XAN, reply, moot.now().unix_ms);
        moot.publish(XAN, |publisher, _| publisher.message(&content, &sealed, &to));
    }
    moot.wait(90);
    moot.members[YUL].line = Some(20_000);
    (moot, root)
}

/// The seconds that it takes, and how it ends.
fn fetch(moot: &mut Moot, command: Command) -> (u64, Outcome) {
    moot.members[YUL].events.clear();
    moot.command(YUL, command);
    let ended = (1..200).find_map(|seconds| {
        moot.wait(1);
        moot.members[YUL].events.iter().find_map(|event| match event {
            Event::Finished { result, .. } => Some((seconds, result.clone().unwrap())),
            _ => None,
        })
    });
    ended.expect("it has not ended")
}

fn thread(moot: &Moot, root: MessageId) -> Command {
    Command::FindThread { channel: moot.general(), root, since: 0, until: None }
}

#[test]
fn a_long_thread_comes_on_a_thin_line_and_later_pages_fit_it() {
    for (relays, feeds) in [(3, true), (1, true)] {
        let (mut moot, root) = with_a_long_thread(relays, feeds);
        let command = thread(&moot, root);
        let (seconds, outcome) = fetch(&mut moot, command.clone());
        assert!(seconds > 20, "the line was fast");
        assert!(matches!(outcome, Outcome::Amendments { whole: Some(it), .. } if *it.start() == 0));
        let (seconds, outcome) = fetch(&mut moot, command);
        assert!(seconds < 12, "{seconds} s");
        assert!(matches!(outcome, Outcome::Amendments { whole: Some(_), .. }));
    }
}

#[test]
fn a_relay_that_drips_wins_no_time() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(1, feeds);
        let root = moot.seal(XAN, "root", moot.now().unix_ms).0.id();
        let view = moot.members[YUL].client.view();
        let (_, secret) =
            view.keyring().addresses(view.authority(), moot.general().scope()).remove(0);
        let address = Tag::thread(&secret, moot.general(), root);
        let lies = withhold(&mut moot, move |p| lists(p.cause, address) && p.frame.is_end());
        let progress = moot.members[YUL].client.fetch_progress();
        moot.command(YUL, thread(&moot, root));
        for _ in 0..4 {
            moot.wait(4);
            let page = moot.requests(0, YUL).filter(|asked| lists(asked, address)).last().cloned();
            let date = moot.unix_s() - 100;
            let junk = junk(&mut moot, address, date).compact().clone();
            moot.inject(0, YUL, page.unwrap().answer(junk));
        }
        lies.assert_told();
        let Member { client, events, .. } = &moot.members[YUL];
        assert_eq!(client.fetch_progress(), progress);
        assert!(events.iter().any(|event| matches!(
            event,
            Event::Finished { result: Ok(Outcome::Amendments { whole: None, .. }), .. }
        )));
    }
}

#[test]
fn a_second_try_at_a_page_shares_the_first() {
    let (mut moot, _) = with_a_long_thread(3, true);
    let until = Some(moot.unix_s() - 30);
    let page = Command::History { channel: moot.general(), until, count: REPLIES };
    moot.members[YUL].received_bytes = 0;
    moot.command(YUL, page.clone());
    moot.wait(12);
    fetch(&mut moot, page);
    let ends = moot.members[YUL].events.iter().filter(|it| matches!(it, Event::Finished { .. }));
    assert_eq!(ends.count(), 2);
    moot.wait(60);
    let each = moot.members[YUL].received_bytes / REPLIES;
    assert!((1_250..2_500).contains(&each), "{each} bytes for each");
}

#[test]
fn a_page_outlasts_a_run_of_rotations_that_move_its_channel() {
    let mut moot = Moot::on(3, true);
    moot.post(XAN, "before", moot.now().unix_ms);
    moot.restart(YUL);
    moot.wait(5);
    moot.members[YUL].lag = Duration::from_millis(200);
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    for _ in 0..60 {
        moot.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
        (0..5).for_each(|_| moot.tick());
    }
    moot.wait(10);
    assert!(moot.members[YUL].events.iter().any(|it| matches!(it, Event::Finished { .. })));
    assert!(moot.shown(YUL).contains(&"before") && !is_doubted(&moot));
}
