//! Noticing that a server has lost files, and giving them their copies back.
//!
//! Servers cannot list files, so a client asks after a few. If one is short of copies, or a relay has lost its disk, it goes through
//! all of them. Stewards do that for every file that they can read or find a note of, and other members for their own.

use std::sync::Weak;
use std::time::Duration;

use folkmoot_client::{Client, NotedFiles, View};
use folkmoot_protocol::file::{Blob, Ciphertext};
use folkmoot_protocol::ids::Scope;
use futures_util::{StreamExt, stream};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::file_copies::Copying;
use super::file_inventory::{Extent, Inventory};
use super::file_servers::check_noted;
use super::{Community, Inner};
use crate::files::{
    COPIES_AT_ONCE, FILE_REFILLERS, FILE_SAMPLE, MEMBER_SAMPLES_EVERY, Proof, REFILL_REST,
    REFILLERS_TURN, SAMPLE_FETCH_TIME, SAMPLES_PER_FETCH, SPOT_CHECK_BYTES, STEWARD_SAMPLES_EVERY,
    Server, Silence, TENDING_INTERVAL, UNFINISHED_MOVE,
};
use crate::host::{Instant, sleep};
use crate::store::{PostedBlob, Reader, read_file, write_file};
use crate::{Error, Result, blocking};

/// The file that is not empty from the start of a refill until one has succeeded.
const REFILL_OWED: &str = "file-refill";

/// What the client knows that bears on a refill.
struct Standing {
    view: View,
    /// Our place among the stewards, if we are one.
    place: Option<u32>,
    relay_losses: u64,
}

impl Standing {
    /// Nothing while it is behind, or while a change of relays that has just begun copies the files anyway.
    fn of(client: &Client, now_s: u64) -> Option<Self> {
        let view = client.view();
        let (place, relay_losses) = (client.place_among_stewards(), client.relay_losses());
        let is_moving = view.file_move().is_some()
            && now_s.abs_diff(view.last_file_move_at()) < UNFINISHED_MOVE.as_secs();
        (client.status().caught_up && !is_moving).then_some(Self { view, place, relay_losses })
    }

    /// How long we leave the files of a wiped relay to the stewards before us, if they are our concern. Those may lack early keys.
    fn wait_after_a_wipe(&self) -> Option<Duration> {
        let place = self.place.filter(|&place| place < FILE_REFILLERS)?;
        self.view.file_servers().is_empty().then(|| REFILLERS_TURN * place.pow(2))
    }

    fn sample_interval(&self) -> Duration {
        let as_steward = self.place.map(|place| STEWARD_SAMPLES_EVERY * (1 + place).pow(2));
        as_steward.unwrap_or(Duration::MAX).min(MEMBER_SAMPLES_EVERY)
    }
}

struct Watch {
    /// When to begin a refill, if one is needed.
    owed: Option<Instant>,
    relay_losses: u64,
    sampled: Instant,
    /// The part of the interval that the next sample waits, so that members who start together do not ask together.
    share: f32,
    failures: u32,
    samples: u32,
    /// A steward keeps it from one refill to the next, or a lying server could have her fetch all history again and again.
    inventory: Option<Inventory>,
}

impl Watch {
    /// Gives how long to rest.
    async fn turn(&mut self, community: &Community) -> Result<Duration> {
        let Some(standing) =
            community.0.handle.call(|client, now| Standing::of(client, now.unix_ms / 1000)).await?
        else {
            return Ok(Duration::ZERO);
        };
        let wait = match self.finds_loss(community, &standing).await? {
            true => Some(Duration::ZERO),
            false => {
                standing.wait_after_a_wipe().filter(|_| self.relay_losses != standing.relay_losses)
            }
        };
        if let Some(wait) = wait {
            self.relay_losses = standing.relay_losses;
            let due = self.owed.into_iter().chain([Instant::now() + wait]).min();
            (self.owed, self.failures) = (due, 0);
            community.note_refill(true).await?;
        }
        let began = Instant::now();
        if self.owed.is_none_or(|due| began < due) {
            return Ok(Duration::ZERO);
        }
        if let Err(error) = community.refill_files(&standing, &mut self.inventory).await {
            tracing::debug!("cannot give every file its copies back: {error}");
            self.failures += 1;
            let wait = TENDING_INTERVAL.saturating_mul(2_u32.saturating_pow(self.failures));
            self.owed = Some(Instant::now() + wait.min(MEMBER_SAMPLES_EVERY));
        } else {
            self.owed = None;
            community.note_refill(false).await?;
        }
        Ok(began.elapsed() * REFILL_REST)
    }

    async fn finds_loss(&mut self, community: &Community, standing: &Standing) -> Result<bool> {
        let is_on_relays = standing.view.file_servers().is_empty();
        if self.sampled.elapsed() < standing.sample_interval().mul_f32(self.share) {
            return Ok(false);
        }
        (self.sampled, self.share) = (Instant::now(), 1.0);
        // Nobody else can delete our copies, and we may not follow their posts' channels.
        if community.read(Reader::has_copied_for_others).await? {
            community.check_stored_channels(None).await?;
        }
        let only_own = standing.place.is_none();
        let sample = || community.read(move |reader| reader.sample_of_blobs(only_own));
        // A steward may follow no channel, and nothing but a file shows that a server has lost its files. A relay's wipe does show, so there she looks ever less often.
        self.samples += 1;
        let is_due = !is_on_relays
            || self.samples.is_power_of_two()
            || self.samples.is_multiple_of(SAMPLES_PER_FETCH);
        if standing.place == Some(0) && is_due && sample().await?.len() < FILE_SAMPLE {
            community.fetch_unsearched(None, sleep(SAMPLE_FETCH_TIME)).await?;
        }
        let sample = sample().await?;
        let spot = sample.choose(&mut rand::rng());
        if let Some(PostedBlob { blob, .. }) = spot {
            let is_whole = rand::rng().random_range(0..=blob.size) <= SPOT_CHECK_BYTES;
            let proof = if is_whole { Proof::Whole } else { Proof::FirstChunk };
            community.0.blossom.spot_check(blob, &Server::listed(&standing.view), proof).await;
        }
        let short = community.short_of_copies(dated(sample), &standing.view, Silence::IsOutage);
        Ok(!short.await?.is_empty())
    }
}

/// Runs until the community is closed.
pub(super) async fn watch(community: Weak<Inner>) -> Option<()> {
    let path = community.upgrade()?.folder.join(REFILL_OWED);
    let is_owed = blocking(move || Ok(read_file(path).is_ok_and(|note| !note.is_empty())));
    let owed = is_owed.await.ok()?.then(Instant::now);
    let (sampled, share) = (Instant::now(), rand::rng().random());
    let mut watch =
        Watch { owed, relay_losses: 0, sampled, share, failures: 0, samples: 0, inventory: None };
    let (mut rest, beat) = (Duration::ZERO, community.upgrade()?.dispatch.chores.beat);
    loop {
        match rest > TENDING_INTERVAL {
            true => sleep(rest).await,
            false => beat.next(TENDING_INTERVAL).await,
        }
        let community = Community(community.upgrade()?);
        let mut closed = community.0.closed.clone();
        let outcome = tokio::select! {
            outcome = watch.turn(&community) => outcome,
            _ = closed.wait_for(Option::is_some) => return None,
        };
        let outcome = outcome.inspect_err(|error| tracing::debug!("cannot watch files: {error}"));
        rest = outcome.unwrap_or(STEWARD_SAMPLES_EVERY);
    }
}

impl Community {
    async fn note_refill(&self, is_owed: bool) -> Result<()> {
        let (path, note) = (self.0.folder.join(REFILL_OWED), if is_owed { "owed" } else { "" });
        blocking(move || write_file(&path, note.as_bytes(), true).map_err(Error::at(path))).await
    }

    /// Those that some server still has, and that too few have, by the servers that would keep them.
    async fn short_of_copies<T: Send>(
        &self,
        all: Vec<Dated<impl Ciphertext, T>>,
        view: &View,
        silence: Silence,
    ) -> Result<Vec<(Vec<Server>, Vec<T>)>> {
        let (servers, now_s) = (&Server::listed(view), self.signer().await?.now_s);
        let each = all.into_iter().map(|(file, at_s, record)| async move {
            let age_s = now_s.saturating_sub(at_s);
            let is_short = self.0.blossom.lacks_copies((&file, age_s), servers, silence);
            is_short.await.then_some((age_s, record))
        });
        let answers = stream::iter(Vec::from_iter(each)).buffer_unordered(COPIES_AT_ONCE);
        let mut groups = Vec::<(Vec<Server>, Vec<T>)>::new();
        for (age_s, record) in answers.collect::<Vec<_>>().await.into_iter().flatten() {
            let to = self.0.blossom.keepers(servers, age_s);
            match groups.iter_mut().find(|(servers, _)| *servers == to) {
                Some((_, group)) => group.push(record),
                None => groups.push((to, vec![record])),
            }
        }
        Ok(groups)
    }

    async fn refill_files(
        &self,
        Standing { view, place, .. }: &Standing,
        inventory: &mut Option<Inventory>,
    ) -> Result<()> {
        let (mut outcome, all, read) = match place {
            None => (Ok(()), self.read_stored(|reader| reader.blobs(true)).await?, None),
            // That brings the deletions too, so that no file is put back which its author is taking away.
            Some(_) => {
                let inventory =
                    inventory.get_or_insert_with(|| Inventory::new(self, Vec::new()).giving_way());
                let listing = inventory.take(self, |_| true).await?;
                let read = listing.scopes.iter().filter(|(_, extent)| **extent == Extent::Whole);
                let read = Vec::from_iter(read.map(|(&scope, _)| scope));
                (listing.check_read(), listing.blobs, Some(read))
            }
        };
        for (to, group) in self.short_of_copies(dated(all), view, Silence::IsLoss).await? {
            let mut copying = Copying::new(self, view, to, Proof::Word).without_retired();
            outcome = outcome.and(copying.copy_posted(&group).await);
        }
        match read {
            Some(read) => outcome.and(self.refill_noted_files(view, read).await),
            None => outcome,
        }
    }

    /// For the scopes that we could not `read` in full.
    async fn refill_noted_files(&self, view: &View, read: Vec<Scope>) -> Result<()> {
        let NotedFiles { posted, deleted, is_whole } = self.noted_files(read).await?;
        let all = Vec::from_iter(posted.into_iter().map(|(file, at_s)| (file, at_s, file)));
        let copying = |to| Copying::new(self, view, to, Proof::Word).without_retired();
        let mut outcome = check_noted(is_whole);
        for (to, group) in self.short_of_copies(all, view, Silence::IsLoss).await? {
            outcome = outcome.and(copying(to).copy_noted(group).await);
        }
        outcome.and(copying(Server::listed(view)).take_back(&deleted).await)
    }
}

/// A file, the Unix second of its post, and the record that names it.
type Dated<F, T> = (F, u64, T);

fn dated(all: Vec<PostedBlob>) -> Vec<Dated<Blob, PostedBlob>> {
    all.into_iter().map(|posted| (posted.blob.clone(), posted.at_ms / 1000, posted)).collect()
}
