//! What a change of owner would do to the log: whether it may be signed, what falls, and whom it bans.

use std::collections::BTreeSet;
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Draft, Field};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::limits::{MAX_BATCH, MAX_RELAYS};
use folkmoot_protocol::recovery::Paper;

use super::{rules, thiefs_guests};
use crate::{Refusal, RelayList, Setting, StaffCommand, Succession, Theft, View};

/// What undoing a theft does, as far as this client has seen the thief's work.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Fallout {
    /// The events that cease to count.
    pub undone: Vec<EventId>,
    /// The stolen key first.
    pub banned: Vec<MemberKey>,
    /// The others who cease to be members, since the stolen key had let them in. They can ask to join again.
    pub removed: Vec<MemberKey>,
    /// Members who stay, and lose a rank or a private channel that the stolen key had given them.
    pub lowered: Vec<MemberKey>,
    /// Those who get back their membership, their rank, a role or a private channel.
    pub restored: Vec<MemberKey>,
    /// Those who lose a role that they got while the thief had opened it.
    pub stripped: Vec<MemberKey>,
    /// The relays that only undone lists name, the newest first. Members may have written there, so they become former ones.
    pub thiefs_relays: Vec<String>,
    /// The relays to which members go back, if the present list is undone.
    pub(crate) way_back: Option<Vec<String>>,
    /// Those of `banned` whom the succession names, in the order of their keys.
    pub(crate) named: Vec<MemberKey>,
    /// What the heir does afterwards: she bans the others, takes those roles, repeats her own removals that fall, lifts bans that have no grounds left, and lists those relays.
    pub(crate) follow_up: Vec<StaffCommand>,
}

#[derive(Debug)]
pub(crate) struct OwnerKeys {
    pub recovery: SecretKey,
    pub founder: SecretKey,
}

fn invalid(why: impl ToString) -> Refusal {
    Refusal::Invalid(why.to_string())
}

impl OwnerKeys {
    fn open(
        authority: &Authority,
        paper: Option<&Paper>,
        me: Option<&SecretKey>,
    ) -> Result<Self, Refusal> {
        let genesis = authority
            .genesis()
            .ok_or_else(|| invalid("the relays have yet to show this community"))?;
        let founder = me.filter(|me| me.public() == genesis.signer());
        let (recovery, founder) = match (authority.recovery_key(), paper, founder) {
            (Some(_), Some(paper), _) => paper
                .open(genesis)
                .ok_or_else(|| invalid("that is another community's recovery key"))?,
            (Some(_), None, _) => return Err(invalid("that takes the community's recovery key")),
            (None, None, Some(founder)) => (founder.clone(), founder.clone()),
            (None, ..) => {
                return Err(invalid(
                    "this community has no recovery key, so only its founder can change its owner",
                ));
            }
        };
        Ok(Self { recovery, founder })
    }
}

impl Succession {
    pub(crate) fn check(
        &self,
        authority: &Authority,
        me: &SecretKey,
    ) -> Result<(OwnerKeys, Fallout), Refusal> {
        let keys = OwnerKeys::open(authority, self.paper.as_ref(), Some(me))?;
        if self.heir != me.public() && !authority.is_member(Scope::Community, self.heir) {
            return Err(invalid("the community can be handed over only to a member"));
        }
        let fallout = match &self.theft {
            Some(theft) => theft.fallout(authority, &keys.recovery, self.heir)?,
            None if authority.owner() == Some(self.heir) => return Err(invalid(OWNER_ALREADY)),
            None => Fallout::default(),
        };
        Ok((keys, fallout))
    }
}

/// The values that the low bits of a succession's number can take.
const DATES: u64 = 1 << 44;

const OWNER_ALREADY: &str =
    "that account is the owner already. A key that was stolen needs a new identity in its place";

impl Theft {
    /// An heir who named the wrong entry may name another of the earlier owner's.
    fn stolen_key(&self, authority: &Authority, heir: MemberKey) -> Result<MemberKey, Refusal> {
        let unfit = || invalid("that entry of the log does not count, or has not arrived");
        let entry = authority.event(self.last_good).filter(|_| authority.is_placed(self.last_good));
        let signer = entry.ok_or_else(unfit)?.signer();
        match authority.owner().filter(|&owner| owner != heir) {
            Some(owner) => authority.event_rank(self.last_good).map(|_| owner).ok_or_else(unfit),
            None if signer != heir && authority.has_owned(signer) => Ok(signer),
            None => Err(invalid(OWNER_ALREADY)),
        }
    }

    /// Tries the succession on a copy of the fold.
    fn fallout(
        &self,
        before: &Authority,
        recovery: &SecretKey,
        heir: MemberKey,
    ) -> Result<Fallout, Refusal> {
        let stolen = self.stolen_key(before, heir)?;
        if self.bans.len() >= MAX_BATCH {
            return Err(invalid(format!(
                "a change of owner can name at most {} accounts to ban",
                MAX_BATCH - 1
            )));
        }
        let trial = |bans| {
            let number = next_number(before, 0);
            let action = Action::Succeed {
                number,
                heir,
                bans,
                request_key: [].into(),
                format: Default::default(),
            };
            let mut after = before.clone();
            let event = sign(before, recovery, vec![self.last_good], 0, action)?;
            after.insert(event).map(|_| after).map_err(invalid)
        };
        let after = trial(vec![stolen])?;
        let Some(list) = RelayList::of(&after) else {
            return Err(invalid("the community had no relays yet at that entry. Name a later one"));
        };

        // Since an earlier take, the community may have been handed on to her.
        let is_honest = |key| {
            key == heir
                || before.owner() == Some(heir)
                    && key != stolen
                    && before.has_owned(key)
                    && !before.is_banned(key)
        };
        let mut seen = BTreeSet::from([heir]);
        let chosen = [self.bans.clone(), own_bans(before, &after, is_honest)].concat();
        let guests = thiefs_guests::members(&after, None);
        let suspects = [stolen].into_iter().chain(chosen.iter().chain(&guests).copied());
        let banned = Vec::from_iter(suspects.filter(|&key| seen.insert(key)));
        // The succession has seen nothing since the last good entry. To end a term by it would void all that was done in it since.
        let is_sitting =
            |key| key != stolen && rules::is_staff(before, key) && rules::is_staff(&after, key);
        let mut named =
            Vec::from_iter(banned.iter().copied().filter(|&key| !is_sitting(key)).take(MAX_BATCH));
        named.sort_unstable();
        let after = trial(named.clone())?;
        let has_fallen =
            |&id: &EventId| before.event_rank(id).is_some() && after.event_rank(id).is_none();
        let undone = Vec::from_iter(before.events().map(|event| event.id()).filter(has_fallen));
        // A later take judges a guest afresh, unless she has banned him herself.
        let needs_hers = |key: &MemberKey| {
            named.binary_search(key).is_err() || guests.contains(key) && chosen.contains(key)
        };
        let targets = Vec::from_iter(banned.iter().copied().filter(needs_hers));
        let ban = (!targets.is_empty()).then(|| StaffCommand::Ban {
            targets,
            purge: false,
            reason: String::new(),
        });
        let hers = undone
            .iter()
            .filter_map(|&id| before.event(id).filter(|event| is_honest(event.signer())));
        let repeated = hers.filter_map(|event| repeat(before, &after, event.action()));
        let thiefs_relays = fallen_relays(before, &undone, &list);
        let way_back = Some(list.listed.clone())
            .filter(|listed| RelayList::of(before).is_some_and(|now| now.listed != *listed));
        let listing = (!thiefs_relays.is_empty()).then(|| {
            let list = RelayList { former: [&list.former[..], &thiefs_relays].concat(), ..list };
            StaffCommand::Edit(vec![(Field::Relays, Setting::Text(list.to_text()))])
        });
        let picks = thiefs_guests::picks(&after, None);
        let stripped = Vec::from_iter(BTreeSet::from_iter(picks.values().flatten().copied()));
        let is_hers = |key| before.unlifted_bans(key).any(|ban| is_honest(ban.signer()));
        let freed = groundless(&after, &undone).into_iter();
        let freed = Vec::from_iter(freed.filter(|&key| !seen.contains(&key) && !is_hers(key)));
        let pardon = (!freed.is_empty()).then(|| StaffCommand::Restore(freed.clone()));
        let removals = ban.into_iter().chain(thiefs_guests::take_back(picks)).chain(repeated);
        let follow_up = Vec::from_iter(removals.chain(pardon).chain(listing));
        for command in &follow_up {
            match command {
                StaffCommand::Demote(target) => _ = seen.insert(*target),
                StaffCommand::Kick { scope: Scope::Community, targets, .. } => seen.extend(targets),
                _ => {}
            }
        }
        let others = before.members(Scope::Community).filter(|key| !seen.contains(key));
        let (staying, removed): (Vec<_>, _) =
            others.partition(|&key| after.is_member(Scope::Community, key));
        let is_lowered = |&key: &MemberKey| {
            after.rank(key) < before.rank(key)
                || before.scopes_of(key).any(|scope| !after.is_member(scope, key))
        };
        let lowered = Vec::from_iter(staying.into_iter().filter(is_lowered));
        let is_restored = |&key: &MemberKey| {
            after.rank(key) > before.rank(key)
                || before.is_banned(key) && !after.is_banned(key)
                || after.is_member(Scope::Community, key)
                    && !before.is_member(Scope::Community, key)
        };
        let everyone = after.members(Scope::Community).chain(before.banned());
        let back_in_a_channel = undone.iter().filter_map(|&id| {
            match repeat(before, &after, before.event(id)?.action())? {
                StaffCommand::Kick { targets, .. } if !is_honest(before.event(id)?.signer()) => {
                    Some(targets)
                }
                _ => None,
            }
        });
        let restored = everyone
            .filter(is_restored)
            .chain(back_in_a_channel.flatten())
            .chain(freed)
            .filter(|&key| seen.insert(key))
            .collect();
        Ok(Fallout {
            undone,
            banned,
            removed,
            lowered,
            restored,
            stripped,
            thiefs_relays,
            way_back,
            named,
            follow_up,
        })
    }
}

/// The relays that `undone` events have listed, as far as they could save a message without those of `list`, and that has room.
fn fallen_relays(before: &Authority, undone: &[EventId], list: &RelayList) -> Vec<String> {
    let lists = undone.iter().rev().filter_map(|&id| RelayList::set_by(before.event(id)?.action()));
    let mut seen = BTreeSet::from_iter(list.listed.iter().chain(&list.former).cloned());
    let his = |fallen: RelayList| {
        let his =
            Vec::from_iter(fallen.listed.iter().filter(|it| !list.listed.contains(it)).cloned());
        fallen.is_saved_by(&his).then_some(his)
    };
    let new = lists.filter_map(his).flatten().filter(|url| seen.insert(url.clone()));
    new.take(MAX_RELAYS.saturating_sub(list.former.len())).collect()
}

/// The same for a theft since whose undoing no list has been signed.
pub(crate) fn unlisted_thiefs_relays(authority: &Authority, list: &RelayList) -> Vec<String> {
    let newest = authority.succession().zip(authority.edition(Field::Relays));
    if newest.is_none_or(|(succession, (_, edit))| authority.in_past(succession.id(), edit)) {
        return Vec::new();
    }
    let fallen = authority.all_edits(Field::Relays).filter(|edit| {
        authority.has_owned(edit.signer()) && rules::ended_term(authority, edit).is_some()
    });
    fallen_relays(authority, &Vec::from_iter(fallen.map(|edit| edit.id())), list)
}

/// Those whom a second take would let back, though the heir or an earlier take chose to ban them. The guests whom that take
/// banned are judged afresh.
fn own_bans(
    before: &Authority,
    after: &Authority,
    is_honest: impl Fn(MemberKey) -> bool,
) -> Vec<MemberKey> {
    let is_thiefs_doing = thiefs_guests::is_his_doing(before);
    let was_guest =
        |key| before.admissions(Scope::Community, key).last().is_some_and(|it| is_thiefs_doing(it));
    let is_chosen = |key, ban: &ControlEvent| match *ban.action() {
        Action::Succeed { heir: taker, .. } => {
            before.has_owned(key) || is_honest(taker) && !was_guest(key)
        }
        _ => is_honest(ban.signer()),
    };
    let let_back = before.banned().filter(|&key| !after.is_banned(key));
    let_back.filter(|&key| before.unlifted_bans(key).any(|ban| is_chosen(key, ban))).collect()
}

/// Those whom `undone` events had banned or freed, and whose other bans have all been withdrawn.
fn groundless(after: &Authority, undone: &[EventId]) -> BTreeSet<MemberKey> {
    let targets = undone.iter().filter_map(|&id| match after.event(id)?.action() {
        Action::Ban { targets, .. } | Action::Unban { targets } => Some(targets),
        _ => None,
    });
    let is_groundless = |&key: &MemberKey| {
        after.is_banned(key)
            && after.unlifted_bans(key).all(|ban| after.withdrawals(ban.id()).next().is_some())
    };
    targets.flatten().copied().filter(is_groundless).collect()
}

/// The command that does again as much of a fallen kick, purge or demotion as was still in force.
fn repeat(before: &Authority, after: &Authority, action: &Action) -> Option<StaffCommand> {
    match *action {
        Action::Demote { target } => {
            (after.rank(target) > before.rank(target)).then_some(StaffCommand::Demote(target))
        }
        Action::Ban { ref targets, purge: true, .. } => {
            let is_shown =
                |&key: &MemberKey| rules::is_purged(before, key) && !rules::is_purged(after, key);
            let targets = Vec::from_iter(targets.iter().copied().filter(is_shown));
            let reason = String::new();
            (!targets.is_empty()).then_some(StaffCommand::Ban { targets, purge: true, reason })
        }
        Action::Kick { scope, ref targets, left: false, .. } => {
            let is_back =
                |&key: &MemberKey| after.is_member(scope, key) && !before.is_member(scope, key);
            // An earlier take has taken such a role, and this one judges it afresh.
            let had_picked = |&key: &MemberKey| {
                before
                    .admissions(scope, key)
                    .last()
                    .is_some_and(|it| thiefs_guests::is_pick(before, it))
            };
            let targets = Vec::from_iter(
                targets.iter().copied().filter(|key| is_back(key) && !had_picked(key)),
            );
            (!targets.is_empty()).then(|| StaffCommand::Kick {
                scope,
                targets,
                reason: String::new(),
            })
        }
        _ => None,
    }
}

impl View {
    /// What would happen if this member took the community back from a thief.
    pub fn fallout(&self, paper: &Paper, theft: &Theft) -> Result<Fallout, Refusal> {
        let keys = OwnerKeys::open(self.authority(), Some(paper), None)?;
        theft.fallout(self.authority(), &keys.recovery, self.me())
    }
}

/// The highest number wins. Its high bits count the successions and its low bits are the date, so the later wins of two that follow the same one.
pub(crate) fn next_number(authority: &Authority, unix_ms: u64) -> u64 {
    let last = match authority.succession().map(|last| last.action()) {
        Some(&Action::Succeed { number, .. }) => number,
        _ => 0,
    };
    let count = (last / DATES).saturating_add(1).saturating_mul(DATES);
    count.saturating_add(unix_ms % DATES)
}

/// Whether a succession does not count, or will not once the past of another has arrived.
pub(crate) fn is_overruled(authority: &Authority, id: EventId) -> bool {
    let number = |event: &Arc<ControlEvent>| match *event.action() {
        Action::Succeed { number, .. } => Some(number),
        _ => None,
    };
    let Some(ours) = authority.event(id).filter(|_| authority.event_rank(id).is_some()) else {
        return true;
    };
    authority.waiting().any(|other| other.signer() == ours.signer() && number(other) > number(ours))
}

pub(crate) fn sign(
    authority: &Authority,
    recovery: &SecretKey,
    parents: Vec<EventId>,
    at: u64,
    action: Action,
) -> Result<Arc<ControlEvent>, Refusal> {
    let draft = Draft { community: Some(authority.community()), under: None, parents, at, action };
    draft.sign(recovery).map(Arc::new).map_err(invalid)
}
