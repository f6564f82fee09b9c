//! Answering a junior's resignation with a demotion.

use std::time::Duration;

use folkmoot_protocol::control::Permissions;
use folkmoot_protocol::ids::{MemberKey, Scope};
use tracing::warn;

use super::Tools;
use super::presence::Presence;
use crate::core::Core;
use crate::limits::TURN;
use crate::log::fold::Fold;
use crate::signing::{Reread, steps};

/// The one that is being answered.
#[derive(Debug, Default)]
pub struct Resignations(Option<Resignation>);

#[derive(Debug)]
struct Resignation {
    holder: MemberKey,
    seen: Duration,
    reread: Option<Reread>,
}

impl Resignations {
    pub fn is_busy(&self) -> bool {
        self.0.as_ref().is_some_and(|resignation| resignation.reread.is_some())
    }

    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        tools: &mut Tools<'_>,
        presence: &Presence,
    ) {
        let mut pending = fold.authority.pending_resignations().into_iter();
        let junior = pending.find(|&holder| core.is_junior(fold, holder));
        self.0.take_if(|resignation| Some(resignation.holder) != junior);
        let Some(holder) = junior else { return };
        let Resignation { seen, reread, .. } =
            self.0.get_or_insert(Resignation { holder, seen: core.io.now, reread: None });
        let turn = presence.turn(core, fold, Scope::Community, Permissions::DEMOTE);
        if !turn.is_some_and(|turn| core.io.due(*seen + TURN * turn)) {
            return;
        }
        core.net.attend(&core.io);
        let permit = reread.get_or_insert_with(|| Reread::begin(core)).permit(core);
        let Some(permit) = permit.filter(|_| tools.ready) else { return };
        let actions = steps::unasked_demotion(&fold.authority, core.key(), holder);
        if let Err(refusal) = tools.pen.sign_all(core, fold, actions, Some(&permit)) {
            warn!(%holder, %refusal, "cannot complete a resignation");
        }
    }
}
