//! Knows a camera's raw file, which cannot be cleaned. Makers keep changing the first bytes, so it goes by what is inside too.

use file_format::FileFormat;

use super::exif::Tiff;
use super::{Scan, WINDOW_BYTES};

/// Where the marks lie that `file_format` does not know, and that begin no TIFF.
const MARKS: [(u64, &[u8]); 14] = [
    (0, b"\0MRM"),                // Minolta
    (0, b"FOVb"),                 // Sigma
    (6, b"HEAPCCDR"),             // Canon, before CR2
    (0, b"FUJIFILM"),             // Fujifilm
    (4, b"CwaR"),                 // Phase One, little-endian
    (4, b"RawC"),                 // Phase One, big-endian
    (0, b"NOKIARAW"),             // Nokia
    (25, b"ARECOYK"),             // Kyocera
    (0, b"\x89LFP\r\n"),          // Lytro
    (0, b"ARRI\x12\x34\x56\x78"), // ARRI
    (4, b"RED1"),                 // RED
    (4, b"RED2"),                 // RED
    (0, b"MLVI\x34\0\0\0"),       // Magic Lantern
    (0, b"FFF\0"),                // FLIR
];

/// The size of the picture, the maker, the model, and the folders of further pictures, Exif and GPS.
const CAMERA_TAGS: [u64; 7] = [256, 257, 271, 272, 330, 0x8769, 0x8825];
/// The first folder of a real file has far fewer.
const MOST_ENTRIES: u64 = 1_000;
/// What an XMP file's first element may be.
const XMP_ROOTS: [&str; 2] = ["<x:xmpmeta", "<x:xapmeta"];
/// Capture One packs a raw file into a zip archive with both of these names.
const PACKAGE_NAMES: [&[u8]; 2] = [b"manifest.xml", b"CaptureOne"];
const TIFF_HEADERS: [&[u8; 4]; 2] = [b"II*\0", b"MM\0*"];
const XMP_POSITION: &[u8] = b"GPSLatitude";

pub fn is_raw(scan: &mut Scan<'_>) -> bool {
    let is_unknown =
        |start: &[u8]| FileFormat::from_bytes(start) == FileFormat::ArbitraryBinaryData;
    MARKS.iter().any(|(at, mark)| scan.has(*at, mark))
        || [true, false].into_iter().any(|order| has_camera_folder(scan, 0, order).is_some())
        || is_package(scan)
        || scan.from(0, scan.size().min(WINDOW_BYTES)).is_some_and(is_unknown)
            && holds_metadata(scan).is_some()
}

/// Whether a file that begins so is XMP alone, in which an editor keeps a raw photo's metadata beside it.
pub fn is_sidecar(start: &[u8]) -> bool {
    // This reads the markup in any of Unicode's encodings.
    let is_kept = |byte: &u8| !matches!(byte, 0 | 0xef | 0xbb | 0xbf | 0xfe | 0xff);
    let text = String::from_iter(start.iter().copied().filter(is_kept).map(char::from));
    let mut rest = text.trim_start();
    while let Some((_, after)) = [("<?", "?>"), ("<!--", "-->")]
        .into_iter()
        .find_map(|(opening, closing)| rest.strip_prefix(opening)?.split_once(closing))
    {
        rest = after.trim_start();
    }
    XMP_ROOTS.iter().any(|root| rest.starts_with(root))
        || rest.starts_with("<rdf:RDF") && rest.contains("http://ns.adobe.com/exif/")
}

/// A zip archive lists its files at its end.
fn is_package(scan: &mut Scan<'_>) -> bool {
    let length = scan.size().min(WINDOW_BYTES);
    let lists_them = |end: &[u8]| {
        PACKAGE_NAMES.iter().all(|name| end.windows(name.len()).any(|found| found == *name))
    };
    scan.has(0, b"PK\x03\x04") && scan.from(scan.size() - length, length).is_some_and(lists_them)
}

/// Whether a TIFF of a picture begins at `start`, whatever its first four bytes are.
fn has_camera_folder(scan: &mut Scan<'_>, start: u64, is_little_endian: bool) -> Option<()> {
    let (tiff, folder) = Tiff::ordered(scan, start, is_little_endian)?;
    let count = tiff.number(scan, folder, 2).filter(|count| (1..=MOST_ENTRIES).contains(count))?;
    let entries = tiff.entries(scan, folder);
    let is_sound = |&(_, entry): &(u64, u64)| {
        matches!(tiff.number(scan, entry + 2, 2), Some(1..=13))
            && tiff.number(scan, entry + 4, 4).is_some_and(|values| values <= scan.size())
    };
    // Makers put in a few entries that follow no rule.
    let sound = Vec::from_iter(entries.iter().copied().filter(is_sound).map(|(tag, _)| tag));
    (folder >= start + 8
        && 2 * sound.len() as u64 > count
        && CAMERA_TAGS.iter().any(|tag| sound.contains(tag)))
    .then_some(())
}

/// Whether Exif, or XMP with a position, lies anywhere in it.
fn holds_metadata(scan: &mut Scan<'_>) -> Option<()> {
    for at in (0..scan.size()).step_by(WINDOW_BYTES as usize) {
        let length = (WINDOW_BYTES + XMP_POSITION.len() as u64).min(scan.size() - at);
        let bytes = scan.from(at, length)?[..length as usize].to_vec();
        if bytes.windows(XMP_POSITION.len()).any(|found| found == XMP_POSITION) {
            return Some(());
        }
        for (start, header) in (at..).zip(bytes.array_windows()) {
            if TIFF_HEADERS.contains(&header)
                && has_camera_folder(scan, start, header[0] == b'I').is_some()
            {
                return Some(());
            }
        }
    }
    None
}
