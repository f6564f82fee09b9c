//! One process owns a home, and runs every command that is given on it.
//!
//! Each `moot` is a *guest*. It unlocks the identity, and takes the home's lock if that is free. Then it gives its command line to
//! the owner, which may be itself, and does the command's input and output. So a command takes the same path wherever it runs.
//!
//! | Stage | What it does |
//! | --- | --- |
//! | `guest` | finds the owner, and decides what to do when it goes |
//! | `invocation` | makes the command line mean the same in the owner |
//! | `wire` | what the two say |
//! | `host` | runs each guest's command on a thread, and gives the home up |
//! | `caller` | how a command reaches its guest |
//! | `terminal` | the guest's real streams |
//! | `pipes` | the pipes and devices that a command names, which only the guest opens |

pub mod caller;
mod guest;
mod host;
mod invocation;
mod pipes;
mod terminal;
mod wire;

use std::path::Path;

use anyhow::Result;
use tokio::sync::watch;

use self::guest::Guest;
pub use self::host::without_the_home;
pub use self::terminal::end;
pub use self::wire::{Credentials, Ending, Life};
use crate::cli::Options;

/// Has this process's command run by the owner of its home, and gives the exit code.
pub async fn run(options: &Options, life: Life) -> u8 {
    let ending = match introduce(options, life) {
        Ok(guest) => guest.run().await,
        Err(error) => options.ending(&Err(error)),
    };
    let code = end(&ending);
    host::leave().await;
    code
}

fn introduce(options: &Options, life: Life) -> Result<Guest<'_>> {
    let credentials = match life {
        Life::App => Credentials::Passphrase(crate::app::passphrase(options)?),
        Life::Short | Life::Resident => Credentials::Key(options.open_home()?.identity().nsec()),
    };
    let (interrupt, is_interrupted) = watch::channel(false);
    // A short command dies of the signal, and what it has queued goes on.
    if life != Life::Short {
        let interrupted = crate::interrupted()?;
        tokio::spawn(async move {
            interrupted.await;
            interrupt.send_replace(true)
        });
    }
    Ok(Guest::new(options, life, credentials, is_interrupted))
}

/// Serves the commands on a home that this process uses by itself, until it ends.
pub async fn serve(home: &Path) -> Result<()> {
    host::take(home, Life::App).await?;
    Ok(())
}
