//! Matroska and WebM videos. They hold offsets, so what goes becomes padding.

use super::Scan;
use super::tracks::is_bare_frame;

pub const MAGIC: &[u8] = b"\x1a\x45\xdf\xa3";

const SEGMENT: u64 = 0x1853_8067;
const INFO: u64 = 0x1549_a966;
const TRACKS: u64 = 0x1654_ae6b;
const TRACK: u64 = 0xae;
const TRACK_NAME: u64 = 0x536e;
const CODER_NAME: u64 = 0x25_8688;
const CODING: u64 = 0x86;
const CLUSTER: u64 = 0x1f43_b675;
const TAGS: u64 = 0x1254_c367;
const ATTACHMENTS: u64 = 0x1941_a469;
const DATE: u64 = 0x4461;
const TITLE: u64 = 0x7ba9;
const CHECKSUM: u64 = 0xbf;
const PADDING: u8 = 0xec;
/// Sound, and the codings whose frames have no room for Exif.
const CODINGS: [&[u8]; 6] = [b"A_", b"V_VP", b"V_AV1", b"V_MPEG", b"V_THEORA", b"V_FFV1"];

/// A number whose first byte says how long it is, with that mark still in it, and its length.
fn marked(scan: &mut Scan<'_>, at: u64) -> Option<(u64, u64)> {
    let [first @ 1..=255] = scan.array(at)? else { return None };
    let length = u64::from(first.leading_zeros()) + 1;
    Some((scan.number(at, length)?, length))
}

/// It steps into the elements that hold others, since a recorder may not have known their lengths.
pub fn file(scan: &mut Scan<'_>) -> Option<()> {
    let (mut at, mut has_frames, mut is_video) = (0, false, false);
    while at < scan.size() {
        let (id, id_bytes) = marked(scan, at)?;
        let (length, length_bytes) = marked(scan, at + id_bytes)?;
        let (body, unknown) = (at + id_bytes + length_bytes, (1 << (7 * length_bytes)) - 1);
        let length = Some(length & unknown).filter(|&length| length != unknown);
        if id == CLUSTER && !std::mem::replace(&mut has_frames, true) {
            is_bare_frame(scan, body).then_some(())?;
        }
        if matches!((id, length), (SEGMENT | INFO | TRACKS | TRACK, _) | (CLUSTER, None)) {
            at = body;
            continue;
        }
        let end = Some(body + length?).filter(|&end| end <= scan.size())?;
        if id == CODING {
            CODINGS.iter().find(|coding| scan.has(body, coding))?;
            is_video |= scan.has(body, b"V_");
        } else if id == ATTACHMENTS && is_video {
            return None;
        } else if [TAGS, DATE, TITLE, TRACK_NAME, CODER_NAME, CHECKSUM, PADDING.into()]
            .contains(&id)
        {
            let length_bytes = (end - at - 1).min(8);
            let length = (end - at - 1 - length_bytes) | 1 << (7 * length_bytes);
            let length = &length.to_be_bytes()[8 - length_bytes as usize..];
            scan.blank(at..end, &[&[PADDING], length].concat());
        }
        at = end;
    }
    // Music keeps its titles.
    scan.edits.retain(|_| is_video);
    Some(())
}
