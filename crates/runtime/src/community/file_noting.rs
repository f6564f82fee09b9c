//! Giving notes to the files that the member posted under an earlier release, so that stewards who cannot read them refill them.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_client::{Command, View};
use folkmoot_protocol::file::{Blob, FileNote};
use folkmoot_protocol::ids::Scope;

use super::Community;
use crate::Result;
use crate::store::{Note, PostedBlob};

impl Community {
    /// Says whether all have one. It is done once for a home, and ends only when the relays have shown every note.
    pub(super) async fn note_earlier_files(&self, view: &View) -> Result<bool> {
        if !self.read_note(Note::FilesNoted).await?.is_empty() {
            return Ok(true);
        }
        let mut own = self.read_stored(|reader| reader.blobs(true)).await?;
        own.retain(|PostedBlob { channel, .. }| {
            view.conversation(*channel).is_none()
                && view.authority().is_member(channel.scope(), view.me())
        });
        if own.is_empty() {
            return Ok(true);
        }
        let noted = self.noted_files(Vec::new()).await?;
        if !noted.is_whole {
            return Ok(false);
        }
        let known =
            BTreeSet::from_iter(noted.posted.keys().chain(&noted.deleted).map(|it| it.hash));
        let mut lacking = BTreeMap::<Scope, Vec<Blob>>::new();
        for posted in own.into_iter().filter(|it| !known.contains(&it.blob.hash)) {
            lacking.entry(posted.channel.scope()).or_default().push(posted.blob);
        }
        if lacking.is_empty() {
            self.write_note(Note::FilesNoted, b"all".into()).await?;
        }
        for (&scope, all) in &lacking {
            for blobs in all.chunks(FileNote::MOST_FILES) {
                self.task(Command::NotePostedFiles { scope, blobs: blobs.into() }).await?;
            }
        }
        Ok(lacking.is_empty())
    }
}
