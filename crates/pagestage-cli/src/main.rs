//! The `pagestage` program.

fn main() -> std::process::ExitCode {
    pagestage_cli::run_program()
}
