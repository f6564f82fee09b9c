//! The old events that a liar keeps to send again, or to forge others like them.

use std::collections::VecDeque;

use folkmoot_feeds::{Address, Envelope, ShortId};
use folkmoot_protocol::wire::{ControlKey, Place};

use super::lie::{Lie, mix, quota};

/// Of each sort. Enough that replays rarely repeat within a minute.
const MOST_KEPT: usize = 2_000;

/// Enough that most channels have one among them.
const NEWEST_KEPT: usize = 256;

/// Of five replays, so many are control events.
const CONTROL_IN_FIVE: u64 = 4;

#[derive(Debug)]
pub struct Old {
    pub id: ShortId,
    pub envelope: Envelope,
}

/// An even sample of everything offered.
#[derive(Debug, Default)]
struct Reservoir {
    kept: Vec<Old>,
    offered: u64,
}

#[derive(Debug)]
pub struct ReplayBuffer {
    control_address: Address,
    control: Reservoir,
    other: Reservoir,
    newest: VecDeque<Envelope>,
}

impl ReplayBuffer {
    pub fn new(control: &ControlKey) -> Self {
        Self {
            control_address: control.address(Place::Control).into(),
            control: Reservoir::default(),
            other: Reservoir::default(),
            newest: VecDeque::new(),
        }
    }

    pub fn add(&mut self, json: &str) {
        let Ok((id, envelope)) = Envelope::from_json(json) else { return };
        if envelope.ephemeral {
            return;
        }
        self.newest.truncate(NEWEST_KEPT - 1);
        self.newest.push_front(envelope.clone());
        let is_control = envelope.addresses.contains(&self.control_address);
        let sort = if is_control { &mut self.control } else { &mut self.other };
        sort.offered += 1;
        let slot = match sort.kept.len() {
            MOST_KEPT => (mix(sort.offered) % sort.offered) as usize,
            free => free,
        };
        if slot < MOST_KEPT {
            let old = Old { id: id.short(), envelope };
            match sort.kept.get_mut(slot) {
                Some(place) => *place = old,
                None => sort.kept.push(old),
            }
        }
    }

    /// The last envelopes that were added, newest first.
    pub fn newest(&self) -> impl Iterator<Item = &Envelope> {
        self.newest.iter()
    }

    /// What `lie` replays in the Unix second `second`.
    pub fn picks(&self, lie: &Lie, per_s: f64, second: u64) -> impl Iterator<Item = &Old> {
        let seed = mix(lie.salt ^ second);
        (0..quota(per_s, second)).filter_map(move |nth| {
            let draw = mix(seed.wrapping_add(nth));
            let control = draw % 5 < CONTROL_IN_FIVE && !self.control.kept.is_empty();
            let sort = if control { &self.control } else { &self.other };
            sort.kept.get((draw / 5).checked_rem(sort.kept.len() as u64)? as usize)
        })
    }
}
