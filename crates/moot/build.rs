//! Lists the built web app's files for the binary to embed. The list is empty if the app has not been built.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

fn files_under(folder: &Path, found: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        match entry?.path() {
            path if path.is_dir() => files_under(&path, found)?,
            path => found.push(path),
        }
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let web = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("../../web");
    let built = web.join("dist");
    let mut files = Vec::new();
    if built.is_dir() {
        files_under(&built, &mut files)?;
    }
    // Cargo would rebuild every time if it were told to watch a folder that does not exist.
    println!("cargo::rerun-if-changed={}", if built.is_dir() { &built } else { &web }.display());

    files.sort();
    let mut table = String::new();
    for file in &files {
        table += &format!("({:?}, include_bytes!({file:?})),\n", file.strip_prefix(&built)?);
    }
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("web.rs"), format!("&[{table}]"))?)
}
