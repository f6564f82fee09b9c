//! Which of the messages that a reader gets run into the community's filters.

use folkmoot_protocol::ids::MemberKey;

use super::held::{Held, Way};
use super::pace::{Ledger, Posting, Use};
use super::restrictions::Case;
use crate::PostMark;
use crate::core::Core;
use crate::io::{Notice, Recent, Suspect};
use crate::keys::Keys;
use crate::limits::*;
use crate::log::filters::{self, Filters};
use crate::log::fold::Fold;
use crate::wording::{Gist, digest};

/// Each has a ledger of its own, since any relay can replay an old post, and must not use up what its author may say now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    Timely,
    /// It came live, long after its date. It counts for when it came, or backdating would get round the limits.
    Late,
    Fetched,
}

#[derive(Debug)]
pub struct Filtering {
    /// Whether a steward wants to hear of each [`Suspect`].
    pub is_guarding: bool,
    ledgers: Recent<(MemberKey, Lane), Ledger>,
    /// Nearly every post is plain and never repeated. It gets only a place here, by its author and text, until one is.
    firsts: Vec<Option<(u64, Use)>>,
}

impl Filtering {
    pub fn new() -> Self {
        let ledgers = Recent::new(PACE_AUTHORS);
        Self { is_guarding: false, ledgers, firsts: Vec::new() }
    }

    /// It may be asked again. If a post has its mark only because it came late, the Unix second at which to do so comes with that.
    /// A slow relay can make honest posts come together, and lifting their marks in turn gains a backdater nothing.
    pub fn judge(
        &mut self,
        core: &mut Core,
        (fold, keys): (&Fold, &Keys),
        case: &Case<'_>,
        held: &Held,
    ) -> Option<(PostMark, Option<u64>)> {
        let (message, content) = (case.message, &case.message.content);
        let (at, author) = (case.at.min(case.now), content.author);
        let posting = Posting::of(content, message.id, at)?;
        let filters = fold.filters.get(case.authority, &keys.keyring);
        let set_by = if case.live { u64::MAX } else { at };
        let lane = match held.way {
            Way::Live if case.at > message.sent_ms / 1000 => Lane::Late,
            Way::Live => Lane::Timely,
            Way::Backlog | Way::History => Lane::Fetched,
        };
        let is_direct = fold.conversations.contains(content.channel);
        let by_its_clock = at.saturating_add(CLOCK_TOLERANCE_MS / 1000);
        let by_itself = filters.mark(case.authority, content, (by_its_clock, set_by));
        let mark = by_itself.or_else(|| {
            (!is_direct).then(|| self.count((author, lane), &posting, (&filters, set_by)))?
        });
        let is_only_late = lane == Lane::Late
            && mark != by_itself
            && Posting::of(content, message.id, message.sent_ms / 1000).is_some_and(|as_dated| {
                self.count((author, Lane::Fetched), &as_dated, (&filters, set_by)).is_none()
            });
        let links = match posting.gist {
            Some(Gist::Links { links, .. }) => Some(links),
            _ => None,
        };
        let is_watched = self.is_guarding && !is_direct && held.way != Way::History;
        let parties = (case.authority, &**fold.conversations);
        if mark.is_none() && !(is_watched && links.is_some())
            || !filters::binds(parties, core.key(), author, content.channel)
            || case.may_be_by_staff()
        {
            return None;
        }
        if is_watched {
            let post = content.body.amends().unwrap_or(message.id);
            let (sent_ms, written_ms) = (message.sent_ms, content.written_ms);
            let is_listed = matches!(mark, Some(PostMark::BlockedWord | PostMark::BlockedDomain));
            let is_excused = is_only_late || is_listed && may_not_have_known(case, &filters);
            let is_filtered = mark.is_some() && !is_excused;
            let (text, channel) = (digest(filters::text_of(&content.body)), content.channel);
            let suspect =
                Suspect { author, post, sent_ms, written_ms, links, text, channel, is_filtered };
            core.io.notify(Notice::Suspect(suspect));
        }
        Some((mark?, is_only_late.then_some(case.now.saturating_add(READERS_PACE_WINDOW_S))))
    }

    fn count(
        &mut self,
        key: (MemberKey, Lane),
        posting: &Posting<'_>,
        limits: (&Filters, u64),
    ) -> Option<PostMark> {
        let mut ledger = match (self.ledgers.remove(&key), posting.as_plain()) {
            (Some(ledger), _) => ledger,
            (None, Some(only)) => Ledger(vec![self.earlier(key, only)?]),
            (None, None) => Ledger::default(),
        };
        let verdict = ledger.admit(posting, limits, READERS_PACE_WINDOW_S);
        self.ledgers.insert(key, ledger);
        verdict.err()
    }

    /// The post that this one repeats. If there is none, this one takes the place.
    fn earlier(&mut self, (author, lane): (MemberKey, Lane), new: Use) -> Option<Use> {
        self.firsts.resize(PACE_FIRST_POSTS, None);
        let name = u64::from_le_bytes(*author.0.first_chunk()?) ^ u64::from(new.what());
        let name = name.wrapping_add(lane as u64);
        let earlier = self.firsts[name as usize % PACE_FIRST_POSTS].replace((name, new));
        earlier.filter(|&(other, _)| other == name).map(|(_, earlier)| earlier)
    }
}

/// Whether a message may have been sent before the newest entry of the lists had reached its author.
fn may_not_have_known(case: &Case<'_>, filters: &Filters) -> bool {
    filters.last_added.and_then(|edit| case.authority.event(edit)).is_some_and(|edit| {
        case.message.sent_ms / 1000 <= edit.at().saturating_add(RESUME_SLACK_S)
            && !case.follows(edit.id())
    })
}
