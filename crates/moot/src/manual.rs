//! Holds the commands that the README and the guides show to what `moot` takes.

use std::fs;
use std::path::Path;

use clap::Parser;
use clap::error::{ContextKind, ErrorKind};

#[test]
fn every_command_shown_is_understood() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let guides = fs::read_dir(root.join("docs/guides")).unwrap().map(|entry| entry.unwrap().path());
    let mut count = 0;
    for page in guides.chain([root.join("README.md")]) {
        let text = fs::read_to_string(&page).unwrap();
        for line in text.lines().map(str::trim).filter(|line| line.starts_with("moot ")) {
            count += 1;
            let words =
                shlex::Shlex::new(line).take_while(|word| !["&", "|", "<", ">"].contains(&&**word));
            let Err(error) = crate::Moot::try_parse_from(words) else { continue };
            let value = error.get(ContextKind::InvalidValue).map(ToString::to_string);
            let is_placeholder = error.kind() == ErrorKind::ValueValidation
                && value.is_some_and(|value| value.chars().all(char::is_uppercase));
            assert!(is_placeholder, "{}: {line}\n{error}", page.display());
        }
    }
    assert!(count > 50, "only {count} commands were found");
}
