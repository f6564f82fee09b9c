//! Changing the servers of files without leaving any behind.
//!
//! The owner copies all that she can read. For each other private channel she waits for a member's receipt and loan, and then
//! checks and copies the files that its notes name.

use std::collections::BTreeSet;
use std::sync::Arc;

use folkmoot_client::{Command, FileStores, NotedFiles, Outcome, Refusal, View, parse_urls};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_session::status::files_owed;

use super::Community;
use super::file_copies::Copying;
use super::file_inventory::{Extent, Inventory, Listing};
use crate::files::{Copied, FILE_RECEIPTS_AGAIN, FILE_RECEIPTS_WAIT, FileError, Proof, Server};
use crate::host::{Instant, sleep};
use crate::{Error, Result};

/// A copying of all the files in some scopes.
struct Sweep<'a> {
    community: &'a Community,
    inventory: Inventory,
    copying: Copying<'a>,
    to: Vec<Server>,
    /// Their stores, from before anything was copied.
    stores: Option<FileStores>,
    /// The scopes of which the last run left nothing behind.
    whole: BTreeSet<Scope>,
    /// The Unix millisecond of the oldest post with a file.
    oldest_ms: Option<u64>,
    _is_copying: Arc<()>,
}

impl<'a> Sweep<'a> {
    fn new(community: &'a Community, view: &View, to: Vec<Server>, drained: &[String]) -> Self {
        Self {
            community,
            inventory: Inventory::new(community, drained.to_vec()),
            copying: Copying::new(community, view, to.clone(), Proof::Whole).retiring(true),
            to,
            stores: None,
            whole: BTreeSet::new(),
            oldest_ms: None,
            _is_copying: community.0.copying_files.clone(),
        }
    }

    async fn run(&mut self, wanted: impl Fn(Scope) -> bool) -> Result<Listing> {
        self.whole.clear();
        let listing = self.inventory.take(self.community, wanted).await?;
        if self.stores.is_none() && !listing.blobs.is_empty() {
            self.stores = Some(self.community.0.blossom.stores(&self.to).await);
        }
        self.oldest_ms = listing.blobs.iter().map(|posted| posted.at_ms).min();
        let copied = self.copying.copy_posted(&listing.blobs).await;
        let read = listing.scopes.iter().filter(|(_, extent)| **extent == Extent::Whole);
        self.whole.extend(read.map(|(&scope, _)| scope));
        for posted in listing.blobs.iter().filter(|it| !self.copying.has_settled(&it.blob)) {
            self.whole.remove(&posted.channel.scope());
        }
        copied.and(listing.check_read()).and(Ok(listing))
    }

    /// Does the same by their notes for the scopes that the last run has left, as far as we have their text keys.
    async fn copy_noted(&mut self) -> Result<()> {
        let NotedFiles { posted, deleted, is_whole } =
            self.community.noted_files(self.whole.iter().copied().collect()).await?;
        let dates = posted.values().map(|date| date.saturating_mul(1000));
        self.oldest_ms = dates.chain(self.oldest_ms).min();
        let copied = self.copying.copy_noted(posted.into_keys().collect()).await;
        self.copying.take_back(&deleted).await?;
        copied.and(check_noted(is_whole))
    }

    /// Fails if a server that goes keeps files as old as the oldest, and none that stays does.
    async fn check_retention(&self, staying: &[Server], going: &[Server]) -> Result<()> {
        let Some(oldest_ms) = self.oldest_ms else { return Ok(()) };
        let age_s = self.community.signer().await?.now_s.saturating_sub(oldest_ms / 1000);
        let longest = async |servers: &[Server]| {
            let all = self.community.0.blossom.retentions(&Vec::from_iter(servers)).await;
            all.into_iter().map(|(kept_s, _)| kept_s).max()
        };
        match longest(staying).await.filter(|&kept_s| kept_s < age_s) {
            Some(kept_s) if longest(going).await > Some(kept_s) => Err(FileError::NotCopied(format!(
                "those that stay keep files for only {} days, so older ones would be lost. List one that keeps \
                 more, or choose to give them up (--anyway)",
                kept_s / 86_400
            )).into()),
            _ => Ok(()),
        }
    }

    /// Publishes receipts for what is whole, and gives the scopes that still have none.
    async fn report(&self, change: Option<EventId>) -> Result<Vec<Scope>> {
        let Some(change) = change else { return Ok(Vec::new()) };
        let stores = self.community.0.blossom.stores(&self.to).await;
        if self.stores.as_ref().is_some_and(|before| before.are_lost_by(&stores)) {
            let why = "the new servers have lost their data meanwhile. Give the command again";
            return Err(FileError::NotCopied(why.into()).into());
        }
        self.community.file_receipts(change, stores, self.whole.iter().copied().collect()).await
    }

    /// Fails while a file that we cannot read may be on the servers that are `going` alone.
    async fn copy_unread(&mut self, view: &View, going: &[Server], waits: bool) -> Result<()> {
        if !self.community.0.blossom.may_have_files(going).await {
            return Ok(());
        }
        let receipts = self.await_receipts(view, waits).await;
        receipts.and(self.copy_noted().await)?;
        self.check_retention(&self.to, going).await
    }

    /// Fails unless every scope gets a receipt. Members who are online began when we did, so they get a little time.
    async fn await_receipts(&self, view: &View, waits: bool) -> Result<()> {
        let (mut fewest, mut since) = (usize::MAX, Instant::now());
        loop {
            let owed = self.report(view.file_move()).await?;
            if owed.is_empty() {
                return Ok(());
            } else if waits && owed.len() < fewest {
                (fewest, since) = (owed.len(), Instant::now());
            } else if !waits || since.elapsed() >= FILE_RECEIPTS_WAIT {
                return Err(FileError::NotCopied(files_owed(view, &owed)).into());
            }
            sleep(FILE_RECEIPTS_AGAIN).await;
        }
    }
}

impl Community {
    /// The addresses to which files go now. Relays among them that take no files are passed over.
    pub async fn file_servers(&self) -> Result<Vec<String>> {
        Ok(names(&Server::listed(&self.view().await?)))
    }

    /// Those that must keep running, since an unfinished change has yet to copy all their files.
    pub async fn former_file_servers(&self) -> Result<Vec<String>> {
        Ok(names(&Server::former(&self.view().await?)))
    }

    /// Changes the list of Blossom servers, which only the owner may do. With none, the relays are used.
    ///
    /// Every file that the owner can read is copied first, and nothing changes unless that succeeds. The old servers are then
    /// former ones, which are still read, until a member of each other private channel has copied its files. Only after `Ok` may
    /// they be switched off. Until then this can be called again. With `anyway`, whatever cannot be copied is given up.
    pub async fn set_file_servers(&self, urls: Vec<String>, anyway: bool) -> Result<Copied> {
        let urls = parse_urls(Field::FileServers, &urls.join("\n"))?;
        self.until(|status| status.caught_up).await?;
        let view = self.latest_view().await?;
        if view.authority().owner() != Some(self.me()) {
            return Err(Refusal::NotPermitted.into());
        }
        let to = Server::chosen(&view, &urls);
        if !anyway {
            self.0.blossom.try_out(&to, &self.signer().await?).await?;
        }
        let mut going = Server::read(&view);
        going.retain(|server| !to.contains(server));
        let mut sweep = Sweep::new(self, &view, to.clone(), &[]);
        let copied = sweep.run(|_| true).await.map(drop);
        excuse(anyway, copied.and(sweep.check_retention(&to, &going).await))?;
        if view.file_servers() != urls {
            self.list_file_servers(&view, &urls, !going.is_empty()).await?;
        }
        // Members went on uploading to the old servers meanwhile.
        let view = self.latest_view().await?;
        let mut given_up = excuse(anyway, sweep.run(|_| true).await.map(drop))?;
        if !view.former_file_servers().is_empty() {
            let receipts = sweep.copy_unread(&view, &Server::former(&view), !anyway).await;
            given_up = given_up.or(excuse(anyway, receipts)?);
            self.list_file_servers(&view, &urls, false).await?;
        }
        Ok(Copied { gave_up: given_up.is_some(), ..sweep.copying.tally() })
    }

    async fn list_file_servers(&self, before: &View, urls: &[String], is_open: bool) -> Result<()> {
        let edit = |view: &View| view.authority().edition(Field::FileServers).map(|it| it.1);
        if edit(&self.latest_view().await?) != edit(before) {
            return Err(Error::invalid("another change of the servers has overtaken this one"));
        }
        self.staff(before.listing_file_servers(urls, is_open)).await.map(drop)
    }

    /// Fetches all the history that this member can read, and gives each file in it to any servers that should have it.
    ///
    /// It ends in [`FileError::Stranded`] while a retired server that is out of reach may have a file that the owner could not copy.
    pub async fn copy_files(&self) -> Result<Copied> {
        self.copy_readable_files(false).await
    }

    /// The same, but it gives such files up, and this home stops looking for them.
    pub async fn copy_files_anyway(&self) -> Result<Copied> {
        self.copy_readable_files(true).await
    }

    async fn copy_readable_files(&self, anyway: bool) -> Result<Copied> {
        self.until(|status| status.caught_up).await?;
        let view = self.latest_view().await?;
        let mut sweep = Sweep::new(self, &view, Server::listed(&view), &[]);
        sweep.copying = sweep.copying.retiring(false);
        let listing = sweep.run(|_| true).await;
        sweep.report(view.file_move()).await?;
        let (blobs, now_s) = (listing?.blobs, self.signer().await?.now_s);
        sweep.copy_noted().await?;
        for posted in blobs.iter().filter(|posted| !anyway && posted.channel.is_private()) {
            sweep.copying.check_not_stranded(&posted.blob, posted.age_s(now_s))?;
        }
        self.carry_files(&view, &mut sweep.copying, anyway).await?;
        Ok(sweep.copying.tally())
    }

    /// Copies the files of this member's private channels that a change is waiting for. A client that stays online does it unasked.
    pub async fn copy_owed_files(&self) -> Result<()> {
        let view = self.latest_view().await?;
        self.copy_files_of(&view, &self.files_owed(&view).await?).await
    }

    pub(super) async fn copy_files_of(&self, view: &View, scopes: &[Scope]) -> Result<()> {
        let mut sweep = Sweep::new(self, view, Server::listed(view), &[]);
        let listing = sweep.run(|scope| scopes.contains(&scope)).await;
        sweep.report(view.file_move().filter(|_| !scopes.is_empty())).await?;
        listing.map(drop)
    }

    pub(super) async fn files_owed(&self, view: &View) -> Result<Vec<Scope>> {
        self.signer().await?;
        let may_have_files = self.0.blossom.may_have_files(&Server::former(view)).await;
        let Some(change) = view.file_move().filter(|_| may_have_files) else {
            return Ok(Vec::new());
        };
        let stores = self.0.blossom.stores(&Server::listed(view)).await;
        let mut owed = self.file_receipts(change, stores, Vec::new()).await?;
        owed.retain(|&scope| {
            scope != Scope::Community || view.authority().owner() == Some(self.me())
        });
        Ok(owed)
    }

    async fn file_receipts(
        &self,
        change: EventId,
        stores: FileStores,
        copied: Vec<Scope>,
    ) -> Result<Vec<Scope>> {
        match self.task(Command::FileReceipts { change, stores, copied }).await? {
            Outcome::FilesOwed(owed) => Ok(owed),
            other => unreachable!("an exchange of receipts ended in {other:?}"),
        }
    }

    /// What the notes of all but these scopes say.
    pub(super) async fn noted_files(&self, except: Vec<Scope>) -> Result<NotedFiles> {
        match self.task(Command::ReadFileNotes { except }).await? {
            Outcome::NotedFiles(files) => Ok(*files),
            other => unreachable!("a reading of notes ended in {other:?}"),
        }
    }

    /// Whether files are being copied, or history fetched to find them. The client's status shows neither as `busy`.
    pub fn is_copying_files(&self) -> bool {
        Arc::strong_count(&self.0.copying_files) > 1
    }

    /// Fails while any file may be on these former relays alone. `drained` are those of them whose chat has been copied.
    pub(super) async fn copy_files_off_relays(
        &self,
        going: &[String],
        drained: &[String],
        waits: bool,
    ) -> Result<()> {
        let (view, going) = (self.latest_view().await?, Server::all(going));
        if !view.file_servers().is_empty() {
            return check_not_servers(&view, going);
        }
        let mut sweep = Sweep::new(self, &view, Server::listed(&view), drained);
        sweep.run(|_| true).await?;
        sweep.check_retention(&Server::listed(&view), &going).await?;
        let unread = sweep.copy_unread(&view, &going, waits).await;
        if let lost @ 1.. = sweep.copying.tally().lost {
            tracing::warn!("no relay has {lost} of the files and thumbnails any more");
        }
        unread
    }
}

pub(super) fn check_noted(is_whole: bool) -> Result<()> {
    let why = "the notes of files in channels that you cannot read were not all fetched";
    is_whole.then_some(()).ok_or_else(|| FileError::NotCopied(why.into()).into())
}

fn check_not_servers(view: &View, mut relays: Vec<Server>) -> Result<()> {
    let in_use = Server::read(view);
    relays.retain(|relay| in_use.contains(relay));
    if relays.is_empty() {
        return Ok(());
    }
    Err(FileError::NotCopied(format!(
        "these relays are also servers of files: {}. Finish a change of servers without them (`moot servers set`), and then \
         retire them (`moot relays retire`). If they are to go on as servers, choose to retire them all the same (--anyway)",
        names(&relays).join(", ")
    ))
    .into())
}

/// With `anyway`, gives why files are given up.
pub(super) fn excuse(anyway: bool, outcome: Result<()>) -> Result<Option<FileError>> {
    match outcome {
        Err(Error::Files(error)) if anyway => Ok(Some(error)),
        outcome => outcome.map(|()| None),
    }
}

pub(super) fn names(servers: &[Server]) -> Vec<String> {
    servers.iter().map(|server| server.name().into()).collect()
}
