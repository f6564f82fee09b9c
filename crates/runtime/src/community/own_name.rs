//! Learning of a change of name from the member's own messages. Commands do not read the devices' record, as the app does.

use folkmoot_session::names;

use super::Community;
use crate::{Home, Result};

impl Community {
    /// Goes by the name on the member's latest stored message, if she has changed to it on another device. She may have
    /// given that up since, so it stays out of the home, from where it would reach other communities and devices.
    pub async fn follow_own_name(&self, home: &Home) -> Result<()> {
        home.date_name()?;
        let me = self.me();
        if let Some((name, used_ms)) = self.read(move |reader| reader.latest_name(me)).await?
            && name != home.name()
            && !name.is_empty()
            && home.is_newer_name(&name, used_ms)
            && name != names::account(&self.latest_view().await?, me).name
        {
            self.set_name(&name).await?;
        }
        Ok(())
    }
}
