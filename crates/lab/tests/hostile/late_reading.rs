//! Messages that a reader fetches well after they were sent.

use std::time::Duration;

use folkmoot_client::{Arrival, Command, Event, Hidden, Setting};
use folkmoot_feeds::{Priority, Reply};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::wire::Payload;

use crate::leavers::xan_leaves;
use crate::moot::*;
use crate::traffic::*;

fn say_goodbye_and_leave(moot: &mut Moot, rotates: bool) {
    moot.post(XAN, "goodbye", moot.now().unix_ms);
    moot.wait(1);
    xan_leaves(moot, rotates, 40);
}

#[track_caller]
fn assert_goodbye_is_shown_once_relays_behave(moot: &mut Moot, within_s: u64) {
    assert!(moot.shown(YUL).is_empty());
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wait(within_s);
    assert_eq!(moot.shown(YUL), ["goodbye"]);
}

#[test]
fn a_leavers_last_message_is_shown_however_long_it_takes_to_fetch() {
    for rotates in [false, true] {
        let mut moot = Moot::on(3, true);
        let address = general_address(&mut moot);
        let lies = Lies::default();
        let told = lies.clone();
        // The relays only announce it to Yul, and are too busy to serve it.
        moot.tamper = Box::new(move |passing| {
            if passing.member != YUL {
                return vec![passing.frame];
            }
            let fetches_chat = passing.cause.is_fetch()
                && matches!(
                    priority(passing.cause),
                    Some(Priority::Chat | Priority::LateChat | Priority::History)
                );
            if told.tell_if(fetches_chat) {
                return Vec::from_iter(
                    passing.frame.is_end().then(|| passing.cause.refusal("error:")),
                );
            }
            match passing.frame {
                Said::Record(Reply::Event { number, .. }) if passing.cause.reads(address) => {
                    vec![Reply::Ids { number, ids: passing.ids() }.into()]
                }
                other => vec![other],
            }
        });
        say_goodbye_and_leave(&mut moot, rotates);
        lies.assert_told();
        assert_goodbye_is_shown_once_relays_behave(&mut moot, 31);
    }
}

#[test]
fn a_page_of_history_has_the_newest_messages_of_a_busy_second() {
    let mut moot = Moot::on(3, true);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(1);
    let texts: Vec<_> = (0..20).map(|number| number.to_string()).collect();
    for (text, sent_ms) in texts.iter().zip(moot.unix_s() * 1000..) {
        moot.post(XAN, text, sent_ms);
    }
    moot.wait(2);
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 10 });
    moot.wait(2);
    let shown = moot.shown(YUL);
    assert!(texts[10..].iter().all(|text| shown.contains(&text.as_str())), "{shown:?}");
}

#[test]
fn a_leavers_last_message_is_shown_however_long_it_has_waited_for_its_key() {
    let mut moot = Moot::on(3, false);
    let invite = moot.invite();
    let guest = moot.arrive(&invite);
    moot.wait(10);
    let control = moot.address.control.clone();
    moot.tamper = Box::new(move |passing| {
        let payload = passing.envelope().and_then(|envelope| control.open(&envelope.content).ok());
        let is_key = payload.is_some_and(|payload| !matches!(payload, Payload::Control(_)));
        Vec::from_iter((passing.member != YUL || !is_key).then_some(passing.frame))
    });
    moot.ban(OWNER, moot.key(guest));
    moot.wait(5);
    say_goodbye_and_leave(&mut moot, false);
    assert_goodbye_is_shown_once_relays_behave(&mut moot, 120);
}

/// It may be backdated, or only slow.
#[test]
fn what_comes_long_after_a_leave_and_is_dated_before_it_is_neither_news_nor_lost() {
    for rotates in [false, true] {
        let mut moot = Moot::on(3, true);
        let sent_ms = moot.now().unix_ms;
        xan_leaves(&mut moot, rotates, 40);
        moot.post(XAN, "late", sent_ms);
        moot.wait(1);
        assert!(moot.shown(YUL).is_empty());
        let events = &moot.members[YUL].events;
        let is_history = |event: &Event| {
            matches!(
                event,
                Event::Message(Arrival { live: false, hidden: Some(Hidden::Unverified), .. })
            )
        };
        assert!(events.iter().any(is_history));
        assert!(events.iter().any(|event| matches!(event, Event::Unannounced { .. })));
    }
}

/// The stall passes for a long round trip, so the ids that the relays replay are fetched only seconds after they come.
#[test]
fn what_was_said_before_a_lockdown_is_announced_after_a_new_connection_has_stalled() {
    let mut moot = Moot::on(3, true);
    let address = general_address(&mut moot);
    // Our relay replays what it has in memory, where the model skips it.
    let mut missed = Vec::new();
    moot.tamper = Box::new(move |passing| match passing.frame {
        _ if !passing.cause.reads(address) => vec![passing.frame],
        Said::Record(Reply::Skipped { feed, offset }) => vec![
            Reply::Ids { number: feed, ids: missed.clone() }.into(),
            Reply::Reached { feed, offset }.into(),
        ],
        _ if passing.member == OWNER && missed.is_empty() => {
            missed = passing.ids();
            vec![passing.frame]
        }
        other => vec![other],
    });
    moot.members[YUL].running = false;
    moot.post(XAN, "in time", moot.now().unix_ms);
    moot.wait(20);
    moot.set(OWNER, Field::Lockdown, Setting::Number(moot.unix_s()));
    moot.wait(20);
    moot.members[YUL].lag = Duration::from_secs(12);
    moot.wake(YUL);
    moot.wait(90);
    let arrivals = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Message(arrival) => Some((arrival.live, arrival.hidden)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(arrivals), [(true, Some(Hidden::Unverified))]);
}
