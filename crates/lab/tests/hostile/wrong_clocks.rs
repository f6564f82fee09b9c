//! Following a channel on stock relays that do not tell the time, so that nothing corrects the members' clocks.

use folkmoot_client::Command;

use crate::moot::*;

/// The errors of the senders' clocks, in seconds.
const ERRORS_S: [i64; 6] = [0, -30, 120, -120, 400, -400];

fn following() -> Moot {
    let mut moot = Moot::on(3, false);
    moot.boast = Box::new(|_, info| info.unix_ms = None);
    moot.wait(600);
    moot.restart(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
    moot.wait(10);
    moot.post(XAN, "first", moot.now().unix_ms);
    moot.wait(40);
    moot
}

fn speak_while_she_is_away(moot: &mut Moot) {
    moot.sever(YUL);
    for error_s in ERRORS_S {
        let sent_ms = moot.now().unix_ms.saturating_add_signed(error_s * 1000);
        moot.post(XAN, &error_s.to_string(), sent_ms);
    }
}

#[track_caller]
fn assert_all_are_shown(mut moot: Moot) {
    moot.wait(20);
    let shown = moot.shown(YUL);
    assert!(ERRORS_S.iter().all(|error_s| shown.contains(&&*error_s.to_string())), "{shown:?}");
}

#[test]
fn a_follower_who_reconnects_is_shown_what_they_wrote() {
    let mut moot = following();
    speak_while_she_is_away(&mut moot);
    // She finds her connections dead when her next sync goes unanswered.
    moot.wait(45);
    assert_all_are_shown(moot);
}

#[test]
fn so_is_one_who_restarts() {
    let mut moot = following();
    let since_ms = moot.members[YUL].client.followed_until_ms();
    assert!(since_ms.is_some());
    speak_while_she_is_away(&mut moot);
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    assert_all_are_shown(moot);
}
