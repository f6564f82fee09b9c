//! A small community on a virtual clock, whose members can also sign and publish whatever they like.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_client::epoch_record;
use folkmoot_client::{
    Arrival, Client, Command, Connection, Event, Frame, InviteTerms, Membership, Now, Outcome,
    Output, RelayInfo, Saved, Setting, Setup, StaffCommand, Write,
};
use folkmoot_feeds::{AuthorSet, Incarnation, Reply, Resolver, SetName, decode, encode};
use folkmoot_protocol::authority::{Authority, visits};
use folkmoot_protocol::control::{
    Action, ControlEvent, Draft, Edit, Field, Permissions, Rank, Value,
};
use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};
use folkmoot_protocol::invite::{Address, Invite};
use folkmoot_protocol::keys;
use folkmoot_protocol::message::{Body, Content, KeyRef, Sealing, epoch_ref};
use folkmoot_protocol::publish::{Destination, Publisher};
use folkmoot_protocol::request::{Ask, Request};
use folkmoot_protocol::wire::{Envelope, Place};
use moot_lab::simulate::{Relay, RelayPlot};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::costs::Cost;
pub use crate::passing::{Asked, Passing, Said};
use crate::throttle::Throttle;
use crate::trace;

pub const OWNER: usize = 0;
pub const ANN: usize = 1;
pub const MEG: usize = 2;
pub const XAN: usize = 3;
pub const YUL: usize = 4;

pub const TICK: Duration = Duration::from_millis(20);

/// How often a relay pushes live events, if it does so on a tick.
const PUSH_TICK_MS: u64 = 100;

/// What a relay writes ahead of a member's line.
const WINDOW_BYTES: usize = 32 << 10;

/// The link over which hostile envelopes arrive. Nobody hears its answers.
const ATTACKER: usize = usize::MAX - 1;

/// The first bytes of the names of the records that have a member's positions and unread marks.
pub const RESUMED_FROM: [u8; 2] = [59, 60];

pub struct Member {
    pub client: Client,
    pub events: Vec<Event>,
    /// What it wrote to its control log on disk.
    pub log: Vec<Arc<ControlEvent>>,
    /// Its other records on disk.
    pub records: BTreeMap<Vec<u8>, Vec<u8>>,
    pub running: bool,
    /// It takes no more writes.
    pub is_disk_full: bool,
    /// Whose device it is.
    identity: usize,
    /// Whether it does a steward's work once it has been restarted.
    pub is_steward: bool,
    pub received_bytes: usize,
    pub cost: Cost,
    /// How long frames take to reach it.
    pub lag: Duration,
    /// The same behind a limited line, which goes on carrying frames meanwhile.
    pub latency: Duration,
    /// How far its clock is ahead, and behind.
    pub fast_ms: u64,
    pub slow_ms: u64,
    /// The bytes a second that its line carries, if that is limited. Each relay then keeps to a window.
    pub line: Option<u32>,
    /// The relays that a partition parts it from. [`Moot::part`] sets them.
    parted_from: Vec<usize>,
    on_the_way: VecDeque<(Duration, Connection, Frame)>,
}

/// One attempt of a member to connect to a relay.
struct Link {
    member: usize,
    connection: Connection,
    relay: usize,
    open: bool,
    /// The relay's, when the link was made. The link does not outlive it.
    incarnation: Option<Incarnation>,
    /// The newest subscription, feed or request of each number.
    requests: BTreeMap<u32, Asked>,
    /// Puts named authors back into those.
    resolver: Resolver,
}

/// An attempt that is not over before `due`.
struct Dialling {
    due: Duration,
    member: usize,
    connection: Connection,
    relay: usize,
}

/// Gives the frames that arrive instead.
type Tamper = Box<dyn FnMut(Passing<'_>) -> Vec<Said>>;

/// Changes what a relay says of itself.
type Boast = Box<dyn FnMut(usize, &mut RelayInfo)>;

pub struct Moot {
    pub members: Vec<Member>,
    /// `None` for one that is down.
    pub relays: Vec<Option<Relay>>,
    pub address: Address,
    pub rng: ChaCha20Rng,
    pub tamper: Tamper,
    pub boast: Boast,
    /// Whether the owner confirms at once when a device of hers asks whether to go on. She does only if most relays have lost data.
    pub owner_confirms: bool,
    /// Whether a restarted member still has her positions and unread marks. By default she reads the relays afresh, as after
    /// a day away, since more can be hidden from her then. `RESUME=1` changes that default.
    pub resumes: bool,
    /// Whether her keyring is then linked and surveyed already, as that of a long log is on a disk.
    pub has_pages: bool,
    /// The relays that acknowledge every event and store none.
    pub discarding: Vec<usize>,
    /// If set, they do that only to what this key publishes.
    pub discarding_only: Option<MemberKey>,
    /// How many events those have been sent.
    pub discarded: usize,
    /// The relays to which every event is lost on the way.
    pub swallowing: Vec<usize>,
    /// If set, that happens only to the events that are filed there.
    pub swallowing_at: Option<Place<'static>>,
    /// The relays that refuse every event, each with its reason.
    pub refusing: BTreeMap<usize, &'static str>,
    /// The limit that every relay sets on the members' events.
    pub throttle: Option<Throttle>,
    /// How much longer the frames of some relays take to reach a member.
    pub relay_lag: BTreeMap<usize, Duration>,
    /// How long it takes to connect to some relays.
    pub connect_time: BTreeMap<usize, Duration>,
    dialling: Vec<Dialling>,
    /// Every set of authors that any relay has been sent.
    author_sets: BTreeMap<SetName, std::sync::Arc<AuthorSet>>,
    /// Stock relays push live events as strfry does: on a tick, to the subscriptions that are open then.
    pub pushes_on_a_tick: bool,
    /// The frames that wait for that tick, with their links.
    unpushed: Vec<(usize, String)>,
    links: Vec<Link>,
    numbers: BTreeMap<(usize, Connection), usize>,
    elapsed: Duration,
}

pub fn identity(member: usize) -> SecretKey {
    SecretKey::from_seed(&Secret([member as u8; 32]))
}

fn setup(member: usize) -> Setup {
    let (identity, name, seed) = (identity(member), format!("m{member}"), [member as u8; 32]);
    Setup { identity, name, seed, steward: member == OWNER }
}

fn clocks(elapsed: Duration) -> Now {
    Now { elapsed, unix_ms: 1_800_000_000_000 + elapsed.as_millis() as u64 }
}

fn binary(reply: &Reply) -> Frame {
    let mut message = Vec::new();
    encode(reply, &mut message);
    Frame::Binary(message)
}

fn hand_over(client: &mut Client, now: Now, connection: Connection, frame: &Frame) {
    match frame {
        Frame::Text(text) => client.handle_text(now, connection, text),
        Frame::Binary(message) => client.handle_binary(now, connection, message),
    }
}

impl Moot {
    /// Ann is an admin, Meg a moderator, and Xan and Yul members. All follow #general, and only the owner is a steward.
    pub fn new() -> Self {
        Self::on(3, false)
    }

    /// The same on so many relays, with or without feeds.
    pub fn on(relays: usize, feeds: bool) -> Self {
        Self::unstarted(relays, feeds).with_the_cast()
    }

    /// Only the owner, who has yet to connect.
    pub fn unstarted(relays: usize, feeds: bool) -> Self {
        let urls = (0..relays).map(|relay| format!("ws://{relay}")).collect();
        let owner = Client::found(clocks(Duration::ZERO), setup(OWNER), "Moot", urls).unwrap();
        Self::founded_by(owner, relays, feeds)
    }

    /// The same with the genesis that programs made before there were attestations.
    pub fn older_than_attestations(relays: usize, feeds: bool) -> Self {
        Self::founded_earlier(relays, feeds, false)
    }

    /// The same with an owner who has yet to switch the format.
    pub fn before_the_switch(relays: usize, feeds: bool) -> Self {
        Self::founded_earlier(relays, feeds, true)
    }

    fn founded_earlier(relays: usize, feeds: bool, is_attested: bool) -> Self {
        let like = Self::on(relays, feeds);
        let (key, mut rng) = (like.secret_key(OWNER), ChaCha20Rng::seed_from_u64(1));
        let genesis = like.fold(OWNER).genesis().unwrap().action().clone();
        let Action::Genesis { salt, request_key, .. } = genesis else { unreachable!() };
        let epoch = keys::genesis(&key, &mut rng);
        let keys = if is_attested { epoch.with_attestations() } else { epoch }.keys();
        let action = Action::Genesis { salt, request_key, keys };
        let now = clocks(Duration::ZERO);
        let draft =
            Draft { community: None, under: None, parents: vec![], at: now.unix_ms / 1000, action };
        let genesis = draft.clone().sign(&key).unwrap();
        let community = genesis.community();
        let list =
            Edit { field: Field::Relays, value: Value::Plain(like.address.relays.join("\n")) };
        let (action, parents) = (Action::Edit { edits: vec![list] }, vec![genesis.id()]);
        let list =
            Draft { community: Some(community), parents, action, ..draft }.sign(&key).unwrap();

        let address = Address { community, ..like.address.clone() };
        let owner = Client::open(now, setup(OWNER), address, Saved::empty(community)).unwrap();
        let mut moot = Self::founded_by(owner, relays, feeds);
        for event in [genesis, list] {
            moot.publish(OWNER, |publisher, rng| publisher.control(&event, 0, rng));
        }
        moot.wait(5);
        moot.set(OWNER, Field::ChannelName(like.general()), Setting::Text("general".into()));
        moot.with_the_cast()
    }

    fn founded_by(owner: Client, relays: usize, feeds: bool) -> Self {
        let plot = RelayPlot { feeds, page: 500, tricks: Vec::new() };
        let mut moot = Self {
            address: owner.address(),
            members: Vec::new(),
            relays: (0..relays).map(|_| Some(Relay::new(&plot))).collect(),
            rng: ChaCha20Rng::seed_from_u64(0),
            tamper: Box::new(|passing| vec![passing.frame]),
            boast: Box::new(|_, _| {}),
            owner_confirms: true,
            resumes: std::env::var_os("RESUME").is_some(),
            has_pages: false,
            discarding: Vec::new(),
            discarding_only: None,
            discarded: 0,
            swallowing: Vec::new(),
            swallowing_at: None,
            refusing: BTreeMap::new(),
            throttle: None,
            relay_lag: BTreeMap::new(),
            connect_time: BTreeMap::new(),
            dialling: Vec::new(),
            author_sets: BTreeMap::new(),
            pushes_on_a_tick: false,
            unpushed: Vec::new(),
            links: Vec::new(),
            numbers: BTreeMap::new(),
            elapsed: Duration::ZERO,
        };
        moot.add(owner);
        moot
    }

    pub fn with_the_cast(self) -> Self {
        let mut moot = self;
        let invite = moot.invite();
        (ANN..=YUL).for_each(|_| _ = moot.arrive(&invite));
        moot.wait(10);
        for (to, rank, permissions) in
            [(ANN, Rank::ADMIN, Permissions::ADMIN), (MEG, Rank::MODERATOR, Permissions::MODERATOR)]
        {
            moot.order(
                OWNER,
                StaffCommand::Grant { to: moot.key(to), rank, permissions, role: None },
            );
        }
        for member in OWNER..=YUL {
            assert_eq!(moot.members[member].client.status().membership, Membership::Member);
            moot.command(member, Command::Follow { channel: moot.general(), since_ms: None });
        }
        moot.wait(1);
        moot
    }

    fn add(&mut self, client: Client) {
        self.members.push(Member {
            client,
            events: Vec::new(),
            log: Vec::new(),
            records: BTreeMap::new(),
            running: true,
            is_disk_full: false,
            identity: self.members.len(),
            is_steward: self.members.len() == OWNER,
            received_bytes: 0,
            cost: Cost::default(),
            lag: Duration::ZERO,
            latency: Duration::ZERO,
            fast_ms: 0,
            slow_ms: 0,
            line: None,
            parted_from: Vec::new(),
            on_the_way: VecDeque::new(),
        });
    }

    pub fn invite(&mut self) -> Invite {
        match self.order(OWNER, StaffCommand::Invite(InviteTerms::default())) {
            Outcome::Invite(invite) => *invite,
            other => panic!("{other:?}"),
        }
    }

    /// Starts a newcomer's client, which asks to join.
    pub fn arrive(&mut self, invite: &Invite) -> usize {
        let (member, saved) = (self.members.len(), Saved::empty(self.address.community));
        self.add(Client::open(self.now(), setup(member), self.address.clone(), saved).unwrap());
        self.command(member, Command::Join(Box::new(invite.clone())));
        member
    }

    /// Starts another device of a member, with nothing on its disk.
    pub fn second_device(&mut self, member: usize) -> usize {
        let (device, saved) = (self.members.len(), Saved::empty(self.address.community));
        let setup = Setup { identity: identity(member), ..setup(device) };
        self.add(Client::open(self.now(), setup, self.address.clone(), saved).unwrap());
        self.members[device].identity = member;
        device
    }

    /// Starts a member's client again from its log, with none of its other records.
    pub fn restart(&mut self, member: usize) {
        self.members[member].records.clear();
        self.restart_with_records(member);
    }

    /// Starts a member's client again from everything on its disk.
    pub fn restart_with_records(&mut self, member: usize) {
        self.restart_at(member, self.address.clone());
    }

    /// The same with the address that its home keeps, which names the relays that it last knew of.
    pub fn restart_as_stored(&mut self, member: usize) {
        self.restart_at(member, self.members[member].client.address());
    }

    fn restart_at(&mut self, member: usize, address: Address) {
        let mut log = Authority::new(self.address.community);
        self.members[member].log.iter().for_each(|event| _ = log.restore(event.clone()));
        self.sever(member);
        self.members[member].on_the_way.clear();
        self.dialling.retain(|each| each.member != member);
        if !self.resumes {
            self.members[member].records.retain(|key, _| !RESUMED_FROM.contains(&key[0]));
        }
        let records = self.members[member].records.clone().into_iter().collect();
        let mut saved = Saved::new(Arc::new(log), records);
        if self.has_pages {
            let epochs = saved.records.iter().filter_map(|(key, value)| epoch_record(key, value));
            saved.keyring = saved.keyring.resume(epochs, &saved.log);
            saved.keyring.survey(&saved.log, &[]);
            saved.records.retain(|(key, value)| epoch_record(key, value).is_none());
        }
        let Member { is_steward: steward, identity: whose, .. } = self.members[member];
        let setup = Setup { steward, identity: identity(whose), ..setup(member) };
        let client = Client::open(self.now_for(member), setup, address, saved).unwrap();
        (self.members[member].client, self.members[member].running) = (client, true);
    }

    pub fn now(&self) -> Now {
        clocks(self.elapsed)
    }

    /// By a member's own clock.
    pub fn now_for(&self, member: usize) -> Now {
        let now = self.now();
        Now {
            unix_ms: now.unix_ms + self.members[member].fast_ms - self.members[member].slow_ms,
            ..now
        }
    }

    pub fn unix_s(&self) -> u64 {
        self.now().unix_ms / 1000
    }

    pub fn secret_key(&self, member: usize) -> SecretKey {
        self.address.member_key(&identity(member))
    }

    pub fn key(&self, member: usize) -> MemberKey {
        self.secret_key(member).public()
    }

    pub fn fold(&self, member: usize) -> Arc<Authority> {
        self.members[member].client.view().authority().clone()
    }

    pub fn epoch(&self) -> EventId {
        self.fold(OWNER).epoch(Scope::Community).unwrap()
    }

    pub fn general(&self) -> ChannelId {
        self.members[OWNER]
            .client
            .view()
            .channels()
            .iter()
            .find(|c| c.name == "general")
            .unwrap()
            .id
    }

    pub fn command(&mut self, member: usize, command: Command) {
        let (now, visits) = (self.now_for(member), visits::made());
        self.members[member].client.handle_command(now, command).unwrap();
        self.members[member].cost.visits += visits::made() - visits;
    }

    /// Gives a staff command, which must be saved within half a minute.
    pub fn order(&mut self, member: usize, command: StaffCommand) -> Outcome {
        let from = self.members[member].events.len();
        self.command(member, Command::Staff(command.clone()));
        for _ in 0..30 {
            self.wait(1);
            for event in &self.members[member].events[from..] {
                if let Event::Finished { result, .. } = event {
                    return result.clone().unwrap();
                }
            }
        }
        panic!("{command:?} was never carried out")
    }

    pub fn set(&mut self, member: usize, field: Field, setting: Setting) {
        self.order(member, StaffCommand::Edit(vec![(field, setting)]));
    }

    pub fn ban(&mut self, member: usize, target: MemberKey) -> EventId {
        let ban = StaffCommand::Ban { targets: vec![target], purge: false, reason: String::new() };
        match self.order(member, ban) {
            Outcome::Saved(events) => events[0],
            other => panic!("{other:?}"),
        }
    }

    /// An event after all that the owner holds, under the signer's term or else under something that is no grant.
    pub fn draft(&self, member: usize, action: Action) -> Draft {
        let fold = self.fold(OWNER);
        let under =
            fold.terms(self.key(member)).first().map_or(EventId([1; 32]), |term| term.grant);
        let (community, parents) = (Some(fold.community()), fold.heads().collect());
        Draft { community, under: Some(under), parents, at: self.unix_s(), action }
    }

    /// Signs and publishes an event that no honest client would.
    pub fn forge(&mut self, member: usize, draft: Draft) -> EventId {
        let event = draft.sign(&self.secret_key(member)).unwrap();
        self.publish(member, |publisher, rng| publisher.control(&event, 0, rng));
        event.id()
    }

    /// A post under the newest key that its author holds, for an envelope signed with their member key.
    pub fn seal(
        &mut self,
        member: usize,
        text: &str,
        sent_ms: u64,
    ) -> (Content, Vec<u8>, Destination) {
        self.seal_body(member, Body::text(text), sent_ms)
    }

    pub fn seal_body(
        &mut self,
        member: usize,
        body: Body,
        sent_ms: u64,
    ) -> (Content, Vec<u8>, Destination) {
        let view = self.members[member].client.view();
        let mut epochs = view.authority().rotations(Scope::Community).rev().map(|r| r.event.id());
        let epoch = epochs.find(|&epoch| view.keyring().secret(epoch).is_some()).unwrap();
        let content = Content {
            author: self.key(member),
            name: String::new(),
            channel: self.general(),
            written_ms: sent_ms,
            nonce: crypto::random(&mut self.rng),
            body,
            extras: <_>::default(),
        };
        let key = KeyRef { community: epoch_ref(epoch), channel: None };
        let sealed = Sealing { content: content.clone(), sent_ms, head: epoch }.seal(
            &self.secret_key(member),
            self.key(member),
            self.address.community,
            &self.address.control,
            (key, &view.keyring().chat_key(epoch, None).unwrap()),
            &mut self.rng,
        );
        (content, sealed, view.keyring().destination(view.authority(), epoch).unwrap())
    }

    /// Posts without the checks of the author's own client, claiming any time.
    pub fn post(&mut self, member: usize, text: &str, sent_ms: u64) {
        let (content, sealed, address) = self.seal(member, text, sent_ms);
        self.publish(member, |publisher, _| publisher.message(&content, &sealed, &address));
    }

    /// The posts that a member's client has passed on to be shown.
    pub fn shown(&self, member: usize) -> Vec<&str> {
        let events = self.members[member].events.iter();
        let shown = events.filter_map(|event| match event {
            Event::Message(Arrival { message, hidden: None, mark: None, .. }) => {
                match &message.content.body {
                    Body::Post { text, .. } => Some(text.as_str()),
                    _ => None,
                }
            }
            _ => None,
        });
        shown.collect()
    }

    /// The posts that have come marked, each time that they did.
    pub fn marked(&self, member: usize) -> Vec<(&str, folkmoot_client::PostMark)> {
        let marked = self.members[member].events.iter().filter_map(|event| match event {
            Event::Message(Arrival { message, hidden: None, mark, .. }) => {
                message.content.body.post().map(|post| post.text).zip(*mark)
            }
            _ => None,
        });
        marked.collect()
    }

    /// Sends the stewards a request that no honest client would.
    pub fn ask(&mut self, member: usize, ask: Ask) {
        self.ask_as(&self.secret_key(member), ask);
    }

    pub fn ask_as(&mut self, key: &SecretKey, ask: Ask) {
        self.ask_as_of(key, self.unix_s(), ask);
    }

    pub fn ask_as_of(&mut self, key: &SecretKey, at: u64, ask: Ask) {
        let Action::Genesis { request_key, .. } = *self.fold(OWNER).genesis().unwrap().action()
        else {
            unreachable!()
        };
        let request = Request { member: key.public(), round: 0, at, ask };
        let sealed = request.seal(key, self.address.community, request_key, &mut self.rng);
        self.publish(XAN, |publisher, rng| publisher.request(sealed.unwrap(), None, rng));
    }

    /// Gives every relay an envelope signed with a member's key.
    pub fn publish(
        &mut self,
        member: usize,
        make: impl FnOnce(Publisher<'_>, &mut ChaCha20Rng) -> Envelope,
    ) {
        let (key, date) = (self.secret_key(member), self.unix_s());
        let envelope =
            make(Publisher { control: &self.address.control, key: &key, date }, &mut self.rng);
        (0..self.relays.len()).for_each(|relay| self.publish_to(relay, &envelope.frame));
    }

    /// Gives one relay an `EVENT` frame from a stranger, who does not hear the answer.
    pub fn publish_to(&mut self, relay: usize, frame: &str) {
        self.send_text(relay, ATTACKER, frame);
    }

    fn unix(&self) -> Duration {
        Duration::from_millis(self.now().unix_ms)
    }

    fn send_text(&mut self, relay: usize, link: usize, text: &str) {
        if let Some(name) = text.strip_prefix("[\"CLOSE\",") {
            let start = format!("[\"EVENT\",{},", name.trim_end_matches(']'));
            self.unpushed.retain(|(to, frame)| *to != link || !frame.starts_with(&start));
        }
        let asked = Asked::Text(text.into());
        if let Some(number) = asked.number() {
            self.links[link].requests.insert(number, asked.clone());
        }
        let now = self.unix();
        let Some(server) = &mut self.relays[relay] else { return };
        let event = text.strip_prefix(r#"["EVENT",{"id":""#);
        let is_at = |place| text.contains(&self.address.control.address(place).to_string());
        if event.is_some()
            && self.swallowing.contains(&relay)
            && self.swallowing_at.is_none_or(is_at)
        {
            return;
        }
        if let Some((event, reason)) = event.zip(self.refusing.get(&relay))
            && link != ATTACKER
        {
            let refusal = format!(r#"["OK","{}",false,"{reason}"]"#, &event[..64]);
            return self.deliver(link, vec![refusal.into()]);
        }
        if let Some((event, throttle)) = event.zip(self.throttle.as_mut())
            && link != ATTACKER
            && !throttle.takes(link, now)
        {
            let refusal = format!(r#"["OK","{}",false,"rate-limited: slow down"]"#, &event[..64]);
            return self.deliver(link, vec![refusal.into()]);
        }
        let is_by = |key: MemberKey| text.contains(&format!(r#""pubkey":"{key}""#));
        let is_discarded =
            self.discarding.contains(&relay) && self.discarding_only.is_none_or(is_by);
        if let Some(event) = event.filter(|_| is_discarded) {
            self.discarded += 1;
            if link != ATTACKER {
                self.deliver(link, vec![format!(r#"["OK","{}",true,""]"#, &event[..64]).into()]);
            }
            return;
        }
        for outgoing in server.handle_text(now, link, text).unwrap() {
            let live = event.is_some() && outgoing.frame.starts_with("[\"EVENT");
            if self.pushes_on_a_tick && live {
                self.unpushed.push((outgoing.link, outgoing.frame));
            } else if let Some(to) = self.links.get(outgoing.link)
                && self.members[to.member].running
            {
                let (frame, member) = (Said::Text(outgoing.frame), to.member);
                let cause = if live { &to.requests[&frame.number().unwrap()] } else { &asked };
                let said = (self.tamper)(Passing { relay, member, cause, live, frame });
                self.deliver(outgoing.link, said);
            }
        }
        if event.is_some() {
            self.links_where(|link| link.relay == relay)
                .into_iter()
                .for_each(|link| self.serve_feeds(link));
        }
    }

    fn send_binary(&mut self, link: usize, message: &[u8]) {
        if let Some(copies) = folkmoot_feeds::copies_as_frames(message) {
            let relay = self.links[link].relay;
            return copies.iter().for_each(|copy| self.send_text(relay, link, copy));
        }
        for request in decode::<folkmoot_feeds::Request>(message).map(Result::unwrap) {
            let (now, Link { relay, requests, resolver, .. }) =
                (self.unix(), &mut self.links[link]);
            let Some(server) = &mut self.relays[*relay] else { return };
            resolver.handle(request.clone(), &mut self.author_sets);
            while let Some(whole) = resolver.poll_whole() {
                if !matches!(whole, folkmoot_feeds::Request::Close { .. }) {
                    let asked = Asked::Record(whole);
                    requests.insert(asked.number().unwrap(), asked);
                }
            }
            server.handle_request(now, link, request).unwrap();
            self.serve_feeds(link);
        }
    }

    fn has_window(&self, link: usize) -> bool {
        let Link { member, connection, .. } = self.links[link];
        let frames = self.members[member].on_the_way.iter().filter(|(_, on, _)| *on == connection);
        self.members[member].line.is_none()
            || frames.map(|(.., frame)| frame.size()).sum::<usize>() < WINDOW_BYTES
    }

    /// Sends the records that are due on a link. Those for a member who is not running wait at the relay.
    fn serve_feeds(&mut self, link: usize) {
        let (now, Link { member, relay, .. }) = (self.unix(), &self.links[link]);
        let (member, relay) = (*member, *relay);
        while self.members[member].running
            && self.has_window(link)
            && let Some(Some(server)) = self.relays.get_mut(relay)
            && let Some(replies) = server.poll(now, link)
        {
            let mut said = Vec::new();
            for frame in replies.into_iter().map(Said::Record) {
                if matches!(frame, Said::Record(Reply::Wanted { .. })) {
                    said.push(frame);
                    continue;
                }
                let cause = &self.links[link].requests[&frame.number().unwrap()];
                let live = matches!(cause, Asked::Record(folkmoot_feeds::Request::Open { .. }));
                said.extend((self.tamper)(Passing { relay, member, cause, live, frame }));
            }
            self.deliver(link, said);
        }
    }

    /// Records that follow each other travel in one message.
    fn deliver(&mut self, link: usize, said: Vec<Said>) {
        let mut frames = Vec::new();
        for each in said {
            match (each, frames.last_mut()) {
                (Said::Text(text), _) => frames.push(Frame::Text(text.into())),
                (Said::Record(reply), Some(Frame::Binary(message))) => encode(&reply, message),
                (Said::Record(reply), _) => frames.push(binary(&reply)),
            }
        }
        frames.into_iter().for_each(|frame| self.deliver_frame(link, frame));
    }

    fn deliver_frame(&mut self, link: usize, frame: Frame) {
        let Link { member, connection, relay, .. } = self.links[link];
        trace::received(self.elapsed, member, relay, &frame);
        let (now, member) = (self.now_for(member), &mut self.members[member]);
        member.received_bytes += frame.size();
        member.cost.note_received(&frame);
        let queued = member.line.map_or(Duration::ZERO, |rate| {
            let free_at = member.on_the_way.back().map_or(now.elapsed, |(due, ..)| *due);
            let sent_at = free_at.saturating_sub(now.elapsed).max(member.latency);
            sent_at + Duration::from_secs(frame.size() as u64) / rate
        });
        match queued + member.lag + self.relay_lag.get(&relay).copied().unwrap_or_default() {
            Duration::ZERO => hand_over(&mut member.client, now, connection, &frame),
            lag => {
                let due = now.elapsed + lag;
                let place = member.on_the_way.partition_point(|(other, ..)| *other <= due);
                member.on_the_way.insert(place, (due, connection, frame));
            }
        }
    }

    fn newest_link(&self, relay: usize, member: usize) -> usize {
        self.links.iter().rposition(|link| (link.member, link.relay) == (member, relay)).unwrap()
    }

    /// Has a relay say something unasked.
    pub fn inject(&mut self, relay: usize, member: usize, said: impl Into<Said>) {
        self.deliver(self.newest_link(relay, member), vec![said.into()]);
    }

    /// The same for bytes that need not be records.
    pub fn inject_frame(&mut self, relay: usize, member: usize, frame: Frame) {
        self.deliver_frame(self.newest_link(relay, member), frame);
    }

    /// The newest subscription, feed or request of each number on a member's newest connection to a relay.
    pub fn requests(&self, relay: usize, member: usize) -> impl Iterator<Item = &Asked> {
        self.links[self.newest_link(relay, member)].requests.values()
    }

    /// Forgets all but the feeds, for a test that measures a client's memory. No request may be unanswered.
    pub fn forget_requests(&mut self) {
        let is_feed =
            |asked: &Asked| matches!(asked, Asked::Record(folkmoot_feeds::Request::Open { .. }));
        self.links.iter_mut().for_each(|link| link.requests.retain(|_, asked| is_feed(asked)));
    }

    /// The open links that `picks` picks.
    fn links_where(&self, picks: impl Fn(&Link) -> bool) -> Vec<usize> {
        (0..self.links.len())
            .filter(|&link| self.links[link].open && picks(&self.links[link]))
            .collect()
    }

    /// Closes a link, and tells only the relay.
    fn hang_up(&mut self, link: usize) {
        self.links[link].open = false;
        if let Some(Some(server)) = self.relays.get_mut(self.links[link].relay) {
            server.disconnect(link);
        }
    }

    /// Closes a member's links without telling the member, to whom they only seem silent.
    pub fn sever(&mut self, member: usize) {
        self.links_where(|link| link.member == member)
            .into_iter()
            .for_each(|link| self.hang_up(link));
    }

    /// Frees a member's line of what was queued for connections that it has closed, as a real line would be.
    pub fn drop_frames_of_closed_links(&mut self, member: usize) {
        let now = self.elapsed;
        let Member { on_the_way, line, .. } = &mut self.members[member];
        let rate = line.expect("only a limited line has a queue");
        let mut saved = Duration::ZERO;
        on_the_way.retain_mut(|(due, connection, frame)| {
            let is_open = self.links[self.numbers[&(member, *connection)]].open;
            if !is_open {
                saved += Duration::from_secs(frame.size() as u64) / rate;
            }
            *due = due.saturating_sub(saved).max(now);
            is_open
        });
    }

    /// Closes links, and tells both ends.
    fn cut(&mut self, links: Vec<usize>) {
        for link in links {
            self.hang_up(link);
            let Link { member, connection, .. } = self.links[link];
            let now = self.now_for(member);
            self.members[member].client.handle_disconnected(now, connection);
        }
    }

    /// Tells a member that its newest connection to a relay has ended.
    pub fn reconnect(&mut self, member: usize, relay: usize) {
        self.cut(vec![self.newest_link(relay, member)]);
    }

    /// Parts a member from these relays, and from no others.
    pub fn part(&mut self, member: usize, relays: impl IntoIterator<Item = usize>) {
        let relays = Vec::from_iter(relays);
        self.cut(self.links_where(|link| link.member == member && relays.contains(&link.relay)));
        self.members[member].parted_from = relays;
    }

    /// Takes a relay down. Put it back in `relays` to bring it up again, as a new incarnation.
    pub fn stop_relay(&mut self, relay: usize) -> Option<Relay> {
        self.relays[relay].as_mut()?.stop(clocks(self.elapsed).unix_ms / 1000);
        self.cut(self.links_where(|link| link.relay == relay));
        self.relays[relay].take()
    }

    /// How often a member has tried to connect to a relay.
    pub fn attempts(&self, member: usize, relay: usize) -> usize {
        self.links.iter().filter(|link| (link.member, link.relay) == (member, relay)).count()
    }

    /// Starts a member that was stopped, on new connections.
    pub fn wake(&mut self, member: usize) {
        self.cut(self.links_where(|link| link.member == member));
        self.members[member].running = true;
    }

    pub fn wait(&mut self, seconds: u64) {
        let until = self.elapsed + Duration::from_secs(seconds);
        while self.elapsed < until {
            self.tick();
        }
    }

    /// Lets days go by in which nobody runs.
    pub fn pass_days(&mut self, days: u64) {
        crate::moves::stop(self, 0..self.members.len());
        self.elapsed += Duration::from_secs(days * 24 * 3600);
    }

    pub fn tick(&mut self) {
        let unix_s = clocks(self.elapsed).unix_ms / 1000;
        self.relays.iter_mut().flatten().for_each(|relay| relay.serve(unix_s));
        self.elapsed += TICK;
        if self.now().unix_ms.is_multiple_of(PUSH_TICK_MS) {
            for (link, frame) in std::mem::take(&mut self.unpushed) {
                self.deliver(link, vec![frame.into()]);
            }
        }
        // A relay with feeds that a test has wiped or restored in place has restarted.
        self.cut(self.links_where(|link| {
            matches!(self.relays.get(link.relay), Some(Some(server)) if server.incarnation() != link.incarnation)
        }));
        self.links_where(|_| true).into_iter().for_each(|link| self.serve_feeds(link));
        for member in 0..self.members.len() {
            if self.members[member].running {
                let (before, visits) = (folkmoot_feeds::checks::made(), visits::made());
                let seen = self.members[member].events.len();
                self.run(member);
                if self.members[member].events.len() > seen {
                    self.confirm_if_asked(member);
                }
                self.members[member].cost.checks += folkmoot_feeds::checks::made() - before;
                self.members[member].cost.visits += visits::made() - visits;
            }
        }
    }

    fn confirm_if_asked(&mut self, member: usize) {
        let lost = self.relays.iter().flatten().filter(|relay| relay.has_lost_data).count();
        if self.owner_confirms && lost > 0 {
            let status = self.members[member].client.status();
            if status.hold == Some(folkmoot_client::Hold::Unconfirmed)
                && lost > status.relays.len() / 2
            {
                self.command(member, Command::GoOn);
            }
        }
    }

    fn run(&mut self, member: usize) {
        let now = self.now_for(member);
        let is_due = |each: &mut Dialling| each.member == member && each.due <= now.elapsed;
        for Dialling { connection, relay, .. } in
            Vec::from_iter(self.dialling.extract_if(.., is_due))
        {
            self.connect(member, connection, relay);
        }
        let Member { client, on_the_way, cost, .. } = &mut self.members[member];
        let arrived = on_the_way.partition_point(|(due, ..)| *due <= now.elapsed);
        for (_, connection, frame) in on_the_way.drain(..arrived) {
            cost.count(|| hand_over(client, now, connection, &frame));
        }
        // A client that was last told the time a tick ago may ask for a moment that has passed since, but only once.
        for _ in 0..2 {
            if self.members[member].client.poll_timeout() <= now.elapsed {
                let Member { client, cost, .. } = &mut self.members[member];
                let began = std::time::Instant::now();
                client.handle_timeout(now);
                cost.time += began.elapsed();
            }
            self.carry_out(member);
        }
        assert!(self.members[member].client.poll_timeout() > now.elapsed, "its driver would spin");
    }

    fn connect(&mut self, member: usize, connection: Connection, relay: usize) {
        let now = self.now_for(member);
        self.numbers.insert((member, connection), self.links.len());
        let is_parted = self.members[member].parted_from.contains(&relay);
        let server = self.relays[relay].as_ref().filter(|_| !is_parted);
        self.links.push(Link {
            member,
            connection,
            relay,
            open: server.is_some(),
            incarnation: server.and_then(Relay::incarnation),
            requests: BTreeMap::new(),
            resolver: Resolver::default(),
        });
        let client = &mut self.members[member].client;
        match server {
            Some(server) => {
                let mut info = server.info(clocks(self.elapsed).unix_ms / 1000);
                (self.boast)(relay, &mut info);
                client.handle_connected(now, connection, info)
            }
            None => client.handle_disconnected(now, connection),
        }
    }

    fn carry_out(&mut self, member: usize) {
        let next = |Member { client, cost, .. }: &mut Member| cost.count(|| client.poll_output());
        while let Some(output) = next(&mut self.members[member]) {
            match output {
                Output::Connect { connection, url } => {
                    let relay: usize = url["ws://".len()..].parse().unwrap();
                    match self.connect_time.get(&relay).map(|&time| self.elapsed + time) {
                        Some(due) => {
                            self.dialling.push(Dialling { due, member, connection, relay })
                        }
                        None => self.connect(member, connection, relay),
                    }
                }
                Output::Send { connection, frame } => {
                    let link = self.numbers[&(member, connection)];
                    self.members[member].cost.note_sent(&frame);
                    trace::sent(self.elapsed, member, self.links[link].relay, &frame);
                    match frame {
                        _ if !self.links[link].open => {}
                        Frame::Text(text) => self.send_text(self.links[link].relay, link, &text),
                        Frame::Binary(message) => self.send_binary(link, &message),
                    }
                }
                Output::Store(_) | Output::Event(Event::WantsStored)
                    if self.members[member].is_disk_full => {}
                Output::Event(Event::WantsStored) => {
                    let now = self.now_for(member);
                    self.members[member].client.handle_stored(now);
                }
                Output::Store(Write::Control(event)) => self.members[member].log.push(event),
                Output::Store(Write::Discard(id)) => {
                    self.members[member].log.retain(|event| event.id() != id)
                }
                Output::Event(Event::WantsKept) => {
                    let records = Vec::from_iter(self.members[member].records.clone());
                    let now = self.now_for(member);
                    self.members[member].client.handle_kept(now, &records);
                }
                Output::Event(Event::WantsSummary(job)) => {
                    let now = self.now_for(member);
                    self.members[member].client.handle_summary(now, job.run());
                }
                Output::Event(Event::WantsTallies) => {
                    let records = Vec::from_iter(self.members[member].records.clone());
                    let now = self.now_for(member);
                    self.members[member].client.handle_tallies(now, &records);
                }
                Output::Event(event) => self.members[member].events.push(event),
                Output::Store(Write::Put { key, value }) => {
                    self.members[member].records.insert(key, value);
                }
                Output::Store(Write::Delete { key }) => {
                    self.members[member].records.remove(&key);
                }
                Output::Disconnect(connection) => {
                    let is_it = |each: &mut Dialling| {
                        (each.member, each.connection) == (member, connection)
                    };
                    if self.dialling.extract_if(.., is_it).next().is_none() {
                        self.hang_up(self.numbers[&(member, connection)]);
                    }
                }
            }
        }
    }
}
