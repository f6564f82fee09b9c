//! Clients that go from process to process, whatever fails, and record what they are told.

use std::collections::BTreeSet;
use std::error::Error;
use std::net::TcpStream;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use folkmoot_feeds::{
    Envelope, Form, Position, Priority, Reply, Request, ShortId, Start, decode, encode,
};
use serde_json::Value;
use tungstenite::{Message, WebSocket};

use crate::feed_client::{Draft, at, open};

pub const CHAT: u8 = 1;
const PROBES: u8 = 2;
const SYNC: Request = Request::Sync { request: 9, priority: Priority::Refill };

pub type Outcome<T> = Result<T, Box<dyn Error>>;

pub struct Socket(WebSocket<TcpStream>);

impl Socket {
    pub fn connect(url: &str) -> Outcome<Self> {
        let stream = TcpStream::connect(&url["ws://".len()..])?;
        stream.set_read_timeout(Some(Duration::from_secs(30)))?;
        stream.set_nodelay(true)?;
        Ok(Self(tungstenite::client(url, stream)?.0))
    }

    /// Tells `answered` of each envelope's id, and of its refusal if there is one.
    pub fn publish(
        &mut self,
        envelopes: &[Envelope],
        mut answered: impl FnMut(ShortId, Option<&str>),
    ) -> Outcome<()> {
        for envelope in envelopes {
            self.0.send(Message::text(format!("[\"EVENT\",{}]", envelope.to_json().unwrap())))?;
        }
        for _ in envelopes {
            let reply: Value = serde_json::from_str(self.0.read()?.to_text()?)?;
            let id = hex_simd::decode_to_vec(reply[1].as_str().unwrap()).unwrap();
            answered(
                ShortId(*id.first_chunk().unwrap()),
                reply[3].as_str().filter(|_| reply[2] == false),
            );
        }
        Ok(())
    }

    /// Sends `requests` and a SYNC, and tells `replied` of all that comes until that is answered.
    pub fn sync(&mut self, requests: &[Request], mut replied: impl FnMut(Reply)) -> Outcome<()> {
        let (mut message, mut is_synced) = (vec![], false);
        requests.iter().chain([&SYNC]).for_each(|request| encode(request, &mut message));
        self.0.send(Message::binary(message))?;
        while !is_synced {
            let message = match self.0.read()? {
                Message::Binary(message) => message,
                other => return Err(other.to_string().into()),
            };
            for reply in decode(&message).map(Result::unwrap) {
                is_synced |= matches!(reply, Reply::Synced { .. });
                replied(reply);
            }
        }
        Ok(())
    }
}

/// What one feed has been given, over all its connections.
#[derive(Debug, Default)]
pub struct Followed {
    pub position: Option<Position>,
    pub ids: Vec<ShortId>,
    pub gaps: Vec<(u64, u64)>,
    pub connections: usize,
}

impl Followed {
    pub fn read(&mut self, url: &str, syncs: usize) -> Outcome<()> {
        let mut socket = Socket::connect(url)?;
        let mut opening =
            vec![open(0, Form::IDS, self.position.map_or(Start::Beginning, Start::At), at(CHAT))];
        (0..syncs)
            .try_for_each(|_| socket.sync(&std::mem::take(&mut opening), |reply| self.note(reply)))
    }

    fn note(&mut self, reply: Reply) {
        match (reply, &mut self.position) {
            (Reply::Opened { position, .. }, last) => {
                assert_eq!(*last.get_or_insert(position), position, "a position did not hold");
                self.connections += 1;
            }
            (Reply::Ids { ids, .. }, _) => self.ids.extend(ids),
            (Reply::Reached { offset, .. }, Some(last)) => last.offset = offset,
            (Reply::Skipped { offset, .. }, Some(last)) => {
                self.gaps.push((std::mem::replace(&mut last.offset, offset), offset));
            }
            (reply, _) => assert!(matches!(reply, Reply::Synced { .. }), "{reply:?}"),
        }
    }
}

#[derive(Debug, Default)]
pub struct Load {
    pub acknowledged: Mutex<Vec<ShortId>>,
    pub refusals: Mutex<BTreeSet<String>>,
    pub followed: Mutex<Followed>,
    /// How often a reader was up to date on one process, just after another had said OK.
    pub probes: AtomicUsize,
    /// The longest time between two of those, since it was last reset.
    pub longest_stall_ms: AtomicUsize,
    pub is_over: AtomicBool,
}

impl Load {
    pub fn count(&self) -> usize {
        self.acknowledged.lock().unwrap().len()
    }

    /// Does `visit` on one process after another, until the load is over.
    fn tour(&self, first: usize, mut visit: impl FnMut(usize) -> Outcome<()>) {
        for turn in (first..).take_while(|_| !self.is_over.load(Relaxed)) {
            if visit(turn % 3).is_err() {
                std::thread::sleep(Duration::from_millis(20));
            }
        }
    }

    /// Sends each batch to two processes, as a client does that has lost its connection.
    pub fn publish(&self, urls: &[String; 3], first: usize) {
        let mut last = vec![];
        self.tour(first, |index| {
            let new = Draft { bytes: 400, ..Draft::at(CHAT).under(1) }.times(40);
            let batch = [&new[..], &last[..last.len().min(5)]].concat();
            last = new;
            std::thread::sleep(Duration::from_millis(50));
            Socket::connect(&urls[index])?.publish(&batch, |id, refusal| match refusal {
                None => self.acknowledged.lock().unwrap().push(id),
                Some(reason) => _ = self.refusals.lock().unwrap().insert(reason.into()),
            })
        });
    }

    pub fn follow(&self, urls: &[String; 3]) {
        let mut followed = self.followed.lock().unwrap();
        self.tour(0, |index| followed.read(&urls[index], 5));
    }

    pub fn probe(&self, urls: &[String; 3]) {
        let mut probed_at = Instant::now();
        self.tour(0, |index| {
            let (mut writer, mut reader) =
                (Socket::connect(&urls[index])?, Socket::connect(&urls[(index + 1) % 3])?);
            reader.sync(&[open(0, Form::IDS, Start::Continue, at(PROBES))], drop)?;
            let (probe, mut is_saved, mut is_told) = (Draft::at(PROBES).sign(), false, false);
            let id = probe.id().short();
            writer.publish(&[probe], |_, refusal| is_saved = refusal.is_none())?;
            reader.sync(&[], |reply| {
                is_told |= matches!(&reply, Reply::Ids { ids, .. } if ids.contains(&id))
                    || matches!(reply, Reply::Skipped { .. });
            })?;
            assert!(is_told || !is_saved, "a reader was told that it was up to date, and was not");
            if is_saved {
                self.probes.fetch_add(1, Relaxed);
                let stall = std::mem::replace(&mut probed_at, Instant::now()).elapsed();
                self.longest_stall_ms.fetch_max(stall.as_millis() as usize, Relaxed);
            }
            Ok(())
        });
    }
}
