//! One request of Web Push: encrypted as RFC 8291 says, and authorised as RFC 8292 does.

use base64_simd::URL_SAFE_NO_PAD as BASE64;
use http_body_util::Full;
use hyper::body::Bytes;
use hyper::{Request, Uri, header};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::agreement::{ECDH_P256, EphemeralPrivateKey, UnparsedPublicKey, agree_ephemeral};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::rand::{SystemRandom, generate};
use ring::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair};
use serde_json::json;

use super::limits::{PUSH_LIFETIME, TOKEN_LIFETIME};
use super::watches::Subscription;

/// Every push has this length, so that its service cannot tell the kinds apart. The longest payload fits.
const PADDED_BYTES: usize = 368;
const RECORD_BYTES: u32 = 4_096;
const LAST_RECORD: u8 = 2;

/// HKDF's first block, of which the caller takes as much as it needs.
fn derive(salt: &[u8], secret: &[u8], info: &[&[u8]]) -> Option<[u8; 32]> {
    let mut block = [0; 32];
    let key = Salt::new(HKDF_SHA256, salt).extract(secret);
    key.expand(info, HKDF_SHA256).ok()?.fill(&mut block).ok()?;
    Some(block)
}

fn encrypt(to: &Subscription, mut payload: Vec<u8>) -> Option<Vec<u8>> {
    let (theirs, auth) = (BASE64.decode_to_vec(&to.p256dh).ok()?, BASE64.decode_to_vec(&to.auth));
    let (auth, random) = (auth.ok().filter(|auth| auth.len() == 16)?, SystemRandom::new());
    let secret = EphemeralPrivateKey::generate(&ECDH_P256, &random).ok()?;
    let (ours, salt) = (secret.compute_public_key().ok()?, generate::<[u8; 16]>(&random).ok()?);
    let (ours, salt) = (ours.as_ref(), salt.expose());
    let info: [&[u8]; 3] = [b"WebPush: info\0", &theirs, ours];
    let peer = UnparsedPublicKey::new(&ECDH_P256, &theirs);
    let shared = agree_ephemeral(secret, &peer, |agreed| derive(&auth, agreed, &info)).ok()??;
    let key = derive(&salt, &shared, &[b"Content-Encoding: aes128gcm\0"])?;
    let nonce = derive(&salt, &shared, &[b"Content-Encoding: nonce\0"])?;

    payload.push(LAST_RECORD);
    payload.resize(payload.len().max(PADDED_BYTES), 0);
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key[..16]).ok()?);
    let nonce = Nonce::try_assume_unique_for_key(&nonce[..12]).ok()?;
    key.seal_in_place_append_tag(nonce, Aad::empty(), &mut payload).ok()?;
    Some([&salt[..], &RECORD_BYTES.to_be_bytes(), &[ours.len() as u8], ours, &payload].concat())
}

fn authorization(to: &Subscription, uri: &Uri, contact: &str, now_s: u64) -> Option<String> {
    let [secret, public] = [&to.vapid_secret, &to.vapid_public].map(|it| BASE64.decode_to_vec(it));
    let (algorithm, random) = (&ECDSA_P256_SHA256_FIXED_SIGNING, SystemRandom::new());
    let key = EcdsaKeyPair::from_private_key_and_public_key(
        algorithm,
        &secret.ok()?,
        &public.ok()?,
        &random,
    );
    let origin = format!("{}://{}", uri.scheme_str()?, uri.authority()?);
    let claims = json!({ "aud": origin, "exp": now_s + TOKEN_LIFETIME.as_secs(), "sub": contact });
    let parts = [json!({ "typ": "JWT", "alg": "ES256" }), claims];
    let signed = parts.map(|part| BASE64.encode_to_string(part.to_string())).join(".");
    let signature = BASE64.encode_to_string(key.ok()?.sign(&random, signed.as_bytes()).ok()?);
    Some(format!("vapid t={signed}.{signature}, k={}", to.vapid_public))
}

/// `None` if one of the subscription's keys is malformed.
pub fn request(
    to: &Subscription,
    uri: &Uri,
    payload: Vec<u8>,
    contact: &str,
    now_s: u64,
) -> Option<Request<Full<Bytes>>> {
    let request = Request::post(uri)
        .header(header::AUTHORIZATION, authorization(to, uri, contact, now_s)?)
        .header(header::CONTENT_ENCODING, "aes128gcm")
        .header(header::CONTENT_TYPE, "application/octet-stream")
        .header("ttl", PUSH_LIFETIME.as_secs())
        .header("urgency", "high");
    request.body(encrypt(to, payload)?.into()).ok()
}
