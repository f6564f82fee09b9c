//! Paging back through a channel, across every address that it has had.

use std::time::Duration;

use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::wire::Tag;

use super::Reader;
use crate::core::Core;
use crate::epochs::Epochs;
use crate::limits::*;
use crate::net::{Found, Lane, Search, SearchId};
use crate::{Event, Outcome, Refusal, Task};

#[derive(Debug, Clone, Copy)]
struct Page {
    channel: ChannelId,
    until: Option<u64>,
    count: usize,
}

#[derive(Debug)]
enum Stage {
    Asked,
    /// With how many searches there have been.
    Searching(SearchId, Vec<Tag>, u32),
    /// Waiting for the keys of what was found, since this many envelopes were locked.
    Opening {
        found: Found,
        tags: Vec<Tag>,
        locked: usize,
        since: Duration,
    },
}

#[derive(Debug, Default)]
pub struct History {
    tasks: Vec<(Task, Page, Stage)>,
}

impl History {
    pub fn ask(&mut self, task: Task, channel: ChannelId, until: Option<u64>, count: usize) {
        self.tasks.push((task, Page { channel, until, count }, Stage::Asked));
    }

    pub fn drive(&mut self, core: &mut Core, reader: &mut Reader, epochs: &mut Epochs) {
        if self.tasks.is_empty() {
            return;
        }
        let mut running =
            self.tasks.iter().filter(|(.., stage)| !matches!(stage, Stage::Asked)).count();
        self.tasks.retain_mut(|(task, page, stage)| {
            if matches!(stage, Stage::Asked) {
                if running >= HISTORIES_AT_ONCE {
                    return true;
                }
                running += 1;
            }
            let Some(result) = advance(*page, stage, core, reader, epochs) else { return true };
            core.io.emit(Event::Finished { task: *task, result });
            core.net.stirred = true;
            false
        });
        if self.tasks.iter().all(|(.., stage)| matches!(stage, Stage::Asked)) {
            reader.drop_history();
            core.net.forget(Lane::History);
        }
    }
}

fn advance(
    Page { channel, until, count }: Page,
    stage: &mut Stage,
    core: &mut Core,
    reader: &Reader,
    epochs: &mut Epochs,
) -> Option<Result<Outcome, Refusal>> {
    let search = |core: &mut Core, tags: Vec<Tag>, tries: u32| {
        // It may be on the very relay that was last out of reach.
        core.net.summon_absent(&core.io);
        let search = Search::new(Lane::History, tags.clone()).until(until).newest(count);
        Stage::Searching(core.net.search(search, &core.io), tags, tries + 1)
    };
    if matches!(stage, Stage::Asked) {
        let scope = channel.scope();
        let secrets = core.keyring.addresses(&core.authority, scope);
        let inside = core.scopes.contains(&scope);
        // With too few relays for a quorum, whatever the rest hold must still be found.
        let tried = core.informed;
        if tried && !inside && secrets.is_empty() && core.authority.genesis().is_some() {
            return Some(Err(if core.is_member() {
                Refusal::NotInChannel
            } else {
                Refusal::NotMember
            }));
        }
        let has_key =
            core.authority.epoch(scope).is_none_or(|epoch| !epochs.is_coming(core, epoch));
        if !tried || !has_key || (secrets.is_empty() && core.authority.epoch(scope).is_some()) {
            return None;
        }
        if inside && epochs.try_for_rivals(core, scope) {
            return None;
        }
        let tags: Vec<_> =
            secrets.iter().map(|(_, secret)| Tag::channel(secret, channel)).collect();
        *stage = search(core, tags, 0);
    }
    if let Stage::Searching(id, tags, tries) = stage {
        let (found, tags) = (core.net.finished(*id)?, std::mem::take(tags));
        // Liars are the quickest to answer, so the rest must not be given up for a fault of our own.
        let cut_short = found.answered.count() < core.net.count()
            && core.net.interrupted(&core.io) > Some(found.began);
        if (cut_short || found.answered.is_empty()) && *tries < HISTORY_TRIES {
            *stage = search(core, tags, *tries);
            return None;
        }
        *stage = Stage::Opening { found, tags, locked: usize::MAX, since: core.io.now };
    }
    let Stage::Opening { found, tags, locked, since } = stage else { return None };
    let (now_locked, coming) = reader.locked_history(core, epochs, tags);
    if now_locked < *locked {
        (*locked, *since) = (now_locked, core.io.now);
    }
    let since = core.net.interrupted(&core.io).map_or(*since, |time| time.max(*since));
    if coming && !core.io.due(since + HISTORY_KEY_WAIT) {
        return None;
    }
    // A minority may be all that holds the rest, or may be lying to keep us paging. It must have had something to show.
    let next = found.next.filter(|&next| {
        let newest =
            reader.history_seconds.range(..=(channel, until.unwrap_or(u64::MAX))).next_back();
        found.continuing.count() >= found.answered.without(found.continuing).count()
            || newest.is_some_and(|&newest| newest > (channel, next))
    });
    let believed =
        if next.is_some() { found.answered } else { found.answered.without(found.continuing) };
    let unanswered = core.net.count().saturating_sub(believed.count());
    Some(Ok(Outcome::History { next, locked: now_locked + reader.overflowed, unanswered }))
}
