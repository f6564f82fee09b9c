//! Beginning from a checkpoint, and verifying it afterwards. `journal/checkpoints.md` says whom a newcomer trusts meanwhile.
//!
//! A device with none of the log [seeks](seek) one. With one, all parts go by its provisional fold while the whole log is
//! [folded beside it](verify). That fold then takes its place, and shows whether the voucher has told the truth.

mod questions;
mod seek;
mod verify;

use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::authority::{Authority, Footing};
use folkmoot_protocol::checkpoint::{self, Manifest, Offer, Warrant};
use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::ids::{CommunityId, MemberKey};
use folkmoot_protocol::wire::{Payload, Place};
use folkmoot_protocol::{codec_enum, codec_struct};
use tracing::{info, warn};

use self::seek::{Chosen, Seek, Sought};
use self::verify::Verifier;
use super::catch_up::{CatchUp, by_id};
use crate::core::Core;
use crate::io::Io;
use crate::limits::*;
use crate::log::fold::{Fold, Vouched};
use crate::log::{Log, LogState, WholeLog, rules};
use crate::net::{Incoming, Purpose, Search, SearchId};
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{LogProgress, Verification};

#[derive(Debug, Default)]
pub struct Checkpoint {
    stage: Stage,
    is_hurried: bool,
}

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Verified,
    Seeking {
        seek: Box<Seek>,
        /// So that a start goes on with it, though the disk has some of the log.
        is_stored: bool,
    },
    Provisional(Box<Provisional>),
    /// The whole fold is in use, and lacks the base. `is_named` once that is the voucher's fault.
    Baseless {
        claim: Box<Claim>,
        is_named: bool,
    },
    /// It has borne the checkpoint out, and removals that raced the base are being looked for. That can take a minute.
    BorneOut(Box<Claim>),
    Refuted(MemberKey),
}

/// The record under [`Key::Checkpoint`].
#[derive(Debug)]
enum Stored {
    Seeking,
    Provisional {
        evidence: Evidence,
        began_s: u64,
        checkpoint: Box<checkpoint::Checkpoint>,
        text_keys: Box<[u8]>,
    },
    Baseless {
        evidence: Evidence,
        is_named: bool,
    },
    Refuted {
        evidence: Evidence,
    },
    BorneOut {
        evidence: Evidence,
    },
}

codec_enum!(Stored {
    0 => Seeking,
    1 => Provisional { evidence, began_s, checkpoint, text_keys },
    2 => Baseless { evidence, is_named },
    3 => Refuted { evidence },
    4 => BorneOut { evidence },
});

/// The warrant that we went by, and the manifest as its voucher has signed it.
#[derive(Debug, Clone)]
struct Evidence {
    warrant: Warrant,
    manifest: Box<[u8]>,
}

codec_struct!(Evidence { warrant, manifest });

/// What that says.
#[derive(Debug, Clone)]
struct Claim {
    evidence: Evidence,
    voucher: MemberKey,
    offer: Offer,
}

#[derive(Debug)]
struct Provisional {
    claim: Claim,
    began_s: u64,
    verifier: Verifier,
    has_settled: bool,
    /// The search for the rotation that our link names, once it has begun.
    link_search: Option<SearchId>,
    next_objections: Duration,
}

impl Evidence {
    fn read(self, community: CommunityId) -> Result<Claim, DecodeError> {
        let manifest = Manifest::open(&self.manifest, community).ok();
        let offered = manifest.and_then(|it| Some((it.voucher, it.offer?)));
        let (voucher, offer) = offered.ok_or(DecodeError::Invalid("the stored manifest"))?;
        Ok(Claim { evidence: self, voucher, offer })
    }
}

impl Claim {
    fn vouched(&self, text_keys: Box<[u8]>) -> Vouched {
        Vouched { voucher: self.voucher, offer: self.offer.clone(), text_keys }
    }

    /// Whether events after the base have ended the owner's trust in the voucher, or her reign.
    fn is_voucher_out(&self, log: &Authority) -> bool {
        let warrant = &self.evidence.warrant;
        !log.has_powers(self.voucher)
            || log.succession().map(|succession| succession.id()) != warrant.succession
            || Warrant::of(log)
                .is_some_and(|it| it.number > warrant.number && !it.names(self.voucher))
    }

    /// Whether a base whose past the relays deny may be the voucher's invention. The owner has no need of one.
    fn may_be_made_up(&self, core: &Core) -> bool {
        self.voucher != self.evidence.warrant.owner
            && core.net.renewed_since(self.offer.at).len() < core.net.majority()
    }

    /// Whether a fold that is caught up would have the base, were that real. If the relays have lost part of the log, it would not.
    fn should_have_base(&self, log: &Authority) -> bool {
        let is_by_another = |signer| signer != self.voucher && rules::is_staff(log, signer);
        let warrant = &self.evidence.warrant;
        Warrant::of(log).is_none_or(|it| it.owner != warrant.owner || it.number >= warrant.number)
            && log.edition(Warrant::FIELD).is_some()
            && !log.waiting().any(|event| is_by_another(event.signer()))
    }
}

impl Checkpoint {
    /// For a start. Gives the fold to go by as well.
    pub fn restore(
        log: Arc<Authority>,
        records: &[(Vec<u8>, Vec<u8>)],
    ) -> Result<(Self, Fold), DecodeError> {
        let (own_key, community) = (Key::Checkpoint.to_bytes(), log.community());
        let stored = records.iter().find(|(key, _)| *key == own_key);
        let seeking =
            |is_stored| Stage::Seeking { seek: Box::new(Seek::new(is_stored)), is_stored };
        let stage = match stored.map(|(_, value)| Stored::from_bytes(value)).transpose()? {
            None if log.genesis().is_some() => Stage::Verified,
            None => seeking(false),
            Some(Stored::Seeking) => seeking(true),
            Some(Stored::Refuted { evidence }) => Stage::Refuted(evidence.read(community)?.voucher),
            Some(Stored::BorneOut { evidence }) => {
                Stage::BorneOut(Box::new(evidence.read(community)?))
            }
            Some(Stored::Baseless { evidence, is_named }) => {
                Stage::Baseless { claim: Box::new(evidence.read(community)?), is_named }
            }
            Some(Stored::Provisional { evidence, began_s, checkpoint, text_keys }) => {
                let claim = evidence.read(community)?;
                let provisional = Authority::provisional(&checkpoint.checked_before())?;
                let is_later = |key: &[u8]| matches!(Key::from_bytes(key), Ok(Key::AfterBase(_)));
                let later = records.iter().filter(|(key, _)| is_later(key));
                let later = Vec::from_iter(later.map(|(_, value)| &value[..]));
                let (whole, fold) =
                    WholeLog::restore(log, (provisional, claim.vouched(text_keys)), &later)?;
                let stage = Provisional::stage(claim, began_s, whole);
                return Ok((Self { stage, is_hurried: false }, fold));
            }
        };
        Ok((Self { stage, is_hurried: false }, Fold::new(log)))
    }

    /// Has the whole log read at full speed. No checkpoint is taken from then on.
    pub fn hurry(&mut self, io: &mut Io) {
        if !std::mem::replace(&mut self.is_hurried, true) {
            io.raise(Change::Progress(Part::Sync));
        }
    }

    pub fn verification(&self) -> Verification {
        let pending = |Claim { voucher, offer, .. }: &Claim| Verification::Pending {
            voucher: *voucher,
            base: offer.base,
            at: offer.at,
        };
        match &self.stage {
            Stage::Verified | Stage::Seeking { .. } => Verification::Verified,
            Stage::Provisional(provisional) => pending(&provisional.claim),
            Stage::Baseless { claim, is_named: false } | Stage::BorneOut(claim) => pending(claim),
            Stage::Baseless { claim, .. } => Verification::Refuted { voucher: claim.voucher },
            &Stage::Refuted(voucher) => Verification::Refuted { voucher },
        }
    }

    /// What the stored control log is of, if that is not the fold in use.
    pub fn whole_log(&mut self) -> Option<&mut WholeLog> {
        let Stage::Provisional(it) = &mut self.stage else { return None };
        Some(&mut it.verifier.whole)
    }

    pub fn progress(&self) -> Option<LogProgress> {
        let Stage::Provisional(it) = &self.stage else { return None };
        let folded = it.verifier.whole.fold.authority.frontier();
        Some(LogProgress { folded, of: it.claim.offer.offset.max(folded) })
    }

    pub fn receive(&mut self, core: &mut Core, incoming: &Incoming) {
        match (&mut self.stage, incoming.purpose) {
            (Stage::Seeking { seek, .. }, Purpose::Checkpoint) => {
                seek.receive(core, incoming);
                core.io.raise(Change::Progress(Part::Sync));
            }
            (Stage::Provisional(it), Purpose::WholeLog) => it.verifier.receive(core, incoming),
            (Stage::Provisional(it), _) if it.is_objection(core, incoming) => {
                self.hurry(&mut core.io)
            }
            _ => {}
        }
    }

    /// Says whether the search for the log has to wait for a checkpoint.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        log: &mut Log,
        catch_up: &mut CatchUp,
    ) -> bool {
        if let Stage::Seeking { seek, is_stored } = &mut self.stage {
            let sought = if self.is_hurried { Sought::GivenUp } else { seek.drive(core, fold) };
            match sought {
                Sought::Nothing => {}
                Sought::Coming => {
                    if !std::mem::replace(is_stored, true) {
                        core.io.put(Key::Checkpoint, &Stored::Seeking);
                    }
                    catch_up.stop(core);
                    return true;
                }
                Sought::Chosen(chosen) => {
                    seek.cancel(core);
                    catch_up.stop(core);
                    self.stage = begin_from(core, fold, log, *chosen);
                }
                Sought::GivenUp => {
                    seek.cancel(core);
                    if *is_stored {
                        core.io.delete(Key::Checkpoint);
                    }
                    self.stage = Stage::Verified;
                }
            }
        }
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Provisional(mut it) => {
                self.is_hurried |= it.needs_whole_log(core, fold, catch_up);
                match it.verify(core, fold, self.is_hurried) {
                    true if it.awaits_lost_past(core, fold) => {
                        catch_up.is_base_lost = true;
                        Stage::Provisional(it)
                    }
                    true => it.replace(core, fold, (log, catch_up), self.is_hurried),
                    false => Stage::Provisional(it),
                }
            }
            Stage::Baseless { claim, .. } if fold.authority.is_placed(claim.offer.base) => {
                judge(core, fold, *claim, true)
            }
            Stage::Baseless { claim, is_named: false } => {
                let readiness = catch_up.readiness(core, fold);
                let is_named = readiness.has_heard_all()
                    && readiness.has_started()
                    && claim.may_be_made_up(core)
                    && claim.should_have_base(&fold.authority);
                if is_named {
                    warn!(voucher = %claim.voucher, "the base of our checkpoint is not in the log");
                    let evidence = claim.evidence.clone();
                    core.io.put(Key::Checkpoint, &Stored::Baseless { evidence, is_named });
                }
                Stage::Baseless { claim, is_named }
            }
            Stage::BorneOut(_)
                if catch_up.readiness(core, fold).has_started()
                    && catch_up.dig.backlog.has_majority(core) =>
            {
                core.io.delete(Key::Checkpoint);
                Stage::Verified
            }
            stage => stage,
        };
        false
    }
}

fn begin_from(core: &mut Core, fold: &mut Fold, log: &mut Log, chosen: Chosen) -> Stage {
    let Chosen { warrant, manifest, contents, provisional } = chosen;
    let evidence = Evidence { warrant, manifest };
    let claim = evidence.clone().read(core.address.community).expect("it was chosen for its offer");
    info!(voucher = %claim.voucher, base = %claim.offer.base, "beginning from a checkpoint");
    let (began_s, vouched) = (core.io.unix_s(), claim.vouched(contents.text_keys.clone()));
    let (checkpoint, text_keys) = (Box::new((*contents.checkpoint).clone()), contents.text_keys);
    core.io.put(Key::Checkpoint, &Stored::Provisional { evidence, began_s, checkpoint, text_keys });
    Provisional::stage(claim, began_s, log.begin_from(core, fold, (provisional, vouched)))
}

/// For a whole fold that has the base. One that this version cannot make a checkpoint of accuses nobody. `sends_wait` for the
/// search for buried removals, as after any first join.
fn judge(core: &mut Core, fold: &Fold, claim: Claim, sends_wait: bool) -> Stage {
    if fold.authority.bears_out(&claim.offer) == Ok(false) {
        warn!(voucher = %claim.voucher, "the log does not bear our checkpoint out");
        core.io.put(Key::Checkpoint, &Stored::Refuted { evidence: claim.evidence });
        Stage::Refuted(claim.voucher)
    } else if sends_wait {
        core.io.delete(Key::Checkpoint);
        Stage::Verified
    } else {
        core.io.put(Key::Checkpoint, &Stored::BorneOut { evidence: claim.evidence.clone() });
        Stage::BorneOut(Box::new(claim))
    }
}

impl Provisional {
    fn stage(claim: Claim, began_s: u64, whole: WholeLog) -> Stage {
        Stage::Provisional(Box::new(Self {
            claim,
            began_s,
            verifier: Verifier::new(whole),
            has_settled: false,
            link_search: None,
            next_objections: Duration::ZERO,
        }))
    }

    fn is_objection(&self, core: &Core, incoming: &Incoming) -> bool {
        let (Claim { evidence, voucher, .. }, address) = (&self.claim, &core.address);
        matches!(address.control.open(&incoming.event.content), Ok(Payload::Manifest(signed))
        if Manifest::open(&signed, address.community).is_ok_and(|it| {
            evidence.warrant.names(it.voucher) && it.objections.contains(voucher)
        }))
    }

    /// Whether something has turned up that should not wait for a slow verification.
    fn needs_whole_log(&mut self, core: &mut Core, fold: &Fold, catch_up: &mut CatchUp) -> bool {
        let is_out = fold.news.in_fold() && self.claim.is_voucher_out(&fold.authority);
        catch_up.is_voucher_out |= is_out && !self.has_settled;
        self.has_settled |= fold.is_settled();
        self.lacks_link(core, fold) || is_out || catch_up.needs_whole_log()
    }

    /// A rotation from before the base may be in packs alone.
    fn lacks_link(&mut self, core: &mut Core, fold: &Fold) -> bool {
        let Some(epoch) = core.awaited_epoch(fold) else { return false };
        if self.link_search.is_none() && core.net.open().len() >= core.net.quorum() {
            let search = by_id(core, vec![epoch]).sample(PROOF_SAMPLE).whole();
            self.link_search = Some(core.net.search(search, &core.io));
        }
        fold.is_settled() && self.link_search.is_some_and(|it| core.net.finished(it).is_some())
    }

    /// Whether to keep what we have shown, though the relays lack the base's past. That ends if the staff go on without it.
    fn awaits_lost_past(&self, core: &Core, fold: &Fold) -> bool {
        let (whole, base) = (&self.verifier.whole.fold.authority, self.claim.offer.base);
        let is_anothers = |signer| signer != self.claim.voucher && rules::is_staff(whole, signer);
        let is_real = !self.claim.may_be_made_up(core)
            || fold.authority.event(base).is_some_and(|it| is_anothers(it.signer()));
        is_real && !whole.is_placed(base) && fold.authority.footing() == Footing::Vouched
    }

    /// Says whether that is over.
    fn verify(&mut self, core: &mut Core, fold: &Fold, is_hurried: bool) -> bool {
        // A clock that has been set back must not put it off.
        let waited_s = core.io.unix_s().checked_sub(self.began_s).unwrap_or(u64::MAX);
        if !is_hurried && waited_s < VERIFY_AFTER_S {
            core.io.wake_at(
                core.io.now + Duration::from_secs(VERIFY_AFTER_S.saturating_sub(waited_s)),
            );
            return false;
        }
        let Claim { evidence: Evidence { warrant, .. }, voucher, offer } = &self.claim;
        // Nobody can object to the owner.
        if !is_hurried
            && *voucher != warrant.owner
            && fold.is_settled()
            && core.io.due(self.next_objections)
        {
            self.next_objections = core.io.now + OBJECTIONS_EVERY;
            let others = warrant.vouchers.iter().copied().filter(|other| other != voucher);
            let search = Search::new(Purpose::Checkpoint, vec![core.at(Place::Manifests)]);
            core.net
                .search_unattended(search.by(others.collect()).sample(NEWEST_MANIFESTS), &core.io);
        }
        let base = fold.authority.event(offer.base).expect("a provisional fold has its base");
        self.verifier.drive(core, fold, base, !is_hurried)
    }

    fn replace(
        self,
        core: &mut Core,
        fold: &mut Fold,
        (log, catch_up): (&mut Log, &mut CatchUp),
        is_hurried: bool,
    ) -> Stage {
        let whole = self.verifier.end(core);
        log.replace(core, fold, whole);
        catch_up.begin_again(core);
        let stage = if fold.authority.is_placed(self.claim.offer.base) {
            judge(core, fold, self.claim, is_hurried)
        } else {
            let (evidence, is_named) = (self.claim.evidence.clone(), false);
            core.io.put(Key::Checkpoint, &Stored::Baseless { evidence, is_named });
            Stage::Baseless { claim: Box::new(self.claim), is_named }
        };
        catch_up.dig.puts_older_off = matches!(stage, Stage::BorneOut(_));
        // The relays have answered for the voucher's staff, who may not be the real ones.
        if !matches!(stage, Stage::Verified | Stage::BorneOut(_)) {
            LogState::Unread.enter(fold);
            core.net.restart_connections(&core.io);
            let rotations = Search::new(Purpose::Control, vec![core.at(Place::Rotations)]);
            core.net.search_unattended(rotations.sample(NEWEST_ROTATIONS), &core.io);
        }
        stage
    }
}
