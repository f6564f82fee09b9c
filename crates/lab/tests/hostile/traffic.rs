//! Telling apart what a member asks of relays, and checking that a lie was really told.

use std::cell::Cell;
use std::rc::Rc;

use folkmoot_feeds::{Priority, Range, Reply, Request, ShortId};
use folkmoot_protocol::crypto;
use folkmoot_protocol::tally::is_announcement;
use folkmoot_protocol::wire::{Envelope, KIND, Received, Tag};

use crate::moot::*;

/// Whether a test is played on relays with feeds, for each of the two kinds.
pub const BOTH_KINDS: [bool; 2] = [false, true];

/// Counts the frames that a tamper function has changed, so that a test cannot pass because its lie matched nothing.
#[derive(Clone, Default)]
pub struct Lies(Rc<Cell<usize>>);

impl Lies {
    /// Counts one if `condition` holds, and returns it.
    pub fn tell_if(&self, condition: bool) -> bool {
        self.0.set(self.0.get() + usize::from(condition));
        condition
    }

    pub fn count(&self) -> usize {
        self.0.get()
    }

    #[track_caller]
    pub fn assert_told(&self) {
        assert!(self.0.get() > 0, "the lie matched nothing");
    }
}

/// Drops the frames that `picks` picks.
pub fn withhold(moot: &mut Moot, picks: impl Fn(&Passing<'_>) -> bool + 'static) -> Lies {
    let lies = Lies::default();
    let told = lies.clone();
    moot.tamper = Box::new(move |p| Vec::from_iter((!told.tell_if(picks(&p))).then_some(p.frame)));
    lies
}

/// Only a relay with feeds is told it.
pub fn priority(asked: &Asked) -> Option<Priority> {
    match *asked {
        Asked::Record(
            Request::Open { priority, .. }
            | Request::Fetch { priority, .. }
            | Request::List { priority, .. }
            | Request::Sync { priority, .. },
        ) => Some(priority),
        _ => None,
    }
}

/// Whether it asks for a page of the envelopes stored at `address`.
pub fn lists(asked: &Asked, address: Tag) -> bool {
    let is_feed = matches!(asked, Asked::Record(Request::Open { .. }))
        || asked.text().contains(r#""limit":0"#);
    asked.reads(address) && !is_feed
}

/// Whether it asks a relay with feeds for a page of history.
pub fn is_of_history(asked: &Asked) -> bool {
    matches!(
        asked,
        Asked::Record(Request::List {
            priority: Priority::History,
            range: Range::Dates { .. },
            ..
        })
    )
}

/// The number of the feed on which a relay sends Yul what is published at `address`.
pub fn feed_at(moot: &Moot, relay: usize, address: Tag) -> Option<u32> {
    let feeds = moot.requests(relay, YUL).filter(|asked| asked.reads(address));
    feeds.filter(|asked| !lists(asked, address)).last()?.number()
}

/// Has a relay announce ids to Yul, on her feed for `address`.
pub fn announce(moot: &mut Moot, relay: usize, address: Tag, ids: Vec<ShortId>) {
    let number = feed_at(moot, relay, address).expect("she listens there");
    moot.inject(relay, YUL, Reply::Ids { number, ids });
}

pub fn general_address(moot: &mut Moot) -> Tag {
    Tag::channel(&moot.seal(XAN, "", 0).2.address_secret, moot.general())
}

/// The envelopes at an address on one relay, less the announcements of late finds.
pub fn messages_at(moot: &Moot, relay: usize, address: &str) -> usize {
    let is_message = |json: &&str| {
        json.contains(address)
            && !is_announcement(&Received::parse(json).unwrap().content, &moot.address.control)
    };
    moot.relays[relay].as_ref().unwrap().events().filter(is_message).count()
}

/// A well-signed envelope that nobody can open.
pub fn junk(moot: &mut Moot, address: Tag, date: u64) -> Envelope {
    let content: [u8; 64] = crypto::random(&mut moot.rng);
    Envelope::new(&moot.secret_key(9), KIND, date, &[address], &content)
}

/// Yul's.
pub fn primary(moot: &Moot) -> usize {
    moot.members[YUL].client.status().relays.iter().position(|relay| relay.primary).unwrap()
}
