//! What a device asks its watchers to listen for.

use folkmoot_feeds::Address;
use folkmoot_feeds::push::{Body, DIRECT, MAX_LISTED, Watch, own_bell};
use folkmoot_protocol::bells::{Opener, Ringer};
use folkmoot_protocol::control::Permissions;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId, Scope};
use folkmoot_protocol::roles::Crowd;
use folkmoot_protocol::wire::{EPHEMERAL_KIND, Envelope};

use super::belfry;
use super::gates::{live_invites, version};
use crate::core::Core;
use crate::keys::Keys;
use crate::log::fold::Fold;
use crate::log::{roles, rules};
use crate::{ConversationState, Refusal, View};

/// Beside mentions, replies, direct messages and work for staff.
#[derive(Debug, Clone, Default)]
pub struct Wants {
    /// Channels and conversations that stay silent, whatever else is asked.
    pub muted: Vec<ChannelId>,
    /// Channels in which any post notifies.
    pub chosen: Vec<ChannelId>,
    /// The threads that the member is in, the latest first.
    pub threads: Vec<(ChannelId, MessageId)>,
}

#[derive(Debug, Clone)]
pub struct Watching {
    /// For each watcher.
    pub envelope: Envelope,
    /// It stays the same while only the log and the keys move on, which watchers follow by themselves.
    pub digest: [u8; 16],
    pub watch: Watch,
    pub opener: Opener,
    /// The Unix millisecond at which it was made, by the relays' clocks.
    pub made_ms: u64,
}

pub fn opener(core: &Core, fold: &Fold, keys: &Keys) -> Opener {
    let private = fold.scopes.iter().copied().filter(|&scope| scope != Scope::Community);
    let scopes = [Scope::Community].into_iter().chain(private);
    Opener {
        me: core.me.clone(),
        community: core.address.community,
        control: core.address.control.0.clone(),
        belfries: scopes.filter_map(|scope| Some((scope, belfry(fold, keys, scope)?))).collect(),
    }
}

pub fn watch(core: &Core, fold: &Fold, keys: &Keys, wants: &Wants) -> Result<Watching, Refusal> {
    let (authority, control, me) = (&*fold.authority, &core.address.control, core.key());
    if !fold.is_member() {
        return Err(Refusal::NotMember);
    }
    let too_soon = || Refusal::Invalid("this device has yet to get the community's keys".into());
    let write_key = keys.newest_write_key(fold).ok_or_else(too_soon)?;
    let herald = authority.request_key().and_then(|key| control.herald(key).ok());
    let (herald, ringer) = herald.zip(Ringer::new(&core.me, control).ok()).ok_or_else(too_soon)?;
    let opener = opener(core, fold, keys);
    let belfry_of = |channel: ChannelId| {
        let found = opener.belfries.iter().find(|(scope, _)| *scope == channel.scope());
        found.map(|(_, belfry)| belfry).filter(|_| rules::channel_exists(authority, channel))
    };

    let held = Vec::from_iter(roles::held_by(authority, me).map(|it| Crowd::Holders(it).key()));
    let belfries = || opener.belfries.iter().map(|(_, belfry)| belfry);
    let of_roles = || belfries().flat_map(|belfry| held.iter().map(move |&role| (belfry, role)));
    let chosen = wants.chosen.iter().filter_map(|&it| Some(belfry_of(it)?.channel(it)));
    let threads =
        wants.threads.iter().filter_map(|&(it, root)| Some(belfry_of(it)?.thread(it, root)));
    let everyone = belfries().map(|belfry| belfry.call(Crowd::Everyone.key()));
    let muted = wants.muted.iter().filter_map(|&it| Some(belfry_of(it)?.topic(it)));
    let requests = (!fold.conversations.takes_requests()).then_some(DIRECT);

    let (mut peers, mut shut) = (Vec::new(), Vec::new());
    for conversation in View::of(core, fold, &keys.keyring).conversations() {
        match conversation.state {
            _ if wants.muted.contains(&conversation.channel) => shut.push(conversation.peer),
            ConversationState::Blocked => shut.push(conversation.peer),
            ConversationState::Open => peers.push(conversation.peer),
            ConversationState::Request | ConversationState::Closed => {}
        }
    }
    let bell = |member: MemberKey| Some(own_bell(control.bell_key(member).ok()?.into()));

    let admits = rules::may(authority, me, Permissions::ADMIT);
    let mut watch = Watch {
        version: 0,
        herald: herald.into(),
        invites: if admits { live_invites(core, fold) } else { Vec::new() },
        bells: listed(chosen.chain(of_roles().map(|(it, role)| it.role(role))).chain(threads)),
        called: listed(everyone.chain(of_roles().map(|(it, role)| it.call(role)))),
        staff: admits.then(|| control.staff_bell()),
        muted: listed(requests.into_iter().chain(muted)),
        peers: listed(peers.into_iter().filter_map(bell)),
        shut: listed(shut.into_iter().filter_map(bell)),
    };
    let digest = crypto::hash("folkmoot/1/watch", &[&control.signal(Body::Watch(watch.clone())).1]);
    // Without the current key or the whole log, any gate knows better.
    let has_current = authority.epoch(Scope::Community).and_then(|it| keys.keyring.text_key(it));
    watch.version =
        has_current.filter(|_| !authority.is_provisional()).map_or(0, |_| version(fold));
    let (to, content) = control.signal(Body::Watch(watch.clone()));
    let envelope = Envelope::under(Some(&write_key), &ringer.key, EPHEMERAL_KIND, 0, &to, &content);
    Ok(Watching { envelope, digest, watch, opener, made_ms: core.io.unix_ms() })
}

/// The first that fit, in an order that says nothing of what each is.
fn listed(all: impl Iterator<Item = Address>) -> Vec<Address> {
    let mut listed = Vec::from_iter(all.take(MAX_LISTED));
    listed.sort_unstable();
    listed.dedup();
    listed
}
