//! The clients of a run: open-loop requests, retries and reads, then the final observations.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use itertools::Itertools;
use rand::RngExt;
use silverbrook_client::Client;
use silverbrook_types::{AccountId, Height, MemberIndex, TransferKey, ValidatorIndex};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

use crate::recorder::Recorder;
use crate::requests::{
    LONG_EXPIRY_MS, MEAN_OPERATION_COUNT, RequestGenerator, SHORT_EXPIRY_MS, draw_skewed_index,
};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// About this many requests, spread over the run, are sent again to each validator at the end.
const FINAL_RETRY_COUNT: usize = 200;

pub struct Traffic {
    recorder: Arc<Recorder>,
    generator: RequestGenerator,
    /// By member. Each prefers the member's own validator.
    clients: Vec<Client>,
    honest_validators: Vec<ValidatorIndex>,
    submissions: JoinSet<bool>,
}

impl Traffic {
    pub fn new(recorder: Arc<Recorder>, keys: Vec<TransferKey>, seed: u64) -> anyhow::Result<Self> {
        let committee = recorder.client.committee();
        let clients = committee.validators().map(|index| recorder.client.prefer_validator(index));
        let clients = clients.try_collect()?;
        let accounts = recorder.record.lock().initial_state.value.accounts.clone();
        let rules_version = recorder.client.epochs().get_latest().descriptor.rules_version;
        let generator =
            RequestGenerator::new(seed, committee.genesis_root(), keys, accounts, rules_version);
        let honest_validators = recorder.record.lock().list_honest_validators();
        Ok(Self { recorder, generator, clients, honest_validators, submissions: JoinSet::new() })
    }

    /// Sends `rate` operations a second until `faults` completes, then records the final views.
    pub async fn run_traffic(
        mut self,
        rate: f64,
        faults: impl Future<Output = anyhow::Result<()>>,
    ) {
        let recorder = self.recorder.clone();
        let result = tokio::select! {
            result = faults => result,
            () = self.send_load(rate) => Ok(()),
        };
        result.inspect_err(|error| recorder.add_failure(error)).ok();
        tracing::info!("the faults have ended; resolving {} calls", self.submissions.len());
        while self.submissions.join_next().await.is_some() {}
        self.observe_final_state().await.inspect_err(|error| recorder.add_failure(error)).ok();
    }

    /// Never completes.
    async fn send_load(&mut self, rate: f64) {
        self.start_request();
        let mut probes = JoinSet::new();
        for &validator in &self.honest_validators {
            probes.spawn(retry_requests(self.recorder.clone(), validator));
        }
        for (validator, client) in (0..).map(ValidatorIndex).zip(&self.clients) {
            let is_honest = self.honest_validators.contains(&validator);
            let (recorder, client) = (self.recorder.clone(), client.clone());
            probes.spawn(read_accounts(recorder, client, is_honest.then_some(validator)));
        }
        let mut ticks = interval(Duration::from_secs_f64(MEAN_OPERATION_COUNT / rate));
        loop {
            ticks.tick().await;
            self.start_request();
            while self.submissions.try_join_next().is_some() {}
        }
    }

    fn start_request(&mut self) {
        let (member, kind) = (self.generator.draw_member(), self.generator.rng.random_range(0..20));
        if kind == 0 {
            let request_index =
                self.recorder.add_request(self.generator.create_forgery(member), true);
            return self.start_post(request_index);
        }
        let expiry_ms = match kind {
            1..=3 => self.generator.rng.random_range(0..SHORT_EXPIRY_MS),
            _ => LONG_EXPIRY_MS,
        };
        let signed = self.generator.create_request(member, expiry_ms);
        let (key, expiry_ms) = (signed.request.key, signed.request.expiry_ms);
        let request_index = self.recorder.add_request(signed, false);
        self.start_submission(member, request_index);
        match kind {
            // Other contents under the same id, through another validator.
            1 => {
                let conflicting = self.generator.create_request_with_key(key, expiry_ms);
                let request_index = self.recorder.add_request(conflicting, false);
                let other_member = self.generator.draw_member();
                self.start_submission(other_member, request_index);
            }
            // The same bytes through several validators at once.
            2 | 4 | 5 => (0..3).for_each(|_| self.start_post(request_index)),
            _ => {}
        }
    }

    fn start_submission(&mut self, member: MemberIndex, request_index: usize) {
        let (recorder, client) = (self.recorder.clone(), self.clients[member.as_usize()].clone());
        self.submissions
            .spawn(async move { recorder.submit_with_failover(&client, request_index).await });
    }

    fn start_post(&mut self, request_index: usize) {
        let (recorder, validator) =
            (self.recorder.clone(), ValidatorIndex(self.generator.draw_member().0));
        self.submissions
            .spawn(async move { recorder.post_request(validator, request_index).await });
    }

    async fn observe_final_state(&mut self) -> anyhow::Result<()> {
        let recorder = self.recorder.clone();
        let result = timeout(recorder.timeout, self.save_request_of_each_member()).await;
        result.context("after the faults ended, not every member could save a request")?;
        let retries = self.honest_validators.iter().map(|&index| retry_sample(&recorder, index));
        for result in join_all(retries).await {
            result.inspect_err(|error| recorder.add_failure(error)).ok();
        }
        let heights = |record: &super::record::Record| {
            record.iterate_certificates().map(|(_, certificate)| certificate.statement.height).max()
        };
        let height = heights(&recorder.record.lock()).unwrap_or_default();
        tracing::info!("reading each validator's state, audit and headers at height {height}");
        let views = self.honest_validators.iter().map(|&v| recorder.read_final_view(v, height));
        for result in join_all(views).await {
            result.inspect_err(|error| recorder.add_failure(error)).ok();
        }
        Ok(())
    }

    async fn save_request_of_each_member(&mut self) {
        let mut members = (0..self.clients.len() as u16).map(MemberIndex).collect_vec();
        while !members.is_empty() {
            let submissions = members.iter().map(|&member| {
                let signed = self.generator.create_request(member, LONG_EXPIRY_MS);
                let request_index = self.recorder.add_request(signed, false);
                self.recorder.submit_with_failover(&self.clients[member.as_usize()], request_index)
            });
            let results = members.iter().zip(join_all(submissions).await);
            members = results.filter(|(_, is_saved)| !is_saved).map(|(&m, _)| m).collect();
        }
    }
}

/// Sends `validator` the bytes of the newest request and of a random one, in turn.
async fn retry_requests(recorder: Arc<Recorder>, validator: ValidatorIndex) {
    for is_newest in [true, false].into_iter().cycle() {
        let count = recorder.record.lock().requests.len();
        let request_index = if is_newest { count - 1 } else { rand::random_range(0..count) };
        recorder.post_request(validator, request_index).await;
        sleep(PROBE_INTERVAL).await;
    }
}

/// Reads through `client`, and from `validator` alone with and without a minimum height.
async fn read_accounts(recorder: Arc<Recorder>, client: Client, validator: Option<ValidatorIndex>) {
    let id_count = recorder.record.lock().initial_state.value.accounts.len() + 100;
    let draw_id = || AccountId(draw_skewed_index(&mut rand::rng(), id_count) as u32);
    let read_with_failover = async {
        loop {
            recorder.read_with_failover(&client, draw_id()).await;
            sleep(PROBE_INTERVAL).await;
        }
    };
    let read_directly = async {
        let Some(validator) = validator else { return };
        loop {
            recorder.read_account(validator, draw_id(), Height(0)).await;
            recorder.read_account(validator, draw_id(), client.get_verified_height()).await;
            sleep(PROBE_INTERVAL).await;
        }
    };
    tokio::join!(read_with_failover, read_directly);
}

/// Has `validator` repeat the verdict of requests from the whole run.
async fn retry_sample(recorder: &Recorder, validator: ValidatorIndex) -> anyhow::Result<()> {
    let indices = recorder.record.lock().requests.iter().positions(|r| !r.is_forged).collect_vec();
    for &request_index in indices.iter().step_by(indices.len().div_ceil(FINAL_RETRY_COUNT)) {
        let retry = async {
            while !recorder.post_request(validator, request_index).await {
                sleep(PROBE_INTERVAL).await;
            }
        };
        timeout(recorder.timeout, retry).await.with_context(|| {
            format!("validator {validator} has no verdict on request {request_index}")
        })?;
    }
    Ok(())
}
