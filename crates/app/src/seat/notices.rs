//! Gives each mention and direct message its push, also if it was stored while the app was stopped or had no connection.

use std::collections::BTreeSet;

use anyhow::Result;
use folkmoot_client::ConversationState;
use folkmoot_protocol::ids::MessageId;
use folkmoot_runtime::{Audience, Snapshot};
use folkmoot_session::timeline::Post;

use super::Seat;
use crate::limits::UNTOLD_AT_ONCE;

#[derive(Default)]
pub struct Notices {
    pub mentions: Vec<Post>,
    pub directs: Vec<Post>,
}

pub struct Notifier {
    /// The store may have some that nobody was given.
    pub owes: bool,
    /// The serials of those that were read from there. The store's own word of them may still be on its way.
    repaid: BTreeSet<u64>,
    /// The posts of conversations that another process has heard of before this one.
    strays: Vec<MessageId>,
}

impl Notifier {
    pub fn new(seat: &Seat) -> Self {
        seat.community.owe_notices();
        Self { owes: true, repaid: BTreeSet::new(), strays: Vec::new() }
    }

    pub fn has_strays(&self) -> bool {
        !self.strays.is_empty()
    }

    /// Holds back the direct messages whose conversation is not known yet, and adds those whose now is.
    async fn place(&mut self, seat: &Seat, directs: &mut Vec<Post>) -> Result<()> {
        if self.has_strays() {
            let strays = seat.community.posts(self.strays.clone()).await?;
            directs.splice(..0, strays.into_iter().filter(|post| !post.deleted));
        }
        let view = seat.community.latest_view().await?;
        let strays = directs.extract_if(.., |post| view.conversation(post.channel).is_none());
        self.strays = strays.map(|post| post.id).collect();
        self.strays.drain(..self.strays.len().saturating_sub(UNTOLD_AT_ONCE));
        Ok(())
    }

    /// Leaves in `new` what is to be pushed now, and gives the serials to note as told.
    pub async fn sift(&mut self, seat: &Seat, new: &mut Notices) -> Result<Vec<u64>> {
        if self.has_strays() || !new.directs.is_empty() {
            self.place(seat, &mut new.directs).await?;
        }
        for posts in [&mut new.mentions, &mut new.directs] {
            posts.retain(|post| !self.repaid.contains(&post.serial));
        }
        let serials = Vec::from_iter(new.mentions.iter().chain(&new.directs).map(|it| it.serial));
        if serials.is_empty() || seat.pushes.has_subscribers() {
            return Ok(serials);
        }
        (*self, *new) = (Self::new(seat), Notices::default());
        Ok(Vec::new())
    }

    /// Puts the next that are owed before `new`, once their edits and deletions have had time to come. Gives their serials.
    pub async fn repay(&mut self, seat: &Seat, new: &mut Notices) -> Result<Vec<u64>> {
        let Snapshot { status, view, .. } = seat.community.stored_snapshot().await?;
        if !status.caught_up || status.is_backlog_coming || !seat.pushes.has_subscribers() {
            return Ok(Vec::new());
        }
        let mut owed = seat.community.untold(Audience::Notified, UNTOLD_AT_ONCE).await?;
        let serials = Vec::from_iter(owed.iter().map(|post| post.serial));
        self.owes = owed.len() == UNTOLD_AT_ONCE;
        owed.retain(|post| {
            self.repaid.insert(post.serial)
                && post.mark.is_none()
                && !(post.deleted || post.unverified || view.silences(post.author, post.channel))
                && new.mentions.iter().chain(&new.directs).all(|it| it.id != post.id)
        });
        owed.retain(|post| {
            let state = view.conversation(post.channel).map(|it| it.state);
            !matches!(state, Some(ConversationState::Closed | ConversationState::Blocked))
        });
        owed.sort_by_key(Post::cursor);
        new.mentions.splice(..0, owed.iter().filter(|post| post.mentions_me).cloned());
        owed.retain(|post| view.conversation(post.channel).is_some());
        new.directs.splice(..0, owed);
        Ok(serials)
    }
}
