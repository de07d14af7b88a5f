//! A stopped ledger whose validator 0 has pruned, with that validator's backup and archives, and the checks
//! of what each command on them promises.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Command;

use silverbrook_storage::{ArchiveReader, HistoryFiles, StorageError};
use silverbrook_types::{EpochHistory, Height};

use crate::epochs::CLUSTER;
use crate::epochs::restart::{delete_data_directories, wait_for_height};
use crate::harness::{BINARY, Devnet, Workspace, find_free_ports, wait_until};
use crate::storage::install_restart_with_options;

pub const DATA: &str = "net/validator-0/data";
pub const BACKUP: &str = "stores/backup";
pub const ARCHIVES: &str = "stores/archives";
const CONFIG: &str = "--config net/validator-0/node.toml";
/// Longer than the deduplication window, so that each run makes the previous one prunable.
const RUN_INTERVAL_SECONDS: i64 = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Create,
    /// A first backup, in place of the existing one.
    CreateFirst,
    Export,
    Prune,
    Restore,
}

pub struct Stores {
    pub workspace: Workspace,
    devnet: Devnet,
    epochs: EpochHistory,
    first_kept_height: u64,
    /// The height of each transfer of member 0.
    transfer_heights: Vec<u64>,
}

impl Operation {
    fn format_arguments(self) -> String {
        match self {
            Self::Create | Self::CreateFirst => format!("backup create {CONFIG} --output {BACKUP}"),
            Self::Export => format!("history export {CONFIG} --output {ARCHIVES}/"),
            Self::Prune => format!("history prune {CONFIG} --archive {ARCHIVES} --min-age-days 0"),
            Self::Restore => format!("backup restore {CONFIG} --backup {BACKUP}"),
        }
    }
}

/// Runs the ledger in the past, until the aggregate of validator 0 covers a snapshot of this run. Returns the
/// stopped devnet, and the heights of its transfers.
fn run_ledger(workspace: &Workspace, runs_ago: i64, change: Option<&str>) -> (Devnet, [u64; 3]) {
    let start = |arguments: &str| {
        let offset = -runs_ago * RUN_INTERVAL_SECONDS;
        let wrapper = format!(
            "env LD_PRELOAD={} CLOCK_OFFSET={offset}",
            workspace.get_path("fault.so").display()
        );
        workspace.start_process(format!("{wrapper} {} {arguments}", *BINARY).split(' '))
    };
    let port = find_free_ports(8).unwrap();
    let mut process = start(&format!(
        "devnet --dir net --validators 4 --base-port {port} --batch-interval-ms 100 --accounts 8 \
         --set storage.snapshot_interval_heights=1"
    ));
    process.wait_for_ready_line();
    let mut devnet = Devnet::new(workspace, process);
    let pay = || {
        let terms = format!("--from 0 --to 7 --amount 1 --reference {}", rand::random::<u64>());
        start(&format!("transfer {CLUSTER} {terms}")).expect_json(0)["height"].as_u64().unwrap()
    };
    let first_height = pay();
    if let Some(actions) = change {
        start(&format!("change propose --cluster net --output change.json {actions}"))
            .expect_json(0);
        start(&format!("change apply change.json {CLUSTER}")).expect_json(0);
    }
    let heights = [first_height, pay(), pay()];
    let flags = format!("--min-height {} --timeout 300 --output bundle", heights[2]);
    start(&format!("export-proof --url {} {flags}", devnet.get_field(0, "api_url"))).expect_json(0);
    devnet.process.send_signal(rustix::process::Signal::TERM);
    devnet.process.wait_for_exit();
    (devnet, heights)
}

impl Stores {
    /// The backup was started after a prune, so it needs its own log. The validator has heights that neither
    /// copy has yet, and archived ones that it may prune.
    pub fn new() -> Self {
        let workspace = Workspace::new();
        workspace.compile_preload_library("fault", include_str!("preload.c"));
        let run = |operation: Operation| workspace.expect_json(0, &operation.format_arguments());
        let mut transfer_heights = Vec::from(run_ledger(&workspace, 4, None).1);
        // Each run has its own segment, and a prune keeps the last height before the window.
        transfer_heights.extend(run_ledger(&workspace, 3, None).1);
        run(Operation::Export);
        transfer_heights.extend(run_ledger(&workspace, 2, Some("--set-quota 2=500")).1);
        run(Operation::Export);
        let first_kept_height = run(Operation::Prune)["first_height"].as_u64().unwrap();
        assert!(first_kept_height > transfer_heights[3], "{first_kept_height}");
        run(Operation::Create);
        let (devnet, heights) = run_ledger(&workspace, 1, None);
        transfer_heights.extend(heights);
        let genesis = serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
        let epochs = EpochHistory::new(genesis).unwrap();
        let stores = Self { workspace, devnet, epochs, first_kept_height, transfer_heights };
        stores.run_script("mkdir intact && cp -a net stores intact");
        stores
    }

    pub fn reset_files(&self) {
        self.run_script("rm -rf net stores && cp -a intact/net intact/stores .");
    }

    pub fn run_script(&self, script: &str) {
        let mut shell = Command::new("sh");
        let status = shell.args(["-c", script]).current_dir(self.workspace.get_path("")).status();
        assert!(status.unwrap().success(), "{script}");
    }

    /// The files under `directory`, sorted.
    pub fn list_files(&self, directory: &str) -> Vec<PathBuf> {
        let entries = walkdir::WalkDir::new(self.workspace.get_path(directory)).sort_by_file_name();
        let files = entries.into_iter().flatten().filter(|entry| entry.file_type().is_file());
        files.map(walkdir::DirEntry::into_path).collect()
    }

    /// Runs `operation` with the `variables` of the preloaded library, and returns whether it exits with 0.
    /// No command may lose a height, and a successful `create` must verify.
    pub fn run_operation(&self, operation: Operation, variables: &[(&str, String)]) -> bool {
        match operation {
            Operation::Restore => self.run_script(&format!("rm -rf {DATA}")),
            Operation::CreateFirst => {
                self.run_script(&format!(
                    "rm -rf {BACKUP} {DATA}/outputs net/validator-0/used-outputs-*"
                ));
            }
            Operation::Create | Operation::Export | Operation::Prune => {}
        }
        let intact_heights = self.list_intact_heights();
        let mut command = self.workspace.build_command(&operation.format_arguments());
        let output = command
            .env("LD_PRELOAD", "./fault.so")
            .envs(variables.iter().cloned())
            .output()
            .unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        println!("  {operation:?}: {}: {}", output.status, log.lines().last().unwrap_or_default());
        assert!(!log.contains("panicked"), "{log}");
        let lost_heights = &intact_heights - &self.list_intact_heights();
        assert!(
            lost_heights.is_empty(),
            "{operation:?} has lost the last copy of {lost_heights:?}"
        );
        if output.status.success()
            && matches!(operation, Operation::Create | Operation::CreateFirst)
        {
            assert!(self.is_backup_verified(), "`create` has exited with 0, and `verify` has not");
        }
        output.status.success()
    }

    pub fn is_backup_verified(&self) -> bool {
        let output =
            self.workspace.run_command(&format!("backup verify {CONFIG} --backup {BACKUP}"));
        println!(
            "  Verify: exit {}: {}",
            output.code,
            output.stderr.lines().last().unwrap_or_default()
        );
        output.code == 0
    }

    /// The restored directory has the quotas, and a page or a batch of each pruned height.
    pub fn check_restored_files(&self) {
        let parse_heights = |path: &PathBuf| {
            let (first, last) = path.file_stem()?.to_str()?.split_once('-')?;
            Some(first.parse().ok()?..=last.parse().ok()?)
        };
        let segments =
            ["own-log", "history"].map(|it| self.list_files(&format!("{DATA}/{it}"))).concat();
        let covered: BTreeSet<u64> = segments.iter().filter_map(parse_heights).flatten().collect();
        assert!(
            (1..self.first_kept_height).all(|height| covered.contains(&height)),
            "{segments:?}"
        );
        assert_eq!(self.list_files(&format!("{DATA}/quotas")).len(), 1, "the quotas are absent");
    }

    /// Restarts the ledger from the restored directory alone. It must pay, and serve its member's whole feed.
    pub fn check_restart(&self) {
        let (workspace, devnet) = (&self.workspace, &self.devnet);
        self.check_restored_files();
        delete_data_directories(devnet, &[1, 2, 3]);
        install_restart_with_options(workspace, "");
        let change: serde_json::Value = workspace.read_file("restart.json").parse().unwrap();
        let restart_height =
            change["proposal"]["actions"][0]["restart"]["height"].as_u64().unwrap();
        let kept_count = self.transfer_heights.partition_point(|&height| height <= restart_height);
        assert!(
            kept_count >= 9,
            "the restart at height {restart_height} discards heights of the backup"
        );
        let _validators = [0, 1, 2, 3].map(|index| devnet.start_validator(workspace, index, &[]));
        let transfer = format!("transfer {CLUSTER} --from 1 --to 7 --amount 1");
        let height = workspace.expect_json(0, &transfer)["height"].as_u64().unwrap();
        let expected_balance = (1_000_000_001 + kept_count).to_string();
        assert_eq!(wait_for_height(workspace, 1, height)["balance"], expected_balance);
        wait_until("the restored validator serves its member's whole feed", || {
            let feed = workspace
                .run_command(&format!("feed {CLUSTER} --member 0 --validator 0 --cursor 1-0"));
            feed.code == 0 && feed.stdout.matches("\"applied\"").count() == kept_count
        });
    }

    /// The heights that an archive can supply, or the validator unless it had pruned them before.
    fn list_intact_heights(&self) -> BTreeSet<u64> {
        let epochs = self.epochs.copy_through(Default::default());
        let mut heights = BTreeSet::new();
        for path in
            self.list_files(ARCHIVES).iter().filter(|it| it.extension() == Some("archive".as_ref()))
        {
            let batches = ArchiveReader::open(path, &epochs).into_iter().flatten().flatten();
            heights.extend(batches.map(|finalized| finalized.header().height.0));
        }
        let [data, no_archives] = [DATA, "absent"].map(|name| self.workspace.get_path(name));
        if let Ok(files) = HistoryFiles::open(&data, &no_archives, &epochs) {
            let is_stored = |&height: &u64| {
                files
                    .visit_batches(Height(height)..=Height(height), |_| Ok::<_, StorageError>(()))
                    .is_ok()
            };
            heights.extend((self.first_kept_height..=files.get_last_height().0).filter(is_stored));
        }
        heights
    }
}
