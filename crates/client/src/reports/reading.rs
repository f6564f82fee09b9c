//! One reading of a folder, although junk or a member's entries flood it.
//!
//! An address is first read whole. Once more junk has come than the accounts' keys take to name, it is asked only for the keys
//! under which those accounts write there, less those that have brought junk. Nobody else can sign with them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use folkmoot_protocol::ids::{MemberKey, PublicKey, Scope};
use folkmoot_protocol::report::{self, Entry};
use folkmoot_protocol::wire::{NostrId, Payload, Received};
use tracing::debug;

use super::casebook::{Casebook, Filed, allowance, first_ban, has_served};
use super::places::{self, Destination};
use crate::core::Core;
use crate::io::Map;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::custody;
use crate::log::fold::Fold;
use crate::net::{Found, Incoming, Patience, Purpose, RelaySet, Search, SearchId};
use crate::verdict;
use crate::wake::{Change, Part};
use crate::{Cause, Folder, Gap};

/// Going through the accounts, a batch at a time.
#[derive(Debug)]
struct ByAuthor {
    left: Vec<MemberKey>,
    /// Each key of the present batch, with whose it is and the bytes of junk under it.
    batch: BTreeMap<PublicKey, (MemberKey, usize)>,
}

/// The reading of one address.
#[derive(Debug)]
struct Look {
    at: Destination,
    search: SearchId,
    patience: Patience,
    junk_bytes: usize,
    by_author: Option<ByAuthor>,
}

#[derive(Debug)]
pub struct Reading {
    folder: Folder,
    pub seconds: RangeInclusive<u64>,
    looks: Vec<Look>,
    /// The relays that have answered every search in full.
    answered: RelaySet,
    seen: BTreeSet<NostrId>,
    /// The bytes of each author's envelopes, which may repeat one entry.
    spent: Map<MemberKey, usize>,
    finds: usize,
    lacks_key: bool,
}

impl Reading {
    pub fn begin(core: &mut Core, fold: &Fold, keys: &Keys, folder: Folder, since: u64) -> Self {
        let addresses = places::to_read((core, fold, keys), folder, since);
        let lacks_key = addresses.is_none();
        let look = |at| {
            let search = core.net.search(search(at, since), &core.io);
            Look { at, search, patience: Patience::default(), junk_bytes: 0, by_author: None }
        };
        let looks = addresses.into_iter().flatten().map(look).collect();
        core.io.raise(Change::Progress(Part::Reports));
        Self {
            folder,
            seconds: since..=core.io.unix_s(),
            looks,
            answered: RelaySet::ALL,
            seen: BTreeSet::new(),
            spent: Map::default(),
            finds: 0,
            lacks_key,
        }
    }

    /// The pool has checked the envelope's signature.
    pub fn receive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        book: &mut Casebook,
        incoming: &Incoming,
    ) {
        let event = &incoming.event;
        let place = self.looks.iter().position(|look| core.net.is_from(look.search, incoming));
        let Some(place) = place.filter(|_| self.seen.insert(event.id)) else { return };
        let opened = self.open((core, fold, keys), self.looks[place].at.reader, event);
        if opened.is_some_and(|entry| self.take(core, fold, book, entry, event)) {
            return self.finds += 1;
        }
        let look = &mut self.looks[place];
        let by_author = look.by_author.as_mut().and_then(|it| it.batch.get_mut(&event.pubkey));
        let junk_bytes = by_author.map_or(&mut look.junk_bytes, |(_, bytes)| bytes);
        *junk_bytes += event.size();
        if *junk_bytes > JUNK_NOTICED {
            core.io.raise(Change::Progress(Part::Reports));
        }
    }

    fn open(
        &mut self,
        (core, fold, keys): (&Core, &Fold, &Keys),
        reader: PublicKey,
        event: &Received,
    ) -> Option<Entry> {
        let Payload::Entry { sealed, .. } = core.address.control.open(&event.content).ok()? else {
            return None;
        };
        let reader = match self.folder {
            Folder::Notes(_) if !has_served(&fold.authority, event.pubkey) => return None,
            Folder::Notes(_) => {
                let renewed = fold
                    .authority
                    .renewals()
                    .chain(fold.authority.undone_renewals())
                    .map(|(_, renewal)| renewal.key);
                let all = [core.key()].into_iter().chain(fold.authority.first_request_key());
                all.chain(renewed).find(|&key| report::is_sealed_to(&sealed, key))?
            }
            _ => reader,
        };
        let opener = places::opener(core, keys, reader);
        self.lacks_key |= opener.is_none();
        let entry = opener?.open(core.address.community, event.pubkey, &sealed).ok()?;
        // A decision goes to the readers that its reports name, so those must include all who have them.
        let is_for_us = match reader == core.key() && self.folder != Folder::OwnAppeal {
            true => entry.readers.contains(&reader),
            false => entry.readers.is_empty(),
        };
        is_for_us.then_some(entry)
    }

    /// Says whether it was of use.
    fn take(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        book: &mut Casebook,
        entry: Entry,
        event: &Received,
    ) -> bool {
        let (authority, author) = (&fold.authority, entry.author);
        let is_known = authority.has_owned(author)
            || authority.is_banned(author)
            || !authority.admissions(Scope::Community, author).is_empty();
        if !is_known || event.created_at > core.io.unix_s().saturating_add(UNCORRECTED_SLACK_S) {
            return false;
        }
        let most = allowance(authority, author);
        let spent = self.spent.entry(author).or_default();
        *spent += event.size();
        let filed = Filed::new(entry, event.created_at);
        let fits = *spent <= FILED_REPEATS * most && book.has_room(&filed, most);
        match fits {
            true => book.add(core, filed),
            false => book.note_flooder(author),
        }
        fits
    }

    /// Once it is over, gives what may be missing.
    pub fn poll(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        book: &mut Casebook,
    ) -> Option<Vec<Gap>> {
        for mut look in std::mem::take(&mut self.looks) {
            if !self.advance((core, fold, keys), book, &mut look) {
                self.looks.push(look);
            }
        }
        self.looks.is_empty().then(|| self.gaps(core, fold))
    }

    /// Says whether the address has been read.
    fn advance(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        book: &mut Casebook,
        look: &mut Look,
    ) -> bool {
        let is_flooded = match &mut look.by_author {
            None => look.junk_bytes > self.junk_read_through(fold),
            Some(ByAuthor { batch, .. }) => {
                let flooders = batch.extract_if(.., |_, (_, bytes)| *bytes > JUNK_NOTICED);
                flooders.map(|(_, (author, _))| book.note_flooder(author)).count() > 0
            }
        };
        if is_flooded {
            core.net.cancel(look.search);
        } else {
            look.patience.leave_stragglers(&mut core.net, &mut core.io, look.search, self.finds);
            let Some(found) = core.net.finished(look.search) else { return false };
            self.answered = found.exhausted().heard(self.answered) - found.truncated;
            let Some(by_author) = &mut look.by_author else { return true };
            by_author.batch.clear();
        }
        let ByAuthor { left, batch } = look.by_author.get_or_insert_with(|| {
            debug!(folder = ?self.folder, "reports are read by author, because of junk");
            ByAuthor { left: self.accounts(core, fold), batch: BTreeMap::new() }
        });
        let opener = places::opener(core, keys, look.at.reader);
        while batch.is_empty() && !left.is_empty() {
            let accounts = left.split_off(left.len().saturating_sub(REPORT_KEYS));
            batch.extend(accounts.into_iter().filter_map(|account| {
                let key = match self.folder {
                    Folder::Notes(_) => account,
                    _ => opener?.signer_of(account).ok()?,
                };
                Some((key, (account, 0)))
            }));
        }
        if !batch.is_empty() {
            let search = search(look.at, *self.seconds.start()).by(batch.keys().copied().collect());
            look.search = core.net.search(search, &core.io);
        }
        batch.is_empty()
    }

    fn junk_read_through(&self, fold: &Fold) -> usize {
        let authority = &fold.authority;
        let accounts = match self.folder {
            Folder::Cases => authority.member_count(Scope::Community) + authority.banned_count(),
            _ => 0,
        };
        (accounts * size_of::<PublicKey>()).max(JUNK_NOTICED)
    }

    /// Those who can have written in the folder. The last are asked for first.
    fn accounts(&self, core: &Core, fold: &Fold) -> Vec<MemberKey> {
        let authority = &fold.authority;
        if self.folder == Folder::Cases {
            let former = authority.former_members(Scope::Community);
            return former.chain(authority.members(Scope::Community)).collect();
        }
        let former = authority.past_appointments(None).filter_map(|event| event.appointee());
        let staff = authority.staff().into_iter().map(|(key, _)| key).chain(former);
        let all = BTreeSet::from_iter(staff.chain(authority.founder()).chain([core.key()]));
        all.into_iter().collect()
    }

    fn gaps(&self, core: &Core, fold: &Fold) -> Vec<Gap> {
        let (authority, (since, until)) = (&fold.authority, self.seconds.clone().into_inner());
        let first = match self.folder {
            Folder::Cases => authority.genesis(),
            Folder::Notes(about) => authority.admissions(Scope::Community, about).first().copied(),
            Folder::OwnAppeal => first_ban(authority, core.key()),
        };
        let since = first.map_or(0, |event| event.at()).clamp(since.min(until), until);
        let mut evidence = custody::evidence(core, fold, Scope::Community, self.answered);
        if let Folder::Notes(_) = self.folder {
            evidence.since = 0;
        }
        let expired = evidence.since.checked_sub(1).filter(|&last| last >= since);
        let expired = expired.map(|until| Gap { from: since, until, cause: Cause::Expired });
        let keyless = self.lacks_key.then_some(Gap { from: since, until, cause: Cause::NoKey });
        let judged = verdict::judge(&evidence, &(since..=until)).into_gaps();
        let lost = judged.into_iter().filter(|gap| matches!(gap.cause, Cause::Lost { .. }));
        // Entries are not tallied, and every refill copies them.
        let heard = Found::default().with(self.answered - core.net.emptied(), &core.net);
        let unread = (!custody::has_heard_savers(core, fold, &heard)).then(|| {
            let relays = core.net.urls_of(heard.silent(core.net.all()));
            Gap { from: since, until, cause: Cause::Unread { relays, could_save: true } }
        });
        lost.chain(unread).chain(expired).chain(keyless).collect()
    }
}

fn search(at: Destination, since: u64) -> Search {
    Search::new(Purpose::Reports, vec![at.address]).since(since).patient(true)
}
