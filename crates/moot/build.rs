//! Lists the built web app's files for the binary to embed.
//!
//! In a clone, `make` builds the app, and a plain `cargo build` goes without it and needs no Node.js. Nobody can run
//! `make` for `cargo install --git`, so there the app is built here, or the install fails.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn files_under(folder: &Path, found: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        match entry?.path() {
            path if path.is_dir() => files_under(&path, found)?,
            path => found.push(path),
        }
    }
    Ok(())
}

fn run(command: &mut Command) -> Result<()> {
    let why = match command.stdout(io::stderr()).status() {
        Ok(status) if status.success() => return Ok(()),
        Ok(status) => status.to_string(),
        Err(error) => error.to_string(),
    };
    let program = command.get_program().display();
    Err(format!("cannot build moot's app, which needs Node.js and npm: {program}: {why}").into())
}

/// Works on a copy, since a build script must not write among its sources.
fn build_app(web: &Path, out: &Path) -> Result<PathBuf> {
    run(Command::new("cp").arg("-R").args([web, out]))?;
    let copy = out.join("web");
    run(Command::new("npm").args(["ci", "--include=dev", "--no-audit"]).current_dir(&copy))?;
    run(Command::new("npm").args(["run", "build"]).current_dir(&copy))?;
    Ok(copy.join("dist"))
}

fn main() -> Result<()> {
    let root = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("../..");
    let (web, out) = (root.join("web"), PathBuf::from(env::var("OUT_DIR")?));
    // Cargo leaves this file in the checkouts that it makes.
    let is_from_git = root.join(".cargo-ok").exists();
    let built = if is_from_git { build_app(&web, &out)? } else { web.join("dist") };
    let mut files = Vec::new();
    if built.is_dir() {
        files_under(&built, &mut files)?;
    } else if env::var("PROFILE")? == "release" {
        println!("cargo::warning=this moot will have no app; `make build` makes one that has");
    }
    // Cargo would rebuild every time if it were told to watch a folder that does not exist.
    println!("cargo::rerun-if-changed={}", if built.is_dir() { &built } else { &web }.display());

    files.sort();
    let mut table = String::new();
    for file in &files {
        table += &format!("({:?}, include_bytes!({file:?})),\n", file.strip_prefix(&built)?);
    }
    Ok(fs::write(out.join("web.rs"), format!("&[{table}]"))?)
}
