//! A message that was sealed several times counts once in a page of history.

use std::collections::BTreeSet;

use folkmoot_client::{Command, Event, Outcome};

use crate::moot::*;

const MESSAGES: usize = 60;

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
            let (content, sealed, address) =
                moot.seal(XAN, &number.to_string(), moot.now().unix_ms);
            for publisher in [ANN, MEG, XAN] {
                moot.publish(publisher, |publisher, _| {
                    publisher.message(&content, &sealed, &address)
                });
            }
            moot.wait(1);
        }
        let (mut shown, next) = page(&mut moot, None, 20);
        assert!((20..30).contains(&shown.len()), "{} messages", shown.len());
        assert!((MESSAGES - 20..MESSAGES).all(|number| shown.contains(&number.to_string())));
        shown.extend(page(&mut moot, next, MESSAGES).0);
        assert_eq!(shown.len(), MESSAGES);
    }
}
