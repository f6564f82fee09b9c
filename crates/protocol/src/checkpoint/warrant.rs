//! The owner's word of who may vouch for checkpoints. It is an edit in the log, and can be judged without the log.

use std::cmp::Reverse;

use crate::authority::{Authority, Term};
use crate::control::{
    Action, ControlEvent, Edit, Extension, Field, Permissions, Unverified, Value,
};
use crate::ids::{EventId, MemberKey};
use crate::limits::{MAX_VOUCHERS, RIVAL_WARRANTS};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Warrant {
    /// Its signer.
    pub owner: MemberKey,
    /// The succession by which she is the owner.
    pub succession: Option<EventId>,
    /// Her greatest replaces the others.
    pub number: u64,
    /// The edit that set the relays, so that no voucher can bring an earlier list back.
    pub relays: EventId,
    /// Ascending. With none, checkpoints are off.
    pub vouchers: Vec<MemberKey>,
}

crate::codec_struct!(Warrant { owner, succession, number, relays, vouchers });

impl Warrant {
    pub const FIELD: Field = Extension::WARRANT.field();

    /// The present owner's. An heir has none until she signs one.
    pub fn of(log: &Authority) -> Option<Self> {
        // Each outnumbers those in its past, so only the last few can be the greatest.
        let edits = log.edits(Self::FIELD, None).take(RIVAL_WARRANTS);
        let edits = edits.filter_map(|(_, edit)| log.event(edit));
        Self::among(log.genesis()?, log.succession().into_iter().chain(edits).map(|it| &**it))
    }

    /// The same for a newcomer, given the successions and warrants that she has found. Other events are passed over.
    pub fn among<'a>(
        genesis: &ControlEvent,
        events: impl IntoIterator<Item = &'a ControlEvent>,
    ) -> Option<Self> {
        let events = events.into_iter().filter(|event| event.community() == genesis.community());
        let events = Vec::from_iter(events);
        Self::by(Self::owner_among(genesis, events.iter().copied()), events)
    }

    /// The owner by these successions, and the one that has made her so.
    pub fn owner_among<'a>(
        genesis: &ControlEvent,
        events: impl IntoIterator<Item = &'a ControlEvent>,
    ) -> (MemberKey, Option<EventId>) {
        let claims = events.into_iter().filter(|it| it.signer() == Self::successor_key(genesis));
        let winner = claims.filter_map(|event| Some((event.claim()?, event.appointee()?))).max();
        winner.map_or((genesis.signer(), None), |((_, Reverse(id)), heir)| (heir, Some(id)))
    }

    /// Who signs successions.
    pub fn successor_key(genesis: &ControlEvent) -> MemberKey {
        genesis.action().recovery().map_or(genesis.signer(), |named| named.key)
    }

    /// The newest of one owner's among these events of her community.
    pub fn by<'a>(
        (owner, succession): (MemberKey, Option<EventId>),
        events: impl IntoIterator<Item = &'a ControlEvent>,
    ) -> Option<Self> {
        let hers = events.into_iter().filter(|event| {
            event.signer() == owner && (succession.is_none() || event.under() == succession)
        });
        let warrants = hers.filter_map(|it| Some((Self::set_by(it, succession)?, it.id())));
        warrants.max_by_key(|(warrant, id)| (warrant.number, Reverse(*id))).map(|it| it.0)
    }

    /// What the owner should sign for checkpoints to be on or off, if that is not so already. `leaving` are about to lose their terms.
    pub fn due(log: &Authority, is_on: bool, leaving: &[MemberKey]) -> Option<Edit> {
        let (present, relays) = (Self::of(log), log.edition(Field::Relays)?.1);
        let mut vouchers = if is_on { eligible(log)? } else { Vec::new() };
        vouchers.retain(|key| !leaving.contains(key));
        let is_so = present.as_ref().map_or(!is_on, |present| {
            present.vouchers == vouchers && (present.relays == relays || !is_on)
        });
        let number = present.map_or(1, |present| present.number.saturating_add(1));
        let lines = [number.to_string(), relays.to_string()].into_iter();
        let text = Vec::from_iter(lines.chain(vouchers.iter().map(MemberKey::to_string)));
        (!is_so).then(|| Edit { field: Self::FIELD, value: Value::Plain(text.join("\n")) })
    }

    /// Whether an event sets one, or tries to.
    pub fn is_in(event: &Unverified) -> bool {
        matches!(event.action(), Action::Edit { edits } if edits.iter().any(|it| it.field == Self::FIELD))
    }

    /// Whether the text of a warrant turns checkpoints on.
    pub fn names_anyone(text: &str) -> bool {
        text.lines().nth(2).is_some()
    }

    pub fn names(&self, key: MemberKey) -> bool {
        self.vouchers.binary_search(&key).is_ok()
    }

    /// Whether a provisional fold may be used. It must have this owner, and these relays or a later list of hers.
    pub fn allows(&self, log: &Authority, voucher: MemberKey) -> bool {
        self.names(voucher)
            && log.has_powers(voucher)
            && log.owner() == Some(self.owner)
            && log.succession().map(|succession| succession.id()) == self.succession
            && log.edits(Field::Relays, None).any(|(_, edit)| edit == self.relays)
    }

    fn set_by(event: &ControlEvent, succession: Option<EventId>) -> Option<Self> {
        let Action::Edit { edits } = event.action() else { return None };
        let Value::Plain(text) = &edits.iter().find(|it| it.field == Self::FIELD)?.value else {
            return None;
        };
        let mut lines = text.lines();
        let (number, relays) = (lines.next()?.parse().ok()?, lines.next()?.parse().ok()?);
        let vouchers: Vec<_> = lines.map(|line| line.parse().ok()).collect::<Option<_>>()?;
        let is_sound = vouchers.len() <= MAX_VOUCHERS && vouchers.is_sorted_by(|a, b| a < b);
        is_sound.then_some(Self { owner: event.signer(), succession, number, relays, vouchers })
    }
}

/// The owner, and those with every permission whose terms only she can end. A voucher can tell a newcomer anything, so less will not do.
fn eligible(log: &Authority) -> Option<Vec<MemberKey>> {
    let owner = log.owner()?;
    let staff = log.staff().into_iter().filter(|&(key, _)| key != owner);
    let terms = staff.flat_map(|(key, _)| log.terms(key).into_iter().map(move |term| (key, term)));
    let terms = Vec::from_iter(terms.filter(|(_, term)| !term.permissions.is_empty()));
    let top = terms.iter().map(|(_, term)| term.rank).max();
    let is_top = |term: &Term| Some(term.rank) == top && term.permissions == Permissions::all();
    let mut keys = Vec::from_iter(terms.iter().filter(|it| is_top(&it.1)).map(|it| it.0));
    keys.sort_unstable();
    keys.dedup();
    keys.truncate(MAX_VOUCHERS - 1);
    keys.insert(keys.partition_point(|&key| key < owner), owner);
    Some(keys)
}
