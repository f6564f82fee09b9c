//! One running client, shared by all in this process who have opened its community: an app, a steward, commands.
//!
//! Each opening is a *user*, with its own duty, follows and updates. The client does what any of them asks for, and stops when
//! the last has gone.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Mutex};

use foldhash::{HashMap, HashSet};
use folkmoot_client::{Client, Command, FreshReading, Hold, Now};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_session::history::Asked;
use folkmoot_session::timeline::Update;
use tokio::sync::{broadcast, watch};

use super::{Community, Duty, Running, Snapshot, Updates};
use crate::driver::Stopped;
use crate::{Result, lock};

/// What the clones of one [`Community`] share.
pub(super) struct Inner {
    pub running: Arc<Running>,
    /// Nothing in the client's own handle, which its background work uses.
    user: Option<u64>,
    pub asked: Mutex<HashMap<ChannelId, Asked>>,
    /// Subscribed at the opening, so the first subscriber misses nothing.
    first_updates: Mutex<Option<broadcast::Receiver<Update>>>,
    has_left: watch::Sender<bool>,
    /// Set from when it came to a client that was running, until a quorum has answered.
    unheard: Mutex<Option<FreshReading>>,
}

impl Deref for Inner {
    type Target = Running;

    fn deref(&self) -> &Running {
        &self.running
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.leave();
    }
}

struct User {
    duty: Duty,
    follows: HashSet<ChannelId>,
    is_idle: bool,
}

#[derive(Default)]
pub(super) struct Users {
    all: BTreeMap<u64, User>,
    next: u64,
    is_stopping: bool,
}

impl Users {
    fn follow(&self, channel: ChannelId) -> bool {
        self.all.values().any(|user| user.follows.contains(&channel))
    }

    fn are_idle(&self) -> bool {
        self.all.values().all(|user| user.is_idle)
    }
}

impl Inner {
    fn new(running: Arc<Running>, user: Option<u64>) -> Self {
        let first_updates = user.map(|_| running.dispatch.updates.subscribe());
        Self {
            running,
            user,
            asked: Mutex::default(),
            first_updates: Mutex::new(first_updates),
            has_left: watch::Sender::new(false),
            unheard: Mutex::default(),
        }
    }

    fn own<'a>(&self, users: &'a mut Users) -> Option<&'a mut User> {
        users.all.get_mut(&self.user?)
    }

    /// Says whether the client is stopping.
    fn leave(&self) -> bool {
        let mut users = lock(&self.users);
        if let Some(user) = self.user.and_then(|number| users.all.remove(&number)) {
            self.has_left.send_replace(true);
            // A follow's mark is stored only while it lasts.
            let dispatch = self.dispatch.clone();
            _ = self.handle.post(move |client, _| dispatch.take_notes(client));
            if users.all.is_empty() {
                users.is_stopping = true;
                self.handle.stop();
            } else {
                user.follows.into_iter().for_each(|channel| self.end_follow(&users, channel));
                self.tell_client(&users);
            }
        }
        users.is_stopping
    }

    /// The lock on `users` keeps these in order.
    fn tell_client(&self, users: &Users) {
        let is_steward = users.all.values().any(|user| user.duty != Duty::Member);
        let is_idle = users.are_idle();
        _ = self.handle.post(move |client, now| {
            client.set_steward(is_steward);
            obey(client, now, Command::Idle(is_idle));
        });
    }

    fn end_follow(&self, users: &Users, channel: ChannelId) {
        if !users.follow(channel) {
            let dispatch = self.dispatch.clone();
            _ = self.handle.post(move |client, now| {
                dispatch.store.message_writer.hurry_marks();
                obey(client, now, Command::Unfollow(channel));
                let mut waiting = lock(&dispatch.waiting);
                waiting.follows.remove(&channel);
                waiting.begun_follows.remove(&channel);
            });
        }
    }
}

pub(super) fn obey(client: &mut Client, now: Now, command: Command) {
    if let Err(refusal) = client.handle_command(now, command) {
        tracing::warn!("the client has refused what it always takes: {refusal}");
    }
}

impl Community {
    /// The client's own handle.
    pub(super) fn of(running: Running) -> Self {
        Self(Arc::new(Inner::new(Arc::new(running), None)))
    }

    /// A handle for one more user. Nothing if the client is stopping.
    pub(super) fn share(&self, duty: Duty) -> Option<Self> {
        let mut users = lock(&self.0.users);
        if users.is_stopping || self.has_stopped() {
            return None;
        }
        let number = users.next;
        users.next = users.next.saturating_add(1);
        users.all.insert(number, User { duty, follows: HashSet::default(), is_idle: false });
        self.0.tell_client(&users);
        Some(Self(Arc::new(Inner::new(self.0.running.clone(), Some(number)))))
    }

    /// A new client reads the relays first, and whoever comes to a running one may rely on the same: it is not caught up until
    /// they have answered.
    pub(super) async fn read_afresh(&self) -> Result<()> {
        let asked = self.0.handle.call(|client, now| client.read_afresh(now)).await?;
        *lock(&self.0.unheard) = Some(asked);
        Ok(())
    }

    /// Call it before reading the status, which is then at least as new.
    pub(super) async fn has_heard(&self) -> Result<bool> {
        let Some(reading) = *lock(&self.0.unheard) else { return Ok(true) };
        let rest =
            self.0.handle.call(move |client, now| client.go_on_reading(now, reading)).await?;
        let mut unheard = lock(&self.0.unheard);
        *unheard = unheard.and(rest);
        Ok(unheard.is_none())
    }

    /// Whether another user of the client means to stay online as a steward.
    pub fn has_resident_steward(&self) -> bool {
        let users = lock(&self.0.users);
        users.all.iter().any(|(&id, user)| Some(id) != self.0.user && user.duty == Duty::Steward)
    }

    /// Whether this user or another does.
    pub(super) fn has_a_steward(&self) -> bool {
        lock(&self.0.users).all.values().any(|user| user.duty == Duty::Steward)
    }

    /// What happens from now on. The first call also gets what has happened since the community was opened.
    pub fn updates(&self) -> Updates {
        let receiver = lock(&self.0.first_updates).take();
        Updates::new(
            receiver.unwrap_or_else(|| self.0.dispatch.updates.subscribe()),
            self.0.closed.clone(),
            self.0.has_left.subscribe(),
        )
    }

    /// Notes that this user follows a channel. If another does already, the client need not be told, and this says so.
    pub(super) fn join_follow(&self, channel: ChannelId) -> bool {
        let mut users = lock(&self.0.users);
        self.0.own(&mut users).map(|user| user.follows.remove(&channel));
        let is_followed = users.follow(channel);
        self.0.own(&mut users).map(|user| user.follows.insert(channel));
        if is_followed && lock(&self.0.dispatch.waiting).begun_follows.contains(&channel) {
            _ = self.0.dispatch.updates.send(Update::Following(channel));
        }
        is_followed
    }

    pub async fn unfollow(&self, channel: ChannelId) -> Result<()> {
        lock(&self.0.asked).remove(&channel);
        {
            let mut users = lock(&self.0.users);
            self.0.own(&mut users).map(|user| user.follows.remove(&channel));
            self.0.end_follow(&users, channel);
        }
        Ok(self.0.handle.call(|_, _| ()).await?)
    }

    /// Whether a read may take what has come by following for all there is. It lags a moment behind the relays, which a user
    /// who does not follow would never make up for.
    pub(super) fn relies_on_following(&self, channel: ChannelId) -> bool {
        let mut users = lock(&self.0.users);
        self.0.own(&mut users).is_none_or(|user| user.follows.contains(&channel))
    }

    /// Notes whether this user is idle, and says whether all are.
    pub(super) fn note_idle(&self, is_idle: bool) -> bool {
        let mut users = lock(&self.0.users);
        if let Some(user) = self.0.own(&mut users) {
            user.is_idle = is_idle;
        }
        users.are_idle()
    }

    /// Returns once everything is on the disk. It disconnects, unless another user has the community open. Unsent work goes on
    /// then, or at the next opening.
    pub async fn close(&self) -> Result<()> {
        match self.0.leave() {
            true => self.until_stopped().await,
            false => match self.durable().await {
                Err(Stopped) | Ok(Err(crate::Error::Stopped(_))) => self.until_stopped().await,
                Ok(stored) => stored,
            },
        }
    }

    /// Closes it for every user.
    pub(crate) async fn stop(&self) -> Result<()> {
        lock(&self.0.users).is_stopping = true;
        let dispatch = self.0.dispatch.clone();
        _ = self.0.handle.post(move |client, _| dispatch.take_notes(client));
        self.0.handle.stop();
        self.until_stopped().await
    }

    pub(crate) fn is_stopping(&self) -> bool {
        lock(&self.0.users).is_stopping
    }

    /// Whether its client has ended. It may have been replaced, if another user has opened the community by a better link.
    pub fn has_stopped(&self) -> bool {
        self.0.closed.borrow().is_some() || self.0.closed.has_changed().is_err()
    }

    /// Why its client has ended or is ending, if that is for a panic or for a read that failed. It may be opened again.
    pub fn failure(&self) -> Option<crate::Error> {
        self.0.dispatch.store.fold.failure().error()
    }

    /// Runs work that the community cannot do without. A panic in it stops the community, with that as its [`Self::failure`].
    pub fn guard<F: Future>(&self, work: F) -> impl Future<Output = Result<F::Output>> + use<F> {
        self.0.dispatch.store.fold.failure().guard(work)
    }

    /// Its name as last stored, which is known after a failure too.
    pub fn stored_name(&self) -> String {
        lock(&self.0.dispatch.card).name.clone()
    }

    pub(crate) async fn until_stopped(&self) -> Result<()> {
        let mut closed = self.0.closed.clone();
        let outcome = closed.wait_for(Option::is_some).await.map_err(|_| Stopped)?;
        outcome.clone().unwrap_or(Ok(()))
    }

    /// Ends reading too, which goes on after [`Self::close`]. A browser cannot delete a file that is open.
    pub fn close_archive(&self) {
        if self.has_stopped() {
            lock(&self.0.reader).take();
        }
    }
}

/// What a user knows, whom the relays may have yet to answer.
pub(super) fn as_heard(mut snapshot: Snapshot, has_heard: bool) -> Snapshot {
    if !has_heard {
        let status = &mut snapshot.status;
        (status.caught_up, status.hold) = (false, status.hold.or(Some(Hold::CatchingUp)));
        status.relays.iter_mut().for_each(|relay| relay.caught_up = false);
    }
    snapshot
}
