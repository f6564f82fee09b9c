//! The checkpoints that the history's vouchers have published.

use anyhow::Context;
use folkmoot_protocol::checkpoint::{Checkpoint, Manifest, Offer, Part};

use super::builder::{BuiltHistory, Dated};
use super::schedule::Schedule;
use crate::insider::forged;
use crate::plan::{MemberNo, OWNER, Origin, Plan, Standing};
use crate::scenario::Checkpoints;

/// A voucher takes a base that is a day old, and keeps it for about a week. This is the middle of that.
const BASE_AGE_S: u64 = 4 * 24 * 3600;

/// How many of the members who talk a liar leaves out.
const HIDDEN_MEMBERS: usize = 20;

#[derive(Debug, Default)]
pub struct Offers {
    pub manifests: Vec<Dated<Manifest>>,
    pub parts: Vec<Dated<Part>>,
}

/// The number of the period whose rotation is the base. In a short history, that is half-way through.
pub fn base_period(schedule: &Schedule) -> usize {
    let periods = &schedule.periods;
    let end = periods.last().map_or(0, |last| last.rotated_at);
    periods.partition_point(|it| it.rotated_at + BASE_AGE_S <= end).max(periods.len() / 2)
}

/// The voucher who lies, if the scenario has one. He is an admin for that alone, and never comes online.
pub fn liar(plan: &Plan) -> anyhow::Result<Option<MemberNo>> {
    if !matches!(plan.scenario.history.checkpoints(), Checkpoints::Lying | Checkpoints::Removed) {
        return Ok(None);
    }
    let is_fit = |it: &crate::plan::Member| {
        it.standing == Standing::Member && !it.runs && matches!(it.origin, Origin::Offline { .. })
    };
    let liar =
        plan.members.iter().rposition(is_fit).context("no offline member can be the liar")?;
    Ok(Some(liar as MemberNo))
}

/// The liar's base is the newer, so a newcomer who believes him at all takes his offer.
pub fn make(plan: &Plan, built: &BuiltHistory, base: usize) -> anyhow::Result<Offers> {
    let (mut offers, kind) = (Offers::default(), plan.scenario.history.checkpoints());
    if kind == Checkpoints::Off {
        return Ok(offers);
    }
    let admin = plan.members.iter().position(|it| it.standing == Standing::Admin);
    let checkpoint = |period: usize| {
        let epoch = built.epochs.get(period).context("checkpoints need more epochs")?;
        anyhow::Ok(built.authority.checkpoint(epoch.id)?)
    };
    offers.add(plan, built, admin.map_or(OWNER, |it| it as MemberNo), &checkpoint(base)?)?;
    if kind == Checkpoints::Absent {
        offers.parts.pop();
    }
    if let Some(liar) = liar(plan)? {
        let talkers = plan.members.iter().zip(&built.accounts);
        let talkers = talkers.filter(|(it, _)| it.active && it.standing == Standing::Member);
        let hidden = Vec::from_iter(talkers.map(|(_, it)| it.0.public()).take(HIDDEN_MEMBERS));
        let lie = forged(&checkpoint(base + 1)?, &hidden).context("there is nobody to hide")?;
        offers.add(plan, built, liar, &lie)?;
    }
    Ok(offers)
}

impl Offers {
    fn add(
        &mut self,
        plan: &Plan,
        built: &BuiltHistory,
        by: MemberNo,
        checkpoint: &Checkpoint,
    ) -> anyhow::Result<()> {
        let rng = &mut plan.seed().rng("offers", by.into());
        let text_keys = built.keyring.older_text_keys(&built.authority, checkpoint, rng)?;
        let (offer, parts) = Offer::new(checkpoint, &text_keys).context("it is too large")?;
        let date = built.epochs.last().map_or(offer.at, |last| last.at);
        let voucher = built.accounts[by as usize].0.public();
        let manifest = Manifest { voucher, number: date, offer: Some(offer), objections: vec![] };
        self.manifests.push((manifest, by, date));
        self.parts.extend(parts.into_iter().map(|part| (part, by, date)));
        Ok(())
    }
}
