//! Refuses a scenario whose numbers make no sense, before anything is started.

use anyhow::{Context, ensure};
use folkmoot_check::{FIGURES, Limit};
use folkmoot_protocol::limits::MAX_RELAYS;

use super::{Channel, Relays, Scenario, Shortage, Step};

/// Each has a place in the plan of every process.
const MOST_ACCOUNTS: u64 = 100_000_000;

fn share(name: &str, value: f64) -> anyhow::Result<()> {
    ensure!((0.0..=1.0).contains(&value), "`{name}` must be from 0 to 1");
    Ok(())
}

fn times(values: impl IntoIterator<Item = Option<f64>>) -> anyhow::Result<()> {
    let sound = values.into_iter().flatten().all(|time| (0.0..1e9).contains(&time));
    ensure!(sound, "a time must not be negative or endless");
    Ok(())
}

impl Scenario {
    pub(super) fn validate(&self) -> anyhow::Result<()> {
        times([Some(self.duration_s), Some(self.settle_s), self.warm_up_s])?;
        ensure!(self.duration_s >= 1.0, "`duration_s` must be at least 1");
        self.validate_population().context("in [population]")?;
        self.validate_history().context("in [history]")?;
        self.validate_network().context("in [network]")?;
        let cap = self.sending.sender_cap_per_s;
        ensure!(cap.is_none_or(|cap| cap > 0.0), "`sender_cap_per_s` must be more than 0");
        for (n, step) in (1..).zip(&self.steps) {
            self.validate_step(step).with_context(|| format!("in step {n}"))?;
        }
        for fault in &self.relay_faults {
            times([Some(fault.from_s), fault.to_s, fault.max_s, fault.every_s])?;
            share("share", fault.share.unwrap_or(0.0))?;
            if let Relays::Numbered(relays) = &fault.relays {
                self.validate_relays(relays)?;
            }
        }
        for insider in &self.insiders {
            times([Some(insider.from_s), insider.to_s])?;
        }
        for strangers in &self.strangers {
            times([Some(strangers.from_s), strangers.to_s])?;
            let most = crate::network::source::MOST_STRANGERS;
            ensure!(strangers.addresses <= most, "strangers can have at most {most} addresses");
        }
        if let Some(Shortage { from_s, to_s }) = self.shortage {
            times([Some(from_s), Some(to_s)])?;
            ensure!(from_s < to_s, "the shortage must end after it begins");
            ensure!(to_s <= self.duration_s, "the shortage must end before the load does");
        }
        self.validate_pass().context("in [pass]")
    }

    fn validate_population(&self) -> anyhow::Result<()> {
        let population = &self.population;
        let (online, relays) = (&population.staff_online, population.relays);
        let staff = u64::from(population.admins) + u64::from(population.moderators);
        ensure!(
            u64::from(population.members) > staff,
            "`members` includes the owner and all staff"
        );
        ensure!(
            online.admins <= population.admins && online.moderators <= population.moderators,
            "more staff are online than there are"
        );
        ensure!(population.channels > 0, "there must be a channel");
        ensure!((1..=MAX_RELAYS).contains(&relays), "`relays` must be from 1 to {MAX_RELAYS}");
        ensure!((1..=relays).contains(&population.quorum()), "`send_quorum` cannot be met");
        share("online_fraction", population.online_fraction.peak())?;
        share("watched_fraction", population.watched_fraction)?;
        share("active_fraction", population.active_fraction)
    }

    fn validate_history(&self) -> anyhow::Result<()> {
        let history = &self.history;
        let others = [self.population.members - 1, history.bans, history.leaves];
        let others: u64 = others.into_iter().map(u64::from).sum();
        ensure!(others < MOST_ACCOUNTS, "the history can have at most {MOST_ACCOUNTS} accounts");
        ensure!(
            u64::from(history.admitted_singly) <= others,
            "`admitted_singly` is more than the {others} who are ever admitted"
        );
        Ok(())
    }

    fn validate_network(&self) -> anyhow::Result<()> {
        let network = &self.network;
        ensure!(network.classes.iter().any(|class| class.share > 0.0), "no class has a share");
        network.classes.iter().try_for_each(|class| share("share", class.share))?;
        let line = network.relay_line_mbit;
        ensure!(line.is_none_or(|mbit| mbit > 0.0), "`relay_line_mbit` must be more than 0");
        network.staff_class.iter().try_for_each(|name| self.validate_class(name))
    }

    fn validate_class(&self, name: &str) -> anyhow::Result<()> {
        let known = self.network.classes.iter().any(|class| class.name == name);
        ensure!(known, "there is no network class named {name}");
        Ok(())
    }

    fn validate_relays(&self, relays: &[usize]) -> anyhow::Result<()> {
        let count = self.population.relays;
        ensure!(relays.iter().all(|&relay| relay < count), "relays go from 0 to {}", count - 1);
        Ok(())
    }

    fn validate_step(&self, step: &Step) -> anyhow::Result<()> {
        times([step.at_s, step.over_s, step.for_s])?;
        share("duplicate_share", step.duplicate_share)?;
        share("then_send", step.then_send)?;
        if let Some(Channel::Numbered(channel)) = step.channel {
            ensure!(channel < self.population.channels, "there is no channel {channel}");
        }
        let what = step.what.as_deref();
        ensure!(what.is_none_or(|what| what == "everything-saved"), "`what` is `everything-saved`");
        step.sides.iter().try_for_each(|side| self.validate_relays(&side.relays))
    }

    fn validate_pass(&self) -> anyhow::Result<()> {
        ensure!(self.pass.promises.0.iter().all(|name| name == "all"), "`promises` is `all`");
        if let Some(overload) = &self.pass.overload {
            times([Some(overload.from_s), Some(overload.to_s)])?;
            ensure!(overload.from_s < overload.to_s, "the overload must end after it begins");
        }
        for (name, bound) in &self.pass.limits {
            ensure!(FIGURES.contains(&name.as_str()), "there is no figure named {name}");
            if let Limit::ByClass(bounds) = bound {
                bounds.keys().try_for_each(|class| self.validate_class(class))?;
            }
        }
        Ok(())
    }
}
