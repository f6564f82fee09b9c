//! Vouching for checkpoints: keeping one on offer to newcomers, and objecting to a false one.
//!
//! Each round reads the vouchers' manifests afresh. Only when newcomers have none that serves does a steward make one, in its turn.

mod offers;
mod upload;

use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::{Checkpoint, Manifest, Offer, Warrant};
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::wire::{Place, Received};
use tracing::{debug, warn};

use self::offers::Offers;
use self::upload::Upload;
use super::presence::Presence;
use crate::api::{Answer, Question};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Need, Purpose, Search, SearchId};
use crate::wake::{Change, Part};
use crate::{Event, Outcome, Refusal, Summary, SummaryJob, Task};

#[derive(Debug)]
enum Stage {
    Resting(Duration),
    Reading(SearchId),
    Deciding,
    /// A [`SummaryJob`] is out.
    Summarising {
        is_awaited: bool,
    },
    Summarised(Answer),
    Uploading(Box<Upload>),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Resting(Duration::ZERO)
    }
}

#[derive(Debug, Default)]
pub struct Vouching {
    stage: Stage,
    /// The owner's, if it names us.
    warrant: Option<Warrant>,
    pub offers: Offers,
    /// When we first could vouch in this run.
    began: Option<Duration>,
    /// The log has changed in a way that calls for another round.
    is_stirred: bool,
    /// The relays are being changed, and a checkpoint would not lead to all of them.
    is_moving: bool,
    /// The base of the checkpoint that newcomers were last found to have.
    serving: Option<EventId>,
    /// Since when they have had none.
    lacking_since: Option<Duration>,
    /// When we last asked for a rotation to serve as a base.
    asked_for_base: Option<Duration>,
    /// Those who wait for a checkpoint of ours.
    tasks: Vec<Task>,
}

impl Vouching {
    pub fn ask(&mut self, task: Task) {
        self.tasks.push(task);
        (self.is_stirred, self.asked_for_base) = (true, None);
    }

    pub fn receive(&mut self, core: &Core, envelope: &Received) {
        self.offers.receive(core, envelope);
    }

    /// Says whether the community must rotate, for want of a base.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        presence: &Presence,
        unattended: bool,
    ) -> bool {
        self.take_in_news(core, fold);
        if !fold.is_settled() || fold.authority.is_provisional() {
            return false;
        }
        let Some(warrant) = self.warrant.as_ref().filter(|_| unattended || !self.tasks.is_empty())
        else {
            match std::mem::take(&mut self.stage) {
                Stage::Reading(search) => core.net.cancel(search),
                Stage::Uploading(upload) => upload.abandon(core),
                _ => {}
            }
            self.finish(core, Err("the owner has not named you to vouch for checkpoints"));
            return false;
        };
        match &mut self.stage {
            Stage::Resting(until) => {
                let began = *self.began.get_or_insert(core.io.now);
                let has_stayed = !self.tasks.is_empty() || core.io.due(began + VOUCHER_STAYS);
                if has_stayed && (self.is_stirred || core.io.due(*until)) && presence.is_informed()
                {
                    // Each by himself, so that none can bury another's.
                    let all = Search::new(Purpose::Vouching, vec![core.at(Place::Manifests)]);
                    let each = warrant.vouchers.iter().map(|&it| all.clone().by(vec![it]));
                    let search = all.clone().in_slices(each.collect()).sample(MANIFESTS_CHECKED);
                    (self.stage, self.is_stirred) =
                        (Stage::Reading(core.net.search(search, &core.io)), false);
                    self.offers.forget_manifests();
                }
            }
            Stage::Reading(search) => match core.net.finished(*search) {
                Some(found) if found.meets(Need::Quorum, &core.net) => {
                    self.offers.are_saved = found.holders.len() >= core.net.quorum();
                    self.enter(core, Stage::Deciding);
                }
                Some(_) => self.rest(core, VOUCHING_RETRY),
                None => {}
            },
            Stage::Deciding => return self.decide(core, fold, &warrant.clone(), presence),
            Stage::Summarising { is_awaited } => {
                // A driver may have dropped the job.
                if !*is_awaited && !self.tasks.is_empty() {
                    self.enter(core, Stage::default());
                }
            }
            Stage::Summarised(_) => self.take_answer(core, fold, keys),
            Stage::Uploading(upload) => match upload.poll(core) {
                Some(Ok(Some(base))) => {
                    (self.serving, self.lacking_since) = (Some(base), None);
                    self.finish(core, Ok(base));
                    self.rest(core, VOUCHING_ROUND);
                }
                // With that objection, newcomers may have no checkpoint left.
                Some(Ok(None)) => self.rest(core, VOUCHING_RETRY),
                Some(Err(upload::Refused)) => self.give_up(core, "too few relays took it"),
                None => {}
            },
        }
        false
    }

    fn take_in_news(&mut self, core: &Core, fold: &Fold) {
        let authority = &*fold.authority;
        let is_warrant = |event: &ControlEvent| {
            Warrant::is_in(event) || matches!(event.action(), Action::Succeed { .. })
        };
        if fold.news.revised || fold.news.placed.iter().any(|event| is_warrant(event)) {
            let ours = Warrant::of(authority).filter(|warrant| warrant.names(core.key()));
            if self.warrant != ours {
                // It may rule out the base that we asked for.
                (self.warrant, self.is_stirred, self.asked_for_base) = (ours, true, None);
            }
        }
        let Some(warrant) = &self.warrant else { return };
        let is_moving = fold.list_change.is_some() || !core.net.former().is_empty();
        self.is_stirred |= std::mem::replace(&mut self.is_moving, is_moving) && !is_moving;
        let spoils = |event: &ControlEvent, base| {
            event.parents().iter().any(|&parent| authority.in_past(parent, base))
        };
        self.is_stirred |= fold.news.placed.iter().any(|event| {
            matches!(*event.action(), Action::Demote { target } if warrant.names(target))
                || event.action().removed().iter().any(|&target| warrant.names(target))
                || self.serving.is_some_and(|base| spoils(event, base))
        });
    }

    fn decide(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        warrant: &Warrant,
        presence: &Presence,
    ) -> bool {
        let (authority, is_asked) = (&*fold.authority, !self.tasks.is_empty());
        if let Some(offer) = self.offers.unjudged(core, authority, warrant) {
            self.summarise(core, fold, Question::BearsOut(offer));
            return false;
        }
        let doubts = self.offers.doubts(core, authority, warrant);
        if let Some(manifest) = self.offers.objecting(core, warrant, &doubts.objections) {
            let upload = Upload::begin(core, manifest, &[]);
            self.enter(core, Stage::Uploading(upload.into()));
            return false;
        }
        let next_round = if doubts.awaits_a_base { VOUCHING_RETRY } else { VOUCHING_ROUND };
        let taken = self.offers.taken_by_newcomers(core, warrant);
        let serving = taken.as_ref().filter(|(voucher, offer)| {
            shows_warrant(authority, warrant, *voucher, offer.base)
                && self.offers.serves(authority, offer)
        });
        self.serving = serving.map(|(_, offer)| offer.base);
        let is_vain = !self.offers.would_be_believed(core, warrant)
            || Some(warrant.relays) != fold.relay_list_edit()
            || self.is_moving;
        if is_vain && is_asked {
            self.give_up(core, "another voucher objects to you, or the relays are being changed");
            return false;
        }
        if is_vain || self.serving.is_some() && !is_asked {
            self.lacking_since = None;
            self.rest(core, next_round);
            return false;
        }
        // Or whoever spoils each checkpoint would have us publish without end.
        let is_replacing = taken.is_some() && self.offers.are_saved;
        let is_allowed = |base| shows_warrant(authority, warrant, core.key(), base);
        let rest = self.offers.until_we_may_replace(core, is_allowed).filter(|_| is_replacing);
        let turn = presence.turn_among(core, fold, |key| warrant.names(key)).unwrap_or(0);
        let our_turn = *self.lacking_since.get_or_insert(core.io.now) + VOUCHING_TURN * turn;
        let wait = rest.unwrap_or_default().max(our_turn.saturating_sub(core.io.now));
        if !wait.is_zero() && !is_asked {
            self.rest(core, wait.min(next_round));
            return false;
        }
        let (now, not_before) = (core.io.unix_s(), taken.map_or(0, |(_, offer)| offer.at));
        let base_at = |age: u64| {
            let base = base(authority, now.saturating_sub(age), not_before);
            base.filter(|&base| shows_warrant(authority, warrant, core.key(), base))
        };
        if let Some(base) = BASE_AGES_S.into_iter().find_map(base_at) {
            self.summarise(core, fold, Question::CheckpointAt(base));
            return false;
        }
        let has_asked = self.asked_for_base.is_some_and(|at| core.io.now < at + CHECKPOINT_REST);
        let is_coming =
            base_at(0).is_some() || !authority.pending_removals(Scope::Community).is_empty();
        if has_asked && !is_coming && self.asked_for_base < core.io.now.checked_sub(BASE_WAIT) {
            self.give_up(core, "the log has no change of key that it could begin from");
            return false;
        }
        self.rest(core, Duration::from_secs(YOUNGEST_BASE_S));
        let rotates = !has_asked && !is_coming;
        self.asked_for_base = rotates.then_some(core.io.now).or(self.asked_for_base);
        rotates
    }

    fn summarise(&mut self, core: &mut Core, fold: &Fold, question: Question) {
        let (log, is_awaited) = (fold.authority.clone(), !self.tasks.is_empty());
        core.io.emit(Event::WantsSummary(SummaryJob { log, question, is_awaited }));
        self.stage = Stage::Summarising { is_awaited };
    }

    pub fn take_summary(&mut self, core: &mut Core, summary: Summary) {
        if matches!(self.stage, Stage::Summarising { .. }) {
            self.enter(core, Stage::Summarised(summary.0));
        }
    }

    fn take_answer(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let Stage::Summarised(answer) = std::mem::take(&mut self.stage) else { return };
        let outcome = match answer {
            Answer::Judged(offer, verdict) => verdict.map_err(|it| it.to_string()).map(|is_true| {
                self.offers.note_verdict(core, &offer, is_true);
                Stage::Deciding
            }),
            Answer::Made(made) => (made.map_err(|it| it.to_string()))
                .and_then(|checkpoint| self.offer(core, fold, keys, &checkpoint)),
        };
        match outcome {
            Ok(stage) => self.enter(core, stage),
            Err(why) => self.give_up(core, &why),
        }
    }

    fn offer(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        checkpoint: &Checkpoint,
    ) -> Result<Stage, String> {
        let text_keys = keys.keyring.older_text_keys(&fold.authority, checkpoint, &mut core.io.rng);
        let text_keys = text_keys.map_err(|_| "this device lacks the key of its base")?;
        let (offer, parts) = Offer::new(checkpoint, &text_keys).ok_or("it would be too large")?;
        debug!(base = %offer.base, parts = parts.len(), "publishing a checkpoint");
        self.offers.note_verdict(core, &offer, true);
        let warrant = self.warrant.as_ref().ok_or("the owner no longer names you")?;
        let manifest = Manifest { offer: Some(offer), ..self.offers.next_manifest(core, warrant) };
        Ok(Stage::Uploading(Upload::begin(core, manifest, &parts).into()))
    }

    fn enter(&mut self, core: &mut Core, stage: Stage) {
        self.stage = stage;
        core.io.raise(Change::Progress(Part::Steward));
    }

    fn rest(&mut self, core: &mut Core, time: Duration) {
        self.enter(core, Stage::Resting(core.io.now + time));
    }

    fn give_up(&mut self, core: &mut Core, why: &str) {
        warn!("cannot offer newcomers a checkpoint: {why}");
        self.finish(core, Err(why));
        self.rest(core, VOUCHING_ROUND);
    }

    fn finish(&mut self, core: &mut Core, outcome: Result<EventId, &str>) {
        let result = (outcome.map(|base| Outcome::Saved(vec![base])))
            .map_err(|why| Refusal::Invalid(format!("no checkpoint was made: {why}")));
        for task in self.tasks.drain(..) {
            core.io.emit(Event::Finished { task, result: result.clone() });
        }
    }
}

/// A base from between two Unix seconds, if there is one that leaves the later events room to grow.
fn base(authority: &Authority, until: u64, not_before: u64) -> Option<EventId> {
    authority.checkpoint_base(until).filter(|&base| {
        let tail = authority.frontier().saturating_sub(authority.offset(base).unwrap_or(0));
        let is_late_enough = |event: &ControlEvent| {
            matches!(event.action(), Action::Rotate { .. }) && event.at() >= not_before
        };
        tail <= CHECKPOINT_TAIL / 2 && authority.event(base).is_some_and(|it| is_late_enough(it))
    })
}

/// Whether the past of a base has the owner, the relays and the voucher's term that [`Warrant::allows`] asks of a checkpoint.
fn shows_warrant(log: &Authority, warrant: &Warrant, voucher: MemberKey, base: EventId) -> bool {
    let precedes = |event| log.in_past(event, base);
    let is_appointed = log.terms(voucher).iter().any(|term| precedes(term.grant));
    warrant.succession.into_iter().chain([warrant.relays]).all(precedes)
        && (voucher == warrant.owner || is_appointed)
}
