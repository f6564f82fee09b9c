//! Uploads and downloads. Their bytes go beside a connection's calls, by whatever means its transport has.

use anyhow::{Context, Result};
use folkmoot_protocol::ids::CommunityId;
use folkmoot_runtime::files::{NewFile, Spool, SpoolWriter, Transferred, Watcher};
use folkmoot_session::api::{Download, FilePart, Push, Upload, Uploaded};
use folkmoot_session::files::UNKNOWN_TYPE;

use crate::{Account, Pushes};

#[derive(Debug)]
pub struct Downloaded {
    /// One of four kinds of picture, or opaque. It is never what the author claims, so nothing can run as a page.
    pub media_type: &'static str,
    pub contents: Spool,
}

/// Dropping any of these futures stops its transfer.
impl Account {
    /// For a file that comes as a stream.
    pub async fn spool(&self, community: CommunityId, about: u64) -> Result<SpoolWriter> {
        Ok(self.seat(community)?.community.spool(about).await?)
    }

    pub async fn upload(
        &self,
        community: CommunityId,
        about: Upload,
        contents: Spool,
    ) -> Result<Uploaded> {
        let Upload { name, media_type, keep_metadata, later, transfer } = about;
        let (media_type, keep_metadata) =
            (media_type.unwrap_or_default(), keep_metadata == Some(true));
        let (file, seat) =
            (NewFile { name, media_type, contents, keep_metadata }, self.seat(community)?);
        if later == Some(true) {
            return Ok(seat.community.pack(file).await?.into());
        }
        Ok(seat.community.upload(file, pushing(&self.pushes, transfer)).await?.into())
    }

    /// Only what a post that is shown has. So a file that staff have hidden is not given, unless it is reported.
    pub async fn download(&self, community: CommunityId, asked: Download) -> Result<Downloaded> {
        let (community, watch) =
            (&self.seat(community)?.community, pushing(&self.pushes, asked.transfer));
        let files = match asked.case {
            Some(case) => community.reported_files(&case.0.to_string()).await?,
            None => community.post(asked.post.0).await?.map(|post| post.files).unwrap_or_default(),
        };
        let file = files.get(asked.index);
        let file =
            file.context("there is no such file; its message may have been deleted or removed")?;
        let picture = match asked.part {
            FilePart::Preview => community.preview(file).await?,
            FilePart::Picture => community.picture(file, watch).await?,
            FilePart::File => {
                let contents = community.download(file, watch).await?;
                return Ok(Downloaded { media_type: UNKNOWN_TYPE, contents });
            }
        };
        Ok(Downloaded { media_type: picture.media_type, contents: picture.contents })
    }
}

pub fn pushing(pushes: &Pushes, transfer: Option<String>) -> impl Watcher {
    move |Transferred { done, total }| {
        if let Some(transfer) = transfer.clone() {
            pushes.send(Push::Transfer { transfer, done, total });
        }
    }
}
