//! Following the owner's list of relays.
//!
//! Only the relays on that list count toward a quorum, or as saving anything. A newcomer starts on a link's relays,
//! which anyone may have chosen, and reads nothing there but the log.
//!
//! Changing the list usually takes a quorum of the old relays. A *rescue* does not. Either way, the relays that go are
//! first listed as *former* ones, which count for nothing but are still read.

use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Edit, Field, Value};
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::invite::{LinkError, check_relays};
use folkmoot_protocol::limits::MAX_RELAYS;

use crate::core::Core;
use crate::limits::{FRESH, SLOWER_RELAYS_WAIT};
use crate::net::RelaySet;
use crate::sync::LogState;
use crate::wake::Change;
use crate::{Client, Event, Now, Outcome, Refusal, Task};

/// How long we stay for the old relays to take what we are still publishing.
const LONGEST_FAREWELL: Duration = Duration::from_millis(2_500);

/// What the line of a former relay starts with: one that a rescue has left, and one that an ordinary change has.
const LOST: &str = "former ";
const LEAVING: &str = "leaving ";

/// The value of the owner's relays field.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RelayList {
    pub listed: Vec<String>,
    pub former: Vec<String>,
    /// The former relays that a rescue has left. The owner has accepted that they may never answer again.
    pub lost: Vec<String>,
}

impl RelayList {
    /// Leaves out any former relay that is listed again, and those beyond the limit.
    pub fn new(listed: Vec<String>, former: impl IntoIterator<Item = String>) -> Self {
        let former = former.into_iter().filter(|url| !listed.contains(url));
        Self { former: former.take(MAX_RELAYS).collect(), listed, lost: Vec::new() }
    }

    /// Takes those of the former relays for lost that are among `lost`.
    pub fn with_lost(self, lost: &[String]) -> Self {
        Self {
            lost: self.former.iter().filter(|url| lost.contains(url)).cloned().collect(),
            ..self
        }
    }

    pub fn parse(text: &str) -> Result<Self, LinkError> {
        let lost = |line: &str| line.strip_prefix(LOST).map(str::to_owned);
        let former = |line: &str| lost(line).or(line.strip_prefix(LEAVING).map(str::to_owned));
        let listed = text.lines().filter(|line| former(line).is_none()).map(str::to_owned);
        let list = Self::new(listed.collect(), text.lines().filter_map(former));
        check_relays(&list.listed)?;
        if !list.former.is_empty() {
            check_relays(&list.former)?;
        }
        Ok(list.with_lost(&Vec::from_iter(text.lines().filter_map(lost))))
    }

    pub fn to_text(&self) -> String {
        let line = |url| format!("{}{url}", if self.lost.contains(url) { LOST } else { LEAVING });
        let former = self.former.iter().map(line);
        Vec::from_iter(self.listed.iter().cloned().chain(former)).join("\n")
    }

    /// The list that the owner has signed, if it is a sound one.
    pub(crate) fn of(authority: &Authority) -> Option<Self> {
        let (Value::Plain(text), _) = authority.edition(Field::Relays)? else { return None };
        Self::parse(text).ok()
    }

    /// The owner's lists whose past we lack.
    pub(crate) fn unplaced(core: &Core) -> impl Iterator<Item = Self> {
        let by_owner =
            core.authority.waiting().filter(|event| event.signer() == core.address.owner);
        by_owner.filter_map(|event| Self::set_by(event.action()))
    }

    pub(crate) fn set_by(action: &Action) -> Option<Self> {
        let Action::Edit { edits } = action else { return None };
        match &edits.iter().find(|edit| edit.field == Field::Relays)?.value {
            Value::Plain(text) => Self::parse(text).ok(),
            _ => None,
        }
    }
}

/// The relays whose acknowledgement, if it came by now, counts toward saving something.
///
/// Each has shown within [`FRESH`] that it holds no list which drops it. So that long after a relay has stored such a
/// list, it holds every message that it will ever have saved, and a copy of it leaves nothing behind.
pub(crate) fn saving_relays(core: &Core) -> RelaySet {
    let authority = &core.authority;
    let is_followed = core.relay_list_edit() == core.relays_from;
    let unfollowed = if is_followed { None } else { RelayList::of(authority) };
    let mut saving = core.net.answered_since(core.io.now.saturating_sub(FRESH));
    for list in unfollowed.into_iter().chain(RelayList::unplaced(core)) {
        saving = saving & core.net.named(&list.listed);
    }
    saving
}

#[derive(Debug)]
pub enum Rescue {
    /// Reading whatever the relays in reach have, since this time.
    Merging {
        task: Task,
        relays: Vec<String>,
        since: Duration,
    },
    Signed {
        task: Task,
        edit: EventId,
    },
}

impl Client {
    pub(crate) fn begin_rescue(&mut self, task: Task, relays: Vec<String>) -> Result<(), Refusal> {
        check_relays(&relays)?;
        if self.core.address.owner != self.core.key() {
            return Err(Refusal::NotPermitted);
        }
        let merging = Rescue::Merging { task, relays, since: self.core.io.now };
        if let Some(Rescue::Merging { task, .. } | Rescue::Signed { task, .. }) =
            self.rescue.replace(merging)
        {
            self.core.io.emit(Event::Finished { task, result: Err(Refusal::Cancelled) });
        }
        self.core.net.summon_absent(&self.core.io);
        self.core.net.sync(&self.core.io);
        Ok(())
    }

    pub(crate) fn drive_rescue(&mut self) {
        let core = &mut self.core;
        let (task, result) = match &self.rescue {
            Some(Rescue::Merging { task, relays, since }) => {
                let has_heard_all = core.net.all_in_reach_answered(*since)
                    || core.io.due(*since + SLOWER_RELAYS_WAIT);
                let is_merged = has_heard_all
                    && !core.net.answered_since(*since).is_empty()
                    && core.log_state >= LogState::Read
                    && !self.catch_up.is_searching(core);
                let Some(old) = RelayList::of(&core.authority).filter(|_| is_merged) else {
                    return;
                };
                let lost = [old.listed, old.former].concat();
                let list = RelayList::new(relays.clone(), lost.clone()).with_lost(&lost);
                let edit = Edit { field: Field::Relays, value: Value::Plain(list.to_text()) };
                match self.signer.sign(core, Action::Edit { edits: vec![edit] }) {
                    Ok(edit) => return self.rescue = Some(Rescue::Signed { task: *task, edit }),
                    Err(refusal) => (*task, Err(refusal)),
                }
            }
            Some(Rescue::Signed { task, edit }) if self.signer.is_saved(*edit) => {
                (*task, Ok(Outcome::Saved(vec![*edit])))
            }
            Some(Rescue::Signed { .. }) | None => return,
        };
        self.rescue = None;
        core.io.emit(Event::Finished { task, result });
    }

    /// Takes note of the rotation that a newly opened link names. A newcomer who is still waiting for its first link's
    /// rotation waits for this one instead. Links are not signed, so a member only looks for it.
    pub fn open_link(&mut self, now: Now, epoch: Option<EventId>) {
        self.advance(now);
        match self.core.awaited_epoch() {
            Some(_) => self.core.address.epoch = epoch,
            None => self.opened_link = epoch,
        }
        epoch.into_iter().for_each(|epoch| self.catch_up.hear_of(&mut self.core, epoch));
        self.reported = None;
        self.core.io.raise(Change::Relays);
    }

    /// Takes in the log of another client of this community, which has caught up with the relays that this log lists.
    /// This is how a member finds a community that has left every relay that the member knew.
    pub fn import_log(&mut self, now: Now, log: &Authority) {
        self.advance(now);
        self.signer.log.import(&mut self.core, log);
        // A list of our own has to reach the old relays first.
        if self.core.relay_list_edit().is_some_and(|edit| self.signer.is_saved(edit)) {
            self.move_to_listed_relays();
        }
    }

    /// Moves to the relays that the owner has named, once the old ones have been told so and have told us all they know.
    pub(crate) fn follow_relay_list(&mut self) {
        let edit = self.core.relay_list_edit();
        let core = &mut self.core;
        if edit == core.relays_from {
            return;
        }
        // Any part's envelopes may be the last to go.
        core.io.look_again();
        // After a rescue the old relays may never answer again. If they do, they are still read.
        let is_stranded = core.net.reachable().is_empty()
            && RelayList::of(&core.authority).is_some_and(|list| !list.former.is_empty())
            && core.net.is_decided(&mut core.io);
        if core.log_state == LogState::Unread && !is_stranded {
            return;
        }
        let announced =
            edit.is_some_and(|id| self.signer.is_saved(id)) && !core.net.is_publishing();
        let since = *core.relays_changed.get_or_insert(core.io.now);
        if announced || core.io.due(since + LONGEST_FAREWELL) {
            self.move_to_listed_relays();
        }
    }

    fn move_to_listed_relays(&mut self) {
        (self.core.relays_from, self.core.relays_changed) = (self.core.relay_list_edit(), None);
        let core = &mut self.core;
        core.io.raise(Change::Relays);
        let is_new = |list: &RelayList| {
            list.listed != core.address.relays || list.former != core.net.former_urls()
        };
        if let Some(list) = RelayList::of(&core.authority).filter(is_new) {
            core.net.set_relays(&list, &mut core.io);
            core.address.relays = list.listed;
            core.update_quorum();
            core.short_lists.forget_marks();
            self.replication.reset();
            // Their searches have been cut off, which must pass neither for silence nor for an empty answer.
            self.void_search = Default::default();
            self.history.begin_again();
            self.reported = None;
        }
    }
}
