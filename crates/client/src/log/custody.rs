//! Which relays can have saved a message of each date, and what has become of them. It is the [`Evidence`] for the verdict.
//!
//! All but the relays' answers and their own word of their stores comes from the log, so every device tells the same.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};

use super::fold::Fold;
use super::format::{self, Acceptance, Reset};
use super::rules;
use crate::Cause;
use crate::core::Core;
use crate::limits::{CLOCK_SPREAD_MS, MARK_SLACK_S, RESUME_SLACK_S, UNCITED_S};
use crate::net::{Found, RelayId, RelaySet};
use crate::verdict::{self, Accepted, Evidence, Handover, Listed, Listing, Relay, State};
use crate::{ConversationState, RelayList};

/// The owner's lists that count, in order.
type Lists<'a> = [(&'a ControlEvent, RelayList)];

/// Whether every sender of what is read had seen an event. That goes by the log's order, since dates are known only to some seconds.
type WasSeen<'a> = &'a dyn Fn(EventId) -> bool;

/// For a read of a scope that these relays, listed or former, have `answered` in full. It has no tallies.
pub fn evidence(core: &Core, fold: &Fold, scope: Scope, answered: RelaySet) -> Evidence {
    evidence_after(core, fold, scope, answered, &|_| false)
}

fn evidence_after(
    core: &Core,
    fold: &Fold,
    scope: Scope,
    answered: RelaySet,
    was_seen: WasSeen<'_>,
) -> Evidence {
    let authority = &*fold.authority;
    let all = Vec::from_iter(RelayList::history(authority));
    let (mut lists, places) = listings(authority, &all, scope, was_seen);
    // Until the log has a sound list, there are only the relays in use.
    if lists.is_empty() {
        let relays = core.net.urls().map(|(_, url)| Listed::new(url, None)).collect();
        lists.push(Listing { seconds: 0..=u64::MAX, relays });
    }
    let in_use = BTreeMap::from_iter(core.net.all_urls().map(|(id, url)| (url, id)));
    let urls = lists.iter().flat_map(|list| &list.relays).map(|it| &it.url);
    let relays = urls.chain(in_use.keys()).map(|url| {
        let id = in_use.get(url).copied();
        let state = state(core, &all, url, id, answered);
        let mut relay = Relay { state, ..store(core, authority, &all, url, id) };
        if let Some((reset, _)) = format::resets(authority, url).find(|(_, edit)| was_seen(*edit)) {
            relay = relay.after(reset.began);
        }
        if let Some(id) = id.filter(|_| state == State::Emptied) {
            let seen = core.net.lost_before(id).unwrap_or(core.io.unix_s());
            (relay.began, relay.restored_before) = (relay.began.max(seen), 0);
        }
        (url.clone(), relay)
    });
    let accepted = acceptances(authority).map(|(Acceptance { from, until, given_at }, edit)| {
        let list = all.iter().rposition(|(list, _)| authority.in_past(list.id(), edit));
        let to = list.map_or(lists.len() - 1, |list| places[list]);
        Accepted { seconds: from..=until, heirs: Handover { to, at: given_at } }
    });
    let accepted = accepted.collect();
    Evidence {
        since: core.net.kept_from(core.io.unix_s()).unwrap_or(0),
        relays: relays.collect(),
        lists,
        tallies: Vec::new(),
        accepted,
    }
}

/// One that reaches its own present covers a store which has just begun, though that one's clock and its doubt run a little ahead.
pub fn acceptances(authority: &Authority) -> impl Iterator<Item = (Acceptance, EventId)> {
    format::acceptances(authority).map(|(it, edit)| {
        let is_up_to_date = it.given_at.saturating_sub(it.until) <= 1;
        let slack = if is_up_to_date { CLOCK_SPREAD_MS / 1000 } else { 0 };
        let [until, given_at] = [it.until, it.given_at].map(|at| at.saturating_add(slack));
        (Acceptance { until, given_at, ..it }, edit)
    })
}

/// The same for one channel or conversation. `first_epochs` has the first of each address that the reader knows, or none for all.
pub fn of_channel(
    core: &Core,
    fold: &Fold,
    channel: ChannelId,
    first_epochs: &[EventId],
    answered: RelaySet,
) -> Evidence {
    let authority = &*fold.authority;
    let namings =
        Vec::from_iter(authority.all_edits(Field::ChannelName(channel)).map(|it| it.id()));
    let was_seen = |event| {
        let precedes = |all: &[EventId]| {
            !all.is_empty() && all.iter().all(|&later| authority.in_past(event, later))
        };
        precedes(&namings) || precedes(first_epochs)
    };
    let mut evidence = evidence_after(core, fold, fold.scope_of(channel), answered, &was_seen);
    let first_key = first_epochs.iter().filter_map(|&it| Some(authority.event(it)?.at())).min();
    let keyed = first_key.unwrap_or(0).saturating_sub(RESUME_SLACK_S);
    // A signer's date that has yet to come does not show that nothing was said before it.
    let begun = [rules::first_second(authority, channel), keyed].into_iter();
    evidence.since = begun.filter(|&it| it <= core.io.unix_s()).fold(evidence.since, u64::max);
    if let Some(entry) = fold.conversations.get(channel) {
        // No move copies a conversation, and no refill but that of a device which keeps it.
        let relays = evidence.lists.iter_mut().flat_map(|list| &mut list.relays);
        relays.for_each(|relay| relay.handover = None);
        let is_kept = entry.state() == ConversationState::Open;
        let refilled = evidence
            .relays
            .values_mut()
            .filter(|relay| is_kept && relay.began <= fold.conversations.bridged);
        refilled.for_each(|relay| *relay = relay.after(relay.began));
    }
    evidence
}

/// Whether the relays that have not answered a search, and still may, are too few to have saved anything under any list.
///
/// It is for what is not tallied, and what every refill copies: replaced stores and lost relays leave no doubt here.
pub fn has_heard_savers(core: &Core, fold: &Fold, found: &Found) -> bool {
    let mut evidence = evidence(core, fold, Scope::Community, found.heard(RelaySet::ALL));
    for relay in evidence.relays.values_mut() {
        let state = if relay.state == State::Silent { State::Silent } else { State::Answered };
        *relay = Relay { state, ..Relay::default() };
    }
    evidence.since = 0;
    verdict::judge(&evidence, &(0..=u64::MAX)).is_whole()
}

/// The last Unix second of which a listed relay may have lost something. It is cheap, and errs on the late side.
pub fn last_loss(core: &Core, fold: &Fold) -> Option<u64> {
    let resets = core.address.relays.iter().map(|url| format::reset_at(&fold.authority, url));
    let seen = core.net.all().iter().filter_map(|relay| core.net.lost_before(relay));
    resets.filter(|&at| at > 0).chain(seen).max()
}

/// The first date that a relay's present store answers for.
pub fn answers_from(core: &Core, fold: &Fold, relay: RelayId) -> u64 {
    store_of(core, fold, relay).answers_from()
}

pub fn store_of(core: &Core, fold: &Fold, relay: RelayId) -> Relay {
    stores(core, fold)(relay)
}

/// The same for any number of relays. It reads the owner's lists once.
pub fn stores(core: &Core, fold: &Fold) -> impl Fn(RelayId) -> Relay {
    let all = Vec::from_iter(RelayList::history(&fold.authority));
    move |relay| {
        let url = core.net.urls_of(relay.into()).pop().unwrap_or_default();
        store(core, &fold.authority, &all, &url, Some(relay))
    }
}

/// What the log is to say of a relay's store.
pub fn reset_of(core: &Core, fold: &Fold, relay: RelayId) -> Reset {
    let Relay { began, restored_before, wiped, .. } = store_of(core, fold, relay);
    let url = core.net.urls_of(relay.into()).pop().unwrap_or_default();
    let is_told = wiped <= format::reset_at(&fold.authority, &url);
    Reset { began, restored_before: if is_told { restored_before } else { 0 } }
}

/// Whether a relay's store, which began in this Unix second, has replaced one that was in use. In a community that has no other
/// member or private channel yet, it may only have started late, or the founder's clock may have been wrong.
pub fn was_in_use(core: &Core, authority: &Authority, relay: RelayId, second: u64) -> bool {
    core.net.has_had_another_store(relay) || had_company(authority, second)
}

/// Whether the founder had admitted anyone, or made a private channel, by this Unix second.
pub fn had_company(authority: &Authority, second: u64) -> bool {
    let shows_use = |event: &&Arc<ControlEvent>| {
        matches!(
            event.action(),
            Action::Admit { .. } | Action::Rotate { scope: Scope::Channel(_), .. }
        )
    };
    authority.events().find(shows_use).is_some_and(|first| first.at() <= second)
}

/// Whether retiring `going` as copied would hide a loss that only their stores' own dates tell of. An earlier format has no resets.
pub fn hides_a_loss(core: &Core, fold: &Fold, going: &[String]) -> bool {
    let evidence = evidence(core, fold, Scope::Community, core.net.reachable());
    let is_unrecorded = |url: &String| {
        going.contains(url)
            && !super::abandoned::was_a_thiefs(&fold.authority, url)
            && evidence.relays[url].began > format::reset_at(&fold.authority, url)
    };
    let gaps = verdict::judge(&evidence, &(0..=core.io.unix_s())).into_gaps();
    !format::is_switched(&fold.authority)
        && gaps.iter().any(
            |gap| matches!(&gap.cause, Cause::Lost { relays } if relays.iter().any(is_unrecorded)),
        )
}

/// Whether no saved message of `scope` can be on the other relays alone, if all that those `copied` hold is now on the listed ones.
///
/// `trusts_fills` leaves out the lists to which relays were only added, since those were filled then.
pub fn proves_copied(
    core: &Core,
    fold: &Fold,
    scope: Scope,
    copied: RelaySet,
    trusts_fills: bool,
) -> bool {
    let mut evidence = evidence(core, fold, scope, copied);
    for at in (1..evidence.lists.len()).rev().filter(|_| trusts_fills) {
        let [earlier, later] = &mut evidence.lists[at - 1..=at] else { continue };
        if earlier.relays.iter().all(|one| later.relays.iter().any(|it| it.url == one.url)) {
            earlier.relays.clone_from(&later.relays);
        }
    }
    // Those that are being given up would otherwise pass for lost already, and so for nothing to wait for.
    let former = core.net.urls_of(core.net.former() - copied);
    for (_, relay) in evidence.relays.iter_mut().filter(|(url, _)| former.contains(url)) {
        *relay = Relay::default();
    }
    !verdict::judge(&evidence, &(0..=core.io.unix_s())).awaits_relays()
}

fn names(list: &RelayList, url: &String) -> bool {
    list.listed.contains(url) || list.former.contains(url)
}

fn state(
    core: &Core,
    all: &Lists<'_>,
    url: &String,
    id: Option<RelayId>,
    answered: RelaySet,
) -> State {
    // Since when no list has expected it to answer.
    let is_expected = |list: &RelayList| names(list, url) && !list.lost.contains(url);
    let after = all.iter().rposition(|(_, list)| is_expected(list)).map_or(0, |last| last + 1);
    let gone = all.get(after).map(|(event, _)| State::Gone(event.at()));
    let hopeful = core.net.reachable() - core.net.emptied_former();
    match id {
        Some(id) if answered.contains(id) && core.net.emptied().contains(id) => State::Emptied,
        Some(id) if answered.contains(id) => State::Answered,
        Some(id) if hopeful.contains(id) || core.net.all().contains(id) => State::Silent,
        Some(_) => gone.unwrap_or(State::Silent),
        None => gone.unwrap_or(State::Gone(0)),
    }
}

/// What is known of a relay's store. Its state is left open.
fn store(
    core: &Core,
    authority: &Authority,
    all: &Lists<'_>,
    url: &String,
    id: Option<RelayId>,
) -> Relay {
    let listed_at = all.iter().find(|(_, list)| list.listed.contains(url)).map(|it| it.0.at());
    let says_began = id.and_then(|id| core.net.store_began(id)).unwrap_or(0);
    // Lists had these two notes before the log had resets.
    let noted = all.iter().filter_map(|(event, list)| {
        let stores = list.stores.filter(|_| list.listed.contains(url));
        list.emptied.contains(url).then(|| event.at()).or(stores.map(|stores| stores.oldest))
    });
    let logged = format::resets(authority, url).map(|(reset, _)| reset);
    let mut resets = Vec::from_iter(logged.chain(noted.map(Reset::wipe)));
    let last = resets.iter().map(|reset| reset.began).max().unwrap_or(0);
    if let Some(id) = id
        && listed_at < Some(says_began)
        && was_in_use(core, authority, id, says_began)
        // We may have seen a stock relay empty a little later than the staff who recorded that.
        && (core.net.with_feeds().contains(id) || says_began > last.saturating_add(RESUME_SLACK_S))
    {
        // A copy of a folder may be whole. Before the switch of format no tally shows that, so it is believed.
        let is_earlier = format::switch(authority).is_none_or(|switch| says_began < switch.at());
        let restored_before = match core.net.restored_before(id) {
            Some(u64::MAX) if is_earlier => None,
            Some(u64::MAX) => Some(core.net.copied_before(id).unwrap_or(0)),
            before => Some(before.unwrap_or(0)),
        };
        resets.extend(restored_before.map(|it| Reset { began: says_began, restored_before: it }));
        let is_a_wipe = |&first: &u64| listed_at < Some(first) && had_company(authority, first);
        resets.extend(core.net.first_began(id).filter(is_a_wipe).map(Reset::wipe));
    }
    Relay { says_began, ..descent(resets) }
}

/// The newest store lacks whatever the stores that it was copied from had lacked.
fn descent(mut resets: Vec<Reset>) -> Relay {
    resets.sort_unstable();
    let Some(Reset { began, restored_before }) = resets.pop() else { return Relay::default() };
    let mut relay = Relay { began, restored_before, ..Relay::default() };
    for earlier in resets.into_iter().rev().filter(|earlier| earlier.began < began) {
        if relay.restored_before == 0
            || earlier.began > relay.restored_before.saturating_add(MARK_SLACK_S)
        {
            continue;
        } else if earlier.restored_before == 0 {
            relay.wiped = earlier.began;
            break;
        }
        relay.restored_before = relay.restored_before.min(earlier.restored_before);
    }
    relay
}

/// The last date of a message that can be saved under `list`, once the owner has signed the `next` in the Unix second `at`.
pub fn saves_until(list: &RelayList, next: &RelayList, at: u64) -> u64 {
    // Whoever is late to hear of added relays still saves on listed ones, which the next comparison reads.
    let only_adds = list.listed.iter().all(|url| next.listed.contains(url));
    at.saturating_add(if only_adds { UNCITED_S } else { MARK_SLACK_S })
}

/// Each run of the owner's lists that name the same relays, after any that a thief made. Gives the place of each of `all` too.
fn listings(
    authority: &Authority,
    all: &Lists<'_>,
    scope: Scope,
    was_seen: WasSeen<'_>,
) -> (Vec<Listing>, Vec<usize>) {
    let runs = Vec::from_iter(all.chunk_by(|a, b| a.1.listed == b.1.listed));
    let stolen = stolen_lists(authority, all, was_seen);
    let places =
        Vec::from_iter((stolen.len()..).zip(&runs).flat_map(|(at, run)| vec![at; run.len()]));
    // The first list after the one at `from` that has retired a relay after a copy.
    let handover = |url: &String, from: usize| {
        let is_copied = |last: &RelayList| {
            let is_wanted = last.uncopied.is_empty() || last.uncopied.contains(&scope);
            !(last.lost.contains(url) || is_wanted && last.abandoned.contains(url))
        };
        let retires = |&at: &usize| {
            let (last, list) = (&all[at - 1].1, &all[at].1);
            names(last, url) && !names(list, url) && is_copied(last)
        };
        let at = (from + 1..all.len()).find(retires)?;
        Some(Handover { to: places[at], at: all[at].0.at() })
    };
    let leaving = |url: &String| {
        all.last().is_some_and(|(_, list)| list.former.contains(url) && !list.lost.contains(url))
    };
    let mut listings = Vec::new();
    for (seconds, urls) in stolen {
        // An owner who has never heard of a thief's relay has not given it up either.
        let relays = urls.into_iter().filter(|url| all.iter().any(|(_, list)| names(list, url)));
        let after = all.iter().rposition(|(event, _)| event.at() <= *seconds.start()).unwrap_or(0);
        let relays = relays.map(|url| Listed::new(url.clone(), handover(&url, after))).collect();
        listings.push(Listing { seconds, relays });
    }
    let mut first = 0;
    for run in runs {
        let (event, list) = &run[0];
        let from = if first == 0 { 0 } else { event.at().saturating_sub(RESUME_SLACK_S) };
        // The next list may have arrived long after its date. Only a retirement shows that it has.
        let until = match all.get(first + run.len()) {
            Some((next, _)) if was_seen(next.id()) => 0,
            Some((edit, next)) if !list.listed.iter().any(leaving) => {
                saves_until(list, next, edit.at().max(event.at()))
            }
            _ => u64::MAX,
        };
        let listed = |url: &String| {
            let off = all[..first].iter().rposition(|(_, list)| !list.listed.contains(url));
            let since = off.map_or(0, |off| all[off + 1].0.at());
            Listed { url: url.clone(), since, handover: handover(url, first) }
        };
        let relays = list.listed.iter().map(listed).collect();
        listings.push(Listing { seconds: from..=until, relays });
        first += run.len();
    }
    (listings, places)
}

/// The lists that a succession has undone, each with the dates that it can have saved.
fn stolen_lists(
    authority: &Authority,
    all: &Lists<'_>,
    was_seen: WasSeen<'_>,
) -> Vec<(std::ops::RangeInclusive<u64>, Vec<String>)> {
    let until = |end: &ControlEvent| match was_seen(end.id()) {
        true => 0,
        false => end.at().saturating_add(MARK_SLACK_S),
    };
    let void = authority.all_edits(Field::Relays).filter(|edit| {
        authority.event_rank(edit.id()).is_none() && authority.was_authorised(edit.id())
    });
    // A thief can date his list as he likes.
    let mut stolen = Vec::from_iter(void.filter_map(|edit| {
        let until = until(rules::ended_term(authority, edit)?.1);
        Some((0..=until, RelayList::set_by(edit.action())?.listed))
    }));
    // If we hold no list with one of his relays, it may have saved messages alone.
    for (event, list) in all {
        for url in &list.former {
            let is_known = all.iter().any(|(_, list)| list.listed.contains(url))
                || stolen.iter().any(|(_, urls)| urls.contains(url));
            if !is_known {
                stolen.push((0..=until(event), vec![url.clone()]));
            }
        }
    }
    stolen
}
