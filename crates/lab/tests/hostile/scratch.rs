#![allow(unused_imports)]
use folkmoot_client::{Command, Event, Outcome, Setting, StaffCommand};
use folkmoot_protocol::control::*;
use folkmoot_protocol::ids::*;
use folkmoot_protocol::message::Body;
use crate::moot::*; use rand::{Rng, SeedableRng}; use rand_chacha::ChaCha20Rng; use folkmoot_client::{RelayList, Progress}; use std::collections::*;
use crate::refills::{wipe, stop_all_but, post_many, posts_on};
use crate::moves::*; use crate::held_messages::gaps; use std::time::Duration; use folkmoot_protocol::wire::*; use moot_lab::simulate::{Relay, RelayPlot};
use crate::whole_copies::visit;
use crate::traffic::*;
use crate::flooder::*;

fn stop(moot: &mut Moot, members: impl IntoIterator<Item = usize>) {
    for member in members { moot.members[member].running = false; moot.sever(member); }
}
fn fresh(moot: &mut Moot, channel: ChannelId) -> String {
    stop_all_but(moot, &[]);
    moot.members[YUL].log.clear();
    moot.restart(YUL);
    moot.wait(5);
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel, until: None, count: 50 });
    moot.wait(60);
    let f: Vec<_> = moot.members[YUL].events.iter().filter(|e| matches!(e, Event::Finished{..})).collect();
    format!("{:?} {:?}", moot.shown(YUL), f)
}
fn moderate(moot: &mut Moot, by: usize, n: u64) {
    for second in 0..n { moot.set(by, Field::Timeout(moot.key(YUL)), Setting::Number(second)); }
}
fn finish(moot: &mut Moot, d: Draft) {
    stop(moot, ANN..=XAN);
    moot.forge(OWNER, d);
    moot.restart_with_records(OWNER);
    moot.wait(10);
    (0..3).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    moot.wait(100);
    stop(moot, [OWNER]);
}

fn appointee(moot: &mut Moot) {
    let d = moot.draft(OWNER, Action::Demote { target: moot.key(ANN) });
    stop(moot, [OWNER, YUL]);
    moot.order(ANN, StaffCommand::Grant { to: moot.key(XAN), rank: Rank::MODERATOR, permissions: Permissions::MODERATOR, role: None });
    moot.order(XAN, StaffCommand::Rotate(Scope::Community));
    moot.post(MEG, "meanwhile", moot.now().unix_ms);
    moot.wait(3);
    finish(moot, d);
}
fn voided(moot: &mut Moot, before: u64, after: u64) {
    let d = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    stop(moot, [OWNER, YUL]);
    moderate(moot, MEG, before);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    moot.post(XAN, "meanwhile", moot.now().unix_ms);
    moot.wait(1);
    moderate(moot, MEG, after);
    finish(moot, d);
}

#[test]
fn many_voids() {
    let mut moot = Moot::on(3, true);
    let d = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    stop(&mut moot, [OWNER, YUL]);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    moot.post(XAN, "meanwhile", moot.now().unix_ms);
    moot.wait(1);
    (0..40).for_each(|_| _ = moot.order(MEG, StaffCommand::Rotate(Scope::Community)));
    finish(&mut moot, d);
    let g = moot.general();
    let before = fresh(&mut moot, g);
    stop(&mut moot, [YUL]);
    moot.restart_with_records(OWNER);
    moot.wait(2);
    let owed = Move::new(&mut moot).begin().retire();
    println!("MANY {before} -> {owed:?} {}", fresh(&mut moot, g));
}
struct Chaos { moot: Moot, rng: ChaCha20Rng, down: BTreeMap<usize, Option<Relay>>, sent: usize, calm: bool, killed: bool, wipes: bool }
impl Chaos {
    fn reopen(&mut self, m: usize) { self.moot.address = self.moot.members[m].client.address(); self.moot.restart_with_records(m); }
    fn tick(&mut self) {
        let general = self.moot.general_cached();
        if !self.calm {
        if self.rng.random_bool(0.03) {
            let (m, channel) = [(XAN, general), (ANN, VAULT), (MEG, general), (YUL, VAULT)][self.rng.random_range(0..4)];
            if self.moot.members[m].running { self.sent += 1; let now = self.moot.now();
              _ = self.moot.members[m].client.handle_command(now, Command::Send { channel, body: Body::text(format!("{}{}", if channel == VAULT {"v"} else {"g"}, self.sent)) }); }
        }
        if self.rng.random_bool(0.002) && self.moot.members[ANN].running { let now = self.moot.now();
            let scope = if self.rng.random_bool(0.5) { VAULT.scope() } else { Scope::Community };
            _ = self.moot.members[ANN].client.handle_command(now, Command::Staff(StaffCommand::Rotate(scope))); }
        if self.rng.random_bool(0.006) {
            let r = self.rng.random_range(0..6);
            match self.down.remove(&r) { Some(s) => self.moot.relays[r] = s, None => if self.down.len() < 2 { let s = self.moot.stop_relay(r); self.down.insert(r, s); } }
        }
        if self.rng.random_bool(0.004) { if let Some((r, s)) = self.down.pop_first() { self.moot.relays[r] = s; } }
        if self.rng.random_bool(0.002) { self.moot.swallowing = (0..6).filter(|_| self.rng.random_bool(0.15)).collect(); }
        if self.rng.random_bool(0.003) {
            let m = self.rng.random_range(1..5);
            if self.moot.members[m].running { stop(&mut self.moot, [m]) } else { self.reopen(m) }
        }
        if self.rng.random_bool(0.0006) { self.reopen(OWNER); self.killed = true; }
        }
        self.moot.tick();
    }
    fn run(&mut self, command: Command) -> Option<Outcome> {
        let (from, now) = (self.moot.members[OWNER].events.len(), self.moot.now());
        self.killed = false;
        let task = self.moot.members[OWNER].client.handle_command(now, command).ok()?;
        let _ = task;
        for _ in 0..50*300 { self.tick(); if self.killed { return None }
            if let Some(r) = self.moot.members[OWNER].events[from..].iter().find_map(|e| match e { Event::Finished { result, .. } => Some(result.clone()), _ => None }) { return r.ok() } }
        self.reopen(OWNER);
        None
    }
    fn list(&mut self, l: std::ops::Range<usize>, f: std::ops::Range<usize>) -> Option<()> {
        let list = RelayList::new(urls(l.clone()), urls(f.clone()));
        self.run(Command::Staff(StaffCommand::Edit(vec![(Field::Relays, Setting::Text(list.to_text()))])))?;
        for _ in 0..50*60 { let s = self.moot.members[OWNER].client.status(); if (s.relays.len(), s.former_relays.len()) == (l.len(), f.len()) { return Some(()) } self.tick(); if self.killed { return None } }
        None
    }
    fn step(&mut self) -> Option<()> {
        for _ in 0..100 { self.tick() }
        if !self.moot.members[OWNER].client.status().caught_up { return None }
        let v = self.moot.members[OWNER].client.view();
        if v.relays() != urls(NEW) {
            if v.relays().len() == 3 { self.list(0..6, 0..0)?; }
            self.run(Command::Refill(urls(NEW)))?;
            self.list(NEW, OLD)?;
        } else if v.former_relays().is_empty() { return Some(()) }
        let Outcome::Owed(owed) = self.run(Command::CopyFromFormerRelays)? else { return None };
        if !owed.is_empty() { return None }
        self.list(NEW, 0..0)
    }
}
trait G { fn general_cached(&self) -> ChannelId; }
thread_local!(static GEN: std::cell::Cell<ChannelId> = std::cell::Cell::new(VAULT));
impl G for Moot { fn general_cached(&self) -> ChannelId { GEN.get() } }
fn chaos(seed: u64) {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    let mut moot = with_a_private_channel(rng.random_bool(0.5));
    GEN.set(moot.general());
    let plot = RelayPlot { feeds: rng.random_bool(0.5), page: 500, tricks: Vec::new() };
    moot.relays.resize_with(6, || Some(Relay::new(&plot)));
    for r in 0..6 { moot.relay_lag.insert(r, Duration::from_millis([0, 20, 100, 400][rng.random_range(0..4)])); }
    for m in 1..5 { moot.members[m].lag = Duration::from_millis([0, 20, 300, 900][rng.random_range(0..4)]); }
    let mut c = Chaos { moot, rng, down: BTreeMap::new(), sent: 0, calm: false, killed: false, wipes: false };
    for _ in 0..1500 { c.tick() }
    let tries = (0..40).position(|_| c.step().is_some());
    if tries.is_none() { return println!("CHAOS {seed} never ended") }
    for (r, s) in std::mem::take(&mut c.down) { c.moot.relays[r] = s; }
    OLD.for_each(|r| _ = c.moot.stop_relay(r));
    c.moot.swallowing.clear(); c.moot.relay_lag.clear(); c.moot.members[YUL].lag = Duration::ZERO;
    let mut saved = BTreeSet::new();
    for m in 1..5 { for e in &c.moot.members[m].events { if let Event::Outbox { id, progress: Progress::Saved { .. }, .. } = e { saved.insert(*id); } } }
    stop(&mut c.moot, 0..5);
    c.moot.address.relays = urls(NEW);
    let mut un = 0;
    for channel in [GEN.get(), VAULT] {
        un += read_afresh(&mut c.moot, channel).1;
        for e in &c.moot.members[YUL].events { if let Event::Message(a) = e { saved.remove(&a.message.id); } }
    }
    if !saved.is_empty() || seed % 10 == 0 { println!("CHAOS {seed} tries {tries:?} sent {} lost {} unanswered {un}", c.sent, saved.len()); }
}
#[test] fn chaos_a() { (0..40).for_each(chaos) }
#[test] fn chaos_b() { (40..80).for_each(chaos) }
#[test] fn chaos_c() { (80..120).for_each(chaos) }
