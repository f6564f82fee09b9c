//! How workers learn that a step's `when` has come: the one that sees it happen leaves a note on the relays.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_client::Frame;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_enum;
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::wire::{Envelope, Filter, FromRelay, KIND, Received, Tag, req_frame};
use folkmoot_runtime::driver::{Connector, Transport, WebSockets};
use tokio::sync::watch;

use crate::plan::MemberNo;
use crate::run::{Run, cluster};
use crate::time::unix_micros;

const REDIAL: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
pub enum Cue {
    /// All of one worker's share of a step is saved.
    Saved {
        step: u32,
        worker: u32,
        units: u64,
    },
    HalfPublished {
        step: u32,
        by: MemberNo,
    },
}

codec_enum!(Cue { 0 => Saved { step, worker, units }, 1 => HalfPublished { step, by } });

#[derive(Debug, Default)]
pub struct Known {
    /// By step and worker.
    saved: BTreeMap<(u32, u32), u64>,
    rotators: BTreeMap<u32, MemberNo>,
    /// This worker's own, for every relay.
    given: Vec<Arc<str>>,
}

impl Known {
    pub fn saved(&self, step: usize) -> u64 {
        self.saved.range((step as u32, 0)..=(step as u32, u32::MAX)).map(|(_, units)| units).sum()
    }

    pub fn rotator(&self, step: usize) -> Option<MemberNo> {
        self.rotators.get(&(step as u32)).copied()
    }

    fn add(&mut self, cue: Cue) {
        match cue {
            Cue::Saved { step, worker, units } => _ = self.saved.insert((step, worker), units),
            Cue::HalfPublished { step, by } => _ = self.rotators.entry(step).or_insert(by),
        }
    }
}

#[derive(Debug)]
pub struct Cues {
    known: watch::Sender<Known>,
    signer: SecretKey,
    address: Tag,
}

impl Cues {
    /// Connects to the relays only if some step waits.
    pub fn start(run: &Run) -> Arc<Self> {
        let secret = Secret(run.plan.seed().bytes("cues", run.args.start));
        let cues = Arc::new(Self {
            known: watch::Sender::default(),
            signer: SecretKey::from_seed(&secret),
            address: Tag(secret.tag("address", &[])),
        });
        if run.plan.steps.iter().any(|step| step.waits()) {
            for url in run.args.relays.clone() {
                let cues = cues.clone();
                tokio::spawn(async move {
                    while cues.exchange(cluster::any(&url)).await.is_err() {
                        tokio::time::sleep(REDIAL).await;
                    }
                });
            }
        }
        cues
    }

    pub fn give(&self, cue: Cue) {
        let now = unix_micros() as u64 / 1_000_000;
        let envelope = Envelope::new(&self.signer, KIND, now, &[self.address], &cue.to_bytes());
        self.known.send_modify(|known| {
            known.add(cue);
            known.given.push(envelope.frame);
        });
    }

    pub fn rotator(&self, step: usize) -> Option<MemberNo> {
        self.known.borrow().rotator(step)
    }

    pub async fn until(&self, has_come: impl FnMut(&Known) -> bool) {
        let mut known = self.known.subscribe();
        known.wait_for(has_come).await.expect("the sender is in `self`");
    }

    async fn exchange(&self, url: &str) -> io::Result<()> {
        let (mut relay, _) = WebSockets::default().connect(url).await?;
        let filter = Filter { addresses: vec![self.address], ..Filter::default() };
        relay.send(Frame::Text(req_frame(0, [&filter]).into()))?;
        let (mut known, mut sent) = (self.known.subscribe(), 0);
        loop {
            let unsent = known.borrow_and_update().given[sent..].to_vec();
            sent += unsent.len();
            unsent.into_iter().try_for_each(|frame| relay.send(Frame::Text(frame)))?;
            poll_fn(|cx| relay.poll_flush(cx)).await?;
            tokio::select! {
                frame = poll_fn(|cx| relay.poll_frame(cx)) => {
                    let cue = frame?.text().and_then(|text| self.read(text));
                    cue.inspect(|&cue| self.known.send_modify(|known| known.add(cue)));
                }
                _ = known.changed() => {}
            }
        }
    }

    fn read(&self, frame: &str) -> Option<Cue> {
        let FromRelay::Event { json, .. } = FromRelay::parse(frame)? else { return None };
        let event =
            Received::parse(json).ok().filter(|event| event.pubkey == self.signer.public())?;
        Cue::from_bytes(&event.content).ok()
    }
}
