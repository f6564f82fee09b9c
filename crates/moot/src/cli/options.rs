//! What every command takes, and finding the home and the community that they name.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use folkmoot_runtime::{Error, Home, Identity};
use folkmoot_session::names::{self, Listing};

use super::time;
use crate::owner::Credentials;
use crate::owner::caller::{self, Input};

const PASSPHRASE_VARIABLE: &str = "MOOT_PASSPHRASE";

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Options for every command")]
pub struct Options {
    /// The folder with your identity and communities [default: ~/.local/share/folkmoot]
    #[arg(long, global = true, value_name = "DIR", env = "MOOT_HOME")]
    pub home: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// Which community, by name or id [default: the last one created, joined or chosen with `use`]
    #[arg(long, short, global = true, value_name = "NAME", env = "MOOT_COMMUNITY")]
    pub community: Option<String>,
    /// How long to wait for the relays while nothing moves [default: 15s; for `join`, 10m]
    #[arg(long, global = true, value_name = "TIME", value_parser = time::duration)]
    pub timeout: Option<Duration>,
    /// Read the passphrase from this file, rather than from MOOT_PASSPHRASE or the terminal
    #[arg(long, global = true, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

impl Options {
    pub fn home_dir(&self) -> PathBuf {
        self.home.clone().unwrap_or_else(Home::default_dir)
    }

    /// The passphrase, if one was given without being asked for.
    pub fn given_passphrase(&self) -> Result<Option<String>> {
        let Some(path) = &self.passphrase_file else {
            return Ok(env::var(PASSPHRASE_VARIABLE).ok().filter(|text| !text.is_empty()));
        };
        let text =
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Some(text.trim_end_matches(['\r', '\n']).into()))
    }

    pub fn passphrase(&self) -> Result<String> {
        if let Some(passphrase) = self.given_passphrase()? {
            return Ok(passphrase);
        }
        ensure!(
            caller::streams().is_input_a_terminal,
            "{}: set {PASSPHRASE_VARIABLE} or pass --passphrase-file",
            Error::Locked
        );
        ask_secret("Passphrase")
    }

    pub fn open_home(&self) -> Result<Home> {
        let folder = self.home_dir();
        if let Some(Credentials::Key(key)) = caller::credentials() {
            return Ok(Home::on_behalf_of(&folder, Identity::import(&key, None)?)?);
        }
        match Home::open(&folder, None) {
            Err(Error::Locked) => Ok(Home::open(&folder, Some(&self.passphrase()?))?),
            Err(Error::NoIdentity) => {
                bail!("{} has no identity yet: run `moot init --name NAME` first", folder.display())
            }
            opened => Ok(opened?),
        }
    }

    pub fn chosen(&self, home: &Home) -> Result<Listing> {
        let mut all = home.communities()?;
        if let Some(name) = &self.community {
            return Ok(names::community(all, name)?);
        }
        if let Some(current) = all.iter().find(|listing| Some(listing.id) == home.current()) {
            return Ok(current.clone());
        }
        ensure!(all.len() <= 1, "you are in several communities: choose one with `moot use NAME`");
        ensure!(
            all.is_empty() || home.current().is_none(),
            "the community that you last chose is missing from this home, or was forgotten: `moot recover` it, or choose another with `moot use NAME`"
        );
        all.pop().ok_or_else(|| {
            anyhow!("you are in no community yet: `moot create` one, or `moot join` one")
        })
    }
}

/// From the terminal without echo, or else one line of standard input.
pub fn ask_secret(prompt: &str) -> Result<String> {
    if caller::streams().is_input_a_terminal {
        return Ok(caller::read(Input::Secret(prompt.into()))?);
    }
    let line = caller::read(Input::Line)?.lines().next().map(str::to_owned);
    line.with_context(|| format!("{prompt} is missing from standard input"))
}
