//! Random envelopes, feeds, lists, fetches and restarts, against a model that is only a vector.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use folkmoot_feeds::{
    Envelope, Filter, Form, Key, Position, Priority, Range, Reply, Request, Start, WriteKey,
};
use folkmoot_relay::Limits;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Fixture;
use crate::client::{Client, now};
use crate::feed_client::{Draft, Got, Reader, address, json, keys};

/// Dates are either recent, or so old that the envelope counts as refilled however slowly the test runs.
const AGES: [u64; 6] = [0, 0, 0, 1, 1_000, 1_001];

const AMPLE_MEMORY: usize = 10_000_000;

fn some(rng: &mut StdRng, counts: &[usize], below: u8) -> Vec<u8> {
    (0..*counts.choose(rng).unwrap()).map(|_| rng.random_range(0..below)).collect()
}

fn random_filter(rng: &mut StdRng) -> Filter {
    let key = |seed| Key::from(&keys(seed));
    let date = |rng: &mut StdRng| rng.random_bool(0.2).then(|| now() - AGES.choose(rng).unwrap());
    // Nothing is ever written at the closing address, or not 15 s ago. Another test waits for that.
    let how = if rng.random() { WriteKey::Open } else { WriteKey::ClosedBy(address(99)) };
    Filter {
        addresses: some(rng, &[1, 2, 4], 5).into_iter().map(address).collect(),
        authors: some(rng, &[0, 0, 1, 3], 3).into_iter().map(key).collect(),
        write_keys: some(rng, &[0, 0, 1, 2, 12], 7).into_iter().map(|k| (key(k), how)).collect(),
        since: date(rng).unwrap_or(0),
        until: date(rng),
    }
}

fn random_form(rng: &mut StdRng) -> Form {
    Form { whole_below: *[0, 20, 21, u32::MAX].choose(rng).unwrap(), signatures: rng.random() }
}

fn in_form(envelope: &Envelope, form: Form) -> Got {
    if envelope.content.len() >= form.whole_below as usize {
        return Got::Id(envelope.id().short());
    }
    let signature = envelope.signature.filter(|_| form.signatures);
    Got::Whole(Box::new(Envelope { signature, ..envelope.clone() }))
}

struct ModelFeed {
    filter: Filter,
    form: Form,
    priority: Priority,
    offset: u64,
    /// Nothing has shown yet that the relay has read this feed.
    is_new: bool,
}

impl ModelFeed {
    fn sends(&self, envelope: &Envelope) -> Got {
        let mut got = match envelope {
            Envelope { ephemeral: true, .. } => Got::Whole(Box::new(envelope.clone())),
            _ if envelope.created_at + 500 < now() => Got::Id(envelope.id().short()),
            _ => in_form(envelope, self.form),
        };
        if let (Got::Whole(envelope), Some(_)) = (&mut got, self.filter.only_write_key()) {
            envelope.write.as_mut().unwrap().key = None;
        }
        got
    }
}

struct World {
    rng: StdRng,
    limits: Limits,
    fixture: Fixture,
    publisher: Client,
    reader: Reader,
    /// By offset.
    log: Vec<Envelope>,
    feeds: BTreeMap<u32, ModelFeed>,
    positions: Vec<Position>,
    restarted_at: usize,
}

impl World {
    fn matches(
        &self,
        filter: &Filter,
        from: u64,
        to: u64,
    ) -> impl DoubleEndedIterator<Item = &Envelope> {
        let within = &self.log[..self.log.len().min(to as usize)];
        within
            .iter()
            .skip(from as usize)
            .filter(|each| filter.matches(each))
            .collect::<Vec<_>>()
            .into_iter()
    }

    fn publish(&mut self) {
        let rng = &mut self.rng;
        if let Some(again) =
            self.log.choose(rng).filter(|old| !old.ephemeral && rng.random_bool(0.1))
        {
            assert!(self.publisher.publish(&json(again)).unwrap().starts_with("duplicate:"));
            return;
        }
        let draft = Draft {
            addresses: some(rng, &[0, 1, 1, 1, 2, 3], 5),
            author: rng.random_range(0..3),
            write_key: some(rng, &[0, 1, 1], 3).pop(),
            created_at: now() - AGES.choose(rng).unwrap(),
            bytes: *[19, 20, 21, 200, 9_000].choose(rng).unwrap(),
            ephemeral: rng.random_bool(0.1),
        };
        let envelope = draft.sign();
        assert_eq!(self.publisher.publish(&json(&envelope)), Ok(String::new()));
        self.log.push(envelope);
    }

    /// A feed must give every match up to `offset`, but for ephemeral ones that had left memory before it was first read.
    fn check(&self, model: &ModelFeed, offset: u64, got: &[Got]) {
        let mut expected: Vec<_> = self.matches(&model.filter, model.offset, offset).collect();
        expected.retain(|each| !each.ephemeral || model.priority != Priority::Control);
        let (lost, expected) = expected.split_at(expected.len().saturating_sub(got.len()));
        assert_eq!(got, expected.iter().map(|each| model.sends(each)).collect::<Vec<_>>());
        let forgets = self.limits.feed_memory_bytes < AMPLE_MEMORY;
        let may_be_gone = &self.log[..if forgets { self.log.len() } else { self.restarted_at }];
        assert!(
            lost.iter().all(|each| model.is_new && each.ephemeral && may_be_gone.contains(each))
        );
    }

    fn advance(&mut self, feed: u32, offset: u64) {
        let model = self.feeds.get_mut(&feed).unwrap();
        (model.offset, model.is_new) = (offset, false);
    }

    /// Checks the next record against the model of its feed, and returns it.
    fn follow(&mut self) -> Reply {
        let reply = self.reader.next();
        match reply {
            Reply::Reached { feed, offset } => {
                let (got, model) = (self.reader.take(feed), &self.feeds[&feed]);
                self.check(model, offset, &got);
                self.advance(feed, offset);
                self.positions.push(self.reader.positions[&feed]);
            }
            Reply::Skipped { feed, offset } => {
                assert_eq!(self.reader.take(feed), [Got::Skipped(offset)]);
                self.advance(feed, offset);
            }
            Reply::Refused { .. } => panic!("{reply:?}"),
            _ => {}
        }
        reply
    }

    fn sync(&mut self) {
        self.reader.send(&[Request::Sync { request: 99, priority: Priority::Refill }]);
        while self.follow() != (Reply::Synced { request: 99, offset: self.log.len() as u64 }) {}
        for feed in self.feeds.keys().copied().collect::<Vec<_>>() {
            self.check(&self.feeds[&feed], u64::MAX, &[]);
            self.advance(feed, self.log.len() as u64);
        }
    }

    fn open(&mut self) {
        let rng = &mut self.rng;
        let (feed, filter, form) = (rng.random_range(0..4), random_filter(rng), random_form(rng));
        let known = self.positions.choose(rng).map_or(Start::Beginning, |&known| Start::At(known));
        let start = *[Start::Beginning, Start::Continue, known].choose(rng).unwrap();
        let priority = *Priority::ALL.choose(rng).unwrap();
        let interval_ms = *[0, 10, 10_000].choose(rng).unwrap();
        let request =
            Request::Open { feed, priority, form, interval_ms, start, filter: filter.clone() };
        self.reader.send(&[request]);
        while !matches!(self.follow(), Reply::Opened { .. }) {}

        let offset = self.reader.positions[&feed].offset;
        match (start, self.feeds.get(&feed)) {
            (Start::Beginning, _) => assert_eq!(offset, 0),
            (Start::At(position), _) => assert_eq!(offset, position.offset),
            (Start::Continue, None) => assert_eq!(offset, self.log.len() as u64),
            (Start::Continue, Some(old)) => {
                assert!(offset >= old.offset);
                self.check(old, offset, &[]);
            }
        }
        self.feeds.insert(feed, ModelFeed { filter, form, priority, offset, is_new: true });
    }

    fn close(&mut self) {
        self.sync();
        let feed = self.rng.random_range(0..4);
        self.reader.send(&[Request::Close { feed }]);
        self.feeds.remove(&feed);
        self.sync();
    }

    fn list(&mut self) {
        let rng = &mut self.rng;
        let (filter, form, limit) = (random_filter(rng), random_form(rng), rng.random_range(1..12));
        let [from, to] =
            [2, 1].map(|part| rng.random_range(0..=(self.log.len() as u64 + 9) / part));
        let range =
            if rng.random() { Range::Offsets { from, to } } else { Range::Dates { after: None } };
        let mut expected: Vec<_> = match range {
            Range::Offsets { from, to } => self.matches(&filter, from, to).rev().collect(),
            _ => self.matches(&filter, 0, u64::MAX).collect(),
        };
        expected.retain(|envelope| !envelope.ephemeral);
        if let Range::Dates { .. } = range {
            expected.sort_by_key(|envelope| (Reverse(envelope.created_at), envelope.id()));
        }
        let expected: Vec<_> = expected.into_iter().map(|each| in_form(each, form)).collect();
        let pages = self.fixture.reader().pages(form, limit, range, &filter);
        assert_eq!(pages.concat(), expected);
        assert_eq!(pages.len(), expected.len().div_ceil(limit as usize).max(1));
    }

    fn fetch(&mut self) {
        let form = Form { whole_below: u32::MAX, signatures: self.rng.random() };
        let wanted: Vec<_> = self.log.choose_multiple(&mut self.rng, 12).collect();
        let unknown = Draft::at(0).sign();
        let ids = [&unknown].into_iter().chain(wanted.clone()).map(|each| each.id().short());
        let stored = wanted.into_iter().filter(|each| !each.ephemeral);
        let expected: Vec<_> = stored.map(|each| in_form(each, form)).collect();
        assert_eq!(self.fixture.reader().fetch(ids.collect(), form.signatures), expected);
    }

    fn restart(self) -> Self {
        let Self { rng, limits, fixture, log, positions, publisher, reader, .. } = self;
        drop((publisher, reader));
        Self {
            restarted_at: log.len(),
            log,
            positions,
            ..Self::new(rng, Fixture::open(fixture.stop(), limits.clone()), limits)
        }
    }

    fn new(rng: StdRng, fixture: Fixture, limits: Limits) -> Self {
        let (publisher, reader) = (fixture.connect(), fixture.reader());
        let (log, feeds, positions) = Default::default();
        Self { rng, limits, fixture, publisher, reader, log, feeds, positions, restarted_at: 0 }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn feeds_lists_and_fetches_agree_with_a_naive_model(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let feed_memory_bytes = *[0, 20_000, 100_000, AMPLE_MEMORY].choose(&mut rng).unwrap();
        let limits = Limits { feed_memory_bytes, ..Limits::UNTHROTTLED };
        let mut world = World::new(rng, Fixture::with(limits.clone()), limits);
        for _ in 0..400 {
            match world.rng.random_range(0..200) {
                0 => world = world.restart(),
                1..5 => world.close(),
                5..15 => world.fetch(),
                15..30 => world.sync(),
                30..55 => world.open(),
                55..85 => world.list(),
                _ => world.publish(),
            }
        }
        world.sync();
    }
}
