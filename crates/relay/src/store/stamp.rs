//! Every commit carries a stamp, from which a start can tell whether any commit is missing from any table.

use fjall::{Database, Keyspace, OwnedWriteBatch, Slice};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::encoded;

/// A key of the `marks` table.
pub const STAMP: &[u8] = b"n";

/// Sorts before every other key. A compaction drops removals, so a commit that only removes from a table writes this too.
/// A table's highest sequence number thus never falls.
pub const PLACEHOLDER: &[u8] = &[0];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// How many commits have had a stamp, this one included.
    pub count: u64,
    pub tables: Vec<Reach>,
}

/// A table that has all its commits holds a sequence number of at least one less than these.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The name of the table's folder.
    pub table: u64,
    pub before: u64,
    pub after: u64,
}

impl Stamp {
    pub fn first(tables: &[&Keyspace]) -> Self {
        let reach = |table: &&Keyspace| Reach { table: table.id(), before: 0, after: 0 };
        Self { count: 0, tables: tables.iter().map(reach).collect() }
    }

    /// The engine gave the commit this sequence number, or one of the next few, and every earlier commit a lower one.
    pub fn least_sequence_number(&self) -> u64 {
        self.tables.iter().map(|reach| reach.after.saturating_sub(1)).max().unwrap_or(0)
    }
}

/// The engine's batch, with the tables that it changes.
pub struct Batch {
    items: OwnedWriteBatch,
    inserts_into: SmallVec<[u64; 6]>,
    removes_from: SmallVec<[Keyspace; 6]>,
}

impl Batch {
    pub fn new(database: &Database) -> Self {
        let (inserts_into, removes_from) = Default::default();
        Self { items: database.batch(), inserts_into, removes_from }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn insert(&mut self, table: &Keyspace, key: impl Into<Slice>, value: impl Into<Slice>) {
        if !self.inserts_into.contains(&table.id()) {
            self.inserts_into.push(table.id());
        }
        self.items.insert(table, key, value);
    }

    pub fn remove(&mut self, table: &Keyspace, key: impl Into<Slice>) {
        if self.removes_from.iter().all(|other| other.id() != table.id()) {
            self.removes_from.push(table.clone());
        }
        self.items.remove(table, key);
    }

    /// Adds the stamp that follows `last`. `sequence_number` is the engine's next.
    pub fn stamp(
        mut self,
        marks: &Keyspace,
        last: &Stamp,
        sequence_number: u64,
    ) -> (OwnedWriteBatch, Stamp) {
        self.inserts_into.push(marks.id());
        for table in std::mem::take(&mut self.removes_from) {
            if !self.inserts_into.contains(&table.id()) {
                self.insert(&table, PLACEHOLDER, []);
            }
        }
        let advance = |&Reach { table, after: before, .. }: &Reach| {
            let is_changed = self.inserts_into.contains(&table);
            Reach { table, before, after: if is_changed { sequence_number + 1 } else { before } }
        };
        let stamp =
            Stamp { count: last.count + 1, tables: last.tables.iter().map(advance).collect() };
        self.items.insert(marks, STAMP, encoded(&stamp));
        (self.items, stamp)
    }
}
