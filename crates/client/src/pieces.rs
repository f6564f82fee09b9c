//! Key material: what was pushed to us, and fetching by name what was not.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::keys::{Piece, PieceCache, PieceName, Pieces};

use crate::core::Core;
use crate::limits::*;
use crate::net::{Lane, Search, SearchId};

#[derive(Debug, Default)]
struct Need {
    attempts: u32,
    /// Single relays that were asked in vain before the first attempt.
    detours: usize,
    due: Duration,
    searching: bool,
    /// Someone has asked for it since the last search ended.
    renewed: bool,
}

#[derive(Debug)]
pub struct PieceStore {
    pub cache: PieceCache,
    needs: BTreeMap<PieceName, Need>,
    searches: Vec<(SearchId, Vec<PieceName>)>,
    /// The search that asks one relay. A second would wait behind it there, and be taken for unanswered.
    direct: Option<SearchId>,
    last_used: Option<Duration>,
    /// Which relay is asked first. One that lacked a piece probably lacks the next.
    source: usize,
    /// Goes up whenever a piece arrives or a search for one ends.
    pub version: u64,
}

impl PieceStore {
    pub fn new() -> Self {
        let cache = PieceCache::new(PIECES.0);
        Self {
            cache,
            needs: BTreeMap::new(),
            searches: Vec::new(),
            direct: None,
            last_used: None,
            source: 0,
            version: 0,
        }
    }

    pub fn insert(&mut self, core: &mut Core, pusher: MemberKey, piece: Piece) {
        let needed = self.needs.remove(&piece.name()).is_some();
        self.cache.insert(Some(pusher).filter(|_| !needed), piece);
        self.last_used = Some(core.io.now);
        self.version += 1;
        core.net.stirred |= needed;
    }

    pub fn has(&self, name: &PieceName) -> bool {
        self.cache.piece(name).is_some()
    }

    /// Asks for a piece, and says whether every relay has already been asked in vain.
    pub fn need(&mut self, core: &mut Core, name: PieceName) -> bool {
        self.last_used = Some(core.io.now);
        let need = self.needs.entry(name).or_insert_with(|| {
            core.net.stirred = true;
            Need::default()
        });
        need.renewed = true;
        need.attempts > 1
    }

    pub fn drive(&mut self, core: &mut Core) {
        let ended: Vec<_> = self
            .searches
            .extract_if(.., |(search, _)| core.net.finished(*search).is_some())
            .collect();
        for (search, names) in ended {
            let direct = self.direct.take_if(|direct| *direct == search).is_some();
            let lacked =
                names.iter().filter(|name| direct && self.needs.contains_key(name)).count();
            self.source += usize::from(lacked > 0);
            for name in names {
                let Some(need) = self.needs.get_mut(&name) else { continue };
                if lacked > PIECE_DETOURS.0 && need.detours < PIECE_DETOURS.1 {
                    (need.detours, need.searching) = (need.detours + 1, false);
                    continue;
                }
                let wait = if need.attempts == 0 {
                    Duration::ZERO
                } else {
                    core.io.backoff(SEARCH_AGAIN, need.attempts)
                };
                *need = Need {
                    attempts: need.attempts + 1,
                    detours: need.detours,
                    due: core.io.now + wait,
                    searching: false,
                    renewed: false,
                };
                self.version += 1;
                core.net.stirred = true;
            }
        }
        if self.last_used.take_if(|used| core.io.due(*used + PIECES.1)).is_some() {
            // Whoever still needs something says so again.
            self.needs.clear();
            self.cache.shrink_to(PIECES_KEPT);
            (self.source, self.version) = (0, self.version + 1);
            core.net.forget(Lane::Bulk);
            core.net.stirred = true;
        }
        if self.needs.is_empty() || core.net.open().is_empty() {
            return;
        }
        let (mut first, mut again) = (Vec::new(), Vec::new());
        self.needs
            .retain(|_, need| need.renewed || need.searching || core.io.now < need.due + PIECES.1);
        for (name, need) in self
            .needs
            .iter_mut()
            .filter(|(_, need)| need.renewed && !need.searching && core.io.due(need.due))
        {
            if need.attempts == 0 && self.direct.is_some() {
                continue;
            }
            need.searching = true;
            if need.attempts == 0 {
                first.push(*name)
            } else {
                again.push(*name)
            }
            if need.attempts > 1 {
                core.net.forget(Lane::Bulk);
            }
        }
        for (names, retry) in
            [(first, false), (again, true)].into_iter().filter(|(names, _)| !names.is_empty())
        {
            let search = Search::new(
                Lane::Bulk,
                names.iter().map(|&name| core.address.control.piece_address(name)).collect(),
            );
            let search = if retry {
                search
            } else {
                search.directly().on(core.net.best(self.source).into_iter().collect())
            };
            let search = core.net.search(search, &core.io);
            self.direct = if retry { self.direct } else { Some(search) };
            self.searches.push((search, names));
        }
    }
}
