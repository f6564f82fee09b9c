//! Cargo wants a target. The program that is built is the dependency's own.
