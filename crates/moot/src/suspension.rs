//! Ctrl-Z. A process that stopped while it owned a home would hold up every other command on it.
//!
//! The signal is blocked and left pending, so the kernel itself cancels it at a SIGCONT.

use std::os::fd::AsFd;
use std::{io, thread};

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};

use crate::owner::without_the_home;

/// From now on SIGTSTP takes effect once the home has been given up. Call it before any thread has begun.
pub fn defer() -> io::Result<()> {
    let signal = SigSet::from(Signal::SIGTSTP);
    let pending = SignalFd::with_flags(&signal, SfdFlags::SFD_CLOEXEC)?;
    signal.thread_block()?;
    thread::spawn(move || {
        let watch =
            || poll(&mut [PollFd::new(pending.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE);
        while let Ok(_) | Err(Errno::EINTR) = watch() {
            if let Err(error) =
                without_the_home(|| signal.thread_unblock().and(signal.thread_block()))
            {
                return tracing::warn!("cannot suspend: {error}");
            }
        }
    });
    Ok(())
}
