//! Finds the text that is due to be [erased](super::erasure), a little at a time.
//!
//! How far it has come is in the one row of `erasure`, so that the next start goes on after a kill:
//!
//! | Column | Holds |
//! | --- | --- |
//! | `events`, `last_event` | how many control events have been looked at for what they hide, and the last of them |
//! | `is_scan_due` | whether all rows have to be read, since a later event may hide any |
//! | `scan_from` | the [version](super::versions) at which that reading goes on: posts from the newest, then edits |
//! | `unlogged` | how many erasures the write-ahead log may still hold the text of |

use folkmoot_client::View;
use folkmoot_protocol::authority::Moment;
use rusqlite::params;

use super::Reader;
use super::reach::Reach;
use super::versions::Subject;
use crate::Result;
use crate::host::lane::Instant;
use crate::limits::{
    ERASURE_LOOK, ERASURES_PER_STEP, HIDDEN_SCAN_GAP, HIDDEN_SCAN_STEP, OLD_TEXT_KEPT_S,
    SWEPT_EVENTS,
};

/// Whether more is due than has been done.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Swept {
    All,
    /// More may fall due within seconds, though nothing happens.
    ForNow,
    Part,
}

#[derive(Debug)]
pub(super) struct Sweeper {
    next_look: Instant,
    next_scan: Instant,
    /// How many events the log had at the last look, and how it stood.
    looked: Option<(usize, Moment)>,
}

impl Sweeper {
    pub fn new() -> Self {
        Self { next_look: Instant::now(), next_scan: Instant::now(), looked: None }
    }

    /// Takes one step, if it is time to. If this `is_last`, nothing is left for later.
    pub fn step(&mut self, reader: &Reader, view: &View, is_last: bool) -> Result<Swept> {
        let (archive, log, now) = (&reader.archive, view.authority(), Instant::now());
        if now < self.next_look && !is_last {
            return Ok(Swept::ForNow);
        }
        self.next_look = now + ERASURE_LOOK;
        let sql = "SELECT events, last_event, is_scan_due, scan_from FROM erasure";
        let (events, last_event, mut is_scan_due, mut scan_from): (
            usize,
            Option<[u8; 32]>,
            bool,
            Option<i64>,
        ) = archive.database.prepare_cached(sql)?.query_row([], |row| row.try_into())?;
        // A clock that has been set back must keep nothing for longer.
        let sql = "SELECT target, channel, author FROM untidy WHERE ?1 OR abs(unixepoch() - since_s) >= ?2 LIMIT ?3";
        let untidy = reader.rows(
            sql,
            params![is_last, OLD_TEXT_KEPT_S, ERASURES_PER_STEP],
            Subject::read,
        )?;
        archive.note_retention(view.chat_kept_s())?;
        let released = reader.no_longer_spared(Some(view))?;
        let (placed, newest) = (log.events().len(), log.events().next_back().map(|it| it.id().0));
        let may_begin = is_last || now >= self.next_scan;
        let has_scan = scan_from.is_some() || is_scan_due && may_begin;
        let mut due = [&untidy[..], &released].concat();
        let rest = |is_scan_due| {
            let mut is_untidy = archive.database.prepare_cached("SELECT 1 FROM untidy")?;
            Ok(if is_scan_due || is_untidy.exists([])? { Swept::ForNow } else { Swept::All })
        };
        if (events, last_event) == (placed, newest) && due.is_empty() && !has_scan {
            self.looked.get_or_insert_with(|| (placed, log.moment()));
            return rest(is_scan_due);
        }

        let transaction = archive.database.unchecked_transaction()?;
        let looked = self.looked.take().filter(|looked| looked.0 == events);
        let reach = looked.and_then(|looked| Reach::since(view, &looked)).unwrap_or_else(|| {
            let mut from_newest = log.events().rev();
            let new = from_newest.by_ref().take(placed.saturating_sub(events).min(SWEPT_EVENTS));
            let mut reach = Reach::of(view, new.map(|event| event.action()));
            // Otherwise the log is not the one that was looked at, or too much of it is new.
            let goes_on = events <= placed && from_newest.next().map(|it| it.id().0) == last_event;
            reach.is_anything |= !goes_on;
            reach
        });
        is_scan_due |= reach.is_anything;

        let sql = "SELECT id, channel, author FROM posts WHERE substr(id, 17) = substr(?1, 17) AND id = ?1
            UNION SELECT target, channel, author FROM amendments WHERE target = ?1 AND kind = 'edit'";
        for post in reach.posts {
            due.extend(reader.rows(sql, [post.0], Subject::read)?);
        }
        if is_scan_due && may_begin && scan_from.is_none() {
            (is_scan_due, scan_from, self.next_scan) =
                (false, Some(i64::MAX), now + HIDDEN_SCAN_GAP);
        }
        if let Some(from) = scan_from {
            scan_from = scan(reader, view, from, &mut due)?;
        }
        due.into_iter().try_for_each(|of| reader.tidy(of, Some(view)))?;
        for of in &untidy {
            archive.run(
                "DELETE FROM untidy WHERE (target, channel, author) = (?, ?, ?)",
                of.values(),
            )?;
        }
        let sql = "UPDATE erasure SET events = ?, last_event = ?, is_scan_due = ?, scan_from = ?";
        archive.run(sql, params![placed, newest, is_scan_due, scan_from])?;
        transaction.commit()?;
        self.looked = Some((placed, log.moment()));

        let has_more = untidy.len().max(released.len()) == ERASURES_PER_STEP;
        if scan_from.is_some() || has_more || is_last && is_scan_due {
            self.next_look = now;
            return Ok(Swept::Part);
        }
        rest(is_scan_due)
    }
}

/// Adds some of the hidden posts that still have text to `due`, from this version down. Gives the next, unless it is through.
///
/// It also adds those that were spared and are shown again, so that their wait begins anew if they are hidden once more.
fn scan(reader: &Reader, view: &View, from: i64, due: &mut Vec<Subject>) -> Result<Option<i64>> {
    let sql = match from >= 0 {
        true => "SELECT id, channel, author, serial, NOT deleted AND (wanted OR erased < 1 + (files NOT NULL)), at_ms
            FROM posts WHERE serial <= ? ORDER BY serial DESC",
        false => "SELECT target, channel, author, -serial, kind = 'edit' AND (wanted OR NOT erased), ifnull(at_ms, written_ms)
            FROM amendments WHERE serial >= -? ORDER BY serial",
    };
    let spares_any = reader.archive.spares_any()?;
    let mut statement = reader.archive.database.prepare_cached(sql)?;
    let (mut rows, mut read, most) = (statement.query([from])?, 0, due.len() + ERASURES_PER_STEP);
    while let Some(row) = rows.next()? {
        if read == HIDDEN_SCAN_STEP || due.len() == most {
            return Ok(Some(row.get(3)?));
        }
        read += 1;
        let of = Subject::read(row)?;
        if row.get(4)?
            && reader.is_hidden(of, row.get(5)?, Some(view))
                != (spares_any && reader.archive.is_spared(of)?)
        {
            due.push(of);
        }
    }
    if from >= 0 { scan(reader, view, -1, due) } else { Ok(None) }
}
