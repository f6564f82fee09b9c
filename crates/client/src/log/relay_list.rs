//! The owner's list of relays.
//!
//! Only the relays on that list count toward a quorum, or as saving anything. A newcomer starts on a link's relays,
//! which anyone may have chosen, and reads nothing there but the log.
//!
//! Changing the list usually takes a quorum of the old relays. A *rescue* does not. Either way, the relays that go are
//! first listed as *former* ones, which count for nothing but are still read.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Field, Value};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::invite::{LinkError, check_relays};
use folkmoot_protocol::limits::MAX_RELAYS;

use crate::View;
use crate::core::Core;
use crate::limits::{EARLIER_RELAYS, FRESH, UNCOPIED_NAMED};
use crate::log::fold::Fold;
use crate::net::RelaySet;

/// What the line of a former relay starts with: one that a rescue has left, and one that an ordinary change has.
const LOST: &str = "former ";
const LEAVING: &str = "leaving ";
/// The same for one that the owner is about to retire though it is owed, and for a scope that she gives up with it.
const ABANDONED: &str = "abandoned ";
const UNCOPIED: &str = "uncopied ";
const COMMUNITY: &str = "community";
/// The same for [`StoreDates`].
const STORES: &str = "stores ";

/// When the listed relays' stores began, if all of them began without something. In Unix seconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StoreDates {
    /// Unset if they all began empty.
    pub last_backup: Option<u64>,
    pub oldest: u64,
    pub youngest: u64,
}

impl StoreDates {
    fn parse(text: &str) -> Option<Self> {
        let mut dates = text.split(' ').map(|date| date.parse().ok());
        let (oldest, youngest) = (dates.next()??, dates.next()??);
        Some(Self { oldest, youngest, last_backup: dates.next().flatten() })
    }

    fn to_line(self) -> String {
        let backup = self.last_backup.map(|at| format!(" {at}")).unwrap_or_default();
        format!("{STORES}{} {}{backup}", self.oldest, self.youngest)
    }
}

/// The value of the owner's relays field.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RelayList {
    pub listed: Vec<String>,
    pub former: Vec<String>,
    /// The former relays that a rescue has left. The owner has accepted that they may never answer again.
    pub lost: Vec<String>,
    /// The former relays that the owner gives up, and the scopes of which they may hold the only copies. None means all.
    pub abandoned: Vec<String>,
    pub uncopied: Vec<Scope>,
    /// The listed relays that were lost or given up, and that the owner has found without their data. One list says so for good.
    pub emptied: Vec<String>,
    /// What readers could no longer tell from the relays, once the owner has dropped some. One list says so for good.
    pub stores: Option<StoreDates>,
}

impl RelayList {
    /// Leaves out any former relay that is listed again, and those beyond the limit.
    pub fn new(listed: Vec<String>, former: impl IntoIterator<Item = String>) -> Self {
        let former = former.into_iter().filter(|url| !listed.contains(url));
        Self { former: former.take(MAX_RELAYS).collect(), listed, ..Self::default() }
    }

    /// Takes those of the former relays for lost that are among `lost`.
    pub fn with_lost(self, lost: &[String]) -> Self {
        Self {
            lost: self.former.iter().filter(|url| lost.contains(url)).cloned().collect(),
            ..self
        }
    }

    /// Gives up what those of the former relays that are among `relays` hold of `scopes`.
    pub fn abandoning(self, relays: &[String], mut scopes: Vec<Scope>) -> Self {
        let is_given_up = |url: &&String| relays.contains(url) && !self.lost.contains(url);
        let abandoned = Vec::from_iter(self.former.iter().filter(is_given_up).cloned());
        if abandoned.is_empty() || scopes.len() > UNCOPIED_NAMED {
            scopes.clear();
        }
        Self { abandoned, uncopied: scopes, ..self }
    }

    pub fn parse(text: &str) -> Result<Self, LinkError> {
        let after = |starts: &'static [&str]| {
            let rest =
                |line: &str| Some(starts.iter().find_map(|it| line.strip_prefix(it))?.into());
            Vec::<String>::from_iter(text.lines().filter_map(rest))
        };
        let is_listed = |line: &&str| {
            ![LOST, LEAVING, ABANDONED, UNCOPIED, STORES].iter().any(|it| line.starts_with(it))
        };
        let listed = text.lines().filter(is_listed).map(str::to_owned);
        let list = Self::new(listed.collect(), after(&[LOST, LEAVING, ABANDONED]));
        check_relays(&list.listed)?;
        if !list.former.is_empty() {
            check_relays(&list.former)?;
        }
        let scope = |name: String| name.parse().map_or(Scope::Community, Scope::Channel);
        let scopes = after(&[UNCOPIED]).into_iter().map(scope).collect();
        let emptied = after(&[LOST]).into_iter().filter(|url| list.listed.contains(url));
        let stores = after(&[STORES]).first().and_then(|dates| StoreDates::parse(dates));
        let list = Self { emptied: emptied.collect(), stores, ..list };
        Ok(list.with_lost(&after(&[LOST])).abandoning(&after(&[ABANDONED]), scopes))
    }

    pub fn to_text(&self) -> String {
        let former = self.former.iter().map(|url| match url {
            _ if self.lost.contains(url) => format!("{LOST}{url}"),
            _ if self.abandoned.contains(url) => format!("{ABANDONED}{url}"),
            _ => format!("{LEAVING}{url}"),
        });
        let former = former.chain(self.emptied.iter().map(|url| format!("{LOST}{url}")));
        let uncopied = self.uncopied.iter().map(|scope| match scope {
            Scope::Community => format!("{UNCOPIED}{COMMUNITY}"),
            Scope::Channel(channel) => format!("{UNCOPIED}{channel}"),
        });
        let notes = uncopied.chain(self.stores.map(StoreDates::to_line));
        Vec::from_iter(self.listed.iter().cloned().chain(former).chain(notes)).join("\n") + "\n"
    }

    /// The list that the owner has signed, if it is a sound one.
    pub(crate) fn of(authority: &Authority) -> Option<Self> {
        let (Value::Plain(text), _) = authority.edition(Field::Relays)? else { return None };
        Self::parse(text).ok()
    }

    /// Every sound list that counts, in the order of placing.
    pub(crate) fn history(authority: &Authority) -> impl Iterator<Item = (&ControlEvent, Self)> {
        let counting = authority
            .all_edits(Field::Relays)
            .filter(|edit| authority.event_rank(edit.id()).is_some());
        counting.filter_map(|edit| Some((edit, Self::set_by(edit.action())?)))
    }

    /// The owner's lists whose past we lack.
    pub(crate) fn unplaced(core: &Core, fold: &Fold) -> impl Iterator<Item = Self> {
        let by_owner = fold.authority.waiting().filter(|event| event.signer() == core.owner(fold));
        by_owner.filter_map(|event| Self::set_by(event.action()))
    }

    pub(crate) fn set_by(action: &Action) -> Option<Self> {
        let Action::Edit { edits } = action else { return None };
        match &edits.iter().find(|edit| edit.field == Field::Relays)?.value {
            Value::Plain(text) => Self::parse(text).ok(),
            _ => None,
        }
    }
}

impl View {
    /// The relays that the community has left for good, oldest first. If a thief moved it, its recovery is published there.
    pub fn earlier_relays(&self) -> Vec<String> {
        let now = self.relay_list();
        let mut earlier = Vec::new();
        for url in RelayList::history(self.authority()).flat_map(|(_, list)| list.listed) {
            if earlier.len() < EARLIER_RELAYS
                && ![&now.listed, &now.former, &earlier].iter().any(|urls| urls.contains(&url))
            {
                earlier.push(url);
            }
        }
        earlier
    }
}

/// Whether we followed a list that a succession has undone. Its relays may never say another word.
pub(crate) fn is_on_a_void_list(core: &Core, fold: &Fold) -> bool {
    let mut void = fold
        .authority
        .all_edits(Field::Relays)
        .filter(|edit| fold.authority.event_rank(edit.id()).is_none());
    void.any(|edit| {
        RelayList::set_by(edit.action()).is_some_and(|list| list.listed == core.address.relays)
    })
}

/// The relays whose acknowledgement, if it came by now, counts toward saving something.
///
/// Each has shown within [`FRESH`] that it holds no list which drops it. So that long after a relay has stored such a
/// list, it holds every message that it will ever have saved, and a copy of it leaves nothing behind.
pub(crate) fn saving_relays(core: &Core, fold: &Fold) -> RelaySet {
    if core.net.is_on_doubted_list() {
        return RelaySet::default();
    }
    let authority = &fold.authority;
    let is_followed = fold.relay_list_edit() == core.net.list_edit();
    let unfollowed = if is_followed { None } else { RelayList::of(authority) };
    let mut saving = core.net.answered_since(core.io.now.saturating_sub(FRESH));
    for list in unfollowed.into_iter().chain(RelayList::unplaced(core, fold)) {
        saving = saving & core.net.named(&list.listed);
    }
    saving
}

/// Whether the former relays may hold messages of `scope`. A channel counts though it is deleted, void or empty, since it
/// can be restored, and its members added again.
pub fn has_history(fold: &Fold, list: EventId, scope: Scope) -> bool {
    let authority = &fold.authority;
    let mut rotations = authority.rotations(scope);
    scope == Scope::Community
        || rotations.any(|rotation| !authority.in_past(list, rotation.event.id()))
            && !super::abandoned::is_wholly(authority, scope)
}
