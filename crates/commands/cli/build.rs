//! Sets `SILVERBROOK_COMMIT` to the checked-out commit, unless the builder has set it.

use std::path::Path;
use std::process::Command;

const VARIABLE: &str = "SILVERBROOK_COMMIT";

fn main() {
    println!("cargo::rerun-if-env-changed={VARIABLE}");
    // An unpacked copy of the source may lie inside an unrelated repository.
    if std::env::var_os(VARIABLE).is_some()
        || run_git("ls-files --error-unmatch build.rs").is_none()
    {
        return;
    }
    if let Some(commit) = run_git("rev-parse --short=10 HEAD") {
        println!("cargo::rustc-env={VARIABLE}={commit}");
    }
    let paths = run_git("rev-parse --git-path HEAD --git-path logs/HEAD").unwrap_or_default();
    for path in paths.lines().filter(|path| Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={path}");
    }
}

fn run_git(arguments: &str) -> Option<String> {
    let output = Command::new("git").args(arguments.split(' ')).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
