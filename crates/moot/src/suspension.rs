//! Ctrl-Z. A process that stopped in the middle of a write would hold up every other on its home.

use std::io;

use folkmoot_runtime::between_writes;
use futures_util::FutureExt;
use rustix::process::{Signal, getpid, kill_process};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::block_in_place;

/// From now on SIGTSTP takes effect once the writes that are under way have ended.
pub fn defer() -> io::Result<()> {
    // No shell could resume a session's own group, so the kernel ignores the signal there. `rustix::process::getsid` is
    // unsound in a container whose session began outside it.
    let status = std::fs::read_to_string("/proc/self/status")?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
    if field("NSsid:") == field("NSpgid:") {
        return Ok(());
    }
    let listen = |kind: Signal| signal(SignalKind::from_raw(kind.as_raw()));
    let (mut suspensions, mut resumptions) = (listen(Signal::TSTP)?, listen(Signal::CONT)?);
    tokio::spawn(async move {
        loop {
            tokio::select! {
                biased;
                Some(()) = resumptions.recv() => continue,
                Some(()) = suspensions.recv() => {}
                else => return,
            }
            let stop = || match resumptions.recv().now_or_never() {
                Some(_) => Ok(()),
                None => kill_process(getpid(), Signal::STOP),
            };
            if let Err(error) = block_in_place(|| between_writes(stop)) {
                tracing::warn!("cannot suspend: {error}");
            }
        }
    });
    Ok(())
}
