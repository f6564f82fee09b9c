//! Gives each member an IP address of its own, because relays share their lines and their limits by address.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;

use folkmoot_runtime::driver::WebSockets;
use tokio::net::{TcpSocket, TcpStream, lookup_host};

use crate::plan::MemberNo;

/// Member 0's address. The others count up from it.
const FIRST_MEMBER: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 0);

pub fn of_member(member: MemberNo) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_MEMBER.to_bits() + member)
}

/// Strangers' addresses count up from this one, and end where the members' begin.
const FIRST_STRANGER: Ipv4Addr = Ipv4Addr::new(127, 63, 0, 0);
pub const MOST_STRANGERS: u32 = FIRST_MEMBER.to_bits() - FIRST_STRANGER.to_bits();

pub fn of_stranger(stranger: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_STRANGER.to_bits() + stranger)
}

/// The loopback address from which a front connects on behalf of a client. For a loopback client, it is the client's own.
pub fn standing_for(client: IpAddr) -> Ipv4Addr {
    let [.., b, c, d] = match client {
        IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
        IpAddr::V6(address) => address.octets(),
    };
    Ipv4Addr::new(127, b, c, d)
}

/// The same connector, for connections from `source`.
pub fn sockets_from(sockets: &WebSockets, source: Ipv4Addr) -> WebSockets {
    sockets.with_tcp(move |host, port| {
        Box::pin(async move {
            let addresses: Vec<_> = lookup_host((host, port)).await?.collect();
            match addresses.iter().find(|address| is_loopback(address)) {
                Some(&address) => connect(source, address).await,
                None => TcpStream::connect(&addresses[..]).await,
            }
        })
    })
}

fn is_loopback(address: &SocketAddr) -> bool {
    address.is_ipv4() && address.ip().is_loopback()
}

/// A loopback source reaches only this machine, so a connection to another comes from the machine's own address.
pub async fn connect(source: Ipv4Addr, to: SocketAddr) -> io::Result<TcpStream> {
    if !is_loopback(&to) {
        return TcpStream::connect(to).await;
    }
    let socket = TcpSocket::new_v4()?;
    choose_port_on_connecting(&socket)?;
    socket.bind((source, 0).into())?;
    socket.connect(to).await
}

/// A port that `bind` chooses is lost to every other outgoing connection on the machine, and a large run would take them all.
#[expect(unsafe_code, reason = "neither tokio nor rustix offers this option")]
fn choose_port_on_connecting(socket: &TcpSocket) -> io::Result<()> {
    let on: libc::c_int = 1;
    let (value, length) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the socket is open, and `value` points to `length` bytes that outlive the call.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_IP,
            libc::IP_BIND_ADDRESS_NO_PORT,
            value,
            length,
        )
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
