//! Taking the whole client to another list of relays.

use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::EventId;

use crate::limits::{FRESH, PROVE_AGAIN, SEARCH_AGAIN};
use crate::log::LogState;
use crate::log::abandoned::was_a_thiefs;
use crate::log::custody;
use crate::log::derived;
use crate::log::relay_list::is_on_a_void_list;
use crate::moving::destination::Destination;
use crate::net::RelaySet;
use crate::net::addition::Addition;
use crate::record::Key;
use crate::replication::ensure::{Ensure, Turn};
use crate::wake::Change;
use crate::{Client, Now, Owed, RelayList, StaffCommand};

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
        self.check_old_relays();
        if let Some(change) = &*self.fold.list_change
            && self.core.net.is_list_in_doubt()
            && !self.signer.is_saved(change.edit)
            && !self.rescue.is_signed()
        {
            // It is the old relays that must first store a list of our own, after a restart too.
            if self.core.net.list_edit() != Some(change.old_edit) {
                self.move_to(Some(change.old_edit), Some(change.old.clone()));
            }
            return;
        }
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
        // Old relays that are dropped at once can be asked about the list only while we stay.
        let must_ask = core.net.is_list_in_doubt()
            && self.fold.list_change.as_ref().is_some_and(|change| change.drops_relays);
        let announced = edit.is_some_and(|id| self.signer.is_saved(id))
            && !must_ask
            && !core.net.is_publishing();
        let since = *self.leaving_since.get_or_insert(core.io.now);
        if announced || core.io.due(since + LONGEST_FAREWELL) {
            self.move_to_listed_relays();
        }
    }

    /// Ends the doubt about a list that the owner has yet to confirm, once enough of the old relays show it. Those that lack it
    /// are given it, since she may have gone offline.
    fn check_old_relays(&mut self) {
        let Self { core, fold, list_check, replication, signer, .. } = self;
        let change = fold
            .list_change
            .as_ref()
            .filter(|it| core.net.is_list_in_doubt() && !signer.log.unheard.contains(&it.edit));
        let is_over = |(edit, _): &mut (EventId, _)| change.is_none_or(|it| it.edit != *edit);
        list_check.take_if(is_over).into_iter().for_each(|(_, check)| check.cancel(core));
        let Some(change) = change else { return };
        let (_, check) = list_check.get_or_insert((change.edit, Ensure::at(core.io.now)));
        let old = core.net.named(&change.old.listed);
        let whom = |_: &_| (!old.is_empty()).then_some(old);
        let Turn::Answered(found) = check.poll(core, fold, change.edit, whom) else { return };
        // They must also have shown what they saved before it.
        if change.is_known_by((found.holders & core.net.answered_since(Duration::ZERO)).len()) {
            return core.net.set_list_in_doubt(false);
        }
        if check.tries > 0 {
            replication.pass_on.event(core, fold, change.edit, found.lacking());
        }
        let wait = core.io.backoff(PROVE_AGAIN, check.tries);
        let wait = wait + core.crowd_delay(fold, SEARCH_AGAIN.first);
        check.ask_again_in(&mut core.io, wait);
        check.tries += 1;
    }

    fn move_to_listed_relays(&mut self) {
        self.move_to(self.fold.relay_list_edit(), RelayList::of(&self.fold.authority));
    }

    /// Keeps on disk that the owner is moving to these relays.
    pub fn begin_move(&mut self, relays: Vec<String>) {
        if self.unfinished_move().as_ref() != Some(&relays) {
            let destination = Destination::new(&self.view(), relays);
            self.core.io.put(Key::Destination, &destination);
            self.moving.destination = Some(destination);
        }
    }

    /// For one that has ended, well or not. Another may have overtaken it.
    pub fn end_move(&mut self, relays: &[String]) {
        if self.moving.destination.take_if(|it| it.relays == relays).is_some() {
            self.core.io.delete(Key::Destination);
        }
    }

    /// Whether former relays can be retired though they are `owed`, since whatever they saved of its scope was on others too.
    /// `is_filled` says that we filled the relays when they were added, and `is_spread` that we have just given each what all hold.
    pub fn is_copied_without(&self, owed: &Owed, is_filled: bool, is_spread: bool) -> bool {
        let (net, can_find) = (&self.core.net, self.fold.scopes.contains(&owed.scope));
        let uncopied = net.named(&owed.from);
        let listed = if is_spread && can_find { net.all() } else { RelaySet::default() };
        // One that still answers may have kept something back from that fill.
        let are_down = (uncopied & (net.reachable() - net.emptied_former())).is_empty();
        let copied = listed | (net.former() - uncopied);
        custody::proves_copied(
            &self.core,
            &self.fold,
            owed.scope,
            copied,
            is_filled && can_find && are_down,
        )
    }

    /// Whether the log can tell of a loss on relays that are `going` only once the owner has switched its format.
    pub fn would_hide_a_loss(&self, going: &[String]) -> bool {
        custody::hides_a_loss(&self.core, &self.fold, going)
    }

    /// The resets that the log lacks for former relays that are `going`. Once they have gone, nothing else tells of their new stores.
    pub fn resets_before_retiring(&self, going: &[String]) -> Vec<StaffCommand> {
        let (core, view) = (&self.core, self.view());
        let copied = (core.net.named(going) & core.net.reachable()) - core.net.emptied_former();
        // No list of ours says since when a thief's relay was in use, so its first store would pass for a later one.
        let urls = core.net.all_urls().filter(|(relay, url)| {
            copied.contains(*relay) && !was_a_thiefs(&self.fold.authority, url)
        });
        let reset = |(relay, url): (_, String)| {
            view.reset(&url, custody::reset_of(core, &self.fold, relay), core.io.unix_s()).ok()
        };
        urls.filter_map(reset).collect()
    }

    /// Where a move was going that this device has begun and not ended.
    pub fn unfinished_move(&self) -> Option<Vec<String>> {
        let destination = self.moving.destination.as_ref()?;
        destination.unreached(&self.view()).filter(|_| self.core.is_owner(&self.fold))
    }

    fn move_to(&mut self, edit: Option<EventId>, list: Option<RelayList>) {
        self.leaving_since = None;
        self.core.net.set_list_edit(edit);
        let core = &mut self.core;
        core.io.raise(Change::Relays);
        let is_new = |list: &RelayList| {
            list.listed != core.address.relays || list.former != core.net.former_urls()
        };
        if let Some(list) = list.filter(is_new) {
            core.net.set_relays(&list.listed, &list.former, &mut core.io);
            core.address.relays = list.listed;
            derived::update_quorum(core, &mut self.fold);

            self.replication.reset();
            // Their searches have been cut off, which must pass neither for silence nor for an empty answer.
            self.void_search = Default::default();
            self.successions = Default::default();
            self.history.begin_again();
            self.reported = None;
            self.addition().into_iter().for_each(|it| self.core.net.note_addition(it));
        }
    }

    /// For a list that we follow as it comes.
    fn addition(&self) -> Option<Addition> {
        let (Self { core, fold, .. }, edit) = (self, self.fold.relay_list_edit()?);
        let age_s = core.io.unix_s().abs_diff(fold.authority.event(edit)?.at());
        let left = FRESH.checked_sub(Duration::from_secs(age_s))?;
        (core.net.list_edit() == Some(edit)).then_some(())?;
        let replaced =
            Vec::from_iter(fold.earlier_lists.iter().filter(|it| it.replaced_by == edit));
        let [before] = replaced[..] else { return None };
        let earlier = fold.earlier_lists.iter().map(|list| core.net.named(&list.relays));
        let new = earlier.fold(core.net.all(), |new, old| new - old);
        let (old, old_count) = (core.net.named(&before.relays), before.relays.len());
        Some(Addition { until: core.io.now + left, new, old, old_count })
    }
}
