//! Key material: what was pushed to us, and fetching by name what was not.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::keys::{Piece, PieceCache, PieceName, Pieces, routes};

use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Purpose, RelaySet, Search, SearchId};
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
struct Need {
    attempts: u32,
    due: Duration,
    searching: bool,
    /// A current epoch or a rotation waits for it, and not only some history.
    is_urgent: bool,
    /// Someone has asked for it since the last search ended.
    renewed: bool,
    /// The relays that have answered without it.
    denied: RelaySet,
}

#[derive(Debug)]
struct Fetch {
    search: SearchId,
    is_urgent: bool,
    /// Those that have yet to arrive.
    names: Vec<PieceName>,
    /// If some relays were left out, when it began or last brought one of its pieces.
    thrifty_since: Option<Duration>,
    /// The relays that had answered when it ended.
    answered: RelaySet,
}

impl Fetch {
    /// Whatever else is at their addresses is junk, so it is over as soon as its pieces are here.
    fn is_over(&mut self, core: &mut Core, needs: &BTreeMap<PieceName, Need>) -> bool {
        let before = self.names.len();
        self.names.retain(|name| needs.contains_key(name));
        if self.names.len() < before {
            self.thrifty_since = self.thrifty_since.map(|_| core.io.now);
        }
        // The relay that we picked may be a liar that never finishes its answer.
        let patience = PIECE_FIRST_WAIT + 2 * core.net.round_trip();
        let found = core.net.finished(self.search);
        self.answered = found.unwrap_or_default().heard(core.net.all());
        self.names.is_empty()
            || found.is_some()
            || self.thrifty_since.is_some_and(|since| core.io.due(since + patience))
    }
}

#[derive(Debug)]
pub struct PieceStore {
    pub cache: PieceCache,
    needs: BTreeMap<PieceName, Need>,
    fetches: Vec<Fetch>,
    /// How often the stock relay that was asked first has failed us. Each time, the next one takes its place.
    misses: usize,
    last_used: Option<Duration>,
    /// When a fetch last began, or brought a piece.
    progress: Duration,
    has_sought_missed: bool,
    /// Goes up whenever a piece arrives or a search for one ends.
    pub version: u64,
}

impl PieceStore {
    pub fn new() -> Self {
        let (cache, needs) = (PieceCache::new(PIECE_BYTES), BTreeMap::new());
        let (fetches, misses, last_used, progress, has_sought_missed, version) = Default::default();
        Self { cache, needs, fetches, misses, last_used, progress, has_sought_missed, version }
    }

    /// Asks the first relay of a run for the newest pieces since our epoch, so that they come with their rotation. Nothing rests on
    /// this, since whatever is missing is then fetched by name.
    pub fn seek_missed(&mut self, core: &mut Core, fold: &Fold) {
        if self.has_sought_missed {
            return;
        }
        let Some(relay) = (core.net.open() & core.net.with_feeds()).iter().next() else { return };
        self.has_sought_missed = true;
        let (authority, scope) = (&fold.authority, Scope::Community);
        let epoch = authority.epoch(scope).and_then(|epoch| authority.event(epoch));
        if let Some(epoch) = epoch.filter(|_| fold.is_member()) {
            let routes =
                routes(&core.key()).map(|it| core.address.control.route_address(scope, it));
            let search =
                Search::new(Purpose::Control, routes.into()).since(epoch.at().saturating_add(1));
            let search = search.sample(MISSED_PIECES).below(MISSED_PIECE_BYTES);
            core.net.search_unattended(search.at(Priority::Chat).on(relay.into()), &core.io);
        }
    }

    pub fn insert(&mut self, core: &mut Core, pusher: MemberKey, piece: Piece) {
        let needed = self.needs.remove(&piece.name()).is_some();
        self.cache.insert(Some(pusher).filter(|_| !needed), piece);
        self.last_used = Some(core.io.now);
        core.io.agenda.set_for(Part::Pieces, core.io.now + PIECES_LINGER);
        self.version = self.version.saturating_add(1);
        if needed {
            self.progress = core.io.now;
            core.io.raise(Change::Keys);
        }
    }

    pub fn has(&self, name: &PieceName) -> bool {
        self.cache.piece(name).is_some()
    }

    pub fn is_needed(&self, name: &PieceName) -> bool {
        self.needs.contains_key(name)
    }

    /// Whether a majority of the relays has kept its disk and says that it lacks a piece. A search can also fail because of our own line.
    pub fn is_denied(&self, core: &Core, name: &PieceName) -> bool {
        self.needs
            .get(name)
            .is_some_and(|need| (need.denied & core.net.witnesses()).len() >= core.net.majority())
    }

    /// Asks for a piece, and says whether every relay has already been asked in vain.
    pub fn need(&mut self, core: &mut Core, name: PieceName) -> bool {
        self.want(core, name, true)
    }

    /// The same. Unless it is urgent, it yields to the log and to chat, and is not downloaded twice to save time.
    pub fn want(&mut self, core: &mut Core, name: PieceName, is_urgent: bool) -> bool {
        self.last_used = Some(core.io.now);
        let need = self.needs.entry(name).or_insert_with(|| {
            core.io.raise(Change::Keys);
            Need::default()
        });
        if is_urgent && !std::mem::replace(&mut need.is_urgent, true) {
            need.searching = false;
        }
        need.renewed = true;
        need.attempts > 1
    }

    pub fn drive(&mut self, core: &mut Core) {
        let ended: Vec<_> =
            self.fetches.extract_if(.., |fetch| fetch.is_over(core, &self.needs)).collect();
        for Fetch { search, is_urgent, names, thrifty_since, answered } in ended {
            core.net.cancel(search);
            self.misses += usize::from(thrifty_since.is_some() && !names.is_empty());
            for name in names {
                let need = self.needs.get_mut(&name).filter(|need| need.is_urgent == is_urgent);
                let Some(need) = need else { continue };
                let wait = if need.attempts == 0 {
                    Duration::ZERO
                } else {
                    core.io.backoff(SEARCH_AGAIN, need.attempts)
                };
                *need = Need {
                    attempts: need.attempts + 1,
                    due: core.io.now + wait,
                    searching: false,
                    is_urgent,
                    renewed: false,
                    denied: need.denied | answered,
                };
                self.version = self.version.saturating_add(1);
                core.io.raise(Change::Keys);
            }
        }
        if self.last_used.take_if(|used| core.io.due(*used + PIECES_LINGER)).is_some() {
            // Whoever still needs something says so again.
            self.needs.clear();
            self.cache.shrink_to(PIECES_KEPT);
            self.version = self.version.saturating_add(1);
            core.io.raise(Change::Keys);
        }
        if !self.needs.is_empty() && !core.net.open().is_empty() {
            [true, false].into_iter().for_each(|is_urgent| self.fetch(core, is_urgent));
        }
    }

    fn fetch(&mut self, core: &mut Core, is_urgent: bool) {
        // Searches take turns on a relay with feeds, and each takes two round trips however little it brings. Every piece of a
        // forest names a few more, so those are gathered for as long as the line has work.
        let is_full = self.fetches.iter().filter(|fetch| fetch.is_urgent == is_urgent).count()
            >= PIECE_FETCHES_AT_ONCE + (core.net.open() - core.net.with_feeds()).len();
        if is_full && !core.io.due(self.progress + PIECE_FIRST_WAIT + 2 * core.net.round_trip()) {
            return;
        }
        let (mut first, mut again) = (Vec::new(), Vec::new());
        self.needs.retain(|_, need| {
            need.renewed || need.searching || core.io.now < need.due + PIECES_LINGER
        });
        let needs = self.needs.iter_mut().filter(|(_, need)| need.is_urgent == is_urgent);
        for (name, need) in
            needs.filter(|(_, need)| need.renewed && !need.searching && core.io.due(need.due))
        {
            need.searching = true;
            if need.attempts == 0 { first.push(*name) } else { again.push(*name) }
        }
        for (names, retry) in
            [(first, false), (again, true)].into_iter().filter(|(names, _)| !names.is_empty())
        {
            let search = Search::new(
                Purpose::Control,
                names.iter().map(|&name| core.address.control.piece_address(name)).collect(),
            );
            let turn = self.misses + self.fetches.len();
            let relays = if retry { core.net.all() } else { core.net.thrifty(turn) };
            let thrifty_since = (relays != core.net.all()).then_some(core.io.now);
            // Most pieces are by sitting staff, whom no junk can bury.
            let search = match retry {
                true => search,
                false => {
                    search.by(core.net.staff().to_vec()).led(LED_PIECES.min(names.len() as u32))
                }
            };
            let priority = if is_urgent { Priority::Rotation } else { Priority::LateChat };
            let search = core.net.search(search.at(priority).on(relays), &core.io);
            self.progress = core.io.now;
            self.fetches.push(Fetch {
                search,
                is_urgent,
                names,
                thrifty_since,
                answered: RelaySet::default(),
            });
        }
    }
}
