//! When messages may have been sent under a void rotation that we cannot open.
//!
//! Without its key we cannot tell whether it moved the channels, or where to. Nor can we tell it from a rotation that
//! former staff made up and backdated. So it casts doubt only on the time in which it can have been current.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::keys::SignedHeader;

use crate::keys::Keys;
use crate::limits::EPOCH_DATE_MARGIN;
use crate::log::fold::Fold;
use crate::log::rules::{ended_term, is_staff};

/// The void rotations whose addresses we do not know, and at which a message from these Unix seconds may be.
pub fn unlocated(
    fold: &Fold,
    keys: &Keys,
    scope: Scope,
    seconds: RangeInclusive<u64>,
) -> impl Iterator<Item = EventId> {
    let (authority, margin) = (&*fold.authority, EPOCH_DATE_MARGIN.as_secs());
    let mut replacements = BTreeMap::new();
    let rotations = authority.void_rotations(scope);
    let unlocated = rotations.map(|rotation| rotation.event).filter(move |void| {
        let Some((grant, ending)) = ended_term(authority, void) else { return false };
        let is_known = keys.keyring.text_key(void.id()).is_some();
        if is_known || authority.in_past(ending.id(), void.id()) {
            return false;
        }
        // Its signer chose its date, but not the dates of the term.
        let first = void.at().min(ending.at()).max(grant.at()).saturating_sub(margin);
        let last = replacements
            .entry(ending.id())
            .or_insert_with(|| authority.first_rotation_after(ending.id()).map(|first| first.at()))
            .map_or(u64::MAX, |at| at.saturating_add(margin));
        first <= *seconds.end() && *seconds.start() <= last && SignedHeader::of(void).is_ok()
    });
    unlocated.map(|void| void.id())
}

/// Whether a rotation that `signer` made under a term that is over, and dated `at`, can have been current in these Unix seconds.
pub fn may_have_rotated(
    authority: &Authority,
    signer: MemberKey,
    at: u64,
    seconds: &RangeInclusive<u64>,
) -> bool {
    let margin = EPOCH_DATE_MARGIN.as_secs();
    let grants = Vec::from_iter(authority.appointments_of(signer));
    let appointed = grants.iter().map(|grant| grant.at()).min().unwrap_or(0);
    // A term whose grant is void has no ending of its own.
    let voided = grants.iter().filter_map(|grant| Some(ended_term(authority, grant)?.1.id()));
    let mut endings = authority.term_endings(signer).flatten().chain(voided);
    endings.any(|ending| {
        let ended = authority.event(ending).map_or(0, |ending| ending.at());
        let first = at.min(ended).max(appointed).saturating_sub(margin);
        let last = authority
            .first_rotation_after(ending)
            .map_or(u64::MAX, |next| next.at().saturating_add(margin));
        first <= *seconds.end() && *seconds.start() <= last
    })
}

/// The Unix seconds from the first in which a rotation can have been current to the end of its signer's term, if that is over.
pub fn rest_of_term(authority: &Authority, rotation: &ControlEvent) -> Option<RangeInclusive<u64>> {
    let signer = rotation.signer();
    let date = |id| authority.event(id).map(|event| event.at());
    let ended = ended_term(authority, rotation).map(|(_, ending)| ending.at()).or_else(|| {
        let succession = || authority.succession().filter(|_| authority.has_owned(signer));
        let ended = authority.term_endings(signer).flatten().filter_map(date).max();
        let ended = ended.or_else(|| succession().map(|it| it.at()));
        let ended = ended.or_else(|| authority.last_put_out(Scope::Community, signer));
        ended.filter(|_| !is_staff(authority, signer))
    })?;
    let appointed = authority.grant_of(rotation).and_then(date).unwrap_or(0);
    Some(rotation.at().max(appointed).min(ended)..=ended)
}

/// The holders of grants that the end of someone else's term made void. Messages may have been saved under their keys, or in their channels.
pub fn void_appointees(authority: &Authority) -> impl Iterator<Item = MemberKey> {
    let void = authority.void_events().filter(|event| event.appointee().is_some());
    void.filter(|grant| ended_term(authority, grant).is_some())
        .filter_map(|grant| grant.appointee())
}

/// The first rotation whose maker knew that `void` was void.
pub fn replacement<'a>(
    authority: &'a Authority,
    void: &'a ControlEvent,
) -> Option<&'a ControlEvent> {
    authority.first_rotation_after(ended_term(authority, void)?.1.id())
}
