//! Changing the owner, and hearing of that though a thief has moved the community.

use folkmoot_client::{Command, Outcome, Succession, View};
use folkmoot_feeds::{Filter, Priority};
use folkmoot_pool::{Depth, Query, RelaySet, Retrieval};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::recovery::Paper;
use folkmoot_protocol::wire::Place;
use futures_util::future::join_all;
use tokio::sync::watch;

use super::Community;
use crate::Result;
use crate::driver::{Handle, Stopped, WebSockets};
use crate::host::timeout;
use crate::limits::{SUCCESSION_POLL, SUCCESSIONS_READ};
use crate::relay_check::line::Line;

impl Community {
    /// The recovery key, if this device founded the community. Show it, and then give [`Command::ForgetRecoveryKey`].
    pub async fn recovery_key(&self) -> Result<Option<Paper>> {
        Ok(self.0.handle.call(|client, _| client.recovery_key()).await?)
    }

    /// Changes the owner, and returns that entry of the log once a majority of the relays hold it.
    pub async fn succeed(&self, succession: Succession) -> Result<EventId> {
        match self.task(Command::Succeed(Box::new(succession))).await? {
            Outcome::Saved(events) if events.len() == 1 => Ok(events[0]),
            _ => unreachable!("a succession is one event"),
        }
    }

    /// [`Self::rescue`] for one who first has to take the place of a lost owner's key. Whatever that key signed falls, unless a
    /// relay in reach or this device has it.
    pub async fn rescue_as_heir(&self, paper: Paper, relays: Vec<String>) -> Result<bool> {
        folkmoot_protocol::invite::check_relays(&relays)?;
        let succession = Succession { paper: Some(paper), heir: self.me(), theft: None };
        self.command(Command::Succeed(Box::new(succession))).await?;
        self.rescue(relays).await
    }
}

/// Tells when the list of relays has changed.
#[derive(Debug, Default)]
pub(super) struct Moves(watch::Sender<Option<EventId>>);

impl Moves {
    pub fn take_note(&self, view: &View) {
        let edit = list_edit(view);
        self.0.send_if_modified(|last| std::mem::replace(last, edit) != edit);
    }
}

fn list_edit(view: &View) -> Option<EventId> {
    view.authority().edition(Field::Relays).map(|(_, edit)| edit)
}

/// Asks the relays that the community has left for successions: at the start, after each move, and then now and again.
pub(super) async fn ask_earlier_relays(
    handle: &Handle,
    moves: &Moves,
    sockets: WebSockets,
) -> Result<(), Stopped> {
    let mut moves = moves.0.subscribe();
    loop {
        let look = handle.call(|client, _| {
            let (view, address) =
                (client.view(), client.address().control.address(Place::Successions));
            let by = |author: MemberKey| Filter {
                authors: [author.into()].into(),
                ..Filter::at([address.into()])
            };
            (list_edit(&view), view.earlier_relays(), view.authority().recovery_key().map(by))
        });
        let (edit, urls, filter) = look.await?;
        if let Some(filter) = filter {
            join_all(urls.iter().map(|url| ask(handle, &sockets, url, filter.clone()))).await;
        }
        let next_move = async { while moves.changed().await.is_ok() && *moves.borrow() == edit {} };
        _ = timeout(SUCCESSION_POLL, next_move).await;
    }
}

async fn ask(handle: &Handle, sockets: &WebSockets, url: &str, filter: Filter) {
    // Most have been switched off, as their owner was told that they may be.
    let Ok(mut line) = Line::open(sockets, url).await else { return };
    let (priority, depth) = (Priority::Control, Depth::newest(SUCCESSIONS_READ));
    let query =
        Query { filter, priority, relays: RelaySet::ALL, depth, retrieval: Retrieval::Authentic };
    let query = line.pool.query(query).expect("the filter is within the limits");
    let is_over = |line: &Line| {
        line.pool
            .query_status(query)
            .is_none_or(|status| !(status.answered | status.failed).is_empty())
    };
    if let Err(why) = line.until(is_over).await {
        tracing::debug!(url, why, "an earlier relay did not say whether it has a succession");
    }
    for content in std::mem::take(&mut line.contents) {
        if handle.post(move |client, now| client.offer_succession(now, &content)).is_err() {
            return;
        }
    }
}
