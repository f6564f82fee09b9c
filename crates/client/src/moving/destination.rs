//! Where the owner is moving the community, and the relays that she has left but that members still need.
//!
//! The first step of a move lists the new relays beside the old, and the log does not say which are to stay. So that is kept on
//! her disk until the move has ended, one way or the other.

use folkmoot_protocol::codec_struct;

use crate::limits::CARRYING_AWAITED_S;
use crate::log::custody;
use crate::{RelayList, View};

/// The most lists that a move signs before its last: both sets of relays, the former ones, and those that it gives up.
const LISTS_OF_A_MOVE: u64 = 3;

#[derive(Debug, Clone)]
pub struct Destination {
    pub relays: Vec<String>,
    /// The listed relays when it began, and how many lists the owner had signed.
    from: Vec<String>,
    lists: u64,
}

codec_struct!(Destination { relays, from, lists });

impl Destination {
    pub fn new(view: &View, relays: Vec<String>) -> Self {
        let lists = RelayList::history(view.authority()).count() as u64;
        Self { relays, from: view.relays(), lists }
    }

    /// `None` if the move has yet to take its first step, has taken its last, or has been overtaken by another.
    pub fn unreached(&self, view: &View) -> Option<Vec<String>> {
        let (list, lists) =
            (view.relay_list(), RelayList::history(view.authority()).count() as u64);
        let is_ours = lists <= self.lists.saturating_add(LISTS_OF_A_MOVE)
            && self.relays.iter().all(|url| list.listed.contains(url))
            && list.listed.iter().all(|url| self.relays.contains(url) || self.from.contains(url));
        let is_left = |url: &String| list.listed.contains(url) || list.former.contains(url);
        let has_more = self.from.iter().filter(|url| !self.relays.contains(url)).any(is_left);
        (is_ours && has_more && lists > self.lists).then(|| self.relays.clone())
    }
}

/// A relay that the community no longer lists, and from which its members' devices still fetch their direct messages and blocks.
/// Nobody else can find those, so the owner cannot copy them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GraceRelay {
    pub url: String,
    /// The Unix second at which they stop.
    pub until: u64,
}

impl View {
    /// How many lists of relays the owner has signed.
    pub fn relay_lists(&self) -> usize {
        RelayList::history(self.authority()).count()
    }

    /// Whether the lists after so many are not the steps of a move to these relays, so that going on would overrule a later change.
    pub fn has_overtaken_a_move(&self, lists: usize, to: &[String]) -> bool {
        let all = Vec::from_iter(RelayList::history(self.authority()).map(|(_, it)| it.listed));
        let Some(([.., from], since)) = all.split_at_checked(lists) else { return false };
        let is_first_step = |listed: &Vec<String>| {
            listed.len() > to.len()
                && listed.starts_with(to)
                && listed.iter().all(|url| to.contains(url) || from.contains(url))
        };
        self.relays() != to && !since.iter().all(is_first_step)
    }

    /// Those of the Unix second `now`.
    pub fn grace_relays(&self, now: u64) -> Vec<GraceRelay> {
        let authority = self.authority();
        let all = Vec::from_iter(RelayList::history(authority));

        let mut relays = Vec::<GraceRelay>::new();
        let present = self.relay_list();
        for change in all.windows(2).rev() {
            let ((_, before), (edit, after)) = (&change[0], &change[1]);
            let until = edit.at().saturating_add(CARRYING_AWAITED_S);
            for url in before.listed.iter().filter(|url| !after.listed.contains(url)) {
                let is_named = present.listed.contains(url)
                    || present.former.contains(url)
                    || relays.iter().any(|it| it.url == *url);
                // The founder alone has had nobody to write to.
                if !is_named && now < until && custody::had_company(authority, edit.at()) {
                    relays.push(GraceRelay { url: url.clone(), until });
                }
            }
        }
        relays
    }
}
