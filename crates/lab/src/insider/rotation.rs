//! Attacks by staff who may rotate, or once might.

use std::collections::HashMap;
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::keys::{
    Children, Cohort, Forest, NewEpoch, Prefix, Repairs, Roster, ScopeRoster, Standing, Wrap,
};

use super::attacker::{Aim, Attack, Attacker, Known};

/// The roster, less some who are on it.
struct Without<'a>(ScopeRoster<'a>, &'a [MemberKey]);

impl Roster for Without<'_> {
    fn scope(&self) -> Scope {
        self.0.scope()
    }

    fn contains(&self, account: &MemberKey) -> bool {
        self.0.contains(account) && !self.1.contains(account)
    }

    fn count(&self) -> usize {
        self.members().count()
    }

    fn members(&self) -> impl Iterator<Item = MemberKey> {
        self.0.members().filter(|member| !self.1.contains(member))
    }

    fn standing(&self, maker: &MemberKey) -> Standing {
        self.0.standing(maker)
    }
}

impl Attacker {
    pub(super) fn race_rotation(&mut self, known: &Known) -> Option<()> {
        let mut log = self.position(known);
        self.rotate_soundly(Aim::All, &mut log, known)?;
        self.extend_branch(log);
        Some(())
    }

    /// Two rotations from one position, each shown to half of the relays.
    pub(super) fn sign_twice(&mut self, known: &Known) -> Option<()> {
        let log = self.position(known);
        self.rotate_soundly(Aim::Even, &mut log.clone(), known)?;
        self.rotate_soundly(Aim::Odd, &mut log.clone(), known)
    }

    pub(super) fn withhold_parent(&mut self, known: &Known) -> Option<()> {
        let mut log = self.position(known);
        self.sign(&mut log, Action::Merge { packed: false })?;
        self.rotate_soundly(Aim::All, &mut log, known)
    }

    pub(super) fn leave_out(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        let (mut log, me) = (self.position(known), self.me());
        let victims = Vec::from_iter(attack.victims.iter().copied().filter(|victim| *victim != me));
        let epoch = self.deal(&log, known, &self.forest.clone(), &victims)?;
        self.open_epoch(Aim::All, &mut log, &epoch).map(drop)
    }

    pub(super) fn bad_key_rotation(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        let mut spoiled = 0;
        self.rotate_crookedly(known, |cohort, spoil| {
            if let Children::Members(members) = &mut cohort.children {
                for (_, wrap) in members.iter_mut().filter(|(key, _)| attack.victims.contains(key))
                {
                    spoil(wrap);
                    spoiled += 1;
                }
            }
        })?;
        (spoiled > 0).then_some(())
    }

    /// Everyone under the second half of the top cohort opens the same secret, but not the one committed to.
    pub(super) fn two_keys_one_epoch(&mut self, known: &Known) -> Option<()> {
        self.rotate_crookedly(known, |cohort, spoil| {
            let wraps: Vec<&mut Wrap> = match &mut cohort.children {
                _ if cohort.prefix != Prefix::TOP => return,
                Children::Members(members) => members.iter_mut().map(|(_, wrap)| wrap).collect(),
                Children::Cohorts(children) => {
                    children.iter_mut().map(|child| &mut child.wrap).collect()
                }
            };
            let half = wraps.len() / 2;
            wraps.into_iter().skip(half).for_each(spoil);
        })
    }

    /// Builds every cohort anew, lets `tamper` spoil wraps, and signs the result so that all its names and hashes fit.
    fn rotate_crookedly(
        &mut self,
        known: &Known,
        mut tamper: impl FnMut(&mut Cohort, &dyn Fn(&mut Wrap)),
    ) -> Option<()> {
        let mut log = self.position(known);
        let mut epoch = self.deal(&log, known, &Forest::default(), &[])?;
        let difference: Wrap = crypto::random(&mut self.rng);
        let spoil = |wrap: &mut Wrap| wrap.iter_mut().zip(difference).for_each(|(a, b)| *a ^= b);
        // A piece comes after those that it names.
        let mut renamed = HashMap::new();
        for (_, piece) in &mut epoch.pieces {
            let mut contents = piece.contents().ok()?;
            contents.names.iter_mut().for_each(|name| *name = renamed[name]);
            contents.cohorts.iter_mut().for_each(|cohort| tamper(cohort, &spoil));
            let honest = std::mem::replace(piece, contents.sign(&self.key));
            renamed.insert(honest.name(), piece.name());
        }
        epoch.header.top = epoch.header.top.map(|top| renamed[&top]);
        self.open_epoch(Aim::All, &mut log, &epoch).map(drop)
    }

    pub(super) fn rotate_soundly(
        &mut self,
        aim: Aim,
        log: &mut Arc<Authority>,
        known: &Known,
    ) -> Option<()> {
        let epoch = self.deal(log, known, &self.forest.clone(), &[])?;
        let rotation = self.open_epoch(aim, log, &epoch)?;
        let pieces: HashMap<_, _> =
            epoch.pieces.into_iter().map(|(_, piece)| (piece.name(), piece)).collect();
        // Only what every relay was given is sure to be found by those who need it later.
        if aim == Aim::All {
            self.forest.load(&rotation, &ScopeRoster(log, Scope::Community), &pieces);
        }
        Some(())
    }

    fn deal(
        &mut self,
        log: &Authority,
        known: &Known,
        forest: &Forest,
        left_out: &[MemberKey],
    ) -> Option<NewEpoch> {
        let scope = Scope::Community;
        log.term_for(self.me(), &Action::Rotate { scope, keys: [].into() }).ok()?;
        let roster = Without(ScopeRoster(log, scope), left_out);
        let inheritance = known.keys.inheritance(log, scope, false);
        forest.rotate(&roster, &self.key, &Repairs::default(), &inheritance, &mut self.rng).ok()
    }

    fn open_epoch(
        &mut self,
        aim: Aim,
        log: &mut Arc<Authority>,
        epoch: &NewEpoch,
    ) -> Option<Arc<ControlEvent>> {
        let rotation =
            self.sign(log, Action::Rotate { scope: Scope::Community, keys: epoch.keys() })?;
        for (route, piece) in &epoch.pieces {
            let route = Some((Scope::Community, *route));
            self.publish(aim, |publisher, rng| publisher.piece(piece, route, rng));
        }
        self.announce(aim, &rotation, log.offset(rotation.id())?);
        Some(rotation)
    }
}
