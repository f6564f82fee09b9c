//! Keeping to slow mode on all of a member's devices together.
//!
//! Readers show only the earliest of her posts in each interval. So a device looks on the relays for her own posts before it
//! seals one, and again before it calls that saved. Of two that are sent at once, the later then waits for the next turn.
//!
//! An earlier post can reach the relays later still. So saved posts are watched, and the relays are asked once more.
//! Before a post is sealed again, the look goes back to its first copy, since another device may have deleted it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::{ChannelId, MessageId, Scope};
use folkmoot_protocol::message::{Body, Message};

use super::intent::{Exposure, Intent};
use super::own_posts::{first_in_use, in_use, search};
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
        began: Duration,
        search: SearchId,
    },
    /// Too few relays answered.
    Failed {
        ended: Duration,
    },
    Done {
        began: Duration,
        ended: Duration,
    },
}

/// The envelope of a post that this device has called saved.
#[derive(Debug)]
pub struct SavedPost {
    sent_ms: u64,
    /// The Unix second at which its interval began.
    turn: u64,
    /// The relays have been asked for its rivals since the last of those can have come.
    is_rechecked: bool,
}

codec_struct!(SavedPost { sent_ms, turn, is_rechecked });

#[derive(Debug)]
struct Watched {
    saved: SavedPost,
    /// If this run has sealed or read it.
    post: Option<Arc<Message>>,
    is_beaten: bool,
}

#[derive(Debug, Default)]
struct Channel {
    /// The last post that this device sealed, and its date.
    last: Option<(MessageId, u64)>,
    /// The newest of the member's envelopes that have come from the relays, by date. Each copy of a post can take a turn.
    heard: BTreeSet<(u64, MessageId)>,
    watched: BTreeMap<MessageId, Watched>,
    /// The member's posts that she is known to have deleted.
    deleted: BTreeSet<MessageId>,
    look: Look,
    /// If that is also for deletions, the Unix second from which it finds them.
    deletions_from: Option<u64>,
    /// The search for the late rivals of a watched post, with that post's date.
    recheck: Option<(SearchId, u64)>,
    next_recheck: Duration,
}

#[derive(Debug, Default)]
pub struct SlowMode {
    channels: BTreeMap<ChannelId, Channel>,
}

/// Whether another post is earlier than this envelope in the interval that began at the Unix second `turn`.
///
/// An earlier copy of the same post is no defence, since it may be on too few relays to last.
fn has_rival(heard: &BTreeSet<(u64, MessageId)>, turn: u64, (ms, id): (u64, MessageId)) -> bool {
    let mut earlier = heard.range(..(ms, id)).rev().take_while(|(ms, _)| ms / 1000 >= turn);
    earlier.any(|&(_, other)| other != id)
}

impl Channel {
    fn find_beaten(&mut self) {
        for (&id, each) in self.watched.iter_mut().filter(|(_, each)| !each.is_beaten) {
            each.is_beaten = has_rival(&self.heard, each.saved.turn, (each.saved.sent_ms, id));
            // Only the relays have the words of an earlier run's post.
            each.saved.is_rechecked &= !each.is_beaten;
        }
    }

    /// Asks for the late rivals of one saved post at a time. What comes goes to [`SlowMode::hear_of`].
    fn recheck(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: (&Keys, &Epochs),
        following: &Following,
        id: ChannelId,
        is_all_heard: bool,
    ) {
        if let Some((search, sent_ms)) = self.recheck {
            match is_all_heard.then(|| ending(core, search)).flatten() {
                Some(Ending::Answered) => self.note_rechecked(core, id, sent_ms),
                Some(Ending::Unanswered) => self.next_recheck = core.io.now + LATE_RIVALS,
                None => return,
            }
            self.recheck = None;
        }
        while let Some(sent_ms) = self.oldest_to_recheck() {
            let due = Duration::from_millis(sent_ms) + LATE_RIVALS;
            let wait = due.saturating_sub(Duration::from_millis(core.io.unix_ms()));
            if !core.io.due(self.next_recheck.max(core.io.now + wait))
                || !is_all_heard
                || !fold.is_settled()
                || !fold.scopes.contains(&id.scope())
                || core.net.read().len() < core.net.quorum()
            {
                return;
            }
            let from = (sent_ms / 1000).saturating_sub(LATE_RIVALS.as_secs());
            if has_followed(core, following, id, from) {
                self.note_rechecked(core, id, sent_ms);
                continue;
            }
            let under = [Scope::Community, id.scope()].map(|scope| first_in_use(fold, scope, from));
            let seconds = (from, Some(sent_ms / 1000));
            // With `began` always now, this waits for as long as the keys are coming.
            let search = search(core, fold, keys, id, under, seconds, core.io.now);
            self.recheck = search.map(|search| (search, sent_ms));
            self.next_recheck = core.io.now + search.map_or(SLOW_SAVE, |_| Duration::ZERO);
            return;
        }
    }

    fn oldest_to_recheck(&self) -> Option<u64> {
        let saved = self.watched.values().map(|each| &each.saved);
        saved.filter(|saved| !saved.is_rechecked).map(|saved| saved.sent_ms).min()
    }

    fn note_rechecked(&mut self, core: &mut Core, channel: ChannelId, sent_ms: u64) {
        for (&id, each) in self.watched.iter_mut().filter(|(_, it)| it.saved.sent_ms == sent_ms) {
            each.saved.is_rechecked = true;
            core.io.put(Key::SavedPost(channel, id), &each.saved);
        }
    }

    /// The Unix second from which an unsaved post may have been out, so that another device could delete it.
    fn out_since(&self, intent: &Intent) -> Option<u64> {
        // It may have been written offline, by a fast clock.
        let sealed_ms = self.last.filter(|&(id, _)| id == intent.id).map_or(u64::MAX, |(_, ms)| ms);
        let from = (intent.content.written_ms.min(sealed_ms) / 1000).saturating_sub(RESUME_SLACK_S);
        (intent.exposure != Exposure::NeverSealed && intent.acks().is_none()).then_some(from)
    }

    /// Whether this device may have sealed the post in slow mode, and has no envelope of it any more.
    fn may_have_yielded(&self, intent: &Intent) -> bool {
        self.last.is_some_and(|(id, ms)| id == intent.id || intent.content.written_ms <= ms)
            && intent.sealed.is_none()
            && self.out_since(intent).is_some()
    }

    fn look_again(&mut self, core: &mut Core, seconds: u64, deletions_from: Option<u64>) {
        let is_due = match self.look {
            Look::None | Look::Done { .. } => true,
            Look::Failed { ended } => core.io.due(ended + SLOW_SAVE),
            Look::Wanted { .. } | Look::Running { .. } => false,
        };
        if is_due {
            let from = core.io.unix_s().saturating_sub(seconds.saturating_add(RESUME_SLACK_S));
            let from = from.min(deletions_from.unwrap_or(from));
            self.look = Look::Wanted { began: core.io.now, from };
            self.deletions_from = deletions_from;
            core.io.raise(Change::Progress(Part::Outbox));
        }
    }
}

impl SlowMode {
    pub fn restore(&mut self, channel: ChannelId, last: (MessageId, u64)) {
        self.channels.entry(channel).or_default().last = Some(last);
    }

    pub fn restore_saved(&mut self, channel: ChannelId, id: MessageId, saved: SavedPost) {
        let watched = Watched { saved, post: None, is_beaten: false };
        self.channels.entry(channel).or_default().watched.insert(id, watched);
    }

    pub fn is_looking(&self) -> bool {
        self.channels
            .values()
            .any(|it| matches!(it.look, Look::Wanted { .. } | Look::Running { .. }))
    }

    /// Why a message may not be sealed yet.
    pub fn hold(&mut self, core: &mut Core, fold: &Fold, intent: &Intent) -> Option<Hold> {
        let id = intent.content.channel;
        let (channel, seconds) =
            match rules::slow_mode(&fold.authority, &intent.content, core.io.unix_s()) {
                Some(slow_mode) => (self.channels.entry(id).or_default(), slow_mode.seconds),
                None => (
                    self.channels.get_mut(&id).filter(|it| {
                        intent.content.body.is_post() && it.may_have_yielded(intent)
                    })?,
                    0,
                ),
            };
        let out_since = channel.out_since(intent);
        let covers_it =
            out_since.is_none_or(|since| channel.deletions_from.is_some_and(|from| from <= since));
        let own_ms = channel.last.filter(|&(id, _)| id != intent.id).map(|(_, ms)| ms);
        let is_another = |&&(ms, id): &&(u64, MessageId)| {
            id != intent.id && dates::is_plausible(ms, core.io.unix_ms())
        };
        let others_ms = channel.heard.iter().rfind(is_another).map(|&(ms, _)| ms);
        let until = own_ms.max(others_ms).map(|ms| ms.saturating_add(seconds.saturating_mul(1000)));
        match (until.and_then(|until| until.checked_sub(core.io.unix_ms())), channel.look) {
            (Some(wait), _) => {
                core.io.wake_at(core.io.now + Duration::from_millis(wait + 1).min(ATTENTIVE))
            }
            (None, Look::Done { ended, .. })
                if covers_it && core.io.now <= ended + OWN_POSTS_FRESH =>
            {
                return None;
            }
            (None, _) => channel.look_again(core, seconds, out_since),
        }
        Some(Hold::SlowMode)
    }

    pub fn note_sealed(&mut self, core: &mut Core, fold: &Fold, message: &Message) {
        if turn_of(&fold.authority, message).is_some() {
            let (channel, last) = (message.content.channel, (message.id, message.sent_ms));
            core.io.put(Key::LastPost(channel), &last);
            self.channels.entry(channel).or_default().last = Some(last);
        }
    }

    /// For the newest envelope of a post that is called saved.
    pub fn watch(&mut self, core: &mut Core, fold: &Fold, post: &Arc<Message>) {
        let turn = turn_of(&fold.authority, post);
        let Some(turn) = turn.filter(|_| !self.is_deleted(post.content.channel, post.id)) else {
            return;
        };
        let (id, saved) =
            (post.content.channel, SavedPost { sent_ms: post.sent_ms, turn, is_rechecked: false });
        core.io.put(Key::SavedPost(id, post.id), &saved);
        core.io.raise(Change::Progress(Part::Outbox));
        let channel = self.channels.entry(id).or_default();
        let watched = Watched { saved, post: Some(post.clone()), is_beaten: false };
        channel.watched.insert(post.id, watched);
        channel.find_beaten();
        let by_date = channel.watched.iter().map(|(&id, each)| (each.saved.sent_ms, id));
        if let Some((_, oldest)) = by_date.min().filter(|_| channel.watched.len() > OWN_SLOW_POSTS)
        {
            self.forget(core, id, oldest);
        }
    }

    pub fn is_rechecking(&self) -> bool {
        self.channels.values().any(|channel| channel.recheck.is_some())
    }

    /// Ends the watch on a post.
    pub fn forget(&mut self, core: &mut Core, channel: ChannelId, id: MessageId) {
        if self.channels.get_mut(&channel).and_then(|it| it.watched.remove(&id)).is_some() {
            core.io.delete(Key::SavedPost(channel, id));
        }
    }

    /// The member has deleted a post, so it is never sent again.
    pub fn note_deleted(&mut self, core: &mut Core, channel: ChannelId, id: MessageId) {
        self.channels.get_mut(&channel).into_iter().for_each(|it| _ = it.deleted.insert(id));
        self.forget(core, channel, id);
    }

    pub fn is_deleted(&self, channel: ChannelId, id: MessageId) -> bool {
        self.channels.get(&channel).is_some_and(|it| it.deleted.contains(&id))
    }

    /// Whether another of the member's posts is known to have the turn of this envelope.
    pub fn is_beaten(&self, fold: &Fold, post: &Message) -> bool {
        self.channels.get(&post.content.channel).is_some_and(|channel| {
            turn_of(&fold.authority, post)
                .is_some_and(|turn| has_rival(&channel.heard, turn, (post.sent_ms, post.id)))
        })
    }

    /// Whether we have heard of every rival that the relays had at `acknowledged`.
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
            channel.look_again(core, slow_mode.seconds, None);
        }
        has_looked
    }

    /// Takes in one of the member's posts or deletions that has come from the relays, whichever device sent it.
    pub fn hear_of(&mut self, core: &mut Core, post: Arc<Message>) {
        let channel = self.channels.entry(post.content.channel).or_default();
        if let Body::Delete { of } = post.content.body {
            return self.note_deleted(core, post.content.channel, of);
        }
        channel.heard.insert((post.sent_ms, post.id));
        channel.find_beaten();
        if channel.heard.len() > OWN_SLOW_POSTS {
            channel.heard.pop_first();
        }
        if let Some(watched) = channel.watched.get_mut(&post.id) {
            watched.post = Some(post);
        }
    }

    /// Returns the saved posts of this device that have turned out to be hidden by an earlier one.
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
                    let most = channel.deletions_from.map_or(OWN_POSTS_EPOCHS, |_| usize::MAX);
                    let newest = |scope| in_use(fold, scope, from).take(most).collect();
                    let under = [Scope::Community, id.scope()].map(newest);
                    match search(core, fold, (keys, epochs), id, under, (from, None), began) {
                        Some(search) => Look::Running { began, search },
                        None => channel.look,
                    }
                }
                Look::Running { began, search } if is_all_heard => match ending(core, search) {
                    Some(Ending::Answered) => Look::Done { began, ended },
                    Some(Ending::Unanswered) => Look::Failed { ended },
                    None => channel.look,
                },
                look => look,
            };
            let lost = channel.watched.values().filter(|each| each.is_beaten);
            beaten.extend(lost.filter_map(|each| each.post.clone()));
            channel.recheck(core, fold, (keys, epochs), following, id, is_all_heard);
        }
        beaten
    }
}

/// Whether the member's posts from the Unix second `from` on have come unasked.
fn has_followed(core: &Core, following: &Following, channel: ChannelId, from: u64) -> bool {
    following.running().any(|(each, began)| each == channel && began <= from)
        && following.until_ms().is_some_and(|ms| ms / 1000 + RESUME_SLACK_S >= core.io.unix_s())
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
