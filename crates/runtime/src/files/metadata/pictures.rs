//! JPEG, PNG, WebP and GIF. Their colour profile stays, and so does which way up they are.

use super::{Scan, exif};

/// What the segments of one JPEG picture say.
#[derive(Default)]
struct Jpeg {
    end: u64,
    /// Its height and width.
    size: Option<[u8; 4]>,
    /// It has an index of pictures, in a segment of its own or in its XMP.
    lists_others: bool,
}

/// Whatever follows the picture goes too: phones put a second picture or a video there, with metadata of its own.
/// Fails for Motion JPEG, which is one such picture after another.
pub fn jpeg(scan: &mut Scan<'_>) -> Option<()> {
    let first = jpeg_at(scan, 0)?;
    let edits = scan.edits.len();
    let is_video = !first.lists_others
        && next_frame(scan, &first).is_some_and(|second| {
            after_padding(scan, second.end) == scan.size() || next_frame(scan, &second).is_some()
        });
    scan.edits.truncate(edits);
    scan.replace(first.end..scan.size(), Vec::new());
    (!is_video).then_some(())
}

fn next_frame(scan: &mut Scan<'_>, last: &Jpeg) -> Option<Jpeg> {
    let start = after_padding(scan, last.end);
    scan.has(start, b"\xff\xd8\xff")
        .then(|| jpeg_at(scan, start))?
        .filter(|next| next.size == last.size)
}

fn after_padding(scan: &mut Scan<'_>, mut at: u64) -> u64 {
    let zeros = |window: &[u8]| window.iter().take_while(|&&byte| byte == 0).count() as u64;
    while let Some(count @ 1..) = scan.from(at, 1).map(zeros) {
        at += count;
    }
    at
}

fn jpeg_at(scan: &mut Scan<'_>, start: u64) -> Option<Jpeg> {
    const END: u8 = 0xd9;
    let (mut at, mut found) = (start + 2, Jpeg { end: scan.size(), ..Jpeg::default() });
    loop {
        // All of a picture that is cut short has been seen.
        let Some(window) = scan.from(at, 2) else { return (at <= scan.size()).then_some(found) };
        // Within the picture's data, ff is followed by 00 or a restart marker. A marker may be preceded by any number of ff.
        let is_marker =
            |pair: &[u8]| pair[0] == 0xff && !matches!(pair[1], 0 | 1 | 0xd0..=0xd8 | 0xff);
        let Some(skipped) = window.windows(2).position(is_marker) else {
            at += window.len() as u64 - 1;
            continue;
        };
        let marker = window[skipped + 1];
        at += skipped as u64;
        if marker == END {
            return Some(Jpeg { end: at + 2, ..found });
        }
        let (body, end) = (at + 4, at + 2 + scan.number(at + 2, 2)?);
        match marker {
            0xc0..=0xc2 => found.size = scan.array(body + 1),
            0xe1 => found.lists_others |= names_a_container(scan, body, end),
            0xe2 => found.lists_others |= scan.has(body, b"MPF\0"),
            _ => {}
        }
        let stays = match marker {
            0xe0 => scan.has(body, b"JFIF\0"),
            0xe2 => scan.has(body, b"ICC_PROFILE\0"),
            0xee => scan.has(body, b"Adobe"),
            _ => !matches!(marker, 0xe1..=0xef | 0xfe),
        };
        if !stays {
            let is_exif = marker == 0xe1 && scan.has(body, b"Exif\0\0");
            let kept = is_exif.then(|| exif::orientation_only(scan, body)).flatten();
            let segment = |kept: Vec<u8>| {
                [&[0xff, 0xe1, 0, kept.len() as u8 + 8], &b"Exif\0\0"[..], &kept].concat()
            };
            let kept = kept.map(segment);
            scan.replace(at..end, kept.unwrap_or_default());
        }
        at = end;
    }
}

/// Whether a segment has the namespace in which XMP lists the parts of a portrait or a motion photo.
fn names_a_container(scan: &mut Scan<'_>, body: u64, end: u64) -> bool {
    const NAMESPACE: &[u8] = b"ns.google.com/photos/";
    let length = end.saturating_sub(body);
    scan.from(body, length).is_some_and(|bytes| {
        bytes[..length as usize].windows(NAMESPACE.len()).any(|some| some == NAMESPACE)
    })
}

pub fn png(scan: &mut Scan<'_>) -> Option<()> {
    let mut at = 8;
    loop {
        let end = at + 12 + scan.number(at, 4)?;
        match &scan.array(at + 4)? {
            b"IHDR" | b"PLTE" | b"IDAT" | b"CgBI" | b"acTL" | b"fcTL" | b"fdAT" | b"tRNS"
            | b"bKGD" => {}
            b"cHRM" | b"gAMA" | b"iCCP" | b"sBIT" | b"sRGB" | b"cICP" | b"mDCV" | b"cLLI"
            | b"pHYs" => {}
            b"eXIf" => {
                let chunk = |kept: Vec<u8>| {
                    let (length, named) = (kept.len() as u32, [&b"eXIf"[..], &kept].concat());
                    [&length.to_be_bytes()[..], &named, &crc32fast::hash(&named).to_be_bytes()]
                        .concat()
                };
                let kept = exif::orientation_only(scan, at + 8).map(chunk);
                scan.replace(at..end, kept.unwrap_or_default());
            }
            b"IEND" => {
                scan.replace(end..scan.size(), Vec::new());
                return Some(());
            }
            // A capital says that the picture cannot be shown without it.
            [b'a'..=b'z', ..] => scan.replace(at..end, Vec::new()),
            _ => return None,
        }
        at = end;
    }
}

pub fn webp(scan: &mut Scan<'_>) -> Option<()> {
    const HAS_XMP: u8 = 0x04;
    let (mut at, end) = (12, 8 + u64::from(u32::from_le_bytes(scan.array(4)?)));
    scan.replace(end..scan.size(), Vec::new());
    while at < end {
        let length = u64::from(u32::from_le_bytes(scan.array(at + 4)?));
        let body = at + 8..at + 8 + length;
        match &scan.array(at)? {
            b"VP8X" => {
                let [flags] = scan.array(body.start)?;
                scan.blank(body.start..body.start + 1, &[flags & !HAS_XMP]);
            }
            b"EXIF" => {
                let kept = exif::orientation_only(scan, body.start);
                scan.blank(body.clone(), kept.as_deref().unwrap_or(exif::EMPTY));
            }
            b"VP8 " | b"VP8L" | b"ALPH" | b"ANIM" | b"ANMF" | b"ICCP" => scan.need(body.clone())?,
            _ => {
                scan.blank(at..at + 4, b"JUNK");
                scan.blank(body.clone(), &[]);
            }
        }
        at = body.end + length % 2;
    }
    scan.needed.first().map(drop)
}

pub fn gif(scan: &mut Scan<'_>) -> Option<()> {
    let palette_bytes = |flags: u64| (flags >> 7) * (6 << (flags & 7));
    let mut at = 13 + palette_bytes(scan.number(10, 1)?);
    // Looping and the colour profile.
    const APPLICATIONS: [&[u8]; 3] = [b"NETSCAPE", b"ANIMEXTS", b"ICCRGBG1"];
    while at != scan.size() && !scan.has(at, b";") {
        let (mut end, goes) = match scan.array(at)? {
            [b',', _] => (at + 11 + palette_bytes(scan.number(at + 9, 1)?), false),
            [b'!', 0xff] => (at + 2, !APPLICATIONS.iter().any(|name| scan.has(at + 3, name))),
            [b'!', kind] => (at + 2, !matches!(kind, 0x01 | 0xf9)),
            _ => return None,
        };
        while let length @ 1.. = scan.number(end, 1)? {
            end += 1 + length;
        }
        if goes {
            scan.replace(at..end + 1, Vec::new());
        }
        at = end + 1;
    }
    scan.replace(at + 1..scan.size(), Vec::new());
    Some(())
}
