//! Trying a relay before a community comes to depend on it.
//!
//! The list of relays can be changed only through a majority of those on it, so a mistyped or unfit one is much
//! easier to keep off the list than to take off. Passing proves nothing about how a relay will behave later.

pub(crate) mod line;
mod trial;

use std::fmt;

use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::invite::check_relays;
use folkmoot_session::status::clock_advice;
use futures_util::future::{join, join_all};

use self::trial::Trial;
use crate::driver::{Clock, SystemClock};
use crate::host::timeout;
use crate::limits::{RELAY_CHECK_AGE_SLACK_S, RELAY_CHECK_OF_LISTED};
use crate::{Community, Error, Home, Result};

/// What is wrong with a relay. Each reads as the end of a sentence that starts with the relay's address.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RelayFault {
    #[error("cannot be reached: {0}")]
    Unreachable(String),
    #[error("has a certificate that cannot be trusted: {0}")]
    Certificate(String),
    #[error("refused a test message: {0}{advice}", advice = clock_advice(.0))]
    RefusesWrites(String),
    #[error("does not take messages of {kilobytes} KB, which a community needs: {reason}")]
    SizeLimit { kilobytes: usize, reason: String },
    #[error("accepted test messages, but did not give them back: {0}")]
    DoesNotServe(String),
    #[error("does not grant the {count} subscriptions that a member needs: {reason}")]
    SubscriptionLimit { count: usize, reason: String },
    #[error("does not answer requests as fast as a member makes them: {0}")]
    RequestLimit(String),
    #[error("does not pass new events of kind {kind} on to subscribers: {reason}{}", clock_advice(.reason))]
    DoesNotForward { kind: u16, reason: String },
    #[error("would not take this community's history, which goes back {days} days: {reason}")]
    AgeLimit { days: u64, reason: String },
    #[error("is the same relay as {0}, and one copy of a message would count as two")]
    SameAs(String),
}

/// The relays that failed the check, by their addresses.
#[derive(Debug, Clone)]
pub struct UnfitRelays(pub Vec<(String, RelayFault)>);

impl fmt::Display for UnfitRelays {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "nothing was changed. Correct these relays, or leave them out:")?;
        self.0.iter().try_for_each(|(url, fault)| write!(f, "\n  {url} {fault}"))
    }
}

impl Home {
    /// Tries each of `relays` that is not among `in_use`, all at once, with what a member will ask of it. None of them may be
    /// another of `relays` under a second address. Fails with [`Error::UnfitRelays`], which says what is wrong with each.
    pub async fn check_relays(&self, relays: &[String], in_use: &[String]) -> Result<()> {
        self.check(relays, in_use, None, None).await
    }

    /// The same before a change to `relays`. Unless it is made `anyway`, most of the new ones must take messages as old as any
    /// that the present relays keep, since a copy keeps its date.
    pub async fn check_move(
        &self,
        community: &Community,
        relays: &[String],
        anyway: bool,
    ) -> Result<()> {
        let (view, status) = (community.latest_view().await?, community.status().await?);
        let genesis = view.authority().event(view.authority().community().genesis());
        let in_reach = status.relays.iter().filter(|relay| relay.connected);
        let longest_s = in_reach.map(|relay| relay.retention_s.unwrap_or(u64::MAX)).max();
        let now_ms = SystemClock::default().now().unix_ms;
        let now_s = now_ms.saturating_add_signed(community.clock_correction_ms().await?) / 1000;
        let kept_from = now_s
            .saturating_add(RELAY_CHECK_AGE_SLACK_S)
            .saturating_sub(longest_s.unwrap_or(u64::MAX));
        let oldest = genesis.map(|genesis| genesis.at().max(kept_from)).filter(|_| !anyway);
        let owner = community.address().await?.member_key(self.identity().key());
        self.check(relays, &view.relays(), oldest, Some(&owner)).await
    }

    async fn check(
        &self,
        relays: &[String],
        in_use: &[String],
        founded: Option<u64>,
        owner: Option<&SecretKey>,
    ) -> Result<()> {
        check_relays(relays)?;
        let (kept, new): (Vec<_>, Vec<_>) = relays.iter().partition(|url| in_use.contains(url));
        if new.is_empty() {
            return Ok(());
        }
        let sockets = self.sockets();
        let begin = async |url: &&String| Trial::begin(&sockets, url, owner).await;
        // Those that stay are only told apart from the new ones. It may be because they are down that others are added.
        let mark = async |url| timeout(RELAY_CHECK_OF_LISTED, begin(url)).await.ok()?.ok();
        let attempt = async |url| match begin(url).await {
            Ok(mut trial) => (trial.run(founded).await.err(), Some(trial)),
            Err(fault) => (Some(fault), None),
        };
        let (kept, tried) =
            join(join_all(kept.iter().map(mark)), join_all(new.iter().map(attempt))).await;
        let (mut faults, tried): (Vec<_>, Vec<_>) = tried.into_iter().unzip();
        excuse_a_forgetful_minority(&mut faults);

        let mut trials = Vec::from_iter(kept.into_iter().chain(tried).flatten());
        if faults.iter().all(Option::is_none) {
            let twins = trial::twins(&mut trials).await;
            faults =
                new.iter().map(|&url| twins.get(url).cloned().map(RelayFault::SameAs)).collect();
        }
        join_all(trials.into_iter().map(Trial::end)).await;
        let unfit =
            new.into_iter().zip(faults).filter_map(|(url, fault)| Some((url.clone(), fault?)));
        let unfit = Vec::from_iter(unfit);
        if unfit.is_empty() { Ok(()) } else { Err(Error::UnfitRelays(UnfitRelays(unfit))) }
    }
}

/// A move needs only most of the new relays to take the history.
fn excuse_a_forgetful_minority(faults: &mut [Option<RelayFault>]) {
    let is_of_age = |fault: &RelayFault| matches!(fault, RelayFault::AgeLimit { .. });
    if 2 * faults.iter().flatten().filter(|fault| is_of_age(fault)).count() < faults.len() {
        faults.iter_mut().for_each(|fault| _ = fault.take_if(|fault| is_of_age(fault)));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use folkmoot_relay::{Config, Relay};

    use super::*;
    use crate::Identity;

    #[tokio::test]
    async fn most_new_relays_must_take_messages_as_old_as_the_community() {
        const DAY_S: u64 = 86_400;
        let folder = tempfile::tempdir().unwrap();
        let relays = [("a", Some(1_095)), ("b", None), ("c", None)].map(|(name, days)| {
            let mut config = Config::new(folder.path().join(name));
            config.limits.retention = days.map(|days| Duration::from_secs(days * DAY_S));
            Relay::start(config).unwrap()
        });
        let urls = relays.each_ref().map(Relay::url);
        let home =
            Home::create(folder.path().join("home"), "Ana", Identity::generate(), None).unwrap();
        let ago = |days| Some(SystemClock::default().now().unix_ms / 1000 - days * DAY_S - 60);

        let error = home.check(&urls[..2], &[], ago(1_100), None).await.unwrap_err().to_string();
        assert!(error.contains("goes back 1100 days") && error.contains("older than"), "{error}");
        home.check(&urls[..2], &[], ago(1_000), None).await.unwrap();
        home.check(&urls, &[], ago(1_100), None).await.unwrap();
    }
}
