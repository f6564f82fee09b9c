//! A bot in two communities gives one of them a key from the other.

use folkmoot_protocol::crypto::SecretKey;
use folkmoot_session::api::{Done, Id, StaffCall};
use folkmoot_session::plan;

use crate::moot::*;

#[test]
fn the_api_refuses_to_deal_with_a_key_from_another_community() {
    let mut moot = Moot::new();
    let (view, stranger) =
        (moot.members[OWNER].client.view(), SecretKey::random(&mut moot.rng).public());
    for (key, is_known) in [(moot.key(MEG), true), (stranger, false)] {
        for call in [
            StaffCall::Kick {
                members: vec![Id(key)],
                channel: None,
                reason: String::new(),
                now: None,
            },
            StaffCall::Unban { members: vec![Id(key)], restore_posts: None },
            StaffCall::Timeout { member: Id(key), seconds: 60 },
            StaffCall::Undo { by: Id(key), since: 0, include_late: None },
        ] {
            let work = plan::staff(&view, call, 0, &mut moot.rng, &mut Done::default());
            assert_eq!(work.is_ok(), is_known, "{work:?}");
        }
    }
}
