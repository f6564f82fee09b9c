//! The formats that are made of boxes: MP4 and QuickTime videos, and HEIC and AVIF pictures. They hold offsets, so nothing moves.

use std::ops::Range;

use super::{Scan, exif, tracks};

struct Part {
    name: [u8; 4],
    start: u64,
    body: Range<u64>,
}

/// Music and audiobooks keep their titles.
pub fn begins(start: &[u8; 12]) -> bool {
    matches!(&start[4..8], b"ftyp" | b"moov" | b"wide" | b"mdat" | b"free" | b"skip")
        && !start[8..].starts_with(b"M4A")
        && !start[8..].starts_with(b"M4B")
        && start[0] < 8
}

/// Takes the next box off `rest`.
fn next(scan: &mut Scan<'_>, rest: &mut Range<u64>) -> Option<Part> {
    let (start, name) = (rest.start, scan.array(rest.start.checked_add(4)?)?);
    let (header, length) = match scan.number(start, 4)? {
        0 => (8, rest.end.saturating_sub(start)),
        1 => (16, scan.number(start + 8, 8)?),
        length => (8, length),
    };
    rest.start = start.saturating_add(length).min(rest.end);
    (start + header <= rest.start).then_some(Part { name, start, body: start + header..rest.start })
}

pub fn find(scan: &mut Scan<'_>, mut within: Range<u64>, name: &[u8; 4]) -> Option<Range<u64>> {
    std::iter::from_fn(|| next(scan, &mut within))
        .find(|part| part.name == *name)
        .map(|part| part.body)
}

fn free(scan: &mut Scan<'_>, part: Part) {
    scan.blank(part.start + 4..part.start + 8, b"free");
    scan.blank(part.body, &[]);
}

/// What the boxes of a file have said of its data.
#[derive(Default)]
struct Contents {
    /// Where each chunk of each track starts, and for those that stay, where it ends if that is known.
    chunks: Vec<(u64, Option<u64>)>,
    /// The tracks of chapter titles.
    chapters: Vec<u64>,
    has_movie: bool,
    has_items: bool,
    /// Its samples are listed piece by piece, and not in the movie's tables.
    is_fragmented: bool,
    loses_a_track: bool,
}

pub fn file(scan: &mut Scan<'_>) -> Option<()> {
    let (mut rest, mut contents) = (0..scan.size(), Contents::default());
    // All but the samples' boxes.
    let mut structure = Vec::new();
    while let Some(part) = next(scan, &mut rest) {
        let is_data = &part.name == b"mdat";
        structure.push(part.start..if is_data { part.body.start } else { part.body.end });
        match &part.name {
            b"ftyp" | b"styp" | b"sidx" | b"ssix" | b"mdat" | b"mfra" => {}
            b"moov" | b"moof" => movie(scan, part.body, 0, &mut contents)?,
            b"meta" if scan.has(part.body.start + 20, b"pict") => {
                contents.has_items = true;
                items(scan, part.body.start + 4..part.body.end)?
            }
            _ => free(scan, part),
        }
    }
    let Contents { mut chunks, has_movie, has_items, is_fragmented, loses_a_track, .. } = contents;
    chunks.sort_unstable();
    for (place, &(start, end)) in chunks.iter().enumerate() {
        let next_box = structure.get(structure.partition_point(|bytes| bytes.start <= start));
        let bounds = [chunks.get(place + 1).map(|next| next.0), next_box.map(|bytes| bytes.start)];
        let end = end.or(bounds.into_iter().flatten().min()).unwrap_or(scan.size());
        scan.need(start..end)?;
    }
    if has_items || is_fragmented {
        scan.blank(rest, &[]);
        return (!loses_a_track).then_some(());
    }
    scan.blank_unneeded(0..scan.size(), structure);
    has_movie.then_some(())
}

/// Only what playing needs stays.
fn movie(
    scan: &mut Scan<'_>,
    mut rest: Range<u64>,
    depth: u8,
    contents: &mut Contents,
) -> Option<()> {
    // QuickTime may end a list with four zeros.
    while rest.start + 8 <= rest.end {
        let part = next(scan, &mut rest)?;
        match &part.name {
            b"trak" if depth == 0 => {
                contents.chapters.extend(tracks::chapters(scan, part.body.clone()));
                let track = tracks::read(scan, part.body.clone(), &contents.chapters)?;
                let end = |(start, end)| (start, if track.stays { end } else { Some(start) });
                contents.chunks.extend(track.chunks.iter().copied().map(end));
                track.compressors.iter().for_each(|name| scan.blank(name.clone(), &[]));
                contents.has_movie |= track.stays;
                contents.loses_a_track |= !track.stays;
                match track.stays {
                    true => movie(scan, part.body, 1, contents)?,
                    false => free(scan, part),
                }
            }
            b"mdia" if depth == 1 => movie(scan, part.body, 2, contents)?,
            b"hdlr" => blank_handlers_name(scan, part.body),
            b"minf" => {
                if let Some(handler) = find(scan, part.body, b"hdlr") {
                    blank_handlers_name(scan, handler);
                }
            }
            b"mvhd" | b"tkhd" | b"mdhd" => {
                let dates = part.body.start + 4;
                let length = if scan.number(part.body.start, 1)? == 1 { 16 } else { 8 };
                scan.blank(dates..part.body.end.min(dates + length), &[]);
            }
            b"mvex" | b"mfhd" | b"traf" => contents.is_fragmented = true,
            b"iods" | b"pssh" | b"edts" | b"tref" | b"trgr" | b"tapt" | b"elng" => {}
            _ => free(scan, part),
        }
    }
    Some(())
}

/// Cameras put their make there.
fn blank_handlers_name(scan: &mut Scan<'_>, handler: Range<u64>) {
    const NAME_AT: u64 = 24;
    scan.blank(handler.start + NAME_AT..handler.end, &[]);
}

/// Where each description of a track's pictures names their compressor.
pub fn compressors(scan: &mut Scan<'_>, mut descriptions: Range<u64>) -> Vec<Range<u64>> {
    const NAME: Range<u64> = 42..74;
    std::iter::from_fn(|| next(scan, &mut descriptions))
        .map(|Part { body, .. }| body.start + NAME.start..body.end.min(body.start + NAME.end))
        .collect()
}

/// A picture's Exif and XMP are items, which one box names and another places.
fn items(scan: &mut Scan<'_>, meta: Range<u64>) -> Option<()> {
    let mut names = find(scan, meta.clone(), b"iinf")?;
    names.start += if scan.number(names.start, 1)? == 0 { 6 } else { 8 };
    let mut wanted = std::collections::BTreeMap::new();
    while let Some(Part { body, .. }) = next(scan, &mut names) {
        let id_bytes = if scan.number(body.start, 1)? == 3 { 4 } else { 2 };
        let with = match &scan.array(body.start + 6 + id_bytes)? {
            b"Exif" => [&[0; 4], exif::EMPTY].concat(),
            b"mime" => b"<x:xmpmeta xmlns:x='adobe:ns:meta/'/>".to_vec(),
            b"uri " => Vec::new(),
            b"jpeg" => return None,
            _ => continue,
        };
        wanted.insert(scan.number(body.start + 4, id_bytes)?, with);
    }

    let properties = find(scan, meta.clone(), b"iprp").and_then(|all| find(scan, all, b"ipco"));
    let mut properties = properties.unwrap_or_default();
    while let Some(Part { name, body, .. }) = next(scan, &mut properties) {
        // When it was made and changed, and its description.
        if matches!(&name, b"crtt" | b"mdft" | b"udes") {
            scan.blank(body, &[]);
        }
    }

    let inline = find(scan, meta.clone(), b"idat").unwrap_or_default().start;
    let mut places = find(scan, meta, b"iloc")?;
    let mut take = |scan: &mut Scan<'_>, length: u64| {
        places.start += length;
        (places.start <= places.end).then(|| scan.number(places.start - length, length))?
    };
    let (version, sizes) = (take(scan, 4)? >> 24, take(scan, 2)?);
    let [offset_bytes, length_bytes, base_bytes, index_bytes] =
        [12, 8, 4, 0].map(|bits| sizes >> bits & 15);
    let (id_bytes, has_method) = (if version == 2 { 4 } else { 2 }, u64::from(version > 0));
    for _ in 0..take(scan, id_bytes)? {
        let mut with = wanted.remove(&take(scan, id_bytes)?);
        let origin = if take(scan, 2 * has_method)? & 15 == 1 { inline } else { 0 };
        take(scan, 2)?;
        let base = origin.saturating_add(take(scan, base_bytes)?);
        let extents = take(scan, 2)?;
        for _ in 0..if length_bytes == 0 { extents.min(1) } else { extents } {
            take(scan, index_bytes * has_method)?;
            let start = base.saturating_add(take(scan, offset_bytes)?);
            let end = start.saturating_add(take(scan, length_bytes)?);
            match &mut with {
                Some(with) => scan.blank(start..end, &std::mem::take(with)),
                None => scan.need(start..end)?,
            }
        }
    }
    Some(())
}
