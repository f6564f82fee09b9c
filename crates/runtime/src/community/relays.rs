//! Moving a community to other relays without leaving its history behind.

use folkmoot_client::{Command, Refusal, RelayStatus, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::invite::check_relays;
use folkmoot_protocol::limits::MAX_RELAYS;

use super::Community;
use crate::{Error, Result};

impl Community {
    /// Changes the list of relays, which only the owner may do. Try new ones with [`crate::Home::check_relays`] first.
    ///
    /// Clients read only the relays on the list. So the new ones first join the old, and the old go once the new
    /// hold everything. If this is interrupted, or not all can be copied, both stay listed, and it can be called again.
    pub async fn set_relays(&self, relays: Vec<String>) -> Result<()> {
        self.move_to(relays, false).await
    }

    /// The same, but the old relays go even if the new ones refuse some of the history, or the old will not give it.
    /// If every one of `relays` is listed already, nothing more is copied.
    pub async fn set_relays_anyway(&self, relays: Vec<String>) -> Result<()> {
        self.move_to(relays, true).await
    }

    async fn move_to(&self, relays: Vec<String>, anyway: bool) -> Result<()> {
        check_relays(&relays)?;
        // Relays that are going and are out of reach have nothing to give, and would only raise the quorum.
        // While we are offline ourselves they would all seem so, and the history would be left behind.
        let old = self.until(|status| status.caught_up).await?.relays.into_iter();
        let leaving = old.filter(|relay| relay.connected && !relays.contains(&relay.url));
        let both: Vec<_> = relays.iter().cloned().chain(leaving.map(|relay| relay.url)).collect();
        if both.len() > MAX_RELAYS {
            return Err(Error::invalid(format!(
                "the old and new relays together are more than {MAX_RELAYS}: move in steps"
            )));
        }
        let before = self.view().await?.relays();
        let mut unfilled = relays.clone();
        unfilled.retain(|url| !before.contains(url));
        if anyway && unfilled.is_empty() {
            return self.list_relays(&relays).await;
        }
        self.list_relays(&both).await?;

        if unfilled.is_empty() && both != relays {
            // What is only on a relay that goes must move. This is also how an interrupted change looks.
            let stays = |relay: &RelayStatus| relay.connected && relays.contains(&relay.url);
            let status = self.until(|status| status.relays.iter().any(stays)).await?;
            unfilled = status.relays.into_iter().filter(stays).map(|relay| relay.url).collect();
        }
        if !unfilled.is_empty() {
            match self.task(Command::Refill(unfilled)).await {
                Err(Error::Refused(Refusal::RefillUnfinished)) if anyway => {}
                copied => _ = copied?,
            }
        }
        self.list_relays(&relays).await
    }

    async fn list_relays(&self, relays: &[String]) -> Result<()> {
        if self.view().await?.relays() != relays {
            self.staff(StaffCommand::Edit(vec![(Field::Relays, Setting::Text(relays.join("\n")))]))
                .await?;
        }
        self.until(|status| status.relays.iter().map(|relay| &relay.url).eq(relays)).await.map(drop)
    }
}
