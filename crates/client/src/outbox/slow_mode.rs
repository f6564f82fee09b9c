//! Keeping to slow mode on all of a member's devices together.
//!
//! Readers show only the earliest of her posts in each interval. So a device looks on the relays for her own posts before it
//! seals one, and again before it calls that saved. Of two that are sent at once, the later then waits for the next turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::ids::{ChannelId, MessageId, Scope};
use folkmoot_protocol::message::Message;

use super::intent::Intent;
use super::own_posts::{in_use, search};
use crate::Hold;
use crate::chat::Following;
use crate::chat::dates;
use crate::chat::restrictions::turn_of;
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::SearchId;
use crate::record::Key;
use crate::wake::{Change, Part};

/// The question to the relays: what has this member posted from the Unix second `from` on?
#[derive(Debug, Default, Clone, Copy)]
enum Look {
    #[default]
    None,
    Wanted {
        began: Duration,
        from: u64,
    },
    Running {
        began: Duration,
        search: SearchId,
    },
    Done {
        began: Duration,
        ended: Duration,
    },
}

#[derive(Debug, Default)]
struct Channel {
    /// The last post that this device sealed, and its date. Only this is stored.
    last: Option<(MessageId, u64)>,
    /// That post, if this run has sealed or read it.
    ours: Option<Arc<Message>>,
    /// The earliest of the member's other posts in its interval.
    rival: Option<(u64, MessageId)>,
    /// The date of the latest of her other posts.
    others_ms: Option<u64>,
    look: Look,
}

#[derive(Debug, Default)]
pub struct SlowMode {
    channels: BTreeMap<ChannelId, Channel>,
}

impl Channel {
    fn set_last(&mut self, core: &mut Core, channel: ChannelId, last: (MessageId, u64)) {
        core.io.put(Key::LastPost(channel), &last);
        (self.last, self.rival) = (Some(last), None);
    }

    fn look_again(&mut self, core: &mut Core, seconds: u64) {
        if matches!(self.look, Look::None | Look::Done { .. }) {
            let from = core.io.unix_s().saturating_sub(seconds.saturating_add(RESUME_SLACK_S));
            self.look = Look::Wanted { began: core.io.now, from };
            core.io.raise(Change::Progress(Part::Outbox));
        }
    }
}

impl SlowMode {
    pub fn restore(&mut self, channel: ChannelId, last: (MessageId, u64)) {
        self.channels.entry(channel).or_default().last = Some(last);
    }

    /// Why a message may not be sealed yet.
    pub fn hold(&mut self, core: &mut Core, fold: &Fold, intent: &Intent) -> Option<Hold> {
        let seconds = rules::slow_mode(&fold.authority, &intent.content, core.io.unix_s())?.seconds;
        let channel = self.channels.entry(intent.content.channel).or_default();
        let own_ms = channel.last.filter(|&(id, _)| id != intent.id).map(|(_, ms)| ms);
        let until =
            own_ms.max(channel.others_ms).map(|ms| ms.saturating_add(seconds.saturating_mul(1000)));
        match (until.and_then(|until| until.checked_sub(core.io.unix_ms())), channel.look) {
            (Some(wait), _) => {
                core.io.wake_at(core.io.now + Duration::from_millis(wait + 1).min(ATTENTIVE))
            }
            (None, Look::Done { ended, .. }) if core.io.now <= ended + OWN_POSTS_FRESH => {
                return None;
            }
            (None, _) => channel.look_again(core, seconds),
        }
        Some(Hold::SlowMode)
    }

    pub fn note_sealed(&mut self, core: &mut Core, fold: &Fold, message: &Arc<Message>) {
        if turn_of(&fold.authority, message).is_some() {
            let channel = self.channels.entry(message.content.channel).or_default();
            channel.set_last(core, message.content.channel, (message.id, message.sent_ms));
            channel.ours = Some(message.clone());
        }
    }

    /// Whether a message that the relays had taken by `acknowledged` is known to have had no rival then.
    pub fn is_confirmed(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        message: &Message,
        acknowledged: Duration,
    ) -> bool {
        let Message { content, sent_ms, .. } = message;
        let Some(slow_mode) = rules::slow_mode(&fold.authority, content, sent_ms / 1000) else {
            return true;
        };
        let channel = self.channels.entry(content.channel).or_default();
        let has_looked = matches!(channel.look, Look::Done { began, .. } if began >= acknowledged);
        if !has_looked {
            channel.look_again(core, slow_mode.seconds);
        }
        has_looked
    }

    /// Takes in one of the member's posts that has come from the relays, whichever device sent it.
    pub fn hear_of(&mut self, core: &Core, fold: &Fold, post: Arc<Message>) {
        let slow_mode = rules::slow_mode(&fold.authority, &post.content, post.sent_ms / 1000);
        let Some(slow_mode) = slow_mode else { return };
        let interval = |ms: u64| ms / 1000 / slow_mode.seconds;
        let channel = self.channels.entry(post.content.channel).or_default();
        let shares_the_turn =
            channel.last.is_some_and(|(_, ms)| interval(ms) == interval(post.sent_ms));
        if channel.last.is_some_and(|(id, _)| id == post.id) {
            let copies = channel.ours.take().into_iter().chain(shares_the_turn.then_some(post));
            channel.ours = copies.min_by_key(|copy| copy.sent_ms);
        } else if dates::is_plausible(post.sent_ms, core.io.unix_ms()) {
            channel.others_ms = channel.others_ms.max(Some(post.sent_ms));
            let rival = shares_the_turn.then_some((post.sent_ms, post.id));
            channel.rival = channel.rival.into_iter().chain(rival).min();
        }
    }

    /// Returns the posts of this device that have turned out to be hidden by an earlier one.
    ///
    /// `is_all_heard` says that no chat which has arrived is still on its way to [`Self::hear_of`].
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        epochs: &Epochs,
        following: &Following,
        is_all_heard: bool,
    ) -> Vec<Arc<Message>> {
        let mut beaten = Vec::new();
        for (&id, channel) in &mut self.channels {
            let ended = core.io.now;
            channel.look = match channel.look {
                Look::Wanted { began, from } if has_followed(core, following, id, from) => {
                    Look::Done { began, ended }
                }
                Look::Wanted { began, from } => {
                    let newest = |scope| in_use(fold, scope, from).take(OWN_POSTS_EPOCHS).collect();
                    let under = [Scope::Community, id.scope()].map(newest);
                    match search(core, fold, (keys, epochs), id, under, from, began) {
                        Some(search) => Look::Running { began, search },
                        None => channel.look,
                    }
                }
                Look::Running { began, search } if is_all_heard && has_ended(core, search) => {
                    Look::Done { began, ended }
                }
                // An earlier copy of ours may be yet to come.
                Look::Running { .. } => continue,
                look => look,
            };
            if let Some((rival_ms, rival)) = channel.rival
                && let Some(ours) =
                    channel.ours.take_if(|ours| (rival_ms, rival) < (ours.sent_ms, ours.id))
            {
                channel.set_last(core, id, (rival, rival_ms));
                beaten.push(ours);
            }
        }
        beaten
    }
}

/// Whether the member's posts from the Unix second `from` on have come unasked.
fn has_followed(core: &Core, following: &Following, channel: ChannelId, from: u64) -> bool {
    following.running().any(|(each, began)| each == channel && began <= from)
        && following.until_ms().is_some_and(|ms| ms / 1000 + RESUME_SLACK_S >= core.io.unix_s())
}

/// A post that has left an outbox is on a majority of the relays, so no straggler is waited for.
fn has_ended(core: &mut Core, search: SearchId) -> bool {
    let has_quorum =
        core.net.so_far(search).is_some_and(|found| found.answered.len() >= core.net.quorum());
    if has_quorum {
        core.net.cancel(search);
    }
    has_quorum || core.net.finished(search).is_some()
}
