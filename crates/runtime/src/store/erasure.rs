//! The archive keeps only the text that it shows.
//!
//! Staff can undo what they have hidden, and a ban or a block can change which edit counts. So a row whose text is erased
//! stays. A reading that needs the text again notes the row as [`Lacking`], which opens a gap, and the relays' copy restores it.
//! What the relays may not have by then is [spared](super::spared).

use std::collections::BTreeMap;

use folkmoot_client::{Arrival, Cause, ConversationState, Gap, GapChange, View};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_protocol::message::Body;
use folkmoot_session::names;
use folkmoot_session::timeline::Post;
use rusqlite::{OptionalExtension, Row, params};

use super::versions::Subject;
use super::{Archive, Reader};
use crate::Result;

/// A post's `erased` is 1 without its first text, and 2 without the names of its files too. `wanted` says that a gap has been
/// opened for the row. `mentioned` has those whom the member's own edit named, since a later one has to reach them.
///
/// `untidy` lists the posts that may have text to erase, since a Unix second. For `erasure`, see [`super::sweeper`].
pub(super) const UPGRADE: &str = "
    ALTER TABLE posts ADD COLUMN erased INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE posts ADD COLUMN wanted INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE amendments ADD COLUMN erased INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE amendments ADD COLUMN wanted INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE amendments ADD COLUMN mentioned BLOB;
    CREATE INDEX erased_posts ON posts (erased) WHERE erased;
    CREATE INDEX erased_edits ON amendments (erased) WHERE erased;
    CREATE TABLE untidy (
        target BLOB NOT NULL, channel BLOB NOT NULL, author BLOB NOT NULL, since_s INTEGER NOT NULL,
        PRIMARY KEY (target, channel, author)
    ) WITHOUT ROWID;
    INSERT OR IGNORE INTO untidy SELECT target, channel, author, 0 FROM amendments WHERE kind = 'edit';
    CREATE TABLE erasure (
        only INTEGER PRIMARY KEY CHECK (only = 0), events INTEGER NOT NULL DEFAULT 0, last_event BLOB,
        is_scan_due INTEGER NOT NULL DEFAULT 0, scan_from INTEGER, unlogged INTEGER NOT NULL DEFAULT 0
    );
    INSERT INTO erasure (only, unlogged) VALUES (0, EXISTS (SELECT 1 FROM amendments WHERE kind = 'delete'))";

const TEXT: u8 = 1;
const TEXT_AND_NAMES: u8 = 2;

/// A row that is to be shown, and whose text has been erased.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Lacking {
    /// As in [`super::versions`].
    version: i64,
    channel: ChannelId,
    second: u64,
}

impl Lacking {
    /// One in each channel, over all of these rows.
    pub fn gaps(rows: &[Self]) -> BTreeMap<ChannelId, Gap> {
        let mut gaps = BTreeMap::new();
        for &Self { channel, second, .. } in rows {
            let gap = gaps.entry(channel).or_insert(Gap {
                from: second,
                until: second,
                cause: Cause::Skipped,
            });
            (gap.from, gap.until) = (second.min(gap.from), second.max(gap.until));
        }
        gaps
    }
}

/// Enough to tell that verdicts may have changed: the number of control events, and how each conversation stands.
pub(super) type Verdicts = (usize, Vec<(ChannelId, ConversationState)>);

/// What a reading can make of a post.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Wording {
    Stored,
    /// The edit that counts has to be fetched again.
    LacksEdit,
    /// The post itself has to be.
    LacksPost,
}

/// A post's row, unless it is deleted.
struct Stored {
    serial: i64,
    at_ms: u64,
    is_marked: bool,
    erased: u8,
    files: Option<Vec<u8>>,
}

fn without_names(files: &[u8]) -> Result<Vec<u8>> {
    let unnamed = |file| Attachment { name: String::new(), ..file };
    Ok(Vec::from_iter(Vec::from_bytes(files)?.into_iter().map(unnamed)).to_bytes())
}

impl Archive {
    /// Has the write-ahead log emptied soon.
    pub(super) fn note_erasure(&self) -> Result<()> {
        self.has_erased.set(true);
        self.run("UPDATE erasure SET unlogged = unlogged + 1", []).map(drop)
    }

    /// For a post whose edits, or itself, have just been stored.
    pub(super) fn note_untidy(&self, post: MessageId) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO untidy SELECT target, channel, author, unixepoch() FROM amendments
            WHERE target = ? AND kind = 'edit'";
        self.run(sql, [post.0]).map(drop)
    }

    /// The records of a deleted post's files stay until the servers have been told.
    pub(super) fn erase_file_names(&self, post: MessageId) -> Result<()> {
        let sql = "SELECT serial, files FROM posts WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND files NOT NULL";
        let mut find = self.database.prepare_cached(sql)?;
        let row = find.query_row([post.0], |row| <(i64, Vec<u8>)>::try_from(row)).optional()?;
        let Some((serial, files)) = row else { return Ok(()) };
        let sql = "UPDATE posts SET files = ? WHERE serial = ?";
        self.run(sql, params![without_names(&files)?, serial]).map(drop)
    }

    /// Opens the [`Lacking::gaps`] of those rows that no gap has been opened for.
    pub(super) fn want(&self, rows: &[Lacking]) -> Result<()> {
        let mut new = Vec::new();
        for row in rows {
            let sql = match row.version > 0 {
                true => "UPDATE posts SET wanted = 1 WHERE serial = ? AND erased AND NOT wanted",
                false => {
                    "UPDATE amendments SET wanted = 1 WHERE serial = ? AND erased AND NOT wanted"
                }
            };
            new.extend(self.run(sql, [row.version.abs()])?.then_some(*row));
        }
        Lacking::gaps(&new)
            .into_iter()
            .try_for_each(|(channel, gap)| self.change_gaps(channel, &GapChange::Opened(gap)))
    }

    fn stored(&self, of: Subject) -> Result<Option<Stored>> {
        let sql = "SELECT serial, at_ms, unverified, erased, files FROM posts
            WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND (+channel, author) = (?2, ?3) AND NOT deleted";
        let read = |row: &Row<'_>| {
            let (serial, at_ms, is_marked, erased, files) = row.try_into()?;
            Ok(Stored { serial, at_ms, is_marked, erased, files })
        };
        Ok(self.database.prepare_cached(sql)?.query_row(of.values(), read).optional()?)
    }

    /// Those whom the member's own edit names, by the rule that she followed.
    fn named_in(&self, text: &str, channel: ChannelId, view: &View) -> Result<Vec<MemberKey>> {
        let all = self.names_in(text, Some(view))?;
        let all = all.iter().map(|(key, name)| (&**name, *key));
        let named = names::mentioned_among(all, |key| view.is_in(channel, key), text);
        Ok(Vec::from_iter(named.into_iter().filter(|key| *key != self.me)))
    }
}

impl Reader {
    /// Whether staff have hidden a post of this Unix millisecond, or deleted its channel.
    pub(super) fn is_hidden(&self, of: Subject, at_ms: u64, view: Option<&View>) -> bool {
        // Nothing is erased on a voucher's word.
        !view.is_some_and(View::is_provisional)
            && ((self.hides)(of.channel, of.author, of.id)
                || view.is_some_and(|view| view.keeps_purged(of.channel, of.author, at_ms)))
    }

    /// The edit whose text is to stay, or with nothing inside the first text. Nothing if the post is hidden or deleted.
    fn kept_edit(
        &self,
        of: Subject,
        post: Option<&Stored>,
        view: Option<&View>,
    ) -> Result<Option<Option<i64>>> {
        let sql =
            "SELECT 1 FROM amendments WHERE (target, channel, author, kind) = (?, ?, ?, 'delete')";
        if self.is_hidden(of, post.map_or(u64::MAX, |post| post.at_ms), view)
            || self.archive.database.prepare_cached(sql)?.exists(of.values())?
        {
            return Ok(None);
        }
        Ok(Some(self.counting_edit(of, post.is_some_and(|post| post.is_marked))?.0))
    }

    /// Erases each text of a post that is not shown. The post itself need not have come.
    pub(super) fn tidy(&self, of: Subject, view: Option<&View>) -> Result<()> {
        let (archive, post) = (&self.archive, self.archive.stored(of)?);
        let at_ms = post.as_ref().map(|post| post.at_ms);
        if archive.spare(of, at_ms.filter(|&at_ms| self.is_hidden(of, at_ms, view)), view)? {
            return Ok(());
        }
        let kept = self.kept_edit(of, post.as_ref(), view)?;
        let sql = "SELECT -serial, text FROM amendments
            WHERE (target, channel, author, kind) = (?, ?, ?, 'edit') AND (NOT erased OR wanted)";
        let edits = self.rows::<(i64, String)>(sql, of.values(), |row| row.try_into())?;
        for (version, text) in edits.into_iter().filter(|edit| kept != Some(Some(edit.0))) {
            let view = view.filter(|_| of.author == archive.me && text.contains('@'));
            let named = view.map(|view| archive.named_in(&text, of.channel, view)).transpose()?;
            archive.set_edit_text(version, "")?;
            let sql = "UPDATE amendments SET erased = 1, wanted = 0, mentioned = ifnull(?, mentioned) WHERE serial = -?";
            archive.run(sql, params![named.map(|keys| keys.to_bytes()), version])?;
            archive.note_erasure()?;
        }
        let Some(Stored { serial, erased, files, .. }) = post.filter(|_| kept != Some(None)) else {
            return Ok(());
        };
        let (erased, files) = match files {
            Some(files) if kept.is_none() => (TEXT_AND_NAMES, Some(without_names(&files)?)),
            files => (erased.max(TEXT), files),
        };
        // The names of its files are wanted for as long as the post is shown.
        let is_wanted = kept.is_some() && erased == TEXT_AND_NAMES;
        let sql = "UPDATE posts SET text = '', edited = 0, files = ?2, erased = ?3, wanted = wanted AND ?4
            WHERE serial = ?1 AND (erased < ?3 OR wanted > ?4)";
        match archive.run(sql, params![serial, files, erased, is_wanted])? {
            true => archive.note_erasure(),
            false => Ok(()),
        }
    }

    /// Takes from another copy of a stored message what has been erased of it, and is shown again. Says whether there was any.
    pub(super) fn restore(
        &self,
        Arrival { message, .. }: &Arrival,
        view: Option<&View>,
    ) -> Result<bool> {
        let (archive, Some(of)) = (&self.archive, Subject::of(message)) else { return Ok(false) };
        if let Body::Edit { text, .. } = &message.content.body {
            let sql = "SELECT -serial FROM amendments WHERE id = ? AND erased";
            let Some(version) = self.rows(sql, [message.id.0], |row| row.get(0))?.pop() else {
                return Ok(false);
            };
            let is_kept =
                self.kept_edit(of, archive.stored(of)?.as_ref(), view)? == Some(Some(version));
            if is_kept {
                archive.set_edit_text(version, text)?;
                archive.note_untidy(of.id)?;
            }
            let sql = "UPDATE amendments SET erased = NOT ?1, wanted = 0 WHERE serial = -?2 AND (?1 OR wanted)";
            return archive.run(sql, params![is_kept, version]).map(|_| is_kept);
        }
        let (Some(parts), Some(post)) = (message.content.body.post(), archive.stored(of)?) else {
            return Ok(false);
        };
        if post.erased == 0 {
            return archive.restore_first_text(of.id, parts.text).map(|()| false);
        }
        let Some(edit) = self.kept_edit(of, Some(&post), view)? else {
            let sql = "UPDATE posts SET wanted = 0 WHERE serial = ? AND wanted";
            return archive.run(sql, [post.serial]).map(|_| false);
        };
        let (text, erased) = if edit.is_none() { (parts.text, 0) } else { ("", TEXT) };
        let files = post.files.map(|_| parts.files.to_vec().to_bytes());
        let sql = "UPDATE posts SET text = ?2, files = ?3, erased = ?4, wanted = 0 WHERE serial = ?1 AND (erased > ?4 OR wanted)";
        match archive.run(sql, params![post.serial, text, files, erased])? {
            true => archive.note_untidy(of.id).map(|()| true),
            false => Ok(false),
        }
    }

    /// For a post that is shown in this version, and whose first text or whose shown one is empty. Notes what it lacks.
    pub(super) fn wording(&self, post: &Post, version: i64) -> Result<Wording> {
        let (serial, channel) = (post.serial.cast_signed(), post.channel);
        let is_lacking = |sql, version: i64, least: u8| {
            let row = self.rows(sql, params![version.abs(), least], |row| row.try_into())?.pop();
            if let Some((false, second)) = row {
                self.archive.lacking.borrow_mut().push(Lacking { version, channel, second });
            }
            Ok::<_, crate::Error>(row.is_some())
        };
        let sql = "SELECT wanted, ifnull(at_ms, written_ms) / 1000 FROM amendments WHERE serial = ? AND erased >= ?";
        let lacks_edit = version < 0 && post.text.is_empty() && is_lacking(sql, version, TEXT)?;
        let sql = "SELECT wanted, at_ms / 1000 FROM posts WHERE serial = ? AND erased >= ?";
        Ok(match is_lacking(sql, serial, if version < 0 { TEXT_AND_NAMES } else { TEXT })? {
            true => Wording::LacksPost,
            false if lacks_edit => Wording::LacksEdit,
            false => Wording::Stored,
        })
    }

    /// Notes all that is lacking, for a search, which would not meet it. It looks only if a verdict may have changed since it last did.
    pub fn look_for_lacking(&self, view: &View) -> Result<()> {
        let conversations = view.conversations().into_iter().map(|it| (it.channel, it.state));
        let verdicts = (view.authority().events().len(), conversations.collect());
        if self.archive.looked_for_lacking.borrow().as_ref() == Some(&verdicts) {
            return Ok(());
        }
        let sql = "SELECT id, channel, author FROM posts INDEXED BY erased_posts WHERE erased AND NOT deleted
            UNION SELECT target, channel, author FROM amendments INDEXED BY erased_edits WHERE erased";
        for Subject { id, channel, author } in self.rows(sql, [], Subject::read)? {
            if !(self.hides)(channel, author, id) {
                self.post(id)?;
            }
        }
        self.archive.looked_for_lacking.replace(Some(verdicts));
        Ok(())
    }

    /// What readings have found lacking since the last call. Give it to the writer.
    pub fn take_lacking(&self) -> Vec<Lacking> {
        self.archive.lacking.take()
    }
}
