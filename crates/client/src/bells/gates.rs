//! The staff's word to the relays of which write key may ring, so that a ban works while the watching devices sleep.

use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_feeds::push::{Body, Gate, InviteMark, MAX_EARLIER_HERALDS, MAX_LISTED, invite_mark};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{PublicKey, Scope};
use folkmoot_protocol::wire::{EPHEMERAL_KIND, Envelope};

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{GATE_AGAIN, GATE_REFRESH, RING_LIFETIME, RIVALS};
use crate::log::fold::Fold;
use crate::log::{invites, rules};

#[derive(Debug, Default)]
pub struct Gates {
    /// The size of the log, and how many keys we held, when `gate` was worked out.
    made_for: Option<[usize; 3]>,
    /// With the request key whose herald is to sign it. Its earlier heralds are added only then.
    gate: Option<(PublicKey, Gate)>,
    /// The version that all watched relays were last sent, and when. `None` once more than that has changed.
    sent: Option<(u64, Duration)>,
    /// Not before this is it sent again to relays that say anew that they are watched.
    again_at: Duration,
}

impl Gates {
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        if !fold.is_settled() {
            return;
        }
        let keyring = &keys.keyring;
        let state =
            [fold.authority.events().len(), keyring.known_epochs(), keyring.request_keys().len()];
        if self.made_for.replace(state) != Some(state) {
            let gate = gate(core, fold, keys);
            let bare =
                |(key, gate): &(PublicKey, Gate)| (*key, Gate { version: 0, ..gate.clone() });
            self.sent.take_if(|_| gate.as_ref().map(bare) != self.gate.as_ref().map(bare));
            self.gate = gate;
        }
        let Some((request_key, gate)) = &self.gate else { return };
        // Someone who lacked our rotation may have sent the old key with a later version, and then gone.
        let is_due = |(version, at)| version != gate.version && core.io.due(at + GATE_REFRESH);
        let relays = if self.sent.is_none_or(is_due) {
            self.sent = Some((gate.version, core.io.now));
            core.net.take_newly_watched();
            core.net.watched()
        } else if core.net.has_newly_watched() && core.io.due(self.again_at) {
            self.again_at = core.io.now + GATE_AGAIN;
            core.net.take_newly_watched()
        } else {
            return;
        };
        if let Some(envelope) = signed(core, fold, keys, *request_key, gate.clone()) {
            core.net.post(Priority::Rotation, envelope, relays, core.io.now + RING_LIFETIME);
        }
    }
}

/// It grows with the log. The winner among rival rotations may leave the frontier where a loser has put it, so their number counts too.
pub fn version(fold: &Fold) -> u64 {
    let authority = &*fold.authority;
    let uncited =
        authority.void_rotations(Scope::Community).filter(|it| !authority.is_cited(it.event.id()));
    let cited = authority.rotation_count(Scope::Community) - uncited.count();
    authority.frontier() << u16::BITS | u64::from(u16::try_from(cited).unwrap_or(u16::MAX))
}

pub fn live_invites(core: &Core, fold: &Fold) -> Vec<InviteMark> {
    let live = invites::live_keys(&fold.authority, core.io.unix_s());
    live.take(MAX_LISTED).map(invite_mark).collect()
}

fn gate(core: &Core, fold: &Fold, keys: &Keys) -> Option<(PublicKey, Gate)> {
    let authority = &*fold.authority;
    let request_key =
        rules::has_powers(authority, core.key()).then(|| authority.request_key())??;
    keys.keyring.request_key(request_key)?;
    let epoch = authority.epoch(Scope::Community)?;
    let rotations = authority.rotations(Scope::Community).rev();
    let previous = rotations.map(|it| (it.event.id(), it.verdict.counts()));
    let previous = previous.filter(|&(id, counts)| counts && id != epoch).map(|it| it.0).next();
    let gate = Gate {
        version: version(fold),
        write_key: keys.keyring.write_key(epoch)?.into(),
        previous: previous.and_then(|it| keys.keyring.write_key(it)).map(Into::into),
        invites: live_invites(core, fold),
        earlier: Vec::new(),
    };
    Some((request_key, gate))
}

fn signed(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    request_key: PublicKey,
    mut gate: Gate,
) -> Option<Envelope> {
    let control = &core.address.control;
    let herald =
        |key| -> Option<SecretKey> { control.herald_secret(keys.keyring.request_key(key)?).ok() };
    let current = herald(request_key)?;
    let undone = fold.authority.undone_renewals().take(RIVALS);
    let renewed = undone.chain(fold.authority.renewals()).map(|(_, renewal)| renewal.key);
    let earlier = renewed.chain(fold.authority.first_request_key()).filter(|&it| it != request_key);
    let earlier = earlier.filter_map(herald).take(MAX_EARLIER_HERALDS);
    gate.earlier = earlier.map(|it| it.write_proof(current.public())).collect();
    let (to, content) = control.signal(Body::Gate(gate));
    Some(Envelope::new(&current, EPHEMERAL_KIND, core.io.unix_s(), &to, &content))
}
