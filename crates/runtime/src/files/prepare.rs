//! From a member's file to what is uploaded and what the post says of it.

use std::path::Path;

use folkmoot_protocol::file::{Attachment, Blob, Picture, Sealer, sealed_size};
use folkmoot_protocol::limits::{MAX_FILE_BYTES, MAX_THUMBNAIL_BYTES};
use folkmoot_session::files::{safe_name, safe_type};
use futures_util::future::try_join;

use super::limits::{SMALL_PICTURE_BYTES, THUMBNAIL_SIDES};
use super::metadata::Cleaned;
use super::platform::Decoded;
use super::{FileError, Format, NewFile, Spool, SpoolWriter, sniff};
use crate::{Result, blocking};

pub(crate) struct Prepared {
    pub attachment: Attachment,
    /// Each with its ciphertext.
    pub file: (Blob, Spool),
    pub thumbnail: Option<(Blob, Spool)>,
}

pub(crate) async fn prepare(new: NewFile, folder: &Path) -> Result<Prepared> {
    let NewFile { name, media_type, contents, keep_metadata } = new;
    if contents.size() > MAX_FILE_BYTES as u64 {
        return Err(FileError::TooLarge.into());
    }
    let source = contents.clone();
    let (format, cleaned) = blocking(move || {
        let format = sniff(&source);
        Ok((format, if keep_metadata { Cleaned::untouched(source) } else { Cleaned::new(source)? }))
    })
    .await?;
    let (file, picture) =
        try_join(seal(cleaned, contents.size(), folder), scale(&contents, format, folder)).await?;
    let media_type =
        format.map_or_else(|| safe_type(&media_type), |format| format.media_type.into());
    let (picture, thumbnail) = picture.unzip();
    let attachment =
        Attachment { name: safe_name(&name), media_type, blob: file.0.clone(), picture };
    Ok(Prepared { attachment, file, thumbnail: thumbnail.flatten() })
}

/// Nothing for a file that cannot be decoded, which is then sent like any other.
async fn scale(
    contents: &Spool,
    format: Option<Format>,
    folder: &Path,
) -> Result<Option<(Picture, Option<(Blob, Spool)>)>> {
    let Some(format) = format else { return Ok(None) };
    let Some(decoded) = Decoded::new(contents).await else { return Ok(None) };
    let (width, height) = decoded.size();
    let mut sealed = None;
    if contents.size() > SMALL_PICTURE_BYTES || !format.may_be_preview() {
        for side in THUMBNAIL_SIDES {
            let factor = (f64::from(side) / f64::from(width.max(height))).min(1.0);
            let scaled = |length: u32| ((f64::from(length) * factor).round() as u32).max(1);
            let encoded = decoded.encode(scaled(width), scaled(height)).await;
            if let Some(bytes) = encoded.filter(|bytes| bytes.len() <= MAX_THUMBNAIL_BYTES) {
                let size = bytes.len() as u64;
                sealed = Some(seal(std::iter::once(Ok(bytes)), size, folder).await?);
                break;
            }
        }
    }
    let thumbnail = sealed.as_ref().map(|(blob, _)| blob.clone());
    Ok(Some((Picture { width, height, thumbnail }, sealed)))
}

/// The ciphertext is kept, and not made again for each server: a file that changed meanwhile would reuse a key and nonce.
pub(super) async fn seal(
    blocks: impl Iterator<Item = Result<Vec<u8>>> + Send + 'static,
    about: u64,
    folder: &Path,
) -> Result<(Blob, Spool)> {
    let spool = SpoolWriter::new(folder, sealed_size(about)).await?;
    let mut work = Box::new((blocks, Sealer::new(&mut rand::rng()), spool));
    let mut is_over = false;
    while !is_over {
        (work, is_over) = blocking(move || {
            let (blocks, sealer, spool) = &mut *work;
            let Some(block) = blocks.next().transpose()? else { return Ok((work, true)) };
            let mut sealed = Vec::with_capacity(block.len() + block.len() / 8);
            sealer.push(&block, &mut sealed);
            spool.write(&sealed)?;
            Ok((work, false))
        })
        .await?;
    }
    let (blob, spool) = blocking(move || {
        let ((_, sealer, mut spool), mut sealed) = (*work, Vec::new());
        let blob = sealer.finish(&mut sealed);
        spool.write(&sealed).map(|()| (blob, spool))
    })
    .await?;
    Ok((blob, spool.finish().await?))
}
