//! Giving files to the servers that should have them, from whichever server has them.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};

use folkmoot_client::View;
use folkmoot_protocol::file::{Blob, Ciphertext, FileHash, NotedFile};
use folkmoot_protocol::ids::MemberKey;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};

use super::Community;
use crate::files::{
    COPIES, COPIES_AT_ONCE, COPIES_PER_NOTE, Copied, Fault, Faults, FileError, Keep, Proof,
    READ_BACK_NOTE_EVERY, Server, TIDYING_PATIENCE,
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
    /// All that are to go have said so. One that stays has not.
    Unseen,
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
    /// It need only see that nothing is left on the other servers alone.
    is_retiring: bool,
    /// Only the owner retires servers.
    is_the_owners: bool,
    fates: BTreeMap<[u8; 32], Fate>,
    /// The files that are where they should be.
    placed: BTreeSet<FileHash>,
}

impl<'a> Copying<'a> {
    pub fn new(community: &'a Community, view: &View, to: Vec<Server>, proof: Proof) -> Self {
        let (mut in_use, mut retired) = (Server::read(view), Server::earlier(view));
        in_use.retain(|server| !to.contains(server));
        in_use.extend(to.clone());
        retired.retain(|server| !to.contains(server));
        let (fates, placed) = Default::default();
        let is_the_owners = view.authority().owner() == Some(view.me());
        let is_retiring = false;
        Self { community, to, proof, in_use, retired, is_retiring, is_the_owners, fates, placed }
    }

    pub fn retiring(self, is_retiring: bool) -> Self {
        Self { is_retiring, ..self }
    }

    pub fn without_retired(self) -> Self {
        Self { retired: Vec::new(), ..self }
    }

    /// Whether the servers in use have nothing more to give of it.
    pub fn has_settled(&self, blob: &impl Ciphertext) -> bool {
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

    /// The same for files whose posts we cannot read. Their authors can delete these copies too.
    pub async fn copy_noted(&mut self, mut files: Vec<NotedFile>) -> Result<()> {
        files.retain(|file| !self.placed.contains(&file.hash));
        let me = self.community.me();
        self.copy(files.into_iter().map(|file| (file, me)).collect()).await
    }

    /// Deletes any copies that we have made of these. Their authors may have looked for them before they were there.
    pub async fn take_back(&self, deleted: &BTreeSet<NotedFile>) -> Result<()> {
        let (blossom, signer) = (&self.community.0.blossom, &self.community.deleter().await?);
        let copies = &Vec::from_iter(deleted.iter().map(|file| signer.owning(file)));
        let from = |server| async move {
            for some in copies.chunks(COPIES_AT_ONCE) {
                let each = Vec::from_iter(some.iter().map(|it| blossom.delete(server, it, signer)));
                timeout(TIDYING_PATIENCE, join_all(each)).await.ok()?;
            }
            Some(())
        };
        join_all(Vec::from_iter(self.to.iter().map(from))).await;
        Ok(())
    }

    /// Takes each with its author. One file's failure does not stop the others.
    pub async fn copy(&mut self, mut blobs: Vec<(impl Ciphertext, MemberKey)>) -> Result<()> {
        let (mut listed, this) = (BTreeSet::new(), &*self);
        blobs.retain(|(blob, _)| !this.has_settled(blob) && listed.insert(blob.id()));
        let each = blobs.into_iter().map(|(blob, by)| async move {
            (blob.id(), blob.hash(), this.copy_one(blob, by).await)
        });
        let fates = stream::iter(Vec::from_iter(each)).buffer_unordered(COPIES_AT_ONCE);
        let (fates, mut outcome) = (fates.collect::<Vec<_>>().await, Ok(()));
        for (id, hash, fate) in fates {
            match fate {
                Ok(fate) => {
                    self.placed
                        .extend(matches!(fate, Fate::InPlace | Fate::Copied).then_some(hash));
                    self.fates.insert(id, fate);
                }
                Err(Error::Files(error)) => {
                    outcome = Err(FileError::NotCopied(error.to_string()).into())
                }
                Err(error) => return Err(error),
            }
        }
        outcome
    }

    async fn copy_one(&self, blob: impl Ciphertext, author: MemberKey) -> Result<Fate> {
        let blossom = &self.community.0.blossom;
        let asked = self.to.iter().map(|server| blossom.holds(server, &blob, Proof::Word));
        let answers = join_all(Vec::from_iter(asked)).await;
        let serving = answers.iter().flatten().count();
        let claims = self.to.iter().zip(answers).filter(|(_, holds)| *holds == Some(true));
        let claims = Vec::from_iter(claims.map(|(server, _)| server));
        let holders = blossom.proven(&claims, &blob, self.proof).await;
        let has_enough = holders.len() >= serving.clamp(1, COPIES);
        let wants_own = has_enough && self.is_leaving_its_server(&blob).await;
        if has_enough && !wants_own && blossom.outlasting(&self.to, &holders).await.is_empty() {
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
        let file = (blob.clone(), sealed);
        if wants_own {
            blossom.put_on_one(&file, &signer, &holders).await?;
        }
        blossom.put(&file, &signer, &self.to, &holders, |_| ()).await?;
        // A server may answer an upload with the damaged copy that it has, and keep that.
        if !claims.is_empty() && holders.is_empty() {
            blossom.get(&blob, &[&self.to], Keep::Ciphertext, |_| ()).await?;
        }
        Ok(Fate::Copied)
    }

    /// Whether we are about to retire a server that has it. Whoever uploaded the copies that stay can delete them, and servers do
    /// not say who that was. So one must be our own.
    async fn is_leaving_its_server(&self, blob: &impl Ciphertext) -> bool {
        let going = self.in_use.iter().filter(|server| !self.to.contains(server));
        let asked = going.map(|server| self.community.0.blossom.still_has(server, blob));
        self.is_retiring
            && self.is_the_owners
            && join_all(Vec::from_iter(asked)).await.contains(&true)
    }

    /// For a file that no server gave. Out of reach is not lost.
    async fn judge(&self, blob: &impl Ciphertext, faults: Faults) -> Result<Fate> {
        let in_use = self.unanswered(blob, &self.in_use, &faults).await;
        let stays = |(name, _): &(String, Fault)| self.to.iter().any(|it| it.name() == name);
        if !in_use.0.is_empty() && self.is_retiring && in_use.0.iter().all(stays) {
            return Ok(Fate::Unseen);
        } else if !in_use.0.is_empty() {
            return Err(FileError::Unavailable(in_use).into());
        }
        let retired = self.unanswered(blob, &self.retired, &faults).await;
        Ok(if retired.0.is_empty() { Fate::Lost } else { Fate::Stranded(retired) })
    }

    async fn unanswered(
        &self,
        blob: &impl Ciphertext,
        servers: &[Server],
        faults: &Faults,
    ) -> Faults {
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
