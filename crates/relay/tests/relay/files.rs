//! The relay as a Blossom server: what it keeps, for whom, and within which limits.

use std::io::{Read, Write};
use std::time::{Duration, Instant, SystemTime};

use folkmoot_feeds::{Key, WriteProof};
use folkmoot_relay::{Config, FileLimits, Limits, Relay};
use nostr::Keys;
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use crate::client::{Client, dial, envelope, metric, now, sign, wait_until};
use crate::feed_client::keys;
use crate::shares;

struct Server {
    relay: Relay,
    data: TempDir,
}

struct Reply {
    status: u16,
    head: String,
    body: Vec<u8>,
}

fn hash(bytes: &[u8]) -> String {
    format!("{:x}", Sha256::digest(bytes))
}

fn header(keys: &Keys, kind: u16, at: u64, tags: &[[&str; 2]]) -> String {
    let event = sign(keys, kind, at, tags, "a file").to_string();
    format!("Authorization: Nostr {}\r\n", base64_simd::URL_SAFE_NO_PAD.encode_to_string(event))
}

fn token(keys: &Keys, verb: &str, bytes: &[u8]) -> String {
    let expiry = (now() + 600).to_string();
    header(keys, 24_242, now(), &[["t", verb], ["x", &hash(bytes)], ["expiration", &expiry]])
}

impl Server {
    fn new(files: FileLimits) -> Self {
        Self::open(tempfile::tempdir().unwrap(), files, Limits::DEFAULT)
    }

    fn open(data: TempDir, files: FileLimits, limits: Limits) -> Self {
        let client_address_header = Some("X-Forwarded-For".into());
        let config = Config { files, limits, client_address_header, ..Config::new(data.path()) };
        Self { relay: Relay::start(config).unwrap(), data }
    }

    fn restart(self, files: FileLimits) -> Self {
        self.relay.stop();
        Self::open(self.data, files, Limits::DEFAULT)
    }

    fn ask(&self, request: &str, headers: &str, body: &[u8]) -> Reply {
        let (mut stream, mut all) = (dial(&self.relay.url()), Vec::new());
        let length = format!("Content-Length: {}\r\n", body.len());
        let head = format!("{request} HTTP/1.1\r\nHost: files.example:8\r\n{headers}{length}\r\n");
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        stream.read_to_end(&mut all).unwrap();
        let end = all.windows(4).position(|four| four == b"\r\n\r\n").unwrap();
        let head = String::from_utf8(all[..end].to_vec()).unwrap();
        Reply { status: head[9..12].parse().unwrap(), head, body: all[end + 4..].to_vec() }
    }

    fn upload(&self, keys: &Keys, bytes: &[u8]) -> u16 {
        self.ask("PUT /upload", &token(keys, "upload", bytes), bytes).status
    }

    fn delete(&self, keys: &Keys, bytes: &[u8]) -> u16 {
        self.ask(&format!("DELETE /{}", hash(bytes)), &token(keys, "delete", bytes), b"").status
    }

    fn has(&self, bytes: &[u8]) -> bool {
        let reply = self.ask(&format!("GET /{}", hash(bytes)), "", b"");
        assert!(reply.status == 404 || reply.body == bytes, "{}", reply.head);
        reply.status == 200
    }

    /// Sends all of an upload but its last byte.
    fn begin_upload(&self, bytes: &[u8], from: &str) -> std::net::TcpStream {
        let (mut stream, length) = (dial(&self.relay.url()), bytes.len());
        let token = token(&Keys::generate(), "upload", bytes);
        write!(stream, "PUT /upload HTTP/1.1\r\nX-Forwarded-For: {from}\r\n{token}").unwrap();
        write!(stream, "Content-Length: {length}\r\n\r\n").unwrap();
        stream.write_all(&bytes[..length - 1]).unwrap();
        stream
    }

    fn unfinished(&self) -> usize {
        std::fs::read_dir(self.data.path().join("files/incoming")).map_or(0, Iterator::count)
    }
}

#[test]
fn a_relay_that_lists_communities_takes_files_only_under_a_listed_write_key() {
    let data = tempfile::tempdir().unwrap();
    let server = Server { relay: shares::carrying(data.path(), Limits::DEFAULT), data };
    shares::list(&server.relay, shares::OWNER, 1, &[], shares::EPOCH);
    let (uploader, expiry) = (Keys::generate(), (now() + 600).to_string());
    let upload = |named: u8, signing: u8| {
        let text = |bytes: &[u8]| base64_simd::URL_SAFE_NO_PAD.encode_to_string(bytes);
        let proof = WriteProof::new(&keys(signing), Key(uploader.public_key().to_bytes()));
        let (key, proof) = (text(&Key::from(&keys(named)).0), text(proof.signature.as_bytes()));
        let tags = [
            ["t", "upload"],
            ["x", &hash(b"a")],
            ["expiration", &expiry],
            ["w", &key],
            ["proof", &proof],
        ];
        server.ask("PUT /upload", &header(&uploader, 24_242, now(), &tags), b"a").status
    };
    assert_eq!(
        [server.upload(&uploader, b"a"), upload(99, 99), upload(shares::EPOCH, 99)],
        [403; 3]
    );
    assert_eq!(upload(shares::EPOCH, shares::EPOCH), 201);
}

#[test]
fn a_file_comes_back_whole_or_in_part_and_after_a_restart() {
    let (server, keys) = (Server::new(FileLimits::DEFAULT), Keys::generate());
    let file = Vec::from_iter((0..3_000_000u32).map(|at| (at % 251) as u8));
    assert!(!server.has(&file));
    assert_eq!([server.upload(&keys, &file), server.upload(&keys, &file)], [201, 200]);
    assert_eq!(metric(&server.relay.url(), "file_bytes"), 3_000_000 + 8_192);
    assert_eq!(server.upload(&keys, b""), 201);

    let server = server.restart(FileLimits::DEFAULT);
    assert!(server.has(&file) && server.has(b""));
    let path = format!("/behind/a/proxy/{}.png", hash(&file));
    let range = |range| server.ask(&format!("GET {path}"), &format!("Range: {range}\r\n"), b"");
    assert_eq!((range("bytes=5-7").status, range("bytes=5-7").body), (206, vec![5, 6, 7]));
    assert_eq!(range("bytes=-2").body, file[2_999_998..]);
    assert_eq!(range("bytes=2999999-18446744073709551615").body, file[2_999_999..]);
    assert_eq!([range("bytes=3000000-").status, range("pages=1").status], [416, 200]);
    let head = server.ask(&format!("HEAD {path}"), "", b"");
    assert!(head.head.contains("content-length: 3000000") && head.body.is_empty());
    assert_eq!(server.ask(&format!("POST {path}"), "", b"").status, 405);
    wait_until("the connections are uncounted", || metric(&server.relay.url(), "connections") == 1);
}

#[test]
fn each_endpoint_lists_exactly_the_methods_that_it_takes() {
    let server = Server::new(FileLimits::DEFAULT);
    for path in ["upload".into(), hash(b"a")] {
        let ask = |method: &str| server.ask(&format!("{method} /{path}"), "", b"");
        let mut taken = vec!["GET", "HEAD", "PUT", "DELETE", "POST", "OPTIONS"];
        taken.retain(|method| ask(method).status != 405);
        let head = ask("OPTIONS").head + "\r\n";
        for name in ["allow", "access-control-allow-methods"] {
            assert!(head.contains(&format!("\n{name}: {}\r\n", taken.join(", "))), "{head}");
        }
    }
}

#[test]
fn nothing_that_was_uploaded_is_served_as_a_page() {
    let (server, page) = (Server::new(FileLimits::DEFAULT), b"<script>alert(1)</script>");
    let headers = token(&Keys::generate(), "upload", page) + "Content-Type: text/html\r\n";
    assert_eq!(server.ask(&format!("PUT /{}", hash(page)), &headers, page).status, 201);
    for extension in ["", ".html", ".svg", ".js"] {
        let head = server.ask(&format!("GET /{}{extension}", hash(page)), "", b"").head;
        for line in [
            "content-type: application/octet-stream",
            "content-disposition: attachment",
            "x-content-type-options: nosniff",
            "content-security-policy: default-src 'none'; sandbox",
        ] {
            assert!(head.contains(line), "{head}");
        }
    }
}

#[test]
fn an_upload_needs_a_token_for_this_file_this_server_and_this_time() {
    let (server, keys, file) = (Server::new(FileLimits::DEFAULT), Keys::generate(), b"a file");
    let (later, earlier, name) = ((now() + 600).to_string(), (now() - 1).to_string(), hash(file));
    let good = [["t", "upload"], ["x", &name], ["expiration", &later]];
    let with = |tag| header(&keys, 24_242, now(), &[&good[..], &[tag]].concat());
    let mut forged = sign(&keys, 24_242, now(), &good, "");
    forged["pubkey"] = Keys::generate().public_key().to_hex().into();
    let forged = base64_simd::STANDARD.encode_to_string(forged.to_string());
    for bad in [
        String::new(),
        "Authorization: Nostr ???\r\n".into(),
        format!("Authorization: Nostr {forged}\r\n"),
        token(&keys, "delete", file),
        token(&keys, "upload", b"another"),
        header(&keys, 1, now(), &good),
        header(&keys, 24_242, now() + 300, &good),
        header(&keys, 24_242, now(), &good[..2]),
        header(&keys, 24_242, now(), &[good[0], good[1], ["expiration", &earlier]]),
        with(["server", "other.example"]),
    ] {
        assert_eq!(server.ask("PUT /upload", &bad, file).status, 401, "{bad}");
    }
    let altered = server.ask(&format!("PUT /{name}"), &token(&keys, "upload", file), b"altered");
    assert_eq!(altered.status, 409);
    assert!(!server.has(file) && !server.has(b"altered"));
    assert_eq!(server.ask("PUT /upload", &with(["server", "Files.example"]), file).status, 201);
    assert_eq!(server.unfinished(), 0);
}

#[test]
fn a_reader_who_uploads_the_file_too_cannot_delete_the_authors_copy() {
    let (server, file) = (Server::new(FileLimits::DEFAULT), b"a file");
    let (author, reader) = (Keys::generate(), Keys::generate());
    server.upload(&author, file);
    assert_eq!(server.delete(&reader, file), 403);
    assert_eq!([server.upload(&reader, file), server.delete(&reader, file)], [200, 200]);
    assert!(server.has(file));
    assert_eq!([server.delete(&author, file), server.delete(&author, file)], [200, 404]);
    assert!(!server.has(file));
    assert_eq!(metric(&server.relay.url(), "file_bytes"), 0);
}

#[test]
fn the_quota_counts_uploads_under_way_and_survives_a_restart_and_events_go_on() {
    let files =
        FileLimits { storage_bytes: 250_000, max_file_bytes: 100_000, ..FileLimits::DEFAULT };
    let (server, keys) = (Server::new(files.clone()), Keys::generate());
    let trial =
        |size: u64| server.ask("HEAD /upload", &format!("X-Content-Length: {size}\r\n"), b"");
    assert_eq!(
        [trial(100_000).status, trial(100_001).status, trial(u64::MAX).status],
        [200, 413, 413]
    );
    assert_eq!(server.upload(&keys, &[0; 2_000_000]), 413);
    assert_eq!(server.upload(&keys, &[1; 100_000]), 201);
    let unfinished = server.begin_upload(&[2; 100_000], "192.0.2.1");
    wait_until("it is under way", || server.unfinished() == 1);
    assert_eq!(server.upload(&keys, &[3; 100_000]), 507);
    drop(unfinished);
    wait_until("its room is free", || trial(100_000).status == 200);
    assert_eq!((server.upload(&keys, &[3; 100_000]), server.unfinished()), (201, 0));

    let server = server.restart(files);
    assert_eq!(server.upload(&keys, &[4; 100_000]), 507);
    Client::connect(&server.relay.url()).publish(&envelope("a", now(), 50_000)).unwrap();
    server.delete(&keys, &[1; 100_000]);
    assert_eq!(server.upload(&keys, &[4; 100_000]), 201);

    let server = server.restart(FileLimits { storage_bytes: 0, ..FileLimits::DEFAULT });
    assert_eq!((server.upload(&keys, b"more"), server.has(&[4; 100_000])), (403, true));
    let document = server.ask("GET /", "Accept: application/nostr+json\r\n", b"").body;
    assert!(!String::from_utf8(document).unwrap().contains("blossom"));
}

#[test]
fn files_leave_the_disks_reserve_to_events() {
    let limits = Limits { min_free_bytes: Some(u64::MAX), ..Limits::DEFAULT };
    let server = Server::open(tempfile::tempdir().unwrap(), FileLimits::DEFAULT, limits);
    assert_eq!(server.upload(&Keys::generate(), b"a file"), 507);
}

#[test]
fn one_address_uses_up_only_its_own_allowance_and_places() {
    let server =
        Server::new(FileLimits { bytes_per_client_day: Some(150_000), ..FileLimits::DEFAULT });
    let upload = |from: &str, bytes: &[u8]| {
        let token = token(&Keys::generate(), "upload", bytes);
        server.ask("PUT /upload", &format!("{token}X-Forwarded-For: {from}\r\n"), bytes).status
    };
    assert_eq!(
        [upload("192.0.2.1", &[1; 100_000]), upload("192.0.2.1", &[2; 100_000])],
        [201, 429]
    );
    let _slow = Vec::from_iter((0..100).map(|_| server.begin_upload(b"slow", "192.0.2.2")));
    wait_until("it has all its places", || server.unfinished() == 6);
    assert_eq!(upload("192.0.2.3", &[2; 100_000]), 201);
    assert_eq!(server.unfinished(), 6);
}

#[test]
fn a_file_expires_by_the_time_of_its_upload() {
    let (server, keys) = (Server::new(FileLimits::DEFAULT), Keys::generate());
    assert_eq!([server.upload(&keys, b"old"), server.upload(&keys, b"new")], [201, 201]);
    let (old, day) = (hash(b"old"), Duration::from_secs(86_400));
    let copy = format!("files/{}/{old}/{}", &old[..2], keys.public_key().to_hex());
    let copy = std::fs::File::open(server.data.path().join(copy)).unwrap();
    copy.set_modified(SystemTime::now() - 2 * day).unwrap();
    let server = server.restart(FileLimits { retention: Some(day), ..FileLimits::DEFAULT });
    wait_until("the old one has gone", || metric(&server.relay.url(), "file_bytes") == 8_195);
    assert!(server.has(b"new") && !server.has(b"old"));
}

#[test]
fn downloads_keep_under_the_ceiling_of_the_link() {
    let limits = Limits { egress_mbit: Some(8.0), ..Limits::DEFAULT };
    let server = Server::open(tempfile::tempdir().unwrap(), FileLimits::DEFAULT, limits);
    server.upload(&Keys::generate(), &[7; 1_000_000]);
    let began = Instant::now();
    assert!(server.has(&[7; 1_000_000]));
    assert!(began.elapsed() > Duration::from_millis(900));
}
