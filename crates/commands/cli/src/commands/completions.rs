//! `completions`: a completion script for a shell.

use std::io::Write;

use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Arguments {
    shell: clap_complete::Shell,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        // The generator panics on a write error, such as a closed pipe.
        let mut script = Vec::new();
        clap_complete::generate(
            self.shell,
            &mut crate::CommandLine::command(),
            "silverbrook",
            &mut script,
        );
        Ok(std::io::stdout().write_all(&script)?)
    }
}
