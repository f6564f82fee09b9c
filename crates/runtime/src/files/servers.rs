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

use super::limits::{ASK_FIRST_BYTES, MAX_DESCRIPTOR_BYTES, RELAY_OFFER_LIFETIME, SERVER_PATIENCE};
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

#[derive(Debug)]
pub(crate) struct Blossom {
    sockets: WebSockets,
    /// Where files wait on this device's disk.
    pub folder: PathBuf,
    /// Whether each relay takes files, and when it said so.
    offers: Mutex<HashMap<String, (bool, Instant)>>,
    /// What this process has uploaded lately. A post may yet name it, so a change of servers must copy it.
    pub uploaded: Mutex<VecDeque<Blob>>,
}

impl Blossom {
    pub fn new(sockets: WebSockets, folder: PathBuf) -> Self {
        Self { sockets, folder, offers: Mutex::default(), uploaded: Mutex::default() }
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
        let known = lock(&self.offers).get(&server.url).copied();
        let offers = match known.filter(|(_, at)| at.elapsed() < RELAY_OFFER_LIFETIME) {
            Some((offers, _)) => offers,
            None => {
                let (url, accept) =
                    (format!("{}{}", server.url, server.query), "application/nostr+json");
                let reply = match self.ask(Method::GET, url, &[("accept", accept.into())]).await {
                    // Some relays speak only WebSocket, or do not let a browser read their answer.
                    Err(Fault::Unreachable(_)) if self.sockets.lacks_document(relay) => {
                        return Err(Fault::NotAServer);
                    }
                    reply => reply?,
                };
                if reply.status >= 500 || reply.status == 429 {
                    return Err(refusal(&reply));
                }
                let extensions = json(reply).await?["supported_extensions"].take();
                let offers =
                    extensions.as_array().is_some_and(|all| all.contains(&"blossom".into()));
                lock(&self.offers).insert(server.url.clone(), (offers, Instant::now()));
                offers
            }
        };
        offers.then_some(()).ok_or(Fault::NotAServer)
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
