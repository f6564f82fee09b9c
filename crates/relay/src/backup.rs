//! Reading a relay's events while it runs, and making a backup of its folder from them.
//!
//! Only one process can open the database. So whoever wants the events makes a named pipe in the data folder, and the relay writes
//! them there, one a line, and then an empty line. The folder's permissions thus decide who may, and no port is opened.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use nix::sys::stat::Mode;
use rustix::fs::OFlags;

use crate::cluster::Link;
use crate::disk::Slot;
use crate::error::Error;
use crate::event::{Position, unix_now};
use crate::limits::SLICE_BYTES;
use crate::relay::Shared;
use crate::store::all_positions;
use crate::transfer::{Export, Imported, import};
use crate::{files, folder, quota, scrub};

const PIPE: &str = "export.pipe";
/// Has the Unix second up to which a backup holds what its relay had acknowledged.
const DATE: &str = "backed-up";
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// For the relay to take up a pipe. An import that holds the folder never will.
const PATIENCE: Duration = Duration::from_secs(10);
/// For a process of a cluster to catch up with the log.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(30);
const FULL_PIPE_PAUSE: Duration = Duration::from_millis(1);

/// The relay's side, which also starts the checks of the store. It ends when `stop` is disconnected.
pub fn serve(shared: &Shared, stop: &Receiver<()>) {
    let path = shared.config.data.join(PIPE);
    std::thread::scope(|scope| {
        while pause(stop, LOOK_EVERY).is_ok() {
            if shared.scrub.begin() {
                scope.spawn(|| scrub::run(shared, || pause(stop, Duration::ZERO)));
            }
            if let Ok(about) = path.symlink_metadata()
                && about.file_type().is_fifo()
            {
                // This fails if nobody is reading it yet, or any more.
                let pipe = File::options()
                    .write(true)
                    .custom_flags(OFlags::NONBLOCK.bits() as i32)
                    .open(&path);
                let age = about.modified().ok().and_then(|made| made.elapsed().ok());
                if pipe.is_err() && age.is_some_and(|age| age < PATIENCE / 2) {
                    continue;
                }
                let pipe = fs::remove_file(&path).and(pipe).map_err(Error::from);
                // A reader may stop reading for as long as it likes.
                scope.spawn(move || {
                    let outcome = pipe.and_then(|file| write_events(shared, Pipe { file, stop }));
                    if let Err(error) = outcome {
                        tracing::warn!(%error, "an export was not finished");
                        shared.refusal(error);
                    }
                });
            }
        }
    });
}

fn pause(stop: &Receiver<()>, time: Duration) -> io::Result<()> {
    match stop.recv_timeout(time) {
        Err(RecvTimeoutError::Timeout) => Ok(()),
        _ => Err(io::Error::other("the relay is stopping")),
    }
}

/// Waits until the store has all that any process of the cluster has acknowledged by now.
fn catch_up(shared: &Shared, link: &Link, stop: &Receiver<()>) -> Result<(), Error> {
    let began = Instant::now();
    let wait_until = |holds: &dyn Fn() -> bool| {
        while !holds() {
            if link.has_ended() || began.elapsed() > CATCH_UP_PATIENCE {
                return Err(Error::Log("this process is behind it, or cut off from it".into()));
            }
            pause(stop, LOOK_EVERY / 10)?;
        }
        Ok(())
    };
    let round = link.next_round();
    wait_until(&|| link.passed() >= round)?;
    let is_stored = |position| wait_until(&|| shared.pending.get(&position).is_none());
    shared.pending.positions().into_iter().try_for_each(is_stored)
}

/// It has everything that was acknowledged before it began. The store is held only for a slice at a time, and never while waiting.
fn write_events(shared: &Shared, mut pipe: Pipe<'_>) -> Result<(), Error> {
    shared.cluster.iter().try_for_each(|link| catch_up(shared, link, pipe.stop))?;
    let mut next: Option<Position> = Some(*all_positions().end());
    while let Some(oldest) = next.take() {
        let mut slice = Vec::with_capacity(2 * SLICE_BYTES);
        for entry in shared.store.tables()?.oldest_first(*all_positions().start()..=oldest) {
            let (position, json) = entry?;
            if slice.len() >= SLICE_BYTES {
                next = Some(position);
                break;
            }
            slice.extend_from_slice(&json);
            slice.push(b'\n');
        }
        pipe.write_all(&slice)?;
    }
    Ok(pipe.write_all(b"\n")?)
}

/// Waits for its reader, but does not keep the relay from stopping.
struct Pipe<'a> {
    file: File,
    stop: &'a Receiver<()>,
}

impl Write for Pipe<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        loop {
            match self.file.write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return written,
            }
            pause(self.stop, FULL_PIPE_PAUSE)?;
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Has the relay that runs on `data` give its events to `take`.
pub(crate) fn export_from_running(
    data: &Path,
    mut take: impl FnMut(&[u8]) -> Result<(), Error>,
) -> Result<(), Error> {
    let (path, began) = (data.join(PIPE), Instant::now());
    while let Err(error) = nix::unistd::mkfifo(&path, Mode::S_IRUSR | Mode::S_IWUSR) {
        match error {
            // The relay has yet to take up somebody else's.
            nix::Error::EEXIST if began.elapsed() < PATIENCE => std::thread::sleep(LOOK_EVERY / 10),
            nix::Error::EEXIST => return Err(Error::InUse(data.into())),
            error => return Err(io::Error::from(error).into()),
        }
    }
    let pipe = await_relay(data, &path).inspect_err(|_| _ = fs::remove_file(&path))?;
    for line in BufReader::with_capacity(SLICE_BYTES, pipe).split(b'\n') {
        match line? {
            end if end.is_empty() => return Ok(()),
            event => take(&event)?,
        }
    }
    Err(Error::ExportCutShort)
}

fn await_relay(data: &Path, path: &Path) -> Result<File, Error> {
    // Root may be asking, and the relay runs as whoever owns its folder.
    std::os::unix::fs::lchown(path, Some(data.metadata()?.uid()), None)?;
    let pipe =
        File::options().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(path)?;
    let began = Instant::now();
    // The relay unlinks it once it has opened the other end.
    while pipe.metadata()?.nlink() > 0 {
        if began.elapsed() > PATIENCE {
            return Err(Error::InUse(data.into()));
        }
        std::thread::sleep(LOOK_EVERY / 10);
    }
    rustix::fs::fcntl_setfl(&pipe, OFlags::empty()).map_err(io::Error::from)?;
    Ok(pipe)
}

/// Makes the new folder `to`, on which a relay can start, from the relay's folder `data`, whether or not that one is running.
/// Every event is verified on the way. `to` appears only once it is whole.
pub fn backup(data: &Path, to: &Path) -> Result<Imported, Error> {
    if to.try_exists()? {
        return Err(Error::Exists(to.into()));
    }
    let parent =
        to.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(".".as_ref());
    fs::create_dir_all(parent)?;
    let draft = tempfile::Builder::new().prefix(".unfinished-backup").tempdir_in(parent)?;
    let (events, to_import) = io::pipe()?;
    let (exported, imported) = std::thread::scope(|scope| {
        let exporting = scope.spawn(|| {
            let mut export = Export::to(to_import);
            export.folder(data).and_then(|()| export.finish()).map(|_| unix_now())
        });
        let imported = import(draft.path(), BufReader::with_capacity(SLICE_BYTES, events));
        (exporting.join().expect("the export does not panic"), imported)
    });
    // If the import fails, the export only finds its pipe broken.
    let imported = imported?;
    let date = Slot::open(draft.path(), DATE)?;
    date.write(&exported?)?;
    date.sync()?;
    // After the events, so that every file which one of them names is there.
    let shelf = draft.path().join(files::FOLDER);
    for group in files::groups(&data.join(files::FOLDER))? {
        fs::create_dir_all(&shelf)?;
        copy(&group, &shelf.join(group.file_name().unwrap_or_default()))?;
    }
    // By the last two, a process that starts on the backup can tell whether the log has lost anything.
    for name in [quota::FILE_NAME, folder::IDENTITY, folder::FOLLOWED] {
        copy(&data.join(name), &draft.path().join(name))?;
    }
    if draft.path().join(folder::IDENTITY).try_exists()? {
        folder::mark(draft.path(), folder::DIVERGED)?;
    }
    File::open(draft.path())?.sync_all()?;
    fs::rename(draft.path(), to)?;
    File::open(parent)?.sync_all()?;
    Ok(imported)
}

/// When the backup was made that this folder began as.
pub fn date(data: &Path) -> io::Result<Option<u64>> {
    Slot::read(data, DATE)
}

/// Keeps each file's date, by which it expires, and passes over whatever is deleted meanwhile.
fn copy(from: &Path, to: &Path) -> io::Result<()> {
    let attempt = || {
        let about = from.metadata()?;
        if about.is_dir() {
            fs::create_dir(to)?;
            for entry in from.read_dir()? {
                let name = entry?.file_name();
                copy(&from.join(&name), &to.join(&name))?;
            }
        } else {
            fs::copy(from, to)?;
        }
        let copied = File::open(to)?;
        copied.set_modified(about.modified()?)?;
        copied.sync_all()
    };
    attempt()
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
