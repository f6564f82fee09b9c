//! Writing history to a folder. `docs/reference/export.md` has the layout.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use folkmoot_runtime::Error;
use folkmoot_session::api::ExportedFile;
use futures_util::{StreamExt, stream};
use serde_json::json;

use super::Session;
use super::output::{count, note};
use super::search::{Only, backfill};
use super::session::EXPLAIN;
use crate::owner::caller;

const DOWNLOADS_AT_ONCE: usize = 4;
/// What the guest remembers once the folder is this export's. If it is run again, it replaces what is there.
const BEGUN: &str = "begun";

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// A new or empty folder
    folder: PathBuf,
    #[command(flatten)]
    only: Only,
    /// Leave out the pictures and files
    #[arg(long)]
    no_files: bool,
}

impl Args {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let (community, folder) = (&session.community, &caller::path(&self.folder));
        let only = self.only.find(session).await?;
        let index_path = place(folder, "index.json")?;
        let is_ours = is_resumed() || fs::read_dir(folder)?.next().is_none();
        ensure!(is_ours, "{} is not empty", self.folder.display());
        caller::remember_now(BEGUN, true);
        let view = community.latest_view().await?;
        let index = community.export_index(only).await?;
        session.doubt_topics(&view, index.channels.iter().map(|channel| channel.id.0));
        let lacking = backfill(session, only, true).await?;
        let (mut posts, mut files) = (0, Vec::new());
        for channel in &index.channels {
            if lacking.contains(&channel.id.0) {
                session.doubt(format!("part of {} could not be fetched", channel.path));
            }
            let path = place(folder, &channel.path)?;
            let about = || format!("cannot write {}", path.display());
            let (mut file, mut after) = (create(&path).with_context(about)?, None);
            loop {
                let page = community.export_page(channel.id.0, after, !self.no_files).await?;
                file.write_all(page.lines.as_bytes()).with_context(about)?;
                files.extend(page.files);
                (posts, after) = (posts + page.posts, page.next);
                if after.is_none() {
                    break;
                }
            }
        }
        let files = save_all(session, folder, &files).await?;
        // Last, so that an export that was cut off has none.
        let mut written = json!(index);
        written["incomplete"] = json!(session.doubts());
        create(&index_path)
            .and_then(|mut file| writeln!(file, "{written:#}"))
            .with_context(|| format!("cannot write {}", index_path.display()))?;
        note("An export is not encrypted.");
        if only.is_none() && index.channels.iter().any(|channel| channel.id.0.is_private()) {
            note("It has your private channels, in the folder private and by name in index.json.");
        }
        session.answer(
            json!({ "channels": index.channels.len(), "messages": posts, "files": files }),
            format!(
                "Wrote {} and {} to {}.",
                count(posts, "message"),
                count(files, "file"),
                self.folder.display()
            ),
        )
    }
}

fn is_resumed() -> bool {
    caller::recall(BEGUN) == Some(true)
}

/// Only this user can read it, whatever the umask of the home's owner.
fn create(path: &Path) -> std::io::Result<File> {
    let mut options = File::options();
    options.write(true).mode(0o600).create(true).truncate(true).create_new(!is_resumed()).open(path)
}

/// Makes the folders for a file of the export, which only this user can enter.
fn place(folder: &Path, relative: &str) -> Result<PathBuf> {
    let path = folder.join(relative);
    let parent = path.parent().unwrap_or(folder);
    let made = DirBuilder::new().recursive(true).mode(0o700).create(parent);
    made.with_context(|| format!("cannot make {}", parent.display()))?;
    Ok(path)
}

/// Gives how many it could get.
async fn save_all(session: &Session<'_>, folder: &Path, files: &[ExportedFile]) -> Result<usize> {
    let saves = stream::iter(files).map(|file| save(session, folder, file));
    let mut saves = saves.buffer_unordered(DOWNLOADS_AT_ONCE);
    let (mut saved, mut told) = (0, Instant::now());
    while let Some(is_saved) = saves.next().await {
        saved += usize::from(is_saved?);
        if told.elapsed() >= EXPLAIN {
            note(format_args!("saved {saved} of {}…", count(files.len(), "file")));
            told = Instant::now();
        }
    }
    Ok(saved)
}

async fn save(session: &Session<'_>, folder: &Path, file: &ExportedFile) -> Result<bool> {
    let post = session.community.post(file.post.0).await?;
    let why = match post.as_ref().and_then(|post| post.files.get(file.index)) {
        Some(attachment) => match session.community.download(attachment, |_| ()).await {
            Err(Error::Files(error)) => error.to_string(),
            contents => {
                contents?.save(place(folder, &file.path)?, is_resumed()).await?;
                return Ok(true);
            }
        },
        None => "its message has just been deleted".into(),
    };
    session.doubt(format!("{} is missing: {why}", file.path));
    Ok(false)
}
