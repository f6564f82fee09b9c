//! The members in the order in which they are shown, sorted once for all who ask.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::Result;
use foldhash::HashMap;
use folkmoot_client::{Member, Role};
use folkmoot_protocol::ids::MemberKey;
use folkmoot_runtime::{Community, staff};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use super::{Seat, describe};
use crate::app::limits::{ROSTER_REST, STATE_GAP};
use crate::app::{blocking, lock};

pub struct Listed {
    pub member: Member,
    pub role: Option<String>,
    /// The name in lower case.
    pub folded: String,
}

pub struct Roster {
    pub revision: u64,
    /// By rank, role and name.
    pub members: Vec<Listed>,
    /// Sorted only if someone asks.
    banned: OnceCell<Arc<[Listed]>>,
    places: HashMap<MemberKey, usize>,
}

fn sorted(members: Vec<Member>, roles: &[Role]) -> Vec<Listed> {
    fn order(listed: &Listed) -> impl Ord {
        (Reverse(listed.member.rank), &listed.role, &listed.folded, listed.member.key)
    }
    let list = |member: Member| Listed {
        role: describe::title(roles, member.rank, member.role),
        folded: member.name.to_lowercase(),
        member,
    };
    let mut listed: Vec<_> = members.into_iter().map(list).collect();
    listed.sort_unstable_by(|a, b| order(a).cmp(&order(b)));
    listed
}

impl Roster {
    pub(super) async fn read(community: &Community, revision: u64) -> Result<Self> {
        let roles = staff::roles(&community.view().await?);
        let members = community.members().await?;
        blocking(move || {
            let members = sorted(members, &roles);
            let places = members
                .iter()
                .enumerate()
                .map(|(place, listed)| (listed.member.key, place))
                .collect();
            Self { revision, members, banned: OnceCell::new(), places }
        })
        .await
    }

    pub async fn banned(&self, community: &Community) -> Result<Arc<[Listed]>> {
        let read = async || {
            let banned = community.banned().await?;
            blocking(move || sorted(banned, &[]).into()).await
        };
        self.banned.get_or_try_init(read).await.cloned()
    }

    pub fn name_of(&self, key: MemberKey) -> Option<&str> {
        self.places.get(&key).map(|&place| self.members[place].member.name.as_str())
    }
}

pub async fn watch(seat: Arc<Seat>) {
    loop {
        seat.roster_changed.notified().await;
        let started = Instant::now();
        match Roster::read(&seat.community, seat.roster().revision + 1).await {
            Ok(roster) => *lock(&seat.roster) = Arc::new(roster),
            Err(_) => seat.roster_changed.notify_one(),
        }
        seat.state_changed.notify_one();
        let rest = started.elapsed() * ROSTER_REST;
        sleep(STATE_GAP).await;
        _ = timeout(rest, seat.roster_wanted.notified()).await;
    }
}
