//! Tells the relays that send notifications whom a saved post concerns, and as staff, who may ring.
//!
//! A relay says when somebody watches there. Until one has, nothing here signs, sends or sets a timer.

mod gates;
mod rings;
mod watch;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::bells::Belfry;
use folkmoot_protocol::ids::{MemberKey, MessageId, Scope};
use folkmoot_protocol::message::Message;
use folkmoot_protocol::wire::Envelope;

use self::gates::Gates;
use self::rings::Rings;
pub use self::watch::{Wants, Watching, opener, watch};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{ANSWERED_POSTS, RING_LIFETIME, RINGS_KEPT, UNANSWERED_APPLICANT};
use crate::log::fold::Fold;
use crate::net::RelaySet;
use crate::{Joining, Membership};

#[derive(Debug)]
enum Reason {
    /// With the date of the channel's last post that its author had seen.
    Post(Arc<Message>, u64),
    Work,
}

/// A ring is kept for a while, since a slower relay says only later that it is watched.
#[derive(Debug)]
struct Pending {
    reason: Reason,
    expires: Duration,
    envelope: Option<Envelope>,
    offered: RelaySet,
}

#[derive(Debug, Default)]
pub struct Bells {
    pending: VecDeque<Pending>,
    /// The authors of the last posts that the member has answered.
    answered: VecDeque<(MessageId, MemberKey)>,
    rings: Rings,
    gates: Gates,
    /// Since when the member's request to join has been out, and whether the staff have been rung for it.
    applying: Option<(Duration, bool)>,
}

impl Bells {
    pub fn note_answered(&mut self, post: MessageId, author: MemberKey) {
        self.answered.truncate(ANSWERED_POSTS - 1);
        self.answered.push_front((post, author));
    }

    pub fn ring_for_post(&mut self, core: &Core, post: Arc<Message>, after_ms: u64) {
        self.keep(core, Reason::Post(post, after_ms));
    }

    pub fn ring_staff(&mut self, core: &Core) {
        self.keep(core, Reason::Work);
    }

    fn keep(&mut self, core: &Core, reason: Reason) {
        self.drop_expired(core);
        self.pending.drain(..self.pending.len().saturating_sub(RINGS_KEPT - 1));
        let (expires, offered) = (core.io.now + RING_LIFETIME, RelaySet::default());
        self.pending.push_back(Pending { reason, expires, envelope: None, offered });
    }

    fn drop_expired(&mut self, core: &Core) {
        while self.pending.pop_front_if(|ring| ring.expires <= core.io.now).is_some() {}
    }

    /// To be called just before anything is sent.
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, membership: Membership) {
        let watched = core.net.watched();
        if watched.is_empty() {
            return;
        }
        self.gates.drive(core, fold, keys);
        self.watch_application(core, membership);
        self.drop_expired(core);
        let (rings, answered) = (&mut self.rings, &self.answered);
        self.pending.retain_mut(|Pending { reason, expires, envelope, offered }| {
            let owed = watched - *offered;
            if owed.is_empty() {
                return true;
            }
            *envelope = envelope.take().or_else(|| match reason {
                Reason::Post(post, after_ms) => {
                    rings.for_post(core, fold, keys, post, *after_ms, answered)
                }
                Reason::Work => rings.for_staff(core, fold, keys),
            });
            let Some(envelope) = envelope else { return false };
            core.net.post(Priority::Chat, envelope.clone(), owed, *expires);
            *offered = *offered | owed;
            !(core.net.all() - *offered).is_empty()
        });
    }

    fn watch_application(&mut self, core: &mut Core, membership: Membership) {
        let patience = match membership {
            _ if core.invite_key.is_none() => return,
            Membership::Joining(Joining::AwaitingApproval) => Duration::ZERO,
            Membership::Joining(Joining::AwaitingSteward) => UNANSWERED_APPLICANT,
            _ => return self.applying = None,
        };
        let (since, has_rung) = self.applying.get_or_insert((core.io.now, false));
        if !*has_rung && core.io.due(*since + patience) {
            *has_rung = true;
            self.ring_staff(core);
        }
    }
}

fn belfry(fold: &Fold, keys: &Keys, scope: Scope) -> Option<Belfry> {
    keys.keyring.belfry(&fold.authority, scope)
}
