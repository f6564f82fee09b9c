//! The tracks of an MP4 or QuickTime video. Pictures and sound stay. The others hold the camera's place, motion or clock.

use std::ops::Range;

use super::Scan;
use super::boxes::{compressors, find};

/// The codings whose frames have no room for Exif. Those of Motion JPEG and of raw files do.
const CODINGS: [&[u8]; 15] = [
    b"avc", b"hvc", b"hev", b"dvh", b"dva", b"vvc", b"vvi", b"av01", b"vp0", b"mp4v", b"s263",
    b"h263", b"apc", b"ap4", b"AVd",
];

pub struct Track {
    pub stays: bool,
    /// Where each run of samples starts, and where it ends if the tables say.
    pub chunks: Vec<(u64, Option<u64>)>,
    /// Where it names its compressors, which can give away the camera.
    pub compressors: Vec<Range<u64>>,
}

/// The number of the track that has this one's chapter titles.
pub fn chapters(scan: &mut Scan<'_>, track: Range<u64>) -> Option<u64> {
    let references = find(scan, track, b"tref")?;
    let numbers = find(scan, references, b"chap")?;
    scan.number(numbers.start, 4)
}

/// Fails for subtitles, which are part of the video, but are where drones write their place.
pub fn read(scan: &mut Scan<'_>, track: Range<u64>, chapters: &[u64]) -> Option<Track> {
    let media = find(scan, track.clone(), b"mdia")?;
    let handler = find(scan, media.clone(), b"hdlr")?;
    let kind = scan.array(handler.start + 8)?;
    let information = find(scan, media, b"minf")?;
    let tables = find(scan, information, b"stbl")?;
    let chunks = chunks(scan, tables.clone(), &kind == b"soun")?;
    match &kind {
        b"vide" | b"auxv" | b"pict" => {
            let descriptions = find(scan, tables, b"stsd")?;
            CODINGS.iter().find(|coding| scan.has(descriptions.start + 12, coding))?;
            let is_bare = chunks.first().is_none_or(|&(start, _)| is_bare_frame(scan, start));
            let compressors = compressors(scan, descriptions.start + 8..descriptions.end);
            is_bare.then_some(Track { stays: true, chunks, compressors })
        }
        b"text" => {
            let header = find(scan, track, b"tkhd")?.start;
            let dates = if scan.number(header, 1)? == 1 { 16 } else { 8 };
            chapters.contains(&scan.number(header + 4 + dates, 4)?).then_some(Track {
                stays: true,
                chunks,
                compressors: Vec::new(),
            })
        }
        b"sbtl" | b"subt" | b"subp" | b"clcp" => None,
        _ => Some(Track { stays: &kind == b"soun", chunks, compressors: Vec::new() }),
    }
}

/// Whether it is neither a JPEG nor a PNG, and lacks the date and place that camcorders put before each picture.
pub fn is_bare_frame(scan: &mut Scan<'_>, start: u64) -> bool {
    const HEADER_BYTES: u64 = 4096;
    let length = HEADER_BYTES.min(scan.size().saturating_sub(start));
    scan.from(start, length).is_some_and(|frame| {
        !frame.starts_with(b"\xff\xd8\xff")
            && !frame.starts_with(b"\x89PNG")
            && !frame[..length as usize].windows(6).any(|found| found == b"\x9a\x66MDPM")
    })
}

/// The rows of a table that begins with its count at `at`.
fn column(scan: &mut Scan<'_>, at: u64, row_bytes: u64, cell: Range<u64>) -> Option<Vec<u64>> {
    let rows = 0..scan.number(at, 4)?;
    rows.map(|row| scan.number(at + 4 + row * row_bytes + cell.start, cell.end - cell.start))
        .collect()
}

fn chunks(
    scan: &mut Scan<'_>,
    tables: Range<u64>,
    is_sound: bool,
) -> Option<Vec<(u64, Option<u64>)>> {
    let (offsets, bytes) = [(b"stco", 4), (b"co64", 8)]
        .into_iter()
        .find_map(|(name, bytes)| Some((find(scan, tables.clone(), name)?, bytes)))?;
    let starts = column(scan, offsets.start + 4, bytes, 0..bytes)?;
    let sizes = find(scan, tables.clone(), b"stsz")?.start;
    let common_size = scan.number(sizes + 4, 4)?;
    // QuickTime gives uncompressed sound a size of 1, whatever it takes.
    if is_sound && common_size == 1 {
        return Some(starts.into_iter().map(|start| (start, None)).collect());
    }
    let sizes = if common_size == 0 { column(scan, sizes + 8, 4, 0..4)? } else { Vec::new() };
    let runs = find(scan, tables, b"stsc")?.start + 4;
    let runs = column(scan, runs, 12, 0..4)?.into_iter().zip(column(scan, runs, 12, 4..8)?);
    let (mut runs, mut sizes, mut samples) = (runs.peekable(), sizes.into_iter(), 0);
    let chunks = (1..).zip(starts).map(|(number, start)| {
        while let Some((_, count)) = runs.next_if(|&(first, _)| first <= number) {
            samples = count;
        }
        let length = sizes.by_ref().take(samples as usize).sum::<u64>() + common_size * samples;
        (start, Some(start.saturating_add(length)))
    });
    let chunks = chunks.collect();
    sizes.next().is_none().then_some(chunks)
}
