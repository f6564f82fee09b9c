//! Control events and packs, and the fold behind them.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{ControlEvent, Unverified};
use folkmoot_protocol::pack::{pack, unpack};

use crate::session::SAMPLE;
use crate::{Target, canonical};

/// Staff can sign anything that decodes, so the signatures are taken as checked.
pub const EVENTS: Target = Target {
    name: "control_events",
    run: |input| fold_in_both_orders(canonical::<Vec<Unverified>>(input)?),
    seeds: || {
        let seed = |events: &[Arc<ControlEvent>]| {
            Vec::from_iter(events.iter().map(|event| Unverified::clone(event))).to_bytes()
        };
        sample_events().chunks(1).chain(sample_events().chunks(3)).map(seed).collect()
    },
};

pub const PACKS: Target = Target {
    name: "packs",
    run: |input| {
        let community = SAMPLE.saved.log.community();
        let events = unpack(input, community).ok()?;
        let repacked = pack(&Vec::from_iter(events.iter().cloned().map(checked)));
        let again = repacked.iter().flat_map(|packed| unpack(&packed.bytes, community).unwrap());
        assert_eq!(Vec::from_iter(again), events);
        fold_in_both_orders(events)
    },
    seeds: || sample_events().chunks(4).flat_map(pack).map(|packed| packed.bytes).collect(),
};

fn sample_events() -> Vec<Arc<ControlEvent>> {
    SAMPLE.saved.log.events().cloned().collect()
}

fn checked(event: Unverified) -> Arc<ControlEvent> {
    Arc::new(event.checked_before())
}

/// Adds `events` to the sample's log. Two folds that hold the same events must agree.
fn fold_in_both_orders(events: Vec<Unverified>) -> Option<()> {
    let fold = |events: &mut dyn Iterator<Item = &Unverified>| {
        let mut log = Authority::clone(&SAMPLE.saved.log);
        let refused = events.filter(|&event| log.insert(checked(event.clone())).is_err()).count();
        (log, refused)
    };
    let (forward, refused) = fold(&mut events.iter());
    let (backward, _) = fold(&mut events.iter().rev());
    if forward.held() == backward.held() {
        assert_eq!(forward.fingerprint(), backward.fingerprint());
        for id in events.iter().map(Unverified::id) {
            assert_eq!(forward.verdict(id), backward.verdict(id));
        }
    }
    (refused == 0).then_some(())
}
