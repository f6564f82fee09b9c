//! A file's ciphertext: that it opens however it is cut up, and that nothing else does.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::file::{
    Attachment, BadFile, Blob, CHUNK_BYTES, Opener, Picture, Sealer, sealed_size,
};
use folkmoot_protocol::limits::{
    MAX_ATTACHMENTS, MAX_FILE_BYTES, MAX_FILE_NAME_BYTES, MAX_MEDIA_TYPE_BYTES, MAX_THUMBNAIL_BYTES,
};

use crate::*;

const SEALED_CHUNK: usize = CHUNK_BYTES + 16;

fn plaintext(size: usize) -> Vec<u8> {
    (0..size).map(|at| (at % 251) as u8).collect()
}

fn seal_file(plaintext: &[u8], step: usize) -> (Blob, Vec<u8>) {
    let (mut sealer, mut sealed) = (Sealer::new(&mut rng()), Vec::new());
    plaintext.chunks(step).for_each(|part| sealer.push(part, &mut sealed));
    (sealer.finish(&mut sealed), sealed)
}

fn open_file(blob: &Blob, sealed: &[u8], step: usize) -> Result<Vec<u8>, BadFile> {
    let (mut opener, mut opened) = (Opener::new(blob), Vec::new());
    sealed.chunks(step).try_for_each(|part| opener.push(part, &mut opened))?;
    opener.finish().map(|()| opened)
}

#[test]
fn a_file_of_any_size_opens_however_it_is_cut_up() {
    let around = |size: usize| [size - 1, size, size + 1];
    for size in [1, 1_024, CHUNK_BYTES, 2 * CHUNK_BYTES, 70 * CHUNK_BYTES].map(around).concat() {
        let (blob, sealed) = seal_file(&plaintext(size), 1_000);
        assert_eq!(sealed.len() as u64, sealed_size(size as u64));
        assert_eq!(seal_file(&plaintext(size), CHUNK_BYTES).0, blob);
        for step in [777, SEALED_CHUNK, usize::MAX] {
            assert!(open_file(&blob, &sealed, step).unwrap() == plaintext(size), "{size} {step}");
        }
    }
}

#[test]
fn a_check_can_go_on_after_any_chunk_and_finds_later_damage() {
    for size in [1, 3 * CHUNK_BYTES, 3 * CHUNK_BYTES + 1] {
        let (blob, sealed) = seal_file(&plaintext(size), 1_000);
        let mut flipped = sealed.clone();
        *flipped.last_mut().unwrap() ^= 1;
        for chunks in [0, 1, 2, 3, 4, u32::MAX] {
            let check = |sealed: &[u8]| {
                let (mut opener, from) = Opener::skipping(&blob, chunks);
                opener.push(&sealed[from as usize..], &mut Vec::new())?;
                opener.finish()
            };
            assert_eq!(check(&sealed), Ok(()));
            assert_eq!(check(&flipped), Err(BadFile::Altered));
            assert_eq!(check(&sealed[..sealed.len() - 1]), Err(BadFile::Short));
        }
    }
}

#[test]
fn padding_hides_the_low_bits_of_a_size_and_costs_little() {
    assert_eq!(sealed_size(0), sealed_size(1_024));
    assert_eq!(sealed_size(3_000_000), sealed_size(3_014_656));
    for size in (10..27).flat_map(|bits| [(1 << bits) + 1, 3 << (bits - 1)]) {
        assert!(
            (size..size + size / 16 + size / 4_000 + 17).contains(&sealed_size(size)),
            "{size}"
        );
    }
}

#[test]
fn each_kind_of_damage_is_named() {
    let (blob, sealed) = seal_file(&plaintext(3 * CHUNK_BYTES), 1_000);
    let open = |sealed: &[u8]| open_file(&blob, sealed, 5_000).unwrap_err();
    for at in [0, SEALED_CHUNK - 1, sealed.len() - 1] {
        let mut flipped = sealed.clone();
        flipped[at] ^= 1;
        assert_eq!(open(&flipped), BadFile::Altered);
    }
    let mut swapped = sealed.clone();
    swapped[..2 * SEALED_CHUNK].rotate_left(SEALED_CHUNK);
    assert_eq!(open(&swapped), BadFile::Altered);
    assert_eq!(open(&sealed[..2 * SEALED_CHUNK]), BadFile::Short);
    assert_eq!(open(&[]), BadFile::Short);
    assert_eq!(open(&[&sealed[..], &[0]].concat()), BadFile::Long);
    let cut = Blob { size: 2 * CHUNK_BYTES as u64, ..blob.clone() };
    assert_eq!(open_file(&cut, &sealed[..2 * SEALED_CHUNK], 5_000), Err(BadFile::Altered));
    assert_eq!(open_file(&Blob { size: u64::MAX, ..blob }, &sealed, 5_000), Err(BadFile::Altered));
}

#[test]
fn an_author_cannot_give_two_readers_different_files() {
    let (blob, _) = seal_file(b"pay Ann", 100);
    let (twin, other) = seal_file(b"pay Xan", 100);
    assert_eq!(twin.key, blob.key);
    assert_eq!(open_file(&blob, &other, 100), Err(BadFile::Altered));
}

#[test]
fn the_largest_attachments_are_small_and_anything_larger_is_refused() {
    let blob = |size: usize| Blob { size: size as u64, ..seal_file(b"", 1).0 };
    let picture = |size| Picture { width: u32::MAX, height: u32::MAX, thumbnail: Some(blob(size)) };
    let largest = Attachment {
        name: "n".repeat(MAX_FILE_NAME_BYTES),
        media_type: "t".repeat(MAX_MEDIA_TYPE_BYTES),
        blob: blob(MAX_FILE_BYTES),
        picture: Some(picture(MAX_THUMBNAIL_BYTES)),
    };
    assert_eq!(largest.check(), Ok(()));
    assert!(largest.to_bytes().len() * MAX_ATTACHMENTS <= 5_200);
    for over in [
        Attachment { name: format!("{}n", largest.name), ..largest.clone() },
        Attachment { media_type: format!("{}t", largest.media_type), ..largest.clone() },
        Attachment { blob: blob(MAX_FILE_BYTES + 1), ..largest.clone() },
        Attachment { picture: Some(picture(MAX_THUMBNAIL_BYTES + 1)), ..largest.clone() },
    ] {
        assert!(over.check().is_err());
    }
}
