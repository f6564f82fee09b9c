//! The copying that a change of relays asks for. It is carried out when that part's turn ends.

use folkmoot_protocol::ids::EventId;

use super::Replication;
use super::comparison::{Comparisons, Subject, Ticket};
use crate::core::Core;
use crate::log::fold::Fold;
use crate::net::RelaySet;

#[derive(Debug)]
pub enum Order {
    Compare { ticket: Ticket, subject: Subject, sources: RelaySet, targets: RelaySet },
    Cancel(Ticket),
    PassOn(EventId, RelaySet),
}

#[derive(Debug)]
pub struct Orders<'a> {
    pub comparisons: &'a Comparisons,
    /// A refill is downloading, and comparisons wait behind that on each connection.
    pub is_line_taken: bool,
    next_ticket: Ticket,
    given: Vec<Order>,
}

impl Orders<'_> {
    pub fn compare(&mut self, subject: Subject, sources: RelaySet, targets: RelaySet) -> Ticket {
        let ticket = self.next_ticket;
        self.next_ticket = ticket.next();
        self.given.push(Order::Compare { ticket, subject, sources, targets });
        ticket
    }

    pub fn cancel(&mut self, ticket: Ticket) {
        self.given.push(Order::Cancel(ticket));
    }

    pub fn pass_on(&mut self, event: EventId, relays: RelaySet) {
        self.given.push(Order::PassOn(event, relays));
    }

    /// One that was ordered in this turn counts.
    pub fn is_running(&self, ticket: Ticket) -> bool {
        let is_its =
            |order: &Order| matches!(order, Order::Compare { ticket: it, .. } if *it == ticket);
        self.given.iter().any(is_its) || self.comparisons.is_running(ticket)
    }

    /// For [`Replication::carry_out`].
    #[must_use]
    pub fn finish(self) -> Vec<Order> {
        self.given
    }
}

impl Replication {
    pub fn orders(&self) -> Orders<'_> {
        let comparisons = &self.comparisons;
        Orders {
            comparisons,
            is_line_taken: self.refills.is_downloading(),
            next_ticket: comparisons.next_ticket(),
            given: Vec::new(),
        }
    }

    pub fn carry_out(&mut self, core: &mut Core, fold: &Fold, orders: Vec<Order>) {
        for order in orders {
            match order {
                Order::Compare { ticket, subject, sources, targets } => {
                    let begun = self.comparisons.request(core, subject, sources, targets);
                    debug_assert_eq!(
                        begun, ticket,
                        "no comparison can begin while orders are given"
                    );
                }
                Order::Cancel(ticket) => self.comparisons.cancel(core, ticket),
                Order::PassOn(event, relays) => self.pass_on.event(core, fold, event, relays),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Client;
    use crate::testing::founder;

    #[test]
    fn a_comparison_runs_from_its_order_until_it_is_cancelled() {
        let Client { core, fold, replication, .. } = &mut founder();
        let (mut orders, all) = (replication.orders(), core.net.all());
        let [first, second] = [(); 2].map(|()| orders.compare(Subject::Log, all, all));
        assert!(orders.is_running(first) && !orders.comparisons.is_running(first));
        orders.cancel(first);

        replication.carry_out(core, fold, orders.finish());
        assert!(!replication.orders().is_running(first) && replication.orders().is_running(second));
    }
}
