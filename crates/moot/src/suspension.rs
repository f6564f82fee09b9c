//! Ctrl-Z. A process that stopped in the middle of a write would hold up every other on its home.
//!
//! The signal is blocked and left pending, so the kernel itself cancels it at a SIGCONT.

use std::os::fd::AsFd;
use std::{io, thread};

use folkmoot_runtime::between_writes;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};

/// From now on SIGTSTP takes effect once the writes that are under way have ended. Call it before any thread has begun.
pub fn defer() -> io::Result<()> {
    let signal = SigSet::from(Signal::SIGTSTP);
    let pending = SignalFd::with_flags(&signal, SfdFlags::SFD_CLOEXEC)?;
    signal.thread_block()?;
    thread::spawn(move || {
        let watch =
            || poll(&mut [PollFd::new(pending.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE);
        while let Ok(_) | Err(Errno::EINTR) = watch() {
            if let Err(error) =
                between_writes(|| signal.thread_unblock().and(signal.thread_block()))
            {
                return tracing::warn!("cannot suspend: {error}");
            }
        }
    });
    Ok(())
}
