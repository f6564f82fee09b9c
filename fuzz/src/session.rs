//! A real client and an honest relay on a virtual clock, and the sample community that they make.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use folkmoot_client::{
    Client, Command, Connection, Event, Frame, InviteTerms, Now, Outcome, Output, Saved, Setting,
    Setup, StaffCommand, Write,
};
use folkmoot_feeds::{copies_as_frames, decode};
use folkmoot_protocol::control::{Field, Permissions, Rank};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::message::{Body, Content, Sealing};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::request::{Ask, Endorsement, Request, RequestKey};
use folkmoot_protocol::wire::Envelope;
use moot_lab::simulate::{Relay, RelayPlot};

use crate::feeds::message;
use crate::rng;

pub const START_S: u64 = 1_800_000_000;
pub const SETTLING: Duration = Duration::from_secs(3);
const CLIENT_LINK: usize = 0;
const ATTACKER_LINK: usize = 1;
/// A client that asks to be woken more often than this at one instant would keep a core busy.
pub const MOST_WAKEUPS_AT_ONCE: usize = 100;

pub static SAMPLE: LazyLock<Sample> = LazyLock::new(Sample::make);

pub fn key(byte: u8) -> SecretKey {
    SecretKey::from_seed(&Secret([byte; 32]))
}

pub fn setup() -> Setup {
    Setup { identity: key(0), name: "Olive".into(), seed: [0; 32], steward: true }
}

pub fn clock(elapsed: Duration) -> Now {
    Now { elapsed, unix_ms: START_S * 1000 + elapsed.as_millis() as u64 }
}

pub struct Session {
    pub client: Client,
    pub events: Vec<Event>,
    pub now: Now,
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    relay: Relay,
    connection: Option<Connection>,
}

impl Session {
    pub fn new(client: Client, now: Now) -> Self {
        let relay = Relay::new(&RelayPlot { feeds: true, page: 500, tricks: Vec::new() });
        Self { client, events: Vec::new(), now, records: BTreeMap::new(), relay, connection: None }
    }

    /// Runs the client until it has nothing more to do within `time`.
    pub fn wait(&mut self, time: Duration) {
        let (until, mut wakeups) = (self.now.elapsed + time, 0);
        self.carry_out();
        while self.next_due() <= until {
            let due = self.next_due().max(self.now.elapsed);
            wakeups = if due == self.now.elapsed { wakeups + 1 } else { 0 };
            assert!(wakeups < MOST_WAKEUPS_AT_ONCE, "the client spins");
            self.now = clock(due);
            self.client.handle_timeout(self.now);
            self.carry_out();
        }
        self.now = clock(until);
    }

    fn next_due(&self) -> Duration {
        let records =
            self.relay.due(CLIENT_LINK).map(|due| due.saturating_sub(Duration::from_secs(START_S)));
        self.client.poll_timeout().min(records.unwrap_or(Duration::MAX))
    }

    fn unix(&self) -> Duration {
        Duration::from_secs(START_S) + self.now.elapsed
    }

    pub fn inject_records(&mut self, message: &[u8]) {
        if let Some(connection) = self.connection {
            self.client.handle_binary(self.now, connection, message);
        }
    }

    /// Gives the client a frame that the relay did not send.
    pub fn inject(&mut self, frame: &str) {
        if let Some(connection) = self.connection {
            self.client.handle_text(self.now, connection, frame);
        }
    }

    pub fn publish(&mut self, envelope: &Envelope) {
        self.send(ATTACKER_LINK, &envelope.frame);
    }

    fn send(&mut self, link: usize, frame: &str) {
        let replies = self.relay.handle_text(self.unix(), link, frame);
        for reply in replies.expect("the client sends only well-formed frames") {
            if reply.link == CLIENT_LINK {
                self.inject(&reply.frame);
            }
        }
    }

    fn serve_feeds(&mut self) {
        while let Some(replies) = self.relay.poll(self.unix(), CLIENT_LINK) {
            self.inject_records(&message(replies));
        }
    }

    fn carry_out(&mut self) {
        self.serve_feeds();
        while let Some(output) = self.client.poll_output() {
            match output {
                Output::Connect { connection, .. } => {
                    self.relay.disconnect(CLIENT_LINK);
                    self.connection = Some(connection);
                    let info = self.relay.info(self.now.unix_ms / 1000);
                    self.client.handle_connected(self.now, connection, info);
                }
                Output::Send { frame: Frame::Text(text), .. } => self.send(CLIENT_LINK, &text),
                Output::Send { frame: Frame::Binary(message), .. } => {
                    if let Some(copies) = copies_as_frames(&message) {
                        copies.iter().for_each(|copy| self.send(CLIENT_LINK, copy));
                        continue;
                    }
                    for request in decode(&message) {
                        let request = request.expect("the client sends only well-formed records");
                        self.relay.handle_request(self.unix(), CLIENT_LINK, request).unwrap();
                    }
                    self.serve_feeds();
                }
                Output::Store(Write::Put { key, value }) => _ = self.records.insert(key, value),
                Output::Store(Write::Delete { key }) => _ = self.records.remove(&key),
                Output::Event(Event::WantsStored) => self.client.handle_stored(self.now),
                Output::Event(event) => self.events.push(event),
                _ => {}
            }
        }
    }

    fn order(&mut self, command: StaffCommand) -> Outcome {
        self.events.clear();
        self.client.handle_command(self.now, Command::Staff(command)).unwrap();
        self.wait(SETTLING);
        let outcome = self.events.iter().find_map(|event| match event {
            Event::Finished { result, .. } => Some(result.clone().unwrap()),
            _ => None,
        });
        outcome.expect("the command has been carried out")
    }
}

/// A community with a few members, some history, and the keys of an insider.
pub struct Sample {
    pub invite: Invite,
    pub owner: SecretKey,
    pub member: SecretKey,
    pub channel: ChannelId,
    pub saved: Saved,
    /// The records of the same client while it has unsent work.
    pub busy_records: Vec<(Vec<u8>, Vec<u8>)>,
    pub now: Now,
}

impl Sample {
    fn make() -> Self {
        let now = clock(Duration::ZERO);
        let client = Client::found(now, setup(), "Commons", vec!["ws://relay".into()]).unwrap();
        let mut session = Session::new(client, now);
        let Outcome::Invite(invite) = session.order(StaffCommand::Invite(InviteTerms::default()))
        else {
            panic!("no invite was made")
        };
        let (address, accounts) = (&invite.address, [1, 2, 3, 4].map(key));
        let owner = address.member_key(&setup().identity);
        for account in &accounts {
            let (request, request_key) =
                (join(&invite, account), RequestKey::of_owner(&owner).public());
            let sealed = request.seal(account, address.community, request_key, &mut rng()).unwrap();
            let publisher = Publisher { control: &address.control, key: account, date: START_S };
            session.publish(&publisher.request(sealed, None, &mut rng()));
        }
        session.wait(SETTLING);

        let [member, moderator, banned, kicked] = accounts.each_ref().map(SecretKey::public);
        let (channel, reason) = (session.client.view().channels()[0].id, String::from("spam"));
        let (rank, permissions) = (Rank::MODERATOR, Permissions::MODERATOR);
        let commands = [
            StaffCommand::Grant { to: moderator, rank, permissions, role: None },
            StaffCommand::Kick { scope: Scope::Community, targets: vec![kicked], reason },
            StaffCommand::Edit(vec![(Field::ChannelSlowMode(channel), Setting::Number(1))]),
            StaffCommand::Edit(vec![(Field::Timeout(banned), Setting::Number(START_S + 100))]),
            StaffCommand::Demote(moderator),
            StaffCommand::Rotate(Scope::Community),
        ];
        commands.iter().for_each(|command| _ = session.order(command.clone()));
        let log = session.client.view().authority().clone();
        assert!(log.is_member(Scope::Community, member));
        let saved = Saved::new(log, session.records.clone().into_iter().collect());

        // From here on the relay's answers are lost, so the work stays on disk.
        session.connection = None;
        let work = commands.into_iter().take(3).map(Command::Staff);
        for command in work.chain([Command::Send { channel, body: Body::text("unsent") }]) {
            session.client.handle_command(session.now, command).unwrap();
            session.wait(Duration::ZERO);
        }
        let (busy_records, [member, ..]) = (session.records.into_iter().collect(), accounts);
        Self { invite: *invite, owner, member, channel, saved, busy_records, now: session.now }
    }

    pub fn publisher(&self) -> Publisher<'_> {
        let date = self.now.unix_ms / 1000;
        Publisher { control: &self.invite.address.control, key: &self.owner, date }
    }

    /// A message of every kind.
    pub fn sealings(&self) -> Vec<Sealing> {
        let content = |body| Content {
            author: self.member.public(),
            name: "Ann".into(),
            channel: self.channel,
            written_ms: self.now.unix_ms,
            nonce: [0; 8],
            body,
            extras: <_>::default(),
        };
        let (to, mentions) = (content(Body::text("hello")).id(), vec![self.owner.public()]);
        let bodies = [
            Body::text("hello"),
            Body::Post { text: "again".into(), reply_to: Some(to), mentions },
            Body::React { to, emoji: "👍".into(), on: true },
            Body::Edit { of: to, text: "hullo".into() },
            Body::Delete { of: to },
        ];
        let head = self.saved.log.heads().next().unwrap();
        bodies
            .map(|body| Sealing { content: content(body), sent_ms: self.now.unix_ms, head })
            .into()
    }

    /// A request of every kind.
    pub fn requests(&self) -> Vec<Request> {
        let join = join(&self.invite, &self.member);
        let events = Vec::from_iter(self.saved.log.epoch(Scope::Community));
        let keys = Ask::Keys { epochs: events.clone(), rubbish: true };
        let asks = [join.ask.clone(), Ask::Leave, keys, Ask::Stuck { events }];
        asks.map(|ask| Request { ask, at: self.now.unix_ms / 1000, ..join.clone() }).into()
    }
}

fn join(invite: &Invite, account: &SecretKey) -> Request {
    let member = account.public();
    let endorse = |by: &SecretKey| Box::new(Endorsement::new(by, invite.address.community, member));
    let ask = Ask::Join {
        invite: endorse(&invite.key()),
        identity: endorse(account),
        name: "Ann".into(),
    };
    Request { member, round: 0, at: START_S, ask }
}
