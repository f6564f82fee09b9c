//! The relay as a Blossom server. A shard hands over any connection that asks for a file, and this thread answers it.

mod answer;
mod limits;
mod paced;
mod places;
mod shelf;
mod token;

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use futures_util::FutureExt;
use hyper::StatusCode;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::time::{sleep, timeout};

use self::answer::Exchange;
pub use self::limits::FileLimits;
use self::limits::*;
use self::paced::Paced;
use self::places::{Allowances, Places};
pub use self::shelf::groups;
use self::shelf::{Hash, Shelf};
use crate::config::Config;
use crate::event::from_hex;
use crate::listener::{Clients, Seat};
use crate::relay::Shared;
use crate::tcp;

/// In the data directory.
pub const FOLDER: &str = "files";

/// Whether the data folder has any file.
#[cfg(feature = "kafka")]
pub fn are_in(data: &std::path::Path) -> io::Result<bool> {
    for group in groups(&data.join(FOLDER))? {
        if crate::disk::entries(&group)?.iter().any(|file| file.is_dir()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Its name among the `supported_extensions` of the NIP-11 document.
pub const EXTENSION: &str = "blossom";

/// What a path names. Only its last part counts, since a proxy may serve the relay under any other.
#[derive(Debug, Clone, Copy)]
pub enum Target {
    Upload,
    File(Hash),
    /// Not a file, but the only other request with a body.
    Push,
}

impl Target {
    pub fn of(path: &str) -> Option<Self> {
        match path.rsplit('/').next()? {
            "upload" => Some(Self::Upload),
            "push" => Some(Self::Push),
            name => from_hex(name.split('.').next()?).ok().map(Self::File),
        }
    }
}

/// Displays as the reason that the client is given.
#[derive(Debug, thiserror::Error)]
enum Denial {
    #[error("there is no such file")]
    Missing,
    #[error("the relay's operator has taken this file down")]
    TakenDown,
    #[error("the token {0}")]
    Token(&'static str),
    #[error("only the uploader can delete a file")]
    NotYours,
    #[error("this relay takes no files")]
    Off,
    #[error("this relay takes files only from the communities that its operator has listed")]
    NotCarried,
    #[error("that method does not apply here")]
    Method,
    #[error("the upload broke off")]
    Broken,
    #[error("the file does not have that hash")]
    WrongHash,
    #[error("an upload must state its length")]
    NoLength,
    #[error("a file may have at most {0} bytes")]
    TooLarge(u64),
    #[error("your address has uploaded all that it may for now")]
    Allowance,
    #[error("too many transfers are under way")]
    Busy,
    #[error("the relay has no room for this file")]
    Full,
    #[error("the relay's disk has failed")]
    Disk(#[from] io::Error),
}

impl Denial {
    fn status(&self) -> StatusCode {
        match self {
            Self::Missing => StatusCode::NOT_FOUND,
            Self::TakenDown => StatusCode::UNAVAILABLE_FOR_LEGAL_REASONS,
            Self::Token(_) => StatusCode::UNAUTHORIZED,
            Self::NotYours | Self::Off | Self::NotCarried => StatusCode::FORBIDDEN,
            Self::Method => StatusCode::METHOD_NOT_ALLOWED,
            Self::Broken => StatusCode::BAD_REQUEST,
            Self::WrongHash => StatusCode::CONFLICT,
            Self::NoLength => StatusCode::LENGTH_REQUIRED,
            Self::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Allowance => StatusCode::TOO_MANY_REQUESTS,
            Self::Busy => StatusCode::SERVICE_UNAVAILABLE,
            Self::Full => StatusCode::INSUFFICIENT_STORAGE,
            Self::Disk(_) => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

#[derive(Debug)]
pub struct Files {
    shelf: Arc<Shelf>,
    /// It had never held a file when the relay started.
    pub began_bare: bool,
    /// Set once the shelf knows how much it holds.
    counted: SetOnce<()>,
    requests: Arc<Semaphore>,
    clients: Clients,
    most_for_a_client: Option<usize>,
    uploads: Places,
    large_downloads: Places,
    small_downloads: Places,
    allowances: Allowances,
    /// `None` stops the thread.
    visits: UnboundedSender<Option<Visit>>,
}

/// Leave to have one request answered.
#[derive(Debug)]
pub struct Ticket {
    client: IpAddr,
    _counted: (Seat, OwnedSemaphorePermit),
}

/// A connection on its way from a shard.
#[derive(Debug)]
pub struct Visit {
    pub stream: std::net::TcpStream,
    pub received: Vec<u8>,
    pub ticket: Ticket,
    /// Among its address's sockets.
    pub seat: Seat,
}

impl Files {
    pub fn open(config: &Config) -> io::Result<(Self, Server)> {
        let mut runtime = Builder::new_current_thread();
        runtime.enable_all().thread_name("file-disk").max_blocking_threads(DISK_THREADS);
        let (runtime, limits_clients) =
            (runtime.build()?, config.limits.connections_per_client.is_some());
        let (visits, queue) = unbounded_channel();
        let files = Self {
            shelf: Arc::new(Shelf::open(config.data.join(FOLDER))?),
            began_bare: shelf::groups(&config.data.join(FOLDER)).is_ok_and(|all| all.is_empty()),
            counted: SetOnce::new(),
            requests: Arc::new(Semaphore::new(MAX_REQUESTS)),
            clients: Clients::default(),
            most_for_a_client: limits_clients.then_some(MAX_REQUESTS_PER_CLIENT),
            uploads: Places::new(MAX_UPLOADS, limits_clients),
            large_downloads: Places::new(MAX_LARGE_DOWNLOADS, limits_clients),
            small_downloads: Places::new(MAX_SMALL_DOWNLOADS, limits_clients),
            allowances: Allowances::new(
                config.files.bytes_per_client_day.filter(|_| limits_clients),
            ),
            visits,
        };
        Ok((files, Server { runtime, queue }))
    }

    pub fn stored_bytes(&self) -> u64 {
        self.shelf.stored_bytes()
    }

    pub fn ticket(&self, client: IpAddr) -> Option<Ticket> {
        let seat = self.clients.seat(client, self.most_for_a_client)?;
        Some(Ticket { client, _counted: (seat, self.requests.clone().try_acquire_owned().ok()?) })
    }

    pub fn take(&self, visit: Visit) {
        _ = self.visits.send(Some(visit));
    }

    pub fn stop(&self) {
        _ = self.visits.send(None);
    }
}

#[derive(Debug)]
pub struct Server {
    runtime: Runtime,
    queue: UnboundedReceiver<Option<Visit>>,
}

impl Server {
    /// Transfers that are under way when it stops are broken off.
    pub fn run(mut self, shared: &Arc<Shared>) {
        self.runtime.spawn(sweep(shared.clone()));
        self.runtime.block_on(async {
            while let Some(Some(visit)) = self.queue.recv().await {
                let shared = shared.clone();
                tokio::spawn(async move {
                    if let Err(error) = serve(visit, &shared).await {
                        tracing::debug!(%error, "a transfer broke off");
                    }
                    shared.metrics.connections.subtract(1);
                });
            }
        });
    }
}

/// One request only: a proxy would send its next one, which may be for a shard, on the same connection.
async fn serve(visit: Visit, shared: &Shared) -> io::Result<()> {
    let Visit { stream, received, ticket, seat: _seat } = visit;
    SockRef::from(&stream).set_send_buffer_size(SMALL_BUFFER_BYTES / 2)?;
    let stream = TcpStream::from_std(stream)?;
    let widen = || {
        tcp::set_receive_buffer(&stream, LARGE_BUFFER_BYTES);
        _ = SockRef::from(&stream).set_send_buffer_size(LARGE_BUFFER_BYTES / 2);
    };
    let exchange =
        Exchange { shared, client: ticket.client, place: OnceLock::new(), widen: &widen };
    let service = service_fn(|request| exchange.answer(request).map(Ok::<_, Infallible>));
    let mut paced = Paced::new(&stream, &received, shared);
    let mut http = http1::Builder::new();
    http.keep_alive(false).half_close(true).max_buf_size(BLOCK_BYTES);
    http.serve_connection(TokioIo::new(&mut paced), service).await.map_err(io::Error::other)?;
    drop(exchange);
    _ = timeout(LINGER, tokio::io::copy(&mut paced, &mut tokio::io::sink())).await;
    Ok(())
}

async fn sweep(shared: Arc<Shared>) {
    let retention = shared.config.files.retention;
    loop {
        let shelf = shared.files.shelf.clone();
        if let Err(error) = blocking(move || shelf.sweep(retention)).await {
            tracing::warn!(%error, "cannot count the stored files");
        }
        _ = shared.files.counted.set(());
        sleep(retention.unwrap_or(SWEEP_EVERY).min(SWEEP_EVERY)).await;
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
