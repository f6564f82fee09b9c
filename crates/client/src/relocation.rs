//! Taking the whole client to another list of relays.

use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::EventId;

use crate::log::LogState;
use crate::log::derived;
use crate::log::relay_list::is_on_a_void_list;
use crate::wake::Change;
use crate::{Client, Now, RelayList};

/// How long we stay for the old relays to take what we are still publishing.
const LONGEST_FAREWELL: Duration = Duration::from_millis(2_500);

impl Client {
    /// Takes note of the rotation that a newly opened link names. A newcomer who is still waiting for its first link's
    /// rotation waits for this one instead. Links are not signed, so a member only looks for it.
    pub fn open_link(&mut self, now: Now, epoch: Option<EventId>) {
        self.advance(now);
        match self.core.awaited_epoch(&self.fold) {
            Some(_) => self.core.address.epoch = epoch,
            None => self.opened_link = epoch,
        }
        epoch
            .into_iter()
            .for_each(|epoch| self.catch_up.hear_of(&mut self.core, &self.fold, epoch));
        self.reported = None;
        self.core.io.raise(Change::Relays);
    }

    /// Takes in the log of another client of this community, which has caught up with the relays that this log lists.
    /// This is how a member finds a community that has left every relay that the member knew.
    pub fn import_log(&mut self, now: Now, log: &Authority) {
        self.advance(now);
        self.signer.log.import(&mut self.core, &mut self.fold, log);
        // A list of our own has to reach the old relays first.
        if self.fold.relay_list_edit().is_some_and(|edit| self.signer.is_saved(edit)) {
            self.move_to_listed_relays();
        }
    }

    /// Moves to the relays that the owner has named, once the old ones have been told so and have told us all they know.
    pub(crate) fn follow_relay_list(&mut self) {
        let edit = self.fold.relay_list_edit();
        let core = &mut self.core;
        if edit == core.net.list_edit() {
            return;
        }
        // Any part's envelopes may be the last to go.
        core.io.look_again();
        // After a rescue the old relays may never answer again. If they do, they are still read.
        let is_stranded = core.net.reachable().is_empty()
            && RelayList::of(&self.fold.authority).is_some_and(|list| !list.former.is_empty())
            && core.net.is_decided(&mut core.io);
        if *self.fold.log_state == LogState::Unread
            && !is_stranded
            && !is_on_a_void_list(core, &self.fold)
        {
            return;
        }
        let announced =
            edit.is_some_and(|id| self.signer.is_saved(id)) && !core.net.is_publishing();
        let since = *self.leaving_since.get_or_insert(core.io.now);
        if announced || core.io.due(since + LONGEST_FAREWELL) {
            self.move_to_listed_relays();
        }
    }

    fn move_to_listed_relays(&mut self) {
        self.leaving_since = None;
        self.core.net.set_list_edit(self.fold.relay_list_edit());
        let core = &mut self.core;
        core.io.raise(Change::Relays);
        let is_new = |list: &RelayList| {
            list.listed != core.address.relays || list.former != core.net.former_urls()
        };
        if let Some(list) = RelayList::of(&self.fold.authority).filter(is_new) {
            core.net.set_relays(&list.listed, &list.former, &mut core.io);
            core.address.relays = list.listed;
            derived::update_quorum(core, &mut self.fold);
            self.history.guard.copy_marks = Default::default();
            self.replication.reset();
            // Their searches have been cut off, which must pass neither for silence nor for an empty answer.
            self.void_search = Default::default();
            self.successions = Default::default();
            self.history.begin_again();
            self.reported = None;
        }
    }
}
