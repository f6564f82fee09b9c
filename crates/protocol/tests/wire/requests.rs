use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto::CryptoError;
use folkmoot_protocol::invite::{LinkError, check_relays};
use folkmoot_protocol::request::{Ask, Endorsement, Request, RequestKey};

use crate::*;

pub fn join(member: &SecretKey, endorsed: &SecretKey) -> Request {
    let endorse = |by: &SecretKey| Box::new(Endorsement::new(by, COMMUNITY, endorsed.public()));
    let ask = Ask::Join {
        invite: endorse(&invite().key()),
        identity: endorse(&key(3)),
        name: "Bo".into(),
    };
    Request { member: member.public(), round: 0, at: 1_800_000_000, ask }
}

#[test]
fn only_staff_read_a_request() {
    let (request_key, request) = (RequestKey::of_owner(&key(1)), join(&key(2), &key(2)));
    let sealed = request.seal(&key(2), COMMUNITY, request_key.public(), &mut rng()).unwrap();
    let granted =
        RequestKey::for_grant(&[&request_key], key(4).public(), COMMUNITY, &mut rng()).unwrap();
    let moderator = RequestKey::from_grant(&key(4), COMMUNITY, &granted).remove(0);
    assert_eq!(moderator.open(COMMUNITY, &sealed), Ok(request));
    assert!(RequestKey::from_grant(&key(5), COMMUNITY, &granted).is_empty());
    assert_eq!(
        RequestKey::of_owner(&key(5)).open(COMMUNITY, &sealed),
        Err(CryptoError::BadCiphertext.into())
    );
}

#[test]
fn nobody_asks_in_another_name_or_on_another_endorsement() {
    let request_key = RequestKey::of_owner(&key(1));
    for request in [join(&key(2), &key(2)), join(&key(5), &key(2))] {
        let sealed = request.seal(&key(5), COMMUNITY, request_key.public(), &mut rng()).unwrap();
        assert_eq!(request_key.open(COMMUNITY, &sealed), Err(CryptoError::BadSignature.into()));
    }
}

#[test]
fn one_identity_has_unrelated_keys_in_two_communities() {
    let here = invite().address;
    let there = Address { community: CommunityId([1; 32]), ..here.clone() };
    assert_ne!(here.member_key(&key(3)), there.member_key(&key(3)));
    assert_ne!(here.member_key(&key(3)).public(), key(3).public());
}

#[test]
fn a_link_that_was_cut_short_says_so() {
    let link = invite().to_string();
    assert_eq!(link.parse(), Ok(invite()));
    assert_eq!(link[..link.len() - 4].parse::<Invite>(), Err(LinkError::Damaged));
    assert!(matches!(link.parse::<Address>(), Err(LinkError::WrongPrefix(_))));
}

/// Programs from before attestations take a link for damaged unless it has the earlier checksum.
#[test]
fn a_link_of_the_earlier_form_is_read_but_never_written() {
    let earlier = |prefix: &str, mut bytes: Vec<u8>| {
        bytes.extend(folkmoot_protocol::crypto::hash::<4>("folkmoot/1/link", &[&bytes]));
        format!("folkmoot:{prefix}/{}", base64_simd::URL_SAFE_NO_PAD.encode_to_string(bytes))
    };
    let link = earlier("invite", invite().to_bytes());
    assert_eq!(link.parse(), Ok(invite()));
    assert_ne!(link, invite().to_string());
    let (address, link) = (invite().address, earlier("community", invite().address.to_bytes()));
    assert_ne!(link, address.to_string());
    assert_eq!(link.parse(), Ok(address));
}

#[test]
fn a_link_is_found_among_other_words() {
    let link = invite().to_string();
    for text in
        ["LINK.", "Join us: LINK, and bring a friend", "<LINK>", "“LINK”", "_LINK_", "LINK-"]
    {
        assert_eq!(text.replace("LINK", &link).parse(), Ok(invite()), "{text}");
    }
}

#[test]
fn a_link_that_mail_or_a_web_page_has_broken_up_is_read() {
    let link = invite().to_string();
    for inserted in ["\n", "\r\n", " ", "\n> > ", "=\r\n", "\u{200b}", "\u{ad}"] {
        for width in [1, 7, 72] {
            let lines = link.as_bytes().chunks(width).map(|line| str::from_utf8(line).unwrap());
            let text =
                format!("Join us\n{}\nand bring a friend", Vec::from_iter(lines).join(inserted));
            assert_eq!(text.parse(), Ok(invite()), "{text}");
        }
    }
    let lacks_a_line = format!("{}\n{}", &link[..72], &link[144..]);
    assert_eq!(lacks_a_line.parse::<Invite>(), Err(LinkError::Damaged));
}

#[test]
fn a_relay_cannot_be_counted_twice() {
    let relays = ["wss://a.example".to_owned(), "ws://A.example/".to_owned()];
    assert_eq!(check_relays(&relays), Err(LinkError::RepeatedRelay(relays[1].clone())));
}

/// A secret key and its negation have the same x-only public key.
#[test]
fn a_grant_cannot_make_its_holder_blind_to_banned_identities() {
    let (request_key, holder, label) =
        (RequestKey::of_owner(&key(1)), key(4), "folkmoot/1/door-seal");
    let granted =
        RequestKey::for_grant(&[&request_key], holder.public(), COMMUNITY, &mut rng()).unwrap();
    let secret = holder.open_sealed(label, COMMUNITY, &granted).unwrap();
    let negated = secp256k1::SecretKey::from_slice(&secret).unwrap().negate().secret_bytes();
    let granted = holder.public().seal_to(label, COMMUNITY, &negated, &mut rng()).unwrap();
    let theirs = RequestKey::from_grant(&holder, COMMUNITY, &granted).remove(0);
    assert_eq!(theirs.identity_tag(key(3).public()), request_key.identity_tag(key(3).public()));
}
