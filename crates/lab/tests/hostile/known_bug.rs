//! The mark of a test that shows an open bug. The README lists each such bug.

/// Expects the promise that the bug `name` breaks not to have `held`. A test's control is asserted outside this call.
#[track_caller]
pub fn known_bug(name: &str, held: bool) {
    assert!(
        !held,
        "{name} is listed as an open bug, but its test passes. Make the test a plain assertion, and update the known issues"
    );
}
