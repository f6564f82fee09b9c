//! Folkmoot's client as a state machine with no sockets, disk or clock.
