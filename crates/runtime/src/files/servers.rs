//! Blossom's requests to one server.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Mutex;

use foldhash::HashMap;
use folkmoot_client::FileStores;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::file::{Blob, Ciphertext, FileHash, Verb, authorization};
use folkmoot_protocol::ids::MemberKey;
use futures_util::future::join_all;
use http::Method;

use super::limits::{
    ASK_FIRST_BYTES, COPIES, DISTRUST, DRAFT_LIFETIME_S, HUNG_SERVER_REST, MAX_DESCRIPTOR_BYTES,
    RELAY_OFFER_LIFETIME, RETENTION_PATIENCE, SERVER_PATIENCE, STORE_CHECK_POLL, TIDYING_PATIENCE,
};
use super::lists::{Server, in_order};
use super::platform::{Reply, exchange};
use super::race::Meter;
use super::{Fault, Faults, FileError, Keep, Proof, Spool};
use crate::driver::WebSockets;
use crate::host::{Instant, sleep, timeout};
use crate::{Error, lock};

pub(super) type HttpError = Box<dyn std::error::Error + Send + Sync>;

pub(super) const PART: u16 = 206;
const TAKEN_DOWN: u16 = 451;
const OPAQUE: &str = "application/octet-stream";

/// Signs a member's tokens.
#[derive(Clone)]
pub(crate) struct Signer {
    pub member: SecretKey,
    /// Shown only to the community's relays, which know it anyway.
    pub write_key: Option<SecretKey>,
    pub now_s: u64,
    pub since: Instant,
}

impl Signer {
    /// The one that `other` has too. Copies of their files are made by it, so that either can delete those.
    pub fn shared_with(&self, other: MemberKey) -> Self {
        Self {
            member: folkmoot_protocol::file::key_shared_with(&self.member, other),
            ..self.clone()
        }
    }

    pub fn owning(&self, blob: &impl Ciphertext) -> Owned {
        Owned { hash: blob.hash(), uploader: blob.uploader(&self.member) }
    }

    /// The copy that `copier` has made of the member's file, by its note.
    pub fn owning_noted(&self, blob: &Blob, copier: MemberKey) -> Owned {
        Owned { hash: blob.hash, uploader: blob.noted_copy(&self.member, copier) }
    }

    fn token(&self, verb: Verb, file: &Owned, server: &Server) -> (&'static str, String) {
        let write_key = self.write_key.as_ref().filter(|_| server.relay.is_some());
        let now_s = self.now_s.saturating_add(self.since.elapsed().as_secs());
        ("authorization", authorization(&file.uploader, verb, file.hash, write_key, now_s))
    }
}

/// What it takes to delete a copy. It does not open one.
#[derive(Clone)]
pub(crate) struct Owned {
    pub hash: FileHash,
    uploader: SecretKey,
}

impl PartialEq for Owned {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash && self.uploader.public() == other.uploader.public()
    }
}

folkmoot_protocol::codec_struct!(Owned { hash, uploader });

/// What to make of a server that should have a file, and does not answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Silence {
    /// It has the file. Otherwise each restart of a server would have a large share of all files copied.
    IsOutage,
    IsLoss,
}

/// How a deletion ended. Of several, the greatest counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Deletion {
    /// The server has deleted our copy, and may have another's.
    Done,
    Gone,
    /// The server's copy is another member's, or it lets nobody delete.
    Forbidden,
    /// Asking again would change nothing.
    Refused,
    Unanswered,
}

/// What a server's NIP-11 document says of files, and when it said so.
#[derive(Debug, Clone, Copy)]
struct Offer {
    takes_files: bool,
    /// Our relay goes on serving its files when it takes no more, and says if it has none.
    has_earlier_files: bool,
    retention_s: Option<u64>,
    at: Instant,
}

impl Offer {
    /// Whether it still has what was uploaded for a post of this age.
    fn keeps(&self, age_s: u64) -> bool {
        self.retention_s
            .is_none_or(|kept| age_s.saturating_add(DRAFT_LIFETIME_S.min(kept / 2)) < kept)
    }
}

#[derive(Debug)]
pub(crate) struct Blossom {
    pub sockets: WebSockets,
    /// Where files wait on this device's disk.
    pub folder: PathBuf,
    offers: Mutex<HashMap<String, Offer>>,
    /// When each server last failed to say in time whether it has a file.
    hung: Mutex<HashMap<String, Instant>>,
    /// The relays that are known to have a document, so that any other answer is a proxy's.
    pub documented: Mutex<Vec<String>>,
    /// When each last said that it has a file and did not give it, and what it takes to see that.
    caught: Mutex<HashMap<String, (Instant, Proof)>>,
    /// What this process has uploaded lately. A post may yet name it, so a change of servers must copy it.
    pub uploaded: Mutex<VecDeque<Blob>>,
    /// The files that this process has lately given to a post.
    pub attached: Mutex<Vec<FileHash>>,
}

impl Blossom {
    pub fn new(sockets: WebSockets, folder: PathBuf) -> Self {
        let (offers, hung, documented, caught, uploaded, attached) = Default::default();
        Self { sockets, folder, offers, hung, documented, caught, uploaded, attached }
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
            Err(Fault::Unreachable(_))
                if self.sockets.lacks_document(relay)
                    && !lock(&self.documented).contains(relay) =>
            {
                Err(Fault::NotAServer)
            }
            offer => offer?.takes_files.then_some(()).ok_or(Fault::NotAServer),
        }
    }

    /// The same for one that has none either.
    async fn check_may_hold(&self, server: &Server) -> Result<(), Fault> {
        let has_some =
            || lock(&self.offers).get(&server.url).is_some_and(|it| it.has_earlier_files);
        match self.check_offer(server).await {
            Err(Fault::NotAServer) if has_some() => Ok(()),
            outcome => outcome,
        }
    }

    /// For how many seconds each says that it keeps files. Those that take none, or do not answer soon, are left out.
    pub async fn retentions<'a>(&self, servers: &[&'a Server]) -> Vec<(u64, &'a Server)> {
        let ask = |&server: &&'a Server| async move {
            match timeout(RETENTION_PATIENCE, self.offer(server)).await.ok()? {
                Ok(offer) if server.relay.is_some() && !offer.takes_files => None,
                Ok(offer) => Some((offer.retention_s.unwrap_or(u64::MAX), server)),
                // A server that is no relay need have no document.
                Err(_) => server.relay.is_none().then_some((u64::MAX, server)),
            }
        };
        join_all(Vec::from_iter(servers.iter().map(ask))).await.into_iter().flatten().collect()
    }

    /// Asks afresh. Those that take no files, name no store or do not answer soon are left out.
    pub async fn stores(&self, servers: &[Server]) -> FileStores {
        let ask = async |server: &Server| {
            let document = timeout(RETENTION_PATIENCE, self.document(server)).await.ok()?.ok()?;
            let id = document["store"]["id"].as_str().filter(|_| takes_files(&document))?;
            Some((server.url.clone(), format!("{id:.8}")))
        };
        let named = join_all(Vec::from_iter(servers.iter().map(ask))).await;
        FileStores(named.into_iter().flatten().collect())
    }

    async fn offer(&self, server: &Server) -> Result<Offer, Fault> {
        let known = lock(&self.offers).get(&server.url).copied();
        if let Some(offer) = known.filter(|offer| offer.at.elapsed() < RELAY_OFFER_LIFETIME) {
            return Ok(offer);
        }
        let mut document = self.document(server).await?;
        // While a relay is down, a proxy before it may answer anything.
        if let (false, Some(relay)) = (document.is_object(), &server.relay) {
            if lock(&self.documented).contains(relay) {
                return Err(Fault::Unreachable("something else answers in its place".into()));
            }
            let url = relay.parse().map_err(|_| Fault::NotAServer)?;
            let socket = timeout(SERVER_PATIENCE, self.sockets.net.handshake(&url)).await;
            socket.map_err(|_| Fault::Slow)?.map_err(unreachable)?;
            document = self.document(server).await?;
        }
        let offer = Offer {
            takes_files: takes_files(&document),
            has_earlier_files: document["software"] == "folkmoot"
                && document["holds_files"] != false,
            retention_s: document["file_retention"].as_u64(),
            at: Instant::now(),
        };
        lock(&self.offers).insert(server.url.clone(), offer);
        Ok(offer)
    }

    /// Null if something answers, and gives none.
    async fn document(&self, server: &Server) -> Result<serde_json::Value, Fault> {
        self.document_at(server.document()).await
    }

    async fn document_at(&self, url: String) -> Result<serde_json::Value, Fault> {
        let accept = [("accept", "application/nostr+json".into())];
        match self.ask(Method::GET, url, &accept).await? {
            reply @ Reply { status: 200, .. } => json(reply).await,
            reply @ Reply { status: 429 | 500.., .. } => Err(refusal(&reply)),
            _ => Ok(serde_json::Value::Null),
        }
    }

    /// Has a relay check its store of events, and gives whether that is damaged. It waits for as long as one that has begun takes.
    pub async fn says_damaged(&self, relay: &Server) -> bool {
        let (mut url, mut has_begun) = (relay.document(), false);
        url += if url.contains('?') { "&check" } else { "?check" };
        loop {
            match timeout(RETENTION_PATIENCE, self.document_at(url.clone())).await {
                Ok(Ok(document)) if document["checking"] == true => has_begun = true,
                Ok(Ok(document)) if document.is_object() => return document["damaged"] == true,
                _ if !has_begun => return false,
                _ => {}
            }
            sleep(STORE_CHECK_POLL).await;
        }
    }

    /// Whether any of them may hold files, or has not said.
    pub async fn may_have_files(&self, servers: &[Server]) -> bool {
        let offers = join_all(Vec::from_iter(servers.iter().map(|one| self.check_may_hold(one))));
        offers.await.iter().any(|offer| *offer != Err(Fault::NotAServer))
    }

    /// Fails if a 404 may have come from a proxy, which says that to everything while the server behind it is down.
    pub async fn confirm_missing(&self, server: &Server) -> Result<(), Fault> {
        self.check_may_hold(server).await?;
        for method in [Method::HEAD, Method::OPTIONS] {
            match self.ask(method, server.at("upload"), &[]).await? {
                Reply { status: 404 | 410, .. } => {}
                reply @ Reply { status: 502..=504, .. } => return Err(refusal(&reply)),
                _ => return Ok(()),
            }
        }
        Err(Fault::Unreachable("it answers 404 to everything".into()))
    }

    /// Fails if what came in place of a file may have been a proxy's page. Unlike a server, that also has a file that nobody uploaded.
    pub async fn confirm_altered(
        &self,
        server: &Server,
        blob: &impl Ciphertext,
    ) -> Result<(), Fault> {
        self.check_may_hold(server).await?;
        match self.ask(Method::GET, server.at(FileHash([0; 32])), &[]).await? {
            Reply { status: 200, .. } => {
                return Err(Fault::Unreachable("it answers 200 to everything".into()));
            }
            reply @ Reply { status: 502..=504, .. } => return Err(refusal(&reply)),
            _ => {}
        }
        // The server may have come back just now.
        match self.get(blob, &[std::slice::from_ref(server)], Keep::Ciphertext, |_| ()).await {
            Err(Error::Files(FileError::Unavailable(Faults(faults))))
                if faults.iter().all(|(_, fault)| fault.is_final()) =>
            {
                Ok(())
            }
            _ => Err(Fault::Unreachable("its answers differ".into())),
        }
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
        (blob, age_s): (&impl Ciphertext, u64),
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

    /// A server that has let the file expire, or taken it down, is [`Fault::NotAServer`] for it. One that has hung is left alone for a while.
    async fn ask_after(
        &self,
        server: &Server,
        blob: &impl Ciphertext,
        age_s: u64,
    ) -> Result<(), Fault> {
        let hung = lock(&self.hung).get(&server.url).copied();
        if hung.is_some_and(|at| at.elapsed() < HUNG_SERVER_REST) {
            return Err(Fault::Slow);
        }
        let answer = async {
            self.check_offer(server).await?;
            match self.ask(Method::HEAD, server.at(blob.hash()), &[]).await? {
                Reply { status: 200, .. } => {
                    return self.prove(server, blob, self.proof_owed_by(server)).await;
                }
                Reply { status: 404 | 410, .. } => {}
                Reply { status: TAKEN_DOWN, .. } => return Err(Fault::NotAServer),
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
        blob: &impl Ciphertext,
        sealed: &Spool,
        signer: &Signer,
        meter: Meter,
    ) -> Result<(), Fault> {
        self.check_offer(server).await?;
        let (url, hash) = (server.at("upload"), blob.hash().to_string());
        let common =
            [signer.token(Verb::Upload, &signer.owning(blob), server), ("x-sha-256", hash.clone())];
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
            Reply { status: TAKEN_DOWN, .. } => Err(Fault::NotAServer),
            reply if !matches!(reply.status, 200 | 201) => Err(refusal(&reply)),
            reply => match json(reply).await?["sha256"].as_str() {
                Some(stored) if stored == hash => Ok(()),
                _ => Err(Fault::Altered),
            },
        }
    }

    /// The reply begins at the byte `from` if its status is [`PART`], and otherwise at the first.
    pub(super) async fn open(
        &self,
        server: &Server,
        blob: &impl Ciphertext,
        from: u64,
    ) -> Result<Reply, Fault> {
        let range = (from > 0).then(|| ("range", format!("bytes={from}-")));
        let fault = match self.ask(Method::GET, server.at(blob.hash()), range.as_slice()).await {
            Ok(reply) if reply.status == 200 || reply.status == PART && from > 0 => {
                return Ok(reply);
            }
            Ok(reply) if matches!(reply.status, 404 | 410 | TAKEN_DOWN) => {
                return Err(Fault::Missing);
            }
            Ok(reply) => refusal(&reply),
            Err(Fault::Slow) => return Err(Fault::Slow),
            Err(fault) => fault,
        };
        // A stock relay may answer anything, or nothing.
        self.check_offer(server).await.and(Err(fault))
    }

    /// Nothing for a relay that takes no files.
    pub async fn holds(
        &self,
        server: &Server,
        blob: &impl Ciphertext,
        proof: Proof,
    ) -> Option<bool> {
        if let Err(fault) = self.check_offer(server).await {
            return (fault != Fault::NotAServer).then_some(false);
        }
        let proof = proof.max(self.proof_owed_by(server));
        Some(self.lists(server, blob).await && self.prove(server, blob, proof).await.is_ok())
    }

    /// Whether a server that may be gone for good says that it has a file.
    pub async fn still_has(&self, server: &Server, blob: &impl Ciphertext) -> bool {
        self.ask_after(server, blob, 0).await.is_ok()
    }

    /// Whether it says that it has a file.
    pub async fn lists(&self, server: &Server, blob: &impl Ciphertext) -> bool {
        let reply = self.ask(Method::HEAD, server.at(blob.hash()), &[]).await;
        reply.is_ok_and(|reply| reply.status == 200)
    }

    /// Whether every one of `servers` says soon that it lacks a file. One that is out of reach may have it.
    pub async fn all_deny(&self, blob: &Blob, servers: &[Server]) -> bool {
        let denies = async |server: &Server| {
            if let Err(fault) = self.check_offer(server).await {
                return fault == Fault::NotAServer;
            }
            let reply = self.ask(Method::HEAD, server.at(blob.hash), &[]).await;
            reply.is_ok_and(|reply| reply.status == 404)
                && self.confirm_missing(server).await.is_ok()
        };
        let answers =
            timeout(TIDYING_PATIENCE, join_all(Vec::from_iter(servers.iter().map(denies))));
        answers.await.is_ok_and(|answers| !answers.contains(&false))
    }

    fn proof_owed_by(&self, server: &Server) -> Proof {
        let caught = lock(&self.caught).get(&server.url).copied();
        caught.filter(|(at, _)| at.elapsed() < DISTRUST).map_or(Proof::Word, |(_, proof)| proof)
    }

    fn catch(&self, server: &Server, proof: Proof) {
        let proof = proof.max(self.proof_owed_by(server));
        lock(&self.caught).insert(server.url.clone(), (Instant::now(), proof));
    }

    /// Holds a server to its word that it has a file.
    async fn prove(
        &self,
        server: &Server,
        blob: &impl Ciphertext,
        proof: Proof,
    ) -> Result<(), Fault> {
        self.judge_proof(server, self.read_back(server, blob, proof).await)
    }

    pub(super) fn judge_proof(
        &self,
        server: &Server,
        read: Result<(), Fault>,
    ) -> Result<(), Fault> {
        match read {
            // The author may have given a false key, which is no fault of the server's.
            Err(Fault::Altered) => Err(Fault::Missing),
            Err(Fault::Missing) => {
                self.catch(server, Proof::FirstChunk);
                Err(Fault::Missing)
            }
            outcome => outcome,
        }
    }

    /// Reads a file back from each server that says that it has it. One that fails is not taken at its word for a while.
    pub async fn spot_check(&self, blob: &Blob, servers: &[Server], proof: Proof) {
        let check = |server| async move {
            self.ask_after(server, blob, 0).await.ok()?;
            Some(self.read_back(server, blob, proof).await)
        };
        let outcomes = join_all(Vec::from_iter(servers.iter().map(check))).await;
        let is_sound = outcomes.contains(&Some(Ok(())));
        for (server, outcome) in servers.iter().zip(outcomes) {
            match outcome {
                Some(Err(Fault::Missing)) => self.catch(server, Proof::FirstChunk),
                Some(Err(Fault::Altered)) if is_sound => self.catch(server, proof),
                _ => {}
            }
        }
    }

    pub async fn delete(&self, server: &Server, file: &Owned, signer: &Signer) -> Deletion {
        let token = [signer.token(Verb::Delete, file, server)];
        let deletion = async {
            self.check_may_hold(server).await?;
            let status = self.ask(Method::DELETE, server.at(file.hash), &token).await?.status;
            match status {
                200..300 => Ok(Deletion::Done),
                404 | 410 => self.confirm_missing(server).await.map(|()| Deletion::Gone),
                403 => Ok(Deletion::Forbidden),
                401 | 408 | 429 | 500 | 502.. => Ok(Deletion::Unanswered),
                _ => Ok(Deletion::Refused),
            }
        };
        match deletion.await {
            Err(Fault::NotAServer) => Deletion::Gone,
            deletion => deletion.unwrap_or(Deletion::Unanswered),
        }
    }
}

fn takes_files(document: &serde_json::Value) -> bool {
    document["supported_extensions"].as_array().is_some_and(|all| all.contains(&"blossom".into()))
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
    let answer = format!("{status}: {:.100}", reason.replace(char::is_control, " "));
    match status {
        // It takes no uploads, or has no room for this one.
        501 | 507 => Fault::Refused(answer),
        300..400 | 404 | 408 | 410 | 429 | 500.. => Fault::Busy(answer),
        _ => Fault::Refused(answer),
    }
}
