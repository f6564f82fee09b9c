//! Which relay program a run uses, and how it comes to hold the history.

use std::ffi::OsString;
use std::fs::File;
use std::future::poll_fn;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use folkmoot_client::{Frame, RelayInfo};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{FromRelay, Payload, Place};
use folkmoot_runtime::driver::{Connector, Transport, WebSockets};

use super::{RelayProcess, process};
use crate::scenario::RelayLimits;

/// Events that are published to a relay before its answers are awaited.
const IN_FLIGHT: usize = 64;
const ANSWER_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Default, clap::Args)]
pub struct RelayProgram {
    /// Run this instead of `moot relay`, with {host}, {port} and {data} filled in
    #[arg(long, value_name = "COMMAND")]
    pub relay_command: Option<String>,
    /// Threads for each `moot relay`
    #[arg(long, value_name = "N", conflicts_with = "relay_command")]
    pub relay_threads: Option<NonZeroUsize>,
}

impl RelayProgram {
    pub fn to_args(&self) -> Vec<String> {
        let command = self.relay_command.iter().map(|command| format!("--relay-command={command}"));
        command.chain(self.relay_threads.map(|n| format!("--relay-threads={n}"))).collect()
    }

    /// `options` are further ones for `moot relay`.
    pub async fn process(
        &self,
        limits: &RelayLimits,
        listen: SocketAddr,
        data: PathBuf,
        options: Vec<String>,
    ) -> anyhow::Result<RelayProcess> {
        if let Some(command) = &self.relay_command {
            let command = command
                .replace("{host}", &listen.ip().to_string())
                .replace("{port}", &listen.port().to_string())
                .replace("{data}", &data.to_string_lossy());
            let args = vec!["-c".into(), format!("exec {command}").into()];
            return Ok(RelayProcess::new("sh".into(), args, listen, data));
        }
        let flags = limit_flags(limits).into_iter().chain([
            // A relay on another machine would take a machine's members for one client, so the workers enforce this.
            ("connections-per-client", Some(0.0)),
            ("threads", self.relay_threads.map(|threads| threads.get() as f64)),
        ]);
        let mut args: Vec<OsString> =
            vec!["relay".into(), "--open".into(), format!("--listen={listen}").into()];
        // A lying front replays whatever its relay holds.
        args.extend(["--allow-mirror=127.0.0.1".into(), "--data".into(), data.clone().into()]);
        args.push(format!("--notes={}.notes", data.display()).into());
        args.extend(flags.filter_map(|(name, n)| Some(format!("--{name}={}", n?).into())));
        args.extend(options.into_iter().map(OsString::from));
        Ok(RelayProcess::new(moot().await?.into(), args, listen, data))
    }

    /// The lab cannot configure another relay program, so a limit that the scenario sets on purpose is not run.
    /// One that only repeats our relay's default asks for an ordinary relay, just as leaving it out would.
    pub fn unapplied(&self, limits: &RelayLimits) -> Vec<String> {
        let defaults = folkmoot_relay::Limits::DEFAULT;
        let ordinary = limit_flags(&RelayLimits {
            max_event_bytes: Some(defaults.max_event_bytes as u64),
            max_results_per_query: Some(defaults.max_results_per_query as u64),
            max_subscriptions: Some(defaults.max_subscriptions as u64),
            burst_events: Some(defaults.burst_events.into()),
            ..RelayLimits::default()
        });
        limit_flags(limits)
            .into_iter()
            .filter(|flag| self.relay_command.is_some() && !ordinary.contains(flag))
            .filter_map(|(name, value)| {
                Some(format!(
                    "the limit {name}={}, which the lab cannot set on another relay program",
                    value?
                ))
            })
            .collect()
    }

    /// Has a copy of the history pass for the store that has served all along, and not for a restored one.
    pub fn vouch_for(&self, data: &Path) -> anyhow::Result<()> {
        if self.relay_command.is_none() {
            folkmoot_relay::vouch_for(data, 0)?;
        }
        Ok(())
    }

    /// Makes a data folder that holds these events.
    pub async fn seed(&self, events: &Path, data: &Path) -> anyhow::Result<()> {
        if self.relay_command.is_none() {
            let mut import = process::command(moot().await?);
            import.args(["relay", "import", "--data"]).arg(data);
            let status = import.stdin(File::open(events)?).stdout(Stdio::null()).status().await?;
            ensure!(status.success(), "the relay could not import the history");
            return Ok(());
        }
        let relay =
            self.process(&RelayLimits::default(), private_address(), data.into(), vec![]).await?;
        relay.start().await?;
        publish(events, &relay.url()).await?;
        relay.kill().await;
        Ok(())
    }
}

/// The flags of `moot relay` that set a scenario's limits. Rates are not limited unless the scenario says so.
fn limit_flags(limits: &RelayLimits) -> [(&'static str, Option<f64>); 7] {
    let whole = |limit: Option<u64>| limit.map(|limit| limit as f64);
    [
        ("max-event-bytes", whole(limits.max_event_bytes)),
        ("max-results-per-query", whole(limits.max_results_per_query)),
        ("max-subscriptions", whole(limits.max_subscriptions)),
        ("events-per-connection-s", limits.events_per_connection_s.or(Some(0.0))),
        ("burst-events", whole(limits.burst_events)),
        ("idle-close-s", limits.idle_close_s),
        ("egress-mbit", limits.egress_mbit),
    ]
}

/// A loopback address of its own, so that no other run or outgoing connection takes the port while a relay is down.
pub fn private_address() -> SocketAddr {
    let [a, b, c, high, low, ..] =
        std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ()).to_le_bytes();
    let port = 20_000 + u16::from_le_bytes([low, high]) % 10_000;
    (Ipv4Addr::new(127, 1 + a % 254, b, 1 + c % 254), port).into()
}

/// The `moot` beside this program. In a source tree, it is built if it is not there yet.
pub async fn moot() -> anyhow::Result<PathBuf> {
    let moot = std::env::current_exe()?.with_file_name("moot");
    if !moot.exists() {
        let profile = moot.parent().and_then(Path::file_name).filter(|&name| name != "debug");
        let mut build = process::command("cargo");
        build.args(["build", "--bin", "moot", "--profile"]).arg(profile.unwrap_or("dev".as_ref()));
        let built = build.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).status().await;
        ensure!(
            built.is_ok() && moot.exists(),
            "{} is missing, and cannot be built",
            moot.display()
        );
    }
    Ok(moot)
}

/// Publishes a file of events, one a line, to a running relay.
pub async fn publish(events: &Path, url: &str) -> anyhow::Result<()> {
    let lines = BufReader::new(File::open(events)?).lines();
    publish_all(url, |_| lines).await
}

/// Leaves the owner's word that a running relay has been given the log. Its store is younger than the history, so members
/// would take it for one that has lost its data.
pub async fn vouch_as_owner(owner: &SecretKey, address: &Address, url: &str) -> anyhow::Result<()> {
    let owner = address.member_key(owner);
    let publisher = Publisher {
        control: &address.control,
        key: &owner,
        date: crate::time::unix_micros() as u64 / 1_000_000,
    };
    let voucher = |store: folkmoot_feeds::StoreId| {
        let (word, place) = (Payload::Delivery(Vec::new()), Place::Refilled(store.0));
        Ok(publisher.payload(&word, &[place], &mut rand::rng()).json().to_owned())
    };
    publish_all(url, |info| info.features.store.map(|it| voucher(it.id)).into_iter()).await
}

async fn publish_all<I: Iterator<Item = std::io::Result<String>>>(
    url: &str,
    events: impl FnOnce(RelayInfo) -> I,
) -> anyhow::Result<()> {
    let connecting = WebSockets::default().connect(url).await;
    let (mut relay, info) = connecting.with_context(|| format!("cannot reach {url}"))?;
    let (mut lines, mut unanswered) = (events(info), 0);
    loop {
        for event in lines.by_ref().take(IN_FLIGHT - unanswered) {
            relay.send(Frame::Text(format!("[\"EVENT\",{}]", event?).into()))?;
            unanswered += 1;
        }
        if unanswered == 0 {
            return Ok(());
        }
        poll_fn(|cx| relay.poll_flush(cx)).await?;
        let frame = tokio::time::timeout(ANSWER_PATIENCE, poll_fn(|cx| relay.poll_frame(cx))).await;
        let frame = frame.with_context(|| format!("{url} stopped answering"))??;
        match frame.text().and_then(FromRelay::parse) {
            Some(FromRelay::Ok { accepted: false, reason, .. })
                if !reason.starts_with("duplicate") =>
            {
                bail!("{url} refused part of the history: {reason}");
            }
            Some(FromRelay::Ok { .. }) => unanswered -= 1,
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn another_relay_program_misses_only_the_limits_that_a_scenario_sets_on_purpose() {
        let village = Scenario::parse(include_str!("../../../../scenarios/village.toml")).unwrap();
        let other = RelayProgram { relay_command: Some("other".into()), relay_threads: None };
        assert_eq!(other.unapplied(&village.relay_limits), [""; 0]);

        let strict = RelayLimits { max_subscriptions: Some(10), ..village.relay_limits };
        assert_eq!(
            other.unapplied(&strict),
            ["the limit max-subscriptions=10, which the lab cannot set on another relay program"]
        );
        assert_eq!(RelayProgram::default().unapplied(&strict), [""; 0]);
    }
}
