//! Which unread marks the connections can show. Each mark costs the member and a relay an envelope, so no others are looked for.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use folkmoot_client::{Known, Watchlist};
use folkmoot_protocol::ids::{ChannelId, CommunityId};
use folkmoot_session::api::Id;

use crate::limits::MAX_SIGHT;

/// What one connection can show of a community. See the call `watchUnread`.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Sight {
    pub channels: Vec<ChannelId>,
    pub first_of: Vec<Vec<ChannelId>>,
}

impl Sight {
    pub(crate) fn new(channels: &[Id<ChannelId>], first_of: &[Vec<Id<ChannelId>>]) -> Result<Self> {
        let count = channels.len() + first_of.iter().map(Vec::len).sum::<usize>();
        ensure!(count <= MAX_SIGHT, "watchUnread takes at most {MAX_SIGHT} channels in all");
        let bare = |ids: &[Id<ChannelId>]| ids.iter().map(|id| id.0).collect();
        Ok(Self {
            channels: bare(channels),
            first_of: first_of.iter().map(|it| bare(it)).collect(),
        })
    }

    /// Adds what the client has yet to find of it.
    pub fn add_to(&self, watchlist: &mut Watchlist, known: impl Fn(ChannelId) -> Known) {
        watchlist.add_each(self.channels.iter().copied(), &known);
        self.first_of.iter().for_each(|list| watchlist.add_first_of(list.iter().copied(), &known));
    }
}

/// What all the connections can show of a community.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Wanted {
    pub sights: Vec<Arc<Sight>>,
    /// One of them has not said. So it is with no connection too, so that the next one finds all up to date.
    pub is_all: bool,
}

#[derive(Debug, Default)]
struct Connection {
    is_hidden: bool,
    sights: BTreeMap<CommunityId, Arc<Sight>>,
}

/// The connections, by a number of each.
#[derive(Debug, Default)]
pub struct Audience(BTreeMap<u64, Connection>);

impl Audience {
    pub fn set_hidden(&mut self, connection: u64, is_hidden: bool) {
        self.0.entry(connection).or_default().is_hidden = is_hidden;
    }

    pub fn set_sight(&mut self, connection: u64, community: CommunityId, sight: Sight) {
        self.0.entry(connection).or_default().sights.insert(community, Arc::new(sight));
    }

    pub fn remove(&mut self, connection: u64) {
        self.0.remove(&connection);
    }

    pub fn wanted(&self, community: CommunityId) -> Wanted {
        let in_sight = self.0.values().filter(|connection| !connection.is_hidden);
        let sights = in_sight.map(|connection| connection.sights.get(&community));
        let is_all = self.0.is_empty() || sights.clone().any(|sight| sight.is_none());
        Wanted { sights: sights.flatten().cloned().collect(), is_all }
    }
}

#[test]
fn all_marks_are_wanted_unless_every_connection_in_sight_has_said_which() {
    let [here, there] = [1, 2].map(|number| CommunityId([number; _]));
    let mut audience = Audience::default();
    let wanted = |audience: &Audience, community| {
        let Wanted { sights, is_all } = audience.wanted(community);
        (sights.len(), is_all)
    };
    assert_eq!(wanted(&audience, here), (0, true));
    audience.set_sight(1, here, Sight::default());
    assert_eq!([here, there].map(|it| wanted(&audience, it)), [(1, false), (0, true)]);
    audience.set_hidden(2, false);
    assert_eq!(wanted(&audience, here), (1, true));
    audience.set_hidden(1, true);
    assert_eq!(wanted(&audience, here), (0, true));
    audience.remove(2);
    assert_eq!(wanted(&audience, here), (0, false));
}
