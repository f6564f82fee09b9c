//! Listening on loopback, and finding out which user of this computer is at the other end of a connection.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use tokio::net::TcpListener;

/// A free IPv4 port may be taken in IPv6, so picking one can take more than one try.
const PORT_TRIES: usize = 8;
/// The kernel's table of sockets is not a snapshot: a reading can skip one while others close.
const TABLE_READINGS: usize = 3;
/// A connection's state in the kernel's table while both ends are open.
const ESTABLISHED: &str = "01";
const ROOT: u32 = 0;

/// Holds the port in both IPv4 and IPv6, since a browser takes a name under `.localhost` to whichever answers.
pub async fn listen(port: u16) -> io::Result<Vec<TcpListener>> {
    for _ in 0..PORT_TRIES {
        let v4 = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
        match TcpListener::bind((Ipv6Addr::LOCALHOST, v4.local_addr()?.port())).await {
            Ok(v6) => return Ok(vec![v4, v6]),
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            // This computer has no IPv6, so nobody else can listen there either.
            Err(_) => return Ok(vec![v4]),
        }
    }
    Err(ErrorKind::AddrInUse.into())
}

/// Whether the connection from `peer` to our `port` was opened by this user, or by root, who can read the key anyway.
pub fn is_own_user(peer: SocketAddr, port: u16) -> io::Result<bool> {
    let (table, ours) = match peer {
        SocketAddr::V4(_) => ("/proc/net/tcp", IpAddr::from(Ipv4Addr::LOCALHOST)),
        SocketAddr::V6(_) => ("/proc/net/tcp6", Ipv6Addr::LOCALHOST.into()),
    };
    for _ in 0..TABLE_READINGS {
        if let Some(user) = owner(&fs::read_to_string(table)?, peer, (ours, port).into()) {
            return Ok(user == ROOT || user == rustix::process::getuid().as_raw());
        }
    }
    Ok(false)
}

/// The user id of the socket at `from` that is connected to `to`, in a table such as `/proc/net/tcp`.
fn owner(table: &str, from: SocketAddr, to: SocketAddr) -> Option<u32> {
    let wanted = [as_listed(from), as_listed(to), ESTABLISHED.into()];
    table.lines().find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [_, local, remote, state, _, _, _, user, ..] if [local, remote, state] == wanted => {
            user.parse().ok()
        }
        _ => None,
    })
}

/// The kernel prints an address as 32-bit words in the machine's own byte order.
fn as_listed(address: SocketAddr) -> String {
    let octets = match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let words =
        octets.as_chunks().0.iter().map(|word| format!("{:08X}", u32::from_ne_bytes(*word)));
    format!("{}:{:04X}", String::from_iter(words), address.port())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_open_socket_with_both_addresses_names_the_user() {
        let [app, browser, other] = ["127.0.0.1:4747", "127.0.0.1:5000", "127.0.0.2:5000"]
            .map(|text| text.parse().unwrap());
        let row = |from, to, state, user| {
            format!("0: {} {} {state} 0:0 00:0 0 {user} 0 1\n", as_listed(from), as_listed(to))
        };
        // The app's own end, and a closed socket, which the kernel lists as root's.
        let table = row(app, other, "01", 1000) + &row(other, app, "06", 0);
        assert_eq!(owner(&table, other, app), None);
        let table = table + &row(browser, app, "01", 1000) + &row(other, app, "01", 1001);
        assert_eq!(
            (owner(&table, browser, app), owner(&table, other, app)),
            (Some(1000), Some(1001))
        );
    }
}
