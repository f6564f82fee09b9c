//! Repeating deletions on servers that may have been put back to a backup.
//!
//! That need not show. So a server is given them again after each restart that it tells of, and in any case every day.

use std::collections::BTreeMap;

use folkmoot_client::View;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::file::FileHash;
use folkmoot_protocol::ids::Scope;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use rand::Rng;

use super::Community;
use crate::Result;
use crate::files::{
    COPIES_AT_ONCE, DELETERS_PER_S, DELETIONS_AGAIN_S, DELETIONS_PER_NOTE, DELETIONS_REMEMBERED,
    Deletion, Owned, Server, TENDING_RETRY, TIDYING_PATIENCE,
};
use crate::store::Note;

type Run = [u8; 8];

#[derive(Default)]
struct Deleted {
    /// Oldest first.
    copies: Vec<Owned>,
    rounds: Vec<Round>,
    /// Files that went into posts here, and came from elsewhere. A post that we have not seen may have one too.
    foreign: Vec<FileHash>,
}

codec_struct!(Deleted { copies, rounds, foreign });

/// How one server stands.
#[derive(Clone)]
struct Round {
    server: String,
    /// What it last named, if it is a relay that does.
    run: Option<Run>,
    /// It has yet to be given so many of the oldest, or all of fewer.
    left: u64,
    due_s: u64,
}

codec_struct!(Round { server, run, left, due_s });

impl Round {
    fn new(server: &Server, run: Option<Run>, due_s: u64) -> Self {
        Self { server: server.name().into(), run, left: DELETIONS_REMEMBERED as u64, due_s }
    }
}

impl Community {
    /// Gives servers the deletions that are due to be repeated, and those of the files of posts that will never go out.
    /// It may be cut short, and a client that stays online does it unasked.
    pub async fn repeat_deletions(&self) -> Result<()> {
        self.repeat_due_deletions(false).await
    }

    /// If the client `has_started`, they are due for any server that tells of no restart.
    pub(super) async fn repeat_due_deletions(&self, has_started: bool) -> Result<()> {
        let _repeating = self.0.repeating_deletions.lock().await;
        self.condemn_abandoned_uploads().await?;
        let (Deleted { copies, rounds, .. }, view) =
            (self.deleted().await?, self.latest_view().await?);
        let (runs, now_s) = (self.server_runs().await?, self.signer().await?.now_s);
        let servers = in_use(&view);
        let spread_s = view.authority().member_count(Scope::Community) as u64 / DELETERS_PER_S;
        let mut each = Vec::new();
        for mut round in rounds {
            let Some(server) = servers.iter().find(|it| it.name() == round.server) else {
                continue;
            };
            match runs.get(server.name()).copied() {
                None if has_started && round.run.is_none() => round.due_s = now_s,
                run @ Some(_) if run != round.run => {
                    round = Round::new(
                        server,
                        run,
                        now_s.saturating_add(rand::rng().random_range(0..=spread_s)),
                    );
                    self.note_round(&round).await?;
                }
                _ => {}
            }
            each.push(self.go_on_with(round, server, &copies));
        }
        try_join_all(each).await.map(drop)
    }

    async fn go_on_with(&self, mut round: Round, server: &Server, copies: &[Owned]) -> Result<()> {
        let signer = self.deleter().await?;
        if round.due_s > signer.now_s {
            return Ok(());
        }
        // So that a server which hangs does not hold up each command.
        round.due_s = signer.now_s.saturating_add(TENDING_RETRY.as_secs());
        round.left = round.left.min(copies.len() as u64);
        for some in copies[..round.left as usize].rchunks(DELETIONS_PER_NOTE) {
            self.note_round(&round).await?;
            let each = some.iter().map(|copy| self.0.blossom.delete(server, copy, &signer));
            let answers = stream::iter(Vec::from_iter(each)).buffer_unordered(COPIES_AT_ONCE);
            if answers.any(async |answer| answer == Deletion::Unanswered).await {
                if signer.since.elapsed() < TIDYING_PATIENCE {
                    round.due_s = signer.now_s;
                }
                return self.note_round(&round).await;
            }
            round.left = round.left.saturating_sub(some.len() as u64);
        }
        let next = Round::new(server, round.run, signer.now_s.saturating_add(DELETIONS_AGAIN_S));
        self.note_round(&next).await
    }

    /// By the name that each relay has as a server.
    pub(super) async fn server_runs(&self) -> Result<BTreeMap<String, Run>> {
        let runs = self.0.handle.call(|client, _| client.relay_runs()).await?.into_iter();
        Ok(runs.filter_map(|(url, run)| Some((Server::new(&url)?.name().into(), run))).collect())
    }

    pub(super) async fn has_deleted(&self, hash: FileHash) -> Result<bool> {
        Ok(self.deleted().await?.copies.iter().any(|copy| copy.hash == hash))
    }

    pub(super) async fn is_foreign(&self, hash: FileHash) -> Result<bool> {
        Ok(self.deleted().await?.foreign.contains(&hash))
    }

    pub(super) async fn note_foreign(&self, hash: FileHash) -> Result<()> {
        self.edit_deleted(|Deleted { foreign, .. }| remember(foreign, hash)).await
    }

    pub(super) async fn remember_deletion(&self, server: &Server, copy: Owned) -> Result<()> {
        let run = self.server_runs().await?.remove(server.name());
        let first =
            Round::new(server, run, self.signer().await?.now_s.saturating_add(DELETIONS_AGAIN_S));
        self.edit_deleted(|Deleted { copies, rounds, .. }| {
            remember(copies, copy);
            rounds.extend(rounds.iter().all(|it| it.server != first.server).then_some(first));
        })
        .await
    }

    /// Has each of `servers` given these next, as soon as it is in use.
    pub(super) async fn owe_deletions(&self, owed: Vec<Owned>, servers: &[Server]) -> Result<()> {
        let runs = self.server_runs().await?;
        self.edit_deleted(|Deleted { copies, rounds, .. }| {
            owed.into_iter().for_each(|copy| remember(copies, copy));
            for server in servers {
                rounds.retain(|it| it.server != server.name());
                rounds.push(Round::new(server, runs.get(server.name()).copied(), 0));
            }
        })
        .await
    }

    async fn note_round(&self, round: &Round) -> Result<()> {
        self.edit_deleted(|Deleted { rounds, .. }| {
            rounds.retain(|it| it.server != round.server);
            rounds.push(round.clone());
        })
        .await
    }

    async fn deleted(&self) -> Result<Deleted> {
        let bytes = self.read_note(Note::DeletedFiles).await?;
        Ok(Deleted::from_bytes(&bytes).unwrap_or_default())
    }

    async fn edit_deleted(&self, edit: impl FnOnce(&mut Deleted)) -> Result<()> {
        let _editing = self.0.editing_deletions.lock().await;
        let mut deleted = self.deleted().await?;
        let before = deleted.to_bytes();
        edit(&mut deleted);
        let after = deleted.to_bytes();
        if after == before {
            return Ok(());
        }
        self.write_note(Note::DeletedFiles, after).await
    }
}

/// The relays have the files from before any server was listed.
pub(super) fn in_use(view: &View) -> Vec<Server> {
    [Server::all(view.relays()), Server::read(view)].concat()
}

fn remember<T: PartialEq>(all: &mut Vec<T>, new: T) {
    if !all.contains(&new) {
        all.push(new);
        all.drain(..all.len().saturating_sub(DELETIONS_REMEMBERED));
    }
}
