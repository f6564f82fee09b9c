//! What a change of relays or servers remembers, in case it is run again because the home has changed hands.
//!
//! A later run goes on from where the log stands. It fails if another change has come between, and does not overrule that.

use anyhow::{Result, ensure};
use folkmoot_client::{View, parse_urls};
use folkmoot_protocol::control::Field;
use serde::{Deserialize, Serialize};

use crate::owner::caller;

const BEGUN: &str = "begun";

#[derive(Serialize, Deserialize)]
pub struct BegunMove {
    to: Vec<String>,
    /// How many lists the owner had signed before it.
    lists: usize,
    /// The relays that it is to retire.
    going: Vec<String>,
}

impl BegunMove {
    /// Call it before anything is signed.
    pub fn remember(view: &View, to: &[String]) {
        if Self::recall().is_none() {
            let mut going = if view.relays() == to { view.former_relays() } else { view.relays() };
            going.retain(|url| !to.contains(url));
            caller::remember_now(BEGUN, Self { to: to.into(), lists: view.relay_lists(), going });
        }
    }

    pub fn recall() -> Option<Self> {
        caller::recall(BEGUN)
    }

    pub fn check(&self, view: &View) -> Result<()> {
        let is_overtaken = view.has_overtaken_a_move(self.lists, &self.to);
        ensure!(!is_overtaken, "another change of the relays has overtaken this one");
        Ok(())
    }

    pub fn has_retired_all(&self, view: &View) -> bool {
        view.relays() == self.to && view.former_relays().iter().all(|it| !self.going.contains(it))
    }

    /// Whether giving it again with `--anyway` would give up relays that it did not drop.
    pub fn would_give_up_others(&self, view: &View) -> bool {
        view.relays() == self.to && view.former_relays().iter().any(|it| !self.going.contains(it))
    }
}

/// Call it before a change to these servers signs anything.
pub fn check_servers(view: &View, urls: &[String]) -> Result<()> {
    let edit = view.authority().edition(Field::FileServers).map(|(_, edit)| edit.to_string());
    let before: Option<String> = caller::recall(BEGUN).unwrap_or_else(|| edit.clone());
    caller::remember_now(BEGUN, &before);
    let is_ours = || parse_urls(Field::FileServers, &urls.join("\n")) == Ok(view.file_servers());
    ensure!(edit == before || is_ours(), "another change of the servers has overtaken this one");
    Ok(())
}
