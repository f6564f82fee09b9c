//! A saved direct message is listed for its recipient, and a block holds, whichever device knew what when.

use folkmoot_client::ConversationState::{Blocked, Closed, Open, Request};
use folkmoot_client::{Act, Command, Event, Setting};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::direct::{Choice, Stance};
use folkmoot_protocol::message::{Body, Content};
use folkmoot_protocol::wire::{Envelope, KIND, Received};

use crate::direct::{conversation, decide, dm, force, got, pair, state};
use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::{Move, OLD, stop};

fn in_conversation() -> Moot {
    let mut moot = Moot::on(3, true);
    dm(&mut moot, YUL, XAN, "1");
    dm(&mut moot, XAN, YUL, "2");
    moot
}

fn come_back(moot: &mut Moot, device: usize) {
    (0..3).for_each(|relay| moot.reconnect(device, relay));
    moot.wake(device);
    moot.wait(15);
}

fn hides_from_yul(moot: &mut Moot, at_ms: u64) -> bool {
    let channel = conversation(moot, YUL, XAN);
    moot.members[YUL].client.view().rules_out(moot.key(XAN), channel, Act::Write, at_ms)
}

#[test]
fn a_message_from_one_who_has_left_comes() {
    let mut moot = in_conversation();
    decide(&mut moot, YUL, XAN, Stance::Closed);
    stop(&mut moot, [MEG, YUL]);
    [MEG, YUL].into_iter().for_each(|to| dm(&mut moot, XAN, to, "goodbye"));
    moot.command(XAN, Command::Leave);
    moot.wait(120);
    for to in [MEG, YUL] {
        moot.restart_with_records(to);
        moot.wait(15);
        let listed = moot.members[to].client.view().conversation_with(moot.key(XAN)).unwrap();
        assert!(listed.state == Request && listed.has_ended && got(&moot, to).contains(&"goodbye"));
    }
}

#[test]
fn a_post_in_a_closed_conversation_waits_while_requests_are_off() {
    let mut moot = in_conversation();
    decide(&mut moot, YUL, XAN, Stance::Closed);
    moot.command(YUL, Command::TakeRequests(false));
    moot.wait(60);
    dm(&mut moot, XAN, YUL, "urgent");
    for _ in 0..2 {
        moot.wait(300);
        moot.restart_with_records(YUL);
    }
    moot.wait(10);
    assert_eq!(state(&moot, YUL, XAN), Some(Closed));
    moot.command(YUL, Command::TakeRequests(true));
    moot.wait(10);
    assert!(state(&moot, YUL, XAN) == Some(Request) && got(&moot, YUL).contains(&"urgent"));
}

#[test]
fn an_offline_close_hides_no_unseen_message_whatever_the_clock() {
    for fast_ms in [0, 3_600_000] {
        let mut moot = in_conversation();
        stop(&mut moot, [YUL]);
        dm(&mut moot, XAN, YUL, "urgent");
        moot.members[YUL].fast_ms = fast_ms;
        decide(&mut moot, YUL, XAN, Stance::Closed);
        come_back(&mut moot, YUL);
        assert_eq!(state(&moot, YUL, XAN), Some(Request));
        decide(&mut moot, YUL, XAN, Stance::Closed);
        let phone = moot.second_device(YUL);
        moot.wait(15);
        assert_eq!([YUL, phone].map(|it| state(&moot, it, XAN)), [Some(Closed); 2]);
    }
}

#[test]
fn only_a_device_that_knows_of_a_block_can_lift_it() {
    for replies in [true, false] {
        let mut moot = Moot::on(3, true);
        let phone = moot.second_device(YUL);
        dm(&mut moot, XAN, YUL, "hello");
        stop(&mut moot, [phone]);
        decide(&mut moot, YUL, XAN, Stance::Blocked);
        match replies {
            true => dm(&mut moot, phone, XAN, "go away"),
            false => decide(&mut moot, phone, XAN, Stance::Closed),
        }
        come_back(&mut moot, phone);
        assert_eq!([YUL, phone].map(|it| state(&moot, it, XAN)), [Some(Blocked); 2]);
        decide(&mut moot, phone, XAN, Stance::Open);
        assert_eq!(state(&moot, YUL, XAN), Some(Open));
    }
}

#[test]
fn neither_a_fast_clock_nor_a_second_block_shows_what_came_after_the_first() {
    for fast_ms in [0, 3_600_000] {
        let mut moot = in_conversation();
        stop(&mut moot, [YUL]);
        moot.members[YUL].fast_ms = fast_ms;
        decide(&mut moot, YUL, XAN, Stance::Blocked);
        come_back(&mut moot, YUL);
        let abuse_ms = moot.now().unix_ms;
        moot.wait(5);
        decide(&mut moot, YUL, XAN, Stance::Blocked);
        assert!(hides_from_yul(&mut moot, abuse_ms));
    }
}

/// Relays expire all that has a write key.
#[test]
fn a_block_does_not_expire_with_chat() {
    let mut moot = in_conversation();
    decide(&mut moot, YUL, XAN, Stance::Blocked);
    for relay in moot.relays.iter().flatten() {
        let lasting = relay
            .events()
            .map(|it| Received::parse(it).unwrap())
            .filter(|it| it.write_key().is_none());
        let mut choices =
            lasting.filter_map(|it| Choice::open(&it.content, &moot.secret_key(YUL)).ok());
        assert!(choices.any(|choice| choice.stance == Stance::Blocked));
    }
}

#[test]
fn a_welcome_waits_for_a_key_that_the_newcomer_gets() {
    let mut moot = Moot::on(3, true);
    let invite = crate::newcomers::invite_without_history(&mut moot, OWNER, true);
    let nina = moot.arrive(&invite);
    moot.wait(10);
    // Whoever may rotate would publish the admission together with its rotation.
    crate::newcomers::make_a_greeter(&mut moot, XAN);
    stop(&mut moot, [OWNER]);
    let (before, asked) = (moot.epoch(), moot.unix_s());
    // As an earlier program's greeter did.
    let members = vec![folkmoot_protocol::control::Admission {
        member: moot.key(nina),
        identity: None,
        picked_at: None,
    }];
    let (scope, invite) = (folkmoot_protocol::ids::Scope::Community, Some(invite.id()));
    let admit = folkmoot_protocol::control::Action::Admit { scope, invite, members, names: None };
    moot.forge(XAN, moot.draft(XAN, admit));
    while moot.members[YUL].client.view().member(moot.key(nina)).is_none() {
        assert!(moot.unix_s() < asked + 30);
        moot.tick();
    }
    assert_eq!(moot.epoch(), before);
    stop(&mut moot, [OWNER, ANN, MEG]);
    dm(&mut moot, YUL, nina, "welcome");
    moot.wait(20);
    [OWNER, ANN, MEG].into_iter().for_each(|staff| come_back(&mut moot, staff));
    assert_eq!(got(&moot, nina), ["welcome"]);
}

#[test]
fn later_answer_leaves_it_closed() {
    for answers_last in [true, false] {
        let mut moot = Moot::on(3, true);
        let phone = moot.second_device(YUL);
        dm(&mut moot, XAN, YUL, "hello");
        stop(&mut moot, [phone]);
        if !answers_last {
            dm(&mut moot, phone, XAN, "yes");
        }
        decide(&mut moot, YUL, XAN, Stance::Open);
        decide(&mut moot, YUL, XAN, Stance::Closed);
        if answers_last {
            dm(&mut moot, phone, XAN, "yes");
        }
        come_back(&mut moot, phone);
        let last = if answers_last { Open } else { Closed };
        assert_eq!([YUL, phone].map(|it| state(&moot, it, XAN)), [Some(last); 2]);
    }
}

#[test]
fn two_devices_block_twice() {
    for is_lifted_between in [false, true] {
        let mut moot = in_conversation();
        let phone = moot.second_device(YUL);
        moot.wait(15);
        stop(&mut moot, [phone]);
        decide(&mut moot, YUL, XAN, Stance::Blocked);
        if is_lifted_between {
            decide(&mut moot, YUL, XAN, Stance::Open);
        }
        let between_ms = moot.now().unix_ms;
        moot.wait(10);
        decide(&mut moot, phone, XAN, Stance::Blocked);
        come_back(&mut moot, phone);
        let tablet = moot.second_device(YUL);
        moot.wait(600);
        moot.restart_with_records(YUL);
        let channel = conversation(&mut moot, YUL, XAN);
        for device in [YUL, phone, tablet] {
            let view = moot.members[device].client.view();
            let is_hidden = view.rules_out(moot.key(XAN), channel, Act::Write, between_ms);
            assert_eq!(is_hidden, !is_lifted_between, "{device}");
        }
    }
}

#[test]
fn block_is_dropped() {
    for (is_lifted, restarts) in [(true, true), (true, false), (false, true)] {
        let mut moot = in_conversation();
        let phone = moot.second_device(YUL);
        moot.wait(15);
        decide(&mut moot, YUL, XAN, Stance::Blocked);
        moot.part(YUL, 0..3);
        if is_lifted {
            decide(&mut moot, phone, XAN, Stance::Open);
        }
        let between_ms = moot.now().unix_ms;
        moot.wait(10);
        if restarts {
            moot.restart_with_records(YUL);
        }
        decide(&mut moot, YUL, XAN, Stance::Blocked);
        moot.part(YUL, []);
        moot.wait(90);
        let tablet = moot.second_device(YUL);
        moot.wait(15);
        let (channel, now_ms) = (conversation(&mut moot, YUL, XAN), moot.now().unix_ms);
        for device in [YUL, phone, tablet] {
            let view = moot.members[device].client.view();
            let hides = |ms| view.rules_out(moot.key(XAN), channel, Act::Write, ms);
            assert_eq!([between_ms, now_ms].map(hides), [!is_lifted, true], "{device}");
        }
    }
}

#[test]
fn repeated_block_beats_a_later_unblock() {
    let is_blocked = [false, true].map(|is_repeated| {
        let mut moot = in_conversation();
        let phone = moot.second_device(YUL);
        moot.wait(15);
        decide(&mut moot, YUL, XAN, Stance::Blocked);
        moot.part(YUL, 0..3);
        moot.wait(10);
        if is_repeated {
            decide(&mut moot, YUL, XAN, Stance::Blocked);
        }
        moot.wait(10);
        decide(&mut moot, phone, XAN, Stance::Open);
        moot.part(YUL, []);
        moot.wait(90);
        let (channel, now_ms) = (conversation(&mut moot, YUL, XAN), moot.now().unix_ms);
        moot.members[phone].client.view().rules_out(moot.key(XAN), channel, Act::Write, now_ms)
    });
    assert_eq!(is_blocked, [false; 2]);
}

#[test]
fn requests_off() {
    [false, true].into_iter().for_each(post_outruns_the_switch);
}

fn post_outruns_the_switch(and_the_closing: bool) {
    let mut moot = in_conversation();
    let phone = moot.second_device(YUL);
    moot.wait(15);
    stop(&mut moot, and_the_closing.then_some(YUL));
    decide(&mut moot, YUL, XAN, Stance::Closed);
    moot.wait(15);
    stop(&mut moot, [YUL]);
    moot.command(YUL, Command::TakeRequests(false));
    moot.wait(10);
    dm(&mut moot, XAN, YUL, "again");
    come_back(&mut moot, YUL);
    assert_eq!([YUL, phone].map(|it| state(&moot, it, XAN)), [Some(Closed); 2]);
    moot.command(YUL, Command::TakeRequests(true));
    moot.wait(40);
    assert_eq!([YUL, phone].map(|it| state(&moot, it, XAN)), [Some(Request); 2]);
}

#[test]
fn a_request_from_before_the_switch_is_listed_on_every_device() {
    let mut moot = in_conversation();
    decide(&mut moot, YUL, XAN, Stance::Closed);
    dm(&mut moot, XAN, YUL, "again");
    moot.command(YUL, Command::TakeRequests(false));
    moot.wait(5);
    let phone = moot.second_device(YUL);
    moot.wait(15);
    assert_eq!([YUL, phone].map(|it| state(&moot, it, XAN)), [Some(Request); 2]);
    assert!(got(&moot, phone).contains(&"again"));
    decide(&mut moot, phone, XAN, Stance::Closed);
    dm(&mut moot, XAN, YUL, "and again");
    assert_eq!([YUL, phone].map(|it| state(&moot, it, XAN)), [Some(Closed); 2]);
}

#[test]
fn so_is_a_first_request_that_the_switching_device_had_not_seen() {
    let mut moot = Moot::on(3, true);
    let phone = moot.second_device(YUL);
    moot.wait(15);
    stop(&mut moot, [YUL]);
    dm(&mut moot, XAN, YUL, "hello");
    moot.command(YUL, Command::TakeRequests(false));
    come_back(&mut moot, YUL);
    dm(&mut moot, MEG, YUL, "too late");
    let tablet = moot.second_device(YUL);
    moot.wait(15);
    moot.restart_with_records(phone);
    moot.wait(15);
    for device in [YUL, phone, tablet] {
        assert_eq!(state(&moot, device, XAN), Some(Request));
        assert_ne!(state(&moot, device, MEG), Some(Request));
    }
    assert_eq!(got(&moot, tablet), ["hello"]);
    dm(&mut moot, tablet, XAN, "yes");
    assert_eq!([YUL, phone].map(|it| state(&moot, it, XAN)), [Some(Open); 2]);
}

#[test]
fn a_block_does_not_take_back_the_last_word_before_it() {
    let mut moot = in_conversation();
    moot.swallowing = (0..3).collect();
    dm(&mut moot, YUL, XAN, "stop writing");
    decide(&mut moot, YUL, XAN, Stance::Blocked);
    moot.wait(30);
    moot.swallowing.clear();
    moot.restart_with_records(YUL);
    moot.wait(20);
    assert!(got(&moot, XAN).contains(&"stop writing"));
    assert_eq!(state(&moot, YUL, XAN), Some(Blocked));
}

#[test]
fn stale_block_hides_talk() {
    let is_hidden = |is_lifting_lost: bool| {
        let mut moot = in_conversation();
        decide(&mut moot, YUL, XAN, Stance::Blocked);
        let laptop = moot.second_device(YUL);
        moot.wait(15);
        stop(&mut moot, [YUL, laptop]);
        decide(&mut moot, laptop, XAN, Stance::Open);
        let between_ms = moot.now().unix_ms;
        moot.wait(10);
        if is_lifting_lost {
            moot.restart(laptop);
        }
        decide(&mut moot, laptop, XAN, Stance::Blocked);
        [laptop, YUL].into_iter().for_each(|device| come_back(&mut moot, device));
        hides_from_yul(&mut moot, between_ms)
    };
    assert!(!is_hidden(false));
    known_bug("stale-block-hides-talk", !is_hidden(true));
}

/// 0fc936e carries only its last choice through a move.
#[test]
fn an_unblocking_is_carried_though_the_block_after_it_is_there_already() {
    let mut moot = Moot::on(OLD.end, true);
    dm(&mut moot, XAN, YUL, "1");
    decide(&mut moot, YUL, XAN, Stance::Blocked);
    let laptop = moot.second_device(YUL);
    moot.wait(15);
    stop(&mut moot, [YUL]);
    decide(&mut moot, laptop, XAN, Stance::Open);
    let between_ms = moot.now().unix_ms;
    moot.wait(10);
    decide(&mut moot, laptop, XAN, Stance::Blocked);
    stop(&mut moot, [laptop]);
    let me = moot.secret_key(YUL);
    let events = moot.relays[0].as_ref().unwrap().events().map(|it| Received::parse(it).unwrap());
    let choices = events.filter_map(|it| Choice::open(&it.content, &me).ok());
    let block = choices.max_by_key(|it| it.at_ms).unwrap();
    Move::new(&mut moot).in_full();
    moot.publish(YUL, |by, rng| {
        Envelope::under(None, by.key, KIND, by.date, &[Choice::address(&me)], &block.seal(&me, rng))
    });
    for device in [laptop, YUL] {
        moot.restart_with_records(device);
        moot.wait(30);
    }
    assert!(!hides_from_yul(&mut moot, between_ms));
    assert_eq!(state(&moot, YUL, XAN), Some(Blocked));
}

#[test]
fn a_post_from_a_device_that_had_not_heard_of_the_closing_reopens() {
    let is_reopened = |takes_requests| {
        let mut moot = in_conversation();
        let phone = moot.second_device(YUL);
        moot.wait(15);
        stop(&mut moot, [phone]);
        decide(&mut moot, YUL, XAN, Stance::Closed);
        moot.command(YUL, Command::TakeRequests(takes_requests));
        moot.wait(5);
        dm(&mut moot, phone, XAN, "one more thing");
        come_back(&mut moot, phone);
        stop(&mut moot, [phone]);
        dm(&mut moot, XAN, YUL, "yes?");
        state(&moot, YUL, XAN) == Some(Open)
    };
    assert!(is_reopened(true));
    assert!(is_reopened(false));
}

#[test]
fn a_post_that_was_queued_before_a_closing_does_not_reopen() {
    let mut moot = in_conversation();
    let phone = moot.second_device(YUL);
    moot.wait(15);
    stop(&mut moot, [YUL]);
    dm(&mut moot, YUL, XAN, "bye");
    decide(&mut moot, YUL, XAN, Stance::Closed);
    moot.wait(60);
    come_back(&mut moot, YUL);
    assert!(got(&moot, XAN).contains(&"bye"));
    assert_eq!([YUL, phone].map(|it| state(&moot, it, XAN)), [Some(Closed); 2]);
}

/// The post comes with no choice, as an earlier program's did.
#[test]
fn an_own_post_that_came_with_no_opening_reopens() {
    let mut moot = in_conversation();
    decide(&mut moot, YUL, XAN, Stance::Closed);
    moot.wait(5);
    let pair = pair(&moot, YUL, XAN);
    let content = Content {
        author: moot.key(YUL),
        name: "yul".into(),
        channel: pair.channel(),
        written_ms: moot.now().unix_ms,
        nonce: [0; 8],
        body: Body::text("one more thing"),
        extras: <_>::default(),
    };
    force(&mut moot, &pair, YUL, YUL, content);
    moot.wait(5);
    assert!(got(&moot, XAN).contains(&"one more thing"));
    dm(&mut moot, XAN, YUL, "yes?");
    assert_eq!(state(&moot, YUL, XAN), Some(Open));
}

#[test]
fn a_search_for_deletions_brings_a_blocked_members() {
    let mut moot = in_conversation();
    let channel = conversation(&mut moot, YUL, XAN);
    let messages = |moot: &Moot| {
        Vec::from_iter(moot.members[YUL].events.iter().filter_map(|event| match event {
            Event::Message(it) if it.message.content.author == moot.key(XAN) => {
                Some(it.message.content.clone())
            }
            _ => None,
        }))
    };
    let of = messages(&moot)[0].id();
    decide(&mut moot, YUL, XAN, Stance::Blocked);
    dm(&mut moot, XAN, YUL, "unwanted");
    moot.command(XAN, Command::Send { channel, body: Body::Delete { of } });
    moot.wait(5);
    moot.command(YUL, Command::FindAmendments { channels: vec![channel], since: 0, until: None });
    moot.wait(15);
    let bodies = Vec::from_iter(messages(&moot).into_iter().map(|it| it.body));
    assert_eq!(bodies, [Body::text("2"), Body::Delete { of }]);
}

#[test]
fn a_lockdown_spares_a_conversation_that_this_device_has_yet_to_fetch() {
    for has_begun in [true, false] {
        let mut moot = Moot::on(3, true);
        let phone = moot.second_device(XAN);
        moot.wait(10);
        stop(&mut moot, [phone]);
        if has_begun {
            dm(&mut moot, XAN, YUL, "1");
            dm(&mut moot, YUL, XAN, "2");
        }
        moot.wait(600);
        moot.set(OWNER, Field::Lockdown, Setting::Number(moot.unix_s()));
        moot.restart_with_records(phone);
        dm(&mut moot, phone, YUL, "3");
        moot.wait(30);
        assert_eq!(got(&moot, YUL).contains(&"3"), has_begun);
        assert_eq!(moot.members[phone].client.status().given_up, usize::from(!has_begun));
    }
}

#[test]
fn a_direct_message_cannot_be_deleted_once_the_other_has_left() {
    let is_accepted = |leaves: bool| {
        let mut moot = in_conversation();
        let channel = conversation(&mut moot, XAN, YUL);
        let of = moot.members[XAN].events.iter().rev().find_map(|event| match event {
            Event::Message(it) if it.message.content.author == moot.key(XAN) => Some(it.message.id),
            _ => None,
        });
        if leaves {
            moot.command(YUL, Command::Leave);
        }
        moot.wait(120);
        let (now, body) = (moot.now(), Body::Delete { of: of.unwrap() });
        moot.members[XAN].client.handle_command(now, Command::Send { channel, body }).is_ok()
    };
    assert!(is_accepted(false));
    known_bug("ended-conversation-keeps-its-posts", is_accepted(true));
}
