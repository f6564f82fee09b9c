//! All that a member posted in some stretches of time, removed without a ban. Staff need not have fetched any of it.

use std::ops::RangeInclusive;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Extension, Field, Value};
use folkmoot_protocol::ids::MemberKey;

use crate::limits::{REMOVED_SPANS, TEXT_BYTES};
use crate::{Refusal, Setting, StaffCommand, View};

fn field(author: MemberKey) -> Field {
    Field::Extension(Extension::POSTS_REMOVED, author.0)
}

/// In Unix milliseconds.
fn spans(authority: &Authority, author: MemberKey) -> impl Iterator<Item = RangeInclusive<u64>> {
    let lines = match authority.edition_about(field(author), author) {
        Some((Value::Plain(text), _)) if text.len() <= TEXT_BYTES => text,
        _ => "",
    };
    lines.lines().take(REMOVED_SPANS).filter_map(|line| {
        let (from, until) = line.split_once(' ')?;
        Some(from.parse().ok()?..=until.parse().ok()?)
    })
}

pub fn covers(authority: &Authority, author: MemberKey, at_ms: u64) -> bool {
    spans(authority, author).any(|span| span.contains(&at_ms))
}

impl View {
    /// Removes what `author` posted in channels in these Unix milliseconds. What was removed before stays so.
    pub fn removing_posts(
        &self,
        author: MemberKey,
        new: RangeInclusive<u64>,
    ) -> Result<StaffCommand, Refusal> {
        let mut all = Vec::from_iter(spans(self.authority(), author));
        all.retain(|old| !new.contains(old.start()) || !new.contains(old.end()));
        if new.is_empty() {
            return Err(Refusal::Invalid("that time has yet to come".into()));
        } else if all.len() >= REMOVED_SPANS {
            return Err(Refusal::Invalid(format!(
                "posts of that member have been removed {REMOVED_SPANS} times, so choose a time that covers some of those"
            )));
        }
        let lines = all.into_iter().chain([new]).map(|it| format!("{} {}\n", it.start(), it.end()));
        Ok(StaffCommand::Edit(vec![(field(author), Setting::Text(lines.collect()))]))
    }

    /// Shows all of those again.
    pub fn restoring_posts(&self, author: MemberKey) -> Result<StaffCommand, Refusal> {
        match spans(self.authority(), author).next() {
            Some(_) => Ok(StaffCommand::Edit(vec![(field(author), Setting::Text(String::new()))])),
            None => Err(Refusal::Invalid("no posts of that member were removed that way".into())),
        }
    }
}
