//! Giving notes to the files that were posted under an earlier release, so that stewards who cannot read them refill them.
//!
//! An author notes her own when she returns. Some never do, so the owner notes the rest as she switches the format, after which
//! no earlier release posts. She uses the key that she shares with each author, who can so end the note and delete its copies.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_client::{Command, NotedFiles, View};
use folkmoot_protocol::file::{Blob, FileNote};
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Community;
use super::file_inventory::Inventory;
use crate::Result;
use crate::files::COPIES_AT_ONCE;
use crate::store::{Note, PostedBlob};

impl Community {
    /// Says whether all of the member's own have one. It is done once for a home, and ends only when the relays have shown every note.
    pub(super) async fn note_earlier_files(&self, view: &View) -> Result<bool> {
        if !self.read_note(Note::FilesNoted).await?.is_empty() {
            return Ok(true);
        }
        let mut own = self.read_stored(|reader| reader.blobs(true)).await?;
        own.retain(|posted| may_note(view, posted));
        if own.is_empty() {
            return Ok(true);
        }
        let noted = self.noted_files(Vec::new()).await?;
        if !noted.is_whole {
            return Ok(false);
        }
        let had_all = self.note_lacking(own, &noted).await?;
        if had_all {
            self.write_note(Note::FilesNoted, b"all".into()).await?;
        }
        Ok(had_all)
    }

    /// For the owner, just before the switch. It reads all the history that she can.
    pub(super) async fn note_everyones_earlier_files(&self, view: &View) -> Result<()> {
        let listing = Inventory::new(self, Vec::new()).take(self, |_| true).await?;
        if let Err(error) = listing.check_read() {
            tracing::warn!("some earlier files are left for their authors to note: {error}");
        }
        let (mut all, now_s) = (listing.blobs, self.signer().await?.now_s);
        all.retain(|posted| may_note(view, posted) && posted.at_ms / 1000 < now_s);
        if !all.is_empty() {
            self.note_lacking(all, &self.noted_files(Vec::new()).await?).await?;
        }
        Ok(())
    }

    /// Says whether there were none.
    async fn note_lacking(&self, all: Vec<PostedBlob>, noted: &NotedFiles) -> Result<bool> {
        let known =
            BTreeSet::from_iter(noted.posted.keys().chain(&noted.deleted).map(|it| it.hash));
        let mut lacking = BTreeMap::<_, Vec<Blob>>::new();
        for posted in all.into_iter().filter(|it| !known.contains(&it.blob.hash)) {
            lacking.entry((posted.channel.scope(), posted.author)).or_default().push(posted.blob);
        }
        let mut tasks = Vec::new();
        for (&(scope, author), all) in &lacking {
            for blobs in all.chunks(FileNote::MOST_FILES) {
                tasks.push(self.task(Command::NotePostedFiles {
                    scope,
                    author,
                    blobs: blobs.into(),
                }));
            }
        }
        stream::iter(tasks).buffer_unordered(COPIES_AT_ONCE).try_collect::<Vec<_>>().await?;
        Ok(lacking.is_empty())
    }
}

fn may_note(view: &View, PostedBlob { channel, .. }: &PostedBlob) -> bool {
    view.conversation(*channel).is_none() && view.authority().is_member(channel.scope(), view.me())
}

/// Those who may have noted the files of a post of the member's.
pub(super) fn noters(view: &View, channel: ChannelId, at_ms: u64) -> Vec<MemberKey> {
    let is_earlier = view.switched_at().is_none_or(|at| at_ms / 1000 < at);
    let owner = view.switched_by().or(view.authority().owner());
    let is_another =
        |&owner: &MemberKey| owner != view.me() && view.conversation(channel).is_none();
    [view.me()].into_iter().chain(owner.filter(|it| is_earlier && is_another(it))).collect()
}
