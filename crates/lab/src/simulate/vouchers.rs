//! Turns checkpoints on in a plot, and plays the vouchers who lie or go, and the staff who spoil.

use folkmoot_check::{SECOND, Time};
use folkmoot_protocol::checkpoint::{Manifest, Offer};
use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::publish::Publisher;
use rand::Rng;

use super::plot::{ACCOUNTS, ADMINS, Deed, Disk, FIRST_MEMBERS, MODERATORS, OWNER, Plot};
use super::world::World;
use crate::insider::{Aim, forged};
use crate::plan::Seed;
use crate::scenario::Checkpoints;

/// Whoever lies or goes is this admin. He is no steward, and so offers nothing unasked.
pub const BAD_VOUCHER: usize = ADMINS.end - 1;

/// How much longer a run lasts, so that the last newcomer is due to have verified.
const FOR_VERIFYING: Time = 80 * SECOND;

impl Plot {
    /// The offers are there when the trouble starts. A liar hides the first two plain members.
    pub fn with_checkpoints(mut self, kind: Checkpoints) -> Self {
        self.checkpoints = kind;
        self.deed(-19 * SECOND, OWNER, Deed::NameVouchers);
        self.deed(-11 * SECOND, OWNER, Deed::Vouch);
        if matches!(kind, Checkpoints::Lying | Checkpoints::Removed | Checkpoints::Absent) {
            let hidden = Vec::from_iter(MODERATORS.end..MODERATORS.end + 2);
            let deed =
                if kind == Checkpoints::Absent { Deed::OfferInPart } else { Deed::Lie(hidden) };
            self.deed(-8 * SECOND, OWNER, Deed::Rotate { private: false });
            self.deed(-6 * SECOND, BAD_VOUCHER, deed);
        }
        if kind == Checkpoints::Removed {
            self.deed(-5 * SECOND, OWNER, Deed::Demote(BAD_VOUCHER));
        }
        self
    }

    /// The seed chooses the vouchers. Both outsiders ask to join, and a member loses her disk.
    pub fn with_newcomers_on_checkpoints(self, seed: u64) -> Self {
        use Checkpoints::*;
        let rng = &mut Seed(seed).rng("vouchers", 0);
        let kind = [Honest, Honest, Lying, Removed, Absent, Spoiled][rng.random_range(0..6)];
        let mut plot = self.with_checkpoints(kind);
        let recoverer = rng.random_range(MODERATORS.end..FIRST_MEMBERS);
        for account in (FIRST_MEMBERS..ACCOUNTS).chain([recoverer]) {
            // The other vouchers soon object to a liar.
            let at = rng.random_range(0..if kind == Lying { 10 * SECOND } else { plot.healed });
            if account == recoverer {
                plot.deed(at, account, Deed::Crash);
                plot.deed(at, account, Deed::Start(Disk::Empty));
            } else {
                plot.deed(at, account, Deed::Start(Disk::Kept));
                plot.deed(at, account, Deed::Join);
                plot.follow(at, account);
            }
            (1..6).for_each(|n| plot.deed(at + n * n * 2 * SECOND, account, Deed::Testify));
        }
        if kind == Spoiled {
            plot.deed(rng.random_range(0..plot.healed), MODERATORS.start, Deed::Spoil);
        }
        (plot.first_end, plot.end) = (Some(plot.end), plot.end + FOR_VERIFYING);
        (0..ACCOUNTS).for_each(|account| plot.deed(plot.end, account, Deed::Testify));
        plot
    }
}

impl World {
    /// Offers the checkpoint of the current epoch without the accounts that are `hidden`, or else without its last part.
    pub(super) fn offer_badly(&mut self, account: usize, hidden: Option<&[usize]>) -> Option<()> {
        let (script, view) = (&self.tape.script, self.members[account].awake()?.client.view());
        let log = view.authority();
        let mut checkpoint = log.checkpoint(log.epoch(Scope::Community)?).ok()?;
        if let Some(hidden) = hidden {
            let keys = Vec::from_iter(hidden.iter().map(|&it| script.accounts[it].key));
            checkpoint = forged(&checkpoint, &keys)?;
        }
        let text_keys = view.keyring().older_text_keys(log, &checkpoint, &mut self.rng).ok()?;
        let (offer, mut parts) = Offer::new(&checkpoint, &text_keys)?;
        parts.pop_if(|_| hidden.is_none());

        let (address, date) = (script.address.clone(), self.unix_ms() / 1000);
        let key = &address.member_key(&Seed(script.seed).identity(account as u32));
        let publisher = Publisher { control: &address.control, key, date };
        let manifest = Manifest {
            voucher: key.public(),
            number: date,
            offer: Some(offer),
            objections: vec![],
        };
        let mut envelopes =
            Vec::from_iter(parts.iter().map(|it| publisher.part(it, &mut self.rng)));
        envelopes.push(publisher.manifest(&manifest, address.community, &mut self.rng));
        envelopes.iter().for_each(|envelope| self.smuggle(account, Aim::All, envelope));
        Some(())
    }

    /// Signs an event that cites nothing later than the signer's own grant, which is in the past of every base.
    pub(super) fn spoil(&mut self, account: usize) -> Option<()> {
        let (script, view) = (&self.tape.script, self.members[account].awake()?.client.view());
        let (log, address, date) =
            (view.authority(), script.address.clone(), self.unix_ms() / 1000);
        let key = &address.member_key(&Seed(script.seed).identity(account as u32));
        let grant = log.terms(key.public()).first()?.grant;
        let draft = Draft {
            community: Some(address.community),
            under: Some(grant),
            parents: vec![grant],
            at: date,
            action: Action::Merge { packed: false },
        };
        let event = draft.sign(key).ok()?;
        let offset = log.offset(grant)? + event.size() as u64;
        let publisher = Publisher { control: &address.control, key, date };
        let envelope = publisher.control(&event, offset, &mut self.rng);
        self.smuggle(account, Aim::All, &envelope);
        Some(())
    }
}
