//! What one relay is put through. Keys and addresses are used once, so it learns nothing of the member or the community.
//! Only one that takes passes is shown the owner's key, since strangers may have used up its room for everyone else.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_with;

use folkmoot_feeds::limits::MAX_ADDRESSES_WITH_WRITE_KEY;
use folkmoot_feeds::{Filter, NostrId, Pass, Priority, WriteKey};
use folkmoot_pool::{
    Allowance, Backlog, Class, Depth, LEAST_PAGE, Query, QueryId, RelaySet, Retrieval, Stream,
    StreamId,
};
use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::limits::MAX_PAYLOAD_BYTES;
use folkmoot_protocol::wire::{EPHEMERAL_KIND, Envelope, KIND, Tag, pad};
use futures_util::future::join_all;
use nostr::nips::nip09::EventDeletionRequest;
use nostr::{EventBuilder, Keys};

use super::RelayFault;
use super::line::Line;
use crate::driver::WebSockets;
use crate::host::{sleep, timeout};
use crate::limits::{
    RELAY_CHECK_CLEANUP, RELAY_CHECK_OF_LISTED, RELAY_CHECK_RETRY_PAUSE, RELAY_CHECK_STEP,
};

/// The streams of a steward in a community with eight ranks. With the requests beside them, they fit the common limit of 20.
const STREAMS: [(Class, usize); 5] = [
    (Class::Chat, 2),
    (Class::Rotations, 1),
    (Class::Keys, 1),
    (Class::Control, 8),
    (Class::Requests, 2),
];

/// With the subscriptions and their first pages, these make about the 60 requests of a member who starts and reads a channel.
const FURTHER_REQUESTS: usize = 24;
const PRIORITIES: [Priority; 4] =
    [Priority::Rotation, Priority::Control, Priority::Admission, Priority::History];

/// A page of a crowded second names this many values of one tag, and so does a member who follows that many channels.
const FILTER_VALUES: usize = 128;

const JUNK: Allowance = Allowance { bytes_per_second: 1 << 10, burst_bytes: 1 << 20 };
const DAY_S: u64 = 86_400;

pub struct Trial {
    url: String,
    line: Line,
    signer: SecretKey,
    /// Of all that the relay is given to store. No other relay is given anything there.
    address: Tag,
}

impl Trial {
    /// Connects, and leaves the envelope by which the relay is known under any other address.
    pub async fn begin(
        sockets: &WebSockets,
        url: &str,
        owner: Option<&SecretKey>,
    ) -> Result<Self, RelayFault> {
        let (line, signer) = (Line::open(sockets, url).await?, SecretKey::random(&mut rand::rng()));
        let mut trial = Self { url: url.into(), line, signer, address: new_address() };
        // A relay with feeds names its incarnation when one opens.
        trial.listen(StreamId(0), Class::Chat, new_address());
        let pass = owner.filter(|_| trial.line.takes_passes).map(|owner| {
            let pass = Pass { relay: url.into(), listing: None }.to_content();
            trial.offer(&Envelope::new(owner, EPHEMERAL_KIND, trial.unix_s(), &[], &pass))
        });
        let mark = trial.envelope(KIND, trial.address, 0, trial.unix_s());
        trial.publish(&[mark]).await.map_err(RelayFault::RefusesWrites)?;
        trial.line.accepted.retain(|&id| Some(id) != pass);
        Ok(trial)
    }

    pub async fn run(&mut self, founded: Option<u64>) -> Result<(), RelayFault> {
        self.store_a_page().await?;
        self.subscribe().await?;
        self.ask_many().await.map_err(RelayFault::RequestLimit)?;
        let days = founded.map_or(0, |date| self.unix_s().saturating_sub(date) / DAY_S);
        let Some(date) = founded.filter(|_| days > 0) else { return Ok(()) };
        let old = self.envelope(KIND, self.address, 0, date);
        self.publish(&[old]).await.map_err(|reason| RelayFault::AgeLimit { days, reason })
    }

    /// Asks the relay to forget the test messages (NIP-09). One that will not keeps a few events that nobody looks for.
    pub async fn end(self) {
        let key =
            nostr::SecretKey::from_slice(&self.signer.secret().0).expect("both are secp256k1 keys");
        let ids = self.line.accepted.iter().map(|id| nostr::EventId::from_byte_array(id.0));
        let deletion = EventBuilder::delete(EventDeletionRequest::new().ids(ids))
            .custom_created_at(self.unix_s().into())
            .sign_with_keys(&Keys::new(key))
            .expect("any key can sign a deletion");
        match timeout(RELAY_CHECK_CLEANUP, self.line.close_with(deletion)).await {
            Ok(Ok(())) => {}
            kept => tracing::debug!(self.url, ?kept, "the relay kept the test messages"),
        }
    }

    async fn store_a_page(&mut self) -> Result<(), RelayFault> {
        let (address, now) = (self.address, self.unix_s());
        // A relay with feeds says when it has more.
        let length = if self.line.pool.with_feeds().is_empty() { LEAST_PAGE } else { 0 };
        // It has one already, and the large one is to come.
        let page = Vec::from_iter((2..length).map(|_| self.envelope(KIND, address, 0, now)));
        self.publish(&page).await.map_err(RelayFault::RefusesWrites)?;
        let large = [self.envelope(KIND, address, MAX_PAYLOAD_BYTES, now)];
        let kilobytes = large[0].frame.len().div_ceil(1000);
        self.publish(&large).await.map_err(|reason| RelayFault::SizeLimit { kilobytes, reason })?;
        self.read_back().await.map_err(RelayFault::DoesNotServe)
    }

    /// A relay may acknowledge an event that it is still writing, so it is asked until a step's time is up.
    async fn read_back(&mut self) -> Result<(), String> {
        let mut filter = Filter { until: Some(self.unix_s()), ..self.filter(self.address) };
        filter
            .addresses
            .extend((1..FILTER_VALUES).map(|_| folkmoot_feeds::Address::from(new_address())));
        let last_try = self.line.now().elapsed + RELAY_CHECK_STEP;
        loop {
            let given = self.list(filter.clone()).await?;
            let page = &self.line.accepted;
            match page.intersection(&given).count() {
                count if count == page.len() => return Ok(()),
                count if self.line.now().elapsed >= last_try => {
                    return Err(format!("it gave {count} of {}", page.len()));
                }
                _ => sleep(RELAY_CHECK_RETRY_PAUSE).await,
            }
        }
    }

    /// Opens a member's streams, and sends something to the first and the last, since a relay may drop either in silence.
    async fn subscribe(&mut self) -> Result<(), RelayFault> {
        let classes = STREAMS.into_iter().flat_map(|(class, count)| vec![class; count]);
        let mut streams = Vec::from_iter(
            (0..).zip(classes).map(|(n, class)| (StreamId(n), class, new_address())),
        );
        streams[0].2 = self.address;
        streams.iter().for_each(|&(id, class, address)| self.listen(id, class, address));
        let (count, asked) = (streams.len(), self.line.now());
        self.line.pool.sync(asked);
        let are_open = |line: &Line| {
            !line.pool.synced_since(asked.elapsed).is_empty()
                && streams.iter().all(|&(id, ..)| !line.pool.caught_up(id).is_empty())
        };
        let opened = self.line.until(are_open).await;
        opened.map_err(|reason| RelayFault::SubscriptionLimit { count, reason })?;

        for (kind, (.., address)) in [(KIND, streams[0]), (EPHEMERAL_KIND, streams[count - 1])] {
            let id = self.offer(&self.envelope(kind, address, 0, self.unix_s()));
            let came = self.line.until(|line| line.delivered.contains(&id)).await;
            came.map_err(|reason| RelayFault::DoesNotForward { kind, reason })?;
            // It is to be deleted, though its `OK` may be yet to come.
            self.line.accepted.insert(id);
        }
        Ok(())
    }

    async fn ask_many(&mut self) -> Result<(), String> {
        let priorities = PRIORITIES.into_iter().cycle().take(FURTHER_REQUESTS);
        let queries =
            Vec::from_iter(priorities.map(|each| self.ask(self.filter(new_address()), each)));
        self.answers(&queries).await
    }

    async fn list(&mut self, filter: Filter) -> Result<BTreeSet<NostrId>, String> {
        self.line.delivered.clear();
        let query = self.ask(filter, Priority::History);
        self.answers(&[query]).await?;
        Ok(std::mem::take(&mut self.line.delivered))
    }

    fn ask(&mut self, filter: Filter, priority: Priority) -> QueryId {
        let (relays, depth) = (RelaySet::ALL, Depth::newest(FILTER_VALUES as u32));
        let query = Query { filter, priority, relays, depth, retrieval: Retrieval::Authentic };
        self.line.pool.query(query).expect("the filter is within the limits")
    }

    async fn answers(&mut self, queries: &[QueryId]) -> Result<(), String> {
        let statuses = |line: &Line| {
            Vec::from_iter(queries.iter().filter_map(|&id| line.pool.query_status(id)))
        };
        let has_failed = |line: &Line| statuses(line).iter().any(|each| !each.failed.is_empty());
        let is_answered = |line: &Line| statuses(line).iter().all(|each| !each.answered.is_empty());
        self.line.until(|line| has_failed(line) || is_answered(line)).await?;
        if has_failed(&self.line) {
            return Err(self.line.refusal().unwrap_or("its answer was not whole".into()));
        }
        queries.iter().for_each(|&id| self.line.pool.cancel(id));
        Ok(())
    }

    async fn publish(&mut self, envelopes: &[Envelope]) -> Result<(), String> {
        let ids = BTreeSet::from_iter(envelopes.iter().map(|envelope| self.offer(envelope)));
        self.line.until(|line| line.accepted.is_superset(&ids)).await
    }

    /// At any other priority, our own streams would not deliver it.
    fn offer(&mut self, envelope: &Envelope) -> NostrId {
        let offered = self.line.pool.publish(envelope.compact(), Priority::Refill, RelaySet::ALL);
        offered.expect("it is signed")
    }

    fn listen(&mut self, id: StreamId, class: Class, address: Tag) {
        // What is stored there has been read back once, which is enough.
        let since = [(address.into(), self.unix_s().saturating_add(1))].into();
        let backlog = Backlog { since, most: LEAST_PAGE as u32, ..Backlog::default() };
        let stream =
            Stream { filter: self.filter(address).into(), class, backlog, junk: JUNK, batch: None };
        self.line.pool.listen(id, stream).expect("the streams are within the limits");
    }

    fn filter(&self, address: Tag) -> Filter {
        let key = self.signer.public().into();
        let (authors, write_keys) = ([key].into(), [(key, WriteKey::Open)].into());
        Filter { authors, write_keys, ..Filter::at([address.into()]) }
    }

    /// The ephemeral one has as many tags as any of a member's. The others may stay on the relay, so they are kept small.
    fn envelope(&self, kind: u16, address: Tag, bytes: usize, date: u64) -> Envelope {
        let rng = &mut rand::rng();
        let content = Secret::random(rng).seal(&pad(vec![0; bytes]), &[], rng);
        let count = if kind == EPHEMERAL_KIND { MAX_ADDRESSES_WITH_WRITE_KEY } else { 1 };
        let addresses = [address].into_iter().chain(repeat_with(new_address));
        let addresses = Vec::from_iter(addresses.take(count));
        Envelope::under(Some(&self.signer), &self.signer, kind, date, &addresses, &content)
    }

    fn unix_s(&self) -> u64 {
        self.line.now().unix_ms / 1000
    }
}

/// For each address that leads to the same relay as an earlier one, gives that one.
///
/// Two are the same if each has what only the other was given. So a relay that mirrors another is not, and no relay can pass
/// for another by its own word. Two of ours are not if they name different incarnations.
pub async fn twins(trials: &mut [Trial]) -> BTreeMap<String, String> {
    let marks = Filter::at(trials.iter().map(|trial| trial.address.into()));
    let ask = async |trial: &mut Trial| {
        let listed = timeout(RELAY_CHECK_OF_LISTED, trial.list(marks.clone())).await;
        listed.unwrap_or_else(|_| Err("no answer".into())).unwrap_or_else(|reason| {
            tracing::debug!(trial.url, reason, "cannot tell a relay from the others");
            BTreeSet::new()
        })
    };
    let held = join_all(trials.iter_mut().map(ask)).await;
    let has_mark = |holder: usize, of: usize| !held[holder].is_disjoint(&trials[of].line.accepted);
    let differ = |a: &Trial, b: &Trial| {
        a.line.incarnation.zip(b.line.incarnation).is_some_and(|(a, b)| a != b)
    };
    let twin = |later: usize| {
        let is_same = |&earlier: &usize| {
            has_mark(earlier, later)
                && has_mark(later, earlier)
                && !differ(&trials[earlier], &trials[later])
        };
        Some((trials[later].url.clone(), trials[(0..later).find(is_same)?].url.clone()))
    };
    (0..trials.len()).filter_map(twin).collect()
}

fn new_address() -> Tag {
    Tag(crypto::random(&mut rand::rng()))
}
