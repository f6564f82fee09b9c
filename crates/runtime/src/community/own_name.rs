//! Learning of a change of name from the member's own messages. Commands do not read the devices' record, as the app does.

use folkmoot_session::names;

use super::Community;
use crate::{Home, Result};

impl Community {
    /// Gives `home` the name on the member's latest stored message, if she has changed to it on another device.
    pub async fn follow_own_name(&self, home: &Home) -> Result<()> {
        let me = self.me();
        if let Some((name, used_ms)) = self.read(move |reader| reader.latest_name(me)).await?
            && name != home.name()
            && name != names::account(&self.latest_view().await?, me).name
        {
            home.follow_name(&name, used_ms)?;
        }
        Ok(())
    }
}
