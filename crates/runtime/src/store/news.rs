//! What has been stored since a cursor that the caller keeps.

use folkmoot_session::api::{News, NewsCursor};
use folkmoot_session::timeline::Post;

use super::{Archive, Reader};
use crate::{Error, Result};

impl Reader {
    pub fn news(&self, after: Option<NewsCursor>, limit: usize) -> Result<News<Post>> {
        // What is stored from here on is given now or next time, and a change perhaps twice.
        let (posts, changes) = self.last_serials()?;
        let from = after.unwrap_or(NewsCursor { posts, changes });
        if from.posts > posts || from.changes > changes {
            return Err(Error::invalid("that cursor is not from this home's store of messages"));
        }
        let (mut new, mut changed) =
            (self.stored_after(from.posts, limit)?, self.amended(from.changes)?);
        changed.retain(|post| post.serial <= from.posts);
        let (last, more) = (new.last().map_or(0, |post| post.serial), new.len() == limit);
        let next = NewsCursor { posts: if more { last } else { last.max(posts) }, changes };
        // One whose mark is lifted comes again, under a later serial.
        new.retain(|post| post.is_news() && post.mark.is_none());
        // A power cut would give these serials to others.
        if after != Some(next) {
            Archive::sync(&self.archive.folder)?;
        }
        Ok(News { new, changed, next, more })
    }
}
