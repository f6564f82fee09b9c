//! Who is who: accounts, pools and groups.

use std::collections::HashMap;

use anyhow::{bail, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde::de::IntoDeserializer;

use super::reading::Tastes;
use super::{Member, MemberNo, Origin, Seed, Standing};
use crate::scenario::{Pool, Scenario, Who};

pub const NEXT_ROTATOR_NAME: &str = "next-rotator";
pub const EVERYONE_ELSE: &str = "everyone-else";

pub struct Cast<'a> {
    scenario: &'a Scenario,
    pub members: Vec<Member>,
    /// As they stand at the start, each in a random order with the members of groups last.
    pools: HashMap<Pool, Vec<MemberNo>>,
    groups: HashMap<&'a str, Vec<MemberNo>>,
    grouped: Vec<bool>,
    tastes: Tastes,
    rng: ChaCha8Rng,
}

impl<'a> Cast<'a> {
    pub fn new(scenario: &'a Scenario) -> anyhow::Result<Self> {
        let mut cast = Self {
            scenario,
            members: Vec::new(),
            pools: HashMap::new(),
            groups: HashMap::new(),
            grouped: Vec::new(),
            tastes: Tastes::new(scenario),
            rng: Seed(scenario.seed).rng("cast", 0),
        };
        cast.add_staff();
        cast.add_members();
        for _ in 0..scenario.history.bans + scenario.history.leaves {
            cast.add(Standing::Member, Origin::Gone, false, None);
        }
        cast.draw_groups()?;
        Ok(cast)
    }

    fn add_staff(&mut self) {
        let population = &self.scenario.population;
        let online = &population.staff_online;
        let mut add = |standing, all, online, pools: [Option<Pool>; 2]| {
            for n in 0..all {
                let origin = if n < online { Origin::Online } else { self.offline() };
                self.add(standing, origin, true, pools[usize::from(n >= online)]);
            }
        };
        add(Standing::Owner, 1, online.owner.into(), [None, None]);
        add(Standing::Admin, population.admins, online.admins, [Some(Pool::OnlineAdmins), None]);
        let pools = [Some(Pool::OnlineModerators), Some(Pool::OfflineModerators)];
        add(Standing::Moderator, population.moderators, online.moderators, pools);
    }

    /// Online staff count among the online and the active, unless the groups need their places.
    fn add_members(&mut self) {
        let population = &self.scenario.population;
        let staff_online =
            self.members.iter().filter(|m| m.origin == Origin::Online).count() as u32;
        let online = (population.online_fraction.at(0.0) * f64::from(population.members)).round();
        let active = (online * population.active_fraction).round() as u32;
        let passive = online as u32 - active;
        let groups = self.scenario.groups.values();
        let wanted: u32 = groups.filter(|g| g.from == Pool::Active).map(|g| g.count).sum();
        let active = active.saturating_sub(staff_online).max(wanted.min(active));
        for n in 0..population.members - self.members.len() as u32 {
            if n < active {
                self.add(Standing::Member, Origin::Online, true, Some(Pool::Active));
            } else if n < active + passive {
                self.add(Standing::Member, Origin::Online, false, Some(Pool::Passive));
            } else {
                let (origin, active) = (self.offline(), self.draw_active());
                self.add(Standing::Member, origin, active, Some(Pool::Offline));
            }
        }
    }

    fn draw_groups(&mut self) -> anyhow::Result<()> {
        // In a fixed order, since a hash map's would change the draws from run to run.
        let mut pools: Vec<_> = self.pools.iter_mut().collect();
        pools.sort_by_key(|(_, members)| members[0]);
        pools.into_iter().for_each(|(_, members)| members.shuffle(&mut self.rng));

        for (name, group) in &self.scenario.groups {
            let reserved = ["owner", "online-staff", EVERYONE_ELSE, NEXT_ROTATOR_NAME];
            ensure!(
                pool_named(name).is_none() && !reserved.contains(&name.as_str()),
                "the group {name} has the name of a pool"
            );
            let members: Vec<MemberNo> = if group.from == Pool::New {
                (0..group.count).map(|_| self.newcomer()).collect()
            } else {
                let free = self.pool(group.from).iter().rev().filter(|&&m| !self.is_grouped(m));
                free.take(group.count as usize).copied().collect()
            };
            let (found, count) = (members.len(), group.count as usize);
            ensure!(
                found == count,
                "the group {name} needs {count}, and its pool has {found} left"
            );
            members.iter().for_each(|&member| self.grouped[member as usize] = true);
            self.groups.insert(name, members);
        }
        Ok(())
    }

    pub fn newcomer(&mut self) -> MemberNo {
        let active = self.draw_active();
        self.add(Standing::Member, Origin::New, active, Some(Pool::New))
    }

    fn draw_active(&mut self) -> bool {
        self.rng.random_bool(self.scenario.population.active_fraction)
    }

    fn offline(&mut self) -> Origin {
        let history = &self.scenario.history;
        let missed = match history.missed_epochs.choose_weighted(&mut self.rng, |m| m.share) {
            Ok(missed) => missed.epochs.min(history.epochs),
            Err(_) => self.rng.random_range(0..=history.epochs),
        };
        Origin::Offline { missed_epochs: missed }
    }

    fn add(
        &mut self,
        standing: Standing,
        origin: Origin,
        active: bool,
        pool: Option<Pool>,
    ) -> MemberNo {
        let network = &self.scenario.network;
        let staff = standing != Standing::Member;
        let staff_class = network.staff_class.as_ref().filter(|_| staff);
        let drawn = network.classes.choose_weighted(&mut self.rng, |class| class.share);
        let name = staff_class.or(drawn.ok().map(|class| &class.name));
        let number = self.members.len() as MemberNo;
        self.members.push(Member {
            standing,
            origin,
            active,
            follows: self.tastes.first_follows(active, staff, &mut self.rng),
            class: network.classes.iter().position(|c| Some(&c.name) == name).unwrap_or(0),
            skew_ms: 0,
            unshared: false,
            runs: origin == Origin::Online,
            stewards: staff,
        });
        self.grouped.push(false);
        if let Some(pool) = pool {
            self.pools.entry(pool).or_default().push(number);
        }
        number
    }

    pub fn pool(&self, pool: Pool) -> &[MemberNo] {
        self.pools.get(&pool).map_or(&[], Vec::as_slice)
    }

    pub fn is_grouped(&self, member: MemberNo) -> bool {
        self.grouped[member as usize]
    }

    pub fn is_group(&self, name: &str) -> bool {
        self.groups.contains_key(name)
    }

    fn all(&self) -> impl Iterator<Item = (MemberNo, &Member)> {
        (0..).zip(&self.members)
    }

    /// In the order named, without repeats. `everyone-else` is every account in no group, and `next-rotator` is not
    /// known in advance, so stands for nobody here.
    pub fn resolve(&self, who: &Who) -> anyhow::Result<Vec<MemberNo>> {
        let mut found = Vec::new();
        for name in &who.0 {
            match (name.as_str(), self.groups.get(name.as_str()), pool_named(name)) {
                (_, Some(group), _) => found.extend(group),
                (_, _, Some(pool)) => found.extend(self.pool(pool)),
                ("owner", ..) => found.push(0),
                ("online-staff", ..) => found.extend(self.all().filter_map(|(number, member)| {
                    (member.standing != Standing::Member && member.origin == Origin::Online)
                        .then_some(number)
                })),
                (EVERYONE_ELSE, ..) => found.extend(self.all().filter_map(|(number, member)| {
                    (!self.is_grouped(number) && member.origin != Origin::Gone).then_some(number)
                })),
                (NEXT_ROTATOR_NAME, ..) => {}
                _ => bail!("there is no group or pool named {name}"),
            }
        }
        let mut seen = vec![false; self.members.len()];
        found.retain(|&member| !std::mem::replace(&mut seen[member as usize], true));
        Ok(found)
    }

    /// For tables other than steps, which cannot wait to see who rotates.
    pub fn resolve_sorted(&self, who: &Who) -> anyhow::Result<Vec<MemberNo>> {
        ensure!(!who.names(NEXT_ROTATOR_NAME), "only a step's `who` may name {NEXT_ROTATOR_NAME}");
        let mut members = self.resolve(who)?;
        members.sort_unstable();
        Ok(members)
    }

    pub fn skew_clocks(&mut self) -> anyhow::Result<()> {
        for skew in &self.scenario.network.clock_skew {
            for member in self.resolve_sorted(&skew.who)? {
                let seconds = skew.min_s + (skew.max_s - skew.min_s) * self.rng.random::<f64>();
                self.members[member as usize].skew_ms = (seconds * 1000.0) as i64;
            }
        }
        Ok(())
    }
}

fn pool_named(name: &str) -> Option<Pool> {
    Pool::deserialize(IntoDeserializer::<serde::de::value::Error>::into_deserializer(name)).ok()
}
