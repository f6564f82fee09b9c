//! Files: uploading those of a message, downloading them, and the community's servers.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::limits::MAX_ATTACHMENTS;
use folkmoot_runtime::Error;
use folkmoot_runtime::files::{Copied, FileError, NewFile, Spool, Transferred, Watcher};
use folkmoot_session::files::fit;
use folkmoot_session::link::MessageLink;
use folkmoot_session::status::FILES_GIVEN_UP;
use futures_util::TryStreamExt;
use futures_util::future::{join_all, join3};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::output::{count, note, noted};
use super::session::EXPLAIN;
use super::{Session, chat};
use crate::owner::caller;

/// How long a finished command stays to delete and to carry files.
const TENDING: Duration = Duration::from_secs(5);
const LEAST_TENDING: Duration = Duration::from_millis(500);
/// What the guest remembers: how many bytes of a download it has passed on.
const POURED: &str = "poured";

#[derive(Debug, clap::Args)]
pub struct Attach {
    /// Attach a file of up to 100 MB. May be given ten times
    #[arg(long = "file", value_name = "PATH")]
    pub files: Vec<PathBuf>,
    /// Send the exact bytes, with the place, time and device that a camera wrote into them
    #[arg(long, requires = "files")]
    keep_metadata: bool,
}

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Save the files of a message, named by the start of the id that `read` shows
    Download {
        message: String,
        /// A file to write, a folder to save them in under their own names, or - for standard output
        #[arg(long, value_name = "PATH", default_value = ".")]
        to: PathBuf,
        /// Only this one of the message's files, counting from 1
        #[arg(long, value_name = "N")]
        number: Option<usize>,
    },
    /// List the servers that keep files, or change them (the owner only). Files are copied to new ones
    Servers {
        #[command(subcommand)]
        change: Option<Change>,
    },
}

#[derive(Debug, clap::Subcommand)]
pub enum Change {
    /// Replace the list with these Blossom servers. With none, the relays keep the files
    Set {
        #[arg(value_name = "URL")]
        urls: Vec<String>,
        /// Even if the new servers take no files, or not all can be copied
        #[arg(long)]
        anyway: bool,
    },
    /// Give every file that you can read to the servers that should have it and do not
    Copy {
        /// Give up the files that only an earlier server, which is out of reach, may have
        #[arg(long)]
        anyway: bool,
    },
}

impl Attach {
    /// Uploads all of them or none.
    pub async fn upload(&self, session: &Session<'_>) -> Result<Vec<Attachment>> {
        ensure!(
            self.files.len() <= MAX_ATTACHMENTS,
            "a message can have at most {MAX_ATTACHMENTS} files"
        );
        let about = |path: &Path| format!("cannot send {}", path.display());
        let open = |(number, path): (usize, &PathBuf)| match caller::open(number, path) {
            Err(Error::File { error, .. }) => Err(error).context(about(path)),
            opened => opened.context(about(path)),
        };
        let files = self.files.iter().enumerate().map(open).collect::<Result<Vec<_>>>()?;
        let mut uploaded = Vec::new();
        for (file, path) in files.into_iter().zip(&self.files) {
            let watch = progress("uploading", &file.name);
            match session
                .community
                .upload(NewFile { keep_metadata: self.keep_metadata, ..file }, watch)
                .await
            {
                Ok(file) => uploaded.push(file),
                Err(error) => {
                    discard(session, &uploaded).await;
                    return Err(error).context(about(path));
                }
            }
        }
        Ok(uploaded)
    }
}

/// If this fails, the servers are only left with bytes that nobody can read.
pub async fn discard(session: &Session<'_>, files: &[Attachment]) {
    join_all(files.iter().map(|file| session.community.discard(file))).await;
}

impl Command {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        match self {
            Self::Download { message, to, number } => {
                download(session, &message, &to, number).await
            }
            Self::Servers { change } => servers(session, change).await,
        }
    }
}

async fn download(
    session: &Session<'_>,
    message: &str,
    to: &Path,
    number: Option<usize>,
) -> Result<()> {
    let mut post = chat::find(session, message).await?;
    if !MessageLink::is_meant(message) {
        // It is from the disk, and a server that missed its deletion still has its files.
        let (wanted, patience) = (vec![(post.id, post.cursor().second())], session.patience());
        match session
            .community
            .fetch_posts(post.channel, wanted, || session.community.stalled(patience))
            .await
        {
            Ok((mut checked, _)) => post = checked.pop().unwrap_or(post),
            Err(error) => note(format_args!("warning: it may have been deleted since: {error}")),
        }
    }
    ensure!(!post.deleted, "that message has been deleted");
    if post.unverified {
        note("warning: its author had been removed or restricted when this message was fetched");
    }
    save(session, &post.files, to, number).await
}

/// Downloads a message's files, or the one with this number.
pub async fn save(
    session: &Session<'_>,
    files: &[Attachment],
    to: &Path,
    number: Option<usize>,
) -> Result<()> {
    ensure!(!files.is_empty(), "that message has no files");
    let has = format!("that message has {}", count(files.len(), "file"));
    let files = match number {
        Some(number) => files.get(number.wrapping_sub(1)..number).context(has.clone())?,
        None => files,
    };
    let is_output = ["-", "/dev/stdout", "/dev/fd/1"].map(Path::new).contains(&to);
    let place = caller::path(to);
    let is_folder =
        !is_output && (place.is_dir() || to.as_os_str().as_encoded_bytes().ends_with(b"/"));
    ensure!(
        is_folder || files.len() == 1,
        "{has}: give --to a folder, or choose one with --number"
    );
    let is_shown = session.options.json || caller::streams().is_output_a_terminal;
    ensure!(!is_output || !is_shown, "--to - needs a pipe or a redirection, and no --json");
    ensure!(place.exists() || !place.is_symlink(), "{} is a link that leads nowhere", to.display());
    if is_folder {
        std::fs::create_dir_all(&place).with_context(|| format!("cannot make {}", to.display()))?;
    }
    // If it is run again, it must not save any of them twice.
    let (mut saved, mut lines): (Vec<Value>, Vec<String>) =
        caller::recall("saved").unwrap_or_default();
    for file in &files[saved.len().min(files.len())..] {
        let contents = session.community.download(file, progress("downloading", &file.name)).await;
        let contents = contents.with_context(|| format!("cannot download {}", file.name))?;
        let path = if is_output {
            return pour(&contents, None).await;
        } else if is_folder {
            to.join(save_beside_others(&contents, &place, &file.name).await?)
        } else if Spool::is_stream(&place) {
            pour(&contents, Some(to)).await.map(|()| to.into())?
        } else {
            contents.save(&place, true).await.map(|()| to.into())?
        };
        lines.push(format!("{} ({})", path.display(), size(contents.size())));
        saved.push(
            json!({ "name": file.name, "path": path.to_string_lossy(), "size": contents.size() }),
        );
        caller::remember_now("saved", (&saved, &lines));
    }
    session.options.show(json!({ "files": saved }), lines.join("\n"));
    Ok(())
}

/// What has gone into a pipe cannot be taken back, so this goes on from where an earlier run stopped.
async fn pour(contents: &Spool, to: Option<&Path>) -> Result<()> {
    // The reader of a named pipe waits until it is opened, even for an empty file.
    caller::write(to, &[])?;
    let poured: usize = caller::recall(POURED).unwrap_or(0);
    let (mut blocks, mut end) = (pin!(contents.blocks()), 0);
    while let Some(block) = blocks.try_next().await? {
        let known = poured.saturating_sub(end);
        end += block.len();
        if end > poured {
            caller::remember(POURED, end);
            caller::write(to, &block[known..])?;
        }
    }
    Ok(())
}

/// A name that someone else chose never replaces a file. Gives the one that it has used.
async fn save_beside_others(contents: &Spool, folder: &Path, name: &str) -> Result<String> {
    let later = (2..).map(|number| fit(name, &format!(" ({number})")));
    let is_free = |name: &String| folder.join(name).symlink_metadata().is_err();
    let name =
        [name.into()].into_iter().chain(later).find(is_free).expect("there is no last number");
    contents.save(folder.join(&name), false).await?;
    Ok(name)
}

async fn servers(session: &Session<'_>, change: Option<Change>) -> Result<()> {
    let community = &session.community;
    if let Some(change) = change {
        ensure!(
            community.status().await?.caught_up,
            "too few relays are in reach to know of every file"
        );
        caller::begin().await;
        let Copied { checked, copied, lost, gave_up } = match change {
            Change::Set { urls, anyway } => {
                super::begun_move::check_servers(&community.latest_view().await?, &urls)?;
                community.set_file_servers(urls, anyway).await?
            }
            Change::Copy { anyway: true } => community.copy_files_anyway().await?,
            Change::Copy { anyway: false } => match community.copy_files().await {
                Err(error @ Error::Files(FileError::Stranded(_))) => {
                    bail!("{error}. If it is gone for good, --anyway gives them up")
                }
                copied => copied?,
            },
        };
        note(format_args!("Checked {checked} files and thumbnails, and copied {copied}."));
        warn_if_given_up(gave_up);
        if lost > 0 {
            note(format_args!("warning: no server in use has {lost} of them"));
        }
    }
    for url in community.former_file_servers().await? {
        note(format_args!(
            "{url} is a former server, which is read until the owner has finished the change"
        ));
    }
    for (url, until) in community.latest_view().await?.grace_servers(super::time::now()) {
        note(format_args!(
            "Keep {url} running until {}: the files of direct conversations have not been copied from it. Only their two \
             members' devices can do that, when they are next online",
            super::time::written(until)
        ));
    }
    let servers = community.file_servers().await?;
    if community.view().await?.file_servers().is_empty() {
        note("No servers are listed, so files go to those of the relays that take them.");
    }
    session.answer(&servers, servers.join("\n"))
}

pub fn warn_if_given_up(gave_up: bool) {
    if gave_up {
        note(format_args!("warning: {FILES_GIVEN_UP}"));
    }
}

/// Does at the end of a command what a client that stays online does unasked, and says what is left.
pub async fn tend(session: &Session<'_>) {
    let (community, patience) = (&session.community, session.patience().min(TENDING));
    let Some(status) = community.status().await.ok().filter(|status| status.caught_up) else {
        return;
    };
    // Each needs a moment even to find that it has nothing to do.
    let deleting = timeout(patience.max(LEAST_TENDING), community.discard_deleted_files());
    let carrying = timeout(patience.max(LEAST_TENDING), async {
        // Unlike a deletion, an upload needs the present key.
        if status.hold.is_none() { community.follow_file_servers().await } else { Ok(()) }
    });
    let repeating = timeout(patience, community.repeat_deletions());
    let (deleted, carried, _goes_on_later) = join3(deleting, carrying, repeating).await;
    // Trouble with the disk is reported when the community is closed.
    if matches!(deleted, Ok(Ok(false)) | Err(_)) {
        note(
            "warning: a server may still have a deleted message's files. One that did not answer is asked again whenever `moot` runs, \
             and a copy that another member made goes when they hear of the deletion. A server that refuses keeps them",
        );
    }
    if carried.is_err() {
        note(
            "warning: there was no time to see that the servers in use have all of your files. `moot servers copy` does that",
        );
    } else if matches!(carried, Ok(Err(Error::Files(_)))) {
        note(
            "warning: the servers have changed, and some of your files are not on the new ones yet. `moot servers copy` copies them, or says why not",
        );
    }
}

/// Says nothing of a transfer that is quick.
fn progress(doing: &'static str, name: &str) -> impl Watcher + use<> {
    let (name, told, note) = (name.to_owned(), Mutex::new(Instant::now()), caller::notes());
    move |Transferred { done, total }| {
        if let Ok(mut told) = told.lock()
            && told.elapsed() >= EXPLAIN
        {
            *told = Instant::now();
            let percent = done.saturating_mul(100).checked_div(total).unwrap_or(100);
            note(noted(format_args!("{doing} {name}: {percent}%")));
        }
    }
}

pub fn size(bytes: u64) -> String {
    match bytes {
        ..1_024 => count(bytes as usize, "byte"),
        1_024..1_048_064 => format!("{:.0} KB", bytes as f64 / 1_024.0),
        _ => format!("{:.1} MB", bytes as f64 / 1_048_576.0),
    }
}
