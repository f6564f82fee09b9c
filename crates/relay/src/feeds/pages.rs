//! Pages that were costly to find, kept for the next reader who asks the same.
//!
//! Everyone who connects asks for the owner's newest control events, and those lie under thousands by other staff. A stored
//! envelope never changes, so a page needs no invalidation: whoever uses it adds what the log has gained since.

use std::sync::Arc;

use folkmoot_feeds::{Range, encode};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use super::{Criteria, Found, Millis, SortKey};

/// With full pages, 7 MB.
const SLOTS: usize = 256;

/// An envelope that has expired, or could not be stored, may be listed for this long.
const KEPT_MS: Millis = 5_000;

/// Stands for a list's filter, range and limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Question([u8; 32]);

impl Question {
    pub fn new(criteria: &Criteria, range: Range, limit: usize) -> Self {
        let mut bytes = vec![];
        encode(&(&criteria.filter, criteria.authors.name(), range, limit), &mut bytes);
        Self(Sha256::digest(bytes).into())
    }
}

#[derive(Debug)]
pub struct KeptPage {
    pub question: Question,
    /// When the disk was read for it.
    pub read_at: Millis,
    /// It takes account of every envelope below this offset.
    pub as_of: u64,
    pub found: Box<[(SortKey, Found)]>,
    /// Its last place, if more may remain after that.
    pub cut: Option<SortKey>,
}

#[derive(Debug)]
pub struct Pages(Box<[Mutex<Option<Arc<KeptPage>>>]>);

impl Default for Pages {
    fn default() -> Self {
        Self((0..SLOTS).map(|_| Mutex::default()).collect())
    }
}

impl Pages {
    pub fn get(&self, question: Question, now: Millis) -> Option<Arc<KeptPage>> {
        let kept = self.slot(question).lock().clone();
        kept.filter(|kept| kept.question == question && now < kept.read_at + KEPT_MS)
    }

    pub fn put(&self, page: KeptPage) {
        let page = Arc::new(page);
        *self.slot(page.question).lock() = Some(page.clone());
    }

    fn slot(&self, question: Question) -> &Mutex<Option<Arc<KeptPage>>> {
        &self.0[usize::from(question.0[0]) % SLOTS]
    }
}
