//! Compiles SQLite3 Multiple Ciphers. For a browser `sqlite-wasm-rs` does that, with the flags in `.cargo/config.toml`.

/// It does not compile without one kind of AES.
const UNUSED_CIPHERS: [&str; 6] =
    ["AES_256_CBC", "SQLCIPHER", "RC4", "ASCON128", "AEGIS", "AES256GCM"];

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_FAMILY").is_ok_and(|family| family == "wasm") {
        return;
    }
    let mut build = cc::Build::new();
    for cipher in UNUSED_CIPHERS {
        build.define(&format!("HAVE_CIPHER_{cipher}"), "0");
    }
    build
        .file(sqlite3mc_src::source_dir().join(sqlite3mc_src::SOURCE_FILE))
        .define("SQLITE_ENABLE_API_ARMOR", None)
        .define("SQLITE_ENABLE_FTS5", None)
        .define("HAVE_USLEEP", "1")
        // Counting memory would make all of a process's databases share one lock.
        .define("SQLITE_DEFAULT_MEMSTATUS", "0")
        .warnings(false)
        // `libsqlite3-sys` does not depend on this crate, so it may come later on the linker's command line.
        .link_lib_modifier("+whole-archive")
        .compile("sqlite3mc");
}
