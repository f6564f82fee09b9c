//! Citing the void rotations that members may have sent under, and the void channels that they may have sent in.
//!
//! Only its signer's envelopes hold a void rotation, and a stock relay deletes those if asked. Once it is cited, it is part of
//! the log: it is packed and copied, and the next rotation links to its key. It stays void. A copier who has not heard of a channel
//! leaves its messages behind.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::ids::EventId;

use crate::keys::Keys;
use crate::limits::{CITED_VOID_BYTES, CITED_VOID_ROTATIONS};
use crate::log::fold::Fold;
use crate::log::rules::ended_term;

/// One that nothing cites: a rotation that we have opened, or the making of a channel. Former staff can make any number, so only a few of each are taken.
pub fn uncited(fold: &Fold, keys: &Keys) -> Option<EventId> {
    let authority = &*fold.authority;
    let rotations = fold.scopes.iter().flat_map(|&scope| authority.void_rotations(scope));
    let void = rotations.map(|each| each.event);
    let opened = void.filter(|event| keys.keyring.secret(event.id()).is_some());
    // The newest has its signer's others in its past.
    let channels = authority.void_events().filter(|event| makes_a_channel(authority, event));
    let (cited, uncited): (Vec<_>, Vec<_>) =
        opened.chain(channels).partition(|event| is_cited(authority, event.id()));
    let mut taken = BTreeMap::<_, usize>::new();
    cited.iter().for_each(|event| *taken.entry(event.signer()).or_default() += 1);
    let found = uncited.into_iter().find(|event| {
        taken.get(&event.signer()).is_none_or(|&count| count < CITED_VOID_ROTATIONS)
            && has_small_past(authority, event.id())
    });
    found.map(|event| event.id())
}

/// Whether it made one channel, and is void only because a term had ended.
pub fn makes_a_channel(authority: &Authority, event: &ControlEvent) -> bool {
    let Action::Edit { edits } = event.action() else { return false };
    let made = edits.iter().filter(|edit| {
        matches!(edit.field, Field::ChannelName(_)) && authority.edition(edit.field).is_none()
    });
    made.count() == 1 && ended_term(authority, event).is_some()
}

fn is_cited(authority: &Authority, id: EventId) -> bool {
    authority.heads().any(|head| head == id || authority.in_past(id, head))
}

/// Whether citing it adds little to what every newcomer must download.
fn has_small_past(authority: &Authority, rotation: EventId) -> bool {
    let (mut unvisited, mut seen, mut bytes) = (vec![rotation], BTreeSet::new(), 0);
    while let Some(id) = unvisited.pop().filter(|_| bytes <= CITED_VOID_BYTES) {
        if let Some(event) =
            authority.event(id).filter(|_| seen.insert(id) && !is_cited(authority, id))
        {
            bytes += event.size();
            unvisited.extend(event.parents());
        }
    }
    bytes <= CITED_VOID_BYTES
}
