//! Tells that an event is new without asking the store, whose engine blocks readers while it syncs.
//!
//! Like the horizon, it is a Bloom filter that holds dates, so what came long ago does not crowd it.

use std::sync::atomic::{AtomicU32, Ordering};

use super::horizon::just_after;
use crate::error::Error;
use crate::event::{Class, Event, Id, Target};
use crate::store::{Tables, all_positions};

/// 8 MB. At 3,000 events a second, one in 5,000 that are dated five seconds back is doubted.
const CELLS: usize = 1 << 21;
/// Entered at the start, so that a few events dated ahead do not put all the present in doubt.
const NEWEST_STORED: usize = 4_096;

#[derive(Debug)]
pub struct Seen {
    /// Each is later than every event whose id hashes to it, and at its greatest for a deleted id.
    cells: Box<[AtomicU32]>,
    /// Stored events dated before this have not been entered.
    floor: u64,
}

impl Seen {
    pub fn load(tables: &Tables) -> Result<Self, Error> {
        let mut seen = Self { cells: (0..CELLS).map(|_| AtomicU32::new(0)).collect(), floor: 0 };
        for (index, position) in tables.positions(all_positions()).enumerate() {
            let position = position?;
            if index == NEWEST_STORED {
                seen.floor = position.created_at().saturating_add(1);
                break;
            }
            seen.raise(&position.id, position.created_at());
        }
        for id in tables.deleted_ids() {
            seen.raise(&id?, u64::MAX);
        }
        Ok(seen)
    }

    /// Not by an id's first bytes, which proof of work makes zero.
    fn cells(&self, id: &Id) -> impl Iterator<Item = &AtomicU32> {
        let words = id.as_chunks().0.iter().rev().take(2);
        words.map(|&word| &self.cells[u32::from_be_bytes(word) as usize % CELLS])
    }

    fn raise(&self, id: &Id, date: u64) {
        self.cells(id).for_each(|cell| _ = cell.fetch_max(just_after(date), Ordering::SeqCst));
    }

    /// To be called before `event` can reach the store.
    pub fn enter(&self, event: &Event) {
        self.raise(&event.position.id, event.position.created_at());
        let Class::Deletion(targets) = &event.class else { return };
        for target in targets {
            if let Target::Event(id) = target {
                self.raise(id, u64::MAX);
            }
        }
    }

    /// True only if `event` is not stored, deleted or superseded.
    pub fn is_new(&self, event: &Event) -> bool {
        let (id, date) = (&event.position.id, event.position.created_at());
        !matches!(event.class, Class::Replaceable(_))
            && date >= self.floor
            && self.cells(id).any(|cell| cell.load(Ordering::SeqCst) < just_after(date))
    }
}
