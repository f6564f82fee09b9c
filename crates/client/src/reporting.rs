//! Between the [queue](crate::queue), the [reports](crate::reports) and the bells: what the member files, and what follows once it is saved.

use folkmoot_protocol::report::Kind;

use crate::reports::{self, Casebook, Ended};
use crate::sync::Readiness;
use crate::wake::{Change, Part};
use crate::{Client, Filing, Matter, Outcome, Refusal, Task, Work};

impl Client {
    /// The reports, appeals, decisions and notes that this device has, once [`crate::Command::ReadReports`] has ended.
    pub fn casebook(&self) -> Casebook {
        self.reports.book.clone()
    }

    /// Whether the member's appeal waits on this device.
    pub fn is_appealing(&self) -> bool {
        self.queue.active().any(
            |item| matches!(&item.work, Work::File(it) if matches!(it.matter, Matter::Appeal(_))),
        )
    }

    pub(crate) fn file(&mut self, task: Task, filing: Filing, text: &str) -> Result<(), Refusal> {
        if filing == Filing::Appeal && self.is_appealing() {
            return Err(Refusal::Invalid("your appeal is waiting to be sent".into()));
        }
        for draft in self.reports.draft(&mut self.core, &self.fold, filing, text)? {
            let item = self.queue.draft(&mut self.core, &self.fold, Work::File(draft.into()));
            self.reports.sending.note_task(item.id, task);
            self.queue.push(&mut self.core, item);
        }
        Ok(())
    }

    pub(crate) fn drive_reports(&mut self, readiness: &Readiness) {
        let parts = (&mut self.core, &self.fold, &self.keys);
        for Ended { id, result } in self.reports.sending.drive(parts, &self.queue, readiness) {
            self.core.io.raise(Change::Progress(Part::Reports));
            let entries = match result {
                Ok(entries) => entries,
                Err(refusal) => {
                    self.hold_work(vec![(id, refusal.to_string())]);
                    continue;
                }
            };
            let is_report = |kind: &Kind| matches!(kind, Kind::Report { .. });
            let is_proven = entries.iter().all(|it| !is_report(&it.kind) || it.proof().is_some());
            match entries.first().map(|entry| &entry.kind) {
                Some(Kind::Note { .. } | Kind::Strike { .. }) | None => {}
                Some(kind) => {
                    reports::knock(&mut self.core, &self.fold, &self.keys);
                    if is_report(kind) {
                        self.bells.ring_staff(&self.core);
                    }
                }
            }
            // A member keeps no trace of her reports.
            for entry in entries.into_iter().filter(|entry| !is_report(&entry.kind)) {
                self.reports.keep_own(&mut self.core, entry);
            }
            self.queue.end(&mut self.core, id);
            self.reports.sending.end(&mut self.core, id, Ok(Outcome::Filed { is_proven }));
        }
        self.reports.drive((&mut self.core, &self.fold, &self.keys), &self.epochs, readiness);
    }
}
