//! Messages that a reader fetches well after they were sent.

use folkmoot_client::Command;
use folkmoot_feeds::{Priority, Reply};

use crate::moot::*;
use crate::traffic::*;

#[test]
fn a_leavers_last_message_is_shown_however_long_it_takes_to_fetch() {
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
            return Vec::from_iter(passing.frame.is_end().then(|| passing.cause.refusal("error:")));
        }
        match passing.frame {
            Said::Record(Reply::Event { number, .. }) if passing.cause.reads(address) => {
                vec![Reply::Ids { number, ids: passing.ids() }.into()]
            }
            other => vec![other],
        }
    });
    moot.post(XAN, "goodbye", moot.now().unix_ms);
    moot.wait(1);
    moot.command(XAN, Command::Leave);
    moot.wait(40);
    lies.assert_told();
    assert!(moot.shown(YUL).is_empty());
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wait(31);
    assert_eq!(moot.shown(YUL), ["goodbye"]);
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
