//! What someone said before leaving or being removed is history, also when a copy has made all of it late.

use std::collections::BTreeSet;

use folkmoot_client::{Command, Event, Hidden, Outcome, StaffCommand};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::{KeyRef, Sealing, envelope_tweak, epoch_ref};
use folkmoot_protocol::publish::Publisher;

use crate::flooder::*;
use crate::moot::*;
use crate::traffic::*;

/// Of 4 KB each, which is more than a copier vouches for.
const MESSAGES: usize = 200;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Departure {
    Leaves,
    Kicked,
    Banned,
    Purged,
}

/// Xan writes and departs, and every relay is then given the chat long after the rotation that closes its key.
/// Gives the write key and the envelope key that he had.
fn with_late_history(departure: Departure) -> (Moot, SecretKey, SecretKey) {
    let mut moot = Moot::on(3, true);
    (OWNER..=YUL).for_each(|member| moot.command(member, Command::Unfollow(moot.general())));
    let chat_key = moot.members[XAN].client.view().keyring().chat_key(moot.epoch(), None).unwrap();
    let key = moot.secret_key(XAN).tweaked(&envelope_tweak(&chat_key, moot.key(XAN))).unwrap();
    let write_key = moot.seal(XAN, "", 0).2.write_key;
    let (me, address, epoch) = (moot.secret_key(XAN), moot.address.clone(), moot.epoch());
    let (community, control) = (address.community, &address.control);
    let named = (KeyRef { community: epoch_ref(epoch), channel: None }, &chat_key);
    let mut chat = Vec::new();
    for number in 0..MESSAGES {
        let sent_ms = moot.now().unix_ms;
        let (content, _, destination) = moot.seal(XAN, &format!("{number:04000}"), sent_ms);
        let sealing = Sealing { content, sent_ms, head: epoch };
        let sealed = sealing.seal(&me, key.public(), community, control, named, &mut moot.rng);
        let publisher = Publisher { control, key: &key, date: sent_ms / 1000 };
        chat.push(publisher.message(&sealing.content, &sealed, &destination));
        (0..5).for_each(|_| moot.tick());
    }
    let (scope, targets, reason) = (Scope::Community, vec![moot.key(XAN)], String::new());
    let purge = departure == Departure::Purged;
    match departure {
        Departure::Leaves => moot.command(XAN, Command::Leave),
        Departure::Kicked => _ = moot.order(OWNER, StaffCommand::Kick { scope, targets, reason }),
        _ => _ = moot.order(OWNER, StaffCommand::Ban { targets, purge, reason }),
    }
    moot.wait(30);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(30);
    (OWNER..=XAN).for_each(|member| moot.members[member].running = false);
    chat.into_iter().for_each(|envelope| moot.publish(XAN, |_, _| envelope));
    (moot, write_key, key)
}

/// Publishes 2 MB of junk that is newer than the history.
fn bury(moot: &mut Moot, write_key: SecretKey, key: Option<SecretKey>) {
    let address = general_address(moot);
    let flooder = Flooder::at(moot, vec![address], Some(write_key));
    let flooder = Flooder { key: key.unwrap_or(flooder.key.clone()), ..flooder };
    (0..1_000).for_each(|number| flooder.strike_as_of(moot, moot.unix_s() - number % 20));
}

/// How many messages Yul reads, the most relays that a page calls unanswered, and the bytes that it takes.
fn read(moot: &mut Moot) -> (usize, usize, usize) {
    moot.members[YUL].events.clear();
    let (bytes, mut read, mut most_unanswered) = (read_history(moot), BTreeSet::new(), 0);
    for event in &moot.members[YUL].events {
        match event {
            Event::Message(post) if matches!(post.hidden, None | Some(Hidden::Unverified)) => {
                read.insert(post.message.id);
            }
            Event::Finished { result: Ok(Outcome::History { unanswered, .. }), .. } => {
                most_unanswered = most_unanswered.max(*unanswered)
            }
            _ => {}
        }
    }
    (read.len(), most_unanswered, bytes)
}

#[test]
fn all_that_a_departed_author_said_is_read_with_or_without_junk() {
    for departure in [Departure::Leaves, Departure::Kicked, Departure::Banned] {
        for has_junk in [false, true] {
            let (mut moot, write_key, _) = with_late_history(departure);
            if has_junk {
                bury(&mut moot, write_key, None);
            }
            let (read, unanswered, _) = read(&mut moot);
            assert_eq!((read, unanswered), (MESSAGES, 0), "{departure:?}, junk: {has_junk}");
        }
    }
}

#[test]
fn junk_under_a_departed_authors_own_key_costs_little_and_the_page_says_that_it_is_incomplete() {
    for departure in [Departure::Kicked, Departure::Banned] {
        let (mut moot, write_key, key) = with_late_history(departure);
        bury(&mut moot, write_key, Some(key));
        let (_, unanswered, bytes) = read(&mut moot);
        assert!(unanswered == 3 && bytes < 1_000_000, "{departure:?}: {unanswered}, {bytes} bytes");
    }
}

#[test]
fn a_purge_makes_an_authors_history_junk() {
    let (mut moot, write_key, key) = with_late_history(Departure::Purged);
    bury(&mut moot, write_key, Some(key));
    let (read, unanswered, bytes) = read(&mut moot);
    assert!((read, unanswered) == (0, 0) && bytes < 1_000_000, "{read}, {unanswered}, {bytes}");
}
