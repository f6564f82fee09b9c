//! The stored log has parents first, until a damaged row is fetched again. All that follows that event would then have to wait
//! for it at each start, and the fold has room for only so much.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::params;

use super::backlog::Row;
use crate::Result;
use crate::store::StateDatabase;

/// The rows' serials with parents first, and otherwise in the same order.
fn parents_first(rows: &[Row]) -> Vec<u64> {
    let mut to_come = BTreeSet::from_iter(rows.iter().map(|(_, event)| event.id()));
    let (mut serials, mut waiting) = (Vec::new(), BTreeMap::<_, Vec<&Row>>::new());
    let mut unvisited = Vec::from_iter(rows.iter().rev());
    while let Some(row @ (serial, event)) = unvisited.pop() {
        if let Some(&parent) = event.parents().iter().find(|&id| to_come.contains(id)) {
            waiting.entry(parent).or_default().push(row);
        } else {
            to_come.remove(&event.id());
            serials.push(*serial);
            unvisited.extend(waiting.remove(&event.id()).into_iter().flatten().rev());
        }
    }
    serials
}

impl StateDatabase {
    /// Says whether any row had to move. There is then no root.
    pub(super) fn put_parents_first(&self) -> Result<bool> {
        let transaction = self.database.unchecked_transaction()?;
        let rows = self.events_after(0, usize::MAX)?;
        let serials = parents_first(&rows);
        let moved = rows.iter().zip(&serials).position(|(row, serial)| row.0 != *serial);
        let Some((first, (last, _))) = moved.zip(rows.last()) else { return Ok(false) };
        for (new, old) in (last.saturating_add(1)..).zip(&serials[first..]) {
            let sql = "UPDATE control SET serial = ? WHERE serial = ?";
            transaction.prepare_cached(sql)?.execute(params![new, old])?;
        }
        self.forget_root()?;
        Ok(transaction.commit().map(|()| true)?)
    }
}
