//! Pages in memory.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::paged::{Disk, Folded, PageName, Pages};

pub const KEY: Secret = Secret([9; 32]);

#[derive(Debug, Default)]
pub struct MemoryDisk(Mutex<HashMap<PageName, Vec<u8>>>);

impl Pages for MemoryDisk {
    fn read(&self, name: PageName) -> Vec<u8> {
        self.0.lock().unwrap()[&name].clone()
    }
}

impl MemoryDisk {
    /// Saves a fold, and opens it with nothing but its root read.
    pub fn reopen(self: &Arc<Self>, folded: &Folded) -> Folded {
        let (root, pages) = folded.save(&KEY);
        self.0.lock().unwrap().extend(pages.into_iter().map(|page| (page.name, page.bytes)));
        Folded::open(&self.read(root), &(self.clone() as Disk)).unwrap()
    }
}
