//! Files. Their bytes go beside the API, and not through it.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::MessageId;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::Id;
use crate::{Error, Result};

/// What a post says of one of its files. The name is safe to show and to save under. The rest is the author's claim.
#[derive(Debug, Clone, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Attached {
    pub name: String,
    #[serde(rename = "type")]
    pub media_type: String,
    pub size: u64,
    pub picture: Option<Pixels>,
}

#[derive(Debug, Clone, Copy, Serialize, TS)]
pub struct Pixels {
    pub width: u32,
    pub height: u32,
}

impl From<&Attachment> for Attached {
    fn from(Attachment { name, media_type, blob, picture }: &Attachment) -> Self {
        let picture = picture.as_ref().map(|one| Pixels { width: one.width, height: one.height });
        Self { name: name.clone(), media_type: media_type.clone(), size: blob.size, picture }
    }
}

impl Attached {
    /// For `serialize_with`, so that a post's JSON has no key in it.
    pub(crate) fn all<S: serde::Serializer>(
        files: &[Attachment],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.collect_seq(files.iter().map(Self::from))
    }
}

/// What goes with a file's bytes, to upload them.
#[derive(Debug, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Upload {
    pub name: String,
    #[serde(rename = "type")]
    pub media_type: Option<String>,
    /// Sends the exact bytes, with whatever a camera wrote into them.
    pub keep_metadata: Option<bool>,
    /// Only encrypts it. `place` uploads it, and so does `send`, however long the servers take to come back.
    pub later: Option<bool>,
    /// The caller's own name for this transfer, under which its progress is pushed.
    pub transfer: Option<String>,
}

/// A file that the servers have, and that no post names yet.
#[derive(Debug, Serialize, TS)]
pub struct Uploaded {
    /// For `send`. It holds the file's key.
    pub record: String,
    pub file: Attached,
}

impl From<Attachment> for Uploaded {
    fn from(file: Attachment) -> Self {
        Self { record: hex::encode(file.to_bytes()), file: Attached::from(&file) }
    }
}

impl Uploaded {
    pub fn parse(record: &str) -> Result<Attachment> {
        let file = hex::decode(record).ok().and_then(|bytes| Codec::from_bytes(&bytes).ok());
        file.ok_or_else(|| Error::invalid("that is not the record of an uploaded file"))
    }
}

#[derive(Debug, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Download {
    pub post: Id<MessageId>,
    /// For staff: the case in which the post is reported. Its files are then given though it is hidden, or this device lacks it.
    #[ts(optional)]
    pub case: Option<Id<folkmoot_protocol::report::CaseId>>,
    /// Its place among the post's files, from 0.
    pub index: usize,
    pub part: FilePart,
    pub transfer: Option<String>,
}

#[derive(Debug, Clone, Copy, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum FilePart {
    /// To save.
    File,
    /// The same, if its own bytes are those of a picture that is safe to show.
    Picture,
    /// A small picture that is safe to show unasked.
    Preview,
}

#[derive(Debug, Serialize, TS)]
pub struct FileServers {
    pub servers: Vec<String>,
    /// If not, these are the relays, and only those that take files are used.
    pub listed: bool,
}
