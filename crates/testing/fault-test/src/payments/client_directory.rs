//! The files of one client machine: a member's profile, and whatever the product stores beside it.

use std::fs;
use std::path::PathBuf;

use silverbrook_cli_support::keys::TRANSFER_KEY_FILE;
use silverbrook_types::MemberIndex;

use super::Run;
use crate::disk::copy_directory;

/// The option with which a command in the directory finds the ledger.
pub const PROFILE_OPTION: &str = "--profile profile.toml";

pub struct ClientDirectory {
    pub path: PathBuf,
    profile: String,
}

impl ClientDirectory {
    pub fn create(run: &Run, name: &str, member: MemberIndex) -> anyhow::Result<Self> {
        let urls: Vec<_> =
            run.manifest.validators.iter().map(|entry| entry.api_url.clone()).collect();
        Self::create_with_urls(run, name, member, &urls)
    }

    pub fn create_with_urls(
        run: &Run,
        name: &str,
        member: MemberIndex,
        urls: &[String],
    ) -> anyhow::Result<Self> {
        let profile = toml::to_string(&serde_json::json!({
            "genesis_root": run.manifest.genesis_root,
            "genesis_file": run.directory.get_genesis_directory().get_descriptor_path(),
            "transfer_key_file": run.directory.get_member_path(member.0, TRANSFER_KEY_FILE),
            "preferred_validator": member,
            "validator_urls": urls,
        }))?;
        let directory = Self { path: run.directory.0.join(name), profile };
        directory.write_profile()?;
        directory.save_copy()?;
        Ok(directory)
    }

    /// Leaves only the profile, as on a replacement machine.
    pub fn wipe_files(&self) -> std::io::Result<()> {
        fs::remove_dir_all(&self.path)?;
        self.write_profile()
    }

    pub fn save_copy(&self) -> std::io::Result<()> {
        if self.get_copy_path().exists() {
            fs::remove_dir_all(self.get_copy_path())?;
        }
        copy_directory(&self.path, &self.get_copy_path())
    }

    /// Puts back the files of the last [`Self::save_copy`].
    pub fn restore_copy(&self) -> std::io::Result<()> {
        fs::remove_dir_all(&self.path)?;
        copy_directory(&self.get_copy_path(), &self.path)
    }

    /// The log of the commands that ran here. It survives the faults.
    pub fn open_log(&self) -> std::io::Result<fs::File> {
        fs::File::options().create(true).append(true).open(self.path.with_extension("log"))
    }

    fn get_copy_path(&self) -> PathBuf {
        self.path.with_extension("old")
    }

    fn write_profile(&self) -> std::io::Result<()> {
        fs::create_dir(&self.path)?;
        fs::write(self.path.join("profile.toml"), &self.profile)
    }
}
