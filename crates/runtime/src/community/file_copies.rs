//! Giving files to the servers that should have them, from whichever server has them.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};

use folkmoot_client::View;
use folkmoot_protocol::file::Blob;
use folkmoot_protocol::ids::MemberKey;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};

use super::Community;
use crate::files::{
    COPIES, COPIES_AT_ONCE, COPIES_PER_NOTE, Copied, Fault, Faults, FileError, Keep, Proof,
    READ_BACK_NOTE_EVERY, Server,
};
use crate::host::timeout;
use crate::store::{Job, Note, PostedBlob};
use crate::{Error, Result};

enum Fate {
    InPlace,
    Copied,
    /// Every server has said that it has no good copy.
    Lost,
    /// Those in use have said so, and these retired ones have not.
    Stranded(Faults),
}

/// One copying: where it takes files, where it may find them, and what has become of each.
pub(super) struct Copying<'a> {
    community: &'a Community,
    to: Vec<Server>,
    /// What one of those must give to be spared a copy.
    proof: Proof,
    /// A file fails while it is not to be had and one of these is out of reach.
    in_use: Vec<Server>,
    retired: Vec<Server>,
    fates: BTreeMap<[u8; 32], Fate>,
}

impl<'a> Copying<'a> {
    pub fn new(community: &'a Community, view: &View, to: Vec<Server>, proof: Proof) -> Self {
        let (mut in_use, mut retired) = (Server::read(view), Server::earlier(view));
        in_use.retain(|server| !to.contains(server));
        in_use.extend(to.clone());
        retired.retain(|server| !to.contains(server));
        Self { community, to, proof, in_use, retired, fates: BTreeMap::new() }
    }

    pub fn without_retired(self) -> Self {
        Self { retired: Vec::new(), ..self }
    }

    /// Whether the servers in use have nothing more to give of it.
    pub fn has_settled(&self, blob: &Blob) -> bool {
        self.fates.contains_key(&blob.id())
    }

    /// Fails if a retired server may be all that has a file of this age, and a listed one would still keep it.
    pub fn check_not_stranded(&self, blob: &Blob, age_s: u64) -> Result<()> {
        let is_wanted = || !self.community.0.blossom.keepers(&self.to, age_s).is_empty();
        match self.fates.get(&blob.id()) {
            Some(Fate::Stranded(faults)) if is_wanted() => {
                Err(FileError::Stranded(faults.clone()).into())
            }
            _ => Ok(()),
        }
    }

    pub fn tally(&self) -> Copied {
        let count = |is: fn(&&Fate) -> bool| self.fates.values().filter(is).count();
        Copied {
            checked: self.fates.len(),
            copied: count(|fate| matches!(fate, Fate::Copied)),
            lost: count(|fate| matches!(fate, Fate::Lost | Fate::Stranded(_))),
            gave_up: false,
        }
    }

    /// Whether servers have only said that they have it.
    pub fn has_trusted(&self, blob: &Blob) -> bool {
        self.proof < Proof::Whole && matches!(self.fates.get(&blob.id()), Some(Fate::InPlace))
    }

    /// Whether one of the servers that should have it gives all of it. `heading` names those servers and the change.
    ///
    /// A command may end first, so this notes how far each server has got, and goes on from there.
    pub async fn finds_sound_copy(&self, blob: &Blob, heading: &[u8]) -> Result<bool> {
        let heading = [heading, &blob.id()].concat();
        let mut noted = self.community.read_note(Note::ReadSoFar).await?;
        let counts = noted.strip_prefix(&heading[..]).unwrap_or_default().as_chunks().0;
        let count = |at| counts.get(at).copied().map_or(0, u32::from_le_bytes);
        let sound = Vec::from_iter((0..self.to.len()).map(count).map(AtomicU32::new));
        let mut reading = pin!(self.community.0.blossom.has_sound_copy(blob, &self.to, &sound));
        loop {
            if let Ok(is_sound) = timeout(READ_BACK_NOTE_EVERY, &mut reading).await {
                return Ok(is_sound);
            }
            let mut note = heading.clone();
            note.extend(sound.iter().flat_map(|it| it.load(Ordering::Relaxed).to_le_bytes()));
            if std::mem::replace(&mut noted, note.clone()) != note {
                self.community.write_note(Note::ReadSoFar, note).await?;
            }
        }
    }

    /// Copies these again, and from now on takes no server's word.
    pub async fn mend(&mut self, all: &[PostedBlob]) -> Result<()> {
        self.proof = Proof::Whole;
        all.iter().for_each(|posted| _ = self.fates.remove(&posted.blob.id()));
        self.copy_posted(all).await
    }

    /// Remembers whose files it has copied, so as to delete the copies when their posts are.
    pub async fn copy_posted(&mut self, all: &[PostedBlob]) -> Result<()> {
        let mut outcome = Ok(());
        for some in all.chunks(COPIES_PER_NOTE) {
            let blobs = some.iter().map(|posted| (posted.blob.clone(), posted.author)).collect();
            outcome = outcome.and(self.copy(blobs).await);
            for PostedBlob { blob, post, .. } in some {
                // One that failed may have reached some server.
                if matches!(self.fates.get(&blob.id()), None | Some(Fate::Copied)) {
                    self.community.0.dispatch.store.message_writer.send(Job::FilesCopied(*post));
                }
            }
        }
        outcome
    }

    /// Takes each with its author. One file's failure does not stop the others.
    pub async fn copy(&mut self, mut blobs: Vec<(Blob, MemberKey)>) -> Result<()> {
        let (mut listed, this) = (BTreeSet::new(), &*self);
        blobs.retain(|(blob, _)| !this.has_settled(blob) && listed.insert(blob.id()));
        let each = blobs
            .into_iter()
            .map(|(blob, by)| async move { (blob.id(), this.copy_one(blob, by).await) });
        let fates = stream::iter(Vec::from_iter(each)).buffer_unordered(COPIES_AT_ONCE);
        let (fates, mut outcome) = (fates.collect::<Vec<_>>().await, Ok(()));
        for (id, fate) in fates {
            match fate {
                Ok(fate) => _ = self.fates.insert(id, fate),
                Err(Error::Files(error)) => {
                    outcome = Err(FileError::NotCopied(error.to_string()).into())
                }
                Err(error) => return Err(error),
            }
        }
        outcome
    }

    async fn copy_one(&self, blob: Blob, author: MemberKey) -> Result<Fate> {
        let blossom = &self.community.0.blossom;
        let asked = self.to.iter().map(|server| blossom.holds(server, &blob, Proof::Word));
        let answers = join_all(Vec::from_iter(asked)).await;
        let serving = answers.iter().flatten().count();
        let claims = self.to.iter().zip(answers).filter(|(_, holds)| *holds == Some(true));
        let claims = Vec::from_iter(claims.map(|(server, _)| server));
        let holders = blossom.proven(&claims, &blob, self.proof).await;
        if holders.len() >= serving.clamp(1, COPIES)
            && blossom.outlasting(&self.to, &holders).await.is_empty()
        {
            return Ok(Fate::InPlace);
        }
        let from = [&self.in_use[..], &self.retired];
        let sealed = match blossom.get(&blob, &from, Keep::Ciphertext, |_| ()).await {
            Err(Error::Files(FileError::Unavailable(faults))) => {
                return self.judge(&blob, faults).await;
            }
            sealed => sealed?,
        };
        let signer = self.community.signer().await?.shared_with(author);
        blossom.put(&(blob.clone(), sealed), &signer, &self.to, &holders, |_| ()).await?;
        // A server may answer an upload with the damaged copy that it has, and keep that.
        if !claims.is_empty() && holders.is_empty() {
            blossom.get(&blob, &[&self.to], Keep::Ciphertext, |_| ()).await?;
        }
        Ok(Fate::Copied)
    }

    /// For a file that no server gave. Out of reach is not lost.
    async fn judge(&self, blob: &Blob, faults: Faults) -> Result<Fate> {
        let in_use = self.unanswered(blob, &self.in_use, &faults).await;
        if !in_use.0.is_empty() {
            return Err(FileError::Unavailable(in_use).into());
        }
        let retired = self.unanswered(blob, &self.retired, &faults).await;
        Ok(if retired.0.is_empty() { Fate::Lost } else { Fate::Stranded(retired) })
    }

    async fn unanswered(&self, blob: &Blob, servers: &[Server], faults: &Faults) -> Faults {
        let (blossom, mut unanswered) = (&self.community.0.blossom, Faults::default());
        for (name, fault) in faults.0.clone() {
            let Some(server) = servers.iter().find(|one| one.name() == name) else { continue };
            let confirmed = match fault {
                Fault::Missing => blossom.confirm_missing(server).await,
                Fault::Altered => blossom.confirm_altered(server, blob).await,
                _ => Ok(()),
            };
            let fault = confirmed.err().unwrap_or(fault);
            unanswered.0.extend((!fault.is_final()).then_some((name, fault)));
        }
        unanswered
    }
}
