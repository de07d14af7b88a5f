//! Injects seeded faults, one at a time, into the validator processes that this process started.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use itertools::Itertools;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use silverbrook_api::paths;
use silverbrook_cli_support::cluster_directory::{ClusterDirectory, ValidatorEntry};
use silverbrook_client::Endpoint;
use silverbrook_devnet::supervisor::Supervisor;
use silverbrook_types::{Height, ValidatorIndex};
use tokio::time::{sleep, timeout};

use crate::disk::{copy_directory, damage_directory, limit_file_size};
use crate::record::Outage;
use crate::recorder::Recorder;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// SIGKILL and restart, of as many validators as the fault budget allows
    Kill,
    /// SIGSTOP and SIGCONT, within the fault budget
    Pause,
    /// A restart without the data directory, within the fault budget
    Wipe,
    /// A restart from an older copy of the data directory, within the fault budget
    Rollback,
    /// A restart with deleted, truncated and corrupt files, within the fault budget
    Damage,
    /// SIGKILL and restart, of more than a third
    KillQuorum,
    /// SIGSTOP and SIGCONT, of more than a third
    PauseQuorum,
    /// SIGKILL and restart, of every honest validator
    KillAll,
    /// Writes that tear and fail until the validator exits, within the fault budget. Linux only
    DiskFull,
    /// The same on more than a third
    DiskFullQuorum,
    /// New validator keys, within the fault budget. Under `payments`, new transfer keys too
    RotateKeys,
}

pub struct Injector<'a> {
    /// Receives each outage, if clients call single validators.
    pub recorder: Option<&'a Recorder>,
    /// The highest height that a client has verified.
    pub get_verified_height: &'a dyn Fn() -> Height,
    pub supervisor: &'a mut Supervisor,
    pub directory: &'a ClusterDirectory,
    pub entries: &'a mut [ValidatorEntry],
    /// The least time for which a fault lasts.
    pub fault_duration: Duration,
    /// Bound on each step of recovery.
    pub timeout: Duration,
}

/// The keys of `/v1/status` that the faults depend on.
#[derive(Deserialize)]
struct ValidatorStatus {
    phase: String,
    is_ready: bool,
    leader: ValidatorIndex,
}

impl Injector<'_> {
    /// Injects each of `faults` once per round, in random order.
    pub async fn inject_faults(
        mut self,
        faults: &[Fault],
        round_count: u32,
        seed: u64,
    ) -> anyhow::Result<()> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut faults = faults.to_vec();
        for _ in 0..round_count {
            faults.shuffle(&mut rng);
            for &fault in &faults {
                self.inject_into_random_targets(fault, &mut rng).await?;
            }
        }
        self.wait_for_recovery().await
    }

    /// First waits for recovery from the previous fault.
    pub async fn inject_into_random_targets(
        &mut self,
        fault: Fault,
        rng: &mut impl RngExt,
    ) -> anyhow::Result<()> {
        self.wait_for_recovery().await?;
        self.hold_state(self.fault_duration.mul_f64(rng.random())).await?;
        let targets = self.select_targets(fault, rng).await?;
        tracing::info!("injecting {fault:?} into validators {}", targets.iter().join(", "));
        let mut fault_rng = Xoshiro256PlusPlus::seed_from_u64(rng.random());
        let result = self.inject_fault(fault, &targets, &mut fault_rng).await;
        result.with_context(|| format!("during {fault:?}"))
    }

    /// The number of validators that `fault` may affect. A run that skipped it would pass untested.
    pub fn require_fault_budget(&self, fault: impl std::fmt::Debug) -> anyhow::Result<usize> {
        let count = self.get_fault_budget();
        ensure!(
            count > 0,
            "the byzantine validators leave no fault budget for {fault:?}; add validators, or select other faults"
        );
        Ok(count)
    }

    /// How many honest validators may fail beside the byzantine ones.
    fn get_fault_budget(&self) -> usize {
        let byzantine_count = self.entries.iter().filter(|entry| entry.is_byzantine()).count();
        self.get_max_faulty().saturating_sub(byzantine_count)
    }

    /// The most validators whose loss leaves more than two thirds.
    fn get_max_faulty(&self) -> usize {
        (self.entries.len() - 1) / 3
    }

    /// Half of the faults include the leader.
    async fn select_targets(
        &self,
        fault: Fault,
        rng: &mut impl RngExt,
    ) -> anyhow::Result<Vec<ValidatorIndex>> {
        let mut targets = list_honest_validators(self.entries);
        let count = match fault {
            Fault::KillAll => targets.len(),
            Fault::KillQuorum | Fault::PauseQuorum | Fault::DiskFullQuorum => {
                self.get_max_faulty() + 1
            }
            _ => self.require_fault_budget(fault)?,
        };
        targets.shuffle(rng);
        if let (true, Some(&source)) = (rng.random(), targets.choose(rng)) {
            let status = fetch_status(&self.entries[source.as_usize()].api_url).await;
            let leader = status.map(|status| status.leader);
            targets.sort_by_key(|&validator| Some(validator) != leader);
        }
        Ok(targets.into_iter().take(count).collect())
    }

    async fn inject_fault(
        &mut self,
        fault: Fault,
        targets: &[ValidatorIndex],
        rng: &mut impl RngExt,
    ) -> anyhow::Result<()> {
        if matches!(fault, Fault::Pause | Fault::PauseQuorum) {
            self.send_signal(targets, Signal::STOP)?;
            let result = self.hold_fault(targets).await;
            return self.send_signal(targets, Signal::CONT).and(result);
        } else if fault == Fault::RotateKeys {
            return self.rotate_keys(targets).await;
        }
        let data_directories = targets.iter().map(|v| self.entries[v.as_usize()].data_dir.clone());
        let data_directories = data_directories.collect_vec();
        match fault {
            Fault::DiskFull | Fault::DiskFullQuorum => {
                // Without an honest quorum a validator may never write, so further targets are killed.
                let (failing, others) =
                    targets.split_at(targets.len().min(self.get_fault_budget() + 1));
                self.fail_writes(failing, rng).await?;
                self.kill_validators(others).await?;
            }
            _ => self.kill_validators(targets).await?,
        }
        if fault == Fault::Rollback {
            for directory in &data_directories {
                copy_directory(directory, &directory.with_extension("old"))?;
            }
            self.start_validators(targets)?;
            self.wait_for_recovery().await?;
            self.hold_state(self.fault_duration).await?;
            self.kill_validators(targets).await?;
        }
        for directory in &data_directories {
            match fault {
                Fault::Wipe => std::fs::remove_dir_all(directory)?,
                Fault::Rollback => {
                    std::fs::remove_dir_all(directory)?;
                    std::fs::rename(directory.with_extension("old"), directory)?;
                }
                Fault::Damage => {
                    let descriptions = damage_directory(directory, rng)?;
                    tracing::info!("{}: {}", directory.display(), descriptions.join(", "));
                }
                _ => {}
            }
        }
        if let (Fault::Wipe | Fault::Rollback | Fault::Damage, Some(recorder)) =
            (fault, self.recorder)
        {
            let losses = targets.iter().map(|&validator| (validator, recorder.get_time_ms()));
            recorder.record.lock().disk_losses.get_or_insert_default().extend(losses);
        }
        let result = self.hold_fault(targets).await;
        self.start_validators(targets).and(result)
    }

    async fn rotate_keys(&self, targets: &[ValidatorIndex]) -> anyhow::Result<()> {
        // A recorder sends the same signed bytes to the end, so its transfer keys must stay valid.
        let keys =
            if self.recorder.is_some() { &["validator"][..] } else { &["validator", "transfer"] };
        for (member, key) in targets.iter().cartesian_product(keys) {
            let output = tokio::process::Command::new(&self.entries[member.as_usize()].command[0])
                .args(["rotate-key", "--key", key, "--member", &member.to_string()])
                .args(["--timeout", &self.timeout.as_secs_f64().to_string(), "--cluster"])
                .arg(&self.directory.0)
                .kill_on_drop(true)
                .output()
                .await?;
            ensure!(
                output.status.success(),
                "rotate-key: {}",
                String::from_utf8_lossy(&output.stderr)
            );
        }
        Ok(())
    }

    /// Without a quorum, also waits until each running validator has reported the delay.
    async fn hold_fault(&mut self, stopped: &[ValidatorIndex]) -> anyhow::Result<()> {
        let Some(recorder) = self.recorder.filter(|_| stopped.len() > self.get_max_faulty()) else {
            return self.hold_state(self.fault_duration).await;
        };
        let start_ms = recorder.get_time_ms();
        self.hold_state(self.fault_duration).await?;
        let mut reachable = list_honest_validators(self.entries);
        reachable.retain(|validator| !stopped.contains(validator));
        let outage = Outage { start_ms, end_ms: u64::MAX, reachable };
        let has_reported =
            |&validator: &_| recorder.record.lock().has_reported_delay(validator, &outage);
        let result = self
            .wait_until("each running validator reports the delay", async || {
                outage.reachable.iter().all(has_reported)
            })
            .await;
        recorder.record.lock().outages.push(Outage { end_ms: recorder.get_time_ms(), ..outage });
        result
    }

    /// Waits until every honest validator votes, which frees the fault budget, and a new height is final.
    pub async fn wait_for_recovery(&mut self) -> anyhow::Result<()> {
        for validator in list_honest_validators(self.entries) {
            let url = self.entries[validator.as_usize()].api_url.clone();
            let is_active = async || {
                let status = fetch_status(&url).await;
                status.is_some_and(|status| status.is_ready && status.phase == "active")
            };
            self.wait_until(&format!("validator {validator} votes"), is_active).await?;
        }
        let get_verified_height = self.get_verified_height;
        let height = get_verified_height();
        let has_advanced = async || get_verified_height() > height;
        self.wait_until(&format!("a height above {height} is final"), has_advanced).await
    }

    async fn wait_until(
        &mut self,
        description: &str,
        is_done: impl AsyncFn() -> bool,
    ) -> anyhow::Result<()> {
        let limit = self.timeout;
        let poll = async {
            while !is_done().await {
                self.hold_state(POLL_INTERVAL).await?;
            }
            Ok(())
        };
        let result = timeout(limit, poll).await;
        result.with_context(|| format!("timed out after {limit:?} waiting until {description}"))?
    }

    /// Fails if a validator exits by itself within `duration`.
    pub async fn hold_state(&mut self, duration: Duration) -> anyhow::Result<()> {
        tokio::select! {
            description = self.supervisor.wait_for_exit() => bail!(description),
            () = sleep(duration) => Ok(()),
        }
    }

    pub async fn kill_validators(&mut self, targets: &[ValidatorIndex]) -> anyhow::Result<()> {
        self.send_signal(targets, Signal::KILL)?;
        for _ in targets {
            let description = self.supervisor.wait_for_exit().await;
            ensure!(description.contains("SIGKILL"), description);
        }
        Ok(())
    }

    /// Returns once each target has stopped itself on a failed write.
    async fn fail_writes(
        &mut self,
        targets: &[ValidatorIndex],
        rng: &mut impl RngExt,
    ) -> anyhow::Result<()> {
        for &validator in targets {
            limit_file_size(
                self.get_pid(validator)?,
                &self.entries[validator.as_usize()].data_dir,
                rng,
            )?;
        }
        for _ in targets {
            let description = timeout(self.timeout, self.supervisor.wait_for_exit()).await;
            let description =
                description.context("a validator keeps running although its writes fail")?;
            ensure!(description.contains("exit status: 1;"), description);
            tracing::info!("{description}");
        }
        Ok(())
    }

    pub fn start_validators(&mut self, targets: &[ValidatorIndex]) -> anyhow::Result<()> {
        targets.iter().try_for_each(|validator| {
            let log_path = self.directory.get_log_path(validator.0);
            self.supervisor.start_validator(&mut self.entries[validator.as_usize()], log_path)
        })
    }

    fn send_signal(&self, targets: &[ValidatorIndex], signal: Signal) -> anyhow::Result<()> {
        targets
            .iter()
            .try_for_each(|&validator| Ok(kill_process(self.get_pid(validator)?, signal)?))
    }

    fn get_pid(&self, validator: ValidatorIndex) -> anyhow::Result<Pid> {
        let pid = self.entries[validator.as_usize()].pid.and_then(|pid| Pid::from_raw(pid as i32));
        pid.with_context(|| format!("validator {validator} was not started here"))
    }
}

pub fn list_honest_validators(entries: &[ValidatorEntry]) -> Vec<ValidatorIndex> {
    entries.iter().filter(|entry| !entry.is_byzantine()).map(|entry| entry.index).collect()
}

async fn fetch_status(api_url: &str) -> Option<ValidatorStatus> {
    let endpoint = Endpoint::new(api_url).ok()?;
    timeout(STATUS_TIMEOUT, endpoint.get_json(paths::STATUS)).await.ok()?.ok()
}
