//! The stores that a receipt for files is about.

use std::collections::BTreeMap;

use crate::limits::FILE_COPIES;

/// The name of each file server's store, by the server's URL. Only our relay tells one, and it changes when data is lost.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FileStores(pub BTreeMap<String, String>);

impl FileStores {
    /// Whether so many have been replaced by `now` that they may have had every copy of a file.
    pub fn are_lost_by(&self, now: &Self) -> bool {
        let replaced =
            self.0.iter().filter(|&(url, id)| now.0.get(url).is_some_and(|new| new != id));
        replaced.count() >= self.0.len().clamp(1, FILE_COPIES)
    }

    pub(crate) fn to_lines(&self) -> Vec<String> {
        self.0.iter().map(|(url, id)| format!("{url} {id}")).collect()
    }

    pub(crate) fn from_lines(lines: &[String]) -> Self {
        let pairs = lines.iter().filter_map(|line| line.split_once(' '));
        Self(pairs.map(|(url, id)| (url.into(), id.into())).collect())
    }
}
