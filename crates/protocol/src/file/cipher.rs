//! A file's ciphertext: padded, and encrypted in numbered chunks of which the last is marked. Neither end holds more than one.

use std::fmt;

use chacha20poly1305::aead::stream::{NewStream, StreamBE32, StreamPrimitive};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use rand::CryptoRng;
use sha2::{Digest, Sha256};

use super::{Blob, Ciphertext, FileHash};
use crate::crypto::Secret;

/// The plaintext of every chunk but the last.
pub const CHUNK_BYTES: usize = 64 << 10;
const TAG_BYTES: usize = 16;
const LEAST_PADDED_BYTES: u64 = 1 << 10;

/// Padmé: the size keeps only as many leading bits as its exponent has. That adds at most 6.25%.
pub(super) fn padded_size(size: u64) -> u64 {
    let size = size.max(LEAST_PADDED_BYTES);
    let exponent = size.ilog2();
    size.checked_next_multiple_of(1 << (exponent - exponent.ilog2() - 1)).unwrap_or(u64::MAX)
}

/// The size of the ciphertext, which is all that a server learns of a file.
pub fn sealed_size(size: u64) -> u64 {
    let padded = padded_size(size);
    padded.saturating_add(padded.div_ceil(CHUNK_BYTES as u64).saturating_mul(TAG_BYTES as u64))
}

/// What sealing and opening have in common.
#[derive(Default)]
struct Chunks {
    ciphertext: Sha256,
    number: u32,
    chunk: Vec<u8>,
}

type Stream = StreamBE32<ChaCha20Poly1305>;

fn stream(key: &Secret) -> Stream {
    let cipher = ChaCha20Poly1305::new((&key.derive("folkmoot/1/file", &[]).0).into());
    StreamBE32::from_aead(cipher, &Default::default())
}

impl Chunks {
    /// Takes from `input` until the chunk has `length` bytes, and says whether it has.
    fn fill(&mut self, input: &mut &[u8], length: usize) -> bool {
        let (taken, rest) = input.split_at(input.len().min(length - self.chunk.len()));
        self.chunk.extend_from_slice(taken);
        *input = rest;
        self.chunk.len() == length
    }

    fn advance(&mut self) {
        self.number += 1;
        self.chunk.clear();
    }
}

/// Encrypts one file under a fresh key.
pub struct Sealer {
    key: Secret,
    size: u64,
    stream: Stream,
    chunks: Chunks,
}

impl Sealer {
    pub fn new(rng: &mut impl CryptoRng) -> Self {
        let key = Secret::random(rng);
        Self { stream: stream(&key), chunks: Chunks::default(), key, size: 0 }
    }

    /// Appends to `out` the ciphertext of any chunks that `plaintext` completes.
    pub fn push(&mut self, plaintext: &[u8], out: &mut Vec<u8>) {
        self.size = self.size.saturating_add(plaintext.len() as u64);
        self.take(plaintext, out);
    }

    /// Appends the rest, which is at most a chunk and the padding.
    pub fn finish(mut self, out: &mut Vec<u8>) -> Blob {
        self.take(&vec![0; padded_size(self.size).saturating_sub(self.size) as usize], out);
        self.seal(true, out);
        let hash = FileHash(self.chunks.ciphertext.finalize().into());
        Blob { key: self.key, hash, size: self.size }
    }

    /// A full chunk waits for a further byte, since it may be the last.
    fn take(&mut self, mut input: &[u8], out: &mut Vec<u8>) {
        while self.chunks.fill(&mut input, CHUNK_BYTES) && !input.is_empty() {
            self.seal(false, out);
        }
    }

    fn seal(&mut self, is_last: bool, out: &mut Vec<u8>) {
        let Self { stream, chunks: Chunks { ciphertext, number, chunk }, .. } = self;
        stream.encrypt_in_place(*number, is_last, &[], chunk).expect("a Vec has room for the tag");
        ciphertext.update(&chunk);
        out.extend_from_slice(chunk);
        self.chunks.advance();
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadFile {
    #[error("it has been altered")]
    Altered,
    #[error("it ends early")]
    Short,
    #[error("it is too long")]
    Long,
}

/// Decrypts one file. Show nothing of it before [`Self::finish`] succeeds: its author has the key, and could otherwise give
/// different readers different files. Without the key it only checks the length and the hash, and gives no plaintext.
pub struct Opener {
    /// None if it has skipped some chunks.
    hash: Option<FileHash>,
    plaintext_left: u64,
    /// Counts the chunk that is being filled.
    ciphertext_left: u64,
    stream: Option<Stream>,
    chunks: Chunks,
}

impl Opener {
    pub fn new(blob: &impl Ciphertext) -> Self {
        Self {
            hash: Some(blob.hash()),
            plaintext_left: blob.size(),
            ciphertext_left: sealed_size(blob.size()),
            stream: blob.key().map(stream),
            chunks: Chunks::default(),
        }
    }

    /// Begins after so many chunks, but never after the last, and gives the offset of the ciphertext that it takes.
    ///
    /// It is for finding damage, and not for showing a file, since the hash is unchecked once any is skipped.
    pub fn skipping(blob: &impl Ciphertext, chunks: u32) -> (Self, u64) {
        let chunks = if blob.key().is_some() { chunks } else { 0 };
        let (mut opener, length) = (Self::new(blob), (CHUNK_BYTES + TAG_BYTES) as u64);
        let chunks =
            u64::from(chunks).min(opener.ciphertext_left.div_ceil(length).saturating_sub(1));
        opener.hash.take_if(|_| chunks > 0);
        opener.chunks.number = chunks as u32;
        opener.ciphertext_left =
            opener.ciphertext_left.saturating_sub(chunks.saturating_mul(length));
        opener.plaintext_left =
            blob.size().saturating_sub(chunks.saturating_mul(CHUNK_BYTES as u64));
        (opener, chunks.saturating_mul(length))
    }

    /// How many chunks it has opened or skipped.
    pub fn chunks(&self) -> u32 {
        self.chunks.number
    }

    /// Appends to `out` the plaintext of any chunks that `input` completes.
    pub fn push(&mut self, mut input: &[u8], out: &mut Vec<u8>) -> Result<(), BadFile> {
        while !input.is_empty() {
            let length = self.ciphertext_left.min((CHUNK_BYTES + TAG_BYTES) as u64);
            if length == 0 {
                return Err(BadFile::Long);
            } else if !self.chunks.fill(&mut input, length as usize) {
                break;
            }
            self.ciphertext_left = self.ciphertext_left.saturating_sub(length);
            let Chunks { ciphertext, number, chunk } = &mut self.chunks;
            ciphertext.update(&chunk);
            if let Some(stream) = &self.stream {
                let opened =
                    stream.decrypt_in_place(*number, self.ciphertext_left == 0, &[], chunk);
                opened.map_err(|_| BadFile::Altered)?;
                let unpadded = self.plaintext_left.min(chunk.len() as u64);
                out.extend_from_slice(&chunk[..unpadded as usize]);
                self.plaintext_left = self.plaintext_left.saturating_sub(unpadded);
            }
            self.chunks.advance();
        }
        Ok(())
    }

    pub fn finish(self) -> Result<(), BadFile> {
        let found = FileHash(self.chunks.ciphertext.finalize().into());
        match self.ciphertext_left {
            0 if self.hash.is_none_or(|hash| hash == found) => Ok(()),
            0 => Err(BadFile::Altered),
            _ => Err(BadFile::Short),
        }
    }
}

impl fmt::Debug for Sealer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Sealer").field("size", &self.size).finish_non_exhaustive()
    }
}

impl fmt::Debug for Opener {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Opener").field("hash", &self.hash).finish_non_exhaustive()
    }
}
