//! Which servers a community has, and Blossom's requests to one of them.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Mutex;

use foldhash::HashMap;
use folkmoot_client::View;
use folkmoot_protocol::control::{Action, Field, Value};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::file::{Blob, Verb, authorization};
use http::Method;

use super::limits::{
    ASK_FIRST_BYTES, COPIES, DRAFT_LIFETIME_S, HUNG_SERVER_REST, MAX_DESCRIPTOR_BYTES,
    RELAY_OFFER_LIFETIME, SERVER_PATIENCE,
};
use super::platform::{Reply, exchange};
use super::race::Meter;
use super::{Fault, Spool};
use crate::driver::WebSockets;
use crate::host::{Instant, timeout};
use crate::lock;

pub(super) type HttpError = Box<dyn std::error::Error + Send + Sync>;

const SCHEMES: [&str; 4] = ["http", "https", "ws", "wss"];
const OPAQUE: &str = "application/octet-stream";

#[derive(Debug, Clone)]
pub(crate) struct Server {
    /// With no slash at its end.
    url: String,
    /// A relay's address may have a token here. It is empty, or starts with `?`.
    query: String,
    /// Its address as one of the community's relays. It then counts only if it says that it takes files.
    relay: Option<String>,
}

impl PartialEq for Server {
    fn eq(&self, other: &Self) -> bool {
        self.url == other.url
    }
}

impl Server {
    /// Takes a server's address or a relay's. One with a login is no use, since a token needs the same header.
    pub fn new(address: &str) -> Option<Self> {
        let (scheme, rest) =
            address.split_once("://").filter(|(scheme, _)| SCHEMES.contains(scheme))?;
        let (rest, query) = rest.split_at(rest.find('?').unwrap_or(rest.len()));
        let url = format!("{}://{}", scheme.replace("ws", "http"), rest.trim_end_matches('/'));
        let has_login = url.parse::<http::Uri>().ok()?.authority()?.as_str().contains('@');
        (!has_login).then(|| Self {
            url,
            query: query.into(),
            relay: scheme.starts_with("ws").then(|| address.into()),
        })
    }

    pub fn all(addresses: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<Self> {
        let mut all = Vec::new();
        for server in addresses.into_iter().filter_map(|address| Self::new(address.as_ref())) {
            if !all.contains(&server) {
                all.push(server);
            }
        }
        all
    }

    /// Where files go: the servers that the owner lists, or else the relays.
    pub fn listed(view: &View) -> Vec<Self> {
        Self::chosen(view, &view.file_servers())
    }

    /// The same, if the owner were to list `urls`.
    pub fn chosen(view: &View, urls: &[String]) -> Vec<Self> {
        let relays = Self::all(view.relays());
        let as_relay =
            |server| relays.iter().find(|relay| **relay == server).cloned().unwrap_or(server);
        if urls.is_empty() { relays } else { Self::all(urls).into_iter().map(as_relay).collect() }
    }

    /// Where files are read: those, and any relays that are being left.
    pub fn read(view: &View) -> Vec<Self> {
        let listed = view.file_servers();
        Self::all(if listed.is_empty() {
            [view.relays(), view.former_relays()].concat()
        } else {
            listed
        })
    }

    /// Every server and relay that an owner has ever listed. Only a copying asks those that are no longer.
    pub fn ever_listed(view: &View) -> Vec<Self> {
        let (log, mut addresses) = (view.authority(), view.relays());
        for event in
            log.events().filter(|event| log.verdict(event.id()).is_some_and(|it| it.counts()))
        {
            let Action::Edit { edits } = event.action() else { continue };
            for edit in edits {
                if let (Field::FileServers | Field::Relays, Value::Plain(text)) =
                    (edit.field, &edit.value)
                {
                    addresses.extend(text.split_whitespace().map(str::to_owned));
                }
            }
        }
        Self::all(addresses)
    }

    pub fn name(&self) -> &str {
        &self.url
    }

    fn at(&self, name: impl std::fmt::Display) -> String {
        format!("{}/{name}{}", self.url, self.query)
    }
}

pub(super) fn in_order<'a>(blob: &Blob, servers: &'a [Server]) -> std::vec::IntoIter<&'a Server> {
    let mut servers = Vec::from_iter(servers);
    servers.sort_by_cached_key(|server| blob.place_of(&server.url));
    servers.into_iter()
}

/// Signs a member's tokens.
pub(crate) struct Signer {
    pub member: SecretKey,
    /// Shown only to the community's relays, which know it anyway.
    pub write_key: Option<SecretKey>,
    pub now_s: u64,
    pub since: Instant,
}

impl Signer {
    fn token(&self, verb: Verb, blob: &Blob, server: &Server) -> (&'static str, String) {
        let (key, now_s) =
            (blob.uploader(&self.member), self.now_s + self.since.elapsed().as_secs());
        (
            "authorization",
            authorization(
                &key,
                verb,
                blob.hash,
                self.write_key.as_ref().filter(|_| server.relay.is_some()),
                now_s,
            ),
        )
    }
}

/// What to make of a server that should have a file, and does not answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Silence {
    /// It has the file. Otherwise each restart of a server would have a large share of all files copied.
    IsOutage,
    IsLoss,
}

/// What a server's NIP-11 document says of files, and when it said so.
#[derive(Debug, Clone, Copy)]
struct Offer {
    takes_files: bool,
    retention_s: Option<u64>,
    at: Instant,
}

impl Offer {
    /// Whether it still has what was uploaded for a post of this age.
    fn keeps(&self, age_s: u64) -> bool {
        self.retention_s.is_none_or(|kept| age_s + DRAFT_LIFETIME_S.min(kept / 2) < kept)
    }
}

#[derive(Debug)]
pub(crate) struct Blossom {
    sockets: WebSockets,
    /// Where files wait on this device's disk.
    pub folder: PathBuf,
    offers: Mutex<HashMap<String, Offer>>,
    /// When each server last failed to say in time whether it has a file.
    hung: Mutex<HashMap<String, Instant>>,
    /// What this process has uploaded lately. A post may yet name it, so a change of servers must copy it.
    pub uploaded: Mutex<VecDeque<Blob>>,
}

impl Blossom {
    pub fn new(sockets: WebSockets, folder: PathBuf) -> Self {
        let (offers, hung, uploaded) = Default::default();
        Self { sockets, folder, offers, hung, uploaded }
    }

    async fn ask(
        &self,
        method: Method,
        url: String,
        headers: &[(&str, String)],
    ) -> Result<Reply, Fault> {
        let reply = timeout(SERVER_PATIENCE, exchange(&self.sockets, method, &url, headers, None));
        reply.await.map_err(|_| Fault::Slow)?.map_err(unreachable)
    }

    /// Fails with [`Fault::NotAServer`] for a relay that takes no files.
    async fn check_offer(&self, server: &Server) -> Result<(), Fault> {
        let Some(relay) = &server.relay else { return Ok(()) };
        match self.offer(server).await {
            // Some relays speak only WebSocket, or do not let a browser read their answer.
            Err(Fault::Unreachable(_)) if self.sockets.lacks_document(relay) => {
                Err(Fault::NotAServer)
            }
            offer => offer?.takes_files.then_some(()).ok_or(Fault::NotAServer),
        }
    }

    async fn offer(&self, server: &Server) -> Result<Offer, Fault> {
        let known = lock(&self.offers).get(&server.url).copied();
        if let Some(offer) = known.filter(|offer| offer.at.elapsed() < RELAY_OFFER_LIFETIME) {
            return Ok(offer);
        }
        let (url, accept) = (format!("{}{}", server.url, server.query), "application/nostr+json");
        let reply = self.ask(Method::GET, url, &[("accept", accept.into())]).await?;
        if reply.status >= 500 || reply.status == 429 {
            return Err(refusal(&reply));
        }
        let document = json(reply).await?;
        let extensions = document["supported_extensions"].as_array();
        let offer = Offer {
            takes_files: extensions.is_some_and(|all| all.contains(&"blossom".into())),
            retention_s: document["file_retention"].as_u64(),
            at: Instant::now(),
        };
        lock(&self.offers).insert(server.url.clone(), offer);
        Ok(offer)
    }

    /// Those that have not said that they delete a file of this age.
    pub fn keepers(&self, servers: &[Server], age_s: u64) -> Vec<Server> {
        let offers = lock(&self.offers);
        let keeps = |server: &&Server| offers.get(&server.url).is_none_or(|it| it.keeps(age_s));
        servers.iter().filter(keeps).cloned().collect()
    }

    /// Whether a server may have the file, another lacks it, and too few say that they have it.
    pub async fn lacks_copies(
        &self,
        (blob, age_s): (&Blob, u64),
        servers: &[Server],
        silence: Silence,
    ) -> bool {
        let (mut holding, mut silent, mut lacking) = (0, 0, 0);
        for server in in_order(blob, servers) {
            let is_among_first = holding + silent + lacking < COPIES;
            match self.ask_after(server, blob, age_s).await {
                Ok(()) => holding += 1,
                Err(Fault::NotAServer) => {}
                Err(Fault::Missing) => lacking += 1,
                Err(_) => silent += usize::from(is_among_first || silence == Silence::IsLoss),
            }
            if holding + silent * usize::from(silence == Silence::IsOutage) >= COPIES {
                return false;
            }
        }
        lacking > 0 && (holding > 0 || silent > 0 && silence == Silence::IsLoss)
    }

    /// A server that has let the file expire is [`Fault::NotAServer`] for it. One that has hung is left alone for a while.
    async fn ask_after(&self, server: &Server, blob: &Blob, age_s: u64) -> Result<(), Fault> {
        let hung = lock(&self.hung).get(&server.url).copied();
        if hung.is_some_and(|at| at.elapsed() < HUNG_SERVER_REST) {
            return Err(Fault::Slow);
        }
        let answer = async {
            self.check_offer(server).await?;
            match self.ask(Method::HEAD, server.at(blob.hash), &[]).await? {
                Reply { status: 200, .. } => return Ok(()),
                Reply { status: 404 | 410, .. } => {}
                reply => return Err(refusal(&reply)),
            }
            let has_expired = self.offer(server).await.is_ok_and(|offer| !offer.keeps(age_s));
            Err(if has_expired { Fault::NotAServer } else { Fault::Missing })
        };
        let answer = answer.await;
        if answer == Err(Fault::Slow) {
            lock(&self.hung).insert(server.url.clone(), Instant::now());
        }
        answer
    }

    pub(super) async fn upload_to(
        &self,
        server: &Server,
        blob: &Blob,
        sealed: &Spool,
        signer: &Signer,
        meter: Meter,
    ) -> Result<(), Fault> {
        self.check_offer(server).await?;
        let (url, hash) = (server.at("upload"), blob.hash.to_string());
        let common = [signer.token(Verb::Upload, blob, server), ("x-sha-256", hash.clone())];
        if sealed.size() > ASK_FIRST_BYTES {
            let about = [
                ("x-content-length", sealed.size().to_string()),
                ("x-content-type", OPAQUE.into()),
            ];
            let trial =
                self.ask(Method::HEAD, url.clone(), &[&common[..], &about].concat()).await?;
            // The trial is optional, so any other answer may only mean that the server lacks it.
            if matches!(trial.status, 401..=403 | 413 | 415 | 429 | 507) {
                return Err(refusal(&trial));
            }
        }
        let headers = [&common[..], &[("content-type", OPAQUE.into())]].concat();
        let reply = exchange(&self.sockets, Method::PUT, &url, &headers, Some((sealed, meter)));
        match reply.await.map_err(unreachable)? {
            reply if !matches!(reply.status, 200 | 201) => Err(refusal(&reply)),
            reply => match json(reply).await?["sha256"].as_str() {
                Some(stored) if stored == hash => Ok(()),
                _ => Err(Fault::Altered),
            },
        }
    }

    pub(super) async fn open(&self, server: &Server, blob: &Blob) -> Result<Reply, Fault> {
        let fault = match self.ask(Method::GET, server.at(blob.hash), &[]).await {
            Ok(reply) if reply.status == 200 => return Ok(reply),
            Ok(reply) if matches!(reply.status, 404 | 410) => return Err(Fault::Missing),
            Ok(reply) => refusal(&reply),
            Err(Fault::Slow) => return Err(Fault::Slow),
            Err(fault) => fault,
        };
        // A stock relay may answer anything, or nothing.
        self.check_offer(server).await.and(Err(fault))
    }

    /// By the server's own word. Nothing for a relay that takes no files.
    pub async fn holds(&self, server: &Server, blob: &Blob) -> Option<bool> {
        match self.check_offer(server).await {
            Err(fault) => (fault != Fault::NotAServer).then_some(false),
            Ok(()) => {
                let reply = self.ask(Method::HEAD, server.at(blob.hash), &[]).await;
                Some(reply.is_ok_and(|reply| reply.status == 200))
            }
        }
    }

    /// Says whether the server has answered, so that asking again would change nothing.
    pub async fn delete(&self, server: &Server, blob: &Blob, signer: &Signer) -> bool {
        let token = [signer.token(Verb::Delete, blob, server)];
        match self.check_offer(server).await {
            Err(fault) => fault.is_final(),
            Ok(()) => {
                let reply = self.ask(Method::DELETE, server.at(blob.hash), &token).await;
                reply.is_ok_and(|reply| reply.status < 500 && !matches!(reply.status, 401 | 429))
            }
        }
    }
}

/// Null if it is not JSON, or is too long.
async fn json(mut reply: Reply) -> Result<serde_json::Value, Fault> {
    let read = async {
        let mut body = Vec::new();
        while body.len() <= MAX_DESCRIPTOR_BYTES
            && let Some(chunk) = reply.chunk().await.map_err(unreachable)?
        {
            body.extend_from_slice(&chunk);
        }
        Ok(serde_json::from_slice(&body).unwrap_or_default())
    };
    timeout(SERVER_PATIENCE, read).await.map_err(|_| Fault::Slow)?
}

pub(super) fn unreachable(error: HttpError) -> Fault {
    Fault::Unreachable(format!("{:.100}", error.to_string()))
}

fn refusal(Reply { status, reason, .. }: &Reply) -> Fault {
    let usual = || http::StatusCode::from_u16(*status).ok()?.canonical_reason();
    let reason = reason.as_deref().or_else(usual).unwrap_or_default();
    Fault::Refused(format!("{status}: {:.100}", reason.replace(char::is_control, " ")))
}
