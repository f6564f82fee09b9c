//! For tests of who is woken: counts the parts' turns, and can run the sleeping parts too, which must find nothing to do.

use std::fmt::Debug;

use crate::Client;
use crate::drive::Pass;
use crate::wake::{Part, Parts};

#[derive(Debug, Default)]
pub struct Audit {
    runs_sleepers: bool,
    turns: [u64; Part::ALL.len()],
}

impl Client {
    /// From now on, panics if a part that was not woken would have acted. Test without this too, since a sleeping part
    /// that is run may keep its own state fresher.
    pub fn audit_sleeping_parts(&mut self) {
        self.audit.runs_sleepers = true;
    }

    /// How often each part has been woken.
    pub fn turns(&self) -> impl Iterator<Item = (Part, u64)> + use<> {
        Part::ALL.into_iter().zip(self.audit.turns)
    }

    pub(crate) fn audit(&mut self, part: Part, was_woken: bool) {
        self.audit.turns[part as usize] =
            self.audit.turns[part as usize].saturating_add(u64::from(was_woken));
        let has_another_pass = |woken: Parts| woken != woken.after(part);
        if was_woken || !self.audit.runs_sleepers || has_another_pass(self.core.io.agenda.woken()) {
            return;
        }
        let agenda = self.core.io.agenda.clone();
        self.core.io.agenda.wake(Parts::of(&[part]));
        self.core.io.agenda.begin(part, self.core.io.now);
        let before = self.activity();
        self.take_turn(part, &mut Pass::default());
        assert_eq!(before, self.activity(), "{part:?} had work to do, and was not woken");
        self.core.io.agenda = agenda;
    }

    fn activity(&mut self) -> impl Debug + PartialEq + use<> {
        self.has_work();
        let io = &self.core.io;
        (io.outputs.len(), io.rng.get_word_pos(), io.agenda.woken(), self.core.net.activity())
    }
}
