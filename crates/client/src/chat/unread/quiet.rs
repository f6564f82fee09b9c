//! What each relay has shown: the channels in which it has no unread post, and up to when.
//!
//! That outlasts the watching of a channel, so one that comes back on screen is asked about only for the time since.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::ChannelId;

use super::rows::Rows;
use crate::core::Core;
use crate::limits::{UNREAD_RECORD_EVERY, UNREAD_RECORD_SOON};
use crate::record::Key;

/// What one whole answer of a relay shows. Earlier versions stored the last of each relay.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Quiet {
    /// It had no unread post in these channels, which are in order, from before this Unix second.
    pub channels: Vec<ChannelId>,
    pub before: u64,
    /// See [`super::premises`]. It no longer counts once they differ.
    pub premises: u64,
}

codec_struct!(Quiet { channels, before, premises });

/// All the answers of one relay. `before` and `premises` are those of the last.
#[derive(Debug, Default)]
struct Column {
    url: String,
    before: u64,
    premises: u64,
    /// For each channel of the table, `before` of the last answer that had it, or 0.
    seconds: Vec<u32>,
}

codec_struct!(Column { url, before, premises, seconds });

#[derive(Debug, Default)]
pub struct QuietTable {
    /// In order.
    channels: Vec<ChannelId>,
    columns: Vec<Column>,
}

codec_struct!(QuietTable { channels, columns });

impl QuietTable {
    fn column(&self, url: &str) -> Option<&Column> {
        self.columns.iter().find(|column| column.url == url)
    }

    /// Returns whether the relay had not answered for some of these channels before.
    fn enter(&mut self, url: String, quiet: Quiet) -> bool {
        self.make_room(&quiet.channels);
        if self.column(&url).is_none() {
            let seconds = vec![0; self.channels.len()];
            self.columns.push(Column { url: url.clone(), seconds, ..Column::default() });
        }
        let column = self.columns.iter_mut().find(|it| it.url == url).expect("it was just added");
        (column.before, column.premises) = (quiet.before, quiet.premises);
        let (before, mut has_grown) = (u32::try_from(quiet.before).unwrap_or(u32::MAX), false);
        // The premises cover nothing later.
        column.seconds.iter_mut().for_each(|second| *second = before.min(*second));
        let mut rows = Rows::of(&self.channels);
        for row in quiet.channels.iter().filter_map(|&channel| rows.find(channel)) {
            if let Some(second) = column.seconds.get_mut(row) {
                has_grown |= std::mem::replace(second, before) == 0;
            }
        }
        has_grown
    }

    fn make_room(&mut self, channels: &[ChannelId]) {
        let mut rows = Rows::of(&self.channels);
        let mut all =
            Vec::from_iter(channels.iter().copied().filter(|&it| rows.find(it).is_none()));
        if all.is_empty() {
            return;
        }
        all.extend(&self.channels);
        all.sort();
        all.shrink_to_fit();
        for Column { seconds, .. } in &mut self.columns {
            let mut rows = Rows::of(&self.channels);
            let second = |&it| rows.find(it).and_then(|row| seconds.get(row).copied()).unwrap_or(0);
            *seconds = all.iter().map(second).collect();
        }
        self.channels = all;
    }
}

/// What one relay has shown.
#[derive(Debug)]
pub struct Shown<'a> {
    rows: Rows<'a>,
    seconds: &'a [u32],
    /// That of its last answer.
    pub before: u64,
}

impl Shown<'_> {
    /// Ask in rising order.
    pub fn quiet_before(&mut self, channel: ChannelId) -> Option<u64> {
        let second = *self.seconds.get(self.rows.find(channel)?)?;
        (second > 0).then_some(second.into())
    }
}

#[derive(Debug, Default)]
pub struct Quiets {
    pub table: QuietTable,
    /// The relays that have a record of an earlier version.
    outdated: Vec<String>,
    /// The relays that have answered in this run.
    heard: BTreeSet<String>,
    stored_at: Duration,
    store_due: Option<Duration>,
}

impl Quiets {
    pub fn restore_earlier(&mut self, url: String, quiet: Quiet) {
        self.outdated.push(url.clone());
        self.table.enter(url, quiet);
    }

    /// Forgets a relay's answers unless `hold` accepts the last one's `before` and `premises`.
    pub fn check(&mut self, url: &str, hold: impl Fn(u64, u64) -> bool) {
        self.table.columns.retain(|it| it.url != url || hold(it.before, it.premises));
    }

    pub fn of(&self, url: &str) -> Option<Shown<'_>> {
        let Column { seconds, before, .. } = self.table.column(url)?;
        Some(Shown { rows: Rows::of(&self.table.channels), seconds, before: *before })
    }

    pub fn forget(&mut self, channel: ChannelId) {
        let Ok(row) = self.table.channels.binary_search(&channel) else { return };
        let seconds = self.table.columns.iter_mut().filter_map(|it| it.seconds.get_mut(row));
        seconds.for_each(|second| *second = 0);
    }

    pub fn note(&mut self, url: String, quiet: Quiet, now: Duration) {
        let is_first = !self.heard.contains(&url) && self.heard.insert(url.clone());
        if self.table.enter(url, quiet) || is_first || now >= self.stored_at + UNREAD_RECORD_EVERY {
            self.store_due.get_or_insert(now + UNREAD_RECORD_SOON);
        }
    }

    pub fn drive(&mut self, core: &mut Core) {
        if self.store_due.take_if(|due| core.io.due(*due)).is_none() {
            return;
        }
        let urls = Vec::from_iter(core.net.all_urls().map(|(_, url)| url));
        self.table.columns.retain(|column| urls.contains(&column.url));
        self.outdated.drain(..).for_each(|url| core.io.delete(Key::Quiet(url)));
        core.io.put(Key::Quiets, &self.table);
        self.stored_at = core.io.now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(channels: &[u8], before: u64) -> Quiet {
        let channels = channels.iter().map(|&number| ChannelId([number; _])).collect();
        Quiet { channels, before, premises: 0 }
    }

    fn seconds(quiets: &Quiets, url: &str) -> [Option<u64>; 3] {
        [1, 2, 3].map(|number| quiets.of(url)?.quiet_before(ChannelId([number; _])))
    }

    #[test]
    fn an_answer_outlasts_later_ones_that_leave_its_channel_out_and_holds_for_its_relay_alone() {
        let mut quiets = Quiets::default();
        quiets.restore_earlier("a".into(), answer(&[2, 3], 10));
        quiets.note("b".into(), answer(&[1], 15), Duration::ZERO);
        quiets.note("a".into(), answer(&[3], 20), Duration::ZERO);
        assert_eq!(seconds(&quiets, "a"), [None, Some(10), Some(20)]);
        quiets.forget(ChannelId([2; _]));
        quiets.check("b", |_, _| false);
        assert_eq!(["a", "b"].map(|it| seconds(&quiets, it)), [[None, None, Some(20)], [None; 3]]);
    }
}
