//! The member's direct conversations, and what the fold means for them. The log itself never mentions one.
//!
//! To every other part a conversation is a channel that goes by the community's roster and epochs, with a key and an address of its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::direct::{Choice, Pair, Stance, Voucher};
use folkmoot_protocol::ids::{ChannelId, MemberKey, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Tag;

use super::filters;
use super::purges;
use super::rules::{self, Act};
use crate::limits::{CONVERSATIONS_HEARD, CONVERSATIONS_IN_USE, NOTE_AGAIN_MS};
use crate::log::fold::Fold;
use crate::{Refusal, View};

/// How a conversation stands with this member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConversationState {
    /// The other has written, and this member has neither answered nor decided.
    Request,
    Open,
    /// It is out of sight until one of the two writes.
    Closed,
    Blocked,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Conversation {
    /// Use it wherever a channel's id goes.
    pub channel: ChannelId,
    pub peer: MemberKey,
    pub state: ConversationState,
    /// The other is no longer a member, so nothing can be sent.
    pub has_ended: bool,
    /// It is a request that claims to precede a lockdown or its sender's timeout, and may be backdated. It notifies nobody.
    pub is_unverified: bool,
    /// The Unix millisecond of its last post or decision.
    pub used_ms: u64,
}

/// What this device has seen of a conversation. Dates are Unix milliseconds, or 0 for never.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Activity {
    /// The other's latest post or note.
    pub heard_ms: u64,
    /// The member's own latest post.
    pub written_ms: u64,
    /// Our latest note that a majority of the relays has taken.
    pub noted_ms: u64,
    /// Its first note came while its sender was timed out or locked down, might have been blocked, or requests were off. It is not read unasked until that is over.
    pub is_deferred: bool,
    /// The Unix second from which it may have envelopes that we have not kept.
    pub unkept_from: Option<u64>,
}

codec_struct!(Activity { heard_ms, written_ms, noted_ms, is_deferred, unkept_from });

/// What this device knows of a conversation's past, in Unix seconds. See [`super::departures`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Past {
    /// The earliest message or decision.
    pub began: Option<u64>,
    /// Both have vouched for all that was left behind by then.
    pub vouched_until: u64,
    /// The same is on this disk, from the relays that were left.
    pub salvaged_until: u64,
    /// The same for the last try, however it ended.
    pub sought_until: u64,
}

impl Past {
    /// As `salvaged_until`, it says that the other has been removed, and that all which they ever wrote is on this disk.
    pub const FOR_GOOD: u64 = u64::MAX - 1;
}

codec_struct!(Past { began, vouched_until, salvaged_until, sought_until });

#[derive(Debug, Clone)]
pub struct Entry {
    pub pair: Pair,
    /// These two follow from the pair.
    pub channel: ChannelId,
    pub address: Tag,
    pub activity: Activity,
    pub choice: Option<Choice>,
    /// If that is a block, the blocks before it that nothing has lifted, and the last other choice.
    pub before_block: Vec<Choice>,
    pub past: Past,
    /// The best of each member that this run has read, each with its envelope's date.
    pub vouchers: Vec<(Voucher, u64)>,
}

impl Entry {
    pub fn state(&self) -> ConversationState {
        let Activity { heard_ms, is_deferred, .. } = self.activity;
        match self.choice.map(|choice| choice.stance) {
            Some(Stance::Open) => ConversationState::Open,
            Some(Stance::Blocked) => ConversationState::Blocked,
            Some(Stance::Standing) => ConversationState::Request,
            _ if heard_ms > self.closed_ms() && !is_deferred => ConversationState::Request,
            _ => ConversationState::Closed,
        }
    }

    /// The date of the other's last post that the member has closed it on, or 0.
    pub fn closed_ms(&self) -> u64 {
        self.closing().map_or(0, |it| it.as_of_ms)
    }

    /// Its choice, if that leaves it closed or a request.
    pub fn closing(&self) -> Option<Choice> {
        self.choice.filter(|it| matches!(it.stance, Stance::Closed | Stance::Standing))
    }

    /// The choice that ended the block before the present one.
    pub fn lifting(&self) -> Option<Choice> {
        self.before_block.iter().copied().find(|it| it.stance != Stance::Blocked && it.at_ms > 0)
    }

    pub fn used_ms(&self) -> u64 {
        let decided_ms = self.choice.map_or(0, |choice| choice.as_of_ms);
        self.activity.heard_ms.max(self.activity.written_ms).max(decided_ms)
    }

    /// Whether either of the two has written.
    pub fn has_begun(&self) -> bool {
        self.activity.written_ms > 0 || (self.activity.heard_ms > 0 && !self.activity.is_deferred)
    }

    pub fn has_ended(&self, authority: &Authority) -> bool {
        !authority.is_member(Scope::Community, self.pair.peer())
    }

    /// A ban clears up after a spammer, and a pardon that leaves his posts hidden brings no request back either.
    fn is_taken_back(&self, authority: &Authority) -> bool {
        let peer = self.pair.peer();
        authority.is_banned(peer) || self.activity.heard_ms < purges::kept_until(authority, peer)
    }

    /// The Unix millisecond since which `author` is blocked here.
    pub fn blocked_since(&self, author: MemberKey) -> Option<u64> {
        let block = self.choice.filter(|choice| choice.stance == Stance::Blocked)?;
        let earlier = self.before_block.iter().filter(|it| it.stance == Stance::Blocked);
        (block.peer == author).then(|| earlier.fold(block.as_of_ms, |ms, it| ms.min(it.as_of_ms)))
    }

    /// What [`Self::before_block`] becomes with one more overruled choice.
    pub fn before_block_with(&self, overruled: Choice) -> Vec<Choice> {
        let mut all = self.before_block.clone();
        all.extend(Some(overruled).filter(|it| !all.contains(it)));
        let mut liftings = Vec::from_iter(all.iter().copied().chain(self.choice));
        liftings.retain(|it| it.stance != Stance::Blocked);
        all.retain(|it| Some(*it) != self.choice && !liftings.iter().any(|by| by.overrules(it)));
        all
    }

    /// Why `me` may not send this at the Unix second `now`.
    pub fn refusal(
        &self,
        authority: &Authority,
        me: MemberKey,
        body: &Body,
        now: u64,
    ) -> Option<Refusal> {
        let is_blocked = self.state() == ConversationState::Blocked;
        if self.has_ended(authority) {
            Some(Refusal::PeerGone)
        } else if is_blocked && !matches!(body, Body::Delete { .. }) {
            Some(Refusal::PeerBlocked)
        } else {
            bar_to_beginning(authority, (me, self.pair.peer()), now).filter(|_| !self.has_begun())
        }
    }

    /// Whether the other may not be listening at the Unix millisecond `now_ms`. A device that they have set up since
    /// [`Conversations::left_until`] may not know of the conversation at all.
    pub fn needs_note(&self, now_ms: u64, left_until: u64) -> bool {
        let Activity { heard_ms, noted_ms, .. } = self.activity;
        let is_old = |ms: &u64| ms.abs_diff(now_ms) >= NOTE_AGAIN_MS || ms / 1000 <= left_until;
        [heard_ms, noted_ms].iter().all(is_old)
    }
}

/// The timeout, lockdown or newcomer's wait that keeps a member from beginning a conversation with `peer` at the Unix second `now`.
pub fn bar_to_beginning(
    authority: &Authority,
    (member, peer): (MemberKey, MemberKey),
    now: u64,
) -> Option<Refusal> {
    // Those two are all that bind a reaction, in any channel.
    let mut restrictions = rules::restrictions_on(authority, member, ChannelId([0; _]), Act::React);
    restrictions.find(|each| each.period.contains(&now)).map(|each| each.refusal).or_else(|| {
        let until = filters::waits_to_write(authority, member, peer);
        (now < until).then(|| Refusal::Newcomer {
            until,
            left: filters::in_words(until.saturating_sub(now)),
        })
    })
}

#[derive(Debug, Clone, Default)]
pub struct Conversations {
    entries: BTreeMap<ChannelId, Entry>,
    by_address: BTreeMap<Tag, ChannelId>,
    by_voucher_address: BTreeMap<Tag, ChannelId>,
    by_peer: BTreeMap<MemberKey, ChannelId>,
    /// What the member has decided about requests from anyone.
    pub requests: Option<Choice>,
    /// The members about whom the queue holds a choice back. It applies on this device alone.
    pub withheld: BTreeSet<MemberKey>,
    /// See [`Choice::CARRIED`].
    pub carried: Option<Choice>,
    /// Every relay that saved a message before this Unix second may have lost its store since. 0 if too few have.
    pub wiped: u64,
    /// When the youngest store began that this device has refilled while it could still get every message from the others.
    pub bridged: u64,
    /// The Unix second after which neither that nor a change of relays has left anything behind.
    pub left_until: u64,
    /// Whether this device may lack some of the choices from before then.
    pub lacks_choices: bool,
    /// If so, the Unix second by which those were made.
    pub lacked_until: u64,
    /// The Unix second from which requests have been dropped for lack of room. They are looked for again when there is some.
    pub dropped_from: Option<u64>,
    /// Those whose messages are received though they are not followed.
    pub heard: BTreeSet<ChannelId>,
}

impl Conversations {
    pub fn get(&self, channel: ChannelId) -> Option<&Entry> {
        channel.is_private().then(|| self.entries.get(&channel))?
    }

    pub fn get_mut(&mut self, channel: ChannelId) -> Option<&mut Entry> {
        self.entries.get_mut(&channel)
    }

    pub fn contains(&self, channel: ChannelId) -> bool {
        self.get(channel).is_some()
    }

    pub fn at(&self, address: &Tag) -> Option<&Entry> {
        self.get(*self.by_address.get(address)?)
    }

    pub fn vouched_at(&self, address: &Tag) -> Option<&Entry> {
        self.get(*self.by_voucher_address.get(address)?)
    }

    pub fn with(&self, peer: MemberKey) -> Option<&Entry> {
        self.get(*self.by_peer.get(&peer)?)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    /// Whose roster and epochs a channel or a conversation goes by. A conversation wins over a channel with its id.
    pub fn scope_of(&self, channel: ChannelId) -> Scope {
        if self.contains(channel) { Scope::Community } else { channel.scope() }
    }

    /// The Unix second up to which the member's choices have been carried to the present relays.
    pub fn carried_until(&self) -> u64 {
        self.carried.map_or(0, |choice| choice.at_ms / 1000)
    }

    pub fn takes_requests(&self) -> bool {
        self.requests.is_none_or(|choice| choice.stance != Stance::Blocked)
    }

    /// Whether the choices that this device lacks may block `peer`. They cannot name someone who was first admitted later.
    pub fn may_be_blocked(&self, authority: &Authority, peer: MemberKey) -> bool {
        self.lacks_choices && self.with(peer).is_none_or(|entry| entry.choice.is_none()) && {
            let admissions = authority.admissions(Scope::Community, peer);
            admissions.iter().map(|it| it.at()).min().unwrap_or(0) <= self.lacked_until
        }
    }

    pub fn insert(&mut self, pair: Pair, activity: Activity) -> ChannelId {
        let (channel, address) = (pair.channel(), pair.address());
        self.by_address.insert(address, channel);
        self.by_peer.insert(pair.peer(), channel);
        self.by_voucher_address.insert(Voucher::address(&pair), channel);
        let (choice, before_block, past, vouchers) = Default::default();
        self.entries.insert(
            channel,
            Entry { pair, channel, address, activity, choice, before_block, past, vouchers },
        );
        channel
    }

    pub fn remove(&mut self, channel: ChannelId) -> Option<MemberKey> {
        let Entry { pair, address, .. } = self.entries.remove(&channel)?;
        self.by_address.remove(&address);
        self.by_voucher_address.remove(&Voucher::address(&pair));
        self.by_peer.remove(&pair.peer());
        Some(pair.peer())
    }

    /// Those to listen to. A closed one is among them, so that the other's next post brings it back.
    pub fn worth_hearing(&self, authority: &Authority, now_ms: u64) -> BTreeSet<ChannelId> {
        let mut wanted = Vec::from_iter(self.iter().filter(|entry| match entry.state() {
            ConversationState::Open => true,
            ConversationState::Blocked => false,
            // What the other said just before leaving may be yet to come.
            _ if authority.is_banned(entry.pair.peer()) => false,
            ConversationState::Request => true,
            ConversationState::Closed => entry.choice.is_some() && self.takes_requests(),
        }));
        wanted.sort_by_key(|entry| Reverse(entry.used_ms()));
        // The other sends no note while a conversation is in use, so nothing else would wake it.
        let since_ms = now_ms.saturating_sub(2 * NOTE_AGAIN_MS);
        let in_use = wanted.iter().filter(|entry| entry.used_ms() > since_ms);
        let count = in_use.count().clamp(CONVERSATIONS_HEARD, CONVERSATIONS_IN_USE);
        wanted.iter().take(count).map(|entry| entry.channel).collect()
    }
}

/// For `direct/` alone.
pub fn edit(fold: &mut Fold) -> &mut Conversations {
    Arc::make_mut(fold.conversations.edit(super::OWNER))
}

impl View {
    fn describe_conversation(&self, entry: &Entry) -> Conversation {
        let has_ended = entry.has_ended(self.authority());
        let is_unverified = self.is_withheld(entry) && self.may_precede_its_bar(entry);
        let state = match entry.state() {
            _ if is_unverified => ConversationState::Request,
            ConversationState::Request if entry.is_taken_back(self.authority()) => {
                ConversationState::Closed
            }
            state => state,
        };
        let (channel, peer, used_ms) = (entry.channel, entry.pair.peer(), entry.used_ms());
        Conversation { channel, peer, state, has_ended, is_unverified, used_ms }
    }

    /// Whether it would be a request, but for a lockdown or its sender's timeout.
    fn is_withheld(&self, entry: &Entry) -> bool {
        self.is_deferred_request(entry)
            && !self.conversations.may_be_blocked(self.authority(), entry.pair.peer())
    }

    fn is_deferred_request(&self, entry: &Entry) -> bool {
        entry.activity.is_deferred
            && entry.state() == ConversationState::Closed
            && !entry.has_ended(self.authority())
            && self.takes_requests()
    }

    /// Whether its note is dated before its sender can have known of that.
    fn may_precede_its_bar(&self, entry: &Entry) -> bool {
        let (authority, at) = (self.authority(), entry.activity.heard_ms / 1000);
        let mut bars =
            rules::restrictions_on(authority, entry.pair.peer(), ChannelId([0; _]), Act::React);
        entry.choice.is_none()
            && filters::waits_to_write(authority, entry.pair.peer(), self.me()) <= at
            && bars
                .all(|bar| !bar.period.contains(&at) || rules::may_precede(authority, bar.edit, at))
    }

    /// The member's direct conversations, the last used first.
    pub fn conversations(&self) -> Vec<Conversation> {
        let all = self.conversations.iter().map(|entry| self.describe_conversation(entry));
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|conversation| Reverse(conversation.used_ms));
        all
    }

    /// The conversations that a search covers: all but the requests that are not shown, and those in which such a one may wait.
    pub fn searched_conversations(&self) -> impl Iterator<Item = ChannelId> {
        let is_searched = |entry: &&Entry| {
            self.describe_conversation(entry).state != ConversationState::Closed
                || entry.choice.is_some() && self.takes_requests()
        };
        self.conversations.iter().filter(is_searched).map(|entry| entry.channel)
    }

    /// `None` for a channel.
    pub fn conversation(&self, channel: ChannelId) -> Option<Conversation> {
        self.conversations.get(channel).map(|entry| self.describe_conversation(entry))
    }

    pub fn conversation_with(&self, peer: MemberKey) -> Option<Conversation> {
        self.conversations.with(peer).map(|entry| self.describe_conversation(entry))
    }

    pub fn takes_requests(&self) -> bool {
        self.conversations.takes_requests()
    }

    /// Whether conversations and blocks from before a change or a wipe of the relays may be on the member's other devices alone.
    pub fn may_lack_conversations(&self) -> bool {
        self.conversations.lacks_choices
    }

    /// Whether some request is not shown until its sender's timeout, or a lockdown, is over.
    pub fn withholds_requests(&self) -> bool {
        self.conversations.iter().any(|it| self.is_withheld(it) && !self.may_precede_its_bar(it))
    }

    /// How many requests are not shown because the choices that this device lacks may block their senders.
    pub fn held_requests(&self) -> usize {
        let deferred = self.conversations.iter().filter(|it| self.is_deferred_request(it));
        deferred.filter(|it| !self.is_withheld(it)).count()
    }

    /// Whether there are more requests than are listed. They come once some of those have been answered.
    pub fn has_more_requests(&self) -> bool {
        self.conversations.dropped_from.is_some() && self.takes_requests()
    }

    /// Whether an account is among those who read and write in a channel or a conversation now.
    pub fn is_in(&self, channel: ChannelId, key: MemberKey) -> bool {
        let is_party = |entry: &Entry| [self.me(), entry.pair.peer()].contains(&key);
        self.authority().is_member(self.conversations.scope_of(channel), key)
            && self.conversations.get(channel).is_none_or(is_party)
    }
}
