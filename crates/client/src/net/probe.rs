//! Learning from each relay that it holds no control event newer than ours.
//!
//! A probe takes the newest few, whose parents lead to the rest. But someone who was removed while we were away can
//! bury that removal under replays, and we would still take them for staff. So once a connection we also take the
//! newest of each *bench* of staff, where no junior can bury anything (journal/bugs-found-by-faults.md).

use folkmoot_protocol::ids::MemberKey;

use super::link::{Link, Links};
use super::{Lane, Net, Search, SearchId};
use crate::io::Io;
use crate::limits::*;

/// How far one connection has got with showing what each bench last published.
#[derive(Debug, Default)]
pub enum Vetting {
    #[default]
    Due,
    Asked(Vec<SearchId>),
    /// What it showed may yet lead to other staff, and so to other benches.
    Answered,
    /// From here on the live subscription misses nothing.
    Done,
}

impl Vetting {
    /// Starts over, and gives the searches that are no longer of use.
    pub fn reset(&mut self) -> Vec<SearchId> {
        match std::mem::take(self) {
            Self::Asked(searches) => searches,
            _ => Vec::new(),
        }
    }
}

impl Net {
    pub fn set_benches(&mut self, benches: Vec<Vec<MemberKey>>) {
        self.benches = benches;
        self.stirred = true;
    }

    /// What the relays showed may have been chosen by someone who turns out not to be staff.
    pub fn vet_again(&mut self) {
        let unvetted = |link: &&mut Link| link.is_open() && !matches!(link.vetting, Vetting::Done);
        for link in self.links.iter_mut().filter(unvetted) {
            // Later rounds run to their end, or whoever kept appointing staff could keep any from ending.
            if link.revetted.0 == 0 {
                link.revetted.0 = 1;
                link.vetting.reset().iter().for_each(|search| _ = self.searches.remove(search));
            }
            link.revetted.1 = true;
        }
    }

    /// Everything that the relays have shown so far is in the fold, and the benches are those of that fold.
    pub fn confirm_benches(&mut self) {
        for link in &mut self.links {
            if matches!(link.vetting, Vetting::Answered) && link.fresh.is_some() {
                // Each round settles who sits on one more bench, since only seniors seat and unseat them.
                let again = link.revetted.1 && link.revetted.0 < BENCHES;
                link.revetted.0 += 1;
                link.vetting = if again { Vetting::Due } else { Vetting::Done };
                self.stirred = true;
            }
        }
    }

    fn newest_control(
        &mut self,
        index: usize,
        authors: Vec<MemberKey>,
        count: usize,
        io: &Io,
    ) -> SearchId {
        let search = Search::new(Lane::Control, vec![self.control_address]).by(authors);
        self.search(search.sample(count).on(Links::only(index)).patiently(), io)
    }

    fn vet(&mut self, index: usize, io: &mut Io) {
        self.links[index].vetting = match std::mem::take(&mut self.links[index].vetting) {
            // The lowest bench too: events that we cannot even parse take up the probe's answer unseen.
            Vetting::Due if io.due(self.links[index].paused_until) => {
                self.links[index].revetted.1 = false;
                let benches = self.benches.clone();
                self.stirred |= benches.is_empty();
                let ask = |bench| self.newest_control(index, bench, NEWEST_CONTROL.1, io);
                Vetting::Asked(benches.into_iter().map(ask).collect())
            }
            Vetting::Asked(mut searches) => {
                let mut refused = false;
                searches.retain(|&search| {
                    self.finished(search)
                        .map(|found| refused |= found.answered.is_empty())
                        .is_none()
                });
                if refused {
                    searches.into_iter().for_each(|search| self.cancel(search));
                    self.links[index].refused("it would not show its newest control events", io);
                    self.stirred = true;
                    Vetting::Due
                } else if searches.is_empty() {
                    Vetting::Answered
                } else {
                    Vetting::Asked(searches)
                }
            }
            other => other,
        };
    }

    /// Asks each relay for its newest control events, on connecting and whenever we need to know that we are not behind.
    pub(super) fn drive_probes(&mut self, io: &mut Io) {
        let interval = match self.streams[Lane::Chat as usize].pace.busy {
            _ if io.now < self.attentive_until => REFRESH,
            true => BUSY_KEEPALIVE,
            false => KEEPALIVE.1,
        };
        for index in 0..self.links.len() {
            let link = &self.links[index];
            if !link.is_open() || link.listening[Lane::Control as usize].subscription.is_none() {
                continue;
            }
            self.vet(index, io);
            if let Some(probe) = self.links[index].probe {
                let Some(found) = self.finished(probe) else { continue };
                let link = &mut self.links[index];
                link.probe = None;
                match found.answered.is_empty() {
                    true => link.refused("it would not show its newest control events", io),
                    false => link.fresh = link.fresh.max(Some(found.began)),
                }
                self.stirred = true;
            }
            let link = &mut self.links[index];
            let (due, count) = match link.fresh {
                Some(fresh) if !link.probe_soon => {
                    let keepalive = link.keepalive.mul_f64(link.first_keepalive.unwrap_or(1.0));
                    (fresh + interval.min(keepalive), NEWEST_CONTROL.1)
                }
                _ => (io.now, NEWEST_CONTROL.0),
            };
            if io.due(due.max(link.paused_until)) {
                link.probe_soon = false;
                link.first_keepalive.take_if(|_| count == NEWEST_CONTROL.1);
                let authors = self.streams[Lane::Control as usize].authors.clone();
                self.links[index].probe = Some(self.newest_control(index, authors, count, io));
            }
        }
    }
}
