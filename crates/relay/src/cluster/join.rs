//! What a process does before it listens: it checks its store against the log, and catches up.
//!
//! A store that the log does not bear out may hold acknowledged events that the log has lost. They are set aside in a file, the store
//! is built again from the log, and whatever that lacks is appended. Each step can be interrupted, and is then done again.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use folkmoot_feeds::{Incarnation, Position, decode, encode};
use rayon::prelude::*;

use super::kafka::{self, Head, Logged, Tail};
use super::{Identity, Kafka, Link, Member, Record, Run, follow};
use crate::config::Config;
use crate::error::Error;
use crate::event::{Verified, unix_now};
use crate::feeds::Arrival;
use crate::quota::Quotas;
use crate::store::{Store, Txn};
use crate::transfer::export_from;

/// Files in the data folder. The first has the [`Identity`] that the store follows.
const IDENTITY: &str = "cluster";
/// It says that the store cannot be trusted, whatever a check finds.
const DIVERGED: &str = "diverged";
/// It says that the store's events have been set aside, and that it is being deleted.
const DISCARDING: &str = "discarding";
/// Has a file of events for each store that has been discarded.
const UNLOGGED: &str = "unlogged";

/// For the brokers to come, and for the log to go on while it is being read.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const GROUP_RECORDS: usize = 4_096;
const GROUP_BYTES: usize = 4 << 20;

pub fn join(config: &Config, kafka: &Kafka) -> Result<(Store, Member), Error> {
    let data = &config.data;
    fs::create_dir_all(data.join(UNLOGGED))?;
    finish_discarding(data)?;
    let mut store = Store::open(data)?;
    let wrong = patiently(|| kafka::prepare_topic(kafka))?;
    if !wrong.is_empty() {
        return Err(Error::Log(format!("the topic must have {}", wrong.join(", "))));
    }
    let (head, process) = (Head::open(kafka)?, u64::from_le_bytes(random()?));
    let append = |record: Record| patiently(|| head.append(std::slice::from_ref(&record)));
    let barrier = || append(Record::Barrier { process, round: 0 });

    let mut identity = read_identity(data)?;
    let mut tail = match resume(&store, kafka, barrier()?)? {
        Some(tail) if identity.is_some() && !data.join(DIVERGED).try_exists()? => {
            identity.map(|own| append(Record::Begin(own))).transpose()?;
            tail
        }
        _ => {
            let tail = patiently(|| Tail::open(kafka, 0))?;
            // A store without an envelope has given out no offset that could now mean something else.
            let has_served = store.tables()?.next_offset()? > 0;
            let generation =
                identity.take().filter(|_| has_served).map_or(1, |own| own.generation + 1);
            let incarnation = Incarnation(random()?);
            append(Record::Begin(Identity { generation, incarnation, created_at: unix_now() }))?;
            store = discard(store, data)?;
            tail
        }
    };

    let quotas = Quotas::open(config, String::new())?;
    let mut catch_up = || {
        // The log grows meanwhile, so it goes on until one more round is short.
        loop {
            let (end, began) = (barrier()?, Instant::now());
            while tail.position() <= end {
                store_group(&store, &quotas, data, &mut identity, read_group(&mut tail, end)?)?;
            }
            if began.elapsed() < Duration::from_secs(1) {
                return Ok::<(), Error>(());
            }
        }
    };
    catch_up()?;
    for file in data.join(UNLOGGED).read_dir()? {
        append_unlogged(&file?.path(), &store, &head)?;
        catch_up()?;
    }
    let identity = identity.ok_or(Error::LogDiverged)?;
    let position = Position { incarnation: identity.incarnation, offset: tail.position() };
    let run: Run = Box::new(move |shared, submissions, to_writer| {
        follow::run(shared, identity, (head, tail), (submissions, to_writer))
    });
    Ok((store, Member { position, created_at: identity.created_at, link: Link::new(process), run }))
}

/// Has the next start set the store aside.
pub(super) fn mark_diverged(data: &Path) -> io::Result<()> {
    write_whole(data, &data.join(DIVERGED), |_| Ok(()))
}

/// A tail that goes on from the store's last envelope, if the log has the same one there. `end` is the log's last offset.
fn resume(store: &Store, kafka: &Kafka, end: u64) -> Result<Option<Tail>, Error> {
    let tables = store.tables()?;
    let Some(last) = tables.next_offset()?.checked_sub(1).filter(|&last| last < end) else {
        return Ok(None);
    };
    let Some((stored, _)) = tables.envelopes.at(last)? else { return Ok(None) };
    let mut tail = patiently(|| Tail::open(kafka, last))?;
    let is_the_same = |logged: &Logged| match &logged.record {
        Record::Event(json) => {
            Verified::from_log(json).is_ok_and(|it| it.position == stored.summary.position())
        }
        _ => false,
    };
    Ok(read_group(&mut tail, last)?.iter().all(is_the_same).then_some(tail))
}

/// At least one record, and none after `end`.
fn read_group(tail: &mut Tail, end: u64) -> Result<Vec<Logged>, Error> {
    let (mut group, mut bytes, mut came_at) = (vec![], 0, Instant::now());
    while tail.position() <= end && group.len() < GROUP_RECORDS && bytes < GROUP_BYTES {
        if let Some(logged) = tail.poll(RETRY_PAUSE)? {
            bytes += if let Record::Event(json) = &logged.record { json.len() } else { 0 };
            group.push(logged);
            came_at = Instant::now();
        } else if came_at.elapsed() > PATIENCE {
            return Err(Error::Log("it has stopped answering".into()));
        }
    }
    Ok(group)
}

fn store_group(
    store: &Store,
    quotas: &Quotas,
    data: &Path,
    identity: &mut Option<Identity>,
    group: Vec<Logged>,
) -> Result<(), Error> {
    let parse = |logged: &Logged| match &logged.record {
        Record::Event(json) => Verified::from_log(json).map(Some),
        _ => Ok(None),
    };
    let events = group.par_iter().map(parse).collect::<Result<Vec<_>, _>>()?;
    // What is not in the store goes to the disk first, since no later start reads these records again.
    for logged in &group {
        match &logged.record {
            Record::Listing(json) => _ = quotas.take_logged_listing(json),
            Record::Begin(next) if identity.is_none_or(|own| own.generation < next.generation) => {
                let mut bytes = vec![];
                encode(identity.insert(*next), &mut bytes);
                write_whole(data, &data.join(IDENTITY), |file| file.write_all(&bytes))?;
            }
            _ => {}
        }
    }
    quotas.save();
    let tables = store.tables()?;
    let mut txn = Txn::new(&tables);
    for (&Logged { offset, at, .. }, event) in group.iter().zip(&events) {
        if txn.is_full() {
            std::mem::replace(&mut txn, Txn::new(&tables)).commit()?;
        }
        event
            .iter()
            .try_for_each(|event| txn.add_as(event, Some(Arrival { offset, at })).map(drop))?;
    }
    txn.commit().map(drop)
}

/// Sets the store's events aside, and gives an empty one.
fn discard(store: Store, data: &Path) -> Result<Store, Error> {
    let name = data.join(UNLOGGED).join(format!("{:016x}.jsonl", u64::from_le_bytes(random()?)));
    let mut count = 0;
    write_whole(data, &name, |file| {
        let mut output = io::BufWriter::new(file);
        count = export_from(&store, &mut output).map_err(io::Error::other)?;
        output.flush()
    })?;
    if count > 0 {
        tracing::warn!(
            events = count,
            "the log does not bear out this store; building it again, and appending what the log lacks"
        );
    }
    write_whole(data, &data.join(DISCARDING), |_| Ok(()))?;
    drop(store);
    finish_discarding(data)?;
    Store::open(data)
}

fn finish_discarding(data: &Path) -> Result<(), Error> {
    if data.join(DISCARDING).try_exists()? {
        Store::delete(data)?;
        for name in [IDENTITY, DIVERGED, DISCARDING] {
            if data.join(name).try_exists()? {
                fs::remove_file(data.join(name))?;
            }
            File::open(data)?.sync_all()?;
        }
    }
    Ok(())
}

/// Appends those of a file's events that the store lacks, and deletes the file once the log has acknowledged them.
fn append_unlogged(file: &Path, store: &Store, head: &Head) -> Result<(), Error> {
    let mut lines = BufReader::new(File::open(file)?).lines().peekable();
    while lines.peek().is_some() {
        let (mut records, mut bytes) = (vec![], 0);
        while bytes < GROUP_BYTES
            && let Some(json) = lines.next().transpose()?
        {
            if !store.tables()?.contains(&Verified::from_log(&json)?.position)? {
                bytes += json.len();
                records.push(Record::Event(json));
            }
        }
        patiently(|| head.append(&records))?;
    }
    Ok(fs::remove_file(file)?)
}

fn read_identity(data: &Path) -> Result<Option<Identity>, Error> {
    match fs::read(data.join(IDENTITY)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => decode(&bytes?).next().and_then(Result::ok).ok_or(Error::Damaged).map(Some),
    }
}

/// The file at `path` appears whole and synced, or not at all.
fn write_whole(
    data: &Path,
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let draft = data.join("draft");
    let mut file = File::create(&draft)?;
    write(&mut file)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().unwrap_or(data))?.sync_all()
}

fn patiently<T>(mut attempt: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let (began, mut has_warned) = (Instant::now(), false);
    loop {
        match attempt() {
            Err(error) if began.elapsed() < PATIENCE => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "waiting for the brokers");
                }
                std::thread::sleep(RETRY_PAUSE);
            }
            outcome => return outcome,
        }
    }
}

fn random() -> io::Result<[u8; 8]> {
    let mut bytes = [0; 8];
    getrandom::fill(&mut bytes).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(bytes)
}
