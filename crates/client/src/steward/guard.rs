//! Timing out a flooder, and locking down during a burst of joins, where staff have allowed their stewards to.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Edit, Extension, Field, Permissions, Value};
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::limits::MAX_EDITS;
use tracing::warn;

use super::Tools;
use super::presence::Presence;
use crate::core::Core;
use crate::io::{Recent, Suspect};
use crate::limits::*;
use crate::log::filters::{self, Limit};
use crate::log::fold::Fold;
use crate::log::rules;
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct Guard {
    /// Whether this steward has to hear every channel.
    pub is_listening: bool,
    suspects: Option<Recent<MemberKey, Vec<Suspect>>>,
    /// With when each was found out.
    flooders: BTreeMap<MemberKey, Duration>,
    /// How many we have let in unasked, and when.
    joins: VecDeque<(Duration, u64)>,
}

impl Guard {
    pub fn note(&mut self, core: &mut Core, fold: &Fold, new: Suspect) {
        let (authority, author) = (&**fold.authority, new.author);
        // A relay can replay what is older. And a timeout deals with all before it, even if staff end it.
        let dealt_with = rules::timeout(authority, author)
            .and_then(|(edit, _)| Some(authority.event(edit)?.at().saturating_add(1)));
        let from = core.io.unix_s().saturating_sub(PACE_WINDOW_S).max(dealt_with.unwrap_or(0));
        let counts = |it: &Suspect| it.sent_ms / 1000 >= from;
        if !counts(&new) || self.flooders.contains_key(&author) {
            return;
        }
        let suspects = self.suspects.get_or_insert_with(|| Recent::new(PACE_AUTHORS));
        let mut all = suspects.remove(&author).unwrap_or_default();
        all.retain(|it| counts(it) && it.post != new.post);
        all.drain(..all.len().saturating_sub(PACE_USES));
        all.push(Suspect { sent_ms: new.sent_ms.min(core.io.unix_ms()), ..new });
        // An honest program stops at the limit, so a flood that is sent through one shows only as this.
        let is_burst = |it: &&Suspect| {
            it.links == new.links && it.written_ms.abs_diff(new.written_ms) <= LINK_BURST_MS
        };
        let allowed = Limit::Repeats.of(authority).number as usize;
        let burst = Vec::from_iter(all.iter().filter(is_burst));
        let channels = BTreeSet::from_iter(burst.iter().map(|it| it.channel));
        // A bot's reports share a link too, but they differ, and stay in a channel or two.
        let is_at_limit = new.links.is_some()
            && allowed > 0
            && burst.len() >= allowed.max(FLOOD_POSTS)
            && (channels.len() >= FLOOD_POSTS || burst.iter().all(|it| it.text == new.text));
        if is_at_limit || all.iter().filter(|it| it.is_filtered).count() >= FLOOD_POSTS {
            self.flooders.insert(author, core.io.now);
            core.io.raise(Change::Progress(Part::Steward));
        } else {
            suspects.insert(author, all);
        }
    }

    pub fn note_joins(&mut self, core: &Core, count: u64) {
        self.joins.retain(|&(at, _)| at + JOIN_BURST > core.io.now);
        self.joins.extend((count > 0).then_some((core.io.now, count)));
    }

    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        tools: &mut Tools<'_>,
        presence: &Presence,
    ) {
        let (authority, me, now) = (&**fold.authority, core.key(), core.io.unix_s());
        let [timeout, most_joins] =
            [Limit::FloodTimeout, Limit::LockdownJoins].map(|limit| limit.of(authority).number);
        let turn = (timeout > 0 || most_joins > 0)
            .then(|| presence.turn(core, fold, Scope::Community, Permissions::MODERATE))
            .flatten();
        self.is_listening =
            timeout > 0 && turn.is_some_and(|turn| turn < GUARDS) && presence.has_stayed(core);
        self.flooders.retain(|&flooder, found| {
            timeout > 0
                && *found + Duration::from_secs(PACE_WINDOW_S) > core.io.now
                && may_time_out(authority, me, flooder, now)
        });
        if most_joins == 0 || rules::number(authority, Field::Lockdown) > 0 {
            self.joins.clear();
        }
        let Some(turn) = turn else { return };

        let joins: u64 = self.joins.iter().map(|&(_, count)| count).sum();
        let lockdown = (most_joins > 0 && joins >= most_joins).then_some((Field::Lockdown, now));
        let is_due = self.flooders.values().min().is_some_and(|&at| core.io.due(at + TURN * turn));
        let flooders = self.flooders.keys().filter(|_| is_due).take(MAX_EDITS / 2);
        let timeouts =
            flooders.map(|&flooder| (Field::Timeout(flooder), now.saturating_add(timeout)));
        let mut settings = Vec::from_iter(lockdown.into_iter().chain(timeouts));
        if settings.is_empty() {
            return;
        } else if !tools.ready {
            return core.net.attend(&core.io);
        }
        settings.push((Extension::UNASKED.field(), now));
        let edit = |(field, number)| Edit { field, value: Value::Number(number) };
        let edits = settings.into_iter().map(edit).collect();
        if let Err(refusal) = tools.pen.sign(core, fold, Action::Edit { edits }) {
            warn!(%refusal, "cannot act against a flood");
            (self.flooders, self.joins) = Default::default();
        }
    }
}

/// Whoever allowed it must not reach, through a senior's steward, those whom she could not time out herself.
fn may_time_out(authority: &Authority, me: MemberKey, flooder: MemberKey, now: u64) -> bool {
    let allowed = authority.edition(Limit::FloodTimeout.field());
    let reach = allowed.and_then(|(_, edit)| authority.event_rank(edit));
    reach.is_some_and(|reach| authority.rank(flooder) < reach.min(authority.rank(me)))
        && authority.is_member(Scope::Community, flooder)
        && !filters::is_exempt(authority, flooder)
        && rules::timeout(authority, flooder).is_none_or(|(_, until)| until <= now)
}
