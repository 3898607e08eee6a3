//! Compiles the `LD_PRELOAD` library that the harness loads into node processes.

use std::path::PathBuf;

const SOURCE_PATH: &str = "src/harness/preload.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let output_directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    let status = cc::Build::new()
        .get_compiler()
        .to_command()
        .args(["-shared", SOURCE_PATH, "-ldl", "-o"])
        .arg(output_directory.join("preload.so"))
        .status()
        .expect("failed to run the C compiler");
    assert!(status.success(), "failed to compile {SOURCE_PATH}");
}
