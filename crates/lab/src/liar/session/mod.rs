//! One client's connection through a liar.

mod answer;
mod records;
mod volunteer;

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_client::Frame;
use folkmoot_feeds::{Address, Key, NostrId};
use folkmoot_protocol::ids::MemberKey;

use super::frames::{self, Request};
use super::lie::mix;
use super::{Liar, Lie, Trick};

const SECOND: Duration = Duration::from_secs(1);

/// Held records that are due together share a message, until it has this size.
const MESSAGE_BYTES: usize = 16 * 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum To {
    Client,
    Relay,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Sort {
    #[default]
    Nip01,
    Feed,
    List,
    Fetch,
}

/// A NIP-01 subscription, a feed, or an unanswered request.
#[derive(Debug, Default)]
struct Subscription {
    sort: Sort,
    /// Its stored events have all come. A feed that resumes is live once it has first reached an offset.
    live: bool,
    wants_ids: bool,
    /// Sorted.
    addresses: Vec<Address>,
    /// The write key that a feed leaves out of its envelopes.
    write_key: Option<Key>,
    /// What the client really asked, while the relay has been asked for less.
    narrowed: Option<Request>,
    /// The relay's next `EOSE` or `END` must not reach the client.
    hide_end: bool,
    /// None of its events goes out before this.
    starts_at: Duration,
    /// When the last of its events goes out, apart from those that are delayed on purpose.
    ends_at: Duration,
}

/// Frames that the `handle` methods let pass go on untouched, after any that [`Session::poll_frame`] has ready.
#[derive(Debug)]
pub struct Session {
    member: Option<MemberKey>,
    salt: u64,
    /// The liar's lies that are aimed at this member.
    lies: Vec<usize>,
    reads_answers: bool,
    subscriptions: BTreeMap<u64, Subscription>,
    /// By release time, then in order of arrival.
    held: BTreeMap<(Duration, u64), (To, Frame)>,
    held_count: u64,
    /// How many choices have been made that no event's id decides.
    draws: u64,
    dripping_until: Duration,
    next_tick: Option<Duration>,
}

impl Session {
    /// `salt` should differ between connections.
    pub fn new(liar: &Liar, now: Duration, member: Option<MemberKey>, salt: u64) -> Self {
        let lies: Vec<_> =
            (0..liar.lies.len()).filter(|&i| liar.lies[i].concerns(member)).collect();
        let ticks = lies.iter().any(|&i| liar.lies[i].ticks());
        Self {
            reads_answers: lies.iter().any(|&i| liar.lies[i].touches_answers()),
            next_tick: ticks.then(|| now + Duration::from_millis(mix(salt) % 1000)),
            subscriptions: BTreeMap::new(),
            held: BTreeMap::new(),
            held_count: 0,
            draws: 0,
            dripping_until: Duration::ZERO,
            member,
            salt,
            lies,
        }
    }

    /// If false, every frame from the relay passes, and need not be shown to the session.
    pub fn reads_answers(&self) -> bool {
        self.reads_answers
    }

    /// Until then the driver must leave both ends alone: no frames, no pongs, no handshake.
    pub fn silent_until(&self, liar: &mut Liar, now: Duration) -> Option<Duration> {
        let (index, lie) = active(&self.lies, &liar.lies, now)
            .find(|(_, lie)| matches!(lie.trick, Trick::BlackHole))?;
        liar.fired[index] += 1;
        Some(lie.during.end)
    }

    /// Whether the relay should be left to queue its own frames, as it would behind a slow link.
    pub fn is_backed_up(&self, now: Duration) -> bool {
        self.dripping_until > now + SECOND
    }

    /// Says whether the frame passes.
    pub fn handle_client_text(&mut self, liar: &mut Liar, now: Duration, frame: &str) -> bool {
        if let Some(json) = frames::published(frame) {
            return frames::event_id(json).is_none_or(|id| self.publish(liar, now, id, json));
        }
        if !self.reads_answers {
            return true;
        }
        if let Some(subscription) = frames::closed_subscription(frame) {
            self.subscriptions.remove(&subscription);
        }
        Request::parse(frame).is_none_or(|request| self.subscribe(liar, now, request))
    }

    fn publish(&mut self, liar: &mut Liar, now: Duration, id: NostrId, json: &str) -> bool {
        if liar.keeps_events() {
            liar.remember(json);
        }
        let mut acknowledge = false;
        let mut keep = true;
        for (index, lie) in
            liar.lies.iter().enumerate().filter(|(_, lie)| lie.during.contains(&now))
        {
            let drop = match &lie.trick {
                Trick::Discard { share } if lie.concerns(self.member) => {
                    acknowledge = true;
                    lie.picks(id.short(), *share)
                }
                Trick::Censor { authors } => {
                    let theirs = self.member.is_some_and(|member| authors.contains(&member))
                        || liar.written_by(authors, json);
                    if theirs && lie.toward.is_some() && liar.marked.insert(id.short()) {
                        liar.fresh_marks.push(id.short());
                    }
                    theirs && lie.toward.is_none()
                }
                // What another liar passes on comes from no member, and is not passed on again.
                Trick::PassOn if self.member.is_some() && lie.concerns(self.member) => {
                    liar.passed_on.push(format!("[\"EVENT\",{json}]").into());
                    liar.fired[index] += 1;
                    false
                }
                _ => false,
            };
            liar.fired[index] += u64::from(drop);
            keep &= !drop;
        }
        if acknowledge || !keep {
            let frame = frames::accepted(id);
            if self.handle_relay_text(liar, now, &frame) {
                self.hold(now, To::Client, Frame::Text(frame.into()));
            }
        }
        keep
    }

    fn subscribe(&mut self, liar: &mut Liar, now: Duration, request: Request) -> bool {
        let mut subscription =
            Subscription { addresses: request.addresses(), ..Subscription::default() };
        let mut narrower = None;
        for (index, lie) in active(&self.lies, &liar.lies, now) {
            if let Trick::OldView { newest } = lie.trick {
                narrower = Some(narrower.unwrap_or(request.clone()).capped("until", newest));
                liar.fired[index] += 1;
            }
        }
        let name = request.subscription;
        subscription.narrowed = narrower.is_some().then_some(request);
        self.subscriptions.insert(name, subscription);
        narrower.map(|narrower| self.hold(now, To::Relay, narrower.frame())).is_none()
    }

    fn hold(&mut self, release: Duration, to: To, frame: Frame) {
        self.held_count += 1;
        self.held.insert((release, self.held_count), (to, frame));
    }

    pub fn poll_frame(&mut self, liar: &mut Liar, now: Duration) -> Option<(To, Frame)> {
        if self.next_tick.is_some_and(|tick| tick <= now) {
            self.next_tick = Some(now + SECOND);
            self.volunteer(liar, now);
            self.thaw(liar, now);
        }
        let (to, mut frame) =
            self.held.first_entry().filter(|first| first.key().0 <= now)?.remove();
        while let Frame::Binary(message) = &mut frame
            && message.len() < MESSAGE_BYTES
            && let Some(next) = self.held.first_entry().filter(|next| next.key().0 <= now)
            && let (next_to, Frame::Binary(record)) = next.get()
            && *next_to == to
        {
            message.extend_from_slice(record);
            next.remove();
        }
        Some((to, frame))
    }

    /// When [`Self::poll_frame`] will next have something.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.held.keys().next().map(|&(release, _)| release).into_iter().chain(self.next_tick).min()
    }

    /// Once an old view ends, new events flow again. Those from in between are never offered.
    fn thaw(&mut self, liar: &Liar, now: Duration) {
        if active(&self.lies, &liar.lies, now)
            .any(|(_, lie)| matches!(lie.trick, Trick::OldView { .. }))
        {
            return;
        }
        let mut asks = Vec::new();
        for subscription in self.subscriptions.values_mut() {
            if let Some(request) = subscription.narrowed.take() {
                subscription.hide_end = subscription.live;
                asks.push(if subscription.live { request.capped("limit", 0) } else { request });
            }
        }
        asks.into_iter().for_each(|ask| self.hold(now, To::Relay, ask.frame()));
    }
}

fn active<'a>(
    aimed: &'a [usize],
    lies: &'a [Lie],
    now: Duration,
) -> impl Iterator<Item = (usize, &'a Lie)> {
    aimed
        .iter()
        .map(|&index| (index, &lies[index]))
        .filter(move |(_, lie)| lie.during.contains(&now))
}
