//! Publishing: every envelope goes to every relay, as fast as each will take it.

use std::time::Duration;

use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::wire::{Envelope, NostrId};

use super::link::Links;
use super::{Lane, Net};
use crate::io::Io;
use crate::limits::*;

#[derive(Debug)]
pub struct Publication {
    envelope: Envelope,
    /// The relays that have yet to take it.
    targets: Links,
    acks: Links,
    refused: Links,
    /// When to stop offering it. `None` while someone is waiting for its acknowledgements.
    expires: Option<Duration>,
    purpose: Purpose,
    /// The rotation in the envelope, if its acknowledgements are to be reported.
    rotation: Option<EventId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Purpose {
    News,
    /// News that some relays pass on without a word of answer.
    Ephemeral,
    /// Part of a refill.
    Copy,
    /// Saved already, and only offered to the relays that missed it.
    Spare,
}

impl Purpose {
    /// Which of a link's queues it waits in. The second has the line only when nothing else wants it.
    fn queue(self) -> usize {
        usize::from(matches!(self, Self::Copy | Self::Spare))
    }
}

impl Net {
    /// Publishes to every relay, until `release`.
    pub fn publish(&mut self, lane: Lane, envelope: Envelope, io: &Io) -> NostrId {
        self.ignore(lane, envelope.id, io);
        self.offer(envelope, Purpose::News, Links::ALL, None)
    }

    /// Publishes to `links` without waiting to hear how it went.
    pub fn post(&mut self, envelope: Envelope, links: Links, expires: Duration) {
        self.offer(envelope, Purpose::News, links, Some(expires));
    }

    pub fn post_ephemeral(&mut self, envelope: Envelope, expires: Duration) {
        self.offer(envelope, Purpose::Ephemeral, Links::ALL, Some(expires));
    }

    pub fn post_copy(&mut self, envelope: Envelope, links: Links, io: &Io) {
        let needed = self.copies_needed.is_some_and(|needed| links.count() >= needed);
        let lifetime = if needed { COPY_LIFETIME.1 } else { COPY_LIFETIME.0 };
        self.offer(envelope, Purpose::Copy, links, Some(io.now + lifetime));
    }

    /// Has the acknowledgements of an envelope that is being published appear in `rotation_acks`.
    pub fn report_rotation_acks(&mut self, envelope: NostrId, rotation: EventId) {
        self.publications.entry(envelope).and_modify(|each| each.rotation = Some(rotation));
    }

    pub fn is_copying(&self) -> bool {
        self.publications.values().any(|each| each.purpose == Purpose::Copy)
    }

    /// The relays for which a copy has expired since this was last asked. They are sent none of the rest.
    pub fn take_unfilled(&mut self) -> Links {
        let unfilled = std::mem::take(&mut self.unfilled);
        if !unfilled.is_empty() {
            self.publications.retain(|_, each| {
                if each.purpose == Purpose::Copy {
                    each.targets = each.targets.without(unfilled);
                }
                each.purpose != Purpose::Copy || !each.targets.is_empty()
            });
        }
        unfilled
    }

    /// Whether a refill should wait before it fetches more.
    pub(super) fn has_copies_enough(&self) -> bool {
        let mut copies = self.publications.values().filter(|each| each.purpose == Purpose::Copy);
        self.publications.len() > REFILL_WINDOW && copies.nth(REFILL_WINDOW).is_some()
    }

    fn offer(
        &mut self,
        envelope: Envelope,
        purpose: Purpose,
        links: Links,
        expires: Option<Duration>,
    ) -> NostrId {
        let (id, none) = (envelope.id, Links::default());
        let publication = self.publications.entry(id).or_insert(Publication {
            envelope,
            targets: none,
            acks: none,
            refused: none,
            expires,
            purpose,
            rotation: None,
        });
        if publication.purpose == Purpose::Copy {
            publication.expires = publication.expires.max(expires);
        }
        for (index, link) in self.links.iter_mut().enumerate() {
            if links.has(index) && !publication.targets.has(index) {
                publication.targets.add(index);
                if link.is_open() {
                    link.unsent[purpose.queue()].push_back(id);
                }
            }
        }
        if let Some(expires) = expires {
            self.expiries.insert((expires, id));
        }
        self.stirred = true;
        id
    }

    /// How many different relays have acknowledged.
    pub fn acks(&self, id: &NostrId) -> usize {
        self.publications.get(id).map_or(0, |publication| publication.acks.count())
    }

    /// Whether every relay in reach has answered, one way or the other.
    pub fn is_answered(&self, id: &NostrId) -> bool {
        let open = self.links_where(|link| link.is_open());
        self.publications
            .get(id)
            .is_none_or(|publication| publication.targets == publication.targets.without(open))
    }

    /// Goes on offering an envelope to the relays that lack it until `expires`, and then forgets it.
    pub fn release(&mut self, id: NostrId, expires: Duration) {
        if let Some(publication) = self.publications.get_mut(&id) {
            publication.expires = Some(expires);
            if publication.targets.is_empty() {
                self.publications.remove(&id);
            } else {
                self.expiries.insert((expires, id));
            }
        }
    }

    /// The same, but behind everything else.
    pub fn release_at_leisure(&mut self, id: NostrId, expires: Duration) {
        self.publications.entry(id).and_modify(|publication| publication.purpose = Purpose::Spare);
        self.release(id, expires);
    }

    /// Sends no more copies of an envelope, but still counts the acknowledgements of those that have gone.
    pub fn halt(&mut self, id: &NostrId) {
        if let Some(publication) = self.publications.get_mut(id) {
            let sent =
                self.links.iter().enumerate().filter(|(_, link)| link.in_flight.contains_key(id));
            publication.targets = sent.map(|(index, _)| index).collect();
            publication.refused = Links::ALL;
        }
    }

    pub fn withdraw(&mut self, id: &NostrId) {
        self.publications.remove(id);
    }

    /// Whether anything is on its way to a relay that is connected.
    pub fn is_publishing(&self) -> bool {
        self.links.iter().any(|link| {
            !link.in_flight.is_empty() || link.unsent.iter().any(|queue| !queue.is_empty())
        })
    }

    pub(super) fn republish(&mut self, index: usize) {
        let lacking = self
            .publications
            .iter()
            .filter(|(_, each)| each.targets.has(index) && !each.refused.has(index));
        let mut lacking: Vec<_> = lacking
            .map(|(id, each)| (each.envelope.created_at, *id, each.purpose.queue()))
            .collect();
        lacking.sort_unstable();
        let unsent = &mut self.links[index].unsent;
        *unsent = Default::default();
        lacking.into_iter().for_each(|(_, id, queue)| unsent[queue].push_back(id));
    }

    /// Starts every publication afresh, on a new list of relays.
    pub(super) fn retarget_publications(&mut self) {
        let all = self.links_where(|_| true);
        self.publications.retain(|_, publication| publication.purpose != Purpose::Copy);
        (self.unfilled, self.copies_needed) = Default::default();
        for publication in
            self.publications.values_mut().filter(|publication| publication.refused != Links::ALL)
        {
            (publication.targets, publication.acks, publication.refused) =
                (all, Links::default(), Links::default());
        }
    }

    pub(super) fn acknowledged(
        &mut self,
        index: usize,
        id: NostrId,
        accepted: bool,
        reason: &str,
        io: &mut Io,
    ) {
        let grace = self.grace(Lane::Control);
        let link = &mut self.links[index];
        let Some((sent, size)) = link.in_flight.remove(&id) else { return };
        link.in_flight_bytes -= size;
        let accepted = accepted || reason.starts_with("duplicate:");
        if accepted {
            link.accepted(sent, io);
            // By now the relay has announced, and we have heeded, whatever it held this long before it got this.
            let lag = if link.announces() {
                Duration::from_millis(SLOWEST_HAVE_MS) + grace
            } else {
                Duration::ZERO
            };
            let heeded = link.listening[Lane::Control as usize].ignored.is_none();
            if link.fresh.is_some() && link.wanted == 0 && heeded {
                link.fresh = link.fresh.max(sent.checked_sub(lag));
            }
        }
        self.stirred = true;
        let Some(publication) = self.publications.get_mut(&id) else { return };
        if accepted {
            publication.acks.add(index);
            self.rotation_acks.extend(publication.rotation.map(|rotation| (rotation, index)));
            // The rest may be liars, and are not waited for so long.
            let soon = io.now + COPY_LIFETIME.0;
            if publication.purpose == Purpose::Copy
                && self.copies_needed == Some(publication.acks.count())
                && publication.expires > Some(soon)
            {
                publication.expires = Some(soon);
                self.expiries.insert((soon, id));
            }
        } else if reason.starts_with("rate-limited:") || reason.starts_with("error:") {
            link.throttled(reason, io);
            if !publication.refused.has(index) {
                link.unsent[publication.purpose.queue()].push_front(id);
                return;
            }
        } else {
            link.note_refusal(reason);
            publication.refused.add(index);
            if self.refused.len() < REFILL_WINDOW {
                let is_copy = publication.purpose == Purpose::Copy;
                self.refused.push((index, publication.envelope.clone(), is_copy));
            }
        }
        publication.targets = publication.targets.without(Links::only(index));
        if publication.targets.is_empty() && publication.expires.is_some() {
            self.publications.remove(&id);
        }
    }

    pub fn flush(&mut self, io: &mut Io) {
        while let Some(&(expires, id)) = self.expiries.first() {
            if self.publications.contains_key(&id) && !io.due(expires) {
                break;
            }
            self.expiries.pop_first();
            let Some(expired) = self.publications.get(&id).filter(|each| each.expires.is_some())
            else {
                continue;
            };
            if expired.purpose == Purpose::Copy {
                // It has been offered again since.
                if expired.expires > Some(expires) {
                    continue;
                }
                (self.unfilled, self.stirred) = (self.unfilled.with(expired.targets), true);
            }
            self.publications.remove(&id);
        }
        for (index, link) in self.links.iter_mut().enumerate() {
            while let Some(queue) = link.unsent.iter().position(|queue| !queue.is_empty()) {
                let id = link.unsent[queue][0];
                let wanted = self
                    .publications
                    .get(&id)
                    .filter(|each| each.targets.has(index) && !each.refused.has(index));
                if let Some(publication) = wanted.filter(|_| !link.in_flight.contains_key(&id)) {
                    if link.in_flight.len() >= link.window
                        || link.in_flight_bytes >= [WINDOW.1, LEISURE_BYTES][queue]
                        || !io.due(link.throttled_until)
                    {
                        break;
                    }
                    let frame = publication.envelope.frame.clone();
                    if publication.purpose != Purpose::Ephemeral || link.announces() {
                        link.in_flight.insert(id, (io.now, frame.len()));
                        link.in_flight_bytes += frame.len();
                    }
                    link.send(frame, io);
                }
                link.unsent[queue].pop_front();
            }
        }
    }
}
