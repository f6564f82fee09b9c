//! What each member owes the servers unasked: deleting their own files, and taking along those that the owner cannot find.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use folkmoot_client::{ConversationState, View};
use folkmoot_protocol::ids::Scope;
use rand::Rng;

use super::file_copies::Copying;
use super::file_servers::names;
use super::{Community, Duty, Inner};
use crate::files::{
    DELETIONS_LOOK, DRAFT_LIFETIME_S, FILE_MOVE_DELAY, FILE_MOVE_TURN, MEMBER_SAMPLES_EVERY,
    MOVE_DATE_SLACK_S, OWNERS_HEAD_START, POSTS_PER_TENDING_NOTE, Proof, SHORT_COMMAND, Server,
    TENDING_INTERVAL, TENDING_RETRY, UNFINISHED_MOVE,
};
use crate::host::{Instant, sleep};
use crate::store::{Note, PostedBlob, Reader};
use crate::{Result, lock};

impl Community {
    /// Copies the member's own files and those of their conversations, unless this home has since the servers last changed.
    ///
    /// A client that stays online does it unasked. Any other should call this before it closes. It stays owed until it succeeds.
    pub async fn follow_file_servers(&self) -> Result<()> {
        let view = self.latest_view().await?;
        let mut copying = Copying::new(self, &view, Server::listed(&view), Proof::Word);
        self.carry_files(&view, &mut copying, false).await
    }

    pub(super) async fn carry_files(
        &self,
        view: &View,
        copying: &mut Copying<'_>,
        gives_up: bool,
    ) -> Result<()> {
        let list = names(&Server::listed(view)).join("\n");
        let note = self.read_note(Note::TendedServers).await?;
        let note = String::from_utf8(note).unwrap_or_default();
        let done = note.rsplit_once('\n').filter(|(servers, _)| *servers == list);
        let done: Option<u64> = done.and_then(|(_, serial)| serial.parse().ok());
        if done.is_some() && !has_left_a_server(view) {
            return Ok(());
        }
        let mut unsent = Vec::new();
        if done.is_none() {
            unsent.extend(lock(&self.0.blossom.uploaded).clone());
            unsent.extend(self.queued_blobs().await?);
        }
        self.flush_messages().await?;
        let last = self.last_serial().await?;
        // The archive may have been deleted since, and begun again.
        let first = done.filter(|&done| done <= last).unwrap_or(0);
        let mut posted = self.read(move |reader| reader.blobs_after(first)).await?;
        posted.retain(|posted| is_ours_to_carry(view, posted));
        if done == Some(first)
            && posted.is_empty()
            && last.saturating_sub(first) < POSTS_PER_TENDING_NOTE
        {
            return Ok(());
        }
        let own = unsent.iter().map(|blob| (blob.clone(), self.me())).collect();
        let copied = copying.copy(own).await.and(copying.copy_posted(&posted).await);
        copied.and(self.read_back_conversations(view, copying, &posted, &list).await)?;
        if !gives_up {
            let now_s = self.signer().await?.now_s;
            // The last change has copied the rest, or found them gone, or given them up.
            let unsettled = posted.iter().filter(|posted| {
                view.conversation(posted.channel).is_some()
                    || posted.at_ms / 1000 >= view.last_file_move_at()
            });
            let posted = unsettled.map(|posted| (&posted.blob, posted.age_s(now_s)));
            let mut all = unsent.iter().map(|blob| (blob, 0)).chain(posted);
            all.try_for_each(|(blob, age_s)| copying.check_not_stranded(blob, age_s))?;
        }
        let note = format!("{list}\n{last}");
        self.write_note(Note::TendedServers, note.into()).await
    }

    /// Sees that each file has a sound copy, since the owner cannot. A command has little time, so it goes on where the last stopped.
    async fn read_back_conversations(
        &self,
        view: &View,
        copying: &mut Copying<'_>,
        posted: &[PostedBlob],
        list: &str,
    ) -> Result<()> {
        let moved_at = view.last_file_move_at().saturating_add(MOVE_DATE_SLACK_S);
        let mut due = Vec::from_iter(posted.iter().filter(|posted| {
            view.conversation(posted.channel).is_some()
                && posted.at_ms / 1000 <= moved_at
                && copying.has_trusted(&posted.blob)
        }));
        if due.is_empty() || !has_left_a_server(view) {
            return Ok(());
        }
        let heading = format!("{list}\n{moved_at}\n").into_bytes();
        let mut note = self.read_note(Note::ReadBack).await?;
        if !note.starts_with(&heading) {
            note.clone_from(&heading);
        }
        let sound = BTreeSet::from_iter(note[heading.len()..].as_chunks().0.iter().copied());
        due.retain(|posted| !sound.contains(&posted.blob.id()));
        // One that is too large for a command must not hold up the others.
        due.sort_by_key(|posted| posted.blob.size);
        let mut outcome = Ok(());
        for posted in due {
            if copying.finds_sound_copy(&posted.blob, &heading).await? {
                note.extend(posted.blob.id());
                self.write_note(Note::ReadBack, note.clone()).await?;
            } else {
                outcome = outcome.and(copying.mend(std::slice::from_ref(posted)).await);
            }
        }
        outcome
    }

    async fn view_if_caught_up(&self) -> Result<Option<View>> {
        let look = self.0.handle.call(|client, _| client.status().caught_up.then(|| client.view()));
        Ok(look.await?)
    }
}

fn has_left_a_server(view: &View) -> bool {
    !Server::former(view).is_empty() || !Server::earlier(view).is_empty()
}

/// A later post's file went to the present servers.
fn is_ours_to_carry(view: &View, posted: &PostedBlob) -> bool {
    let conversation = view.conversation(posted.channel);
    posted.at_ms / 1000 <= view.last_file_move_at().saturating_add(DRAFT_LIFETIME_S)
        && (posted.author == view.me()
            || conversation.is_some_and(|it| it.state == ConversationState::Open))
}

/// Does `work`, unless the community is closed first. A failure gives the default.
async fn attempt<T: Default>(
    community: &Community,
    work: impl Future<Output = Result<T>>,
) -> Option<T> {
    let mut closed = community.0.closed.clone();
    let outcome = tokio::select! {
        outcome = work => outcome,
        _ = closed.wait_for(Option::is_some) => return None,
    };
    Some(
        outcome
            .inspect_err(|error| tracing::debug!("cannot tend files: {error}"))
            .unwrap_or_default(),
    )
}

fn next_pause(pause: Duration, is_done: bool) -> Duration {
    if is_done { TENDING_INTERVAL } else { TENDING_RETRY.min(2 * pause) }
}

/// Looks after the member's own files until the community is closed.
pub(super) async fn tend(community: Weak<Inner>, duty: Duty) -> Option<()> {
    let mut pause = if duty == Duty::StandIn { SHORT_COMMAND } else { TENDING_INTERVAL };
    let (mut followed, mut runs, mut repeated) = (None, None, Instant::now());
    let mut noting = (duty != Duty::StandIn).then(Instant::now);
    let (beat, mut tended) = (community.upgrade()?.dispatch.chores.beat, None);
    loop {
        match pause {
            TENDING_INTERVAL => beat.next(pause).await,
            _ => sleep(pause).await,
        }
        let community = Community(community.upgrade()?);
        let work = async {
            let Some(view) = community.view_if_caught_up().await? else { return Ok(true) };
            // This runs in every idle client, so it reads nothing unless there may be work.
            let changes = Some(community.archive_changes());
            let is_unchanged = tended.take() == changes;
            let is_done = is_unchanged
                || community.read(Reader::own_deleted_files).await?.is_empty()
                || community.discard_deleted_files().await?;
            let present = Some(community.server_runs().await?);
            if runs != present || repeated.elapsed() >= DELETIONS_LOOK {
                community.repeat_due_deletions(runs.is_none()).await?;
                (runs, repeated) = (present, Instant::now());
            }
            tended = changes.filter(|_| is_done);
            let present = Some((Server::listed(&view), changes));
            if followed != present {
                community.follow_file_servers().await?;
                followed = present;
            }
            if let Some(due) = noting.as_mut().filter(|due| **due <= Instant::now()) {
                // Each try reads all notes.
                *due = Instant::now() + MEMBER_SAMPLES_EVERY;
                if community.note_earlier_files(&view).await? {
                    noting = None;
                }
            }
            Ok(is_done)
        };
        pause = next_pause(pause, attempt(&community, work).await?);
    }
}

/// Copies the files of the member's private channels, and for the owner of the public ones, after each change, unless somebody else does first.
pub(super) async fn help_moves(weak: Weak<Inner>) -> Option<()> {
    let (mut helped, mut pause) = (None, TENDING_INTERVAL);
    let (mut next_try, beat) = ((None, Instant::now()), weak.upgrade()?.dispatch.chores.beat);
    loop {
        beat.next(TENDING_INTERVAL).await;
        let view = Community(weak.upgrade()?).latest_view().await.ok()?;
        let change = view.file_move();
        if change != next_try.0 {
            (next_try, pause) = ((change, Instant::now()), TENDING_INTERVAL);
        }
        if change.is_none() || change == helped || Instant::now() < next_try.1 {
            continue;
        }
        let (authority, me) = (view.authority(), view.me());
        let scopes = authority.private_channels().map(|channel| channel.scope());
        let public = (authority.owner() == Some(me)).then_some(Scope::Community);
        let ours = scopes.filter(|&scope| authority.is_member(scope, me)).chain(public);
        let mut turns = Vec::from_iter(ours.map(|scope| (turn(&view, scope), scope)));
        turns.sort();
        let (mut waited, mut is_done) = (Duration::ZERO, true);
        for (turn, scope) in turns {
            sleep(turn - std::mem::replace(&mut waited, turn)).await;
            let community = Community(weak.upgrade()?);
            let work = async {
                let view = community.view_if_caught_up().await?;
                let Some(view) =
                    view.filter(|view| view.file_move() == change && !community.is_copying_files())
                else {
                    return Ok(false);
                };
                if community.files_owed(&view).await?.contains(&scope) {
                    community.copy_files_of(&view, &[scope]).await?;
                }
                Ok(true)
            };
            is_done &= attempt(&community, work).await?;
        }
        // Each try reads the history again.
        (helped, pause) = (change.filter(|_| is_done), MEMBER_SAMPLES_EVERY.min(4 * pause));
        next_try = (change, Instant::now() + pause);
    }
}

fn turn(view: &View, scope: Scope) -> Duration {
    let authority = view.authority();
    if authority.owner() == Some(view.me()) {
        return UNFINISHED_MOVE;
    }
    let rivals = authority.member_count(scope).saturating_sub(1) as u32;
    let has_owner = authority.owner().is_some_and(|owner| authority.is_member(scope, owner));
    FILE_MOVE_DELAY
        + OWNERS_HEAD_START * u32::from(has_owner)
        + TENDING_RETRY.min(FILE_MOVE_TURN * rivals).mul_f32(rand::rng().random())
}
