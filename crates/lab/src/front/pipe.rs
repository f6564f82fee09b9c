//! One client's connection, joined to one of the front's own to the real relay. Frames are split by their headers and
//! copied as they came, so those that no lie concerns are never unmasked, checked or framed again.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, Cursor, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, UNIX_EPOCH};

use folkmoot_client::Frame;
use folkmoot_protocol::ids::MemberKey;
use futures_util::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep};
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::frame::{self, FrameHeader};

use super::marks::Marks;
use super::{MEMBER_QUERY, unix_now};
use crate::liar::{Liar, Session, To};
use crate::network::source;

/// The most read from a socket at a time, and what may wait for a slow end before the other is no longer read.
const CHUNK_BYTES: usize = 64 * 1024;

/// Buffers larger than this are freed once empty. A front holds thousands.
const RESTING_BYTES: usize = 4096;

const TEXT: OpCode = OpCode::Data(Data::Text);
const BINARY: OpCode = OpCode::Data(Data::Binary);

/// How often the front looks whether a client that it is not reading has hung up.
const HANG_UP_CHECK: Duration = Duration::from_secs(1);

/// What the connections of one process share.
#[derive(Debug)]
pub struct Shared {
    pub liar: Liar,
    marks: Option<Marks>,
    /// Where to send the events that the liar passes on.
    pub other_relays: Vec<mpsc::Sender<Arc<str>>>,
    scratch: Vec<u8>,
}

impl Shared {
    pub fn new(liar: Liar, marks: Option<Marks>) -> Self {
        Self { liar, marks, other_relays: Vec::new(), scratch: vec![0; CHUNK_BYTES] }
    }
}

pub async fn serve(
    shared: &RefCell<Shared>,
    (client, from): (TcpStream, IpAddr),
    backend: SocketAddr,
    salt: u64,
) -> io::Result<()> {
    let mut client = End::new(client)?;
    let (request, member) = without_member(client.read_head().await?);
    let session = Session::new(&shared.borrow().liar, unix_now(), member, salt);
    let silence = session.silent_until(&mut shared.borrow_mut().liar, unix_now());
    let handshake = async {
        if let Some(until) = silence {
            tokio::time::sleep(until.saturating_sub(unix_now())).await;
        }
        let mut relay = End::new(source::connect(source::standing_for(from), backend).await?)?;
        relay.stream.write_all(request.as_bytes()).await?;
        io::Result::Ok((relay.read_head().await?, relay))
    };
    // A client that tires of waiting connects again. Its old connection must not stay, or the front runs out of files.
    let (mut response, mut relay) = tokio::select! {
        biased;
        error = client.hung_up() => return Err(error),
        answered = handshake => answered?,
    };
    if let Some(date) = shared.borrow_mut().liar.false_date(unix_now()) {
        response = with_date(&response, date);
    }
    client.stream.write_all(response.as_bytes()).await?;
    if !response.starts_with("HTTP/1.1 101") {
        client.stream.write_all(&relay.unread).await?;
        return tokio::io::copy_bidirectional(&mut client.stream, &mut relay.stream)
            .await
            .map(drop);
    }

    let mut pipe = Pipe { session, client, relay };
    let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
    let mut armed = None;
    poll_fn(|cx| {
        loop {
            let Some(due) = ready!(pipe.poll_work(cx, &mut shared.borrow_mut()))? else { continue };
            ready!(poll_until(cx, timer.as_mut(), &mut armed, due));
        }
    })
    .await
}

fn poll_until(
    cx: &mut Context<'_>,
    mut timer: Pin<&mut Sleep>,
    armed: &mut Option<Duration>,
    due: Duration,
) -> Poll<()> {
    if armed.replace(due) != Some(due) {
        timer.as_mut().reset(Instant::now() + due.saturating_sub(unix_now()));
    }
    timer.poll(cx).map(|()| *armed = None)
}

/// The real relay must not learn who is calling.
fn without_member(request: String) -> (String, Option<MemberKey>) {
    let named = request.split_once(MEMBER_QUERY).and_then(|(before, rest)| {
        let (member, after) = rest.split_once(' ')?;
        Some((format!("{before} {after}"), member.parse().ok()))
    });
    named.unwrap_or((request, None))
}

fn with_date(response: &str, unix_s: u64) -> String {
    let date = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_secs(unix_s));
    let line = |line: &str| match line.to_ascii_lowercase().starts_with("date:") {
        true => format!("Date: {date}\r\n"),
        false => line.to_owned(),
    };
    response.split_inclusive('\n').map(line).collect()
}

struct Pipe {
    session: Session,
    client: End,
    relay: End,
}

impl Pipe {
    /// Moves what can be moved. Gives `None` if there may be more, and otherwise when to look again.
    fn poll_work(
        &mut self,
        cx: &mut Context<'_>,
        shared: &mut Shared,
    ) -> Poll<io::Result<Option<Duration>>> {
        let Shared { liar, marks, other_relays, scratch } = shared;
        let now = unix_now();
        if let Some(until) = self.session.silent_until(liar, now) {
            self.client.check_open()?;
            return Poll::Ready(Ok(Some(until.min(now + HANG_UP_CHECK))));
        }
        self.release(liar, now)?;
        let mut moved = false;
        if self.relay.unsent.len() < CHUNK_BYTES && self.client.fill(cx, scratch)? {
            self.pass(To::Relay, liar, now)?;
            marks.as_mut().map_or(Ok(()), |marks| marks.write(liar))?;
            for frame in liar.take_passed_on() {
                // A relay that is down or far behind goes without, and gets the event from its sender.
                other_relays.retain(|relay| {
                    !matches!(
                        relay.try_send(frame.clone()),
                        Err(mpsc::error::TrySendError::Closed(_))
                    )
                });
            }
            moved = true;
        }
        let has_room = self.client.unsent.len() < CHUNK_BYTES && !self.session.is_backed_up(now);
        if has_room && self.relay.fill(cx, scratch)? {
            marks.as_mut().map_or(Ok(()), |marks| marks.read(liar))?;
            self.pass(To::Client, liar, now)?;
            moved = true;
        }
        moved |= self.client.flush(cx)? | self.relay.flush(cx)?;
        let mut due = self.session.poll_timeout();
        if self.relay.unsent.len() >= CHUNK_BYTES {
            self.client.check_open()?;
            due = due.into_iter().chain([now + HANG_UP_CHECK]).min();
        }
        match due {
            _ if moved => Poll::Ready(Ok(None)),
            Some(due) => Poll::Ready(Ok(Some(due))),
            None => Poll::Pending,
        }
    }

    fn end(&mut self, to: To) -> &mut End {
        if to == To::Client { &mut self.client } else { &mut self.relay }
    }

    /// Hands on every whole frame that has been read from the other end.
    fn pass(&mut self, to: To, liar: &mut Liar, now: Duration) -> io::Result<()> {
        let from = if to == To::Client { To::Relay } else { To::Client };
        let mut unread = std::mem::take(&mut self.end(from).unread);
        let mut rest = &unread[..];
        while let Some((header, whole, payload)) = split_frame(&mut rest)? {
            let passes = match (to, header.mask) {
                _ if !header.is_final => true,
                (To::Relay, Some(mask)) => {
                    let unmasked = payload.iter().enumerate().map(|(i, byte)| byte ^ mask[i % 4]);
                    let payload: Vec<u8> = unmasked.collect();
                    match header.opcode {
                        TEXT => str::from_utf8(&payload)
                            .map_or(true, |text| self.session.handle_client_text(liar, now, text)),
                        BINARY => self.session.handle_client_binary(liar, now, &payload),
                        _ => true,
                    }
                }
                (To::Client, None) if self.session.reads_answers() => match header.opcode {
                    TEXT => str::from_utf8(payload)
                        .map_or(true, |text| self.session.handle_relay_text(liar, now, text)),
                    BINARY => self.session.handle_relay_binary(liar, now, payload),
                    _ => true,
                },
                _ => true,
            };
            self.release(liar, now)?;
            if passes {
                self.end(to).unsent.extend_from_slice(whole);
            }
        }
        let used = unread.len() - rest.len();
        consume(&mut unread, used);
        self.end(from).unread = unread;
        Ok(())
    }

    fn release(&mut self, liar: &mut Liar, now: Duration) -> io::Result<()> {
        while let Some((to, frame)) = self.session.poll_frame(liar, now) {
            let mut frame = match frame {
                Frame::Text(text) => frame::Frame::message(text.as_bytes().to_vec(), TEXT, true),
                Frame::Binary(message) => frame::Frame::message(message, BINARY, true),
            };
            // A client's frames must be masked, but nothing on loopback needs the mask to be random.
            frame.header_mut().mask = (to == To::Relay).then_some([0; 4]);
            frame.format(&mut self.end(to).unsent).map_err(io::Error::other)?;
        }
        Ok(())
    }
}

type Split<'a> = (FrameHeader, &'a [u8], &'a [u8]);

/// Takes a whole frame off the front of `bytes`: its header, all its bytes, and its payload.
fn split_frame<'a>(bytes: &mut &'a [u8]) -> io::Result<Option<Split<'a>>> {
    let mut cursor = Cursor::new(*bytes);
    let parsed = FrameHeader::parse(&mut cursor).map_err(io::Error::other)?;
    Ok(parsed.and_then(|(header, length)| {
        let start = cursor.position() as usize;
        let whole = bytes.split_off(..start.saturating_add(length as usize))?;
        Some((header, whole, &whole[start..]))
    }))
}

fn consume(buffer: &mut Vec<u8>, bytes: usize) {
    buffer.drain(..bytes);
    if buffer.is_empty() && buffer.capacity() > RESTING_BYTES {
        *buffer = Vec::new();
    }
}

struct End {
    stream: TcpStream,
    unread: Vec<u8>,
    unsent: Vec<u8>,
}

impl End {
    fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, unread: Vec::new(), unsent: Vec::new() })
    }

    /// Waits until the other end has closed, without reading what it sent.
    async fn hung_up(&self) -> io::Error {
        // Nobody sends urgent data, so only a close makes the socket ready in this way.
        self.stream.ready(Interest::PRIORITY).await.err().unwrap_or(ErrorKind::UnexpectedEof.into())
    }

    fn check_open(&self) -> io::Result<()> {
        self.hung_up().now_or_never().map_or(Ok(()), Err)
    }

    /// Reads the head of an HTTP request or response.
    async fn read_head(&mut self) -> io::Result<String> {
        const BLANK_LINE: &[u8] = b"\r\n\r\n";
        loop {
            if let Some(at) = self.unread.windows(BLANK_LINE.len()).position(|w| w == BLANK_LINE) {
                let head = self.unread.drain(..at + BLANK_LINE.len()).collect();
                return String::from_utf8(head).map_err(io::Error::other);
            }
            self.unread.reserve(512);
            if self.unread.len() > CHUNK_BYTES || self.stream.read_buf(&mut self.unread).await? == 0
            {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
    }

    /// Says whether anything came.
    fn fill(&mut self, cx: &mut Context<'_>, scratch: &mut [u8]) -> io::Result<bool> {
        let mut buffer = ReadBuf::new(scratch);
        match Pin::new(&mut self.stream).poll_read(cx, &mut buffer)? {
            Poll::Pending => Ok(false),
            Poll::Ready(()) if buffer.filled().is_empty() => Err(ErrorKind::UnexpectedEof.into()),
            Poll::Ready(()) => {
                self.unread.extend_from_slice(buffer.filled());
                Ok(true)
            }
        }
    }

    /// Says whether anything went.
    fn flush(&mut self, cx: &mut Context<'_>) -> io::Result<bool> {
        if self.unsent.is_empty() {
            return Ok(false);
        }
        let written = Pin::new(&mut self.stream).poll_write(cx, &self.unsent)?;
        Ok(written.map(|bytes| consume(&mut self.unsent, bytes)).is_ready())
    }
}
