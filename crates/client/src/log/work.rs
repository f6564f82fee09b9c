//! The costly work whose result depends only on its input: opening envelopes, checking signatures and folding.
//!
//! A member's client does all of it itself. A load test runs thousands in one process, and gives them a [`Work`] that does each piece once.

use std::fmt::Debug;
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{ControlEvent, Unverified};
use folkmoot_protocol::message::Message;
use folkmoot_protocol::wire::NostrId;

use super::payload::DecodedPayload;
use super::{ReceivedPayload, Step, packs};

/// Gives nothing for what does not open, or is forged.
pub type Open<'a, T> = &'a dyn Fn() -> Option<Arc<T>>;

pub trait Work: Debug + Send + Sync {
    /// The same, for a second fold.
    fn another(&self) -> Box<dyn Work> {
        Box::new(Alone)
    }

    fn payload(&self, _id: NostrId, open: Open<'_, DecodedPayload>) -> Option<Arc<DecodedPayload>> {
        open()
    }

    fn message(&self, _id: NostrId, open: Open<'_, Message>) -> Option<Arc<Message>> {
        open()
    }

    fn event(
        &self,
        _event: &Unverified,
        check: Open<'_, ControlEvent>,
    ) -> Option<Arc<ControlEvent>> {
        check()
    }

    fn fold(
        &mut self,
        authority: &mut Arc<Authority>,
        received: &ReceivedPayload,
        _is_settled: bool,
    ) -> Arc<Step> {
        Arc::new(super::fold(authority, &received.payload, &Alone))
    }

    /// Comes after each run of folds.
    fn finish_folds(&mut self, _authority: &mut Arc<Authority>) -> Option<Step> {
        None
    }

    /// Replaces each of these packs with its checked events.
    fn check_packs(&self, authority: &Authority, unchecked: Vec<&mut ReceivedPayload>) {
        packs::check(authority, unchecked.into_iter().map(|pack| &mut pack.payload));
    }
}

#[derive(Debug)]
pub struct Alone;

impl Work for Alone {}
