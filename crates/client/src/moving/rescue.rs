//! Signing a new list of relays without a quorum of the old ones.

use std::time::Duration;

use folkmoot_protocol::control::{Action, Edit, Field, Value};
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::invite::check_relays;

use crate::core::Core;
use crate::limits::SLOWER_RELAYS_WAIT;
use crate::log::LogState;
use crate::log::fold::Fold;
use crate::log::succession::unlisted_thiefs_relays;
use crate::signing::Pen;
use crate::sync::catch_up::CatchUp;
use crate::{Event, Outcome, Refusal, RelayList, Task};

#[derive(Debug, Default)]
pub struct Rescue(Option<Stage>);

#[derive(Debug)]
enum Stage {
    /// Reading whatever the relays in reach have, since this time.
    Merging {
        task: Task,
        relays: Vec<String>,
        since: Duration,
        /// That is over, and we have yet to become the owner.
        awaits_succession: bool,
    },
    Signed {
        task: Task,
        edit: EventId,
    },
}

impl Rescue {
    pub fn is_signed(&self) -> bool {
        matches!(self.0, Some(Stage::Signed { .. }))
    }

    pub fn awaits_succession(&self) -> bool {
        matches!(self.0, Some(Stage::Merging { awaits_succession: true, .. }))
    }

    /// `is_heir` says that a succession which makes us the owner waits to be signed.
    pub fn begin(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        task: Task,
        relays: Vec<String>,
        is_heir: bool,
    ) -> Result<(), Refusal> {
        check_relays(&relays)?;
        if !core.is_owner(fold) && !is_heir {
            return Err(Refusal::NotPermitted);
        }
        let merging = Stage::Merging { task, relays, since: core.io.now, awaits_succession: false };
        if let Some(Stage::Merging { task, .. } | Stage::Signed { task, .. }) =
            self.0.replace(merging)
        {
            core.io.emit(Event::Finished { task, result: Err(Refusal::Cancelled) });
        }
        core.net.summon_absent(&core.io);
        core.net.sync(&core.io);
        Ok(())
    }

    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        catch_up: &CatchUp,
        pen: &mut Pen<'_>,
        is_heir: bool,
    ) {
        let (task, result) = match &mut self.0 {
            Some(Stage::Merging { task, relays, since, awaits_succession }) => {
                let has_heard_all = core.net.all_in_reach_answered(*since)
                    || core.io.due(*since + SLOWER_RELAYS_WAIT);
                let is_merged = has_heard_all
                    && !core.net.answered_since(*since).is_empty()
                    && *fold.log_state >= LogState::Read
                    && !catch_up.is_searching(fold);
                let Some(old) = RelayList::of(&fold.authority).filter(|_| is_merged) else {
                    return;
                };
                if is_heir {
                    return *awaits_succession = true;
                }
                let thiefs = unlisted_thiefs_relays(&fold.authority, &old);
                let lost = [old.listed, old.former].concat();
                let list = RelayList::new(relays.clone(), lost.iter().cloned().chain(thiefs))
                    .with_lost(&lost);
                let edit = Edit { field: Field::Relays, value: Value::Plain(list.to_text()) };
                match pen.sign(core, fold, Action::Edit { edits: vec![edit] }) {
                    Ok(edit) => return self.0 = Some(Stage::Signed { task: *task, edit }),
                    Err(refusal) => (*task, Err(refusal)),
                }
            }
            Some(Stage::Signed { task, edit }) if pen.is_saved(*edit) => {
                (*task, Ok(Outcome::Saved(vec![*edit])))
            }
            Some(Stage::Signed { .. }) | None => return,
        };
        self.0 = None;
        core.io.emit(Event::Finished { task, result });
    }
}
