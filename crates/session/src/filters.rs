//! Changing a community's filters, and applying them to stored posts.

use std::collections::BTreeSet;

use folkmoot_client::{
    BLOCKED_ENTRIES, Blocked, Limit, Refusal, Setting, StaffCommand, View, exemption, in_words,
};
use folkmoot_protocol::control::Field;
use rand::CryptoRng;

use crate::api::{self, FiltersChange, Id, PostMark};
use crate::timeline::Post;
use crate::{Error, Result, staff};

pub fn describe(view: &View) -> api::Filters {
    let (filters, mut words, mut domains) = (view.filters(), Vec::new(), Vec::new());
    for entry in BTreeSet::from_iter(filters.entries().iter().map(|(_, entry)| entry)) {
        match entry {
            Blocked::Word(word) => words.push(word.clone()),
            Blocked::Domain(domain) => domains.push(domain.clone()),
        }
    }
    api::Filters {
        words,
        domains,
        partial: !filters.is_whole(),
        mentions: filters.limit(Limit::Mentions),
        repeats: filters.limit(Limit::Repeats),
        any_repeats: filters.limit(Limit::AnyRepeats),
        newcomer_wait_seconds: filters.limit(Limit::NewcomerWait),
        flood_timeout_seconds: filters.limit(Limit::FloodTimeout),
        lockdown_joins: filters.limit(Limit::LockdownJoins),
        exempt_roles: view.exempt_roles().into_iter().map(Id).collect(),
    }
}

/// The entry that blocks `text`, in words.
pub fn blocking(view: &View, text: &str) -> Option<String> {
    view.filters().find(text).map(ToString::to_string)
}

/// Nothing if all that it blocks is blocked already.
pub fn change(
    view: &View,
    change: FiltersChange,
    rng: &mut impl CryptoRng,
) -> Result<Option<StaffCommand>> {
    if change == FiltersChange::default() {
        return Err(Error::invalid("nothing was changed"));
    } else if !view.may(folkmoot_protocol::control::Permissions::MODERATE) {
        return Err(Refusal::NotPermitted.into());
    }
    let mut edits = list_edits(view, &change, rng)?;
    for (limit, number, name) in [
        (Limit::Mentions, change.mentions, "the limit on mentions"),
        (Limit::Repeats, change.repeats, "a limit on repeats"),
        (Limit::AnyRepeats, change.any_repeats, "a limit on repeats"),
        (Limit::NewcomerWait, change.newcomer_wait_seconds, "a newcomer's wait"),
        (Limit::FloodTimeout, change.flood_timeout_seconds, "a flooder's timeout"),
        (Limit::LockdownJoins, change.lockdown_joins, "the number of joins"),
    ] {
        if number > Some(limit.most()) {
            let most = amount(limit, limit.most());
            return Err(Error::invalid(format!("{name} can be at most {most}")));
        }
        edits.extend(number.map(|number| limit.set_to(number)));
    }
    for (roles, is_exempt) in [(change.exempt_roles, true), (change.unexempt_roles, false)] {
        for Id(role) in roles.into_iter().flatten() {
            if staff::member_role(view, role)?.open && is_exempt {
                return Err(Error::invalid("anyone can pick that role, so it cannot be exempt"));
            }
            edits.push((exemption(role), Setting::Flag(is_exempt)));
        }
    }
    Ok((!edits.is_empty()).then_some(StaffCommand::Edit(edits)))
}

fn list_edits(
    view: &View,
    change: &FiltersChange,
    rng: &mut impl CryptoRng,
) -> Result<Vec<(Field, Setting)>> {
    let full = || format!("a community can block at most {BLOCKED_ENTRIES} words and domains");
    let parse = |words: &Option<Vec<String>>, domains: &Option<Vec<String>>| {
        let [words, domains] = [words, domains].map(|texts| texts.as_deref().unwrap_or_default());
        if words.len() + domains.len() > BLOCKED_ENTRIES {
            return Err(Refusal::Invalid(full()));
        }
        let words = words.iter().map(|word| Blocked::word(word));
        words.chain(domains.iter().map(|domain| Blocked::domain(domain))).collect()
    };
    let mut added: BTreeSet<_> = parse(&change.add_words, &change.add_domains)?;
    let removed = parse(&change.remove_words, &change.remove_domains)?;
    let filters = view.filters();
    let (gone, kept): (Vec<_>, Vec<_>) =
        filters.entries().iter().partition(|(_, entry)| removed.contains(entry));
    if let Some(absent) = removed.iter().find(|&it| gone.iter().all(|(_, entry)| entry != it)) {
        return Err(Error::invalid(format!("{absent} is not blocked")));
    }
    kept.iter().for_each(|(_, entry)| _ = added.remove(entry));
    if kept.len() + added.len() > BLOCKED_ENTRIES {
        return Err(Error::invalid(full()));
    }
    let removals = gone.into_iter().map(|&(field, _)| (field, Setting::Flag(false)));
    Ok(removals.chain(added.iter().map(|entry| entry.add(rng))).collect())
}

fn amount(limit: Limit, number: u64) -> String {
    match limit {
        Limit::NewcomerWait | Limit::FloodTimeout => in_words(number),
        _ => number.to_string(),
    }
}

/// For the audit log.
pub(crate) fn setting_in_words(limit: Limit, number: u64) -> String {
    let amount = amount(limit, number);
    match (limit, number) {
        (Limit::Mentions, 0) => "ended the limit on mentions".into(),
        (Limit::Mentions, _) => format!("limited mentions to {amount}"),
        (Limit::Repeats, 0) => "ended the limit on repeats".into(),
        (Limit::Repeats, _) => format!("limited repeats to {amount}"),
        (Limit::AnyRepeats, 0) => "ended the limit on repeats of any text".into(),
        (Limit::AnyRepeats, _) => format!("limited repeats of any text to {amount}"),
        (Limit::NewcomerWait, 0) => "ended the wait for newcomers".into(),
        (Limit::NewcomerWait, _) => format!("made newcomers wait {amount}"),
        (Limit::FloodTimeout, 0) => "stopped stewards timing out flooders".into(),
        (Limit::FloodTimeout, _) => format!("let stewards time out a flooder for {amount}"),
        (Limit::LockdownJoins, 0) => "stopped stewards locking down".into(),
        (Limit::LockdownJoins, _) => format!("let stewards lock down at {amount} joins a minute"),
    }
}

/// Gives a stored post the mark that the present lists call for, so that a new entry folds earlier posts and an undo unfolds them.
pub fn review(view: &View, post: &mut Post) {
    let filters = view.filters();
    let was_filtered = post.mark.is_some_and(PostMark::is_filter);
    if filters.entries().is_empty() && !was_filtered {
        return;
    }
    post.reactions.retain_mut(|reaction| {
        if filters.find(&reaction.emoji).is_some() {
            reaction.by.retain(|&by| !view.filters_bind(by, post.channel));
        }
        !reaction.by.is_empty()
    });
    let is_on = |limit| filters.limit(limit) > 0;
    let kept = post.mark.filter(|mark| match mark {
        PostMark::BlockedWord | PostMark::BlockedDomain => !filters.is_whole(),
        PostMark::TooManyMentions => is_on(Limit::Mentions),
        PostMark::Repeated => is_on(Limit::Repeats) || is_on(Limit::AnyRepeats),
        PostMark::NewcomersLink => is_on(Limit::NewcomerWait),
        PostMark::OverSlowMode | PostMark::RemovalPending | PostMark::Unsynced => false,
    });
    let mut texts = [&post.text].into_iter().chain(post.files.iter().map(|file| &file.name));
    let listed = texts.find_map(|text| filters.find(text)).map(|entry| entry.mark().into());
    match listed.or(kept).filter(|_| view.filters_bind(post.author, post.channel)) {
        Some(mark) => (post.mark, post.mentions_me) = (Some(mark), false),
        None if was_filtered => post.mark = None,
        None => {}
    }
}
