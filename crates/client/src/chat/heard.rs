//! How far each followed channel has been read on each relay, so that a restart misses nothing.
//!
//! The caller stores one date with its messages, and gives it back at the next start. A relay that is out of reach must not
//! hold that date back for ever, yet it may be the only honest one with some message. So we store its own date apart.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::ids::ChannelId;

use crate::core::Core;
use crate::limits::*;
use crate::net::RelayId;
use crate::record::Key;

/// Relays by URL, each with the Unix second from which it has yet to be read.
type Stored = Vec<(String, u64)>;

#[derive(Debug, Default)]
pub struct Heard {
    /// For each followed channel and relay, the Unix second from which it has yet to be read.
    unread_from: BTreeMap<ChannelId, BTreeMap<String, u64>>,
    /// What the disk holds.
    stored: BTreeMap<ChannelId, Stored>,
    /// What the relays' answers were when we last looked.
    answers: Vec<(RelayId, Duration)>,
    until: Option<u64>,
    /// For each followed channel, the relays that an earlier run left lagging.
    lagging: BTreeMap<ChannelId, BTreeMap<RelayId, u64>>,
}

impl Heard {
    pub fn restore(&mut self, channel: ChannelId, stored: Stored) {
        self.stored.insert(channel, stored);
    }

    /// The Unix second up to which every followed channel has been read, on all relays but those that are stored as lagging.
    pub fn until(&self) -> Option<u64> {
        self.until
    }

    pub fn lagging(&self, channel: ChannelId) -> BTreeMap<RelayId, u64> {
        self.lagging.get(&channel).cloned().unwrap_or_default()
    }

    /// `resumes` says that `since` is where an earlier run stopped.
    pub fn start(&mut self, core: &Core, channel: ChannelId, since: u64, resumes: bool) {
        let stored = self.stored.get(&channel).filter(|_| resumes).into_iter().flatten();
        let stored: BTreeMap<_, _> = stored.cloned().collect();
        let lagging = core.net.urls().filter_map(|(relay, url)| Some((relay, *stored.get(&url)?)));
        self.lagging.insert(channel, lagging.collect());
        let from = |url: &String| stored.get(url).map_or(since, |&earlier| earlier.min(since));
        self.unread_from
            .insert(channel, core.net.urls().map(|(_, url)| (url.clone(), from(&url))).collect());
        self.until = None;
    }

    pub fn stop(&mut self, channel: ChannelId) {
        self.unread_from.remove(&channel);
        self.lagging.remove(&channel);
    }

    pub fn update(&mut self, core: &mut Core) {
        if self.unread_from.is_empty()
            || (self.until.is_some() && core.net.chat_heard().eq(self.answers.iter().copied()))
        {
            return;
        }
        self.answers = core.net.chat_heard().collect();
        let date = |at: Duration| core.io.unix_s().saturating_sub((core.io.now - at).as_secs());
        let dates: BTreeMap<_, _> =
            self.answers.iter().map(|&(relay, at)| (relay, date(at))).collect();
        let mut newest_first: Vec<u64> = dates.values().copied().collect();
        newest_first.sort_unstable_by(|a, b| b.cmp(a));
        let Some(&quorum) = newest_first.get(core.quorum.saturating_sub(1)) else { return };
        let until =
            newest_first.into_iter().rfind(|date| date + LAGGING_S >= quorum).unwrap_or(quorum);
        let heard: BTreeMap<_, _> =
            core.net.urls().map(|(relay, url)| (url, dates.get(&relay).copied())).collect();
        for (&channel, unread_from) in &mut self.unread_from {
            let mut lagging = Stored::new();
            for (url, &date) in &heard {
                let from =
                    unread_from.entry(url.clone()).or_insert(until.saturating_sub(RESUME_SLACK_S));
                *from = date.map_or(*from, |date| date.saturating_sub(RESUME_SLACK_S).max(*from));
                lagging.extend((*from + RESUME_SLACK_S < until).then(|| (url.clone(), *from)));
            }
            if self.stored.get(&channel).map_or(!lagging.is_empty(), |stored| *stored != lagging) {
                core.io.put(Key::Lagging(channel), &lagging);
                self.stored.insert(channel, lagging);
            }
        }
        self.until = Some(until);
    }
}
