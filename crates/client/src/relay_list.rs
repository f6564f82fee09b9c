//! Following the owner's list of relays.
//!
//! Only the relays on that list count toward a quorum, or as saving anything. A newcomer starts on a link's relays,
//! which anyone may have chosen, and reads nothing there but the log.

use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::EventId;

use crate::view::listed_relays;
use crate::{Client, Now};

/// How long we stay for the old relays to take what we are still publishing.
const LONGEST_FAREWELL: Duration = Duration::from_millis(2_500);

impl Client {
    /// Takes in the log of another client of this community, which has caught up with the relays that this log lists.
    /// This is how a member finds a community that has left every relay that the member knew.
    pub fn import_log(&mut self, now: Now, log: &Authority) {
        self.advance(now);
        self.signer.log.import(&mut self.core, log);
        // A list of our own has to reach the old relays first.
        if self.relay_list_edit().is_some_and(|edit| self.signer.is_saved(edit)) {
            self.move_to_listed_relays();
        }
    }

    fn relay_list_edit(&self) -> Option<EventId> {
        self.core.authority.edition(Field::Relays).map(|(_, edit)| edit)
    }

    /// Moves to the relays that the owner has named, once the old ones have been told so and have told us all they know.
    pub(crate) fn follow_relay_list(&mut self) {
        let edit = self.relay_list_edit();
        let core = &mut self.core;
        if edit == core.relays_from || !self.catch_up.has_read_log {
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
        (self.core.relays_from, self.core.relays_changed) = (self.relay_list_edit(), None);
        let core = &mut self.core;
        if let Some(relays) =
            listed_relays(&core.authority).filter(|relays| *relays != core.address.relays)
        {
            core.net.set_relays(&relays, &mut core.io);
            core.net.stirred = true;
            core.address.relays = relays;
            core.update_quorum();
            self.replication.reset();
            self.reported = None;
        }
    }
}
