//! What a rescue has left behind for good, or an owner has [`abandoned`].
//!
//! It is worked out from the log, so every device tells the same, whenever it joins. A relay is lost if the last list that
//! names it says so: the owner takes that word back before she retires one that has been copied.

use std::collections::BTreeMap;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{ControlEvent, Field};
use folkmoot_protocol::ids::ChannelId;

use crate::core::Core;
use crate::limits::RESUME_SLACK_S;
use crate::log::abandoned::{self, EmptiedAfter};
use crate::net::saved_acks_among;
use crate::{Cause, Gap, RelayList};

struct Rescue<'a> {
    event: &'a ControlEvent,
    /// The place of its list among all.
    at: usize,
    /// How many relays saved a message until then.
    saved_acks: usize,
    lost: Vec<String>,
}

/// The time in which messages of `channel` may have been saved on lost relays alone. Those at `answered` have come back.
pub fn gap(
    core: &Core,
    authority: &Authority,
    channel: ChannelId,
    answered: &[String],
) -> Option<Gap> {
    let emptied = |url: &String, unix_s| emptied_after(core, url, unix_s);
    let rescued = rescues(authority, answered, &emptied).into_iter();
    let rescued = rescued.filter(|it| it.lost.len() >= it.saved_acks).map(|it| (it.event, it.lost));
    let losses = rescued.chain(abandoned::losses(authority, channel.scope(), &emptied));
    let losses = losses.filter(|(event, _)| !was_made_after(authority, channel, event));
    let (event, relays) = losses.max_by_key(|(event, _)| event.at())?;
    let until = event.at().saturating_add(RESUME_SLACK_S);
    Some(Gap { from: 0, until, cause: Cause::Lost { relays } })
}

fn emptied_after(core: &Core, url: &String, unix_s: u64) -> Option<u64> {
    core.net.emptied_after(core.net.named(std::slice::from_ref(url)).iter().next()?, unix_s)
}

/// See [`crate::Client::relays_back_empty`].
pub fn back_empty(core: &Core, authority: &Authority) -> Vec<String> {
    abandoned::newly_back_empty(authority, &|url, unix_s| emptied_after(core, url, unix_s))
}

fn rescues<'a>(
    authority: &'a Authority,
    answered: &[String],
    emptied: EmptiedAfter<'_>,
) -> Vec<Rescue<'a>> {
    let (mut rescues, mut lost, mut listed_before) = (Vec::new(), BTreeMap::new(), 0);
    let all = Vec::from_iter(RelayList::history(authority));
    for (at, change) in all.iter().enumerate() {
        let (event, list) = (change.0, &change.1);
        if list.lost.iter().any(|url| !lost.contains_key(url)) {
            let saved_acks = saved_acks_among(listed_before);
            rescues.push(Rescue { event, at, saved_acks, lost: list.lost.clone() });
        }
        lost.retain(|url, &mut loss| {
            list.lost.contains(url) || !abandoned::brings_back(change, url, loss, emptied)
        });
        list.lost.iter().for_each(|url| _ = lost.entry(url.clone()).or_insert(event));
        listed_before = list.listed.len();
    }
    for rescue in &mut rescues {
        rescue.lost.retain(|url| {
            lost.contains_key(url) && !answered.contains(url)
                || abandoned::came_back_empty(&all[rescue.at..], url)
        });
    }
    rescues
}

fn was_made_after(authority: &Authority, channel: ChannelId, rescue: &ControlEvent) -> bool {
    let mut namings = authority.all_edits(Field::ChannelName(channel));
    namings.all(|naming| authority.in_past(rescue.id(), naming.id()))
}
