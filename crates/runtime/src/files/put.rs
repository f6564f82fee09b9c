//! Giving a file to as many servers as it needs.

use folkmoot_protocol::file::{Blob, Ciphertext};
use futures_util::TryFutureExt;
use futures_util::future::join_all;

use super::limits::{BRISK_UPLOAD, COPIES, LEAST_HEAD_START, LEAST_PACE, TIDYING_PATIENCE};
use super::lists::in_order;
use super::prepare::seal;
use super::race::{Meter, Race, Runner};
use super::{
    Blossom, Deletion, Fault, Faults, FileError, Proof, Server, Signer, Spool, Transferred, Watcher,
};
use crate::Result;
use crate::host::{Instant, timeout};

impl Blossom {
    /// Fails unless each of `servers` takes a small file, gives it back and deletes it, apart from relays that say that they take none.
    pub async fn try_out(&self, servers: &[Server], signer: &Signer) -> Result<()> {
        let (blob, sealed) = &seal(std::iter::empty(), 0, &self.folder).await?;
        let trials = servers.iter().map(|server| async move {
            self.upload_to(server, blob, sealed, signer, Meter::default()).await?;
            let read = self.read_back(server, blob, Proof::Whole).await;
            let deletion = self.delete(server, &signer.owning(blob), signer).await;
            read.map_err(|fault| Fault::Unreadable(fault.to_string()))?;
            (deletion == Deletion::Done).then_some(()).ok_or(Fault::Undeletable)
        });
        let trials = trials
            .map(|trial| timeout(LEAST_PACE.grace, trial).unwrap_or_else(|_| Err(Fault::Slow)));
        let outcomes = join_all(Vec::from_iter(trials)).await;
        let faults = servers.iter().zip(&outcomes).filter_map(|(server, outcome)| {
            let fault = outcome.clone().err().filter(|fault| *fault != Fault::NotAServer)?;
            Some((server.name().into(), fault))
        });
        match Faults(faults.collect()) {
            faults if !faults.0.is_empty() => Err(FileError::Unfit(faults).into()),
            _ if !outcomes.contains(&Ok(())) => Err(FileError::NoServers.into()),
            _ => Ok(()),
        }
    }

    /// Returns once [`COPIES`] of `servers` have it, or all of fewer. The `holders` among them have it already.
    ///
    /// If all of those let it expire, it is also offered to the servers that keep it longest.
    pub async fn put(
        &self,
        file: &(impl Ciphertext, Spool),
        signer: &Signer,
        servers: &[Server],
        holders: &[&Server],
        watch: impl Watcher,
    ) -> Result<()> {
        let holders = self.spread(file, signer, servers, holders, watch).await?;
        let lasting = self.outlasting(servers, &holders).await;
        if !lasting.is_empty()
            && let Err(error) = self.spread(file, signer, &lasting, &[], |_| ()).await
        {
            tracing::warn!("too few of the servers that keep a file longest took it: {error}");
        }
        Ok(())
    }

    /// Gives it to the first of `servers` that takes it.
    pub async fn put_on_one(
        &self,
        file: &(impl Ciphertext, Spool),
        signer: &Signer,
        servers: &[&Server],
    ) -> Result<()> {
        let mut outcome = Err(FileError::NoServers.into());
        for &server in servers {
            outcome = self.put(file, signer, std::slice::from_ref(server), &[], |_| ()).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    /// Those of `servers` that show soon that they have a file.
    pub async fn prompt_holders<'a>(&self, blob: &Blob, servers: &'a [Server]) -> Vec<&'a Server> {
        let ask = |server| async move {
            let holds = timeout(TIDYING_PATIENCE, self.holds(server, blob, Proof::FirstChunk));
            holds.await.ok()??.then_some(server)
        };
        join_all(Vec::from_iter(servers.iter().map(ask))).await.into_iter().flatten().collect()
    }

    /// Those of `servers` that keep files longest, if that is longer than any of the `holders` does.
    pub async fn outlasting(&self, servers: &[Server], holders: &[&Server]) -> Vec<Server> {
        let others = Vec::from_iter(servers.iter().filter(|server| !holders.contains(server)));
        if others.is_empty() {
            return Vec::new();
        }
        let held = self.retentions(holders).await.into_iter().map(|it| it.0).max();
        let Some(held) = held.filter(|&held| held < u64::MAX) else { return Vec::new() };
        let others = self.retentions(&others).await;
        let longest = others.iter().map(|it| it.0).max().filter(|&longest| longest > held);
        others.into_iter().filter(|it| Some(it.0) == longest).map(|it| it.1.clone()).collect()
    }

    /// Gives all that have it then.
    async fn spread<'a>(
        &self,
        (blob, sealed): &(impl Ciphertext, Spool),
        signer: &Signer,
        servers: &'a [Server],
        holders: &[&'a Server],
        watch: impl Watcher,
    ) -> Result<Vec<&'a Server>> {
        let mut all = holders.to_vec();
        let mut untried = in_order(blob, servers).filter(|server| !holders.contains(server));
        let mut serving = servers.len();
        let (mut race, mut faults, mut head_start) =
            (Race::new(BRISK_UPLOAD), Faults::default(), None);
        loop {
            let (stored, needed) = (all.len(), serving.min(COPIES));
            if needed == 0 {
                return Err(FileError::NoServers.into());
            } else if stored >= needed {
                return Ok(all);
            }
            let keeps_up = |runner: &&Runner<'_, ()>| {
                !runner.lags() && head_start.is_none_or(|most| runner.began.elapsed() < most)
            };
            while stored + race.runners.iter().filter(keeps_up).count() < needed
                && let Some(server) = untried.next()
            {
                race.start(server, |meter| async move {
                    Ok(self.upload_to(server, blob, sealed, signer, meter).await)
                });
            }
            if race.runners.is_empty() {
                return Err(FileError::NotStored { stored, needed, faults }.into());
            }

            let mut moved = Vec::from_iter(race.runners.iter().map(|runner| runner.bytes));
            moved.sort_unstable();
            let under_way: u64 = moved.iter().rev().take(needed - stored).sum();
            let total = (needed as u64).saturating_mul(sealed.size());
            watch(Transferred {
                done: total
                    .min((stored as u64).saturating_mul(sealed.size()).saturating_add(under_way)),
                total,
            });

            let Some((runner, outcome)) = race.next().await else { continue };
            match outcome? {
                Ok(()) => {
                    all.extend(servers.iter().find(|server| *server == runner.server));
                    let took = Instant::now() - runner.began;
                    head_start.get_or_insert(took + took.max(LEAST_HEAD_START));
                }
                Err(Fault::NotAServer) => serving -= 1,
                Err(fault) => faults.0.push((runner.server.name().into(), fault)),
            }
        }
    }
}
