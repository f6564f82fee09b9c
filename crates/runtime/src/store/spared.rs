//! Hidden posts whose text is not [erased](super::erasure) yet, since an undo might find no other copy.
//!
//! One waits until the relays are known to keep it for all of [`UNDO_WINDOW_S`], or until that has passed.

use folkmoot_client::View;
use rusqlite::params;

use super::archive::time;
use super::versions::Subject;
use super::{Archive, Reader};
use crate::Result;
use crate::driver::{Clock, SystemClock};
use crate::limits::{ERASURES_PER_STEP, UNDO_WINDOW_S};

/// `at_s` is the post's date, and `since_s` the Unix second at which it was found hidden.
///
/// In `erasure`, `kept_s` is how long the relays last said that they keep chat, and they may have expired what is dated before `gone_s`.
pub(super) const TABLE: &str = "
    ALTER TABLE erasure ADD COLUMN kept_s INTEGER;
    ALTER TABLE erasure ADD COLUMN gone_s INTEGER NOT NULL DEFAULT 0;
    CREATE TABLE spared (
        target BLOB NOT NULL, channel BLOB NOT NULL, author BLOB NOT NULL, at_s INTEGER NOT NULL, since_s INTEGER NOT NULL,
        PRIMARY KEY (target, channel, author)
    ) WITHOUT ROWID;
    CREATE INDEX spared_by_date ON spared (at_s);
    CREATE INDEX spared_by_age ON spared (since_s)";

/// What ends the wait, in Unix seconds.
struct Bounds {
    now: i64,
    /// A post of this date or later will still be on the relays when the window has passed.
    kept_from: i64,
    /// It has passed for what was hidden by then.
    hidden_by: i64,
}

impl Archive {
    fn bounds(&self, view: Option<&View>) -> Result<Bounds> {
        let now = SystemClock::default().now().unix_ms / 1000;
        let kept_s = view.map_or(0, View::chat_kept_s);
        let sql = "SELECT max(gone_s, ifnull(? - kept_s, 0)) FROM erasure";
        let gone = self.database.prepare_cached(sql)?.query_row([now], |row| row.get(0))?;
        Ok(Bounds {
            now: time(now),
            kept_from: time(now.saturating_add(UNDO_WINDOW_S).saturating_sub(kept_s)).max(gone),
            hidden_by: time(now.saturating_sub(UNDO_WINDOW_S)),
        })
    }

    /// Relays that now keep chat for longer do not get back what has expired, and the old term may have held until a moment ago.
    pub(super) fn note_retention(&self, kept_s: u64) -> Result<()> {
        let is_news = "SELECT 1 FROM erasure WHERE kept_s IS NOT ?";
        if kept_s > 0 && self.database.prepare_cached(is_news)?.exists([time(kept_s)])? {
            let sql = "UPDATE erasure SET gone_s = max(gone_s, ifnull(unixepoch() - kept_s, 0)), kept_s = ?";
            self.run(sql, [time(kept_s)])?;
        }
        Ok(())
    }

    /// Says whether a post's text has to stay. `hidden_at_ms` is its date, if it is stored and staff hide it.
    pub(super) fn spare(
        &self,
        of: Subject,
        hidden_at_ms: Option<u64>,
        view: Option<&View>,
    ) -> Result<bool> {
        let Bounds { now, kept_from, hidden_by } = self.bounds(view)?;
        if let Some(at_s) = hidden_at_ms.map(|ms| time(ms / 1000)).filter(|&at| at < kept_from) {
            let sql = "INSERT INTO spared VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE SET at_s = ?4 RETURNING since_s";
            let values = params![of.id.0, of.channel.0, of.author.0, at_s, now];
            let since_s: i64 =
                self.database.prepare_cached(sql)?.query_row(values, |row| row.get(0))?;
            if since_s > hidden_by {
                return Ok(true);
            }
        }
        let sql = "DELETE FROM spared WHERE (target, channel, author) = (?, ?, ?)";
        self.run(sql, of.values()).map(|_| false)
    }

    pub(super) fn spares_any(&self) -> Result<bool> {
        Ok(self.database.prepare_cached("SELECT 1 FROM spared")?.exists([])?)
    }

    pub(super) fn is_spared(&self, of: Subject) -> Result<bool> {
        let sql = "SELECT 1 FROM spared WHERE (target, channel, author) = (?, ?, ?)";
        Ok(self.database.prepare_cached(sql)?.exists(of.values())?)
    }
}

impl Reader {
    /// Some of the posts that need wait no longer.
    pub(super) fn no_longer_spared(&self, view: Option<&View>) -> Result<Vec<Subject>> {
        let Bounds { kept_from, hidden_by, .. } = self.archive.bounds(view)?;
        let sql = "SELECT target, channel, author FROM spared WHERE at_s >= ?
            UNION ALL SELECT target, channel, author FROM spared WHERE since_s <= ? LIMIT ?";
        self.rows(sql, params![kept_from, hidden_by, ERASURES_PER_STEP], Subject::read)
    }
}
