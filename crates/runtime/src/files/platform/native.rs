//! Disk space, HTTP and pictures, on an operating system. `browser.rs` has the same names.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::limits::MAX_FILE_BYTES;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::{Method, Request, Uri, header};
use hyper_util::rt::TokioIo;
use image::codecs::jpeg::JpegEncoder;
use image::metadata::Orientation;
use image::{DynamicImage, ImageDecoder, ImageFormat, ImageReader};
use tokio::task::JoinSet;

use super::limits::BLOCK_BYTES;
use super::race::Meter;
use super::servers::HttpError;
use super::{FileError, NewFile, picture};
use crate::driver::WebSockets;
use crate::driver::net::USER_AGENT;
use crate::{Error, Result, blocking};

/// An upload's progress moves in steps of this, so that a slow link is not taken for a dead one.
const SENT_BYTES: usize = 16 << 10;
const MAX_REDIRECTS: usize = 3;
const JPEG_QUALITY: u8 = 75;

/// Bytes that are kept out of memory: a file on the disk. Clones share it.
#[derive(Debug, Clone)]
pub struct Spool {
    file: Arc<(File, PathBuf)>,
    size: u64,
    veil: Veil,
}

/// A key that is only ever in memory, for a temporary file whose blocks on the disk outlast it.
#[derive(Debug, Clone)]
struct Veil(Option<Secret>);

impl Veil {
    /// Encrypts or decrypts the bytes that begin at `at`.
    fn apply(&self, at: u64, bytes: &mut [u8]) {
        if let Some(key) = &self.0 {
            let mut cipher = ChaCha20::new(&key.0.into(), &Default::default());
            cipher.seek(at);
            cipher.apply_keystream(bytes);
        }
    }
}

impl Spool {
    pub fn size(&self) -> u64 {
        self.size
    }

    /// It blocks.
    pub fn read(&self, bytes: Range<u64>) -> Result<Vec<u8>> {
        let ((file, path), mut read) =
            (&*self.file, vec![0; bytes.end.saturating_sub(bytes.start) as usize]);
        file.read_exact_at(&mut read, bytes.start).map_err(Error::at(path))?;
        self.veil.apply(bytes.start, &mut read);
        Ok(read)
    }

    /// All of it, a megabyte at a time.
    pub fn blocks(&self) -> impl futures_util::Stream<Item = Result<Bytes>> + Send + use<> {
        let (spool, size) = (self.clone(), self.size);
        stream::iter((0..size).step_by(BLOCK_BYTES)).then(move |at| {
            let spool = spool.clone();
            blocking(move || {
                Ok(spool.read(at..size.min(at.saturating_add(BLOCK_BYTES as u64)))?.into())
            })
        })
    }

    /// Whether `path` is a pipe, a device or an open descriptor such as `/dev/fd/3`.
    pub fn is_stream(path: &Path) -> bool {
        let is_descriptor =
            path.is_symlink() && ["/dev", "/proc"].iter().any(|it| path.starts_with(it));
        is_descriptor || path.metadata().is_ok_and(|there| !there.is_file())
    }

    /// Writes all of it to `path` or nothing. Without `replace`, fails if there is a file there.
    ///
    /// With it, a [stream](Self::is_stream) is written to, and not replaced.
    pub async fn save(&self, path: impl AsRef<Path>, replace: bool) -> Result<()> {
        let (spool, path) = (self.clone(), path.as_ref().to_owned());
        let save = move |path: &Path| {
            let mut bytes = BufReader::with_capacity(BLOCK_BYTES, picture::Cursor::new(&spool));
            if replace && Self::is_stream(path) {
                return io::copy(&mut bytes, &mut File::options().append(true).open(path)?)
                    .map(drop);
            }
            let target = path.canonicalize().ok().filter(|_| replace);
            let path = target.as_deref().unwrap_or(path);
            let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
            let mut draft = tempfile::NamedTempFile::new_in(folder.unwrap_or(Path::new(".")))?;
            io::copy(&mut bytes, &mut draft)?;
            if replace { draft.persist(path) } else { draft.persist_noclobber(path) }?;
            Ok(())
        };
        blocking(move || save(&path).map_err(Error::at(&path))).await
    }
}

/// Makes a [`Spool`] of at most a file's size. It has no name on the disk, so nothing of it outlasts the process.
#[derive(Debug)]
pub struct SpoolWriter {
    file: File,
    folder: PathBuf,
    size: u64,
    veil: Veil,
}

impl SpoolWriter {
    /// `folder` is a community's, and `about` is the size that it is likely to have.
    pub async fn new(folder: &Path, _about: u64) -> Result<Self> {
        Self::create(folder, crate::store::is_encrypted(folder))
    }

    fn create(folder: &Path, is_encrypted: bool) -> Result<Self> {
        let file = tempfile::tempfile_in(folder).map_err(Error::at(folder))?;
        let veil = Veil(is_encrypted.then(|| Secret::random(&mut rand::rng())));
        Ok(Self { file, folder: folder.into(), size: 0, veil })
    }

    /// It blocks.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let mut bytes = Cow::Borrowed(bytes);
        if self.veil.0.is_some() {
            self.veil.apply(self.size, bytes.to_mut());
        }
        self.size = self.size.saturating_add(bytes.len() as u64);
        self.file.write_all(&bytes).map_err(Error::at(&self.folder))
    }

    pub async fn finish(self) -> Result<Spool> {
        Ok(self.into_spool())
    }

    fn into_spool(self) -> Spool {
        Spool { file: Arc::new((self.file, self.folder)), size: self.size, veil: self.veil }
    }
}

/// Reads no further than is needed to see that it is too large.
fn spool_pipe(pipe: impl Read, path: &Path) -> Result<Spool> {
    let mut pipe = BufReader::with_capacity(BLOCK_BYTES, pipe.take((MAX_FILE_BYTES + 1) as u64));
    let mut spool = SpoolWriter::create(&std::env::temp_dir(), true)?;
    while let bytes @ [_, ..] = pipe.fill_buf().map_err(Error::at(path))? {
        spool.write(bytes)?;
        let read = bytes.len();
        pipe.consume(read);
    }
    Ok(spool.into_spool())
}

impl NewFile {
    /// Its name and type come from `path`. A pipe is read to its end first. It blocks.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let file = File::open(path).map_err(Error::at(path))?;
        let about = file.metadata().map_err(Error::at(path))?;
        if !about.is_file() {
            return Self::from_reader(path, file);
        }
        let file = Arc::new((file, path.into()));
        Self::at(path, Spool { file, size: about.len(), veil: Veil(None) })
    }

    /// The same for a pipe at `path` that is read through `reader`. It blocks.
    pub fn from_reader(path: &Path, reader: impl Read) -> Result<Self> {
        Self::at(path, spool_pipe(reader, path)?)
    }

    fn at(path: &Path, contents: Spool) -> Result<Self> {
        if contents.size > MAX_FILE_BYTES as u64 {
            return Err(FileError::TooLarge.into());
        }
        Ok(Self::named(&path.file_name().unwrap_or_default().to_string_lossy(), contents))
    }

    /// Its type comes from `name`.
    pub fn named(name: &str, contents: Spool) -> Self {
        let media_type = mime_guess::from_path(name).first_raw().unwrap_or_default().into();
        Self { name: name.into(), media_type, contents, keep_metadata: false }
    }
}

pub(super) struct Reply {
    pub status: u16,
    pub reason: Option<String>,
    body: Incoming,
    _connection: JoinSet<hyper::Result<()>>,
}

impl Reply {
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, HttpError> {
        Ok(self.body.frame().await.transpose()?.map(|frame| frame.into_data().unwrap_or_default()))
    }
}

/// It goes through the member's proxy, as connections to relays do. A download may be sent on, but only within its server or to `https`.
pub(super) async fn exchange(
    sockets: &WebSockets,
    method: Method,
    url: &str,
    headers: &[(&str, String)],
    body: Option<(&Spool, Meter)>,
) -> Result<Reply, HttpError> {
    let mut url: Uri = url.parse()?;
    for _ in 0..=MAX_REDIRECTS {
        let host = url.authority().ok_or("the address has no host")?.as_str();
        let path = url.query().map_or(url.path().into(), |query| format!("{}?{query}", url.path()));
        let mut request = Request::builder().method(&method).uri(path);
        request = request.header(header::HOST, host).header(header::USER_AGENT, USER_AGENT);
        request = headers.iter().fold(request, |all, (name, value)| all.header(*name, value));
        let frames = match body.clone() {
            None => http_body_util::Empty::new().map_err(|never| match never {}).boxed_unsync(),
            Some((spool, meter)) => {
                request = request.header(header::CONTENT_LENGTH, spool.size());
                let pieces = spool.blocks().map_ok(|block| {
                    let starts = (0..block.len()).step_by(SENT_BYTES);
                    stream::iter(starts.map(move |at| {
                        Ok::<_, Error>(block.slice(at..block.len().min(at + SENT_BYTES)))
                    }))
                });
                let pieces =
                    pieces.try_flatten().inspect_ok(move |piece| meter.add(piece.len() as u64));
                StreamBody::new(pieces.map_ok(Frame::data)).boxed_unsync()
            }
        };
        let stream = TokioIo::new(sockets.net.open(&url).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        let connection = JoinSet::from_iter([connection]);
        let (head, body) = sender.send_request(request.body(frames)?).await?.into_parts();
        let text = |name| head.headers.get(name)?.to_str().ok();
        let is_sent_on =
            head.status.is_redirection() && matches!(method, Method::GET | Method::HEAD);
        match text("location").filter(|_| is_sent_on).and_then(|to| redirection(&url, to)) {
            Some(to) => url = to,
            None => {
                let (status, reason) = (head.status.as_u16(), text("x-reason").map(str::to_owned));
                return Ok(Reply { status, reason, body, _connection: connection });
            }
        }
    }
    Err("it redirects too often".into())
}

fn redirection(from: &Uri, location: &str) -> Option<Uri> {
    let from = url::Url::parse(&from.to_string()).ok()?;
    let to = from.join(location).ok()?;
    (to.scheme() == "https" || to.origin() == from.origin()).then(|| to.as_str().parse().ok())?
}

/// A picture's pixels, and how to turn them.
pub(super) struct Decoded(Arc<DynamicImage>, Orientation);

impl Decoded {
    pub async fn new(spool: &Spool) -> Option<Self> {
        let spool = spool.clone();
        let decode = move || {
            let reader = ImageReader::new(BufReader::with_capacity(
                BLOCK_BYTES,
                picture::Cursor::new(&spool),
            ));
            let mut decoder = reader.with_guessed_format().ok()?.into_decoder().ok()?;
            let orientation = decoder.orientation().unwrap_or(Orientation::NoTransforms);
            Some(Self(Arc::new(DynamicImage::from_decoder(decoder).ok()?), orientation))
        };
        crate::host::blocking(decode).await.ok()?
    }

    /// As it is shown.
    pub fn size(&self) -> (u32, u32) {
        self.turned(self.0.width(), self.0.height())
    }

    fn turned(&self, width: u32, height: u32) -> (u32, u32) {
        if self.1.to_exif() >= 5 { (height, width) } else { (width, height) }
    }

    pub async fn encode(&self, width: u32, height: u32) -> Option<Vec<u8>> {
        let (whole, orientation, (width, height)) =
            (self.0.clone(), self.1, self.turned(width, height));
        let encode = move || {
            let (mut scaled, mut bytes) =
                (whole.thumbnail_exact(width, height), Cursor::new(Vec::new()));
            scaled.apply_orientation(orientation);
            let pixels = scaled.to_rgba8();
            match pixels.pixels().all(|pixel| pixel[3] == u8::MAX) {
                true => {
                    JpegEncoder::new_with_quality(&mut bytes, JPEG_QUALITY).encode_image(&pixels)
                }
                false => pixels.write_to(&mut bytes, ImageFormat::Png),
            }
            .ok()
            .map(|()| bytes.into_inner())
        };
        crate::host::blocking(encode).await.ok()?
    }
}
