//! A member's word that the files of a private channel are on the listed servers.
//!
//! The owner cannot read the posts that name those files. The member also lends her the keys of their [notes](super::file_notes), so she has
//! to take that word only for files that have none. If she lacks early keys of the public channels, she takes the staff's for those.
//! The copying itself is the driver's work.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::wire::{NostrId, Payload, Place, Received, Tag};

use super::loans::Loans;
use super::receipts::{self, Receipts};
use super::{copyable, has_history};
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::attestations::has_an_owners_word;
use crate::limits::CONTROL_LIFETIME;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::SearchId;
use crate::wake::{Change, Part};
use crate::{Event, FileStores, Outcome, Task};

/// A scope that the member is in.
#[derive(Debug, Clone)]
pub struct Readable {
    pub scope: Scope,
    /// With those that are deleted or void, since they can come back.
    pub channels: Vec<ChannelId>,
    /// None of its history has been withheld from the member.
    pub has_all_keys: bool,
}

pub fn readable(fold: &Fold, keys: &Keys) -> Vec<Readable> {
    let is_open = |scope| {
        // Members may have posted under a void rotation too, if a link leads to it or an owner made it.
        let mut real = fold.authority.rotations(scope).filter(|it| {
            it.verdict.counts()
                || keys.keyring.text_key(it.event.id()).is_some()
                || has_an_owners_word(&fold.authority, it.event.id())
        });
        real.all(|it| keys.keyring.secret(it.event.id()).is_some())
    };
    let has_the_communitys = is_open(Scope::Community);
    let describe = |&scope| Readable {
        scope,
        channels: rules::channels_ever(&fold.authority, scope),
        has_all_keys: has_the_communitys && is_open(scope),
    };
    fold.scopes.iter().map(describe).collect()
}

#[derive(Debug)]
struct Request {
    task: Task,
    change: EventId,
    stores: FileStores,
    copied: Vec<Scope>,
}

#[derive(Debug)]
struct Exchange {
    unsaved: Vec<(NostrId, Scope)>,
    searches: Vec<SearchId>,
    /// The addresses of the loans that it reads.
    loans: BTreeSet<Tag>,
    until: Duration,
}

#[derive(Debug, Default)]
pub struct FileReceipts {
    asked: VecDeque<Request>,
    /// For the first of those.
    exchange: Option<Exchange>,
    /// The change and the stores that the rest is about.
    change: Option<EventId>,
    stores: FileStores,
    signers: Receipts,
    copied: BTreeSet<Scope>,
    loans: Loans,
    lenders: Receipts,
}

/// What stands for the edit in a receipt's key, or with a scope in its address. So these pass for no receipt of messages.
fn name(change: EventId, scope: Option<Scope>) -> EventId {
    EventId(crypto::hash("folkmoot/1/file-receipts", &[&change.0, &scope.to_bytes()]))
}

impl FileReceipts {
    pub fn ask(&mut self, task: Task, change: EventId, stores: FileStores, copied: Vec<Scope>) {
        self.asked.push_back(Request { task, change, stores, copied });
    }

    /// Returns whether it was one of these.
    pub fn receive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &mut Keys,
        event: &Received,
    ) -> bool {
        let is_at = |it: &Exchange| event.addresses.iter().any(|tag| it.loans.contains(tag));
        if self.exchange.as_ref().is_some_and(is_at) {
            self.lenders.receive(core, fold, keys, event);
            return true;
        }
        let Some(member) = self.signers.signer(event.pubkey) else { return false };
        if let Ok(Payload::Receipt { scope, from }) = core.address.control.open(&event.content)
            && !FileStores::from_lines(&from).are_lost_by(&self.stores)
            && (member == core.owner(fold)
                || fold.authority.is_member(scope, member)
                    && (scope != Scope::Community || rules::is_staff(&fold.authority, member)))
        {
            self.copied.insert(scope);
        }
        true
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let Some(&Request { task, change, .. }) = self.asked.front() else { return };
        let mut exchange =
            self.exchange.take().unwrap_or_else(|| self.begin(core, fold, keys, change));
        self.loans.drive(core, fold, keys, change);
        let Exchange { unsaved, searches, until, .. } = &mut exchange;
        searches.retain(|&each| !core.net.was_dropped(each) && core.net.finished(each).is_none());
        unsaved.retain(|&(envelope, scope)| {
            let is_saved = core.net.acks(&envelope) >= core.net.majority();
            // The owner needs no receipt to know what she has done herself.
            let counts = is_saved || core.is_owner(fold);
            self.copied.extend(counts.then_some(scope));
            let is_over = counts || core.io.due(*until);
            if is_over {
                core.net.release(envelope, *until);
            }
            !is_over
        });
        let is_lending = !self.loans.are_saved() && !core.io.due(*until);
        if !unsaved.is_empty() || !searches.is_empty() || is_lending {
            return self.exchange = Some(exchange);
        }
        std::mem::take(&mut self.loans).abandon(core);
        let owed =
            self.owed(core, fold, change).into_iter().chain(unlent(core, fold, keys, change));
        let result = Ok(Outcome::FilesOwed(BTreeSet::from_iter(owed).into_iter().collect()));
        self.asked.pop_front();
        core.io.emit(Event::Finished { task, result });
        core.io.raise(Change::Progress(Part::Moving));
    }

    fn begin(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, change: EventId) -> Exchange {
        if self.change.replace(change) != Some(change) {
            (self.signers, self.copied, self.lenders) = Default::default();
        }
        if self.stores != self.asked[0].stores {
            self.stores.clone_from(&self.asked[0].stores);
            self.copied.clear();
        }
        let copied = self.asked[0].copied.clone();
        let (mut unsaved, mut searches) = (Vec::new(), Vec::new());
        for scope in self.owed(core, fold, change) {
            let (key, place) = (name(change, None), Place::Receipts(name(change, Some(scope))));
            if copied.contains(&scope) {
                let receipt = Payload::Receipt { scope, from: self.stores.to_lines() };
                let envelope = receipts::publish_as_copier(core, key, &receipt, place);
                unsaved.extend(envelope.map(|envelope| (envelope, scope)));
            } else {
                searches.push((core.at(place), scope));
            }
        }
        let members = searches.iter().flat_map(|&(_, scope)| match scope {
            Scope::Community => Vec::from_iter(fold.authority.staff().into_iter().map(|it| it.0)),
            _ => fold.authority.members(scope).chain([core.owner(fold)]).collect(),
        });
        let (members, addresses) = (members.collect(), searches.iter().map(|it| it.0).collect());
        let mut searches = self.signers.search_at(core, name(change, None), addresses, members);
        // For a change of relays the keys are lent along with the copy of the chat.
        if !core.is_owner(fold) && core.net.list_edit() != Some(change) {
            let is_wanted =
                |&scope: &Scope| scope != Scope::Community && has_history(fold, change, scope);
            let scopes = Vec::from_iter(copied.into_iter().filter(is_wanted));
            self.loans.offer(core, fold, keys, change, &scopes);
        }
        let unlent = unlent(core, fold, keys, change);
        if !unlent.is_empty() {
            searches.extend(self.lenders.search(core, fold, change, &unlent));
        }
        let loans = unlent.into_iter().map(|scope| core.at(Place::Loans(change, scope))).collect();
        Exchange { unsaved, searches, loans, until: core.io.now + CONTROL_LIFETIME }
    }

    fn owed(&self, core: &Core, fold: &Fold, change: EventId) -> Vec<Scope> {
        let mut scopes = copyable(core, fold);
        scopes.retain(|&scope| {
            (scope != Scope::Community || rules::is_staff(&fold.authority, core.key()))
                && !self.copied.contains(&scope)
                && has_history(fold, change, scope)
        });
        scopes
    }
}

/// For the owner, the private scopes in which there can be notes from before `change` that she cannot read.
fn unlent(core: &Core, fold: &Fold, keys: &Keys, change: EventId) -> Vec<Scope> {
    let is_lacked = |epoch| !keys.borrowed.has(epoch) && !fold.authority.in_past(change, epoch);
    let mut scopes = copyable(core, fold);
    scopes.retain(|&scope| {
        core.is_owner(fold)
            && scope != Scope::Community
            && has_history(fold, change, scope)
            && keys.keyring.unlinked(&fold.authority, scope).into_iter().any(is_lacked)
    });
    scopes
}
