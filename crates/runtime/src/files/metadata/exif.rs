//! The folders of entries that Exif and TIFF are made of.

use std::ops::Range;

use super::Scan;

const ORIENTATION: u64 = 0x0112;
pub const ENTRY_BYTES: u64 = 12;

#[derive(Clone, Copy)]
pub struct Tiff {
    start: u64,
    pub is_little_endian: bool,
}

impl Tiff {
    /// With the place of its first folder.
    pub fn at(scan: &mut Scan<'_>, start: u64) -> Option<(Self, u64)> {
        let is_little_endian = scan.has(start, b"II");
        Self::ordered(scan, start, is_little_endian)
    }

    /// The same, whatever its first bytes say.
    pub fn ordered(scan: &mut Scan<'_>, start: u64, is_little_endian: bool) -> Option<(Self, u64)> {
        let tiff = Self { start, is_little_endian };
        Some((tiff, start + tiff.number(scan, start + 4, 4)?))
    }

    pub fn number(self, scan: &mut Scan<'_>, at: u64, length: u64) -> Option<u64> {
        let number = scan.number(at, length)?;
        Some(if self.is_little_endian { number.swap_bytes() >> (64 - 8 * length) } else { number })
    }

    /// The tag and the place of each entry.
    pub fn entries(self, scan: &mut Scan<'_>, folder: u64) -> Vec<(u64, u64)> {
        let places =
            (0..self.number(scan, folder, 2).unwrap_or(0)).map(|n| folder + 2 + n * ENTRY_BYTES);
        places.map_while(|entry| Some((self.number(scan, entry, 2)?, entry))).collect()
    }

    /// The value of an entry of 16-bit or 32-bit numbers.
    pub fn numbers(self, scan: &mut Scan<'_>, entry: u64) -> Option<Vec<u64>> {
        let each = if self.number(scan, entry + 2, 2)? == 3 { 2 } else { 4 };
        self.value(scan, entry)?
            .step_by(each as usize)
            .map(|at| self.number(scan, at, each))
            .collect()
    }

    pub fn value(self, scan: &mut Scan<'_>, entry: u64) -> Option<Range<u64>> {
        let each = match self.number(scan, entry + 2, 2)? {
            3 | 8 => 2,
            4 | 9 | 11 | 13 => 4,
            5 | 10 | 12 => 8,
            _ => 1,
        };
        let length = each * self.number(scan, entry + 4, 4)?;
        let start =
            if length <= 4 { entry + 8 } else { self.start + self.number(scan, entry + 8, 4)? };
        Some(start..start + length)
    }
}

/// Exif that says nothing but which way up the picture is, as that at `start` does.
pub fn orientation_only(scan: &mut Scan<'_>, start: u64) -> Option<Vec<u8>> {
    let start = if scan.has(start, b"Exif\0\0") { start + 6 } else { start };
    let (tiff, folder) = Tiff::at(scan, start)?;
    let (_, entry) = tiff.entries(scan, folder).into_iter().find(|(tag, _)| *tag == ORIENTATION)?;
    let way =
        u8::try_from(tiff.number(scan, entry + 8, 2)?).ok().filter(|way| (2..=8).contains(way))?;
    Some([b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0", &[way][..], &[0; 6]].concat())
}

/// Exif that says nothing.
pub const EMPTY: &[u8] = b"MM\0*\0\0\0\x08\0\0\0\0\0\0";
