//! The community's filters: blocked words and domains, limits, and who is exempt from them.
//!
//! This judges a message by itself. What takes an author's other messages is in [`crate::chat::pace`].

use std::sync::{Arc, Mutex, PoisonError};

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Extension, Field, Subject, Value};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, RoleId, Scope};
use folkmoot_protocol::keys::{Keyring, TextError};
use folkmoot_protocol::message::{Body, Content};
use folkmoot_protocol::text;
use rand::CryptoRng;

use super::conversations::Conversations;
use super::{format, roles, rules};
use crate::limits::{BLOCKED_ENTRIES, DEFAULT_MENTIONS, DEFAULT_REPEATS, PACE_WINDOW_S};
use crate::wording::{self, Blocked, Blocklist};
use crate::{ConversationState, PostMark, Refusal, Setting, View};

/// A number that staff can set. 0 turns it off.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    /// Different members and roles that one member may mention in half a minute.
    Mentions = 0,
    /// In that time, the posts that may have the same links, and the channels that may get the same text.
    Repeats = 1,
    /// In that time, the posts that may have the same text, even in one channel.
    AnyRepeats = 2,
    /// Seconds for which a newcomer posts no links and begins no conversations.
    NewcomerWait = 3,
    /// Seconds for which a steward times out a flooder.
    FloodTimeout = 4,
    /// Joins in a minute at which a steward locks down.
    LockdownJoins = 5,
}

impl Limit {
    pub const ALL: [Self; 6] = {
        use Limit::*;
        [Mentions, Repeats, AnyRepeats, NewcomerWait, FloodTimeout, LockdownJoins]
    };

    pub fn most(self) -> u64 {
        match self {
            Self::Mentions => 100,
            Self::Repeats | Self::AnyRepeats => 50,
            Self::NewcomerWait | Self::FloodTimeout => 30 * 24 * 3600,
            Self::LockdownJoins => 100_000,
        }
    }

    pub fn field(self) -> Field {
        let mut subject = Subject::default();
        subject[0] = self as u8;
        Field::Extension(Extension::LIMIT, subject)
    }

    /// The log has one more, so that the 0 which an undo leaves brings the default back.
    pub fn set_to(self, number: u64) -> (Field, Setting) {
        (self.field(), Setting::Number(number.saturating_add(1)))
    }

    /// What a value in the log stands for.
    pub fn read(self, value: &Value) -> u64 {
        match (value, self) {
            (&Value::Number(stored @ 1..), _) => self.most().min(stored.saturating_sub(1)),
            (_, Self::Mentions) => DEFAULT_MENTIONS,
            (_, Self::Repeats) => DEFAULT_REPEATS,
            _ => 0,
        }
    }

    pub(crate) fn of(self, authority: &Authority) -> Imposed {
        let Some(switch) = format::switch(authority) else { return Imposed::default() };
        let (value, edit) =
            authority.edition(self.field()).unwrap_or((&Value::Number(0), switch.id()));
        Imposed { number: self.read(value), since: authority.event(edit).map_or(0, |it| it.at()) }
    }
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Imposed {
    pub number: u64,
    /// The Unix second in which it was set.
    pub since: u64,
}

/// All of that as the log has it now, ready for use.
#[derive(Debug)]
pub struct Filters {
    limits: [Imposed; Limit::ALL.len()],
    entries: Vec<(Field, Blocked)>,
    list: Blocklist,
    /// The edit that added the newest entry.
    pub(crate) last_added: Option<EventId>,
    /// If some entry is under a key that we lack, how many keys we had.
    lacked_with: Option<usize>,
}

/// Whether the filters may differ after it.
pub fn are_changed_by(action: &Action) -> bool {
    let is_theirs = |field| {
        matches!(field, Field::Extension(Extension::BLOCKED | Extension::LIMIT, _))
            || field == format::SWITCHED
    };
    matches!(action, Action::Edit { edits } if edits.iter().any(|edit| is_theirs(edit.field)))
}

/// They are worked out when they are first needed. The log begins another of these whenever they may have changed.
#[derive(Debug, Default)]
pub struct Cache(Mutex<Option<Arc<Filters>>>);

impl Cache {
    pub fn get(&self, authority: &Authority, keyring: &Keyring) -> Arc<Filters> {
        let mut cached = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        cached.take_if(|it| it.lacked_with.is_some_and(|keys| keys < keyring.text_keys_known()));
        cached.get_or_insert_with(|| Arc::new(Filters::of(authority, keyring))).clone()
    }
}

fn all_of(kind: Extension) -> std::ops::RangeInclusive<Field> {
    Field::Extension(kind, [0; _])..=Field::Extension(kind, [u8::MAX; _])
}

impl Filters {
    fn of(authority: &Authority, keyring: &Keyring) -> Self {
        let all = authority.editions_in(all_of(Extension::BLOCKED));
        let mut sealed = Vec::from_iter(all.filter_map(|(field, value, edit)| match value {
            Value::Text(sealed) => Some((authority.offset(edit), field, sealed, edit)),
            _ => None,
        }));
        // The oldest first, so that nobody can push out what others have blocked.
        sealed.sort_unstable();
        let (last_added, mut lacked_with) = (sealed.last().map(|&(.., edit)| edit), None);
        let opened = sealed.into_iter().filter_map(|(_, field, sealed, _)| {
            let opened = keyring.open_text(&text::of_field(field), sealed);
            if opened == Err(TextError::NoKey) {
                lacked_with = Some(keyring.text_keys_known());
            }
            Some((field, Blocked::decode(str::from_utf8(&opened.ok()?).ok()?)?))
        });
        let entries = Vec::from_iter(opened.take(BLOCKED_ENTRIES));
        let list = Blocklist::new(entries.iter().map(|(_, entry)| entry.clone()).collect());
        let limits = Limit::ALL.map(|limit| limit.of(authority));
        Self { limits, entries, list, last_added, lacked_with }
    }

    pub fn limit(&self, limit: Limit) -> u64 {
        self.limits[limit as usize].number
    }

    /// For a message of that Unix second, which no later setting binds.
    pub(crate) fn limit_at(&self, limit: Limit, second: u64) -> u64 {
        let Imposed { number, since } = self.limits[limit as usize];
        if second >= since { number } else { 0 }
    }

    /// Each with its field. Two who block the same at once make two.
    pub fn entries(&self) -> &[(Field, Blocked)] {
        &self.entries
    }

    /// Whether this device has the key of every entry.
    pub fn is_whole(&self) -> bool {
        self.lacked_with.is_none()
    }

    pub fn find(&self, text: &str) -> Option<&Blocked> {
        self.list.find(text)
    }

    fn find_in(&self, body: &Body) -> Option<&Blocked> {
        let text = match body {
            _ if self.list.is_empty() => return None,
            Body::React { emoji, on: true, .. } => emoji,
            body => text_of(body)?,
        };
        self.find(text).or_else(|| body.files().iter().find_map(|file| self.find(&file.name)))
    }

    /// What a message of the Unix second `at` runs into by itself, if its author is [bound](binds). Limits that were set after
    /// `set_by` are left out.
    pub(crate) fn mark(
        &self,
        authority: &Authority,
        content: &Content,
        (at, set_by): (u64, u64),
    ) -> Option<PostMark> {
        if let Some(entry) = self.find_in(&content.body) {
            return Some(entry.mark());
        }
        let most = self.limit_at(Limit::Mentions, set_by) as usize;
        let mentions = content.body.mentions();
        let is_new = |&place: &usize| !mentions[..place].contains(&mentions[place]);
        if most > 0 && (0..mentions.len()).filter(is_new).count() > most {
            return Some(PostMark::TooManyMentions);
        }
        let wait = self.limits[Limit::NewcomerWait as usize];
        let joined = (wait.number > 0).then(|| joined_at(authority, content.author))??;
        // What she wrote before she left and came back goes by her first admission.
        let first = || Some(authority.admissions(Scope::Community, content.author).first()?.at());
        let joined = (at < joined).then(first).flatten().unwrap_or(joined);
        // Nobody wrote before joining, whatever she claims.
        let waits = set_by.max(joined) >= wait.since && at < joined.saturating_add(wait.number);
        (waits && text_of(&content.body).is_some_and(wording::has_link))
            .then_some(PostMark::NewcomersLink)
    }

    /// What to tell the author of a message that would get `mark`, at the Unix second `now`.
    pub(crate) fn refusal(
        &self,
        authority: &Authority,
        content: &Content,
        mark: PostMark,
        now: u64,
    ) -> Refusal {
        let reason = match (mark, self.find_in(&content.body)) {
            (_, Some(entry)) => format!("this community blocks {entry}"),
            (PostMark::TooManyMentions, _) => format!(
                "this community lets you mention {} members or roles in {PACE_WINDOW_S} seconds",
                self.limit(Limit::Mentions)
            ),
            (PostMark::NewcomersLink, _) => format!(
                "newcomers cannot post links here yet. You can in {}",
                in_words(wait_ends(authority, content.author).saturating_sub(now))
            ),
            _ => format!(
                "you have posted the same text or link too often in the last {PACE_WINDOW_S} seconds"
            ),
        };
        Refusal::Filtered { mark, reason }
    }
}

impl Blocked {
    pub fn mark(&self) -> PostMark {
        match self {
            Self::Word(_) => PostMark::BlockedWord,
            Self::Domain(_) => PostMark::BlockedDomain,
        }
    }

    /// The edit that adds it. The field is random, since whoever has had an invite can read fields.
    pub fn add(&self, rng: &mut impl CryptoRng) -> (Field, Setting) {
        (Field::Extension(Extension::BLOCKED, crypto::random(rng)), Setting::Text(self.encode()))
    }
}

/// Of a post or an edit.
pub fn text_of(body: &Body) -> Option<&str> {
    match body {
        Body::Edit { text, .. } => Some(text),
        body => Some(body.post()?.text),
    }
}

/// A length of time, rounded up.
pub fn in_words(seconds: u64) -> String {
    let (unit, name) = match seconds {
        ..120 => (1, "second"),
        120..7_200 => (60, "minute"),
        7_200..172_800 => (3_600, "hour"),
        _ => (86_400, "day"),
    };
    let number = seconds.div_ceil(unit);
    format!("{number} {name}{}", if number == 1 { "" } else { "s" })
}

pub fn exemption(role: RoleId) -> Field {
    let mut subject = Subject::default();
    subject[..role.0.len()].copy_from_slice(&role.0);
    Field::Extension(Extension::EXEMPT, subject)
}

/// A role that anyone can pick exempts nobody.
fn exempts(authority: &Authority, role: RoleId) -> bool {
    rules::flag(authority, exemption(role)) && !roles::is_open(authority, role)
}

pub fn is_exempt(authority: &Authority, author: MemberKey) -> bool {
    rules::has_powers(authority, author)
        || roles::held_by(authority, author).any(|role| exempts(authority, role))
}

/// Whether the filters bind what `author` writes in a channel, as `me` sees it. Two who have agreed to talk write what they like.
pub fn binds(
    (authority, conversations): (&Authority, &Conversations),
    me: MemberKey,
    author: MemberKey,
    channel: ChannelId,
) -> bool {
    let is_private_talk = conversations.get(channel).is_some_and(|entry| match author == me {
        true => entry.activity.heard_ms > 0,
        false => entry.state() == ConversationState::Open,
    });
    !is_private_talk && !is_exempt(authority, author)
}

fn joined_at(authority: &Authority, member: MemberKey) -> Option<u64> {
    rules::present_admissions(authority, Scope::Community, member).next().map(|it| it.at())
}

/// The Unix second until which a member is a newcomer, or 0.
fn wait_ends(authority: &Authority, member: MemberKey) -> u64 {
    let wait @ 1.. = Limit::NewcomerWait.of(authority).number else { return 0 };
    joined_at(authority, member).map_or(0, |joined| joined.saturating_add(wait))
}

/// The Unix second until which `from` may begin no conversation with `to`, or 0. Anyone may write to staff.
pub fn waits_to_write(authority: &Authority, from: MemberKey, to: MemberKey) -> u64 {
    let is_free = || is_exempt(authority, from) || rules::has_powers(authority, to);
    Some(wait_ends(authority, from)).filter(|&until| until > 0 && !is_free()).unwrap_or(0)
}

impl View {
    pub fn filters(&self) -> Arc<Filters> {
        self.filters.get(self.authority(), self.keyring())
    }

    /// Whether they bind what `author` writes there.
    pub fn filters_bind(&self, author: MemberKey, channel: ChannelId) -> bool {
        binds((self.authority(), &self.conversations), self.me(), author, channel)
    }

    /// The filter that a message would run into by itself, at the Unix second `now`.
    pub fn filtered(&self, content: &Content, now: u64) -> Option<PostMark> {
        let mark = self.filters().mark(self.authority(), content, (now, u64::MAX));
        mark.filter(|_| self.filters_bind(content.author, content.channel))
    }

    /// The member roles whose holders no filter binds.
    pub fn exempt_roles(&self) -> Vec<RoleId> {
        roles::all(self.authority()).filter(|&role| exempts(self.authority(), role)).collect()
    }
}
