//! What a liar does to the records of the feeds extension, both ways.

use std::time::Duration;

use folkmoot_client::Frame;
use folkmoot_feeds::{
    Envelope, Filter, Form, Reply, Request, ShortId, Start, decode, decode_copies, encode_copy,
};

use super::answer::{Answer, Fate, Whole};
use super::{Session, Sort, Subscription, To, active};
use crate::liar::lie::mix;
use crate::liar::{Liar, Trick, forge};

struct Record<'a> {
    number: u32,
    envelope: &'a Envelope,
}

impl Whole for Record<'_> {
    fn created_at(&self) -> Option<u64> {
        Some(self.envelope.created_at)
    }

    fn damaged(&self, way: f64) -> Option<Frame> {
        let envelope = forge::damaged(self.envelope, way);
        Some(forge::message(&Reply::Event { number: self.number, envelope }))
    }

    fn announcement(&self, id: ShortId) -> Option<Frame> {
        Some(forge::message(&Reply::Ids { number: self.number, ids: vec![id] }))
    }
}

impl Subscription {
    fn reading(sort: Sort, form: Form, filter: &Filter) -> Self {
        Self {
            sort,
            wants_ids: form.whole_below == 0,
            addresses: filter.addresses.iter().copied().collect(),
            write_key: filter.only_write_key(),
            ..Self::default()
        }
    }
}

impl Session {
    /// Says whether the message passes.
    pub fn handle_client_binary(&mut self, liar: &mut Liar, now: Duration, message: &[u8]) -> bool {
        if let Some(copies) = decode_copies(message) {
            return liar.lies.is_empty() || self.copies(liar, now, copies.map_while(Result::ok));
        } else if !self.reads_answers {
            return true;
        }
        let Ok(mut requests) = decode(message).collect::<Result<Vec<Request>, _>>() else {
            return true;
        };
        let mut changed = false;
        for request in &mut requests {
            self.note(liar, now, request);
            changed |= self.alter(liar, now, request);
        }
        if changed {
            requests.iter().for_each(|request| self.hold(now, To::Relay, forge::message(request)));
        }
        !changed
    }

    /// Each is treated as if it had come in a frame of its own. Says whether all of them pass.
    fn copies(
        &mut self,
        liar: &mut Liar,
        now: Duration,
        copies: impl Iterator<Item = Envelope>,
    ) -> bool {
        let (mut kept, mut passes) = (Vec::new(), true);
        for envelope in copies {
            let frame = format!("[\"EVENT\",{}]", envelope.to_json().unwrap_or_default());
            match self.handle_client_text(liar, now, &frame) {
                true => encode_copy(&envelope, &mut kept),
                false => passes = false,
            }
        }
        if !passes && !kept.is_empty() {
            self.hold(now, To::Relay, Frame::Binary(kept));
        }
        passes
    }

    /// Remembers what a number stands for.
    fn note(&mut self, liar: &mut Liar, now: Duration, request: &Request) {
        let (number, subscription) = match request {
            Request::Open { feed, form, start, filter, .. } => {
                // What is still held of the feed that it replaces must go out before the new one opens.
                let replaced = self.subscriptions.remove(&u64::from(*feed)).unwrap_or_default();
                let (starts_at, ends_at) = (replaced.starts_at, replaced.ends_at);
                let live = *start == Start::Continue;
                (
                    feed,
                    Subscription {
                        live,
                        starts_at,
                        ends_at,
                        ..Subscription::reading(Sort::Feed, *form, filter)
                    },
                )
            }
            Request::List { request, form, filter, .. } => {
                (request, Subscription::reading(Sort::List, *form, filter))
            }
            Request::Fetch { request, ids, .. } => {
                let mut fetch = Subscription { sort: Sort::Fetch, ..Subscription::default() };
                for (index, lie) in active(&self.lies, &liar.lies, now) {
                    match lie.trick {
                        Trick::Withhold { share, .. }
                            if ids.iter().any(|&id| lie.picks(id, share)) =>
                        {
                            fetch.hide_end = true
                        }
                        Trick::Stall { wait } => {
                            (fetch.starts_at, fetch.ends_at) = (now + wait, now + wait)
                        }
                        _ => continue,
                    }
                    liar.fired[index] += 1;
                }
                (request, fetch)
            }
            Request::Close { feed } => {
                self.subscriptions.remove(&u64::from(*feed));
                return;
            }
            Request::Sync { .. }
            | Request::Alert { .. }
            | Request::Authors { .. }
            | Request::Define { .. }
            | Request::Defer { .. } => return,
        };
        self.subscriptions.insert((*number).into(), subscription);
    }

    /// Changes what the real relay is asked, and says whether it did.
    fn alter(&self, liar: &mut Liar, now: Duration, request: &mut Request) -> bool {
        let mut changed = false;
        for (index, lie) in active(&self.lies, &liar.lies, now) {
            match (&lie.trick, &mut *request) {
                (&Trick::OldView { newest }, Request::List { filter, .. }) => {
                    filter.until = Some(filter.until.map_or(newest, |until| until.min(newest)));
                }
                // Honest relays gather their ids for a while, so this one is the first to announce.
                (Trick::Stall { .. }, Request::Open { interval_ms, .. }) => *interval_ms = 0,
                _ => continue,
            }
            liar.fired[index] += 1;
            changed = true;
        }
        changed
    }

    /// Says whether the message passes.
    pub fn handle_relay_binary(&mut self, liar: &mut Liar, now: Duration, message: &[u8]) -> bool {
        if !self.reads_answers {
            return true;
        }
        let Ok(replies) = decode(message).collect::<Result<Vec<Reply>, _>>() else { return true };
        let answers: Vec<Answer> =
            replies.iter().map(|reply| self.record(liar, now, reply)).collect();
        let passes = answers.iter().all(Answer::is_untouched);
        if !passes {
            for (answer, reply) in answers.into_iter().zip(&replies) {
                self.queue(answer, || forge::message(reply));
            }
        }
        passes
    }

    fn record(&mut self, liar: &mut Liar, now: Duration, reply: &Reply) -> Answer {
        let (mut answer, original) = (Answer::new(now), || forge::message(reply));
        match *reply {
            Reply::Event { number, ref envelope } => {
                let id = self.id_of(number, envelope);
                self.event(liar, &mut answer, number.into(), id, &Record { number, envelope });
            }
            Reply::Ids { number, ref ids } => self.ids(liar, &mut answer, number, ids),
            Reply::Opened { feed, .. } => {
                if let Some(feed) = self.subscriptions.get_mut(&feed.into()) {
                    answer.release = now.max(feed.ends_at);
                    feed.starts_at = answer.release;
                }
            }
            Reply::Reached { feed, .. } | Reply::Skipped { feed, .. } => {
                self.end(&mut answer, feed.into())
            }
            Reply::End { request: number, .. } | Reply::Refused { number, .. } => {
                self.pad_list(liar, &mut answer, number);
                self.end(&mut answer, number.into());
                self.subscriptions.remove(&number.into());
            }
            Reply::Wanted { .. } | Reply::News { .. } => {}
            Reply::Synced { .. } => {
                let feeds = self.subscriptions.values().filter(|known| known.sort == Sort::Feed);
                answer.release = feeds.map(|feed| feed.ends_at).fold(now, Duration::max);
            }
        }
        // A repeat goes out at once, so it would overtake whatever the original waits for.
        if matches!(reply, Reply::End { .. } | Reply::Synced { .. }) && answer.is_untouched() {
            self.repeat(liar, &mut answer, original);
        }
        if answer.fate == Fate::Kept {
            self.misplace(liar, &mut answer, reply);
        }
        self.drip(liar, &mut answer, || original().size());
        answer
    }

    fn id_of(&self, number: u32, envelope: &Envelope) -> ShortId {
        if envelope.write.is_none_or(|proof| proof.key.is_some()) {
            return envelope.id().short();
        }
        let mut whole = envelope.clone();
        let key = self.subscriptions.get(&number.into()).and_then(|feed| feed.write_key);
        whole.write.iter_mut().for_each(|proof| proof.key = key);
        whole.id().short()
    }

    fn ids(&mut self, liar: &mut Liar, answer: &mut Answer, number: u32, all: &[ShortId]) {
        let mut ids = all.to_vec();
        ids.retain(|&id| !self.hides(liar, answer.now, number.into(), id, None));
        let Some(&first) = ids.first() else {
            answer.fate = Fate::Dropped;
            return;
        };
        if ids.len() < all.len() {
            answer.fate = Fate::Replaced(forge::message(&Reply::Ids { number, ids }));
        }
        self.shuffle(liar, answer, number.into(), first);
    }

    /// Adds invented ids to the end of a page.
    fn pad_list(&mut self, liar: &mut Liar, answer: &mut Answer, number: u32) {
        if self.subscriptions.get(&number.into()).is_none_or(|known| known.sort != Sort::List) {
            return;
        }
        for (index, lie) in active(&self.lies, &liar.lies, answer.now) {
            if let Trick::Invent { per_s } = lie.trick {
                let ids =
                    forge::invented_ids(mix(self.salt) ^ mix(number.into()), per_s.ceil() as u64);
                answer.before.push(forge::message(&Reply::Ids { number, ids }));
                liar.fired[index] += 1;
            }
        }
    }

    /// Tells the lies about positions and incarnations.
    fn misplace(&mut self, liar: &mut Liar, answer: &mut Answer, reply: &Reply) {
        for (index, lie) in active(&self.lies, &liar.lies, answer.now) {
            self.draws += 1;
            let seed = mix(mix(self.salt ^ lie.salt) ^ self.draws);
            let forged = match (&lie.trick, reply) {
                (&Trick::FalsePositions { share }, _)
                    if (seed as f64) < share * u64::MAX as f64 =>
                {
                    forge::with_false_offset(reply, mix(seed))
                }
                (Trick::FalseIncarnations, &Reply::Opened { feed, position }) => {
                    Some(forge::false_opening(feed, position.offset, seed))
                }
                _ => None,
            };
            if let Some(forged) = forged {
                answer.fate = Fate::Replaced(forge::message(&forged));
                liar.fired[index] += 1;
            }
        }
    }
}
