//! Our newest tallies on disk, and giving them back to relays that have lost them.
//!
//! Comparisons copy a tally from any relay that has it. But if all go back to backups, only its signer can show that there was more.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::PublicKey;
use folkmoot_protocol::wire::{Envelope, Received, Tag};
use tracing::debug;

use super::signing::Delivery;
use crate::Event;
use crate::core::Core;
use crate::limits::KEPT_TALLIES;
use crate::net::{Purpose, Search, SearchId};
use crate::record::Key;

/// The last tally that we signed. A store that has it is no older than any of the others.
#[derive(Debug, Clone, Copy)]
pub struct LastTally {
    /// Its place on the disk. The places are used in turn.
    slot: u32,
    address: [u8; 16],
    signer: PublicKey,
    date: u64,
}

codec_struct!(LastTally { slot, address, signer, date });

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Unchecked,
    Checking(SearchId),
    Loading,
    Giving(Delivery),
    Checked,
}

#[derive(Debug, Default)]
pub struct Shelf {
    pub last: Option<LastTally>,
    stage: Stage,
    /// A relay has connected since the check began.
    is_outdated: bool,
}

impl Shelf {
    /// For tallies that most relays have.
    pub fn keep(&mut self, core: &mut Core, envelopes: &[Envelope]) {
        for envelope in envelopes {
            let (slot, compact) =
                (self.last.map_or(0, |it| it.slot + 1) % KEPT_TALLIES, envelope.compact());
            core.io.put(Key::Tally(slot), &envelope.json().to_owned());
            let (address, signer) = (compact.addresses[0].0, PublicKey(compact.author.0));
            self.last = Some(LastTally { slot, address, signer, date: envelope.created_at });
        }
        self.last
            .iter()
            .filter(|_| !envelopes.is_empty())
            .for_each(|it| core.io.put(Key::LastTally, it));
    }

    pub fn note_connection(&mut self) {
        self.is_outdated = true;
    }

    pub fn is_giving(&self) -> bool {
        matches!(self.stage, Stage::Loading | Stage::Giving(_))
    }

    /// Returns whether it is over. Until then no tally may be delivered, since that would pass for the relays' having the rest.
    pub fn drive(&mut self, core: &mut Core) -> bool {
        let Some(last) = self.last else { return true };
        loop {
            self.stage = match &mut self.stage {
                Stage::Checked if !self.is_outdated => return true,
                Stage::Checked | Stage::Unchecked => {
                    if core.net.open().len() < core.net.majority()
                        || !core.net.is_decided(&mut core.io)
                    {
                        return false;
                    }
                    self.is_outdated = false;
                    let search = Search::new(Purpose::Presence, vec![Tag(last.address)])
                        .by(vec![last.signer]);
                    let search = search
                        .since(last.date)
                        .until(Some(last.date))
                        .sample(1)
                        .on(core.net.open());
                    Stage::Checking(
                        core.net.search(search.at(folkmoot_feeds::Priority::Refill), &core.io),
                    )
                }
                Stage::Checking(search) => {
                    let Some(found) = core.net.finished(*search) else { return false };
                    let keeping = core.net.all() - core.net.expired_at(last.date, core.io.unix_s());
                    let lacking = found.heard(keeping) - found.holders;
                    if lacking.len() >= core.net.majority()
                        || found.holders.is_empty() && !lacking.is_empty()
                    {
                        debug!(?lacking, "giving our tallies back to the relays");
                        core.io.emit(Event::WantsTallies);
                        Stage::Loading
                    } else {
                        Stage::Checked
                    }
                }
                Stage::Loading => return false,
                Stage::Giving(delivery) => match delivery.poll(core) {
                    Some(_) => Stage::Checked,
                    None => return false,
                },
            };
        }
    }

    /// Answers [`Event::WantsTallies`]. The last goes last, so that giving them back begins again if it is interrupted.
    pub fn load(&mut self, core: &mut Core, records: &[(Vec<u8>, Vec<u8>)]) {
        let (Stage::Loading, Some(last)) = (&self.stage, self.last) else { return };
        let mut tallies = Vec::from_iter(records.iter().filter_map(|(key, value)| {
            let Ok(Key::Tally(slot)) = Key::from_bytes(key) else { return None };
            let envelope =
                Received::parse(&String::from_bytes(value).ok()?).ok()?.authenticate().ok()?;
            Some(((slot <= last.slot, slot), envelope))
        }));
        tallies.sort_by_key(|&(age, _)| age);
        let envelopes = tallies.into_iter().map(|(_, envelope)| envelope).collect();
        self.stage = Stage::Giving(Delivery::begin(core, envelopes, core.net.open()));
    }

    /// For a new list of relays.
    pub fn renewed(self) -> Self {
        Self { last: self.last, ..Self::default() }
    }
}
