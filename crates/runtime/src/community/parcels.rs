//! Files that are encrypted and not yet on the servers. A post with such files waits in the outbox, and they wait on the disk.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use foldhash::HashSet;
use folkmoot_client::{Accepted, Client, Command, Hold, Now, Refusal, Stall};
use folkmoot_protocol::file::{Attachment, Blob};
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::message::Body;
use tokio::sync::Notify;

use super::{Community, Inner};
use crate::files::{
    BRISK_UPLOAD, BYTES_AT_HAND, FILES_AT_HAND, Fault, FileError, NewFile, PARCEL_PAUSES,
    PARCEL_REFUSALS, Prepared, Server, Spool, UNSENT_PARCELS, UPLOAD_STALL, Watcher,
};
use crate::host::{Instant, sleep, spawn};
use crate::limits::CHORE_INTERVAL;
use crate::store::parcels as disk;
use crate::{Error, Result, blocking, lock};

struct Parcel {
    prepared: Prepared,
    /// Held during an upload.
    placing: tokio::sync::Mutex<Placing>,
    dropped: Notify,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Placing {
    Untried,
    Tried,
    Done,
}

impl Parcel {
    fn new(prepared: Prepared) -> Arc<Self> {
        Arc::new(Self { prepared, placing: Placing::Untried.into(), dropped: Notify::new() })
    }
}

#[derive(Default)]
pub(super) struct Parcels {
    /// Those that this process has packed, oldest first.
    unplaced: Mutex<VecDeque<Arc<Parcel>>>,
    /// What a post that is about to be queued must wait for: those that have gone to the disk, and those from elsewhere.
    kept: Mutex<Vec<Attachment>>,
    queued: Notify,
    /// The ciphertext of the last uploads, oldest first, so that one can be sent again with no server in reach.
    at_hand: Mutex<VecDeque<(Blob, Spool)>>,
    /// The bytes that this process has uploaded.
    pub moved: AtomicU64,
}

impl Parcels {
    pub fn keep_at_hand(&self, file: (Blob, Spool)) {
        let mut all = lock(&self.at_hand);
        all.push_back(file);
        while all.len() > FILES_AT_HAND
            || all.iter().map(|(blob, _)| blob.size).fold(0, u64::saturating_add) > BYTES_AT_HAND
        {
            all.pop_front();
        }
    }

    /// For a file that is said to be on the servers.
    pub fn doubt(&self, file: Attachment) {
        let mut kept = lock(&self.kept);
        if !kept.contains(&file) {
            kept.push(file);
        }
    }

    pub fn drop_from_hand(&self, file: &Attachment) {
        lock(&self.at_hand).retain(|(blob, _)| *blob != file.blob);
    }

    fn get(&self, file: &Attachment) -> Option<Arc<Parcel>> {
        lock(&self.unplaced).iter().find(|it| it.prepared.attachment.blob == file.blob).cloned()
    }

    fn forget(&self, file: &Attachment) {
        lock(&self.unplaced).retain(|it| it.prepared.attachment.blob != file.blob);
    }

    /// Queues a message, which waits for any of its files that [`Community::keep_parcels`] has kept.
    pub fn send(
        &self,
        client: &mut Client,
        now: Now,
        channel: ChannelId,
        body: Body,
    ) -> Result<Accepted, Refusal> {
        let files = body.post().map_or(&[][..], |post| post.files);
        let awaited = Vec::from_iter(lock(&self.kept).extract_if(.., |kept| files.contains(kept)));
        let accepted = client.handle_command(now, Command::Send { channel, body })?;
        if let (Accepted::Message(id), false) = (&accepted, awaited.is_empty()) {
            client.await_uploads(*id, awaited);
            self.queued.notify_one();
        }
        Ok(accepted)
    }
}

fn gone() -> Error {
    Error::invalid("one of its files is no longer on this device, so attach it again")
}

impl Community {
    /// The first half of [`Self::upload`], which needs no server. A post that is sent with what it gives is kept on the disk with
    /// its files, and waits until they are uploaded.
    pub async fn pack(&self, file: NewFile) -> Result<Attachment> {
        let parcel = Parcel::new(self.prepare(file).await?);
        let mut unplaced = lock(&self.0.dispatch.parcels.unplaced);
        if unplaced.len() >= UNSENT_PARCELS {
            unplaced.pop_front();
        }
        unplaced.push_back(parcel.clone());
        Ok(parcel.prepared.attachment.clone())
    }

    /// Fails unless this process has packed `file`, and has either uploaded it or still has it.
    pub fn check_packed(&self, file: &Attachment) -> Result<()> {
        let is_here = self.0.dispatch.parcels.get(file).is_some()
            || lock(&self.0.blossom.uploaded).contains(&file.blob);
        is_here.then_some(()).ok_or_else(gone)
    }

    /// The second half. [`Self::drop_parcel`] stops it.
    pub async fn place(&self, file: &Attachment, watch: impl Watcher) -> Result<()> {
        let Some(parcel) = self.0.dispatch.parcels.get(file) else {
            return self.check_packed(file);
        };
        let upload = async {
            let mut placing = parcel.placing.lock().await;
            if *placing != Placing::Done {
                let is_resumed = std::mem::replace(&mut *placing, Placing::Tried) == Placing::Tried;
                self.put_prepared(&parcel.prepared, is_resumed, watch).await?;
            }
            *placing = Placing::Done;
            self.0.dispatch.parcels.forget(file);
            Ok(())
        };
        tokio::select! {
            placed = upload => placed,
            () = parcel.dropped.notified() => Err(Refusal::Cancelled.into()),
        }
    }

    /// For a packed file that will not be sent.
    pub fn drop_parcel(&self, file: &Attachment) {
        self.0.dispatch.parcels.get(file).inspect(|parcel| parcel.dropped.notify_waiters());
        self.0.dispatch.parcels.forget(file);
    }

    pub(super) async fn keep_parcels(&self, body: &Body) -> Result<()> {
        let (parcels, mut kept) = (&self.0.dispatch.parcels, Vec::new());
        for file in body.post().map_or(&[][..], |post| post.files) {
            let Some(parcel) = parcels.get(file) else { continue };
            kept.push(file.clone());
            for part in parcel.prepared.thumbnail.iter().chain([&parcel.prepared.file]) {
                if let Err(error) = disk::keep(&self.0.folder, part).await {
                    self.remove_parcels(&kept).await;
                    return Err(error);
                }
            }
        }
        lock(&parcels.kept).extend(kept);
        Ok(())
    }

    pub(super) async fn remove_parcels(&self, files: &[Attachment]) {
        let names = Vec::from_iter(files.iter().flat_map(Attachment::blobs).map(disk::name));
        let folder = self.0.folder.clone();
        if let Err(error) = blocking(move || disk::remove(&folder, &names)).await {
            tracing::debug!("a file that no post waits for stays until a later start: {error}");
        }
    }

    /// A process that was killed may have left some. They are listed first, so that none is taken which is written meanwhile.
    async fn remove_leftover_parcels(&self) -> Result<()> {
        let folder = self.0.folder.clone();
        let names = blocking(move || disk::files(&folder)).await?;
        let has_packed = !lock(&self.0.dispatch.parcels.unplaced).is_empty();
        if names.is_empty() || has_packed || self.unsent().await? > 0 {
            return Ok(());
        }
        let folder = self.0.folder.clone();
        blocking(move || disk::remove(&folder, &names)).await
    }

    pub(super) async fn ciphertext_at_hand(&self, file: &Attachment) -> Result<Option<Spool>> {
        let parcels = &self.0.dispatch.parcels;
        let uploaded = || lock(&parcels.at_hand).iter().find(|it| it.0 == file.blob).cloned();
        match parcels.get(file).map(|parcel| parcel.prepared.file.clone()).or_else(uploaded) {
            Some((_, sealed)) => Ok(Some(sealed)),
            None => disk::read(&self.0.folder, &file.blob).await,
        }
    }

    async fn place_kept(&self, files: &[Attachment]) -> Result<()> {
        for file in files {
            if self.check_packed(file).is_ok() {
                self.place(file, |_| ()).await?;
                continue;
            }
            let Some(sealed) = disk::read(&self.0.folder, &file.blob).await? else {
                self.find_on_a_server(file).await?;
                continue;
            };
            let read = async |blob: Blob| -> Result<_> {
                let sealed = disk::read(&self.0.folder, &blob).await?;
                Ok((blob, sealed.ok_or_else(gone)?))
            };
            let thumbnail = match file.thumbnail() {
                Some(blob) => Some(read(blob.clone()).await?),
                None => None,
            };
            let prepared =
                Prepared { attachment: file.clone(), file: (file.blob.clone(), sealed), thumbnail };
            self.put_prepared(&prepared, true, |_| ()).await?;
        }
        Ok(())
    }

    /// For a file of which this device has only the record.
    async fn find_on_a_server(&self, file: &Attachment) -> Result<()> {
        let (blossom, servers) = (&self.0.blossom, Server::listed(&self.latest_view().await?));
        if !blossom.prompt_holders(&file.blob, &servers).await.is_empty() {
            Ok(())
        } else if blossom.all_deny(&file.blob, &servers).await {
            Err(gone())
        } else {
            Err(FileError::Unavailable(Default::default()).into())
        }
    }

    /// Whether a queued post's files are on their way, so that it is worth staying for.
    pub async fn is_uploading(&self) -> Result<bool> {
        Ok(self.0.handle.call(|client, _| client.is_uploading()).await?)
    }

    /// Rises for as long as any upload moves.
    pub fn uploaded_bytes(&self) -> u64 {
        self.0.dispatch.parcels.moved.load(Relaxed)
    }

    async fn reaches_relays(&self) -> Result<bool> {
        Ok(!matches!(self.status().await?.hold, Some(Hold::Offline { .. })))
    }

    /// Ready once the post has left the outbox. Meanwhile it lets later posts pass if next to nothing is uploaded.
    /// An error means that the community is closed.
    async fn until_unqueued(&self, id: MessageId) -> Result<()> {
        let (mut since, mut bytes) = (Instant::now(), self.uploaded_bytes());
        let least = BRISK_UPLOAD.bytes_per_s.saturating_mul(UPLOAD_STALL.as_secs());
        while self.0.handle.call(move |client, _| client.is_queued(id)).await? {
            if self.uploaded_bytes() >= bytes.saturating_add(least)
                || !self.reaches_relays().await?
            {
                (since, bytes) = (Instant::now(), self.uploaded_bytes());
            } else if since.elapsed() >= UPLOAD_STALL {
                self.0.handle.post(move |client, _| client.stall_uploads(id, Stall::Slow))?;
            }
            sleep(CHORE_INTERVAL).await;
        }
        Ok(())
    }
}

/// Uploads the files of queued posts, whichever process queued them.
pub(super) async fn carry(community: Weak<Inner>) -> Option<()> {
    let this = Community(community.upgrade()?);
    let (handle, dispatch) = (this.0.handle.clone(), this.0.dispatch.clone());
    let mut closed = this.0.closed.clone();
    if let Err(error) = this.remove_leftover_parcels().await {
        tracing::debug!("files that no post waits for stay until a later start: {error}");
    }
    drop(this);
    let mut begun = HashSet::default();
    loop {
        let awaited = handle.call(|client, _| client.awaited_uploads().clone()).await.ok()?;
        begun.retain(|id| awaited.contains_key(id));
        for (id, files) in awaited.into_iter().filter(|(id, _)| begun.insert(*id)) {
            spawn(carry_one(community.clone(), id, files));
        }
        tokio::select! {
            () = dispatch.parcels.queued.notified() => {}
            _ = closed.wait_for(Option::is_some) => return None,
        }
    }
}

async fn carry_one(community: Weak<Inner>, id: MessageId, files: Vec<Attachment>) -> Option<()> {
    let (mut pause, mut refusals) = (*PARCEL_PAUSES.start(), 0);
    let failure = loop {
        let (this, began) = (Community(community.upgrade()?), Instant::now());
        let was_online = this.reaches_relays().await.ok()?;
        let placed = tokio::select! {
            biased;
            left = this.until_unqueued(id) => break Some(left.ok().map(|()| Refusal::Cancelled)?),
            placed = this.place_kept(&files) => placed,
        };
        let Err(error) = placed else { break None };
        let is_online = was_online && this.reaches_relays().await.ok()?;
        let absent = this.status().await.ok()?.relays.into_iter().filter(|it| !it.connected);
        let absent = Server::all(absent.map(|relay| relay.url));
        refusals = if is_online && is_refusal(&error, &absent) { refusals + 1 } else { 0 };
        if refusals >= PARCEL_REFUSALS {
            break Some(Refusal::Invalid(error.to_string()));
        }
        if is_online {
            this.0.handle.post(move |client, _| client.stall_uploads(id, Stall::Failed)).ok()?;
        }
        tracing::debug!("a queued post's files are not uploaded yet: {error}");
        drop(this);
        sleep(pause.max(began.elapsed())).await;
        pause = (pause * 2).min(*PARCEL_PAUSES.end());
    };
    let this = Community(community.upgrade()?);
    let ended = this.0.handle.call(move |client, now| {
        client.is_queued(id).then(|| client.end_uploads(now, id, failure))
    });
    if let Some(files) = ended.await.ok()? {
        this.flush().await.ok()?;
        this.remove_parcels(&files).await;
    } else if let Err(error) = this.repeat_deletions().await {
        tracing::debug!("the files of a cancelled post are not deleted yet: {error}");
    }
    Some(())
}

/// Whether waiting is unlikely to help. What answers for an `absent` relay may be a proxy or a captive portal.
fn is_refusal(error: &Error, absent: &[Server]) -> bool {
    match error {
        Error::Refused(_) | Error::Files(FileError::NoServers) => true,
        Error::Files(FileError::NotStored { faults, .. }) => {
            faults.0.iter().all(|(name, fault)| {
                matches!(fault, Fault::Refused(_)) && absent.iter().all(|it| it.name() != name)
            })
        }
        _ => false,
    }
}
