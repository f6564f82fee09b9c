//! What is unread although a channel's mark may have passed its date.
//!
//! The mark says only how far down the member has read. A mention further up may never have been on screen, and a post may
//! arrive after later ones were read. Each of those has a row in `unseen` until it has been shown.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use folkmoot_client::{Arrival, View};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId, PublicKey};
use folkmoot_protocol::limits::MAX_MENTIONS;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::roles::Crowd;
use folkmoot_session::names;
use rusqlite::{OptionalExtension, params};

use super::Archive;
use super::archive::time;
use crate::Result;
use crate::limits::POST_SKEW_S;

/// `edit` is the serial of the amendment that added the mention, if one did.
pub(super) const TABLE: &str = "
    CREATE TABLE unseen (
        id BLOB NOT NULL, author BLOB NOT NULL, channel BLOB NOT NULL, at_ms INTEGER NOT NULL,
        is_mention INTEGER NOT NULL, edit INTEGER, PRIMARY KEY (id, author)
    ) WITHOUT ROWID;
    CREATE INDEX unseen_in ON unseen (channel, is_mention, at_ms);
    INSERT INTO unseen SELECT id, author, channel, at_ms, 1, NULL FROM posts LEFT JOIN marks USING (channel)
        WHERE mentions_me AND at_ms > ifnull(read_ms, 0);
    DROP INDEX mentions;
    CREATE TRIGGER unseen_deleted AFTER UPDATE OF deleted ON posts BEGIN DELETE FROM unseen WHERE id = new.id; END;
    CREATE TRIGGER unseen_moved AFTER UPDATE OF at_ms ON posts BEGIN
        UPDATE unseen SET at_ms = new.at_ms WHERE id = new.id;
    END;
";

/// `is_mention` is 2 for a mention that does not count while only staff may post or its author is timed out, since it could have been backdated to get round that.
pub(super) const WAITING: &str =
    "CREATE INDEX waiting_mentions ON unseen (channel) WHERE is_mention = 2";

/// `is_mention` for one that an edit has added to a post from a time that the member cannot read. It counts if the post comes,
/// which it does only if it was sent later than it was written.
pub(super) const AWAITS_ITS_POST: u8 = 3;

/// The unread marked posts with mentions, which an earlier format did not keep waiting.
pub(super) const SWALLOWED: &str =
    "CREATE TABLE swallowed AS SELECT serial FROM posts LEFT JOIN marks USING (channel)
    WHERE unverified AND length(mentions) > 1 AND NOT mentions_me AND at_ms > ifnull(read_ms, 0)";

impl Archive {
    /// Has those of [`SWALLOWED`] wait that name the member, and that a lockdown can have marked.
    pub(super) fn recover_swallowed(&self, view: &View) -> Result<()> {
        if !self.database.prepare("SELECT 1 FROM swallowed")?.exists([])? {
            return Ok(());
        }
        let transaction = self.database.unchecked_transaction()?;
        let sql =
            "SELECT serial, author, channel, at_ms, mentions FROM swallowed CROSS JOIN posts USING (serial)
            WHERE author != ?1 AND NOT deleted";
        let mut statement = self.database.prepare(sql)?;
        for row in
            statement.query_map([self.me.0], |row| <(u64, _, _, _, Vec<u8>)>::try_from(row))?
        {
            let (serial, author, channel, at_ms, mentions) = row?;
            let author = PublicKey(author);
            let names_me = |key| match Crowd::of(key) {
                Some(crowd @ Crowd::Holders(role)) => {
                    view.holds(self.me, role) && view.may_mention(author, crowd)
                }
                _ => key == self.me,
            };
            if Vec::from_bytes(&mentions)?.into_iter().any(names_me)
                && view.preceded_staff_only(author, ChannelId(channel), at_ms)
            {
                let sql = "INSERT OR IGNORE INTO unseen SELECT id, author, channel, at_ms, 2, NULL FROM posts WHERE serial = ?";
                self.run(sql, [serial])?;
            }
        }
        self.run("DELETE FROM swallowed", [])?;
        Ok(transaction.commit()?)
    }

    /// Call it for each message that was new to the archive. `name` is what the member goes by on this device.
    pub(super) fn note_unseen(
        &self,
        arrival: &Arrival,
        view: Option<&View>,
        name: &str,
    ) -> Result<()> {
        let content = &arrival.message.content;
        if content.author == self.me || arrival.mark.is_some() || self.is_ordinary(arrival)? {
            return Ok(());
        }
        let waits = arrival.hidden.is_some();
        let may_wait = |view: &View| {
            view.precedes_restriction(content.author, content.channel, arrival.at_ms)
                && (arrival.mentions(self.me) || !content.body.is_post())
        };
        if waits && !view.is_some_and(may_wait) && !matches!(content.body, Body::Delete { .. }) {
            return Ok(());
        }
        let is_direct = view.is_some_and(|view| view.conversation(content.channel).is_some());
        let as_mention = u8::from(waits).saturating_add(1);
        let (author, channel) = (content.author.0, content.channel.0);
        match &content.body {
            Body::Post { .. } | Body::RichPost { .. } => {
                // History that is fetched from under the mark is not news.
                let sql = "INSERT OR IGNORE INTO unseen SELECT id, author, channel, at_ms, ?4, NULL FROM posts
                    WHERE iif(?3 > ifnull((SELECT read_ms FROM marks WHERE channel = ?2), 0), ?4, ?5)
                    AND substr(id, 17) = substr(?1, 17) AND id = ?1 AND NOT deleted";
                let (id, is_mention) =
                    (arrival.message.id.0, if arrival.mentions(self.me) { as_mention } else { 0 });
                self.run(sql, params![id, channel, time(arrival.at_ms), is_mention, arrival.live])?;
            }
            Body::Edit { of, text }
                if !is_direct && self.is_named_in(text, content.channel, view, name)? =>
            {
                let sql = "UPDATE amendments SET names_me = 1 WHERE id = ?";
                self.run(sql, [arrival.message.id.0])?;
                // The edit comes to whomever it names, and its post may not have.
                let sql = "INSERT OR IGNORE INTO unseen SELECT ?1, ?2, ?3, ?4, ?7, (SELECT max(serial) FROM amendments)
                    WHERE (?5 OR ?6 > ifnull((SELECT read_ms FROM marks WHERE channel = ?3), 0)) AND NOT EXISTS (
                        SELECT 1 FROM posts WHERE substr(id, 17) = substr(?1, 17) AND id = ?1
                        AND (mentions_me OR mark NOT NULL OR (author, channel) != (?2, ?3))
                    ) AND NOT EXISTS (SELECT 1 FROM amendments WHERE (target, channel, author, kind) = (?1, ?3, ?2, 'delete'))";
                let (written, at) = (time(of.written_ms(content.written_ms)), time(arrival.at_ms));
                let second = of.written_ms(content.written_ms) / 1000;
                let seconds =
                    second.saturating_sub(POST_SKEW_S)..=second.saturating_add(POST_SKEW_S);
                let is_kept_out = |view: &View| view.was_kept_out(content.channel, seconds);
                let may_never_come = !waits && view.is_some_and(is_kept_out);
                let as_mention = if may_never_come { AWAITS_ITS_POST } else { as_mention };
                self.run(
                    sql,
                    params![of.0, author, channel, written, arrival.live, at, as_mention],
                )?;
                self.apply_added_mention(*of)?;
            }
            Body::Delete { of } => {
                self.run("DELETE FROM unseen WHERE (id, author) = (?, ?)", params![of.0, author])?;
            }
            Body::Edit { .. } | Body::React { .. } | Body::Unknown(_) => {}
        }
        Ok(())
    }

    /// Lets the mentions count that have waited until their author may post in a channel again. Gives their posts.
    pub(super) fn release_mentions(
        &self,
        channel: ChannelId,
        author: MemberKey,
    ) -> Result<Vec<MessageId>> {
        let sql = "UPDATE unseen SET is_mention = 1 WHERE channel = ? AND author = ? AND is_mention = 2 RETURNING id, author";
        let mut statement = self.database.prepare_cached(sql)?;
        let rows = statement.query_map(params![channel.0, author.0], |row| row.try_into())?;
        let mut posts = Vec::new();
        for (id, author) in rows.collect::<Result<Vec<(_, [u8; 32])>, _>>()? {
            let sql = "UPDATE posts SET mentions_me = 1 WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND author = ?2";
            posts.extend(self.run(sql, params![id, author])?.then_some(MessageId(id)));
        }
        Ok(posts)
    }

    pub(super) fn has_waiting_mentions(&self) -> Result<bool> {
        let sql = "SELECT 1 FROM unseen INDEXED BY waiting_mentions WHERE is_mention = 2";
        Ok(self.database.prepare_cached(sql)?.exists([])?)
    }

    /// The channels and authors for which that is due at the Unix second `now`.
    pub(super) fn releasable(&self, view: &View, now: u64) -> Result<Vec<(ChannelId, MemberKey)>> {
        let sql = "SELECT channel FROM unseen INDEXED BY waiting_mentions WHERE is_mention = 2 AND channel > ? ORDER BY channel";
        let mut next = self.database.prepare_cached(sql)?;
        let (mut due, mut after) = (Vec::new(), Vec::new());
        while let Some(id) = next.query_row([&after], |row| row.get(0).map(ChannelId)).optional()? {
            after = id.0.into();
            if view.is_staff_only(id) {
                continue;
            }
            let sql = "SELECT DISTINCT author FROM unseen INDEXED BY waiting_mentions WHERE is_mention = 2 AND channel = ?";
            let mut authors = self.database.prepare_cached(sql)?;
            for author in authors.query_map([id.0], |row| row.get(0).map(PublicKey))? {
                let author = author?;
                due.extend((!view.is_timed_out(author, now)).then_some((id, author)));
            }
        }
        Ok(due)
    }

    /// Whether it is a post after its channel's mark that does not mention the member, as nearly all are.
    fn is_ordinary(&self, arrival: &Arrival) -> Result<bool> {
        let content = &arrival.message.content;
        let passed = "SELECT 1 FROM marks WHERE channel = ? AND read_ms >= ?";
        let values = params![content.channel.0, time(arrival.at_ms)];
        Ok(content.body.is_post()
            && arrival.at_ms > 0
            && !arrival.mentions(self.me)
            && !self.database.prepare_cached(passed)?.exists(values)?)
    }

    /// An edit carries no list of mentions, so its text is read by the rule that its author followed.
    fn is_named_in(
        &self,
        text: &str,
        channel: ChannelId,
        view: Option<&View>,
        name: &str,
    ) -> Result<bool> {
        if !text.contains('@') {
            return Ok(false);
        }
        let own = "SELECT name FROM names WHERE member = ?";
        let own = self.database.query_row(own, [self.me.0], |row| row.get(0)).optional()?;
        let joined_as = || Some(view?.member(self.me)?.name);
        let stored: String = own.or_else(joined_as).unwrap_or_default();
        // This device may lack the post under the member's new name, and so may the author's.
        let own = BTreeSet::from([stored.to_lowercase(), name.to_lowercase()]);
        let own = own.iter().map(|name| (&**name, self.me));
        if names::mentioned(own.clone(), text).is_empty() {
            return Ok(false);
        }
        let mut others = self.names_in(text, view)?;
        others.remove(&self.me);
        let all = others.iter().map(|(key, name)| (&**name, *key)).chain(own);
        let can_read = |key| key == self.me || view.is_none_or(|view| view.is_in(channel, key));
        let named = names::mentioned_among(all, can_read, text);
        Ok(named.contains(&self.me) && named.len() <= MAX_MENTIONS)
    }

    /// Makes a stored post mention this member, if its author has named them in an edit.
    pub(super) fn apply_added_mention(&self, post: MessageId) -> Result<()> {
        let sql = "SELECT serial, at_ms, mentions FROM posts WHERE substr(id, 17) = substr(?1, 17) AND id = ?1
            AND NOT (mentions_me OR deleted OR unverified) AND mark IS NULL AND EXISTS (SELECT 1 FROM amendments AS a
                WHERE (a.target, a.channel, a.author) = (posts.id, posts.channel, posts.author) AND names_me)";
        let mut find = self.database.prepare_cached(sql)?;
        let found =
            find.query_row([post.0], |row| <(i64, i64, Vec<u8>)>::try_from(row)).optional()?;
        let Some((serial, at_ms, mentions)) = found else { return Ok(()) };
        let mentions = [Vec::from_bytes(&mentions)?, vec![self.me]].concat().to_bytes();
        let sql = "UPDATE posts SET mentions_me = 1, mentions = ? WHERE serial = ?";
        self.run(sql, params![mentions, serial])?;
        let sql = "UPDATE unseen SET at_ms = ?, is_mention = iif(is_mention = ?, 1, is_mention) WHERE id = ?";
        self.run(sql, params![at_ms, AWAITS_ITS_POST, post.0]).map(drop)
    }

    pub(super) fn note_seen(&self, post: MessageId) -> Result<()> {
        self.run("DELETE FROM unseen WHERE id = ?", [post.0]).map(drop)
    }

    /// The member has been shown the posts of these Unix milliseconds. Earlier ones are read too, except for mentions.
    pub(super) fn note_read(&self, channel: ChannelId, shown: &RangeInclusive<u64>) -> Result<()> {
        let (from, until) = (time(*shown.start()), time(*shown.end()));
        let mark = "INSERT INTO marks (channel, read_ms) VALUES (?1, ?2)
            ON CONFLICT DO UPDATE SET read_ms = max(read_ms, ?2)";
        self.run(mark, params![channel.0, until])?;
        let clear = "DELETE FROM unseen WHERE channel = ? AND (at_ms >= ? OR NOT is_mention) AND at_ms <= ?";
        self.run(clear, params![channel.0, from, until]).map(drop)
    }
}
