//! What a process does before it listens: it checks its store against the log, and catches up.
//!
//! A store that the log does not bear out may hold acknowledged events that the log lacks. They are set aside in a file, the store
//! is built again from the log, and whatever that lacks is appended. Each step can be interrupted, and is then done again.

use std::fs;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use folkmoot_feeds::{Incarnation, Position, decode};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::kafka::{self, Head, Logged, Mark, PATIENCE, RETRY_PAUSE, Tail, patiently};
use super::{Identity, Kafka, Link, Member, Record, Restored, Run, follow, unlogged};
use crate::config::Config;
use crate::disk::{self, Slot, unless_missing, write_value};
use crate::error::Error;
use crate::event::{Verified, unix_now};
use crate::feeds::Arrival;
use crate::folder::{self, DIVERGED, FOLLOWED, IDENTITY, JOINING, LastLogged, Purpose};
use crate::quota::Quotas;
use crate::store::{Birth, Origin, Store, Txn};
use crate::{backup, files};

/// A process that serves appends a barrier every second, and losing a broker stops the log for three.
const SIGN_OF_LIFE: Duration = Duration::from_secs(10);

/// An earlier release wrote an [`Identity`] without a checksum. With one it is longer than this.
const MOST_BARE_BYTES: usize = 17;

/// Holds the [`Restored`] of the last history that had one.
const RESTORED: &str = "restored";

/// What the next start needs, if this one is interrupted.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Progress {
    /// The history that this process has asked to begin.
    proposal: Option<Identity>,
    /// The single relay's store that it converts had begun as a backup or a copy.
    converts_a_restored_store: bool,
    /// The log has every record that the discarded store had read. Whatever else that store held was imported.
    has_lost_nothing: bool,
    /// The present history began with a [`Record::Fill`], whose end has not been read.
    is_being_filled: bool,
    /// The discarded store vouched for the log, in the folder that had this origin.
    vouched_in: Option<Origin>,
}

struct Joiner<'a> {
    data: &'a Path,
    head: Head,
    process: u64,
    quotas: Quotas,
    identity: Option<Identity>,
    progress: Progress,
    /// Those that have been read, of proposals that may not count.
    restorations: Vec<Restored>,
    /// The offset of this process's first barrier.
    came_at: u64,
    /// Something shows that the log has all that was acknowledged under its name: a folder that has followed it, a process that
    /// serves it, or a history that has just begun. Brokers that were restored look like ones that were only down.
    is_vouched_for: bool,
}

/// A store, and the place in the log up to which it has been filled.
struct Replica {
    store: Store,
    tail: Tail,
    followed: Slot,
    /// `followed` names this offset or a later one.
    followed_to: u64,
}

pub fn join(config: &Config, kafka: &Kafka) -> Result<(Store, Member), Error> {
    let data = &*config.data;
    let store = folder::open(data, Purpose::Join)?;
    if !data.join(IDENTITY).try_exists()? && files::are_in(data)? {
        return Err(Error::HasFiles(data.join(files::FOLDER)));
    }
    let topic = patiently(|| kafka::prepare_topic(kafka, config.limits.max_event_bytes))?;
    if !topic.lacks.is_empty() {
        return Err(Error::Log(format!("the topic must have {}", topic.lacks.join(", "))));
    }
    let (head, process) = (Head::open(kafka, &topic)?, u64::from_le_bytes(random()?));
    let mut joiner = Joiner {
        data,
        came_at: head.append(&[Record::Barrier { process, round: 0 }])?,
        is_vouched_for: false,
        restorations: vec![],
        head,
        process,
        quotas: Quotas::open(config, String::new())?,
        identity: read(data, IDENTITY)?,
        progress: read(data, JOINING)?.unwrap_or_default(),
    };
    let mut replica = joiner.resume_or_rebuild(store, kafka)?;
    if joiner.is_vouched_for {
        replica.store.tables()?.adopt_name()?;
    }
    joiner.catch_up(&mut replica)?;
    let has_brought_events = joiner.fill(&mut replica)?;
    joiner.await_filling(&mut replica, has_brought_events)?;
    joiner.await_voucher(&mut replica)?;
    joiner.await_filling(&mut replica, has_brought_events)?;
    replica.store.tables()?.adopt_name()?;
    disk::remove(data, JOINING)?;

    let (Replica { store, tail, followed, .. }, head) = (replica, joiner.head);
    let identity = joiner.identity.ok_or(Error::LogDiverged)?;
    let position = Position { incarnation: identity.incarnation, offset: tail.position() };
    let run: Run = Box::new(move |shared, submissions, to_writer| {
        follow::run(shared, identity, (head, tail), (submissions, to_writer))
    });
    let link = Link::new(joiner.process, followed);
    let restored = read::<Restored>(data, RESTORED)?.filter(|it| it.history == identity);
    let is_restored = restored.is_some() || identity.generation > 1;
    let birth = Birth { created_at: identity.created_at, is_restored };
    let backed_up_at = restored.and_then(|it| it.backed_up_at);
    Ok((store, Member { position, birth, backed_up_at, link, run }))
}

impl Joiner<'_> {
    fn append(&self, record: Record) -> Result<u64, Error> {
        self.head.append(&[record])
    }

    /// Gives the log's last offset.
    fn barrier(&self) -> Result<u64, Error> {
        self.append(Record::Barrier { process: self.process, round: 0 })
    }

    fn next_generation(&self) -> u64 {
        self.identity.map_or(1, |present| present.generation + 1)
    }

    /// The next history, as a new store.
    fn unnamed(&self) -> io::Result<Identity> {
        let (generation, incarnation) = (self.next_generation(), Incarnation(random()?));
        Ok(Identity { generation, incarnation, created_at: unix_now() })
    }

    /// The first history, under the name and date of a single relay's store if it has them.
    fn first(&mut self, store: &Store) -> Result<Identity, Error> {
        let (tables, mut first) = (store.tables()?, Identity { generation: 1, ..self.unnamed()? });
        let mut is_restored = tables.stored_bytes() > 0;
        if let (None, Some(name)) = (self.identity, tables.name()?) {
            let birth = tables.birth()?;
            first.incarnation = first.incarnation.on(name.store());
            first.created_at = birth.map_or(0, |birth| birth.created_at);
            is_restored = birth.is_some_and(|birth| birth.is_restored);
        }
        self.progress.converts_a_restored_store = is_restored;
        Ok(first)
    }

    fn propose(&mut self, record: fn(Identity) -> Record, proposal: Identity) -> Result<(), Error> {
        self.progress.proposal = Some(proposal);
        write_value(self.data, JOINING, &self.progress)?;
        // Every process must tell clients the same, whichever folder the history began in.
        if proposal.generation > 1 || self.progress.converts_a_restored_store {
            let backed_up_at = backup::date(self.data)?;
            self.append(Record::Restored(Restored { history: proposal, backed_up_at }))?;
        }
        self.append(record(proposal)).map(drop)
    }

    fn resume_or_rebuild(&mut self, store: Store, kafka: &Kafka) -> Result<Replica, Error> {
        let (data, end) = (self.data, self.came_at);
        let mark = Slot::read::<Mark>(data, FOLLOWED)?.filter(|_| self.identity.is_some());
        let has = |mark: Mark| read_at(kafka, mark.offset, end, |logged| logged.mark == mark);
        let has_mark = mark.map(has).transpose()?.map(|found| found.is_some());
        let is_diverged = data.join(DIVERGED).try_exists()?;
        let last = folder::last_logged(data, &store)?;
        let resumed = last.map_or(Ok(None), |last| after_envelope(last, kafka, end))?;
        let has_envelope = resumed.is_some();
        // A store without an envelope has given out no offset that could now mean something else.
        let lacks_an_envelope = !has_envelope && store.tables()?.next_offset()? > 0;
        let has_lost = match has_mark {
            Some(has_mark) => !has_mark || (lacks_an_envelope && !is_diverged),
            None => self.identity.is_some() && lacks_an_envelope,
        };
        let follows = self.identity.is_some() && !has_lost;
        // A copy of a folder may have been put back together with the brokers.
        let origin = Some(store.origin()?);
        self.is_vouched_for = (follows && store.tables()?.is_named()?)
            || (!has_lost && self.identity.is_none() && self.progress.vouched_in == origin);
        self.progress.vouched_in = origin.filter(|_| self.is_vouched_for);
        self.quotas.rewind_log_to(end);
        if let Some(tail) = resumed.filter(|_| follows && !is_diverged) {
            self.take_earlier_listings(kafka, tail.position())?;
            let followed_to = mark.map_or(0, |mark| mark.offset);
            return Ok(Replica { store, tail, followed: Slot::open(data, FOLLOWED)?, followed_to });
        }

        let tail = patiently(|| Tail::open(kafka, 0))?;
        let proposal = match self.progress.proposal {
            _ if has_lost => self.unnamed()?,
            Some(interrupted) => interrupted,
            None => self.first(&store)?,
        };
        if self.identity.is_some() {
            self.progress.has_lost_nothing = (has_mark.is_some() || has_envelope) && !has_lost;
        }
        let is_empty = store.tables()?.stored_bytes() == 0 && folder::unlogged(data)?.is_empty();
        self.propose(if is_empty { Record::Begin } else { Record::Fill }, proposal)?;
        let store = unlogged::set_aside(store, data, &self.head)?;
        self.identity = None;
        Ok(Replica { store, tail, followed: Slot::open(data, FOLLOWED)?, followed_to: 0 })
    }

    /// A listing that was read before its community was carried has been dropped.
    fn take_earlier_listings(&self, kafka: &Kafka, below: u64) -> Result<(), Error> {
        if !self.quotas.carries_more_than_before() {
            return Ok(());
        }
        let mut tail = patiently(|| Tail::open(kafka, 0))?;
        while tail.position() < below {
            tail.read_group(below - 1)?.iter().for_each(|logged| self.take_listing(&logged.record));
        }
        Ok(self.quotas.save_now()?)
    }

    fn take_listing(&self, record: &Record) {
        match record {
            Record::Listing(json) => self.quotas.take_logged_listing(json),
            Record::Listed(signer, listing) => _ = self.quotas.take_listing(*signer, listing),
            _ => {}
        }
    }

    /// Appends what was set aside and the log lacks. Returns whether anything had been set aside.
    fn fill(&mut self, replica: &mut Replica) -> Result<bool, Error> {
        let (files, mut may_append) =
            (folder::unlogged(self.data)?, self.progress.has_lost_nothing);
        for file in &files {
            for lacking in unlogged::lacking(file, &replica.store)? {
                // The log may have lost these, and reused their offsets. And nobody must serve until it has them all.
                if !std::mem::replace(&mut may_append, true) && !self.is_the_filler() {
                    let own = self.progress.proposal.filter(|&own| self.identity != Some(own));
                    let own = own.map_or_else(|| self.unnamed(), Ok)?;
                    self.propose(
                        Record::Fill,
                        Identity { generation: self.next_generation(), ..own },
                    )?;
                }
                self.head.append(&lacking?)?;
            }
            self.catch_up(replica)?;
            fs::remove_file(file)?;
        }
        if self.identity == self.progress.proposal {
            let listed = |(signer, listing)| Record::Listed(signer, listing);
            let filled = self.identity.filter(|_| self.is_the_filler()).map(Record::Filled);
            let counted = Record::Counted(self.quotas.counts());
            self.head.append(&Vec::from_iter(
                self.quotas.listings().into_iter().map(listed).chain([counted]).chain(filled),
            ))?;
            self.catch_up(replica)?;
        }
        Ok(!files.is_empty())
    }

    fn is_the_filler(&self) -> bool {
        self.progress.is_being_filled && self.identity == self.progress.proposal
    }

    /// Waits while another process appends its store. If that one is gone, the log can only go on as a new store.
    fn await_filling(
        &mut self,
        replica: &mut Replica,
        has_brought_events: bool,
    ) -> Result<(), Error> {
        if self.progress.is_being_filled {
            tracing::warn!("waiting for another process to append its events to the log");
        }
        let mut grew_at = Instant::now();
        while self.progress.is_being_filled {
            if grew_at.elapsed() < PATIENCE {
                std::thread::sleep(RETRY_PAUSE);
            } else if has_brought_events || self.identity.is_some_and(|it| it.generation > 1) {
                self.propose(Record::Begin, self.unnamed()?)?;
            } else {
                let why =
                    "a single relay's conversion is not finished; start that one's process again";
                return Err(Error::Log(why.into()));
            }
            let before = replica.store.tables()?.stored_bytes();
            self.catch_up(replica)?;
            if replica.store.tables()?.stored_bytes() != before {
                grew_at = Instant::now();
            }
        }
        Ok(())
    }

    /// A log for which nobody vouches can only go on as a new store.
    fn await_voucher(&mut self, replica: &mut Replica) -> Result<(), Error> {
        // Time in which the log is out of reach does not count.
        let mut waited = Duration::ZERO;
        while !self.is_vouched_for {
            if waited < SIGN_OF_LIFE {
                std::thread::sleep(RETRY_PAUSE);
                waited += RETRY_PAUSE;
            } else {
                tracing::warn!(
                    "this folder is new or a copy, and no other process runs; the cluster goes on as a new store"
                );
                self.propose(Record::Begin, self.unnamed()?)?;
            }
            self.catch_up(replica)?;
        }
        Ok(())
    }

    fn catch_up(&mut self, replica: &mut Replica) -> Result<(), Error> {
        // The log grows meanwhile, so it goes on until one more round is short.
        loop {
            let (end, began) = (self.barrier()?, Instant::now());
            while replica.tail.position() <= end {
                let group = replica.tail.read_group(end)?;
                self.store_group(replica, &group)?;
            }
            if began.elapsed() < Duration::from_secs(1) {
                return Ok(());
            }
        }
    }

    fn store_group(&mut self, replica: &Replica, group: &[Logged]) -> Result<(), Error> {
        let parse = |logged: &Logged| match &logged.record {
            Record::Event(json) => Verified::from_log(json).map(Some),
            _ => Ok(None),
        };
        let events = group.par_iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        // What is not in the store goes to the disk first, since no later start reads these records again.
        group.iter().try_for_each(|logged| self.note(logged))?;
        self.quotas.save()?;
        if let Some(last) = group.last().filter(|last| last.mark.offset >= replica.followed_to) {
            replica.followed.write(&last.mark).and_then(|()| replica.followed.sync())?;
        }
        let tables = replica.store.tables()?;
        let mut txn = Txn::new(&tables);
        for (&Logged { mark: Mark { offset, at, .. }, .. }, event) in group.iter().zip(&events) {
            if txn.is_full() {
                std::mem::replace(&mut txn, Txn::new(&tables)).commit()?;
            }
            event
                .iter()
                .try_for_each(|event| txn.add_as(event, Some(Arrival { offset, at })).map(drop))?;
        }
        txn.commit().map(drop)
    }

    fn note(&mut self, Logged { mark, record, spent }: &Logged) -> Result<(), Error> {
        spent.iter().for_each(|(_, spent)| self.quotas.count_logged(mark.offset, spent));
        self.take_listing(record);
        let is_news = mark.offset > self.came_at;
        match record {
            // Those of a process that joins have no round.
            Record::Barrier { round: 1.., .. } => self.is_vouched_for |= is_news,
            Record::Counted(counts) => self.quotas.count_at_least(counts),
            Record::Restored(restored) => self.restorations.push(*restored),
            Record::Begin(next) | Record::Fill(next)
                if next.generation >= self.next_generation() =>
            {
                self.is_vouched_for |= is_news;
                self.progress.is_being_filled = matches!(record, Record::Fill(_));
                write_value(self.data, JOINING, &self.progress)?;
                if let Some(restored) = self.restorations.iter().find(|it| it.history == *next) {
                    write_value(self.data, RESTORED, restored)?;
                }
                write_value(self.data, IDENTITY, self.identity.insert(*next))?;
            }
            Record::Filled(whole) if self.identity == Some(*whole) => {
                self.is_vouched_for |= is_news;
                self.progress.is_being_filled = false;
                write_value(self.data, JOINING, &self.progress)?;
            }
            _ => {}
        }
        Ok(())
    }
}

/// A tail that goes on from an envelope, if the log has it at that offset.
fn after_envelope(last: LastLogged, kafka: &Kafka, end: u64) -> Result<Option<Tail>, Error> {
    read_at(kafka, last.offset, end, |logged| match &logged.record {
        Record::Event(json) => Verified::from_log(json).is_ok_and(|it| it.position.id == last.id),
        _ => false,
    })
}

/// A tail that goes on after `offset`, if the record there `is_expected`. `end` is the log's last offset.
fn read_at(
    kafka: &Kafka,
    offset: u64,
    end: u64,
    is_expected: impl Fn(&Logged) -> bool,
) -> Result<Option<Tail>, Error> {
    if offset >= end {
        return Ok(None);
    }
    let mut tail = patiently(|| Tail::open(kafka, offset))?;
    Ok(tail.read_group(offset)?.iter().all(is_expected).then_some(tail))
}

fn read<T: DeserializeOwned>(data: &Path, name: &str) -> Result<Option<T>, Error> {
    let path = data.join(name);
    let Some(bytes) = unless_missing(fs::read(&path))? else { return Ok(None) };
    let bare = || decode(&bytes).next()?.ok().filter(|_| bytes.len() <= MOST_BARE_BYTES);
    let value = disk::checked(&bytes).or_else(bare);
    value.ok_or(Error::DamagedStore { path, what: "is damaged".into() }).map(Some)
}

pub(super) fn random() -> io::Result<[u8; 8]> {
    let mut bytes = [0; 8];
    getrandom::fill(&mut bytes).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(bytes)
}
