//! A message that was sealed several times counts once in a page of history.

use std::collections::BTreeSet;

use folkmoot_client::{Command, Event, Outcome};
use folkmoot_protocol::message::{KeyRef, Sealing, epoch_ref};

use crate::moot::*;

const MESSAGES: usize = 60;

fn post_three_times(moot: &mut Moot, text: &str) {
    let (sent_ms, head) = (moot.now().unix_ms, moot.epoch());
    let (content, _, destination) = moot.seal(XAN, text, sent_ms);
    let secret = moot.members[XAN].client.view().keyring().chat_key(head, None).unwrap();
    let key = (KeyRef { community: epoch_ref(head), channel: None }, &secret);
    let (author, community) = (moot.secret_key(XAN), moot.address.community);
    let sealing = Sealing { content, sent_ms, head };
    for _ in 0..3 {
        moot.publish(XAN, |publisher, rng| {
            let sealed =
                sealing.seal(&author, author.public(), community, publisher.control, key, rng);
            publisher.message(&sealing.content, &sealed, &destination)
        });
    }
}

/// Gives the distinct posts of Yul's page, and where the next one starts.
fn page(moot: &mut Moot, until: Option<u64>, count: usize) -> (BTreeSet<String>, Option<u64>) {
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel: moot.general(), until, count });
    moot.wait(5);
    let next = moot.members[YUL].events.iter().find_map(|event| match event {
        Event::Finished { result: Ok(Outcome::History { next, .. }), .. } => Some(*next),
        _ => None,
    });
    (moot.shown(YUL).into_iter().map(str::to_owned).collect(), next.unwrap())
}

#[test]
fn a_page_has_as_many_messages_as_were_asked_for_though_each_has_three_envelopes() {
    for feeds in [true, false] {
        let mut moot = Moot::on(3, feeds);
        for number in 0..MESSAGES {
            post_three_times(&mut moot, &number.to_string());
            moot.wait(1);
        }
        let (mut shown, next) = page(&mut moot, None, 20);
        assert!((20..30).contains(&shown.len()), "{} messages", shown.len());
        assert!((MESSAGES - 20..MESSAGES).all(|number| shown.contains(&number.to_string())));
        shown.extend(page(&mut moot, next, MESSAGES).0);
        assert_eq!(shown.len(), MESSAGES);
    }
}
