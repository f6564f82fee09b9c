//! What a lying relay does to the frames between a client and a real relay. Does no I/O and reads no clock, so the
//! same lies serve `front` on real sockets and the simulator on a virtual clock. All times are Unix times.

mod cast;
mod forge;
mod frames;
mod lie;
mod replay_buffer;
mod session;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::ShortId;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::wire::{ControlKey, Payload, Received};

pub use cast::{Facts, lie};
pub use forge::rubbish;
pub use lie::{Lie, Trick};
use replay_buffer::ReplayBuffer;
pub use session::{Session, To};

/// One lying relay, or one process of it. Its choices are hashes of event ids, so its processes agree unprompted.
#[derive(Debug)]
pub struct Liar {
    lies: Vec<Lie>,
    /// No real relay has this. The lab hands it over so that the liar can tell what an event is and who signed it.
    control: ControlKey,
    replay_buffer: ReplayBuffer,
    /// Events by censored authors, which a session hides only from some readers.
    marked: HashSet<ShortId>,
    fresh_marks: Vec<ShortId>,
    /// `EVENT` frames for the other relays.
    passed_on: Vec<Arc<str>>,
    fired: Vec<u64>,
}

impl Liar {
    pub fn new(lies: Vec<Lie>, control: ControlKey) -> Self {
        Self {
            fired: vec![0; lies.len()],
            replay_buffer: ReplayBuffer::new(&control),
            marked: HashSet::new(),
            fresh_marks: Vec::new(),
            passed_on: Vec::new(),
            lies,
            control,
        }
    }

    /// How often each lie has changed what a client saw or what the relay was given.
    pub fn fired(&self) -> &[u64] {
        &self.fired
    }

    /// For a lie whose teller is chosen during the run.
    pub fn reschedule(&mut self, lie: usize, during: Range<Duration>) {
        self.lies[lie].during = during;
    }

    /// The Unix second to claim in an HTTP `Date` header, if not the true one.
    pub fn false_date(&mut self, now: Duration) -> Option<u64> {
        self.lies.iter().zip(&mut self.fired).find_map(|(lie, fired)| match lie.trick {
            Trick::WrongDate { ahead_s } if lie.during.contains(&now) => {
                *fired += 1;
                Some(now.as_secs().saturating_add_signed(ahead_s))
            }
            _ => None,
        })
    }

    /// Whether it has a use for [`Self::remember`].
    pub fn keeps_events(&self) -> bool {
        self.lies
            .iter()
            .any(|lie| matches!(lie.trick, Trick::Replay { .. } | Trick::Impersonate { .. }))
    }

    /// Whether [`Self::take_passed_on`] ever has anything.
    pub fn passes_on(&self) -> bool {
        self.lies.iter().any(|lie| matches!(lie.trick, Trick::PassOn))
    }

    /// The `EVENT` frames that the driver is to give to every other relay.
    pub fn take_passed_on(&mut self) -> Vec<Arc<str>> {
        std::mem::take(&mut self.passed_on)
    }

    /// Keeps an event that the relay holds, to replay it later.
    pub fn remember(&mut self, json: &str) {
        self.replay_buffer.add(json);
    }

    /// Whether [`Self::take_marks`] ever has anything for the relay's other processes.
    pub fn marks_events(&self) -> bool {
        self.lies
            .iter()
            .any(|lie| matches!(lie.trick, Trick::Censor { .. }) && lie.toward.is_some())
    }

    /// The one thing that cannot be worked out from an id: who published it.
    pub fn take_marks(&mut self) -> Vec<ShortId> {
        std::mem::take(&mut self.fresh_marks)
    }

    pub fn add_marks(&mut self, ids: impl IntoIterator<Item = ShortId>) {
        self.marked.extend(ids);
    }

    /// Follows an author's control events into the envelopes of whoever passes them on.
    fn written_by(&self, authors: &HashSet<MemberKey>, json: &str) -> bool {
        let Ok(event) = Received::parse(json) else { return false };
        authors.contains(&event.pubkey)
            || matches!(
                self.control.open(&event.content),
                Ok(Payload::Control(inner)) if authors.contains(&inner.signer())
            )
    }
}
