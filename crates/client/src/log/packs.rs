//! Checking the signatures of packs. They are most of what a first start costs, and far less in a large batch.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::Unverified;

use super::payload::DecodedPayload;
use super::work::Alone;

/// Replaces each pack with its checked events. If the batch fails, each is checked alone.
pub fn check<'a>(
    authority: &Authority,
    payloads: impl Iterator<Item = &'a mut Arc<DecodedPayload>>,
) {
    let packs = Vec::from_iter(payloads);
    let all = packs.iter().flat_map(|pack| pack.unverified());
    let new = all.filter(|event| !authority.holds(event.id())).cloned().collect();
    let mut checked = Unverified::verify_all(new, authority.community()).ok().map(Vec::into_iter);
    for pack in packs {
        let events = match &mut checked {
            Some(checked) => {
                let held = |event: &Unverified| authority.event(event.id()).cloned();
                let next = |event| held(event).or_else(|| checked.next().map(Arc::new));
                pack.unverified().iter().filter_map(next).collect()
            }
            None => super::verify(authority, pack, &Alone),
        };
        let (needs, weight) = (pack.needs().to_vec(), pack.weight());
        *pack = Arc::new(DecodedPayload::Checked { events, needs, weight });
    }
}
