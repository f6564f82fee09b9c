//! Lists of accounts, each with the name on its latest stored message in place of the one that it joined with.

use std::collections::BTreeSet;

use foldhash::HashMap;
use folkmoot_client::{Command, Listing, Member, View};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_session::name_tags::Tag;
use folkmoot_session::names;
use folkmoot_session::present::{Roster, Wanted};

use super::Community;
use crate::limits::ACCOUNTS_FROM_THE_FOLD;
use crate::store::Reader;
use crate::{Error, Result, blocking};

const ALL: Scope = Scope::Community;

impl Community {
    /// In the order of their keys.
    pub async fn members(&self) -> Result<Vec<Member>> {
        self.members_in(self.view().await?).await
    }

    /// The same from a view that the caller has.
    pub async fn members_in(&self, view: View) -> Result<Vec<Member>> {
        Ok(self.listing(view.clone(), self.known_members(&view).await?).await?.members)
    }

    /// A checkpoint lists nobody by key. So until it is verified, the earlier members are known only as the authors of stored posts.
    async fn known_members(&self, view: &View) -> Result<Vec<MemberKey>> {
        let log = view.authority().clone();
        if !log.is_provisional() {
            return blocking(move || Ok(log.members(ALL).collect())).await;
        }
        let authors = self.read(Reader::dated_names).await?.into_keys();
        let authors = authors.filter(|&key| log.is_member(ALL, key));
        Ok(BTreeSet::from_iter(log.members(ALL).chain(authors)).into_iter().collect())
    }

    pub async fn banned(&self) -> Result<Vec<Member>> {
        self.accounts(self.view().await?, |log| log.banned().collect()).await
    }

    /// Those who were kicked or have left, and are not banned.
    pub async fn departed(&self) -> Result<Vec<Member>> {
        let departed =
            |log: &Authority| log.former_members(ALL).filter(|&key| !log.is_banned(key)).collect();
        self.accounts(self.latest_view().await?, departed).await
    }

    /// The former members, but for the purged.
    pub async fn former_members(&self, view: View) -> Result<Vec<Member>> {
        let mut all = self.accounts(view.clone(), |log| log.former_members(ALL).collect()).await?;
        all.retain(|member| !view.is_purged(member.key));
        Ok(all)
    }

    /// At least all the members and former members whom an `@` in `text` may mean. One before the name of a former member does not mean a
    /// member with a shorter one.
    ///
    /// A checkpoint has no names. So until that is verified, it fails with [`Error::NameAwaitsLog`] unless each name is sure, as
    /// those of the accounts that the writer has `picked` are.
    pub async fn mentionable(
        &self,
        view: &View,
        text: &str,
        picked: &[MemberKey],
    ) -> Result<Vec<Member>> {
        let mut keys = self.bearers(view, Tag::mentioned_in(text)).await?;
        keys.retain(|&key| view.can_be_named(key));
        let accounts = self.accounts(view.clone(), |_| keys.into_iter().collect()).await?;
        if view.is_provisional() {
            let crowds = names::crowds(view);
            let crowds = crowds.iter().map(|(name, key)| (name.as_str(), *key));
            let known = accounts.iter().map(|it| (it.name.as_str(), it.key)).chain(crowds);
            if names::may_mean_others(known, picked, text) {
                self.command(Command::Verify).await?;
                return Err(Error::NameAwaitsLog);
            }
        }
        Ok(accounts)
    }

    /// At least all the members, former members and banned accounts that one of `who` may mean. Those among them that a command
    /// can act on will do for [`Self::resolve`].
    pub async fn candidates(&self, view: &View, who: &[String]) -> Result<Vec<Member>> {
        let keys = self.meant_by(view, who).await?;
        self.accounts(view.clone(), |_| keys).await
    }

    /// The same, each with its name in the log.
    pub(super) async fn logged_as(&self, view: View, who: &[String]) -> Result<Vec<Member>> {
        let keys = self.meant_by(&view, who).await?;
        Ok(self.logged(view, keys).await?.members)
    }

    async fn meant_by(&self, view: &View, who: &[String]) -> Result<Vec<MemberKey>> {
        let log = view.authority();
        let (whole, names): (Vec<_>, Vec<_>) =
            who.iter().partition(|it| it.parse::<MemberKey>().is_ok());
        let mut keys = BTreeSet::from_iter(whole.into_iter().filter_map(|it| it.parse().ok()));
        if !names.is_empty() {
            let (tags, starts): (Vec<_>, Vec<_>) =
                names.into_iter().map(|it| Tag::meant_by(it)).unzip();
            let tags = BTreeSet::from_iter(tags.into_iter().flatten());
            let mut aliases = self.read(Reader::aliases).await?;
            aliases.extend(self.0.handle.call(|client, _| client.applicant_names()).await?);
            aliases.retain(|(name, _)| Tag::of(name).any(|tag| tags.contains(&tag)));
            keys.extend(
                aliases.into_iter().map(|(_, key)| key).chain(self.bearers(view, tags).await?),
            );
            keys.extend(
                starts.iter().flatten().flat_map(|start| log.accounts_starting_with(start)),
            );
        }
        keys.retain(|&key| {
            log.is_member(ALL, key) || log.is_former_member(ALL, key) || log.is_banned(key)
        });
        Ok(keys.into_iter().collect())
    }

    /// A roster of only the members among `keys`.
    pub(super) async fn roster_of(&self, keys: BTreeSet<MemberKey>, view: View) -> Result<Roster> {
        let present = keys.into_iter().filter(|&key| view.authority().is_member(ALL, key));
        let (listing, mut roster) =
            (self.listing(view.clone(), present.collect()).await?, Roster::default());
        roster.update(&view, None, listing);
        Ok(roster)
    }

    /// `roster` as it is in `view`, and with whomever it has been asked for.
    pub async fn update_roster(&self, roster: Roster, view: View) -> Result<Roster> {
        Ok(self.roster_in(roster, view, true).await?.expect("it has waited"))
    }

    /// The same, but nothing if it has been asked for looks while [the directory is far behind](Self::is_directory_far_behind).
    pub async fn update_roster_promptly(
        &self,
        roster: Roster,
        view: View,
    ) -> Result<Option<Roster>> {
        self.roster_in(roster, view, false).await
    }

    async fn roster_in(
        &self,
        mut roster: Roster,
        view: View,
        waits: bool,
    ) -> Result<Option<Roster>> {
        let renamed;
        (renamed, roster.renamings) =
            self.0.dispatch.store.message_writer.renamed_since(roster.renamings);
        roster.prepare_for(&view);
        let mut outdated = roster.outdated(&view).map(|keys| &keys | &renamed);
        if let Some(keys) = &mut outdated {
            let Wanted { keys: wanted, looks } = roster.take_wanted();
            keys.extend(wanted);
            if keys.len() <= ACCOUNTS_FROM_THE_FOLD
                && let Some(roster) = self.update_few(&roster, &view, keys, &looks).await?
            {
                return Ok(Some(roster));
            } else if !waits && !looks.is_empty() && self.is_directory_far_behind().await? {
                return Ok(None);
            }
            keys.extend(self.bearers(&view, looks).await?);
        }
        let present = match (outdated.clone(), view.authority().clone()) {
            (Some(keys), log) => {
                blocking(move || {
                    Ok(keys.into_iter().filter(|&it| log.is_member(ALL, it)).collect())
                })
                .await?
            }
            (None, _) => self.known_members(&view).await?,
        };
        let listing = self.listing(view.clone(), present).await?;
        blocking(move || {
            roster.update(&view, outdated.as_ref(), listing);
            Ok(Some(roster))
        })
        .await
    }

    /// The usual update, in one reading of the archive at most. Nothing if the directory wants tending, or the looks have many bearers.
    async fn update_few(
        &self,
        roster: &Roster,
        view: &View,
        keys: &BTreeSet<MemberKey>,
        looks: &BTreeSet<Tag>,
    ) -> Result<Option<Roster>> {
        let (mut roster, view, mut keys, looks) =
            (roster.clone(), view.clone(), keys.clone(), looks.clone());
        if looks.is_empty() && !keys.iter().any(|&key| view.authority().is_member(ALL, key)) {
            roster.update(&view, Some(&keys), Listing::default());
            return Ok(Some(roster));
        }
        let update = move |reader: &Reader| {
            if !looks.is_empty() {
                if super::directory::wants_tending(&view, &reader.archive.coverage(&view)?) {
                    return Ok(None);
                }
                keys.extend(reader.archive.bearers(&view, &looks)?);
            }
            if keys.len() > ACCOUNTS_FROM_THE_FOLD {
                return Ok(None);
            }
            let mut listing = view.listing(keys.iter().copied());
            let names = reader.dated_names_of(listing.members.iter().map(|it| it.key))?;
            rename(&view, &mut listing.members, names);
            roster.update(&view, Some(&keys), listing);
            Ok(Some(roster))
        };
        self.read(update).await
    }

    /// One who was never a member has no name.
    pub(super) async fn accounts(
        &self,
        view: View,
        keys: impl FnOnce(&Authority) -> Vec<MemberKey> + Send + 'static,
    ) -> Result<Vec<Member>> {
        let log = view.authority().clone();
        Ok(self.listing(view, blocking(move || Ok(keys(&log))).await?).await?.members)
    }

    async fn listing(&self, view: View, keys: Vec<MemberKey>) -> Result<Listing> {
        let names = match keys.clone() {
            none if none.is_empty() => return Ok(Listing::default()),
            few if few.len() <= ACCOUNTS_FROM_THE_FOLD => {
                self.read(move |reader| reader.dated_names_of(few)).await?
            }
            _ => self.read(Reader::dated_names).await?,
        };
        let mut listing = self.logged(view.clone(), keys).await?;
        blocking(move || {
            rename(&view, &mut listing.members, names);
            Ok(listing)
        })
        .await
    }

    /// As the log has them.
    async fn logged(&self, view: View, keys: Vec<MemberKey>) -> Result<Listing> {
        let (known, others) = if keys.len() <= ACCOUNTS_FROM_THE_FOLD {
            (Vec::new(), keys)
        } else {
            self.tend_directory().await?;
            let view = view.clone();
            self.read(move |reader| reader.archive.accounts(&view, &keys)).await?
        };
        blocking(move || {
            let (present, absent): (Vec<_>, Vec<_>) =
                others.into_iter().partition(|&key| view.authority().is_member(ALL, key));
            let mut listing = view.listing(present);
            listing.members.extend(known.into_iter().chain(view.accounts(absent)));
            listing.members.sort_unstable_by_key(|member| member.key);
            Ok(listing)
        })
        .await
    }
}

/// Gives each member the name of their latest stored message, unless they have joined under another since.
fn rename(view: &View, members: &mut [Member], mut names: HashMap<MemberKey, (String, u64)>) {
    for member in members {
        let Some((name, at_ms)) = names.remove(&member.key) else { continue };
        let has_rejoined_since = at_ms / 1000 < member.joined_at
            && view.authority().admissions(ALL, member.key).len() > 1;
        if !name.is_empty() && (!has_rejoined_since || member.name.is_empty()) {
            member.name = name;
        }
    }
}
