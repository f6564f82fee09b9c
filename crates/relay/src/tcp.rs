//! What the kernel holds for a connection, and what it knows of the path. Only Linux tells.

use std::io::{self, IoSlice, Write};
use std::os::fd::AsFd;
use std::time::Duration;

use mio::net::TcpStream;
use socket2::SockRef;

use crate::limits::{LARGEST_WINDOW_BYTES, WINDOW_BYTES, WINDOW_BYTES_PER_MS};

/// The most that may be written to a connection and not yet acknowledged.
///
/// The kernel enforces it, and says when there is room again. It takes a write while its send buffer is not full, so the
/// window is shared between that buffer and one more write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Window(pub usize);

impl Window {
    pub fn for_round_trip(round_trip: Duration) -> Self {
        let needed = (round_trip.as_millis() as usize).saturating_mul(WINDOW_BYTES_PER_MS);
        Self(needed.clamp(WINDOW_BYTES, LARGEST_WINDOW_BYTES))
    }

    /// Two writes must fit, because a receiver may wait 40 ms before it acknowledges a single one. Each is one message, which
    /// a client checks in one go.
    pub fn write_bytes(self) -> usize {
        self.0.min(LARGEST_WINDOW_BYTES) * 3 / 8
    }

    pub fn apply(self, stream: &TcpStream) -> io::Result<()> {
        // Linux doubles what it is given.
        SockRef::from(stream).set_send_buffer_size((self.0 - self.write_bytes()) / 2)
    }
}

/// A failure leaves the buffer as it was, which changes only how fast the client can send.
pub fn set_receive_buffer(stream: &impl AsFd, bytes: usize) {
    let resized = SockRef::from(stream).set_recv_buffer_size(bytes / 2);
    if let Err(error) = resized.and_then(|()| system::clamp_receive_window(stream, bytes)) {
        tracing::debug!(%error, "cannot resize a receive buffer");
    }
}

/// A handshake fixes the largest window of a connection, and Linux makes that 64 KB if the listener's buffer was set to less. This
/// keeps the buffer, but has the kernel forget that it was set. So set it again on each connection, or it will grow by itself.
pub fn allow_large_windows(listener: &impl AsFd) {
    if let Err(error) = system::unlock_buffers(listener) {
        tracing::debug!(%error, "no client can send more than 64 KB in a round trip");
    }
}

/// Writes so that the kernel does not add to an earlier write, which it would do even when the send buffer is full.
#[derive(Debug)]
pub struct Sender<'a>(pub &'a TcpStream);

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        SockRef::from(self.0).send_with_flags(bytes, system::SEND_FLAGS)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        SockRef::from(self.0).send_vectored_with_flags(slices, system::SEND_FLAGS)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Progress {
    pub acknowledged_bytes: u64,
    /// 0 if the reader has no room, so that whatever waits is not in the network.
    pub packets_in_flight: u32,
    /// All that have been sent, and those of them that repeated another. Both counts wrap.
    pub packets: u32,
    pub repeats: u32,
    /// A queue on this machine has dropped a packet, or one further on has marked it. Neither leads to a repeat.
    pub is_backing_off: bool,
    pub least_round_trip: Duration,
    pub smoothed_round_trip: Duration,
}

/// The kernel's memory for a socket's two queues, with its own overhead.
#[derive(Debug, Clone, Copy, Default)]
pub struct Buffered {
    pub received: usize,
    pub sent: usize,
}

pub use system::{buffered, progress};

#[cfg(target_os = "linux")]
mod system {
    use nix::sys::socket::{getsockopt, setsockopt};
    use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};

    use super::{AsFd, Buffered, Duration, Progress, TcpStream, io};

    pub const SEND_FLAGS: i32 = libc::MSG_EOR | libc::MSG_NOSIGNAL;

    /// From linux/tcp.h.
    const TCP_CA_CWR: u8 = 2;

    /// The start of `struct tcp_info` in linux/tcp.h, as it has been since Linux 4.6. The whole grows with each kernel.
    #[repr(C)]
    #[derive(Debug, Clone, Copy)]
    pub struct TcpInfoStart {
        _state: u8,
        ca_state: u8,
        _before_unacked: [u8; 22],
        unacked: u32,
        _before_rtt: [u32; 10],
        rtt: u32,
        _before_total_retrans: [u32; 7],
        total_retrans: u32,
        _before_bytes_acked: [u32; 4],
        bytes_acked: u64,
        _before_min_rtt: [u32; 5],
        min_rtt: u32,
        _data_segs_in: u32,
        data_segs_out: u32,
    }

    /// The start of the array that `SK_MEMINFO_*` in linux/sock_diag.h index.
    #[repr(C)]
    #[derive(Debug, Clone, Copy)]
    pub struct MemInfoStart {
        rmem_alloc: u32,
        _before_wmem_queued: [u32; 4],
        wmem_queued: u32,
    }

    // These macros are how nix lets a program use an option that it does not list.
    sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, TcpInfoStart);
    sockopt_impl!(MemInfo, GetOnly, libc::SOL_SOCKET, libc::SO_MEMINFO, MemInfoStart);
    sockopt_impl!(WindowClamp, SetOnly, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, usize);

    sockopt_impl!(BufferLocks, SetOnly, libc::SOL_SOCKET, libc::SO_BUF_LOCK, usize);

    /// Since Linux 5.15.
    pub fn unlock_buffers(socket: &impl AsFd) -> io::Result<()> {
        Ok(setsockopt(socket, BufferLocks, &0)?)
    }

    /// Older kernels keep the limit on the window that they chose at the handshake, whatever becomes of the buffer.
    pub fn clamp_receive_window(stream: &impl AsFd, bytes: usize) -> io::Result<()> {
        Ok(setsockopt(stream, WindowClamp, &bytes)?)
    }

    /// `None` if the connection has failed, which reading or writing it reports.
    pub fn progress(stream: &TcpStream) -> Option<Progress> {
        let info = getsockopt(stream, TcpInfo).ok().filter(|info| info.min_rtt != u32::MAX)?;
        Some(Progress {
            acknowledged_bytes: info.bytes_acked,
            packets_in_flight: info.unacked,
            packets: info.data_segs_out,
            repeats: info.total_retrans,
            is_backing_off: info.ca_state == TCP_CA_CWR,
            least_round_trip: Duration::from_micros(info.min_rtt.into()),
            smoothed_round_trip: Duration::from_micros(info.rtt.into()),
        })
    }

    pub fn buffered(stream: &TcpStream) -> Buffered {
        getsockopt(stream, MemInfo).map_or(Buffered::default(), |info| Buffered {
            received: info.rmem_alloc as usize,
            sent: info.wmem_queued as usize,
        })
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::{AsFd, Buffered, Progress, TcpStream, io};

    pub const SEND_FLAGS: i32 = 0;

    pub fn unlock_buffers(_: &impl AsFd) -> io::Result<()> {
        Ok(())
    }

    pub fn clamp_receive_window(_: &impl AsFd, _: usize) -> io::Result<()> {
        Ok(())
    }

    pub fn progress(_: &TcpStream) -> Option<Progress> {
        None
    }

    pub fn buffered(_: &TcpStream) -> Buffered {
        Buffered::default()
    }
}
