//! Checkpoints, and the provisional folds that begin from them.

mod cases;
mod hostile;
mod random;
mod warrants;

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::Checkpoint;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Draft, Format, Unverified};
use folkmoot_protocol::ids::{EventId, MemberKey};

use crate::cast::*;

/// The fold of a checkpoint that has been through its encoding.
fn begin_from(checkpoint: &Checkpoint) -> Authority {
    let received = Checkpoint::from_bytes(&checkpoint.to_bytes()).unwrap();
    assert_eq!(&received, checkpoint);
    Authority::provisional(&received.checked_before()).unwrap()
}

/// A newcomer who began at `base`. The relays have sent her the whole log, and again for the parents that she then asked for.
fn newcomer(log: &Log, base: EventId) -> Authority {
    let mut fold = begin_from(&log.fold().checkpoint(base).unwrap());
    fold.insert_all(log.events.iter().chain(&log.events).cloned());
    fold
}

/// Changes the date that the last event claims, and so its id.
fn redate(log: &mut Log, at: u64) -> EventId {
    let event = log.events.pop().unwrap();
    let (parents, action) = (event.parents().to_vec(), event.action().clone());
    let draft =
        Draft { community: Some(log.community()), under: event.under(), parents, at, action };
    log.events
        .push(Arc::new(Unverified::new(event.signer(), draft, [0; 64]).unwrap().checked_before()));
    log.last()
}

fn succeed(number: u64, heir: MemberKey, bans: &[MemberKey]) -> Action {
    let (request_key, format) = (Box::default(), Format::Switched);
    Action::Succeed { number, heir, bans: sorted(bans), request_key, format }
}
