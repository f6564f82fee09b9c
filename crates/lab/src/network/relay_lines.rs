//! Limits each relay's line outside the relay, for `relay_line_mbit`.
//!
//! A relay finds its line's speed from TCP's acknowledgements, so the queue must be below TCP: a proxy would acknowledge
//! everything at once. The run therefore moves into a network namespace of its own, and has the kernel shape its loopback.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, ensure};

/// Set for the copy of `moot-lab run` that is inside the namespace.
const INSIDE: &str = "MOOT_LAB_HAS_OWN_NETWORK";

/// What the queue before a line holds. A long queue is the harder case, since priorities do not reach into it.
const QUEUE_S: f64 = 2.0;

/// A packet of an ordinary network, with Ethernet's header.
const PACKET_BYTES: u32 = 1514;

/// Starts this program again in a new network namespace. It returns only there.
pub fn enter_own_network() -> anyhow::Result<()> {
    if std::env::var_os(INSIDE).is_none() {
        let error = Command::new("unshare")
            .args(["--map-root-user", "--net"])
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .env(INSIDE, "1")
            .exec();
        return Err(error).context("`relay_line_mbit` needs the program `unshare`");
    }
    let links = configure("ip -o link show up")?;
    ensure!(links.is_empty(), "{INSIDE} is set, but this network is in use");
    // Packets must have their usual size, or their headers would not count as they do on a real line.
    configure("ip link set lo up mtu 1500 gso_max_size 1500 gso_max_segs 1").map(drop)
}

/// Whether [`limit`] can be in force for this process.
pub fn is_in_own_network() -> bool {
    std::env::var_os(INSIDE).is_some()
}

/// Limits what is sent from each of these addresses, headers included. All other traffic passes freely.
pub fn limit(relays: &[SocketAddr], mbit: f64) -> anyhow::Result<()> {
    let queue_bytes = (QUEUE_S * mbit * 1e6 / 8.0) as u64;
    // A smaller burst would lose time to the kernel's timers.
    let burst = 4 * PACKET_BYTES;
    configure("tc qdisc add dev lo root handle 1: htb direct_qlen 100000")?;
    for (class, relay) in (1..).zip(relays) {
        let (host, port) = (relay.ip(), relay.port());
        configure(&format!(
            "tc class add dev lo parent 1: classid 1:{class} htb rate {mbit}mbit \
             burst {burst} cburst {burst} quantum {PACKET_BYTES}"
        ))?;
        configure(&format!("tc qdisc add dev lo parent 1:{class} bfifo limit {queue_bytes}"))?;
        configure(&format!(
            "tc filter add dev lo parent 1: protocol ip prio 1 u32 \
             match ip src {host}/32 match ip sport {port} 0xffff flowid 1:{class}"
        ))?;
    }
    Ok(())
}

/// Runs a command of iproute2, and gives its output.
fn configure(line: &str) -> anyhow::Result<String> {
    let mut words = line.split_whitespace();
    let program = words.next().context("the command is empty")?;
    // These programs are not on an ordinary user's path everywhere.
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let output = Command::new(program).args(words).env("PATH", path).output();
    let output =
        output.with_context(|| format!("`relay_line_mbit` needs `{program}` of iproute2"))?;
    ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}
