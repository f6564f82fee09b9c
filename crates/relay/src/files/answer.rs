//! Blossom's requests: BUD-01 to get a file, BUD-02 and BUD-13 to upload one, BUD-06 to ask first, and deletion.

use std::fs::File;
use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::OnceLock;

use futures_util::stream;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Body as _, Bytes, Frame};
use hyper::header::{self, HeaderValue};
use hyper::{HeaderMap, Method, Request, StatusCode};
use serde_json::json;

use super::limits::{BLOCK_BYTES, FILE_OVERHEAD_BYTES, SMALL_FILE_BYTES};
use super::places::Place;
use super::shelf::{Hash, Incoming, Room};
use super::token::Token;
use super::{Denial, Target, blocking};
use crate::event::{from_hex, to_hex, unix_now};
use crate::relay::Shared;

type Response = hyper::Response<UnsyncBoxBody<Bytes, io::Error>>;

const OPAQUE: &str = "application/octet-stream";

/// On every response. Whatever was uploaded, and under whatever extension it is asked for, no browser runs or shows it.
const HEADERS: [(&str, &str); 7] = [
    ("content-security-policy", "default-src 'none'; sandbox"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
    ("access-control-allow-origin", "*"),
    ("access-control-allow-headers", "Authorization, *"),
    ("access-control-expose-headers", "*"),
    ("access-control-max-age", "86400"),
];

/// One request.
pub struct Exchange<'a> {
    pub shared: &'a Shared,
    pub client: IpAddr,
    /// Kept until the last byte has been written.
    pub place: OnceLock<Place>,
    /// Gives the connection the kernel's buffers for a large transfer.
    pub widen: &'a (dyn Fn() + Sync),
}

impl Exchange<'_> {
    pub async fn answer(&self, request: Request<hyper::body::Incoming>) -> Response {
        let target = Target::of(request.uri().path());
        let methods = match target {
            Some(Target::File(_)) => "GET, HEAD, PUT, DELETE, OPTIONS",
            Some(Target::Upload) => "HEAD, PUT, OPTIONS",
            Some(Target::Push) => "POST, OPTIONS",
            None => "OPTIONS",
        };
        let answer = match (request.method().clone(), target) {
            (Method::OPTIONS, _) => Ok(respond(StatusCode::NO_CONTENT, "text/plain", "")),
            (Method::GET | Method::HEAD, Some(Target::File(hash))) => {
                self.download(hash, request.headers()).await
            }
            (Method::DELETE, Some(Target::File(hash))) => {
                self.delete(hash, request.headers()).await
            }
            (Method::POST, Some(Target::Push)) => {
                Ok(match crate::push::answer(self.shared, self.client, request.into_body()).await {
                    Ok(()) => respond(StatusCode::NO_CONTENT, "text/plain", ""),
                    Err(denial) => respond(denial.status(), "text/plain", format!("{denial}\n")),
                })
            }
            (_, Some(Target::Push)) => Err(Denial::Method),
            (Method::PUT, Some(target)) => self.upload(target, request).await,
            (Method::HEAD, Some(Target::Upload)) => self.trial(request.headers()).await,
            _ => Err(Denial::Method),
        };
        let mut response = answer.unwrap_or_else(|denial| self.deny(&denial));
        let allowed = [("allow", methods), ("access-control-allow-methods", methods)];
        for (name, value) in HEADERS.into_iter().chain(allowed) {
            response.headers_mut().insert(name, HeaderValue::from_static(value));
        }
        response
    }

    fn deny(&self, denial: &Denial) -> Response {
        match denial {
            Denial::Disk(error) => tracing::warn!(%error, "cannot use a file"),
            Denial::Missing => {}
            _ => self.shared.metrics.refused_file_requests.add(1),
        }
        let mut response = respond(denial.status(), "text/plain", format!("{denial}\n"));
        set(&mut response, "x-reason", denial.to_string());
        response
    }

    async fn download(&self, hash: Hash, headers: &HeaderMap) -> Result<Response, Denial> {
        let (files, shelf) = (&self.shared.files, self.shared.files.shelf.clone());
        let Some((path, size)) = blocking(move || shelf.find(&hash)).await? else {
            return self.check_not_taken_down(hash).await.and(Err(Denial::Missing));
        };
        let range = text(headers, "range").and_then(|range| byte_range(range, size));
        let bytes = range.clone().unwrap_or(0..size);
        if range.as_ref().is_some_and(Range::is_empty) {
            let mut response = respond(StatusCode::RANGE_NOT_SATISFIABLE, "text/plain", "");
            set(&mut response, "content-range", format!("bytes */{size}"));
            return Ok(response);
        }
        let is_large = bytes.end - bytes.start > SMALL_FILE_BYTES;
        let places = if is_large { &files.large_downloads } else { &files.small_downloads };
        _ = self.place.set(places.take(self.client).await?);
        if is_large {
            (self.widen)();
        }

        let mut response = respond(StatusCode::OK, OPAQUE, "");
        if let Some(Range { start, end }) = range {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
            set(&mut response, "content-range", format!("bytes {start}-{}/{size}", end - 1));
        }
        set(&mut response, "content-length", (bytes.end - bytes.start).to_string());
        set(&mut response, "content-disposition", "attachment".into());
        set(&mut response, "accept-ranges", "bytes".into());
        *response.body_mut() =
            StreamBody::new(stream::try_unfold((path, bytes), block)).boxed_unsync();
        Ok(response)
    }

    async fn check_not_taken_down(&self, hash: Hash) -> Result<(), Denial> {
        let shelf = self.shared.files.shelf.clone();
        let is_down = blocking(move || Ok(shelf.is_taken_down(&hash))).await?;
        if is_down { Err(Denial::TakenDown) } else { Ok(()) }
    }

    async fn delete(&self, hash: Hash, headers: &HeaderMap) -> Result<Response, Denial> {
        let (token, shelf) = (Token::check(headers, "delete")?, self.shared.files.shelf.clone());
        token.covers(&hash)?;
        let outcome = move || Ok((shelf.delete(&hash, &token.author)?, shelf.find(&hash)?));
        match blocking(outcome).await? {
            (true, _) => Ok(respond(StatusCode::OK, "text/plain", "")),
            (false, Some(_)) => Err(Denial::NotYours),
            (false, None) => Err(Denial::Missing),
        }
    }

    /// It promises nothing, and needs no token.
    async fn trial(&self, headers: &HeaderMap) -> Result<Response, Denial> {
        let size = text(headers, "x-content-length").and_then(|size| size.parse().ok());
        self.room_for(size.ok_or(Denial::NoLength)?).await?;
        Ok(respond(StatusCode::OK, "text/plain", ""))
    }

    async fn room_for(&self, size: u64) -> Result<Room, Denial> {
        let (files, config) = (&self.shared.files, &self.shared.config);
        if config.files.storage_bytes == 0 {
            return Err(Denial::Off);
        } else if size > config.files.max_file_bytes {
            return Err(Denial::TooLarge(config.files.max_file_bytes));
        }
        files.allowances.spend(self.client, size + FILE_OVERHEAD_BYTES, 0)?;
        files.counted.wait().await;
        files.shelf.reserve(size, config.files.storage_bytes, config.limits.min_free_bytes)
    }

    async fn upload(
        &self,
        target: Target,
        request: Request<hyper::body::Incoming>,
    ) -> Result<Response, Denial> {
        let (files, (head, body)) = (&self.shared.files, request.into_parts());
        let token = Token::check(&head.headers, "upload")?;
        self.shared
            .quotas
            .admits_upload(token.write_key)
            .then_some(())
            .ok_or(Denial::NotCarried)?;
        let claimed = match target {
            Target::File(hash) => Some(hash),
            Target::Upload | Target::Push => {
                text(&head.headers, "x-sha-256").and_then(|hash| from_hex(hash).ok())
            }
        };
        claimed.iter().try_for_each(|hash| token.covers(hash))?;
        let size = body.size_hint().exact().ok_or(Denial::NoLength)?;
        _ = self.place.set(files.uploads.take(self.client).await?);
        let room = self.room_for(size).await?;
        (self.widen)();
        let incoming = self.receive(body, blocking(|| Incoming::begin(room)).await?).await?;

        let hash = incoming.hash();
        if claimed.is_some_and(|claimed| claimed != hash) {
            return Err(Denial::WrongHash);
        }
        token.covers(&hash)?;
        self.check_not_taken_down(hash).await?;
        // Only now, so that a member whose connection keeps breaking does not use up their day.
        files.allowances.spend(
            self.client,
            size + FILE_OVERHEAD_BYTES,
            size + FILE_OVERHEAD_BYTES,
        )?;
        let is_new = blocking(move || incoming.keep(&token.author)).await?;
        self.shared.metrics.uploaded_files.add(1);

        let scheme = text(&head.headers, "x-forwarded-proto").unwrap_or("http");
        let host = text(&head.headers, "x-forwarded-host").or(text(&head.headers, "host"));
        let folder = head.uri.path().rsplit_once('/').unwrap_or_default().0;
        let (host, hash) = (host.unwrap_or_default(), to_hex(&hash));
        let descriptor = json!({
            "url": format!("{scheme}://{host}{folder}/{hash}.bin"),
            "sha256": hash, "size": size, "type": OPAQUE, "uploaded": unix_now(),
        });
        let status = if is_new { StatusCode::CREATED } else { StatusCode::OK };
        Ok(respond(status, "application/json", descriptor.to_string()))
    }

    async fn receive(
        &self,
        mut body: hyper::body::Incoming,
        mut incoming: Incoming,
    ) -> Result<Incoming, Denial> {
        let mut is_over = false;
        while !is_over {
            let mut block = Vec::new();
            while block.len() < BLOCK_BYTES && !is_over {
                let frame = body.frame().await.transpose().map_err(|_| Denial::Broken)?;
                is_over = frame.is_none();
                block.extend_from_slice(
                    &frame.and_then(|frame| frame.into_data().ok()).unwrap_or_default(),
                );
            }
            self.shared.metrics.file_received_bytes.add(block.len());
            incoming = blocking(move || incoming.write(&block).map(|()| incoming)).await?;
        }
        Ok(incoming)
    }
}

/// The file is opened for each block, so that a download holds no descriptor.
async fn block(
    (path, bytes): (PathBuf, Range<u64>),
) -> io::Result<Option<(Frame<Bytes>, (PathBuf, Range<u64>))>> {
    if bytes.is_empty() {
        return Ok(None);
    }
    blocking(move || {
        let mut block = vec![0; (bytes.end - bytes.start).min(BLOCK_BYTES as u64) as usize];
        File::open(&path)?.read_exact_at(&mut block, bytes.start)?;
        let rest = bytes.start + block.len() as u64..bytes.end;
        Ok(Some((Frame::data(block.into()), (path, rest))))
    })
    .await
}

/// Nothing unless it is a single range. One that lies outside the file is empty.
fn byte_range(header: &str, size: u64) -> Option<Range<u64>> {
    Some(match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", last) => size.saturating_sub(last.parse().ok()?)..size,
        (first, "") => first.parse().ok()?..size,
        (first, last) => first.parse().ok()?..size.min(last.parse::<u64>().ok()?.saturating_add(1)),
    })
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

fn respond(status: StatusCode, media_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response =
        Response::new(Full::new(body.into()).map_err(io::Error::other).boxed_unsync());
    *response.status_mut() = status;
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(media_type));
    response
}

fn set(response: &mut Response, name: &'static str, value: String) {
    response.headers_mut().insert(name, value.try_into().expect("our own text is ASCII"));
}
