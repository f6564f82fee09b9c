//! What each deed of a plot comes to. One that finds its client down or frozen is lost, as it would be in life.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use folkmoot_check::{Script, Start, text};
use folkmoot_client::{Client, Command, Frame, InviteTerms, Setting, Setup, StaffCommand};
use folkmoot_protocol::control::{Action, Admission, Draft, Field};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::Envelope;

use super::START_UNIX_MS;
use super::member::{Process, Store};
use super::plot::{Deed, Disk, OWNER, PRIVATE};
use super::tape::Observation;
use super::world::{World, setup};
use crate::insider::{Aim, Attack, Attacker, Known};
use crate::plan::Seed;

impl World {
    pub(super) fn act(&mut self, account: usize, deed: &Deed) -> anyhow::Result<()> {
        self.observe(account, Observation::Note(format!("{deed:?}")));
        let member = &mut self.members[account];
        match *deed {
            Deed::Start(disk) if member.process.is_none() => self.start(account, disk)?,
            Deed::BackUp => member.backup = member.store.clone(),
            Deed::SetClock { ahead_ms } => member.ahead_ms = ahead_ms,
            Deed::Crash => {
                let until_ms =
                    member.process.as_ref().and_then(|process| process.client.followed_until_ms());
                member.store.followed_until_ms = until_ms.or(member.store.followed_until_ms);
                self.testify(account)?;
                let links = self.members[account]
                    .process
                    .take()
                    .into_iter()
                    .flat_map(|process| process.links);
                links.for_each(|(_, (_, link))| self.network.hang_up(link));
            }
            Deed::Freeze => {
                member.awake().into_iter().for_each(|process| process.frozen_since = Some(self.now))
            }
            Deed::Thaw { slept } => {
                let since = member.process.as_mut().and_then(|process| process.frozen_since.take());
                member.slept += since.filter(|_| slept).map_or(0, |since| self.now - since);
                self.network.stir(self.now);
            }
            Deed::Follow(channel) => self.follow(account, channel, None),
            Deed::FetchAll(channel) => self.fetch(account, channel, None, self.now),
            Deed::AdmitCrowd(count) => {
                self.admit_crowd(count).context("the owner is not running")?
            }
            Deed::Lie(ref hidden) => _ = self.offer_badly(account, Some(hidden)),
            Deed::OfferInPart => _ = self.offer_badly(account, None),
            Deed::Spoil => _ = self.spoil(account),
            Deed::Strike => _ = self.strike(account),
            Deed::Testify => self.testify(account)?,
            _ => _ = self.command(deed)?.and_then(|command| self.ask(account, command)),
        }
        self.observe_reach(account);
        self.drain(account);
        Ok(())
    }

    fn start(&mut self, account: usize, disk: Disk) -> anyhow::Result<()> {
        let (member, script) = (&mut self.members[account], &self.tape.script);
        match disk {
            Disk::Kept => {}
            Disk::Old => member.store = member.backup.clone(),
            Disk::Empty => member.store = Store::default(),
        }
        let (setup, saved) = (
            setup(script.seed, account, &mut self.rng),
            member.store.saved(script.address.community)?,
        );
        let setup = Setup { steward: self.bad_voucher != Some(account), ..setup };
        let client = Client::open(member.clocks(self.now), setup, script.address.clone(), saved)?;
        member.process = Some(Process::new(client));
        let (follows, until_ms) = (member.follows.clone(), member.store.followed_until_ms);
        self.opened(account, if disk == Disk::Kept { Start::Return } else { Start::Empty });
        if disk == Disk::Kept {
            self.testify(account)?;
        }
        for (channel, since) in follows {
            self.follow(
                account,
                channel,
                (disk == Disk::Kept).then_some(since.max(until_ms.unwrap_or(0))),
            );
        }
        Ok(())
    }

    fn follow(&mut self, account: usize, channel: u32, since_ms: Option<u64>) {
        let now_ms = self.unix_ms();
        self.members[account].follows.insert(channel, since_ms.unwrap_or(now_ms));
        let channel = self.tape.script.channels[channel as usize];
        self.ask(account, Command::Follow { channel, since_ms });
    }

    pub(super) fn unix_ms(&self) -> u64 {
        START_UNIX_MS.saturating_add_signed(self.now / 1000)
    }

    /// Publishes on a client's connections, but past that client.
    pub(super) fn smuggle(&mut self, account: usize, aim: Aim, envelope: &Envelope) {
        let links = self.members[account].awake().map(|process| process.links.clone());
        for (relay, link) in
            links.into_iter().flat_map(BTreeMap::into_values).filter(|(relay, _)| aim.hits(*relay))
        {
            self.network.send(self.now, link, Some(Frame::Text(envelope.frame.clone())));
            self.observe(account, Observation::Sent(relay, Frame::Text(envelope.frame.clone())));
        }
    }

    /// As another device of the owner's would, had the crowd asked.
    fn admit_crowd(&mut self, count: usize) -> Option<()> {
        let Script { seed, address, .. } = &self.tape.script;
        let view = self.members[OWNER].awake()?.client.view();
        let stranger = |_| Admission::new(SecretKey::random(&mut self.rng).public(), None);
        let mut members: Vec<_> = (0..count).map(stranger).collect();
        members.sort_by_key(|new| new.member);
        let (key, date) =
            (&address.member_key(&Seed(*seed).identity(OWNER as u32)), self.unix_ms() / 1000);
        let draft = Draft {
            community: Some(address.community),
            under: None,
            parents: view.authority().heads().collect(),
            at: date,
            action: Action::Admit { scope: Scope::Community, invite: None, members, names: None },
        };
        let event = draft.sign(key).ok()?;
        let offset = view.authority().frontier() + event.size() as u64;
        let envelope = Publisher { control: &address.control, key, date }.control(
            &event,
            offset,
            &mut self.rng,
        );
        self.smuggle(OWNER, Aim::All, &envelope);
        Some(())
    }

    fn strike(&mut self, account: usize) -> Option<()> {
        let (script, treachery) = (&self.tape.script, self.treachery.as_ref()?);
        let (now_ms, view) = (self.unix_ms(), self.members[account].awake()?.client.view());
        let attack = Attack {
            behaviour: treachery.behaviour,
            bytes: 100,
            channels: script.channels[..PRIVATE as usize].into(),
            victims: treachery.victims.iter().map(|&victim| script.accounts[victim].key).collect(),
        };
        let known = Known {
            log: view.authority().clone(),
            keys: view.keyring().clone(),
            overheard: [].into(),
        };
        let (seed, invite) = (Seed(script.seed), self.invite.as_deref()?);
        let attacker = self.attacker.get_or_insert_with(|| {
            Attacker::new(seed.identity(account as u32), invite.clone(), seed.rng("mole", 0))
        });
        for (aim, envelope) in attacker.strike(&attack, &known, now_ms) {
            self.smuggle(account, aim, &envelope);
        }
        Some(())
    }

    fn testify(&mut self, account: usize) -> anyhow::Result<()> {
        let Some(process) = &self.members[account].process else { return Ok(()) };
        let ended = self.now >= self.tape.script.end;
        ensure!(
            !ended || process.fetches.is_empty(),
            "account {account} never finished fetching history"
        );
        self.observe(account, Observation::Believes(process.client.view().authority().clone()));
        Ok(())
    }

    fn command(&self, deed: &Deed) -> anyhow::Result<Option<Command>> {
        let script = &self.tape.script;
        let key = |account: &usize| script.accounts[*account].key;
        let keys = |accounts: &[usize]| accounts.iter().map(key).collect();
        let private = script.channels[PRIVATE as usize];
        let kick = |scope, account| StaffCommand::Kick {
            scope,
            targets: vec![key(account)],
            reason: String::new(),
        };
        Ok(Some(Command::Staff(match deed {
            Deed::Join => {
                return Ok(Some(Command::Join(
                    self.invite.clone().context("the owner made no invite")?,
                )));
            }
            Deed::Leave => return Ok(Some(Command::Leave)),
            &Deed::Send(number) => {
                let planned = script.messages[number as usize];
                let body = Body::text(text(script.seed, number, planned.bytes));
                return Ok(Some(Command::Send {
                    channel: script.channels[planned.channel as usize],
                    body,
                }));
            }
            &Deed::SetQuorum(relays) => {
                StaffCommand::Edit(vec![(Field::SendQuorum, Setting::Number(relays as u64))])
            }
            Deed::Vouch => return Ok(Some(Command::Vouch)),
            Deed::NameVouchers => StaffCommand::checkpoints(true),
            Deed::Invite => StaffCommand::Invite(InviteTerms::default()),
            &Deed::NameChannel(channel) => {
                // A private channel has no key yet to seal a name with.
                let name = Setting::Text(match script.channels[channel as usize].is_private() {
                    true => String::new(),
                    false => format!("channel-{channel}-{}", self.now.unsigned_abs()),
                });
                StaffCommand::Edit(vec![(
                    Field::ChannelName(script.channels[channel as usize]),
                    name,
                )])
            }
            Deed::AddToChannel(accounts) => {
                StaffCommand::AddToChannel { channel: private, members: keys(accounts) }
            }
            Deed::KickFromChannel(account) => kick(Scope::Channel(private), account),
            Deed::Kick(account) => kick(Scope::Community, account),
            &Deed::Grant(account, rank, permissions) => {
                StaffCommand::Grant { to: key(&account), rank, permissions, role: None }
            }
            Deed::Demote(account) => StaffCommand::Demote(key(account)),
            Deed::TimeOut { account, seconds } => {
                let until = Setting::Number(self.unix_ms() / 1000 + seconds);
                StaffCommand::Edit(vec![(Field::Timeout(key(account)), until)])
            }
            Deed::Ban(accounts) => {
                StaffCommand::Ban { targets: keys(accounts), purge: false, reason: "spam".into() }
            }
            Deed::Unban(account) => StaffCommand::Restore(vec![key(account)]),
            Deed::Approve(account) => StaffCommand::Approve(vec![key(account)]),
            Deed::Rotate { private: true } => StaffCommand::Rotate(Scope::Channel(private)),
            Deed::Rotate { private: false } => StaffCommand::Rotate(Scope::Community),
            _ => return Ok(None),
        })))
    }
}
