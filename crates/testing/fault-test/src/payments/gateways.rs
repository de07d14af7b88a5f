//! A member's two gateway processes, and their faults.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use silverbrook_cli_support::keys::{KeyKind, write_key_file};
use silverbrook_devnet::gateway::GatewayProcess;
use silverbrook_types::MemberIndex;
use tokio::time::{sleep, timeout};

use super::binary::{parse_result, send_signal};
use super::client_directory::{ClientDirectory, PROFILE_OPTION};
use super::record::DAILY_LIMIT;
use super::{Rng, Run};

pub const GATEWAY_COUNT: usize = 2;
const LIMITED_TOKEN_COUNT: usize = 128;
/// By gateway. Calls expire during a partition on one, and outlast it on the other.
const EXPIRY_OPTIONS: [&str; GATEWAY_COUNT] = ["", "--expiry 8"];

/// The URL of each gateway, while its process exists.
pub type GatewayUrls = Arc<Mutex<[Option<String>; GATEWAY_COUNT]>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum GatewayFault {
    /// SIGKILL and restart, of one gateway
    Kill,
    /// SIGSTOP and SIGCONT, for up to four times the fault duration
    Pause,
    /// A restart without its files
    Wipe,
    /// A restart with the files that it had at an earlier `kill`
    Rollback,
    /// `kill` of both gateways of a member
    KillBoth,
    /// `wipe` of both
    WipeBoth,
    /// `rollback` of both
    RollbackBoth,
}

pub struct GatewayPair<'a> {
    pub member: MemberIndex,
    pub token: String,
    pub urls: GatewayUrls,
    run: &'a Run,
    directories: Vec<ClientDirectory>,
    processes: [Option<GatewayProcess>; GATEWAY_COUNT],
}

/// Returns the tokens with a daily limit, which the gateways of all members accept.
pub async fn add_limited_tokens(run: &Run) -> anyhow::Result<Arc<[String]>> {
    let mut tokens = Vec::new();
    for index in 0..LIMITED_TOKEN_COUNT {
        let arguments = format!(
            "token add --tokens tokens.toml --name desk-{index} --max-daily-amount={DAILY_LIMIT}"
        );
        let result: serde_json::Value =
            parse_result(run.binary.run_command(&run.directory.0, &arguments).await?)?;
        tokens.push(result["token"].as_str().context("`token add` printed no token")?.to_owned());
    }
    Ok(tokens.into())
}

impl<'a> GatewayPair<'a> {
    pub async fn start(run: &'a Run, member: MemberIndex) -> anyhow::Result<Self> {
        let token = rand::random();
        let token_path = run.directory.0.join(format!("gateway-{member}.token"));
        write_key_file(&token_path, KeyKind::GatewayToken, &token)?;
        let mut pair = Self {
            member,
            token: hex::encode(token),
            urls: GatewayUrls::default(),
            run,
            directories: Vec::new(),
            processes: Default::default(),
        };
        for index in 0..GATEWAY_COUNT {
            let name = format!("gateway-{member}-{index}");
            pair.directories.push(ClientDirectory::create_with_urls(
                run,
                &name,
                member,
                &run.network.gateway_urls[index],
            )?);
            pair.start_gateway(index).await?;
        }
        Ok(pair)
    }

    /// Injects `faults` in random order, again and again, until the validators' faults end.
    pub async fn inject_faults(
        &mut self,
        faults: &[GatewayFault],
        duration: Duration,
        mut rng: Rng,
    ) -> anyhow::Result<()> {
        let mut faults = faults.to_vec();
        faults.shuffle(&mut rng);
        for &fault in faults.iter().cycle() {
            sleep(duration.mul_f64(rng.random_range(1.0..3.0))).await;
            if self.run.faults_ended.initialized() {
                break;
            }
            let result = self.inject_fault(fault, duration, &mut rng).await;
            result.with_context(|| {
                format!("during {fault:?} of member {}'s gateways", self.member)
            })?;
        }
        Ok(())
    }

    async fn inject_fault(
        &mut self,
        fault: GatewayFault,
        duration: Duration,
        rng: &mut Rng,
    ) -> anyhow::Result<()> {
        use GatewayFault::*;
        let index = rng.random_range(0..GATEWAY_COUNT);
        let targets = match fault {
            Kill | Pause | Wipe | Rollback => index..index + 1,
            KillBoth | WipeBoth | RollbackBoth => 0..GATEWAY_COUNT,
        };
        let (member, time_ms) = (self.member, self.run.get_time_ms());
        tracing::info!(
            "injecting {fault:?} into gateways {targets:?} of member {member} at {time_ms} ms"
        );
        self.run.add_fault("Gateway", fault);
        if let (Pause, Some(process)) = (fault, &self.processes[index]) {
            send_signal(&process.child, Signal::STOP)?;
            sleep(duration.mul_f64(rng.random_range(0.0..4.0))).await;
            return Ok(send_signal(&process.child, Signal::CONT)?);
        }
        for index in targets.clone() {
            self.kill_gateway(index).await?;
        }
        for directory in &self.directories[targets.clone()] {
            match fault {
                Kill | KillBoth | Pause => directory.save_copy()?,
                Wipe | WipeBoth => directory.wipe_files()?,
                Rollback | RollbackBoth => directory.restore_copy()?,
            }
        }
        // After an immediate restart, the requests of the previous process are still in flight.
        sleep(if rng.random() { duration } else { Duration::ZERO }).await;
        for index in targets {
            self.start_gateway(index).await?;
        }
        Ok(())
    }

    async fn start_gateway(&mut self, index: usize) -> anyhow::Result<()> {
        let (directory, member) = (&self.directories[index], self.member);
        let create = if directory.path.join("data").exists() { "" } else { "--create" };
        let arguments = format!(
            "gateway {PROFILE_OPTION} --data-dir data --token-file ../gateway-{member}.token {create} \
             --tokens ../tokens.toml {}",
            EXPIRY_OPTIONS[index]
        );
        let mut command = self.run.binary.create_command(&directory.path, &arguments);
        command.stderr(directory.open_log()?);
        let start = async { timeout(self.run.timeout, GatewayProcess::start(command)).await? };
        let process =
            start.await.with_context(|| format!("see {}.log", directory.path.display()))?;
        self.urls.lock()[index] = Some(process.url.clone());
        self.processes[index] = Some(process);
        Ok(())
    }

    async fn kill_gateway(&mut self, index: usize) -> anyhow::Result<()> {
        self.urls.lock()[index] = None;
        let Some(mut process) = self.processes[index].take() else { return Ok(()) };
        if let Some(status) = process.child.try_wait()? {
            bail!("gateway {index} ended by itself with {status}");
        }
        Ok(process.child.kill().await?)
    }
}
