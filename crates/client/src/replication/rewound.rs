//! Getting the owner's word when most relays have gone back to an earlier state under their old names.
//!
//! Such relays get no voucher, since their stores are not new, and the owner may have missed it all. So a member who has too few
//! other witnesses asks her which rotation is current. A relay is a witness again once it shows an answer from after its going back.

use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::Place;

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{ASK_AGAIN, OWNERS_WORD_AGAIN, PROBE_AGAIN};
use crate::log::fold::Fold;
use crate::log::gate::{self, At, By};
use crate::net::{Purpose, Search, SearchId};
use crate::wake::Change;

/// A member's side.
#[derive(Debug, Default)]
pub struct Rewound(Option<Wait>);

#[derive(Debug)]
struct Wait {
    /// When the last of those relays was found to have gone back, on both clocks.
    found_at: Duration,
    found_s: u64,
    ask_at: Duration,
    look_at: Duration,
    looks: u32,
    search: Option<SearchId>,
}

impl Rewound {
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let (relays, found_at) = core.net.rewound();
        if let Some(search) =
            self.0.take_if(|it| Some(it.found_at) != found_at).and_then(|it| it.search)
        {
            core.net.cancel(search);
        }
        let Some(found_at) = found_at.filter(|_| fold.is_member() && !core.is_owner(fold)) else {
            return;
        };
        let wait = self.0.get_or_insert_with(|| {
            // The other relays usually make up for them before this.
            let due = core.io.now + ASK_AGAIN.first + core.crowd_delay(fold, ASK_AGAIN.longest);
            let found_s = core.io.unix_s();
            Wait { found_at, found_s, ask_at: due, look_at: due, looks: 0, search: None }
        });
        if let Some(search) = wait.search {
            let Some(found) = core.net.finished(search) else { return };
            wait.look_at = core.io.now + core.io.backoff(PROBE_AGAIN, wait.looks);
            (wait.search, wait.looks) = (None, wait.looks + 1);
            let shown = found.heard(found.holders);
            if !shown.is_empty() {
                core.net.note_owners_word(shown);
                return core.io.raise(Change::Relays);
            }
        }
        if core.has_witnesses() {
            return;
        }
        if core.io.due(wait.ask_at) {
            core.ask(fold, keys, Ask::Word);
            wait.ask_at =
                core.io.now + OWNERS_WORD_AGAIN + core.crowd_delay(fold, ASK_AGAIN.longest);
            core.io.wake_at(wait.ask_at);
        }
        if core.io.due(wait.look_at) {
            let search = Search::new(Purpose::Control, vec![core.at(Place::Word)]);
            let search = search.by(vec![core.owner(fold)]).since(wait.found_s).sample(1).on(relays);
            wait.search = Some(core.net.search(search, &core.io));
        }
    }
}

/// The owner's side. Anyone can ask, and one answer serves all.
#[derive(Debug, Default)]
pub struct OwnersWord {
    next: Duration,
}

impl OwnersWord {
    pub fn give(&mut self, core: &mut Core, fold: &Fold) {
        let is_sure = core.is_owner(fold) && fold.is_settled() && core.has_witnesses();
        if let Some(epoch) = fold.published_epoch().filter(|_| is_sure && self.next <= core.io.now)
            && let Some(word) = gate::envelope(core, fold, epoch, By::Us, At::Only(Place::Word))
        {
            self.next = core.io.now + OWNERS_WORD_AGAIN;
            core.post(Priority::Control, word);
        }
    }
}
