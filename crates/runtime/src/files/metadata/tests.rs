//! Each file here has `SECRET` wherever a camera would put the place or the device.

use std::io::Cursor;

use image::metadata::Orientation;
use image::{DynamicImage, ImageDecoder, ImageFormat, ImageReader, RgbImage};
use rand::{Rng, SeedableRng};

use super::*;
use crate::files::NewFile;

const SECRET: &[u8] = b"SECRET 51.5N 0.1W";

fn cleaned(bytes: &[u8]) -> Result<Vec<u8>> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    Ok(Cleaned::new(NewFile::open(&file)?.contents)?.collect::<Result<Vec<_>>>()?.concat())
}

fn is_refused(bytes: &[u8]) -> bool {
    matches!(cleaned(bytes), Err(Error::Files(FileError::Tangled)))
}

fn secrets(bytes: &[u8]) -> usize {
    bytes.windows(SECRET.len()).filter(|found| *found == SECRET).count()
}

/// Noise, so that the picture's data holds everything that looks like a marker, and spans several windows.
fn encoded(format: ImageFormat) -> Vec<u8> {
    let (mut rng, mut bytes) = (rand::rngs::StdRng::seed_from_u64(1), Cursor::new(Vec::new()));
    RgbImage::from_fn(900, 700, |_, _| image::Rgb(rng.random()))
        .write_to(&mut bytes, format)
        .unwrap();
    bytes.into_inner()
}

fn decoded(bytes: &[u8]) -> (Orientation, DynamicImage) {
    let reader = ImageReader::new(Cursor::new(bytes)).with_guessed_format().unwrap();
    let mut decoder = reader.into_decoder().unwrap();
    (decoder.orientation().unwrap(), DynamicImage::from_decoder(decoder).unwrap())
}

fn entry(tag: u16, kind: u16, count: u32, value: u32) -> Vec<u8> {
    [&tag.to_le_bytes()[..], &kind.to_le_bytes(), &count.to_le_bytes(), &value.to_le_bytes()]
        .concat()
}

/// A page for each of `entries`, which also has that entry. The pixels are at 8, and a secret is at 14.
fn tiff(entries: &[Vec<u8>]) -> Vec<u8> {
    let mut file = [b"II*\0\x20\0\0\0frames", SECRET, &[0]].concat();
    for (page, extra) in entries.iter().enumerate() {
        let next = if page + 1 < entries.len() { file.len() as u32 + 54 } else { 0 };
        let pixels = [entry(262, 3, 1, 1), entry(273, 4, 1, 8), entry(279, 4, 1, 6)].concat();
        file.extend([&[4, 0], &pixels[..], extra, &next.to_le_bytes()].concat());
    }
    file
}

/// Little-endian, turned a quarter, and with a folder of GPS data.
fn exif() -> Vec<u8> {
    let first = [&[2, 0][..], &entry(0x112, 3, 1, 6), &entry(0x8825, 4, 1, 38), &[0; 4]].concat();
    let gps = [&[1, 0][..], &entry(0x1c, 7, SECRET.len() as u32, 56), &[0; 4]].concat();
    [b"II*\0\x08\0\0\0", &first[..], &gps, SECRET].concat()
}

fn jpeg() -> Vec<u8> {
    let segment = |marker: u8, body: &[u8]| {
        [&[0xff, marker][..], &(body.len() as u16 + 2).to_be_bytes(), body].concat()
    };
    let plain = encoded(ImageFormat::Jpeg);
    let before = [
        segment(0xe1, &[b"Exif\0\0", &exif()[..]].concat()),
        segment(0xe1, &[b"http://ns.adobe.com/xap/1.0/\0", SECRET].concat()),
        segment(0xe2, b"ICC_PROFILE\0\x01\x01colours"),
        segment(0xed, SECRET),
    ];
    let data = &plain[2..plain.len() - 2];
    [&plain[..2], &before.concat(), data, &segment(0xfe, SECRET), &[0xff, 0xd9], SECRET].concat()
}

fn png() -> Vec<u8> {
    let chunk = |name: &[u8], body: &[u8]| {
        let named = [name, body].concat();
        [&(body.len() as u32).to_be_bytes()[..], &named, &crc32fast::hash(&named).to_be_bytes()]
            .concat()
    };
    let plain = encoded(ImageFormat::Png);
    let (data, end) = plain[33..].split_at(plain.len() - 45);
    let text = chunk(b"tEXt", &[b"Place\0", SECRET].concat());
    [&plain[..33], &chunk(b"eXIf", &exif()), data, &text, &chunk(b"prVt", SECRET), end, SECRET]
        .concat()
}

fn webp() -> Vec<u8> {
    let chunk = |name: &[u8], body: &[u8]| {
        [name, &(body.len() as u32).to_le_bytes(), body, &[0][..body.len() % 2]].concat()
    };
    let header = chunk(b"VP8X", &[0x0c, 0, 0, 0, 0x83, 3, 0, 0xbb, 2, 0]);
    let rest = [
        &encoded(ImageFormat::WebP)[12..],
        &chunk(b"EXIF", &exif()),
        &chunk(b"XMP ", SECRET),
        &chunk(b"XMP\0", SECRET),
    ];
    chunk(b"RIFF", &[b"WEBP", &header[..], &rest.concat()].concat())
}

fn gif() -> Vec<u8> {
    let mut plain = Cursor::new(Vec::new());
    RgbImage::new(9, 7).write_to(&mut plain, ImageFormat::Gif).unwrap();
    let (plain, block) = (plain.into_inner(), [&[SECRET.len() as u8], SECRET, &[0]].concat());
    [
        &plain[..plain.len() - 1],
        b"!\xfe",
        &block,
        b"!\xff\x0bXMP DataXMP",
        &block,
        b"!\xff\x0bMGKIPTC0000",
        &block,
        b";",
        SECRET,
    ]
    .concat()
}

fn boxed(name: &[u8], parts: &[&[u8]]) -> Vec<u8> {
    [&(parts.concat().len() as u32 + 8).to_be_bytes()[..], name, &parts.concat()].concat()
}

/// It has one sample.
fn track(kind: &[u8], coding: &[u8], start: u8, length: u8) -> Vec<u8> {
    let table = |name: &[u8], numbers: &[u8]| {
        boxed(name, &[&[0; 4], &Vec::from_iter(numbers.iter().flat_map(|&n| [0, 0, 0, n]))])
    };
    let tables = [
        boxed(b"stsd", &[&[0, 0, 0, 0, 0, 0, 0, 1], &boxed(coding, &[&[0; 43], SECRET, &[0; 18]])]),
        table(b"stsc", &[1, 1, 1, 1]),
        table(b"stsz", &[0, 1, length]),
        table(b"stco", &[1, start]),
    ];
    let information = boxed(b"minf", &[&boxed(b"stbl", &[&tables.concat()])]);
    let media =
        boxed(b"mdia", &[&boxed(b"hdlr", &[&[0; 8], kind, &[0; 12], SECRET]), &information]);
    boxed(b"trak", &[&boxed(b"tkhd", &[b"\0\0\0\0DATEDATE"]), &boxed(b"meta", &[SECRET]), &media])
}

/// Its data begins at 20, with the frames and then a secret.
fn video_with(brand: &[u8], coding: &[u8], more: &[u8]) -> Vec<u8> {
    let place = boxed(b"udta", &[&boxed(b"\xa9xyz", &[SECRET])]);
    let movie = boxed(b"moov", &[&track(b"vide", coding, 20, 6), &place, more]);
    [boxed(b"ftyp", &[brand]), boxed(b"mdat", &[b"frames", SECRET]), movie].concat()
}

fn video(brand: &[u8]) -> Vec<u8> {
    video_with(brand, b"avc1", &[])
}

/// As a browser records it, with no length for the whole.
fn webm(coding: &[u8]) -> Vec<u8> {
    let element = |id: &[u8], body: &[u8]| [id, &[0x80 | body.len() as u8], body].concat();
    let track = [element(b"\x53\x6e", SECRET), element(b"\x86", coding)].concat();
    [
        element(matroska::MAGIC, &element(b"\x42\x82", b"webm")),
        b"\x18\x53\x80\x67\xff".to_vec(),
        element(b"\x15\x49\xa9\x66", &element(b"\x44\x61", b"DATEDATE")),
        element(b"\x16\x54\xae\x6b", &element(b"\xae", &track)),
        element(b"\x1f\x43\xb6\x75", &element(b"\xa3", b"frames")),
        element(b"\x12\x54\xc3\x67", SECRET),
    ]
    .concat()
}

/// Its data begins at 20, with the picture and then the Exif.
fn heic() -> Vec<u8> {
    let name = |id, kind: &[u8]| boxed(b"infe", &[&[2, 0, 0, 0, 0, id, 0, 0], kind, &[0]]);
    let names = boxed(b"iinf", &[&[0, 0, 0, 0, 0, 2], &name(1, b"hvc1"), &name(2, b"Exif")]);
    let place = |id, start, length| [0, id, 0, 0, 0, 0, 0, 1, 0, 0, 0, start, 0, 0, 0, length];
    let (first, second) = (place(1, 20, 6), place(2, 26, exif().len() as u8));
    let places = boxed(b"iloc", &[&[1, 0, 0, 0, 0x44, 0, 0, 2], &first, &second]);
    let meta = boxed(b"meta", &[&[0; 4], &boxed(b"hdlr", &[&[0; 8], b"pict"]), &names, &places]);
    [boxed(b"ftyp", &[b"heic"]), boxed(b"mdat", &[b"frames", &exif()]), meta].concat()
}

#[test]
fn a_picture_loses_its_metadata_and_keeps_its_pixels_and_which_way_is_up() {
    for (file, count) in [(jpeg(), 5), (png(), 4), (webp(), 3)] {
        let clean = cleaned(&file).unwrap();
        assert_eq!((secrets(&file), secrets(&clean)), (count, 0));
        assert_eq!(decoded(&clean).0, Orientation::Rotate90);
        assert!(decoded(&clean) == decoded(&file) && cleaned(&clean).unwrap() == clean);
    }
    let clean = cleaned(&gif()).unwrap();
    assert!(secrets(&clean) == 0 && decoded(&clean) == decoded(&gif()));
    assert!(cleaned(&jpeg()).unwrap().windows(7).any(|found| found == b"colours"));
}

#[test]
fn a_format_with_offsets_loses_its_metadata_and_nothing_in_it_moves() {
    for file in [video(b"qt  "), heic(), tiff(&[entry(0x8825, 4, 1, 14)]), webm(b"V_VP9")] {
        let clean = cleaned(&file).unwrap();
        let place = |bytes: &[u8], of: &[u8]| bytes.windows(of.len()).position(|found| found == of);
        assert!(secrets(&file) > 0 && secrets(&clean) == 0 && place(&clean, b"DATE").is_none());
        assert_eq!((clean.len(), place(&clean, b"frames")), (file.len(), place(&file, b"frames")));
    }
}

#[test]
fn any_other_file_is_left_exactly_as_it_is() {
    let plain = [ImageFormat::Jpeg, ImageFormat::Png, ImageFormat::WebP].map(encoded);
    let others = [
        vec![],
        SECRET.repeat(200_000),
        b"the wide world".to_vec(),
        b"AMV contest, the rules\n".to_vec(),
        b"MOVING DAY\r\n\tPack the caf\xc3\xa9".to_vec(),
        b"GIF89a is from 1989".to_vec(),
        b"BMW drivers, please move your cars".to_vec(),
        video(b"M4A "),
        b"\x30\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c sound".to_vec(),
        [&webm(b"A_OPUS")[..], b"\x19\x41\xa4\x69\x85cover"].concat(),
    ];
    for file in plain.into_iter().chain(others) {
        assert!(cleaned(&file).unwrap() == file);
    }
}

#[test]
fn a_damaged_file_never_grows_or_panics() {
    let mut rng = rand::rngs::StdRng::seed_from_u64(2);
    for file in [
        jpeg(),
        png(),
        webp(),
        gif(),
        video(b"isom"),
        heic(),
        exif(),
        webm(b"V_VP9"),
        tiff(&[entry(0x8825, 4, 1, 14)]),
    ] {
        for longest in [300, 600].repeat(1_500) {
            let mut damaged = file[..rng.random_range(1..=file.len().min(longest))].to_vec();
            for _ in 0..3 {
                let at = rng.random_range(0..damaged.len());
                damaged[at] = [0, 1, 0xff, rng.random()][rng.random_range(0..4)];
            }
            assert!(is_refused(&damaged) || cleaned(&damaged).unwrap().len() <= damaged.len());
        }
    }
    assert_eq!(secrets(&cleaned(&jpeg()[..jpeg().len() / 2]).unwrap()), 0);
    let comments = [&[0xff, 0xd8][..], &[0xff, 0xfe, 0, 2].repeat(MAX_METADATA_EDITS + 1)].concat();
    assert!(is_refused(&comments));
}

fn assert_cleaned(file: &[u8]) {
    let clean = cleaned(file).unwrap();
    assert!(secrets(&clean) == 0 && clean.windows(6).any(|found| found == b"frames"));
    assert!(cleaned(&clean).unwrap() == clean);
}

#[test]
fn a_tiff_whose_gps_pointer_leads_into_its_pixels_keeps_them() {
    assert_cleaned(&tiff(&[entry(0x8825, 13, 1, 8)]));
}

#[test]
fn a_picture_that_ends_with_its_data_is_cleaned() {
    let file = [heic(), boxed(b"mdat", &[b"more frames"])].concat();
    assert_cleaned(&file);
    assert!(cleaned(&file).unwrap().ends_with(b"more frames"));
}

#[test]
fn every_page_of_a_tiff_is_cleaned() {
    assert_cleaned(&tiff(&[entry(296, 3, 1, 2), entry(700, 1, SECRET.len() as u32, 14)]));
}

#[test]
fn a_video_loses_its_gps_track_and_its_makers_boxes() {
    let gps = track(b"meta", b"gpmd", 26, SECRET.len() as u8);
    for more in [gps, boxed(b"uuid", &[&[7; 16], &boxed(b"CNTH", &[SECRET])])] {
        assert_cleaned(&video_with(b"isom", b"avc1", &more));
    }
}

#[test]
fn a_picture_or_video_that_is_not_understood_is_refused() {
    let starts: [&[u8]; 6] = [
        b"OggS\0\x02 \x01vorbis OggS\0\x02 \x80theora",
        b"FUJIFILMCCD-RAW 0201FF383501X-T4\0\0",
        b"II+\0\x08\0\0\0",
        b"RIFF\0\0\0\0AVI LIST",
        b"\0\0\0\x0cJXL \r\n\x87\n",
        b"8BPS\0\x01",
    ];
    let others = [
        video_with(b"crx ", b"CRAW", &[]),
        video_with(b"qt  ", b"jpeg", &[]),
        video_with(b"isom", b"avc1", &track(b"sbtl", b"tx3g", 26, SECRET.len() as u8)),
        webm(b"V_MJPEG"),
        tiff(&[entry(0xc612, 1, 4, 1)]),
        png()[..100].to_vec(),
    ];
    for file in starts.map(|start| [start, SECRET].concat()).into_iter().chain(others) {
        assert!(is_refused(&file), "{}", file[..20].escape_ascii());
    }
}

#[test]
fn a_raw_photo_is_refused_whatever_its_first_bytes() {
    let big_endian = b"\0\0\0\x08\0\x01\x88\x25\0\x04\0\0\0\x01\0\0\0\x1a\0\0\0\0";
    let mut all = vec![[&b"MMOR"[..], big_endian, SECRET].concat()];
    for first in [b"IIU\0", b"IIRO", b"IIRS", b"IICR", b"II\xbc\x01", b"\x01\x02\x03\x04"] {
        all.push([first, &exif()[4..]].concat());
    }
    // Formats of their own, some with a preview or Exif far inside.
    let filler = [1, 2, 3].repeat(50_000);
    all.push([b"II\x1a\0\0\0HEAPCCDR", SECRET].concat());
    all.push([b"\0\0\x01\x44RED2", SECRET].concat());
    all.push([&b"\x07NEWCAM"[..], &filler, &jpeg()].concat());
    all.push([&b"\x07NEWCAM"[..], &filler, &exif()].concat());
    all.push([&b"\x07NEWCAM"[..], &filler, b"<exif:GPSLatitude>51,30N"].concat());
    for file in all {
        assert!(is_refused(&file), "{}", file[..12].escape_ascii());
    }
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    for length in (0..300).chain([1 << 20]) {
        let noise = Vec::from_iter(
            b"\x07 no photo".iter().copied().chain((0..length).map(|_| rng.random())),
        );
        assert!(cleaned(&noise).unwrap() == noise);
    }
}

#[test]
fn what_carries_a_raw_photos_position_is_refused_too() {
    let rdf = "<rdf:RDF xmlns:exif='http://ns.adobe.com/exif/1.0/' exif:GPSLatitude='51,30N'/>";
    let xmp = format!("<x:xmpmeta xmlns:x='adobe:ns:meta/'>{rdf}</x:xmpmeta>");
    let wrapped = format!("\u{feff}<?xml version='1.0'?>\n<?xpacket begin='\u{feff}'?>\n{xmp}");
    let zip = |names: &[u8]| [&b"PK\x03\x04\x14\0"[..], &[7; 100_000], names].concat();
    for file in [
        rdf.into(),
        xmp.clone().into_bytes(),
        wrapped.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        wrapped.into_bytes(),
        zip(b"0.IIQ manifest.xml CaptureOne/Settings/0.IIQ.cos"),
        [&b"\x07NEWCAM"[..], &[1, 2, 3].repeat(2 << 20), &exif()].concat(),
    ] {
        assert!(is_refused(&file), "{}", file[..20].escape_ascii());
    }
    let quoting = [format!("It has {xmp}"), format!("<svg><metadata>{xmp}</metadata></svg>")];
    for file in quoting.map(String::into_bytes).into_iter().chain([zip(b"manifest.xml")]) {
        assert!(cleaned(&file).unwrap() == file);
    }
}

#[test]
fn a_bare_motion_jpeg_is_not_cut_to_its_first_frame() {
    let frame = encoded(ImageFormat::Jpeg);
    let padded = [&frame[..], &[0; 5]].concat();
    for video in [frame.repeat(2), padded.repeat(2), [&frame.repeat(3)[..], &frame[..900]].concat()]
    {
        assert!(is_refused(&video));
    }
    // Photos with a second picture: a preview, one that their XMP lists, and one before a map of depths.
    let mut preview = Cursor::new(Vec::new());
    RgbImage::new(9, 7).write_to(&mut preview, ImageFormat::Jpeg).unwrap();
    let xmp = b"http://ns.adobe.com/xap/1.0/\0 xmlns:Container='http://ns.google.com/photos/dd/1.0/container/'";
    let listing = &[&frame[..2], &[0xff, 0xe1, 0, xmp.len() as u8 + 2], xmp, &frame[2..]].concat();
    for parts in
        [[&frame[..], preview.get_ref(), &[]], [listing, &frame, &[]], [&frame, &frame, SECRET]]
    {
        assert!(cleaned(&parts.concat()).unwrap() == cleaned(parts[0]).unwrap());
    }
}

#[test]
fn nor_is_one_whose_frames_have_xmp() {
    let (tagged, plain) = (&jpeg()[..jpeg().len() - SECRET.len()], encoded(ImageFormat::Jpeg));
    assert!(is_refused(&tagged.repeat(3)));
    assert!(is_refused(&[tagged, &plain, &plain].concat()));
}
