//! Which parts of the client have something to do, and when.
//!
//! A part runs when a [`Change`] concerns it, when its timer is due, or after a part whose state it reads.

use std::ops::{BitOr, BitOrAssign};
use std::time::Duration;

/// A part that waits for nothing runs again after this long.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

/// The parts, in the order in which they run. The outbox must see a fold before anything is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// Takes in what has arrived. Timers that are set outside any part's turn are this one's.
    Intake,
    Net,
    Sync,
    Epochs,
    Direct,
    Following,
    Reader,
    VoidSearch,
    History,
    Unread,
    Calls,
    Marks,
    Amendments,
    Queue,
    Outbox,
    Membership,
    Steward,
    Staff,
    Dealer,
    Signer,
    Pieces,
    Replication,
    Moving,
    Reports,
    Status,
}

impl Part {
    pub const ALL: [Self; 25] = {
        use Part::*;
        [
            Intake,
            Net,
            Sync,
            Epochs,
            Direct,
            Following,
            Reader,
            VoidSearch,
            History,
            Unread,
            Calls,
            Marks,
            Amendments,
            Queue,
            Outbox,
            Membership,
            Steward,
            Staff,
            Dealer,
            Signer,
            Pieces,
            Replication,
            Moving,
            Reports,
            Status,
        ]
    };

    /// The parts that read this one's state, or carry out what it asks for without a [`Change`].
    fn readers(self) -> Parts {
        use Part::*;
        let readers: &[Self] = match self {
            Net | Unread | Amendments | Outbox | Marks | Pieces | Reports | Status => &[],
            Direct => &[Marks],
            Dealer => &[Pieces],
            Calls => &[Marks],
            VoidSearch => &[History, Marks, Amendments, Pieces, Moving],
            History => &[VoidSearch, Marks, Amendments],
            Steward => &[Staff, Signer, Pieces, Replication],
            Staff => &[Sync, Steward, Dealer, Signer],
            Signer => &[Steward, Staff, Moving],
            Replication => &[VoidSearch, Moving],
            Moving => &[VoidSearch, Replication],
            Intake | Sync | Epochs | Following | Reader | Queue | Membership => &Self::ALL,
        };
        Parts::of(readers) | Parts::of(&[Status])
    }
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Parts(u32);

impl Parts {
    pub const ALL: Self = Self::of(&Part::ALL);

    pub const fn of(mut parts: &[Part]) -> Self {
        let mut bits = 0;
        while let [part, rest @ ..] = parts {
            (bits, parts) = (bits | 1 << *part as u32, rest);
        }
        Self(bits)
    }

    pub fn contains(self, part: Part) -> bool {
        self.0 & 1 << part as u32 != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Those that run after `part`.
    pub fn after(self, part: Part) -> Self {
        Self(self.0 & u32::MAX << (part as u32 + 1))
    }
}

impl BitOr for Parts {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Parts {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

/// Something that has happened, which some parts must act on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Change {
    /// A connection has begun or ended, or we have learned something about a relay.
    Relays,
    /// A relay has shown all that it had of the log, or of a stream.
    Synced,
    /// A search of these parts has begun, moved on or ended.
    Search(Parts),
    /// An envelope of these parts has been offered, or a relay has answered for it.
    Publication(Parts),
    /// The fold has taken something in.
    Folded,
    /// What may be sealed or signed has changed.
    Readiness,
    /// A key is wanted, or may now open.
    Keys,
    /// The member has asked for something that is not just one part's business.
    Command,
    /// This part has more to do, or has done something that its readers must see.
    Progress(Part),
}

impl Change {
    pub fn wakes(self) -> Parts {
        match self {
            Self::Search(owners) => owners | Parts::of(&[Part::Net]),
            Self::Publication(owners) => owners,
            Self::Progress(part) => Parts::of(&[part]) | part.readers(),
            Self::Relays
            | Self::Synced
            | Self::Folded
            | Self::Readiness
            | Self::Keys
            | Self::Command => Parts::ALL,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Timer {
    /// The client wakes for this one.
    firm: Duration,
    /// From then on the part runs if the client is awake anyway.
    lazy: Duration,
}

/// The parts that are woken, and a timer for each.
#[derive(Debug, Clone)]
pub struct Agenda {
    woken: Parts,
    running: Part,
    /// Those that have had a second turn for the input at hand.
    followed_up: Parts,
    timers: [Timer; Part::ALL.len()],
    /// Of the firm timers.
    earliest: Duration,
}

impl Agenda {
    /// Every part is due.
    pub fn new(now: Duration) -> Self {
        let timers = [Timer { firm: now, lazy: now }; _];
        Self {
            woken: Parts::ALL,
            followed_up: Parts::default(),
            running: Part::Intake,
            timers,
            earliest: now,
        }
    }

    pub fn wake(&mut self, parts: Parts) {
        self.woken |= parts;
    }

    pub fn woken(&self) -> Parts {
        self.woken
    }

    pub fn running(&self) -> Part {
        self.running
    }

    pub fn earliest(&self) -> Duration {
        self.earliest
    }

    /// For the part that is running.
    pub fn set(&mut self, time: Duration) {
        self.set_for(self.running, time);
    }

    pub fn set_for(&mut self, part: Part, time: Duration) {
        let timer = &mut self.timers[part as usize];
        (timer.firm, self.earliest) = (timer.firm.min(time), self.earliest.min(time));
    }

    pub fn set_lazily(&mut self, time: Duration) {
        let timer = &mut self.timers[self.running as usize];
        timer.lazy = timer.lazy.min(time);
    }

    /// Wakes the parts whose timers are due.
    pub fn expire(&mut self, now: Duration) {
        for (part, timer) in Part::ALL.into_iter().zip(self.timers) {
            if timer.firm.min(timer.lazy) <= now {
                self.woken |= Parts::of(&[part]);
            }
        }
    }

    /// Begins a part's turn, if it is woken. Its timer is cleared, so it must say again what it is waiting for.
    pub fn begin(&mut self, part: Part, now: Duration) -> bool {
        let is_woken = self.woken.contains(part);
        if is_woken {
            self.woken = Parts(self.woken.0 & !(1 << part as u32)) | part.readers().after(part);
            self.timers[part as usize] = Timer { firm: now + LONGEST_SLEEP, lazy: Duration::MAX };
            self.running = part;
        }
        is_woken
    }

    /// For a part that has begun or ended something with the relays. It gets one more turn, with its readers, to take the
    /// next step or set a timer for it.
    pub fn follow_up(&mut self, part: Part) {
        if !self.followed_up.contains(part) {
            self.followed_up |= Parts::of(&[part]);
            self.wake(Change::Progress(part).wakes());
        }
    }

    pub fn end_pass(&mut self) {
        if self.woken.is_empty() {
            self.followed_up = Parts::default();
        }
        self.running = Part::Intake;
        self.earliest = self.timers.iter().fold(Duration::MAX, |min, timer| min.min(timer.firm));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn secs(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// Gives the parts that ran. Each does what `turn` says.
    fn pass(agenda: &mut Agenda, now: u64, turn: impl Fn(Part, &mut Agenda)) -> Vec<Part> {
        agenda.expire(secs(now));
        let mut ran = Vec::new();
        for part in Part::ALL {
            if agenda.begin(part, secs(now)) {
                turn(part, agenda);
                ran.push(part);
            }
        }
        agenda.end_pass();
        ran
    }

    fn after_a_pass(turn: impl Fn(Part, &mut Agenda)) -> Agenda {
        let mut agenda = Agenda::new(secs(0));
        assert_eq!(pass(&mut agenda, 0, turn), Part::ALL);
        agenda
    }

    #[test]
    fn parts_are_listed_in_their_order() {
        assert!(Part::ALL.into_iter().map(|part| part as usize).eq(0..Part::ALL.len()));
    }

    #[test]
    fn a_timer_wakes_its_own_part_and_outlasts_the_turns_of_others() {
        let mut agenda = after_a_pass(|part, agenda| match part {
            Part::Unread => agenda.set(secs(5)),
            Part::Outbox => agenda.set(secs(9)),
            _ => {}
        });
        assert_eq!(agenda.earliest(), secs(5));
        assert_eq!(pass(&mut agenda, 5, |_, _| {}), [Part::Unread, Part::Status]);
        assert_eq!(agenda.earliest(), secs(9));
        assert_eq!(pass(&mut agenda, 9, |_, _| {}), [Part::Outbox, Part::Status]);
        assert_eq!(agenda.earliest(), LONGEST_SLEEP);
    }

    #[test]
    fn a_lazy_timer_waits_for_the_next_pass() {
        let mut agenda = after_a_pass(|part, agenda| {
            if part == Part::Marks {
                agenda.set_lazily(secs(5));
            }
        });
        assert_eq!(agenda.earliest(), LONGEST_SLEEP);
        assert_eq!(pass(&mut agenda, 4, |_, _| {}), []);
        assert_eq!(pass(&mut agenda, 7, |_, _| {}), [Part::Marks, Part::Status]);
    }

    #[test]
    fn a_part_that_always_acts_is_followed_up_only_once() {
        let mut agenda = after_a_pass(|_, _| {});
        let act = |part, agenda: &mut Agenda| {
            if part == Part::Unread {
                agenda.follow_up(part);
            }
        };
        for _ in 0..2 {
            agenda.wake(Parts::of(&[Part::Unread]));
            assert_eq!(pass(&mut agenda, 1, act), [Part::Unread, Part::Status]);
            assert_eq!(pass(&mut agenda, 1, act), [Part::Unread, Part::Status]);
            assert!(agenda.woken().is_empty());
        }
    }

    #[test]
    fn a_change_wakes_later_parts_in_this_pass_and_earlier_ones_in_the_next() {
        let mut agenda = after_a_pass(|_, _| {});
        agenda.wake(Parts::of(&[Part::Unread]));
        let ran = pass(&mut agenda, 1, |part, agenda| {
            if part == Part::Unread {
                agenda.wake(Change::Search(Parts::of(&[Part::Amendments])).wakes());
            }
        });
        assert_eq!(ran, [Part::Unread, Part::Amendments, Part::Status]);
        assert_eq!(pass(&mut agenda, 1, |_, _| {}), [Part::Net, Part::Status]);
        assert!(agenda.woken().is_empty());
    }
}
