//! Has the client fill the gaps that other processes on the home have left in the channels that this one follows.

use std::sync::Weak;

use folkmoot_client::{Cause, Command, Gap};

use super::{Community, Inner};
use crate::host::sleep;
use crate::limits::SHARED_GAPS_LOOK;
use crate::store::Stream;
use crate::{Result, lock};

pub(super) async fn watch(community: Weak<Inner>) -> Option<()> {
    loop {
        sleep(SHARED_GAPS_LOOK).await;
        if let Err(error) = Community(community.upgrade()?).take_up_gaps().await {
            tracing::debug!("cannot look for stored gaps: {error}");
        }
    }
}

impl Community {
    async fn take_up_gaps(&self) -> Result<()> {
        let followed = Vec::from_iter(lock(&self.0.dispatch.waiting).follows.keys().copied());
        for channel in followed {
            let gaps = self.read(move |reader| reader.archive.gaps(channel, Stream::All)).await?;
            let is_owed =
                |gap: &Gap| gap.is_firm() && !gap.is_final() && gap.cause != Cause::Unfetched;
            let (gaps, dispatch) =
                (Vec::from_iter(gaps.into_iter().filter(is_owed)), self.0.dispatch.clone());
            if gaps.is_empty() {
                continue;
            }
            let fill = Command::FillGaps { channel, gaps: gaps.into_iter().collect() };
            let given = self.0.handle.call(move |client, now| {
                let is_followed = lock(&dispatch.waiting).follows.contains_key(&channel);
                is_followed.then(|| client.handle_command(now, fill)).transpose()
            });
            given.await??;
        }
        Ok(())
    }
}
