//! The formats that are made of boxes: MP4 and QuickTime videos, and HEIC and AVIF pictures. They hold offsets, so nothing moves.

use std::ops::Range;

use super::{Scan, exif};

const XMP: &[u8] = b"\xbe\x7a\xcf\xcb\x97\xa9\x42\xe8\x9c\x71\x99\x94\x91\xe3\xaf\xac";

struct Part {
    name: [u8; 4],
    start: u64,
    body: Range<u64>,
}

/// Music and audiobooks keep their titles.
pub fn begins(start: &[u8; 12]) -> bool {
    matches!(&start[4..8], b"ftyp" | b"moov" | b"wide" | b"mdat")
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

fn find(scan: &mut Scan<'_>, mut within: Range<u64>, name: &[u8; 4]) -> Option<Range<u64>> {
    std::iter::from_fn(|| next(scan, &mut within))
        .find(|part| part.name == *name)
        .map(|part| part.body)
}

fn free(scan: &mut Scan<'_>, part: Part) {
    scan.blank(part.start + 4..part.start + 8, b"free");
    scan.blank(part.body, &[]);
}

pub fn file(scan: &mut Scan<'_>) -> Option<()> {
    let mut rest = 0..scan.size();
    loop {
        let part = next(scan, &mut rest)?;
        match &part.name {
            b"moov" => _ = movie(scan, part.body, 0),
            b"meta" => _ = items(scan, part.body.start + 4..part.body.end),
            b"uuid" if scan.has(part.body.start, XMP) => free(scan, part),
            // The last two are a phone's trailer, and the video of a picture that moves.
            b"udta" | b"sefd" | b"mpvd" => free(scan, part),
            _ => {}
        }
    }
}

fn movie(scan: &mut Scan<'_>, mut rest: Range<u64>, depth: u8) -> Option<()> {
    loop {
        let part = next(scan, &mut rest)?;
        match &part.name {
            b"trak" | b"mdia" if depth < 2 => _ = movie(scan, part.body, depth + 1),
            b"udta" | b"meta" => free(scan, part),
            b"mvhd" | b"tkhd" | b"mdhd" => {
                let dates = part.body.start + 4;
                let length = if scan.number(part.body.start, 1)? == 1 { 16 } else { 8 };
                scan.blank(dates..part.body.end.min(dates + length), &[]);
            }
            _ => {}
        }
    }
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
            _ => continue,
        };
        wanted.insert(scan.number(body.start + 4, id_bytes)?, with);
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
            if let Some(with) = &mut with {
                scan.blank(start..end, &std::mem::take(with));
            }
        }
    }
    Some(())
}
