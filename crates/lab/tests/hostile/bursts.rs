//! A client is caught up only when it holds every saved action, however many share a second.

use folkmoot_protocol::control::{Action, Draft, Edit, Field, Value};

use crate::moot::*;
use crate::traffic::BOTH_KINDS;
use crate::witnesses::stop_everyone;

#[test]
fn an_action_after_a_burst_is_not_missed() {
    for feeds in BOTH_KINDS {
        for burst in [200, 201, 700] {
            let mut moot = Moot::on(3, feeds);
            // Yul gets the whole burst, and leaves before the last action of its second.
            stop_everyone(&mut moot);
            let mut parents = Vec::from_iter(moot.fold(OWNER).heads());
            for number in 0..=burst {
                let edit =
                    Edit { field: Field::Timeout(moot.key(XAN)), value: Value::Number(number) };
                let draft = moot.draft(OWNER, Action::Edit { edits: vec![edit] });
                let event =
                    Draft { under: None, parents, ..draft }.sign(&moot.secret_key(OWNER)).unwrap();
                moot.publish(OWNER, |publisher, rng| publisher.control(&event, 0, rng));
                parents = vec![event.id()];
                moot.members[YUL].log.extend((number < burst).then(|| event.into()));
            }
            moot.wait(2);
            moot.restart_with_records(YUL);
            assert!((0..500).any(|_| {
                moot.tick();
                moot.members[YUL].client.status().hold.is_none()
            }));
            assert!(moot.fold(YUL).is_placed(parents[0]), "feeds: {feeds}, {burst} events");
        }
    }
}
