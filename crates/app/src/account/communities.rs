//! Opening, joining and forgetting communities, and taking up what other programs do in the home.

use std::sync::{Arc, Weak};

use anyhow::{Result, ensure};
use folkmoot_client::{Command, Membership};
use folkmoot_protocol::ids::CommunityId;
use folkmoot_protocol::invite::{Address, Invite, LinkError};
use folkmoot_runtime::host::{sleep, timeout};
use folkmoot_runtime::{Community, Damage, Duty, Error, Home, Visitors, contain};

use super::Account;
use crate::limits::{HOME_POLL, HOME_REST};
use crate::seat::{Followers, Seat};
use crate::{blocking, lock};

/// Why a community has no seat. It is tried again, unless it is damaged.
#[derive(Clone)]
pub struct Unopened {
    pub why: String,
    pub damage: Option<Damage>,
}

pub enum Link {
    Invite(Invite),
    Address(Address),
}

impl Link {
    pub fn parse(text: &str) -> Result<Self, LinkError> {
        match text.parse() {
            Err(LinkError::WrongPrefix(_)) => text.parse().map(Self::Invite),
            address => address.map(Self::Address),
        }
    }

    pub fn address(&self) -> &Address {
        match self {
            Self::Invite(Invite { address, .. }) | Self::Address(address) => address,
        }
    }
}

/// Runs for as long as the account is open.
pub async fn watch_home(account: Weak<Account>) {
    loop {
        sleep(HOME_POLL).await;
        let (visitors, Some(account)) = (Visitors::from_now(), account.upgrade()) else { return };
        let turn = account.turn.lock().await;
        if account.is_closed() {
            return;
        }
        let read = account.reread_home().await.inspect_err(|error| {
            tracing::debug!("cannot see what other programs have done in the home: {error:#}");
        });
        let is_settled = read.is_ok() && lock(&account.unopened).is_empty();
        drop(turn);
        drop(account);
        if is_settled {
            _ = timeout(HOME_REST, visitors.any()).await;
        }
    }
}

impl Account {
    /// Call it with the turn.
    pub(super) async fn reread_home(&self) -> Result<()> {
        self.reread_profile().await?;
        // It has failed, or a command has opened it by another link.
        let has_stopped = |seat: &mut Arc<Seat>| seat.community.has_stopped();
        let stopped = Vec::from_iter(lock(&self.seats).extract_if(.., has_stopped));
        for Seat { community, .. } in stopped.iter().map(Arc::as_ref) {
            if let Some(error) = community.failure() {
                let (id, name) = (community.id(), community.stored_name());
                self.note_unopened(id, format!("{name} ({id:.8}) has stopped: {error}"), None);
            }
        }
        let mut known = Vec::from_iter(self.seats().iter().map(|seat| seat.community.id()));
        for (&id, Unopened { damage, .. }) in lock(&self.unopened).iter() {
            known.extend((damage.is_some() || !lock(&self.reopenings).is_due(id)).then_some(id));
        }
        let home = self.home()?;
        for listing in blocking(move || home.arrivals(&known)).await?? {
            self.open_community(&self.home()?, listing.id, listing.name).await;
        }
        self.push_summary();
        Ok(())
    }

    /// Call it before a post, which must not go out under a name that the member has given up.
    pub(crate) async fn reread_profile(&self) -> Result<()> {
        let (mut told, home) = (self.name_in_use.lock().await, self.home()?);
        // A disk that cannot be read must stop neither a post nor a backup.
        if let Err(error) = blocking(move || home.reload()).await? {
            tracing::debug!("the profile stays as it was last read: {error}");
        }
        let name = self.home()?.name();
        if *told != name {
            for seat in self.seats() {
                seat.community.set_name(&name).await?;
            }
            *told = name;
        }
        Ok(())
    }

    pub(crate) fn followers(&self, id: CommunityId) -> Arc<Followers> {
        lock(&self.followers).entry(id).or_default().clone()
    }

    /// One damaged community must not keep the member out of the others.
    pub(super) async fn open_community(&self, home: &Home, id: CommunityId, name: String) {
        let open =
            async { self.sit(home, home.connect(id, Duty::Steward).await?, name.clone()).await };
        if let Err(error) = open.await {
            let damage = match error.downcast_ref() {
                Some(Error::Damaged(damage)) => Some(damage.clone()),
                _ => None,
            };
            self.note_unopened(id, format!("Cannot open {name} ({id:.8}): {error}"), damage);
        }
    }

    fn note_unopened(&self, id: CommunityId, why: String, damage: Option<Damage>) {
        lock(&self.reopenings).note_failure(id);
        let before = lock(&self.unopened).insert(id, Unopened { why: why.clone(), damage });
        if before.is_none_or(|before| before.why != why) {
            eprintln!("{why}");
        }
    }

    pub(super) async fn sit(&self, home: &Home, community: Community, name: String) -> Result<()> {
        if let Err(error) = home.upgrade_backed_up(community.stored_snapshot().await?.address) {
            tracing::warn!("cannot note which relays the last backup names: {error}");
        }
        let (pushes, followers) = (self.pushes.clone(), self.followers(community.id()));
        let list = |seat| lock(&self.seats).push(seat);
        let taken =
            contain(Seat::take(home.clone(), community.clone(), name, pushes, followers, list))
                .await;
        if let Err(error) = taken.map_err(Into::into).flatten() {
            lock(&self.seats).retain(|seat| seat.community.id() != community.id());
            abandon(&community).await;
            return Err(error);
        }
        self.review_audience(|_| {});
        lock(&self.unopened).remove(&community.id());
        community.set_name(&home.name()).await?;
        Ok(())
    }

    pub(super) async fn join(&self, link: Link) -> Result<CommunityId> {
        let (home, id) = (self.home()?, link.address().community);
        if let Ok(seat) = self.seat(id) {
            if seat.community.is_confirmed().await? {
                seat.community.follow_link(&home, link.address().clone()).await?;
            } else {
                // The earlier link has led nowhere and may be forged, so start again from this one.
                lock(&self.seats).retain(|other| !Arc::ptr_eq(other, &seat));
                seat.community.close().await?;
            }
        }
        match (self.seat(id), link) {
            (Ok(seat), Link::Invite(invite)) => {
                _ = seat.community.command(Command::Join(Box::new(invite))).await?
            }
            (Ok(_), Link::Address(_)) => {}
            (Err(_), Link::Invite(invite)) => {
                let name = invite.name.clone();
                self.sit(&home, home.join(invite, Duty::Steward).await?, name).await?;
            }
            (Err(_), Link::Address(address)) => {
                self.sit(&home, home.recover(address, Duty::Steward).await?, String::new()).await?;
            }
        }
        Ok(id)
    }

    /// Forgets the communities that only the list or a backup has brought, once she is out of them and they have left the list.
    pub(crate) async fn drop_stale(&self) {
        let Ok(devices) = self.devices() else { return };
        for seat in self.seats().into_iter().filter(|seat| devices.is_stale(seat.community.id())) {
            let (_turn, id) = (self.turn.lock().await, seat.community.id());
            let dropped = async {
                let status = seat.community.stored_snapshot().await?.status;
                if status.caught_up && is_out(status.membership) && !self.is_closed() {
                    release(&seat.community).await?;
                    self.remove(&seat).await?;
                    devices.fetch_again(id);
                }
                anyhow::Ok(())
            };
            if let Err(error) = dropped.await {
                tracing::debug!("a community that has left the list stays: {error:#}");
            }
        }
    }

    async fn remove(&self, seat: &Arc<Seat>) -> Result<()> {
        let (home, id) = (self.home()?, seat.community.id());
        lock(&self.seats).retain(|other| !Arc::ptr_eq(other, seat));
        abandon(&seat.community).await;
        let forgotten = home.forget(id).await;
        // Another program has it open. It is still this home's, and so is its queued work.
        if let Err(Error::InUse) = forgotten {
            self.open_community(&home, id, seat.known_as.clone()).await;
        }
        Ok(forgotten?)
    }

    pub(super) async fn forget(&self, id: CommunityId, force: bool) -> Result<()> {
        let unopened = lock(&self.unopened).get(&id).cloned();
        if let Some(Unopened { damage, .. }) = unopened.filter(|_| force) {
            let home = self.home()?;
            match damage {
                Some(damage) => _ = home.set_aside(id, &damage).await?,
                None => home.forget(id).await?,
            }
            lock(&self.unopened).remove(&id);
            // If only its messages were damaged, it is still in the home.
            self.reread_home().await?;
            self.devices()?.fetch_again(id);
            return Ok(());
        }
        let seat = self.seat(id)?;
        match release(&seat.community).await {
            Err(error) if force => tracing::warn!("{error}"),
            released => released?,
        }
        let is_out = match seat.community.stored_snapshot().await?.status.membership {
            Membership::Joining(_) => self.devices()?.has_asked(id),
            membership => is_out(membership),
        };
        self.remove(&seat).await?;
        if is_out {
            self.devices()?.unlist(id);
        }
        Ok(())
    }
}

/// Whether the log says so.
fn is_out(membership: Membership) -> bool {
    use Membership::*;
    matches!(membership, Outside | Left | Kicked | Banned | Unbanned)
}

/// Takes back a request to join, and fails if something that only this device has would be lost with the files.
async fn release(community: &Community) -> Result<()> {
    community.stop_joining().await?;
    let status = community.stored_snapshot().await?.status;
    let has_leave = status.membership == Membership::Leaving && !status.leave_saved;
    let has_work = status.unsaved > 0 || !status.picks.is_empty() || status.held > 0 || has_leave;
    ensure!(
        (!has_work || is_out(status.membership)) && status.untold_choices == 0,
        "some of what you wrote or did there is still queued or unanswered, and would be lost"
    );
    ensure!(
        community.recovery_key().await?.is_none(),
        "you have not saved its recovery key, which would be lost"
    );
    Ok(community.finish_deleting_files().await?)
}

/// Closes a community whose files may be about to go.
async fn abandon(community: &Community) {
    if let Err(error) = community.close().await {
        tracing::debug!("not all was written: {error}");
    }
    community.close_archive();
}
