//! What a device whose app is closed makes of a push: what it shows, whether with a sound, and what it tells its watchers.
//!
//! It goes by what the app last left it. A member's notes sound twice, and all that prove no sender sound once together. So
//! nobody causes more than three sounds, or has more than three notices on the screen, until the member has used the app or a night has passed.

use folkmoot_client::{ConversationState, View, Wants, Watching};
use folkmoot_feeds::push::{RingId, Sounding};
use folkmoot_protocol::bells::{Cause, Heard, Note, Opener, stamp};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_protocol::roles::Crowd;
use serde::Serialize;

use crate::api::{Cursor, Id, Subject};
use crate::limits::*;

/// The start of a member's key. It is too long for anyone to match one of a large roster's.
type Mark = [u8; 12];

fn mark(key: MemberKey) -> Mark {
    std::array::from_fn(|index| key.0[index])
}

/// What the app leaves for the service worker. It holds the member's key.
#[derive(Debug, Clone)]
pub struct Briefing {
    opener: Opener,
    name: String,
    made_ms: u64,
    /// The shared bells that are watched.
    bells: Vec<[u8; 16]>,
    members: Vec<(Mark, String)>,
    channels: Vec<(ChannelId, String)>,
    /// With the blocked conversations.
    muted: Vec<ChannelId>,
    open: Vec<ChannelId>,
    takes_requests: bool,
}

codec_struct!(Briefing {
    opener,
    name,
    made_ms,
    bells,
    members,
    channels,
    muted,
    open,
    takes_requests
});

/// Whose allowance of sounds a notice counts against.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Voice {
    Member(Mark),
    /// Staff's mentions of everyone.
    Call,
    Work,
    Anyone,
    /// Under a passphrase, where nothing can be opened.
    Unread,
}

folkmoot_protocol::codec_enum!(Voice { 0 => Member(mark), 1 => Call, 2 => Work, 3 => Anyone, 4 => Unread });

#[derive(Debug, Clone)]
struct Tally {
    voice: Voice,
    began_ms: u64,
    count: u32,
    /// Of its last notice, whose place any beyond its allowance take.
    tag: String,
}

codec_struct!(Tally { voice, began_ms, count, tag });

/// What a device has been pushed since its app was last in use.
#[derive(Debug, Clone, Default)]
pub struct Memory {
    /// The last Unix second in which the member is known to have written, on any device.
    awake: u64,
    tallies: Vec<Tally>,
    /// Each ring, with the watcher that sent it.
    rings: Vec<(RingId, String)>,
    posts: Vec<MessageId>,
    /// When each watcher sent junk or repeated itself.
    faults: Vec<(u64, String)>,
}

codec_struct!(Memory { awake, tallies, rings, posts, faults });

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Notice {
    pub title: String,
    /// A notice takes the place of an earlier one with its tag.
    pub tag: String,
    pub sounds: bool,
    /// Nothing under a passphrase.
    pub subject: Option<Subject>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Verdict {
    /// Nothing if the push is junk, muted or no news.
    pub notice: Option<Notice>,
    /// The id, in hex, of the ring that the other watchers need not send.
    pub hush: Option<String>,
    /// It was worth sending, so it does not count against the watcher's allowance.
    pub is_good: bool,
    /// Its watcher has sent more rubbish than an honest one can be made to.
    pub cuts_off: bool,
}

impl Briefing {
    pub fn new<'a>(
        view: &View,
        members: impl Iterator<Item = (MemberKey, &'a str)>,
        wants: &Wants,
        Watching { watch, opener, made_ms, .. }: &Watching,
    ) -> Self {
        let (channels, conversations) = (view.channels().into_iter(), view.conversations());
        let those = |state| conversations.iter().filter(move |it| it.state == state);
        let blocked = those(ConversationState::Blocked).map(|it| it.channel);
        Self {
            opener: opener.clone(),
            name: view.name(),
            made_ms: *made_ms,
            bells: watch.shared_bells().map(|bell| bell.0).collect(),
            members: members.map(|(key, name)| (mark(key), name.to_owned())).collect(),
            channels: channels.map(|channel| (channel.id, channel.name)).collect(),
            muted: wants.muted.iter().copied().chain(blocked).collect(),
            open: those(ConversationState::Open).map(|it| it.channel).collect(),
            takes_requests: view.takes_requests(),
        }
    }

    /// `None` for what an honest watcher would not have sent, unless someone had lied to it.
    fn wanted(&self, sounding: &Sounding) -> Option<Heard> {
        let heard = self.opener.open(sounding)?;
        let is_watched = self.bells.contains(&sounding.peal.bell.0);
        let is_wanted = match heard {
            Heard::Post { note, .. } if self.muted.contains(&note.channel) => false,
            Heard::Post { note: Note { cause: Cause::Direct, channel, .. }, .. } => {
                self.takes_requests || self.open.contains(&channel)
            }
            Heard::Post { from, .. } => from.is_some() || is_watched,
            Heard::Work { .. } => is_watched,
        };
        is_wanted.then_some(heard)
    }

    fn describe(&self, heard: Heard) -> (Voice, String) {
        let Heard::Post { note, from } = heard else {
            return (Voice::Work, "Someone is waiting for the staff".into());
        };
        let member = from.and_then(|key| self.members.iter().find(|it| it.0 == mark(key)));
        let who = member.map_or("Someone", |(_, name)| name);
        let channel = self.channels.iter().find(|(id, _)| *id == note.channel);
        let place = channel.map_or(String::new(), |(_, name)| format!(" in #{name}"));
        let title = match note.cause {
            Cause::Mention => format!("{who} mentioned you{place}"),
            Cause::Reply => format!("{who} replied to you{place}"),
            Cause::Direct if self.open.contains(&note.channel) => format!("{who} wrote to you"),
            // A stranger must not be able to put words on a lock screen, and a name is words.
            Cause::Direct => "A request for a conversation".into(),
            Cause::Call(crowd) if crowd == Crowd::Everyone.key() => {
                format!("Everyone was mentioned{place}")
            }
            Cause::Call(_) | Cause::Role(_) => format!("One of your roles was mentioned{place}"),
            Cause::Thread => format!("A new reply in a thread{place}"),
            Cause::Channel => format!("New messages{place}"),
        };
        let voice = match (member, note.cause) {
            (Some((mark, _)), _) => Voice::Member(*mark),
            (None, Cause::Call(_)) => Voice::Call,
            (None, _) => Voice::Anyone,
        };
        (voice, title)
    }
}

pub fn subject(heard: Heard) -> Subject {
    match heard {
        Heard::Work { .. } => Subject::Work,
        Heard::Post { note, .. } => Subject::Post {
            channel: Id(note.channel),
            thread: note.thread.map(Id),
            post: Cursor { at: note.at_ms, id: Id(note.post) },
        },
    }
}

fn remember<T>(all: &mut Vec<T>, new: T) {
    all.drain(..all.len().saturating_sub(PUSHES_REMEMBERED - 1));
    all.push(new);
}

impl Memory {
    /// `briefing` is `None` under a passphrase. `watcher` names the subscription that the push came by.
    pub fn judge(
        &mut self,
        briefing: Option<&Briefing>,
        payload: &[u8],
        watcher: &str,
        now_ms: u64,
    ) -> Verdict {
        self.tallies.retain(|tally| tally.began_ms.abs_diff(now_ms) < NIGHT_MS);
        self.faults.retain(|(at_ms, _)| at_ms.abs_diff(now_ms) < NIGHT_MS);
        let Some((_, awake, sounding)) = Sounding::from_payload(payload) else {
            return self.fault(watcher, now_ms);
        };
        let (id, from) = (sounding.id(), (sounding.id(), watcher.to_owned()));
        let hushed = Verdict { hush: Some(hex::encode(id)), ..Verdict::default() };
        let heard = briefing.map(|briefing| briefing.wanted(&sounding));
        if heard == Some(None) || self.rings.contains(&from) {
            return Verdict { hush: hushed.hush, ..self.fault(watcher, now_ms) };
        }
        // A device that was off gets a copy from each watcher.
        let is_copy = self.rings.iter().any(|(known, _)| *known == id);
        remember(&mut self.rings, from);
        let Some((briefing, heard)) = briefing.zip(heard.flatten()) else {
            let title = "There is something new in Folkmoot".into();
            let notice = (!is_copy).then(|| self.count(Voice::Unread, title, None, now_ms).0);
            return Verdict { notice, ..hushed };
        };
        if awake.second > self.awake && awake == stamp(&briefing.opener.me, awake.second) {
            self.awake = awake.second;
            // An old stamp says nothing of the notices that have come since.
            self.tallies.retain(|tally| tally.began_ms / 1000 > awake.second);
        }
        let (at_ms, post) = match heard {
            Heard::Post { note, .. } => (note.at_ms, Some(note.post)),
            Heard::Work { at_ms } => (at_ms, None),
        };
        if is_copy {
            return Verdict { is_good: true, ..hushed };
        } else if at_ms.saturating_add(STALE_PUSH_MS) < briefing.made_ms
            || post.is_some_and(|post| self.posts.contains(&post))
        {
            return hushed;
        }
        post.into_iter().for_each(|post| remember(&mut self.posts, post));
        let (voice, title) = briefing.describe(heard);
        let title = format!("{title} · {}", briefing.name);
        let (notice, count) = self.count(voice, title, Some(subject(heard)), now_ms);
        let is_good = match (voice, heard) {
            (Voice::Member(_), _) => count <= GOOD_PUSHES,
            // Its key may be made up, and there is no end of those.
            (_, Heard::Post { from: Some(_), .. }) => false,
            _ => true,
        };
        Verdict { notice: Some(notice), is_good, ..hushed }
    }

    fn count(
        &mut self,
        voice: Voice,
        title: String,
        subject: Option<Subject>,
        now_ms: u64,
    ) -> (Notice, u32) {
        let (sounds, tag) = match (voice, &subject) {
            (Voice::Member(_) | Voice::Call, Some(Subject::Post { channel, .. })) => {
                (SOUNDS_OF_A_MEMBER, channel.0.to_string())
            }
            (Voice::Unread, _) => (SOUNDS_OF_A_MEMBER + 1, GENERAL_TAG.into()),
            (Voice::Work, _) => (1, "work".into()),
            _ => (1, GENERAL_TAG.into()),
        };
        let known = self.tallies.iter().position(|tally| tally.voice == voice);
        let fresh = Tally { voice, began_ms: now_ms, count: 0, tag: String::new() };
        let mut tally = known.map_or(fresh, |place| self.tallies.remove(place));
        tally.count = tally.count.saturating_add(1);
        let (count, sounds) = (tally.count, tally.count <= sounds);
        if sounds {
            tally.tag = tag;
        }
        let notice = Notice { title, tag: tally.tag.clone(), sounds, subject };
        remember(&mut self.tallies, tally);
        (notice, count)
    }

    fn fault(&mut self, watcher: &str, now_ms: u64) -> Verdict {
        remember(&mut self.faults, (now_ms, watcher.to_owned()));
        let faults = self.faults.iter().filter(|(_, by)| by == watcher).count();
        Verdict { cuts_off: faults >= FAULTS_OF_A_LIAR, ..Verdict::default() }
    }
}

/// The one place on the screen for all that proves no sender.
const GENERAL_TAG: &str = "general";

/// [`Memory::judge`] on stored bytes, with the memory to store. What another version has stored counts as nothing.
pub fn judge_stored(
    briefing: &[u8],
    memory: &[u8],
    payload: &[u8],
    watcher: &str,
    now_ms: u64,
) -> (Verdict, Vec<u8>) {
    let mut memory = Memory::from_bytes(memory).unwrap_or_default();
    let verdict =
        memory.judge(Briefing::from_bytes(briefing).ok().as_ref(), payload, watcher, now_ms);
    (verdict, memory.to_bytes())
}
