//! Newcomers who begin from a checkpoint. The vouchers' part is played by hand, so that they can lie.

mod honest;
mod long_logs;
mod lying_relays;
mod meanwhile;
mod stand_ins;
mod vouchers;

use std::time::Duration;

use folkmoot_client::{Command, Membership, StaffCommand, Status, Verification};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::{Checkpoint, Manifest, Offer, Part, Warrant};
use folkmoot_protocol::control::{Action, Edit, Field, Value};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::message::Body;

use crate::costs::sign;
use crate::moot::*;

/// A community with a ban in its past, and a warrant for the owner and Ann. Meg is its steward, so nobody vouches unasked.
pub struct Warranted {
    pub moot: Moot,
    pub invite: Invite,
}

impl Warranted {
    pub fn new(feeds: bool) -> Self {
        let mut this = Self::unwarranted(feeds);
        this.warrant(true);
        this
    }

    pub fn unwarranted(feeds: bool) -> Self {
        let mut moot = Moot::on(8, feeds);
        moot.ban(OWNER, moot.key(XAN));
        moot.wait(5);
        for (member, is_steward) in [(OWNER, false), (MEG, true)] {
            moot.members[member].client.set_steward(is_steward);
            moot.members[member].is_steward = is_steward;
        }
        moot.wait(5);
        Self { invite: moot.invite(), moot }
    }

    pub fn warrant(&mut self, is_on: bool) {
        let edits = Vec::from_iter(Warrant::due(&self.moot.fold(OWNER), is_on, &[]));
        sign(&mut self.moot, OWNER, Action::Edit { edits });
        self.moot.wait(2);
    }

    /// Rotates, and makes the checkpoint of that rotation.
    pub fn checkpoint(&mut self) -> Checkpoint {
        self.moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        self.moot.wait(3);
        self.moot.fold(OWNER).checkpoint(self.moot.epoch()).unwrap()
    }

    pub fn cut(&mut self, checkpoint: &Checkpoint) -> (Offer, Vec<Part>) {
        let view = self.moot.members[OWNER].client.view();
        let keys = view.keyring().older_text_keys(view.authority(), checkpoint, &mut self.moot.rng);
        Offer::new(checkpoint, &keys.unwrap_or_default()).unwrap()
    }

    pub fn offer(&mut self, by: usize, checkpoint: &Checkpoint) {
        let (offer, parts) = self.cut(checkpoint);
        parts.iter().for_each(|it| self.moot.publish(by, |publisher, rng| publisher.part(it, rng)));
        self.declare(by, Some(offer), &[]);
    }

    /// Gives the base.
    pub fn vouch(&mut self, by: usize) -> EventId {
        let checkpoint = self.checkpoint();
        self.offer(by, &checkpoint);
        checkpoint.base().id()
    }

    pub fn declare(&mut self, by: usize, offer: Option<Offer>, objections: &[usize]) {
        let moot = &mut self.moot;
        let objections = objections.iter().map(|&it| moot.key(it)).collect();
        let manifest = Manifest { voucher: moot.key(by), number: moot.unix_s(), offer, objections };
        let community = moot.address.community;
        moot.publish(by, |publisher, rng| publisher.manifest(&manifest, community, rng));
        moot.wait(1);
    }

    /// Starts a newcomer who is 100 ms away.
    pub fn arrive(&mut self) -> usize {
        let newcomer = self.moot.arrive(&self.invite);
        self.moot.members[newcomer].lag = Duration::from_millis(100);
        newcomer
    }

    /// The same, until she may send.
    pub fn join(&mut self) -> usize {
        let newcomer = self.arrive();
        self.until_ready(newcomer);
        newcomer
    }

    #[track_caller]
    pub fn until_ready(&mut self, member: usize) {
        self.until(member, 30, |it| it.membership == Membership::Member && it.hold.is_none());
    }

    #[track_caller]
    pub fn until(&mut self, member: usize, seconds: u64, is_so: impl Fn(&Status) -> bool) {
        let deadline = self.moot.now().elapsed + Duration::from_secs(seconds);
        while !is_so(&self.status(member)) {
            assert!(self.moot.now().elapsed < deadline, "{:#?}", self.status(member));
            self.moot.tick();
        }
    }

    pub fn status(&self, member: usize) -> Status {
        self.moot.members[member].client.status()
    }

    /// Whose word she still takes.
    pub fn voucher_of(&self, member: usize) -> Option<usize> {
        let Verification::Pending { voucher, .. } = self.status(member).verification else {
            return None;
        };
        (OWNER..=YUL).find(|&it| self.moot.key(it) == voucher)
    }

    /// She and Yul read each other.
    #[track_caller]
    pub fn assert_talks(&mut self, member: usize) {
        let channel = self.moot.general();
        self.moot.command(member, Command::Follow { channel, since_ms: None });
        self.moot.wait(2);
        for (from, to) in [(member, YUL), (YUL, member)] {
            let text = format!("{from} at {}", self.moot.unix_s());
            self.moot.command(from, Command::Send { channel, body: Body::text(&text) });
            self.moot.wait(3);
            assert!(self.moot.shown(to).contains(&&*text), "{:#?}", self.status(from));
        }
    }

    /// She comes to hold the owner's log, in memory and on her disk.
    #[track_caller]
    pub fn assert_ends(&mut self, member: usize, seconds: u64, end: Verification) {
        self.until(member, seconds, |it| it.verification == end);
        self.until_ready(member);
        self.moot.wait(7);
        let mut stored = Authority::new(self.moot.address.community);
        stored.restore_all(self.moot.members[member].log.iter().cloned());
        let fingerprints = [&stored, &self.moot.fold(member)].map(Authority::fingerprint);
        assert_eq!(fingerprints, [self.moot.fold(OWNER).fingerprint(); 2]);
        assert_eq!(self.status(member).verification, end);
    }
}

pub fn describe(value: Value) -> Action {
    Action::Edit { edits: vec![Edit { field: Field::Description, value }] }
}
