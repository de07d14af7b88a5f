//! Archives count only while they are present and were read recently.

use std::fs;
use std::path::PathBuf;

use serde_json::Value;

use super::save_transfers;
use crate::epochs::mirror::Mirror;
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

const CONFIG: &str = "--config net/validator-0/node.toml";

/// Sets the clock 30 days ahead, and corrupts the reads of the file whose path ends in `CORRUPT_NAME` after
/// its header. The file's metadata does not change.
const SILENT_DAMAGE_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += 30 * 86400;
    return status;
}
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    char link[64], path[4096] = {0};
    ssize_t count = syscall(SYS_pread64, descriptor, buffer, length, offset);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (count > 100 && offset > 80 && readlink(link, path, sizeof path - 1) > 0
        && strstr(path, getenv("CORRUPT_NAME"))) ((char *)buffer)[0] ^= 1;
    return count;
}
"#;

fn list_files(workspace: &Workspace, directory: &str, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(workspace.get_path(directory)).unwrap().map(|it| it.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == extension)).collect()
}

fn has_verified_height(
    workspace: &Workspace,
    devnet: &Devnet,
    archives: &str,
    height: u64,
) -> bool {
    let root = devnet.get_genesis_root();
    let verify = format!("history verify --genesis-root {root} --genesis-file net/genesis.json");
    let output = workspace.run_command(&format!("{verify} --archive {archives}"));
    let report = output.stdout.parse::<Value>().unwrap_or_default();
    output.code == 0 && report["last_height"].as_u64() >= Some(height)
}

#[test]
fn validator_reports_an_absent_volume_and_finds_silent_damage_of_an_archive_within_a_month() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let height = save_transfers(&workspace, 2);
    devnet.kill_validators(&[0]);
    let path = "net/validator-0/node.toml";
    let keys = "archive_interval_seconds = 1\narchive_dir = \"../../archives\"";
    workspace.write_file(
        path,
        workspace.read_file(path).replace("archive_interval_seconds = 3600", keys),
    );
    devnet.restart_validator(&workspace, 0);
    let get_status = || workspace.run_command("status --cluster net --validator 0").stdout;
    wait_until("the status names the task", || {
        get_status().contains("maintenance fails: archiver")
    });
    workspace.expect_json(0, &format!("history init-archive {CONFIG}"));
    wait_until("the status has no such problem", || !get_status().contains("maintenance_fails"));
    wait_until("the heights are archived", || {
        has_verified_height(&workspace, &devnet, "archives", height)
    });
    let archive = list_files(&workspace, "archives", "archive").into_iter().min().unwrap();
    let name = archive.file_name().unwrap().to_str().unwrap();
    wait_until("the validator has recorded its check", || {
        let record = fs::read(workspace.get_path("archives/.checked")).unwrap_or_default();
        String::from_utf8_lossy(&record).contains(name)
    });
    devnet.stop_restarted_validator();

    workspace.compile_preload_library("damage", SILENT_DAMAGE_SOURCE);
    let variables = ["env", "LD_PRELOAD=./damage.so", &format!("CORRUPT_NAME={name}")];
    let _validator = devnet.start_validator(&workspace, 0, &variables);
    wait_until("the archive is replaced", || !archive.exists());
    assert!(has_verified_height(&workspace, &devnet, "archives", height));
}

#[test]
fn mirror_replaces_a_truncated_copy_of_an_archive() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let height = save_transfers(&workspace, 2);
    workspace.expect_json(0, &format!("history export {CONFIG} --output mirror/archives/"));
    let archive = list_files(&workspace, "mirror/archives", "archive").remove(0);
    let bytes = fs::read(&archive).unwrap();
    fs::write(&archive, &bytes[..bytes.len() / 2]).unwrap();
    let _mirror = Mirror::start(&workspace, "--cluster net");
    wait_until("the mirror's archives hold every height", || {
        has_verified_height(&workspace, &devnet, "mirror/archives", height)
    });
    assert_eq!(list_files(&workspace, "mirror/archives", "damaged").len(), 1);
}

/// Copies validator 0 to a volume, unmounts that, and runs `change_validator` before the next copies.
fn check_unmounted_volume(change_validator: impl FnOnce(&Workspace, &mut Devnet)) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    save_transfers(&workspace, 1);
    let commands = [
        format!("backup create {CONFIG} --output volume/data"),
        format!("history export {CONFIG} --output volume/archives/"),
    ];
    commands.iter().for_each(|command| _ = workspace.expect_json(0, command));
    fs::rename(workspace.get_path("volume"), workspace.get_path("unmounted")).unwrap();
    change_validator(&workspace, &mut devnet);
    for command in commands {
        workspace.expect_error(1, &command, "mount its volume");
        workspace.expect_json(0, &format!("{command} --new"));
    }
}

#[test]
fn backup_and_export_stop_at_a_volume_that_is_no_longer_mounted() {
    check_unmounted_volume(|_, _| {});
}

#[test]
fn wiped_validator_still_stops_at_a_volume_that_is_no_longer_mounted() {
    check_unmounted_volume(|workspace, devnet| {
        devnet.kill_validators(&[0]);
        fs::remove_dir_all(devnet.get_field(0, "data_dir")).unwrap();
        devnet.restart_validator(workspace, 0);
        save_transfers(workspace, 1);
        super::wait_until_ready(workspace);
    });
}
