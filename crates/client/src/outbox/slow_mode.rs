//! Keeping to slow mode on all of a member's devices together.
//!
//! Readers mark a member's further posts in an interval. So before a device seals a post, it looks on the relays for those of her
//! other devices, and waits until the interval after the newest is over.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::ids::{ChannelId, MessageId, Scope};
use folkmoot_protocol::message::Message;

use super::intent::Intent;
use super::own_posts::{awaits_secrets, in_use, search};
use crate::Hold;
use crate::chat::Following;
use crate::chat::dates;
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::{Need, SearchId};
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
        search: SearchId,
    },
    /// Too few relays answered.
    Failed {
        ended: Duration,
    },
    Done {
        ended: Duration,
    },
}

#[derive(Debug, Default)]
struct Channel {
    /// The last post that this device sealed, and its date.
    last: Option<(MessageId, u64)>,
    /// The newest of the member's envelopes that have come from the relays, by date.
    heard: BTreeSet<(u64, MessageId)>,
    look: Look,
}

#[derive(Debug, Default)]
pub struct SlowMode {
    channels: BTreeMap<ChannelId, Channel>,
}

impl Channel {
    fn look_again(&mut self, core: &mut Core, seconds: u64) {
        let is_due = match self.look {
            Look::None | Look::Done { .. } => true,
            Look::Failed { ended } => core.io.due(ended + SLOW_SAVE),
            Look::Wanted { .. } | Look::Running { .. } => false,
        };
        if is_due {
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

    pub fn is_looking(&self) -> bool {
        self.channels
            .values()
            .any(|it| matches!(it.look, Look::Wanted { .. } | Look::Running { .. }))
    }

    /// Why a message may not be sealed yet.
    pub fn hold(&mut self, core: &mut Core, fold: &Fold, intent: &Intent) -> Option<Hold> {
        let seconds = rules::slow_mode(&fold.authority, &intent.content, core.io.unix_s())?.seconds;
        let channel = self.channels.entry(intent.content.channel).or_default();
        let own_ms = channel.last.filter(|&(id, _)| id != intent.id).map(|(_, ms)| ms);
        let is_another = |&&(ms, id): &&(u64, MessageId)| {
            id != intent.id && dates::is_plausible(ms, core.io.unix_ms())
        };
        let others_ms = channel.heard.iter().rfind(is_another).map(|&(ms, _)| ms);
        let until = own_ms.max(others_ms).map(|ms| ms.saturating_add(seconds.saturating_mul(1000)));
        match (until.and_then(|until| until.checked_sub(core.io.unix_ms())), channel.look) {
            (Some(wait), _) => core.io.wake_at(
                core.io.now + Duration::from_millis(wait.saturating_add(1)).min(ATTENTIVE),
            ),
            (None, Look::Done { ended }) if core.io.now <= ended + OWN_POSTS_FRESH => {
                return None;
            }
            (None, _) => channel.look_again(core, seconds),
        }
        Some(Hold::SlowMode)
    }

    pub fn note_sealed(&mut self, core: &mut Core, fold: &Fold, message: &Message) {
        if rules::slow_mode(&fold.authority, &message.content, message.sent_ms / 1000).is_some() {
            let (channel, last) = (message.content.channel, (message.id, message.sent_ms));
            core.io.put(Key::LastPost(channel), &last);
            self.channels.entry(channel).or_default().last = Some(last);
        }
    }

    /// Takes in one of the member's posts that has come from the relays, whichever device sent it.
    pub fn hear_of(&mut self, post: &Message) {
        let channel = self.channels.entry(post.content.channel).or_default();
        channel.heard.insert((post.sent_ms, post.id));
        if channel.heard.len() > OWN_SLOW_POSTS {
            channel.heard.pop_first();
        }
    }

    /// `is_all_heard` says that no chat which has arrived is still on its way to [`Self::hear_of`].
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        epochs: &Epochs,
        following: &Following,
        is_all_heard: bool,
    ) {
        for (&id, channel) in &mut self.channels {
            let ended = core.io.now;
            channel.look = match channel.look {
                Look::Wanted { from, .. } if has_followed(core, following, id, from) => {
                    Look::Done { ended }
                }
                Look::Wanted { began, from } => {
                    let newest = |scope| in_use(fold, scope, from).take(OWN_POSTS_EPOCHS).collect();
                    let under = [Scope::Community, id.scope()].map(newest);
                    let waits = awaits_secrets(core, fold, (keys, epochs), &under)
                        && !core.io.due(began + SLOW_SAVE);
                    match (!waits).then(|| search(core, fold, keys, id, &under, from)).flatten() {
                        Some(search) => Look::Running { search },
                        None => channel.look,
                    }
                }
                Look::Running { search } if is_all_heard => match ending(core, search) {
                    Some(Ending::Answered) => Look::Done { ended },
                    Some(Ending::Unanswered) => Look::Failed { ended },
                    None => channel.look,
                },
                look => look,
            };
        }
    }
}

/// Whether the member's posts from the Unix second `from` on have come unasked.
fn has_followed(core: &Core, following: &Following, channel: ChannelId, from: u64) -> bool {
    following.running().any(|(each, began)| each == channel && began <= from)
        && following
            .until_ms()
            .is_some_and(|ms| (ms / 1000).saturating_add(RESUME_SLACK_S) >= core.io.unix_s())
}

enum Ending {
    Answered,
    Unanswered,
}

/// A post that has left an outbox is on a majority of the relays, so no straggler is waited for.
fn ending(core: &mut Core, search: SearchId) -> Option<Ending> {
    if core.net.so_far(search).is_some_and(|found| found.meets(Need::Quorum, &core.net)) {
        core.net.cancel(search);
        return Some(Ending::Answered);
    }
    core.net.finished(search).map(|_| Ending::Unanswered)
}
