//! A pass lets whoever shows it spend as its author, so only the relay that it names may see it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use folkmoot_client::Setting;
use folkmoot_feeds::{Envelope, Pass};
use folkmoot_protocol::control::Field;
use moot_lab::simulate::{Relay, RelayPlot};

use crate::moot::*;

#[test]
fn a_change_of_relays_hands_no_pass_to_another_relay() {
    let mut moot = Moot::on(3, true);
    let plot = RelayPlot { feeds: true, page: 500, tricks: Vec::new() };
    moot.relays.push(Some(Relay::new(&plot)));
    moot.boast = Box::new(|_, info| info.features.passes = true);
    let shown = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = shown.clone();
    moot.tamper = Box::new(move |passing| {
        let event = passing.cause.text().strip_prefix(r#"["EVENT","#);
        let envelope = event.and_then(|event| Envelope::from_json(event.strip_suffix(']')?).ok());
        let Some(pass) = envelope.and_then(|(_, envelope)| Pass::of(&envelope)) else {
            return vec![passing.frame];
        };
        noted.borrow_mut().insert((passing.relay, pass.relay));
        // With no answer, it stays on offer.
        Vec::new()
    });
    moot.restart_with_records(OWNER);
    moot.wait(1);
    let urls = Vec::from_iter((0..4).map(|relay| format!("ws://{relay}")));
    moot.set(OWNER, Field::Relays, Setting::Text(urls.join("\n")));
    moot.wait(30);
    assert_eq!(shown.take(), urls.iter().cloned().enumerate().collect());

    // A former relay gets its own too.
    let list = folkmoot_client::RelayList::new(urls[1..].to_vec(), urls[..1].to_vec());
    moot.set(OWNER, Field::Relays, Setting::Text(list.to_text()));
    moot.wait(30);
    shown.take();
    moot.wake(OWNER);
    moot.wait(30);
    assert_eq!(shown.take(), urls.into_iter().enumerate().collect());
}
