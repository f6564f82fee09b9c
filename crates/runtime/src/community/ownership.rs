//! Changing the owner, and hearing of that though a thief has moved the community.

use folkmoot_client::{Command, Outcome, Succession, View};
use folkmoot_feeds::{Filter, Priority};
use folkmoot_pool::{Depth, Query, RelaySet, Retrieval};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::recovery::Paper;
use folkmoot_protocol::wire::Place;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::sync::watch;

use super::Community;
use crate::driver::{Handle, Stopped, WebSockets};
use crate::host::timeout;
use crate::limits::{SUCCESSION_POLL, SUCCESSIONS_READ};
use crate::relay_check::line::Line;
use crate::{Error, Result};

impl Community {
    /// The recovery key, if this device founded the community. Show it, and then give [`Command::ForgetRecoveryKey`].
    pub async fn recovery_key(&self) -> Result<Option<Paper>> {
        Ok(self.0.handle.call(|client, _| client.recovery_key()).await?)
    }

    /// Fails if a succession would undo a move, and take every member back to relays that are gone.
    ///
    /// A majority of those will do, or one that still has the log, from which the heir can rescue the community.
    pub async fn check_way_back(&self, succession: &Succession) -> Result<()> {
        let succession = succession.clone();
        let look = self.0.handle.call(move |client, _| {
            (client.way_back(&succession), client.address().control.address(Place::Control))
        });
        let (relays, log) = look.await?;
        let Some(relays) = relays? else { return Ok(()) };
        let each =
            relays.iter().map(|url| ask(&self.0.blossom.sockets, url, Filter::at([log.into()])));
        let (mut answers, mut in_reach) = (FuturesUnordered::from_iter(each), 0);
        while let Some(answer) = answers.next().await {
            in_reach += usize::from(answer.is_some());
            if in_reach > relays.len() / 2 || answer.is_some_and(|events| !events.is_empty()) {
                return Ok(());
            }
        }
        Err(Error::invalid(format!(
            "nothing was changed: that would undo a change of relays, and take every member back to these, which \
             are out of reach or empty: {}. Start them again, or name an entry from after that change",
            relays.join(", ")
        )))
    }

    /// Changes the owner, and returns that entry of the log once a majority of the relays hold it.
    pub async fn succeed(&self, succession: Succession) -> Result<EventId> {
        self.check_way_back(&succession).await?;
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

/// Tells when the list of relays has changed, or the earlier lists have come with the whole log.
#[derive(Debug, Default)]
pub(super) struct Moves(watch::Sender<Option<EventId>>);

impl Moves {
    pub fn take_note(&self, view: &View) {
        let edit = list_edit(view);
        self.0.send_if_modified(|last| std::mem::replace(last, edit) != edit);
    }
}

fn list_edit(view: &View) -> Option<EventId> {
    view.authority().edition(Field::Relays).map(|(_, edit)| edit).filter(|_| !view.is_provisional())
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
            let offer = async |url: &String| {
                let contents = ask(&sockets, url, filter.clone()).await.unwrap_or_default();
                for content in contents {
                    _ = handle.post(move |client, now| client.offer_succession(now, &content));
                }
            };
            join_all(Vec::from_iter(urls.iter().map(offer))).await;
        }
        let next_move = async { while moves.changed().await.is_ok() && *moves.borrow() == edit {} };
        _ = timeout(SUCCESSION_POLL, next_move).await;
    }
}

/// The contents of a relay's few newest envelopes, if it is in reach.
async fn ask(sockets: &WebSockets, url: &str, filter: Filter) -> Option<Vec<Vec<u8>>> {
    // Most have been switched off, as their owner was told that they may be.
    let mut line = Line::open(sockets, url).await.ok()?;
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
        tracing::debug!(url, why, "an earlier relay did not answer");
        line.contents.first()?;
    }
    Some(line.contents)
}
