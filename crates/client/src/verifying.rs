//! What the parts owe to a checkpoint's being verified: asking for that when it cannot wait, and making up for the time before.

use crate::log::{rules, unverified};
use crate::{Cause, Client, Event, Gap, GapChange, Verification};

impl Client {
    pub(crate) fn follow_verification(&mut self) {
        let Self { core, fold, standing, .. } = self;
        fold.note_request_to_join(standing.granted.is_some() || standing.is_joining());
        let is_provisional = fold.authority.is_provisional();
        if fold.news.in_fold() && unverified::needs_whole_log(&fold.authority, core.key()) {
            self.checkpoint.hurry(&mut core.io);
        }
        if !std::mem::replace(&mut self.was_provisional, is_provisional) || is_provisional {
            return;
        }
        self.direct.fetch_all_again(core, fold);
        if self.checkpoint.verification() != Verification::Verified {
            self.reopen_all();
        }
    }

    /// A false checkpoint may have made real members pass for strangers, or have led to the wrong addresses.
    fn reopen_all(&mut self) {
        let (until, io) = (self.core.io.unix_s(), &mut self.core.io);
        let conversations = self.fold.conversations.iter().map(|entry| entry.channel);
        for channel in rules::channels(&self.fold.authority).chain(conversations) {
            let change = GapChange::Opened(Gap { from: 0, until, cause: Cause::Unfetched });
            io.emit(Event::GapsChanged { channel, change });
        }
        io.emit(Event::skipped(None, 0, until));
    }
}
