//! The member's own key and name.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use folkmoot_runtime::{Error, Home, Identity};
use serde_json::json;

use super::Options;
use super::options::ask_secret;
use super::output::note;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make an identity in a new home, or import one
    Init {
        /// What others see you as
        #[arg(long)]
        name: String,
        /// Use this nsec or ncryptsec. Leave the key out to be asked, which keeps it from your shell's history
        #[arg(long, value_name = "KEY", alias = "nsec")]
        import: Option<Option<String>>,
        /// Ask for a passphrase to protect it. One from MOOT_PASSPHRASE or --passphrase-file is always used
        #[arg(long)]
        protect: bool,
    },
    /// Show your name and public key
    Whoami,
    /// Change the name on your messages
    Name { name: String },
    /// Show or choose whether your communities share one connection to each relay
    Connections { how: Option<Connections> },
    /// Print your secret key. With a community's address, it recovers everything
    Export {
        /// Print an ncryptsec under a passphrase instead of a bare nsec
        #[arg(long)]
        encrypt: bool,
    },
    /// Set or change the passphrase that protects your keys. Asks for it, or reads a line of standard input
    Passphrase {
        /// Keep the keys unprotected
        #[arg(long)]
        remove: bool,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Connections {
    /// Saves battery and data. A relay sees which of its communities you are in
    Shared,
    /// Each community connects by itself. A relay can still link them by your network address
    Apart,
}

fn new_passphrase() -> Result<String> {
    let passphrase = ask_secret("New passphrase")?;
    ensure!(Identity::is_passphrase(&passphrase), Error::EmptyPassphrase);
    ensure!(
        !io::stdin().is_terminal() || ask_secret("Again")? == passphrase,
        "the two passphrases differ"
    );
    Ok(passphrase)
}

fn init(
    options: &Options,
    name: &str,
    import: Option<Option<String>>,
    protect: bool,
) -> Result<Home> {
    let mut passphrase = options.given_passphrase()?;
    let identity = match import {
        None => Identity::generate(),
        Some(key) => {
            let key = key.filter(|key| key != "-").map_or_else(|| ask_secret("Secret key"), Ok)?;
            match Identity::import(&key, None) {
                // A key that came protected stays protected.
                Err(Error::Locked) => {
                    let given = options.passphrase()?;
                    let identity = Identity::import(&key, Some(&given))?;
                    passphrase = Identity::is_passphrase(&given).then_some(given);
                    identity
                }
                imported => imported?,
            }
        }
    };
    if protect && passphrase.is_none() {
        passphrase = Some(new_passphrase()?);
    }
    Ok(Home::create(options.home_dir(), name, identity, passphrase.as_deref())?)
}

impl Command {
    pub fn run(self, options: &Options) -> Result<()> {
        let home = match &self {
            Self::Init { name, import, protect } => init(options, name, import.clone(), *protect)?,
            _ => options.open_home()?,
        };
        match self {
            Self::Init { import: Some(_), .. } => {
                note("A key holds no communities. Get each back with `moot recover ADDRESS`.")
            }
            Self::Init { .. } if !home.is_protected() => note(
                "Messages are stored unencrypted, as is your key. `moot passphrase` encrypts both.",
            ),
            Self::Init { .. } | Self::Whoami => {}
            Self::Name { name } => home.set_name(&name)?,
            Self::Connections { how } => {
                how.map(|how| home.keep_apart(how == Connections::Apart)).transpose()?;
                let (how, meaning) = match home.keeps_apart() {
                    true => ("apart", "Each of your communities connects by itself."),
                    false => ("shared", "Your communities share one connection to each relay."),
                };
                options.show(json!({ "connections": how }), meaning);
                return Ok(());
            }
            Self::Passphrase { remove: true } => home.set_passphrase(None)?,
            Self::Passphrase { remove: false } => home.set_passphrase(Some(&new_passphrase()?))?,
            Self::Export { encrypt } => {
                let passphrase = || options.given_passphrase()?.map_or_else(new_passphrase, Ok);
                let (kind, key) = match encrypt {
                    true => ("ncryptsec", home.identity().ncryptsec(&passphrase()?)?),
                    false => ("nsec", home.identity().nsec()),
                };
                options.show(json!({ kind: key }), &key);
                note(
                    "This is your key alone. To get a community back you also need what `moot address` prints for it.",
                );
                return Ok(());
            }
        }
        let (name, npub, protected) = (home.name(), home.identity().npub(), home.is_protected());
        let protection = if protected { "under a passphrase" } else { "with no passphrase" };
        options.show(
            json!({ "name": name, "npub": npub, "home": home.dir().to_string_lossy(), "protected": protected }),
            format_args!("You are {name} ({npub}).\nYour key is in {}, {protection}.", home.dir().display()),
        );
        Ok(())
    }
}
