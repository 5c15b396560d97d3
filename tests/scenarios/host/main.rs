//! A host on the public library. `host shell NODE_DIRECTORY` executes one call per input line.
mod shell;

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    shell::run_shell(&arguments[2]);
}
