//! The old events that a liar keeps to send again.

use folkmoot_protocol::wire::{ControlKey, KIND, Place, Received, ShortId, Tag};

use super::lie::{Lie, mix, quota};

/// Of each sort. Enough that replays rarely repeat within a minute.
const MOST_KEPT: usize = 2_000;

/// Of five replays, so many are control events.
const CONTROL_IN_FIVE: u64 = 4;

#[derive(Debug)]
pub struct Old {
    pub id: ShortId,
    pub created_at: u64,
    pub addresses: Vec<Tag>,
    pub json: Box<str>,
}

/// An even sample of everything offered.
#[derive(Debug, Default)]
struct Reservoir {
    kept: Vec<Old>,
    offered: u64,
}

#[derive(Debug)]
pub struct Hoard {
    control_address: String,
    control: Reservoir,
    other: Reservoir,
}

impl Hoard {
    pub fn new(control: &ControlKey) -> Self {
        Self {
            control_address: control.address(Place::Control).to_string(),
            control: Reservoir::default(),
            other: Reservoir::default(),
        }
    }

    pub fn add(&mut self, json: &str) {
        if !json.contains(&format!("\"kind\":{KIND}")) {
            return;
        }
        let sort =
            if json.contains(&self.control_address) { &mut self.control } else { &mut self.other };
        sort.offered += 1;
        let slot = match sort.kept.len() {
            MOST_KEPT => (mix(sort.offered) % sort.offered) as usize,
            free => free,
        };
        if slot < MOST_KEPT
            && let Ok(Received { id, created_at, addresses, .. }) = Received::parse(json)
        {
            let old = Old { id: id.short(), created_at, addresses, json: json.into() };
            match sort.kept.get_mut(slot) {
                Some(place) => *place = old,
                None => sort.kept.push(old),
            }
        }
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
