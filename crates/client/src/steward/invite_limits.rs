//! Keeping an invite to its limit when several of the staff admit at the same moment.
//!
//! Each saves a *claim* to places for her applicants, then reads a quorum for the claims of others, and signs an admission only if
//! all of them fit. Of any two, one at least sees the other. A claim makes nobody a member, so whoever stops halfway lets nobody in.
//! It never lapses, since its admission may be signed and still on its way. But anyone may use it for the same applicant.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::control::{Action, ControlEvent, Permissions};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{InviteId, MemberKey};
use folkmoot_protocol::wire::{Envelope, NostrId, Payload, Place, Received};
use tracing::debug;

use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{invites, rules};
use crate::net::{Need, Purpose, Search, SearchId};
use crate::wake::{Change, Part};

/// A hash of an applicant's key. If it were short, two accounts could be made to share a place.
type Applicant = [u8; 32];

/// Tells one signer's claims apart.
type Name = [u8; 8];

/// Applicants by their invites, the first to ask first.
pub type Places = BTreeMap<InviteId, Vec<MemberKey>>;

fn hashed(member: &MemberKey) -> Applicant {
    crypto::hash("folkmoot/1/applicant", &[&member.0])
}

#[derive(Debug, Default)]
struct Claim {
    held: BTreeSet<Applicant>,
    /// Kept for as long as a search can bring the claim again.
    released: BTreeSet<Applicant>,
    date_s: u64,
}

/// What is known of the claims to one invite.
#[derive(Debug, Default)]
struct Book {
    claims: BTreeMap<(Name, MemberKey), Claim>,
    /// How many places each signer's claims have named since the last search ended.
    named: BTreeMap<MemberKey, usize>,
    /// Every claim that can still count, and is dated before this Unix second, has been read.
    read_s: u64,
    /// How often claims have left no room, and when to look again unasked.
    refusals: u32,
    retry_at: Duration,
}

impl Book {
    fn note(&mut self, by: (Name, MemberKey), date_s: u64, applicants: &[Applicant], held: bool) {
        let claim = self.claims.entry(by).or_default();
        claim.date_s = claim.date_s.max(date_s);
        if held {
            claim.held.extend(applicants.iter().filter(|&each| !claim.released.contains(each)));
        } else {
            claim.released.extend(applicants);
            applicants.iter().for_each(|each| _ = claim.held.remove(each));
        }
    }

    /// An admission by anyone else would be void.
    fn standing<'a>(&'a self, fold: &Fold) -> impl Iterator<Item = (Name, &'a Claim)> {
        let stands = |signer, claim: &Claim| !claim.held.is_empty() && may_admit(fold, signer);
        let all = self.claims.iter();
        all.filter_map(move |(&(name, by), claim)| stands(by, claim).then_some((name, claim)))
    }
}

#[derive(Debug)]
enum Stage {
    Saving(Vec<NostrId>),
    /// Until the relays are to be asked.
    Waiting(Duration),
    Reading {
        search: SearchId,
        began_s: u64,
    },
    Read,
}

/// A claim of ours. Give it to [`InviteLimits::settle`] in the end.
#[derive(Debug)]
pub struct Reservation {
    wanted: Places,
    /// A person has asked for it, so nothing tries again if two give way to each other.
    is_approval: bool,
    name: Name,
    began: Duration,
    stage: Stage,
}

impl Reservation {
    pub fn is_read(&self) -> bool {
        matches!(self.stage, Stage::Read)
    }

    pub fn covers(&self, places: &Places) -> bool {
        places.iter().all(|(invite, members)| {
            let claimed = self.claimed(invite);
            members.iter().all(|member| claimed.contains(member))
        })
    }

    fn claimed(&self, invite: &InviteId) -> BTreeSet<&MemberKey> {
        self.wanted.get(invite).into_iter().flatten().collect()
    }
}

#[derive(Debug, Default)]
pub struct InviteLimits {
    books: BTreeMap<InviteId, Book>,
}

impl InviteLimits {
    pub fn reserve(&mut self, core: &mut Core, wanted: Places, is_approval: bool) -> Reservation {
        let name = crypto::random(&mut core.io.rng);
        let envelopes = self.seal(core, name, &wanted, true).into_iter();
        let saving = envelopes.map(|each| core.net.publish(Priority::Admission, each)).collect();
        core.io.raise(Change::Progress(Part::Steward));
        let (began, stage) = (core.io.now, Stage::Saving(saving));
        Reservation { wanted, is_approval, name, began, stage }
    }

    /// Gives up the places of all but those for whom an admission has been signed.
    pub fn settle(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        ours: Reservation,
        admitted: &BTreeSet<MemberKey>,
    ) {
        let Reservation { mut wanted, name, stage, .. } = ours;
        match stage {
            Stage::Saving(envelopes) => envelopes.iter().for_each(|each| core.net.withdraw(each)),
            Stage::Reading { search, .. } => core.net.cancel(search),
            Stage::Waiting(_) | Stage::Read => {}
        }
        for (&invite, members) in &mut wanted {
            let is_in = |member| invites::has_admitted(&fold.authority, invite, member);
            members.retain(|member| !admitted.contains(member) && !is_in(*member));
            let book = self.books.entry(invite).or_default();
            let has_rival = book.standing(fold).any(|(other, _)| other != name);
            book.refusals = if has_rival && !members.is_empty() { book.refusals + 1 } else { 0 };
            if book.refusals > 0 {
                book.retry_at = core.io.now + core.io.backoff(CLAIM_AGAIN, book.refusals - 1);
            }
        }
        for release in self.seal(core, name, &wanted, false) {
            core.post(Priority::Admission, release);
        }
    }

    fn seal(&mut self, core: &mut Core, name: Name, places: &Places, held: bool) -> Vec<Envelope> {
        let mut envelopes = Vec::new();
        for (&invite, members) in places {
            for some in members.chunks(PLACES_IN_A_CLAIM) {
                let applicants = Vec::from_iter(some.iter().map(hashed));
                let book = self.books.entry(invite).or_default();
                book.note((name, core.key()), core.io.unix_s(), &applicants, held);
                let claim = Payload::Claim { invite, name, applicants, held };
                let (publisher, rng) = core.as_staff();
                let places = [Place::Claims(invite), Place::Archive];
                envelopes.push(publisher.payload(&claim, &places, rng));
            }
        }
        envelopes
    }

    /// The pool has checked the envelope's signature.
    pub fn receive(&mut self, core: &Core, fold: &Fold, event: &Received) {
        let payload = core.address.control.open(&event.content);
        if let Ok(Payload::Claim { invite, name, applicants, held }) = payload
            && may_admit(fold, event.pubkey)
            && let Some(book) = self.books.get_mut(&invite)
            && let named @ ..CLAIMED_BY_ONE = book.named.entry(event.pubkey).or_default()
        {
            *named += applicants.len().max(1);
            book.note((name, event.pubkey), event.created_at, &applicants, held);
        } else {
            debug!(envelope = %event.id, "dropping a claim to an invite");
        }
    }

    /// Whether someone holds a place for this applicant, which no other can then have.
    pub fn is_claimed(&self, fold: &Fold, invite: InviteId, member: &MemberKey) -> bool {
        let mut claims = self.books.get(&invite).into_iter().flat_map(|book| book.standing(fold));
        claims.any(|(_, claim)| claim.held.contains(&hashed(member)))
    }

    /// Whether claims have lately left no room.
    pub fn is_resting(&self, core: &Core, invite: InviteId) -> bool {
        self.books.get(&invite).is_some_and(|book| core.io.now < book.retry_at)
    }

    /// Those of `wanted` for whom we have claimed no place, or the log and the other claims leave none.
    pub fn surplus(&mut self, fold: &Fold, ours: &Reservation, wanted: &Places) -> Places {
        let mut surplus = Places::new();
        for (&invite, members) in wanted {
            let Some(left) = invites::uses_left(&fold.authority, invite) else { continue };
            let book = self.books.entry(invite).or_default();
            if book.claims.keys().any(|&(name, _)| name != ours.name) {
                let oldest = book.claims.values().map(|claim| claim.date_s).min().unwrap_or(0);
                let counted = admitted_by(fold, invite, oldest.saturating_sub(BEFORE_A_CLAIM_S));
                for claim in book.claims.values_mut() {
                    claim.held.retain(|each| !counted.contains(each));
                }
            }
            book.claims.retain(|_, claim| !claim.held.is_empty() || claim.date_s >= book.read_s);
            let others = book.standing(fold).filter(|&(name, _)| name != ours.name);
            let mut taken = BTreeSet::from_iter(others.flat_map(|(_, it)| &it.held).copied());
            let claimed = ours.claimed(&invite);
            for member in members {
                let with_them = taken.len() + usize::from(!taken.contains(&hashed(member)));
                if claimed.contains(member) && with_them as u64 <= left {
                    taken.insert(hashed(member));
                } else {
                    surplus.entry(invite).or_default().push(*member);
                }
            }
        }
        surplus
    }

    /// Ends a reservation that has taken too long, since others read back only so far.
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, ours: &mut Option<Reservation>) {
        if let Some(expired) = ours.take_if(|ours| core.io.due(ours.began + CONTROL_LIFETIME)) {
            self.settle(core, fold, expired, &BTreeSet::new());
        }
        while let Some(ours) = ours
            && let Some(next) = self.step(core, fold, ours)
        {
            ours.stage = next;
        }
    }

    fn step(&mut self, core: &mut Core, fold: &Fold, ours: &Reservation) -> Option<Stage> {
        let quorum = core.net.quorum();
        match ours.stage {
            Stage::Saving(ref envelopes) => {
                envelopes.iter().all(|each| core.net.acks(each) >= quorum).then_some(())?;
                let expires = ours.began + CONTROL_LIFETIME;
                envelopes.iter().for_each(|&each| core.net.release(each, expires));
                Some(Stage::Waiting(core.io.now))
            }
            Stage::Waiting(until) => core.io.due(until).then(|| {
                let search = self.search(core, fold, &ours.wanted).enough(quorum);
                let search = core.net.search(search, &core.io);
                Stage::Reading { search, began_s: core.io.unix_s() }
            }),
            Stage::Reading { search, began_s } => {
                let is_read = core.net.finished(search)?.meets(Need::Witnessed, &core.net);
                for &invite in ours.wanted.keys() {
                    let book = self.books.entry(invite).or_default();
                    book.named.clear();
                    if is_read && core.net.tells_time() {
                        book.read_s = began_s.saturating_sub(STALE_S);
                    }
                }
                Some(match is_read && !self.awaits_rivals(core, fold, ours) {
                    true => Stage::Read,
                    false => Stage::Waiting(core.io.now + SEARCH_AGAIN.first),
                })
            }
            Stage::Read => None,
        }
    }

    /// Of approvals that do not fit together, the one with the lowest name gives the others time to give way.
    fn awaits_rivals(&mut self, core: &Core, fold: &Fold, ours: &Reservation) -> bool {
        if !ours.is_approval || core.io.now >= ours.began + RIVAL_CLAIM_WAIT {
            return false;
        }
        let surplus = self.surplus(fold, ours, &ours.wanted);
        let may_win = |invite: &InviteId| {
            invites::uses_left(&fold.authority, *invite) >= Some(ours.wanted[invite].len() as u64)
                && self.books[invite].standing(fold).all(|(name, _)| ours.name <= name)
        };
        !surplus.is_empty() && surplus.keys().all(may_win)
    }

    fn search(&self, core: &Core, fold: &Fold, wanted: &Places) -> Search {
        let addresses = wanted.keys().map(|&invite| core.at(Place::Claims(invite))).collect();
        let read_s = wanted.keys().map(|invite| self.books.get(invite).map_or(0, |it| it.read_s));
        let staff = fold.authority.staff().into_iter().map(|(key, _)| key);
        Search::new(Purpose::Claims, addresses)
            .by(staff.filter(|&key| may_admit(fold, key)).collect())
            .since(read_s.min().unwrap_or(0))
    }
}

/// An admission follows the claim for it, or is a rival's of about that time.
const BEFORE_A_CLAIM_S: u64 = 24 * 3600;

fn may_admit(fold: &Fold, key: MemberKey) -> bool {
    rules::may(&fold.authority, key, Permissions::ADMIT)
}

/// Those whom the log counts among the invite's uses, from a Unix second on.
fn admitted_by(fold: &Fold, invite: InviteId, since: u64) -> BTreeSet<Applicant> {
    let counts = |event: &ControlEvent| fold.authority.event_rank(event.id()).is_some();
    let admissions = fold.authority.events_since(since).flat_map(|event| match event.action() {
        Action::Admit { invite: Some(by), members, .. } if *by == invite && counts(event) => {
            &members[..]
        }
        _ => &[],
    });
    admissions.map(|admission| hashed(&admission.member)).collect()
}
