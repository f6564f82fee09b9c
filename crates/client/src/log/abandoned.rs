//! The history that an owner has given up, by retiring relays that were still owed.
//!
//! It is worked out from the log, so every device tells the same. A relay that is listed again is no longer abandoned, unless
//! it came back empty. Relays that are given up one after another add up.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{ControlEvent, Field};
use folkmoot_protocol::ids::Scope;

use crate::core::Core;
use crate::net::saved_acks_among;
use crate::{RelayList, View};

impl RelayList {
    /// Whether these relays alone could save a message under this list.
    pub(super) fn is_saved_by(&self, relays: &[String]) -> bool {
        let listed = self.listed.iter().filter(|url| relays.contains(url));
        listed.count() >= saved_acks_among(self.listed.len())
    }
}

/// Whether no list that counts has ever had this former relay. A thief's had, and there it may have saved messages alone.
pub fn was_a_thiefs(authority: &Authority, url: &String) -> bool {
    RelayList::history(authority).all(|(_, list)| !list.listed.contains(url))
}

/// Whether these relays alone could save a message under some list that counts.
pub fn could_save(authority: &Authority, relays: &[String]) -> bool {
    RelayList::history(authority).any(|(_, list)| list.is_saved_by(relays))
}

impl View {
    /// Whether these relays alone could ever save a message.
    pub fn could_save(&self, relays: &[String]) -> bool {
        could_save(self.authority(), relays) || self.could_save_for_a_thief(relays)
    }

    /// By his lists, if we hold any under which the former relays could.
    fn could_save_for_a_thief(&self, relays: &[String]) -> bool {
        let (authority, former) = (self.authority(), self.former_relays());
        let lists =
            authority.all_edits(Field::Relays).filter_map(|it| RelayList::set_by(it.action()));
        let lists = Vec::from_iter(lists.filter(|list| list.is_saved_by(&former)));
        relays.iter().filter(|url| was_a_thiefs(authority, url)).any(|url| {
            let mut his = lists.iter().filter(|list| list.listed.contains(url)).peekable();
            his.peek().is_none() || his.any(|list| list.is_saved_by(relays))
        })
    }
}

pub type Lists<'a> = [(&'a ControlEvent, RelayList)];

/// For a URL and a Unix second, the date of the relay's store if it has lost what it held then.
pub type EmptiedAfter<'a> = &'a dyn Fn(&String, u64) -> Option<u64>;

/// Whether the list that `event` sets brings back a relay that `loss` had left.
pub fn brings_back(
    (event, list): &(&ControlEvent, RelayList),
    url: &String,
    loss: &ControlEvent,
    emptied: EmptiedAfter<'_>,
) -> bool {
    (list.listed.contains(url) || list.former.contains(url))
        && emptied(url, loss.at()).is_none_or(|date| date > event.at())
}

/// Whether one of these lists says that a relay has come back without its data.
pub fn came_back_empty(lists: &Lists<'_>, url: &String) -> bool {
    lists.iter().any(|(_, list)| list.emptied.contains(url))
}

/// The listed relays that have come back without what was lost or given up with them, and of which no list says so yet.
pub fn newly_back_empty(core: &Core, authority: &Authority) -> Vec<String> {
    let emptied = &|url: &String, unix_s| {
        core.net.emptied_after(core.net.named(std::slice::from_ref(url)).iter().next()?, unix_s)
    };
    let all = Vec::from_iter(RelayList::history(authority));
    let is_news = |url: &&String| {
        let names = |list: &RelayList| list.lost.contains(url) || list.abandoned.contains(url);
        all.iter().rposition(|(_, list)| names(list)).is_some_and(|at| {
            let later = &all[at + 1..];
            !came_back_empty(later, url) && is_gone(&all, at, url, emptied)
        })
    };
    all.last().into_iter().flat_map(|(_, list)| &list.listed).filter(is_news).cloned().collect()
}

/// Whether no list after the one `at` brings back this former relay of it.
fn is_gone(all: &Lists<'_>, at: usize, url: &String, emptied: EmptiedAfter<'_>) -> bool {
    let listed = all[..at].iter().rposition(|(_, list)| list.listed.contains(url));
    let (dropped_by, later) = (all[listed.map_or(at, |last| last + 1)].0, &all[at + 1..]);
    came_back_empty(later, url) || !later.iter().any(|it| brings_back(it, url, dropped_by, emptied))
}

fn gone(all: &Lists<'_>, at: usize, relays: &[String], emptied: EmptiedAfter<'_>) -> Vec<String> {
    relays.iter().filter(|url| is_gone(all, at, url, emptied)).cloned().collect()
}

/// The relays that the first `count` lists have given up for good with what they held of `scope`.
fn given_up(all: &Lists<'_>, count: usize, scope: Scope, emptied: EmptiedAfter<'_>) -> Vec<String> {
    let concerns =
        |&at: &usize| all[at].1.uncopied.is_empty() || all[at].1.uncopied.contains(&scope);
    (0..count)
        .filter(concerns)
        .flat_map(|at| gone(all, at, &all[at].1.abandoned, emptied))
        .collect()
}

/// Each set of abandoned relays that may have the only copies of messages in `scope`, with the event until which they could save one.
pub fn losses<'a>(
    authority: &'a Authority,
    scope: Scope,
    emptied: EmptiedAfter<'_>,
) -> Vec<(&'a ControlEvent, Vec<String>)> {
    let all = Vec::from_iter(RelayList::history(authority));
    let loss = |at: usize| {
        let (earlier, list) = (&all[..=at], &all[at].1);
        list.abandoned.first().or(list.lost.first())?;
        let mut relays = given_up(&all, at + 1, scope, emptied);
        relays.first()?;
        relays.extend(gone(&all, at, &list.lost, emptied));
        let ends_a_theft = |before: &RelayList, after: &RelayList| {
            let is_new = |url: &&String| after.former.contains(url) && !before.former.contains(url);
            relays.iter().filter(is_new).any(|url| was_a_thiefs(authority, url))
        };
        let mut changes = earlier.windows(2);
        let last =
            changes.rfind(|it| it[0].1.is_saved_by(&relays) || ends_a_theft(&it[0].1, &it[1].1))?;
        Some((last[1].0, relays))
    };
    (0..all.len()).filter_map(loss).collect()
}

/// Whether all that was ever said in a private `scope` has been given up, since its last member had gone by then.
pub fn is_wholly(authority: &Authority, scope: Scope) -> bool {
    authority.member_count(scope) == 0
        && losses(authority, scope, &|_, _| None).iter().any(|(until, _)| {
            let former = Vec::from_iter(authority.former_members(scope));
            let mut removals = former.iter().flat_map(|&member| authority.removals(scope, member));
            !former.is_empty() && removals.all(|it| authority.in_past(it.event.id(), until.id()))
        })
}
