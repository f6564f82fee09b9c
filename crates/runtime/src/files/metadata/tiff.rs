//! TIFF pictures. It holds offsets, so nothing moves: all that showing the pages does not need becomes zeros.

use std::collections::{BTreeMap, BTreeSet};

use super::Scan;
use super::exif::{ENTRY_BYTES, Tiff};

const COMPRESSION: u64 = 259;
const PHOTOMETRIC: u64 = 262;
const STRIPS: PixelTags = PixelTags { starts: 273, lengths: 279 };
const TILES: PixelTags = PixelTags { starts: 324, lengths: 325 };

struct PixelTags {
    starts: u64,
    lengths: u64,
}

/// Whether an entry stays. Any other may be metadata or part of the picture, as those of raw files, layers and maps are.
fn stays(tag: u64) -> Option<bool> {
    match tag {
        // Names, descriptions, the device, the date and the artist.
        269..=272 | 285 | 305 | 306 | 315 | 316 | 0x8298 | 0xa430..=0xa435 => Some(false),
        // XMP, ratings, IPTC, Photoshop's notes, Exif, GPS, Windows' texts and printing hints.
        700 | 0x4746 | 0x4749 | 0x83bb | 0x8649 | 0x8769 | 0x8825 | 0x9c9b..=0x9c9f | 0xc4a5 => {
            Some(false)
        }
        // Exif's own entries, which some programs put here.
        0x829a | 0x829d | 0x8822..=0x8835 | 0x9000..=0x9214 | 0x9286 | 0x9290..=0x9292 => {
            Some(false)
        }
        // The layout and the colours.
        254..=266 | 273..=284 | 286 | 287 | 290..=301 | 317..=325 | 332..=342 | 347 => Some(true),
        529..=532 | 0x8773 => Some(true),
        _ => None,
    }
}

pub fn file(scan: &mut Scan<'_>) -> Option<()> {
    let (tiff, mut folder) = Tiff::at(scan, 0)?;
    let (mut seen, mut folders) = (BTreeSet::new(), Vec::new());
    scan.need(0..8)?;
    while folder != 0 {
        seen.insert(folder).then_some(())?;
        let entries = tiff.entries(scan, folder);
        let link = folder + 2 + entries.len() as u64 * ENTRY_BYTES;
        let mut kept = BTreeMap::new();
        for (tag, entry) in entries {
            kept.extend(stays(tag)?.then_some((tag, entry)));
        }
        need_pixels(scan, tiff, &kept)?;
        let count = kept.len() as u16;
        let count = if tiff.is_little_endian { count.to_le_bytes() } else { count.to_be_bytes() };
        let mut rewritten = count.to_vec();
        for &entry in kept.values() {
            rewritten.extend(scan.array::<{ ENTRY_BYTES as usize }>(entry)?);
            let value = tiff.value(scan, entry)?;
            if value.start != entry + 8 {
                scan.need(value)?;
            }
        }
        rewritten.extend(scan.array::<4>(link)?);
        scan.blank(folder..link + 4, &rewritten);
        folders.push(folder..link + 4);
        folder = tiff.number(scan, link, 4)?;
    }
    folders.first()?;
    scan.blank_unneeded(0..scan.size(), folders);
    Some(())
}

/// Fails for a camera's raw data, which cannot be developed without the maker's notes, and they have its serial number.
fn need_pixels(scan: &mut Scan<'_>, tiff: Tiff, entries: &BTreeMap<u64, u64>) -> Option<()> {
    let mut numbers = |tag| tiff.numbers(scan, *entries.get(&tag)?);
    let is_plain = matches!(numbers(PHOTOMETRIC)?[..], [0..=10])
        && numbers(COMPRESSION).is_none_or(|kind| kind != [6]);
    let (starts, lengths) =
        [STRIPS, TILES].iter().find_map(|tags| numbers(tags.starts).zip(numbers(tags.lengths)))?;
    (is_plain && starts.len() == lengths.len()).then_some(())?;
    for (start, length) in starts.into_iter().zip(lengths) {
        (!scan.has(start, b"\xff\xd8\xff\xe1")).then_some(())?;
        scan.need(start..start + length)?;
    }
    Some(())
}
