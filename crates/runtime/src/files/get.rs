//! Fetching a file from whichever server has it, and is quick.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::mem::take;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use folkmoot_protocol::file::{BadFile, Blob, Ciphertext, Opener, sealed_size};
use futures_util::FutureExt;

use super::limits::{BLOCK_BYTES, BRISK_DOWNLOAD, READ_BACK_BYTES_PER_S, SERVER_PATIENCE};
use super::lists::in_order;
use super::race::{Meter, Outcome, Race, Runner};
use super::servers::{PART, unreachable};
use super::{Blossom, Fault, Faults, FileError, Server, Spool, SpoolWriter, Transferred, Watcher};
use crate::host::{Instant, timeout};
use crate::{Error, Result, blocking};

/// What to keep of a file. It is checked in full either way.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Keep {
    Plaintext,
    Ciphertext,
}

/// What a server must give to count as having a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Proof {
    Word,
    FirstChunk,
    Whole,
}

fn read_back_patience(bytes: u64) -> Duration {
    SERVER_PATIENCE + Duration::from_secs(bytes / READ_BACK_BYTES_PER_S)
}

impl Blossom {
    /// Checks as much of one server's copy as `proof` asks for, and keeps none of it.
    pub(super) async fn read_back(
        &self,
        server: &Server,
        blob: &impl Ciphertext,
        proof: Proof,
    ) -> Result<(), Fault> {
        let read = self.read(server, blob, proof, Meter::default());
        let bytes = if proof == Proof::Whole { blob.size() } else { 0 };
        timeout(read_back_patience(bytes), read).await.map_err(|_| Fault::Slow)?
    }

    /// Those of `servers` that give what `proof` asks for. Our own line may be slow, so each has the time that a download has
    /// until one has passed. The rest then have as long again, and a little more.
    pub async fn proven<'a>(
        &self,
        servers: &[&'a Server],
        blob: &impl Ciphertext,
        proof: Proof,
    ) -> Vec<&'a Server> {
        let (mut race, began) = (Race::new(BRISK_DOWNLOAD), Instant::now());
        for &server in servers {
            race.start(server, |meter| self.read(server, blob, proof, meter).map(Ok));
        }
        let (mut passed, mut allowed) = (Vec::new(), None);
        while !race.runners.is_empty() && allowed.is_none_or(|most| began.elapsed() < most) {
            let Some((runner, Ok(outcome))) = race.next().await else { continue };
            if self.judge_proof(runner.server, outcome).is_ok() {
                allowed.get_or_insert(2 * began.elapsed() + read_back_patience(blob.size()));
                passed.push(runner.server);
            }
        }
        servers.iter().copied().filter(|server| passed.contains(server)).collect()
    }

    async fn read(
        &self,
        server: &Server,
        blob: &impl Ciphertext,
        proof: Proof,
        meter: Meter,
    ) -> Result<(), Fault> {
        if proof == Proof::Word {
            return Ok(());
        }
        self.read_on(server, blob, proof, meter, &AtomicU32::new(0)).await
    }

    /// Goes on after the `sound` chunks, unless the server gives only whole files, and keeps that count.
    async fn read_on(
        &self,
        server: &Server,
        blob: &impl Ciphertext,
        proof: Proof,
        meter: Meter,
        sound: &AtomicU32,
    ) -> Result<(), Fault> {
        let (rest, from) = Opener::skipping(blob, sound.load(Ordering::Relaxed));
        let mut reply = self.open(server, blob, from).await?;
        let mut opener = if reply.status == PART { rest } else { Opener::new(blob) };
        while let Some(chunk) = reply.chunk().await.map_err(unreachable)? {
            meter.add(chunk.len() as u64);
            let mut opened = Vec::new();
            opener.push(&chunk, &mut opened).map_err(|_| Fault::Altered)?;
            sound.store(opener.chunks(), Ordering::Relaxed);
            if proof == Proof::FirstChunk && !opened.is_empty() {
                return Ok(());
            }
        }
        opener.finish().map_err(|_| Fault::Altered)
    }

    /// Whether one of `servers` gives all of a file. `sound` counts for each the chunks that it has given, also earlier.
    pub async fn has_sound_copy(
        &self,
        blob: &Blob,
        servers: &[Server],
        sound: &[AtomicU32],
    ) -> bool {
        let read = |server, meter| {
            let at = servers.iter().position(|it| it == server).expect("it is one of them");
            self.read_on(server, blob, Proof::Whole, meter, &sound[at]).map(Ok)
        };
        first_to_give(blob, &[servers], read, |_| ()).await.is_ok()
    }

    /// The servers of each group are tried before those of the next.
    pub async fn get(
        &self,
        blob: &impl Ciphertext,
        groups: &[&[Server]],
        keep: Keep,
        watch: impl Watcher,
    ) -> Result<Spool> {
        let download = |server, meter| self.download_from(server, blob, keep, meter);
        first_to_give(blob, groups, download, watch).await
    }

    /// For ciphertext that is on this device.
    pub async fn decrypt(&self, blob: &Blob, sealed: Spool) -> Result<Spool> {
        let spool = SpoolWriter::new(&self.folder, blob.size).await?;
        let mut sink = Box::new(Sink { opener: Opener::new(blob), spool, keep: Keep::Plaintext });
        let damaged = |_| Error::invalid("this device's copy of that file is damaged");
        for at in (0..sealed.size()).step_by(BLOCK_BYTES) {
            let (sealed, end) =
                (sealed.clone(), sealed.size().min(at.saturating_add(BLOCK_BYTES as u64)));
            sink = blocking(move || sink.feed(&sealed.read(at..end)?)).await?.map_err(damaged)?;
        }
        sink.opener.finish().map_err(damaged)?;
        sink.spool.finish().await
    }

    async fn download_from(
        &self,
        server: &Server,
        blob: &impl Ciphertext,
        keep: Keep,
        meter: Meter,
    ) -> Outcome<Spool> {
        let mut reply = match self.open(server, blob, 0).await {
            Ok(reply) => reply,
            Err(fault) => return Ok(Err(fault)),
        };
        let expected = sealed_size(blob.size());
        let spool = SpoolWriter::new(&self.folder, expected).await?;
        let mut sink = Box::new(Sink { opener: Opener::new(blob), spool, keep });
        let (mut block, mut received, mut is_over) = (Vec::new(), 0_u64, false);
        while !is_over {
            match reply.chunk().await {
                Ok(Some(chunk)) => {
                    meter.add(chunk.len() as u64);
                    received = received.saturating_add(chunk.len() as u64);
                    block.extend_from_slice(&chunk);
                }
                Ok(None) => is_over = true,
                Err(error) => return Ok(Err(unreachable(error))),
            }
            if is_over || block.len() >= BLOCK_BYTES || received > expected {
                let block = take(&mut block);
                let Ok(fed) = blocking(move || sink.feed(&block)).await? else {
                    return Ok(Err(Fault::Altered));
                };
                sink = fed;
            }
        }
        match sink.opener.finish() {
            Ok(()) => Ok(Ok(sink.spool.finish().await?)),
            Err(_) => Ok(Err(Fault::Altered)),
        }
    }
}

/// Reads from one server at a time, and from a further one while that lags.
async fn first_to_give<'a, T, F: Future<Output = Outcome<T>> + Send + 'a>(
    blob: &impl Ciphertext,
    groups: &[&'a [Server]],
    read: impl Fn(&'a Server, Meter) -> F,
    watch: impl Watcher,
) -> Result<T> {
    let servers = Vec::from_iter(groups.iter().flat_map(|group| in_order(blob, group)));
    let (mut untried, mut set_aside) = (servers.into_iter(), VecDeque::new());
    let (mut race, mut faults) = (Race::new(BRISK_DOWNLOAD), Faults::default());
    loop {
        if race.runners.iter().all(Runner::lags) {
            // They may all be sharing one slow link. Those that have sent nothing take none of it.
            race.runners.sort_by_key(|runner| Reverse(runner.bytes));
            let rivals = 1.min(race.runners.len())..;
            let rivals = race.runners.extract_if(rivals, |runner| runner.bytes > 0);
            set_aside.extend(rivals.map(|runner| runner.server));
            let again = || race.runners.is_empty().then(|| set_aside.pop_front())?;
            if let Some(server) = untried.next().or_else(again) {
                race.start(server, |meter| read(server, meter));
            }
        }
        let Some(done) = race.runners.iter().map(|runner| runner.bytes).max() else {
            return Err(FileError::Unavailable(faults).into());
        };
        let total = sealed_size(blob.size());
        watch(Transferred { done: done.min(total), total });
        let Some((runner, outcome)) = race.next().await else { continue };
        match outcome? {
            Ok(given) => return Ok(given),
            Err(fault) => faults.0.push((runner.server.name().into(), fault)),
        }
    }
}

struct Sink {
    opener: Opener,
    spool: SpoolWriter,
    keep: Keep,
}

impl Sink {
    fn feed(mut self: Box<Self>, sealed: &[u8]) -> Result<Result<Box<Self>, BadFile>> {
        let mut opened = Vec::with_capacity(sealed.len());
        if let Err(bad) = self.opener.push(sealed, &mut opened) {
            return Ok(Err(bad));
        }
        self.spool.write(if self.keep == Keep::Plaintext { &opened } else { sealed })?;
        Ok(Ok(self))
    }
}
