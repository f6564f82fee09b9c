//! The relay's starts, and the offsets that each gave out.

use folkmoot_feeds::{Incarnation, KEPT_OUTAGES, Position as FeedPosition};
use serde::{Deserialize, Serialize};

use super::envelopes::BUFFER_WEIGHT;
use super::traces::Traces;
use super::{Batch, Tables, decoded, encoded};
use crate::error::Error;
use crate::event::{Position, unix_now};
use crate::feeds::{Arrival, Compact};

/// Keys of the `marks` table.
const INCARNATIONS: &[u8] = b"i";
const NEXT_OFFSET: &[u8] = b"o";
const CREATED_AT: &[u8] = b"b";
const IS_RESTORED: &[u8] = b"r";
const DESCENT: &[u8] = b"l";
/// The positions of the envelopes in the last commit that had any, in order. A clean stop removes it.
const IN_DOUBT: &[u8] = b"p";
const OUTAGES: &[u8] = b"u";
/// The Unix second in which the store stopped serving. It is absent while it serves, and after a crash.
const STOPPED_AT: &[u8] = b"t";

/// A reader whose position is older than this many starts lists everything again.
const KEPT_INCARNATIONS: usize = 1_024;

/// How a store began to serve under its name.
#[derive(Debug, Clone, Copy)]
pub struct Birth {
    /// A Unix second.
    pub created_at: u64,
    /// It held events already, though not every one that a store before it may have acknowledged.
    pub is_restored: bool,
}

/// What a store that began on another's folder knows of that one, and of those before it. All are Unix seconds.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct Descent {
    /// It has all that they acknowledged up to then. They may never have served again, as when a folder is moved.
    pub served_until: Option<u64>,
    /// The same, where one is known to have served again.
    pub rolled_back_to: Option<u64>,
    /// When the oldest of them began empty.
    pub first_created_at: Option<u64>,
}

/// Each start of the relay with the offset at which it began, oldest first. The last is the present one.
#[derive(Debug)]
pub struct Incarnations(Vec<FeedPosition>);

impl Incarnations {
    /// For a process of a cluster, whose offsets outlast its own starts.
    pub fn only(start: FeedPosition) -> Self {
        Self(vec![start])
    }

    pub fn present(&self) -> FeedPosition {
        *self.0.last().expect("a relay begins an incarnation before it serves")
    }

    /// The offset below which a reader at `position` has been offered everything that the relay holds.
    pub fn resolve(&self, position: FeedPosition, head: u64) -> u64 {
        let known = self.0.iter().rposition(|each| each.incarnation == position.incarnation);
        let end = |index: usize| self.0.get(index + 1).map_or(head, |next| next.offset);
        known.map_or(0, |index| position.offset.min(end(index)))
    }
}

impl Tables {
    /// `None` for a store that an early release named.
    pub fn birth(&self) -> Result<Option<Birth>, Error> {
        let is_restored = self.marks.get(IS_RESTORED)?.map_or(Ok(false), |it| decoded(&it))?;
        let created_at = self.marks.get(CREATED_AT)?.map(|bytes| decoded(&bytes)).transpose()?;
        Ok(created_at.map(|created_at| Birth { created_at, is_restored }))
    }

    pub fn descent(&self) -> Result<Descent, Error> {
        self.marks.get(DESCENT)?.map_or(Ok(Descent::default()), |bytes| decoded(&bytes))
    }

    /// That of a new store on this folder.
    fn bequest(&self) -> Result<Descent, Error> {
        let (earlier, until) = (self.descent()?, self.served_until()?);
        let began_empty = self.birth()?.filter(|birth| !birth.is_restored);
        // A folder whose manifest was deleted, or that had lost its name before, does not claim to be whole.
        let had_name = self.manifest()?.had_name;
        let served_until = earlier.served_until.or(began_empty.and(until)).filter(|_| had_name);
        let first_created_at = began_empty.map(|it| it.created_at).or(earlier.first_created_at);
        Ok(Descent { served_until, first_created_at, ..earlier })
    }

    /// Has the next start take a new name, and say that it lacks whatever came after this store last served.
    pub fn note_rollback(&self) -> Result<(), Error> {
        self.forfeit_name()?;
        let (mut batch, earlier) = (self.batch(), self.descent()?);
        let rolled_back_to = earlier.rolled_back_to.or(self.served_until()?);
        batch.insert(&self.marks, DESCENT, encoded(&Descent { rolled_back_to, ..earlier }));
        self.commit(batch)
    }

    /// The last incarnation, whether or not the store may keep its name.
    pub fn last_run(&self) -> Result<Option<Incarnation>, Error> {
        Ok(self.incarnations()?.pop().map(|last| last.incarnation))
    }

    /// Whether the store has all that it had when it was at `position`.
    pub fn has_reached(&self, position: FeedPosition) -> Result<bool, Error> {
        let all = Incarnations(self.incarnations()?);
        let is_known = all.0.iter().any(|each| each.incarnation == position.incarnation);
        // After so many starts elsewhere it has been forgotten.
        Ok(match is_known {
            true => all.resolve(position, self.next_offset()?) == position.offset,
            false => all.0.len() == KEPT_INCARNATIONS && all.0[0].offset > position.offset,
        })
    }

    pub fn commits(&self) -> Result<u64, Error> {
        Ok(self.manifest()?.stamp().count)
    }

    /// For a folder that is known to be whole, though its files look copied. One that had lost its name does not get it back.
    pub fn keep_name(&self) -> Result<(), Error> {
        let mut manifest = self.manifest()?;
        let is_named = manifest.had_name;
        Ok(manifest.set_named(is_named)?)
    }

    /// The first and last Unix second of the latest times in which the store did not serve, oldest first.
    pub fn outages(&self) -> Result<Vec<(u64, u64)>, Error> {
        self.marks.get(OUTAGES)?.map_or(Ok(vec![]), |bytes| decoded(&bytes))
    }

    fn stopped_at(&self) -> Result<Option<u64>, Error> {
        self.marks.get(STOPPED_AT)?.map(|bytes| decoded(&bytes)).transpose()
    }

    /// The last Unix second in which the store is known to have served. A crash leaves only its start and its last envelope.
    fn served_until(&self) -> Result<Option<u64>, Error> {
        if let Some(second) = self.stopped_at()? {
            return Ok(Some(second));
        }
        let born = self.birth()?.map(|birth| birth.created_at);
        let started = self.outages()?.pop().map(|(_, until)| until).max(born);
        Ok(started.max(self.last_envelope()?.map(|(_, arrival)| arrival.at / 1_000)))
    }

    fn incarnations(&self) -> Result<Vec<FeedPosition>, Error> {
        self.marks.get(INCARNATIONS)?.map_or(Ok(vec![]), |bytes| decoded(&bytes))
    }

    /// The last incarnation, if the store holds all that was acknowledged under the name that it begins with.
    pub fn name(&self) -> Result<Option<Incarnation>, Error> {
        let is_named = self.is_named()?;
        Ok(self.last_run()?.filter(|_| is_named))
    }

    /// Whether this is the very folder in which the store took its name.
    pub fn is_named(&self) -> Result<bool, Error> {
        Ok(self.manifest()?.is_named())
    }

    /// Notes that it is.
    pub fn adopt_name(&self) -> Result<(), Error> {
        Ok(self.manifest()?.set_named(true)?)
    }

    /// Has the next start take a new name.
    pub fn forfeit_name(&self) -> Result<(), Error> {
        Ok(self.manifest()?.set_named(false)?)
    }

    /// In the second format, a backup that had never been started had one incarnation and no date. The formats before it
    /// dated no store, so only their files' dates can show a copy.
    pub(super) fn served_an_earlier_release(&self, traces: Traces) -> Result<bool, Error> {
        let (starts, birth) = (self.incarnations()?.len(), self.birth()?);
        if self.format()? != 2 {
            return Ok(starts > 0 && !traces.is_a_copy);
        }
        let existed_at = match birth {
            Some(birth) => Some(birth.created_at),
            None => self.last_envelope()?.map(|(_, arrival)| arrival.at.div_ceil(1_000)),
        };
        let has_served = traces.is_of_a_cluster || starts > usize::from(birth.is_none());
        Ok(has_served && !traces.is_a_copy && existed_at.is_none_or(|it| traces.put_here_at <= it))
    }

    /// Begins the incarnation in which a relay serves. A store that has no name, or has forfeited it, gets a new one and this `birth`.
    pub fn begin_serving(&self, birth: Birth) -> Result<Incarnations, Error> {
        let (mut batch, name) = (self.batch(), self.name()?);
        if name.is_none() {
            batch.insert(&self.marks, CREATED_AT, encoded(&birth.created_at));
            batch.insert(&self.marks, IS_RESTORED, encoded(&birth.is_restored));
            batch.insert(&self.marks, DESCENT, encoded(&self.bequest()?));
        }
        let (mut outages, now) = (vec![], birth.created_at);
        if name.is_some() {
            outages = self.outages()?;
            outages.extend(self.served_until()?.map(|from| (from.min(now), now)));
            outages.drain(..outages.len().saturating_sub(KEPT_OUTAGES));
        }
        batch.insert(&self.marks, OUTAGES, encoded(&outages));
        batch.remove(&self.marks, STOPPED_AT);
        let incarnations = self.begin(batch, name)?;
        if name.is_none() {
            self.adopt_name()?;
        }
        Ok(incarnations)
    }

    /// Begins one in which events are added, and nobody is served.
    pub fn begin_filling(&self) -> Result<(), Error> {
        let (mut batch, name) = (self.batch(), self.name()?);
        // Or the arrival of those events would pass for a time in service.
        if let Some(second) = self.served_until()? {
            batch.insert(&self.marks, STOPPED_AT, encoded(&second));
        }
        self.begin(batch, name).map(drop)
    }

    /// To be called before any offset is given out: the last run may have given out some that never reached the disk.
    fn begin(&self, mut batch: Batch, name: Option<Incarnation>) -> Result<Incarnations, Error> {
        let (mut all, end) = (self.incarnations()?, self.next_offset()?);
        // The last commit before a power cut may be one whose sync failed. Readers have then passed its offsets and been told
        // that nothing was there. So its envelopes get new ones.
        let in_doubt = self.in_doubt()?;
        let renumbered = (in_doubt.iter().zip(end..))
            .map(|((envelope, old), offset)| (envelope, Arrival { offset, ..*old }));
        let (renumbered, start) = (Vec::from_iter(renumbered), end + in_doubt.len() as u64);
        // An incarnation that nobody sees ends the old one before the new numbers.
        for offset in (end < start).then_some(end).into_iter().chain([start]) {
            let mut random = Incarnation([0; _]);
            getrandom::fill(&mut random.0)
                .map_err(|error| std::io::Error::other(error.to_string()))?;
            let incarnation = name.map_or(random, |name| random.on(name.store()));
            all.push(FeedPosition { incarnation, offset });
        }
        all.drain(..all.len().saturating_sub(KEPT_INCARNATIONS));
        batch.insert(&self.marks, INCARNATIONS, encoded(&all));
        self.settle(&mut batch, start);
        self.commit_envelopes(batch, &renumbered, &in_doubt, BUFFER_WEIGHT)?;
        Ok(Incarnations(all))
    }

    fn in_doubt(&self) -> Result<Vec<(Compact, Arrival)>, Error> {
        let Some(positions) = self.marks.get(IN_DOUBT)? else { return Ok(vec![]) };
        let get = |bytes| self.envelopes.get(&Position::from_bytes(bytes).ok_or(Error::Damaged)?);
        positions.chunks(Position::BYTES).filter_map(|bytes| get(bytes).transpose()).collect()
    }

    pub fn next_offset(&self) -> Result<u64, Error> {
        self.marks.get(NEXT_OFFSET)?.map_or(Ok(0), |bytes| decoded(&bytes))
    }

    /// The one that has the last offset.
    pub fn last_envelope(&self) -> Result<Option<(Compact, Arrival)>, Error> {
        self.next_offset()?.checked_sub(1).map_or(Ok(None), |last| self.envelopes.at(last))
    }

    /// Ephemeral envelopes use up offsets without a commit. This lets a reader who saw one resume exactly after a clean stop.
    /// It also writes out all postings, so that the next start need not read the log.
    pub fn end_incarnation(&self, next_offset: u64) -> Result<(), Error> {
        let mut batch = self.batch();
        self.settle(&mut batch, next_offset);
        batch.insert(&self.marks, STOPPED_AT, encoded(&self.stopped_at()?.unwrap_or(unix_now())));
        self.commit_envelopes(batch, &[], &[], 0)
    }

    /// Has `batch` leave no envelope in doubt.
    fn settle(&self, batch: &mut Batch, next_offset: u64) {
        self.put_next_offset(batch, next_offset);
        batch.remove(&self.marks, IN_DOUBT);
    }

    pub(super) fn put_in_doubt(&self, batch: &mut Batch, envelopes: &[(&Compact, Arrival)]) {
        let positions = envelopes.iter().flat_map(|(each, _)| each.summary.position().to_bytes());
        batch.insert(&self.marks, IN_DOUBT, Vec::from_iter(positions));
    }

    pub(super) fn put_next_offset(&self, batch: &mut Batch, next_offset: u64) {
        batch.insert(&self.marks, NEXT_OFFSET, encoded(&next_offset));
    }
}
