//! Reports, appeals, and the staff's decisions and notes.
//!
//! Each method waits for the relays until a future from `give_up` is ready. What is filed then stays queued, and what is read has doubts.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use folkmoot_client::{Case, Casebook, Command, Filing, Folder, Outcome, Refusal, Reported, View};
use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::{MemberKey, MessageId};
use folkmoot_protocol::report::EntryId;
use folkmoot_session::api::{self, CaseList};
use folkmoot_session::present::Describer;
use folkmoot_session::reports::{self, Query, Selection};

use super::Community;
use crate::{Error, Result, blocking};

/// A folder as the device has it.
struct Read {
    book: Casebook,
    view: View,
    doubts: Vec<String>,
}

impl Community {
    /// Shows the staff a stored post, even one that its author has since deleted.
    pub async fn report<F: Future>(
        &self,
        post: MessageId,
        reason: &str,
        give_up: impl Fn() -> F,
    ) -> Result<api::Filed> {
        let stored = self.post(post).await?;
        let stored =
            stored.ok_or_else(|| Error::invalid("this device does not have that message"))?;
        let (channel, author) = (stored.channel, stored.author);
        let edits = self.read(move |reader| reader.edits_of(post, channel, author)).await?;
        let versions = [(post, stored.at_ms)].into_iter().chain(edits);
        let versions = versions.map(|(id, at_ms)| (id, at_ms / 1000)).collect();
        self.file(Filing::Report(Reported { channel, author, post, versions }), reason, give_up)
            .await
    }

    /// Nothing unless the member is banned. With `fetch`, this and the two lists first ask the relays.
    pub async fn own_ban<F: Future>(
        &self,
        fetch: bool,
        give_up: impl Fn() -> F,
    ) -> Result<Option<api::OwnBan>> {
        let fetch = fetch && self.latest_view().await?.authority().is_banned(self.me());
        let Read { book, view, doubts } =
            self.read_folder(Folder::OwnAppeal, fetch, None, give_up).await?;
        let Some(own) = book.own_appeal(view.authority(), self.me()) else { return Ok(None) };
        let queued = self.0.handle.call(|client, _| client.is_appealing()).await?;
        let deciders = own.case.iter().flat_map(reports::people_in);
        let now = self.describer(view, deciders.chain([own.ban.signer()]).collect()).await?;
        Ok(Some(reports::own_ban(&now, &own, queued, doubts)))
    }

    pub async fn appeal<F: Future>(
        &self,
        text: &str,
        give_up: impl Fn() -> F,
    ) -> Result<api::Filed> {
        // She may have made it on another device.
        self.own_ban(true, &give_up).await?;
        self.file(Filing::Appeal, text, give_up).await
    }

    /// From the first call with `fetch`, [`Update::Reports`](folkmoot_session::timeline::Update::Reports) tells of changes.
    pub async fn cases<F: Future>(
        &self,
        query: Query,
        fetch: bool,
        give_up: impl Fn() -> F,
    ) -> Result<api::Cases> {
        let read = self.read_folder(Folder::Cases, fetch, query.since, give_up).await?;
        let all = all_cases(&read).await?;
        let count = |list| all.iter().filter(|case| reports::list_of(case) == list).count();
        let picked = query.pick(&all).map_err(|error| unsure(error, &read))?;
        let page = Vec::from_iter(picked.iter().skip(query.offset).take(query.limit));
        let flooders = read.book.flooders(read.view.authority());
        let people = page.iter().flat_map(|case| reports::people_in(case));
        let now = self.describer(read.view, people.chain(flooders.clone()).collect()).await?;
        Ok(api::Cases {
            cases: page.iter().map(|case| reports::describe(&now, case)).collect(),
            total: picked.len(),
            waiting: count(CaseList::Waiting),
            appeals: count(CaseList::Appeals),
            since: reports::read_since(&read.book),
            doubts: read.doubts,
            flooders: flooders.into_iter().map(|key| now.person(key)).collect(),
        })
    }

    /// The files of a reported post, once [`Self::cases`] has given its case.
    pub async fn reported_files(&self, case: &str) -> Result<Vec<Attachment>> {
        let read = self.read_folder(Folder::Cases, false, None, std::future::pending::<()>).await?;
        Ok(reports::files_of(reports::find(&all_cases(&read).await?, case)?))
    }

    /// Also says on how many cases.
    pub async fn decide_cases<F: Future>(
        &self,
        (selection, ruling): (Selection, api::Ruling),
        text: &str,
        give_up: impl Fn() -> F,
    ) -> Result<(api::Filed, usize)> {
        let is_unread = self.casebook().await?.gaps(Folder::Cases).is_none();
        let fetch = is_unread || !matches!(selection, Selection::Cases(_));
        let read = self.read_folder(Folder::Cases, fetch, None, &give_up).await?;
        let cases =
            selection.pick(&all_cases(&read).await?).map_err(|error| unsure(error, &read))?;
        let (count, ruling) = (cases.len(), ruling.into());
        Ok((self.file(Filing::Decide { cases, ruling }, text, give_up).await?, count))
    }

    pub async fn notes<F: Future>(
        &self,
        member: MemberKey,
        fetch: bool,
        give_up: impl Fn() -> F,
    ) -> Result<api::Notes> {
        let Read { book, view, doubts } =
            self.read_folder(Folder::Notes(member), fetch, None, give_up).await?;
        let notes = book.notes(view.authority(), self.me(), member);
        let now = self.describer(view, notes.iter().map(|it| it.entry.author).collect()).await?;
        Ok(api::Notes {
            notes: notes.iter().map(|it| reports::statement(&now, it)).collect(),
            doubts,
        })
    }

    pub async fn add_note<F: Future>(
        &self,
        member: MemberKey,
        text: &str,
        give_up: impl Fn() -> F,
    ) -> Result<api::Filed> {
        self.file(Filing::Note(member), text, give_up).await
    }

    pub async fn remove_note<F: Future>(
        &self,
        (about, note): (MemberKey, EntryId),
        give_up: impl Fn() -> F,
    ) -> Result<api::Filed> {
        let is_unread = self.casebook().await?.gaps(Folder::Notes(about)).is_none();
        self.read_folder(Folder::Notes(about), is_unread, None, &give_up).await?;
        self.file(Filing::Strike { about, note }, "", give_up).await
    }

    async fn casebook(&self) -> Result<Casebook> {
        Ok(self.0.handle.call(|client, _| client.casebook()).await?)
    }

    async fn file<F: Future>(
        &self,
        filing: Filing,
        text: &str,
        give_up: impl Fn() -> F,
    ) -> Result<api::Filed> {
        let outcome = tokio::select! {
            biased;
            outcome = self.task(Command::File { filing, text: text.into() }) => Some(outcome?),
            _ = give_up() => None,
        };
        if outcome.is_none() {
            self.flush().await?;
        }
        let unproven = outcome == Some(Outcome::Filed { is_proven: false });
        Ok(api::Filed { saved: outcome.is_some(), unproven })
    }

    /// It goes on waiting for as long as entries keep coming.
    async fn read_folder<F: Future>(
        &self,
        folder: Folder,
        fetch: bool,
        since: Option<u64>,
        give_up: impl Fn() -> F,
    ) -> Result<Read> {
        let mut reading = pin!(self.task(Command::ReadReports { folder, since }));
        let (mut held, mut is_read) = (self.casebook().await?.count(), !fetch);
        while !is_read {
            tokio::select! {
                biased;
                outcome = &mut reading => is_read = outcome.map(|_| true)?,
                _ = give_up() => {
                    let count = self.casebook().await?.count();
                    if std::mem::replace(&mut held, count) == count {
                        break;
                    }
                }
            }
        }
        let (book, view) = self.0.handle.call(|it, _| (it.casebook(), it.view())).await?;
        if !folder.is_for(view.authority(), self.me()) {
            return Err(Refusal::NotPermitted.into());
        }
        let doubts =
            if is_read { reports::doubts(&book, folder) } else { vec![reports::UNREAD.into()] };
        Ok(Read { book, view, doubts })
    }

    /// One that knows the present names of these people.
    async fn describer(&self, view: View, people: BTreeSet<MemberKey>) -> Result<Describer> {
        let roster = self.roster_of(people, view.clone()).await?;
        Ok(Describer::new(view, Arc::new(roster)))
    }
}

async fn all_cases(read: &Read) -> Result<Vec<Case>> {
    let (book, view) = (read.book.clone(), read.view.clone());
    blocking(move || Ok(book.cases(view.authority(), view.me()))).await
}

/// "There is no such case" is only as sure as the reading.
fn unsure(error: folkmoot_session::Error, read: &Read) -> Error {
    match &read.doubts[..] {
        [] => error.into(),
        doubts => Error::invalid(format!("{error}, but {}", doubts.join(", and "))),
    }
}
