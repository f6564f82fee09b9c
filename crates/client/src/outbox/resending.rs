//! Whether a message that has been sealed before may be sealed afresh.
//!
//! A new copy has today's key and today's date. So it could reach members who may not read the earlier one, and stand
//! after the answers to it. Where that would be wrong, the earlier envelope is offered again as it is.

use std::collections::BTreeMap;

use folkmoot_protocol::authority::{Audience, Authority};
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, MessageId, Scope};
use folkmoot_protocol::keys::may_deliver;
use folkmoot_protocol::message::{Content, KeyRef, Sealing, epoch_ref};
use folkmoot_protocol::wire::{Envelope, Received};

use super::intent::Intent;
use crate::chat::dates::Date;
use crate::core::Core;
use crate::limits::OUTBOX;
use crate::log::fold::Fold;
use crate::log::newcomers::gets_history;
use crate::net::{Need, Purpose, Search, SearchId};

/// The last sealing of a message.
#[derive(Debug, Clone)]
pub struct Sealed {
    /// That of the channel's scope, and then the community's if that is another.
    pub epochs: Vec<EventId>,
    pub sent_ms: u64,
    pub head: EventId,
    pub json: String,
    /// Relays saved it while its date was fresh, so readers find it at that date.
    pub has_its_place: bool,
}

codec_struct!(Sealed { epochs, sent_ms, head, json, has_its_place });

/// A [`Sealed`], ready to go out again.
#[derive(Debug)]
pub struct Earlier {
    pub envelope: Envelope,
    pub sealing: Sealing,
    pub key: KeyRef,
}

impl Earlier {
    fn new(sealed: &Sealed, content: &Content, envelope: &Received) -> Option<Box<Self>> {
        let (&community, private) = sealed.epochs.split_last()?;
        let channel = private.first().copied().map(epoch_ref);
        Some(Box::new(Self {
            envelope: envelope.authenticate().ok()?,
            sealing: Sealing {
                content: content.clone(),
                sent_ms: sealed.sent_ms,
                head: sealed.head,
            },
            key: KeyRef { community: epoch_ref(community), channel },
        }))
    }
}

#[derive(Debug)]
pub enum Way {
    Afresh,
    AsItWas(Box<Earlier>),
    /// The relays are being asked whether they have the earlier envelope.
    Unknown,
}

#[derive(Debug, Default)]
pub struct Resending {
    /// For earlier envelopes.
    searches: BTreeMap<MessageId, SearchId>,
    /// What [`reaches_others`] said, by channel and earlier epochs. It goes through the whole log, and every waiting message needs
    /// it at every turn.
    widens: BTreeMap<(ChannelId, Vec<EventId>), bool>,
    /// [`Authority::held`] at that time.
    events: [u8; 32],
}

impl Resending {
    /// How to send a message, if a new copy would get `date`. For one that `waits` behind another, it only begins to ask.
    pub fn way(
        &mut self,
        core: &mut Core,
        fold: &Fold,

        intent: &Intent,
        date: Date,
        waits: bool,
    ) -> Way {
        let afresh = if waits { Way::Unknown } else { Way::Afresh };
        let Some(sealed) = &intent.sealed else { return afresh };
        let (is_saved, moves) = (intent.acks().is_some(), date.ms != sealed.sent_ms);
        // Within the seconds that it keeps its date, an unsaved message is as new as any member who has just come.
        let widens = (is_saved || moves) && self.widens(fold, intent, sealed);
        let earlier = (widens || (moves && sealed.has_its_place))
            .then(|| Received::parse(&sealed.json).ok())
            .flatten();
        let Some(earlier) = earlier else { return afresh };

        self.searches.retain(|_, &mut search| !core.net.was_dropped(search));
        let search = *self.searches.entry(intent.id).or_insert_with(|| {
            let search = Search::new(Purpose::Presence, earlier.addresses[..1].to_vec())
                .by(vec![earlier.pubkey])
                .since(earlier.created_at)
                .until(Some(earlier.created_at))
                .among(vec![earlier.id.short().into()]);
            core.net.search(search.sample(OUTBOX as u32).enough(core.net.quorum()), &core.io)
        });
        if waits {
            return Way::Unknown;
        }
        let Some(found) = core.net.finished(search) else { return Way::Unknown };
        self.searches.remove(&intent.id);
        let has_heard = found.meets(Need::Savers, &core.net);
        let stays = match is_saved {
            true => widens || !found.holders.is_empty() || !has_heard,
            // Followers wait for no relays that are too few to have saved a message, so they may have passed its date.
            false => found.holders.len() >= core.saved_acks(),
        };
        let earlier = stays.then(|| Earlier::new(sealed, &intent.content, &earlier));
        earlier.flatten().map_or(Way::Afresh, Way::AsItWas)
    }

    fn widens(&mut self, fold: &Fold, intent: &Intent, sealed: &Sealed) -> bool {
        let events = fold.authority.held();
        if std::mem::replace(&mut self.events, events) != events {
            self.widens.clear();
        }
        let known = self.widens.entry((intent.content.channel, sealed.epochs.clone()));
        *known.or_insert_with(|| reaches_others(fold, intent))
    }

    pub fn is_asking(&self, core: &Core) -> bool {
        self.searches.values().any(|&it| core.net.is_running(it))
    }

    /// For when no message waits.
    pub fn clear(&mut self, core: &mut Core) {
        std::mem::take(&mut self.searches).into_values().for_each(|search| core.net.cancel(search));
    }
}

/// The scopes whose epochs make the key of a channel in `scope`, in the order of [`Sealed::epochs`].
pub fn keyed_by(scope: Scope) -> impl Iterator<Item = Scope> {
    [scope].into_iter().chain((scope != Scope::Community).then_some(Scope::Community))
}

pub fn current_epochs(authority: &Authority, scope: Scope) -> Vec<EventId> {
    keyed_by(scope).filter_map(|scope| authority.epoch(scope)).collect()
}

/// For a message that an earlier version stored without its sealing.
pub fn epochs_when_written(fold: &Fold, content: &Content) -> Vec<EventId> {
    let authority = &*fold.authority;
    let when_written = |scope| {
        let mut rotations = authority.rotations(scope).rev();
        let rotation = rotations.find(|each| each.event.at() < content.written_ms / 1000);
        rotation.map(|each| each.event).or(authority.genesis()).map(|event| event.id())
    };
    keyed_by(fold.scope_of(content.channel)).filter_map(when_written).collect()
}

/// Whether today's key would open a message to someone who may not read its earlier copy.
pub fn reaches_others(fold: &Fold, Intent { content, sealed, .. }: &Intent) -> bool {
    match sealed {
        Some(sealed) => gains_readers(fold, content.channel, &sealed.epochs),
        None => gains_readers(fold, content.channel, &epochs_when_written(fold, content)),
    }
}

/// Whether a channel's present key opens to someone who may not have the one that was made of the epochs `before`.
pub fn gains_readers(fold: &Fold, channel: ChannelId, before: &[EventId]) -> bool {
    let (authority, scope) = (&*fold.authority, fold.scope_of(channel));
    let now = current_epochs(authority, scope);
    if before == now || fold.conversations.contains(channel) {
        return false;
    }
    let audiences =
        |epochs: &[EventId]| Vec::from_iter(epochs.iter().map(|&id| authority.audience(id)));
    let may_read = |audiences: &[Option<Audience<'_>>], member: MemberKey| {
        audiences.iter().all(|audience| {
            audience.as_ref().is_some_and(|audience| {
                may_deliver(authority, audience, member, gets_history(authority, member))
                    || audience.contains(member)
            })
        })
    };
    let (of_before, of_now) = (audiences(before), audiences(&now));
    // A member may hold a present key that could not be delivered to her today, as from before history was withheld.
    let is_in = |member| keyed_by(scope).all(|scope| authority.is_member(scope, member));
    let gains =
        |member| (is_in(member) || may_read(&of_now, member)) && !may_read(&of_before, member);
    let mut later = before.iter().flat_map(|&epoch| authority.events_outside(epoch));
    later.any(|event| match event.action() {
        Action::Admit { members, .. } => members.iter().any(|new| gains(new.member)),
        _ => event.appointee().is_some_and(gains),
    })
}
