//! A whole client, which is also a steward: on what relays and insiders send it, and on what its disk holds.

use std::hint::black_box;
use std::time::Duration;

use folkmoot_client::{Client, Command, Event, Saved};
use folkmoot_feeds::Reply;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_enum;
use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::{KeyRef, Sealing, epoch_ref};
use folkmoot_protocol::pack::pack;
use folkmoot_protocol::request::{Request, RequestKey};
use folkmoot_protocol::wire::{Payload, Place};

use crate::feeds::message;
use crate::session::{SAMPLE, SETTLING, START_S, Session, setup};
use crate::{Target, rng};

/// One thing that happens to the client.
#[derive(Debug)]
enum Step {
    Frame(String),
    Payload(Payload),
    /// Signed by the owner, after all that the client holds.
    Control {
        at: u64,
        action: Action,
    },
    /// A [`Sealing`], signed by a member under the current key. It needs a length, since its extras run to the end.
    Message(Vec<u8>),
    /// Signed by a member.
    Request(Request),
    History,
    Wait {
        tenths: u8,
    },
    Records(Vec<u8>),
}

codec_enum!(Step {
    0 => Frame(text),
    1 => Payload(payload),
    2 => Control { at, action },
    3 => Message(sealing),
    4 => Request(request),
    5 => History,
    6 => Wait { tenths },
    7 => Records(message),
});

const MOST_STEPS: usize = 12;

pub const CLIENT: Target = Target {
    name: "client",
    run: |input| {
        let steps = Vec::<Step>::from_bytes(input).ok()?;
        let mut session = start(SAMPLE.saved.clone())?;
        for step in steps.into_iter().take(MOST_STEPS) {
            take(&mut session, step);
            session.wait(Duration::ZERO);
        }
        finish(&mut session);
        session.events.iter().any(|event| matches!(event, Event::Message(_))).then_some(())
    },
    seeds: || {
        let events = Vec::from_iter(SAMPLE.saved.log.events().cloned());
        let controls = events
            .iter()
            .skip(1)
            .map(|event| Step::Control { at: event.at(), action: event.action().clone() });
        let frames = crate::text::relay_frames().into_iter().map(Step::Frame);
        let payloads = [
            Payload::Pack(pack(&events[..2]).remove(0).bytes.into()),
            Payload::Presence { device: [1; 8], claim_ms: 2_000 },
        ];
        let post = |sealing: &Sealing| Step::Message(sealing.to_bytes());
        let sealings = SAMPLE.sealings();
        let steps = (controls.chain(frames).chain(payloads.map(Step::Payload)))
            .chain(sealings.iter().map(post))
            .chain(SAMPLE.requests().into_iter().map(Step::Request))
            .chain([
                Step::Records(message([Reply::Skipped { feed: 1, offset: 9 }])),
                Step::History,
                Step::Wait { tenths: 10 },
            ]);
        steps.map(|step| vec![post(&sealings[0]), step].to_bytes()).collect()
    },
};

/// The input is stored records, which replace those of the same name.
pub const RECORDS: Target = Target {
    name: "records",
    run: |input| {
        let damaged = Vec::<(Vec<u8>, Vec<u8>)>::from_bytes(input).ok()?;
        let mut saved = SAMPLE.saved.clone();
        saved.records.retain(|(key, _)| damaged.iter().all(|(other, _)| key != other));
        saved.records.extend(damaged);
        finish(&mut start(saved)?);
        Some(())
    },
    seeds: || SAMPLE.busy_records.iter().map(|record| vec![record.clone()].to_bytes()).collect(),
};

fn start(saved: Saved) -> Option<Session> {
    let client = Client::open(SAMPLE.now, setup(), SAMPLE.invite.address.clone(), saved).ok()?;
    let mut session = Session::new(client, SAMPLE.now);
    let follow = Command::Follow { channel: SAMPLE.channel, since_ms: Some(START_S * 1000) };
    session.client.handle_command(SAMPLE.now, follow).ok()?;
    session.wait(Duration::from_millis(100));
    Some(session)
}

/// Lets the client act on what it has taken in, and reads all that a screen would.
fn finish(session: &mut Session) {
    session.wait(SETTLING);
    let (client, view) = (&session.client, session.client.view());
    black_box((client.status(), client.applicants(), client.outbox(), client.address()));
    black_box((view.channels(), view.roles(), view.invites(), view.members(), view.banned()));
}

fn take(session: &mut Session, step: Step) -> Option<()> {
    let (publisher, rng, view) = (SAMPLE.publisher(), &mut rng(), session.client.view());
    let (log, community) = (view.authority(), SAMPLE.invite.address.community);
    match step {
        Step::Frame(frame) => session.inject(&frame),
        Step::Records(message) => session.inject_records(&message),
        Step::Payload(payload) => {
            let places = [Place::Control, Place::Requests, Place::Inbox(view.me())];
            session.publish(&publisher.payload(&payload, &places, rng));
        }
        Step::Control { at, action } => {
            let parents = log.heads().collect();
            let draft = Draft { community: Some(community), under: None, parents, at, action };
            session.publish(&publisher.control(&*draft.sign(&SAMPLE.owner).ok()?, 0, rng));
        }
        Step::Message(sealing) => {
            let sealing = Sealing::from_bytes(&sealing).ok()?;
            let epoch = log.epoch(Scope::Community)?;
            let key = KeyRef { community: epoch_ref(epoch), channel: None };
            let secret = view.keyring().chat_key(epoch, None)?;
            let sealed = sealing.seal(
                &SAMPLE.member,
                publisher.key.public(),
                community,
                publisher.control,
                (key, &secret),
                rng,
            );
            let address = view.keyring().destination(log, epoch)?;
            session.publish(&publisher.message(&sealing.content, &sealed, &address));
        }
        Step::Request(request) => {
            let request_key = RequestKey::of_owner(&SAMPLE.owner).public();
            let sealed = request.seal(&SAMPLE.member, community, request_key, rng).ok()?;
            session.publish(&publisher.request(sealed, None, rng));
        }
        Step::History => {
            let history = Command::History { channel: SAMPLE.channel, until: None, count: 10 };
            session.client.handle_command(session.now, history).ok()?;
        }
        Step::Wait { tenths } => session.wait(Duration::from_millis(100) * u32::from(tenths)),
    }
    Some(())
}
