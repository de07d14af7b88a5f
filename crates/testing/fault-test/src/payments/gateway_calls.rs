//! A trading system behind a load balancer: it retries each key on either gateway until it has a result.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use itertools::Itertools;
use jiff::Timestamp;
use rand::RngExt;
use reqwest::header::AUTHORIZATION;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::{Height, MemberIndex};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};
use uuid::Uuid;

use super::gateways::{GATEWAY_COUNT, GatewayPair, GatewayUrls};
use super::record::{
    Call, Constraint, Interface, OVERDRAFT, Payment, Refusal, Response, SavedTransfer,
};
use super::{POLL_INTERVAL, Rng, Run};
use crate::requests::draw_skewed_index;

pub const WAIT_MS: u64 = 3_000;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// New keys wait while this many have no result.
const MAX_UNRESOLVED_KEYS: usize = 16_384;
/// About this many keys of each member, spread over the run, are sent again to each gateway at the end.
const FINAL_RETRY_COUNT: usize = 2_000;
const FINAL_RETRY_CONCURRENCY: usize = 256;
/// Every limited token uses the same keys.
const KEYS_PER_LIMITED_TOKEN: usize = 16;
/// This many calls of a limited token start together.
const LIMITED_CALLS_PER_BURST: usize = 4;
/// A deadline is less than this far ahead, and mostly so near that it races with ordering.
const MAX_DEADLINE_DELAY_MS: usize = 10_000;

pub struct GatewayClient {
    pub member: MemberIndex,
    run: Arc<Run>,
    http: reqwest::Client,
    token: String,
    limited_tokens: Arc<[String]>,
    limited_payment_count: AtomicUsize,
    urls: GatewayUrls,
}

/// What a client does with a key.
#[derive(Clone, Copy)]
enum Behaviour {
    Pay,
    PayThroughBothAtOnce,
    PayAndAskTheOther,
    PayAndReuseKey,
    LookUp,
}

#[derive(Deserialize)]
struct Submission {
    height: Height,
    results: Vec<OperationResult>,
}

#[derive(Deserialize)]
struct OperationResult {
    status: String,
    index: u32,
}

#[derive(Deserialize)]
struct Problem {
    code: String,
    detail: String,
    retry_after_ms: Option<u64>,
}

/// Sends `rate` new keys a second, and repeats earlier ones, until the faults end.
pub async fn send_keys(run: &Run, clients: &[Arc<GatewayClient>], rate: u32, mut rng: Rng) {
    let (mut tasks, mut ticks) = (JoinSet::new(), interval(Duration::from_secs(1) / rate));
    let mut sent = Vec::new();
    while !run.faults_ended.initialized() {
        ticks.tick().await;
        while tasks.try_join_next().is_some() {}
        if tasks.len() >= MAX_UNRESOLVED_KEYS {
            continue;
        }
        let client = &clients[draw_skewed_index(&mut rng, clients.len())];
        let gateway = rng.random_range(0..GATEWAY_COUNT);
        let payment_index = client.add_payment(gateway, rng.random_ratio(1, 2), &mut rng);
        sent.push((client, payment_index));
        let behaviour = match rng.random_range(0..20) {
            0..=2 => Behaviour::PayThroughBothAtOnce,
            3 => Behaviour::PayAndAskTheOther,
            4 => Behaviour::PayAndReuseKey,
            _ => Behaviour::Pay,
        };
        tasks.spawn(client.clone().use_key(payment_index, gateway, behaviour));
        match rng.random_range(0..50) {
            0 => {
                for (offset, index) in
                    client.add_payments_with_one_key(gateway, &mut rng).into_iter().enumerate()
                {
                    tasks.spawn(client.clone().use_key(
                        index,
                        (gateway + offset) % GATEWAY_COUNT,
                        Behaviour::Pay,
                    ));
                }
            }
            1 | 2 => {
                for _ in 0..LIMITED_CALLS_PER_BURST {
                    let Some(index) = client.add_limited_payment(gateway, &mut rng) else { break };
                    let behaviour = draw_behaviour_with_both_gateways(&mut rng);
                    tasks.spawn(client.clone().use_key(index, gateway, behaviour));
                }
            }
            3..=6 => {
                let index = client.add_payment_with_deadline(gateway, &mut rng);
                let behaviour = draw_behaviour_with_both_gateways(&mut rng);
                tasks.spawn(client.clone().use_key(index, gateway, behaviour));
            }
            _ => {}
        }
        if rng.random_ratio(1, 4) {
            let (client, payment_index) =
                sent[sent.len() - 1 - draw_skewed_index(&mut rng, sent.len())];
            let behaviour = if rng.random() { Behaviour::Pay } else { Behaviour::LookUp };
            tasks.spawn(client.clone().use_key(payment_index, gateway, behaviour));
        }
    }
    tasks.join_all().await;
}

fn draw_behaviour_with_both_gateways(rng: &mut Rng) -> Behaviour {
    if rng.random() { Behaviour::PayThroughBothAtOnce } else { Behaviour::PayAndAskTheOther }
}

impl GatewayClient {
    pub fn new(
        run: Arc<Run>,
        pair: &GatewayPair,
        limited_tokens: Arc<[String]>,
    ) -> anyhow::Result<Self> {
        let builder = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
        let http = builder.timeout(CALL_TIMEOUT).tls_certs_only([]).build()?;
        Ok(Self {
            member: pair.member,
            run,
            http,
            token: pair.token.clone(),
            limited_tokens,
            limited_payment_count: AtomicUsize::new(0),
            urls: pair.urls.clone(),
        })
    }

    /// Has each gateway alone pay a new key, and repeat the results of keys from the whole run.
    pub async fn retry_sample_on_each_gateway(&self) {
        let is_own = |payment: &Payment| payment.member == self.member && payment.key.is_some();
        let indices = self.run.record.lock().payments.iter().positions(is_own).collect_vec();
        for gateway in 0..GATEWAY_COUNT {
            let new_index = self.add_payment(gateway, true, &mut rand::make_rng());
            let sample = indices.iter().copied().step_by(indices.len() / FINAL_RETRY_COUNT + 1);
            let retries = stream::iter(sample.chain([new_index])).for_each_concurrent(
                FINAL_RETRY_CONCURRENCY,
                async |index| {
                    self.post_until_final(index, &[gateway]).await;
                },
            );
            if self.run.run_until_deadline(retries).await.is_none() {
                let failure =
                    format!("gateway {gateway} of member {} gives no result", self.member);
                self.run.record.lock().failures.push(failure);
            }
        }
    }

    pub async fn is_ready(&self, gateway: usize) -> bool {
        let Some(url) = self.urls.lock()[gateway].clone() else { return false };
        let response = self.http.get(format!("{url}/ready")).send().await;
        response.is_ok_and(|response| response.status().is_success())
    }

    /// The response to a successful call, or else what its failure means for a payment.
    pub async fn call_gateway<T: DeserializeOwned>(
        &self,
        gateway: usize,
        (method, path): (Method, &str),
        add_content: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, Response> {
        let url = self.urls.lock()[gateway].clone();
        let url = url.ok_or_else(|| Response::Pending("stopped".to_owned()))?;
        let request =
            self.http.request(method, format!("{url}/v1/{path}")).bearer_auth(&self.token);
        let convert_error = |error: reqwest::Error| match error.is_timeout() {
            true => Response::Pending("timeout".to_owned()),
            false => Response::Interrupted,
        };
        let response = add_content(request).send().await.map_err(convert_error)?;
        let (status, body) = (response.status(), response.bytes().await.map_err(convert_error)?);
        let describe_body =
            |error| Response::Unexpected(format!("{status} with {body:?}: {error}"));
        if status.is_success() {
            return serde_json::from_slice(&body).map_err(describe_body);
        }
        let Problem { code, detail, retry_after_ms } =
            serde_json::from_slice(&body).map_err(describe_body)?;
        Err(match code.as_str() {
            "unknown_request" | "request_expired" => Response::Unpaid(code),
            "history_pruned" => Response::Pruned,
            "request_conflict" => Response::Refused(Refusal::Conflict),
            "limit_exceeded" => Response::Refused(Refusal::LimitExceeded),
            "deadline_passed" => Response::Refused(Refusal::DeadlinePassed),
            "not_ready" if detail.contains("daily limit cannot be checked") => Response::Pruned,
            "not_ready" => Response::Pending(code),
            _ if retry_after_ms.is_some() => Response::Pending(code),
            _ => Response::Unexpected(format!("{code}: {detail}")),
        })
    }

    fn add_payment(&self, gateway: usize, is_uuid: bool, rng: &mut Rng) -> usize {
        let payment = self.draw_payment(gateway, is_uuid, rng);
        self.run.record.lock().add_payment(payment)
    }

    fn add_payments_with_one_key(&self, gateway: usize, rng: &mut Rng) -> [usize; 2] {
        let first = self.draw_payment(gateway, rng.random(), rng);
        let second = Payment { key: first.key.clone(), ..self.draw_payment(gateway, false, rng) };
        let mut record = self.run.record.lock();
        let [first, second] = [first, second].map(|payment| record.add_payment(payment));
        record.constraints.extend([
            (first, Constraint::SharedKey(second)),
            (second, Constraint::SharedKey(first)),
        ]);
        [first, second]
    }

    fn add_payment_with_deadline(&self, gateway: usize, rng: &mut Rng) -> usize {
        let payment = self.draw_payment(gateway, rng.random(), rng);
        let deadline_ms = get_unix_time_ms() + draw_skewed_index(rng, MAX_DEADLINE_DELAY_MS) as u64;
        let mut record = self.run.record.lock();
        let index = record.add_payment(payment);
        record.constraints.insert(index, Constraint::Deadline(deadline_ms));
        index
    }

    /// `None` once all limited tokens are used up.
    fn add_limited_payment(&self, gateway: usize, rng: &mut Rng) -> Option<usize> {
        let count = self.limited_payment_count.fetch_add(1, Ordering::Relaxed);
        let token_index = count / KEYS_PER_LIMITED_TOKEN;
        self.limited_tokens.get(token_index)?;
        let key = Some(format!("order-{}", count % KEYS_PER_LIMITED_TOKEN));
        let payment = Payment { key, ..self.draw_payment(gateway, false, rng) };
        let mut record = self.run.record.lock();
        let index = record.add_payment(payment);
        record.constraints.insert(index, Constraint::DailyLimit(token_index));
        Some(index)
    }

    /// Replaces the token of `request` if the payment at `index` has a limited one.
    fn select_token(&self, index: usize, request: RequestBuilder) -> RequestBuilder {
        let Some(&Constraint::DailyLimit(token_index)) =
            self.run.record.lock().constraints.get(&index)
        else {
            return request;
        };
        let value = format!("Bearer {}", self.limited_tokens[token_index]);
        request.headers(value.parse().map(|value| (AUTHORIZATION, value)).into_iter().collect())
    }

    fn draw_payment(&self, gateway: usize, is_uuid: bool, rng: &mut Rng) -> Payment {
        let transfer_count = if rng.random_ratio(1, 10) { rng.random_range(2..6) } else { 1 };
        let mut transfers =
            (0..transfer_count).map(|_| self.run.draw_transfer(self.member, rng)).collect_vec();
        if rng.random_ratio(1, 20) {
            transfers[0].amount = OVERDRAFT;
        }
        let created_ms = self.run.get_time_ms();
        let key = match is_uuid {
            true => Uuid::now_v7().to_string(),
            false => format!("trade-{}", transfers[0].reference),
        };
        let (member, interface) = (self.member, Interface::Post(gateway));
        Payment { member, interface, key: Some(key), transfers, created_ms }
    }

    async fn use_key(self: Arc<Self>, index: usize, gateway: usize, behaviour: Behaviour) {
        let other = (gateway + 1) % GATEWAY_COUNT;
        let (order, reverse_order) = ([gateway, other], [other, gateway]);
        let pay = self.post_until_final(index, &order);
        let calls = async {
            match behaviour {
                Behaviour::Pay => _ = pay.await,
                Behaviour::PayThroughBothAtOnce => {
                    tokio::join!(pay, self.post_until_final(index, &reverse_order));
                }
                Behaviour::PayAndAskTheOther => {
                    pay.await;
                    self.look_up_key(index, other).await;
                    self.post_until_final(index, &reverse_order).await;
                }
                Behaviour::PayAndReuseKey => {
                    if pay.await {
                        self.post_conflict(index, other).await;
                    }
                }
                Behaviour::LookUp => self.look_up_key(index, gateway).await,
            }
        };
        self.run.run_until_deadline(calls).await;
    }

    /// Tries `gateways` in turn. Returns whether the payment was saved.
    async fn post_until_final(&self, index: usize, gateways: &[usize]) -> bool {
        let payment = self.get_payment(index);
        loop {
            for &gateway in gateways {
                let start_ms = self.run.get_time_ms();
                let response = self.post_payment(gateway, index, &payment).await;
                let (is_final, is_saved) = (response.is_final(), response.is_saved());
                self.add_call(index, Interface::Post(gateway), start_ms, response);
                if is_final {
                    return is_saved;
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends another amount under a saved key. If that executes, the ledger has a transfer of no payment.
    async fn post_conflict(&self, index: usize, gateway: usize) {
        let (mut payment, start_ms) = (self.get_payment(index), self.run.get_time_ms());
        payment.transfers[0].amount.0 += 1;
        let response = match self.post_payment(gateway, index, &payment).await {
            Response::Refused(Refusal::Conflict) => {
                Response::Pending("request_conflict".to_owned())
            }
            saved @ Response::Saved(_) => {
                Response::Unexpected(format!("for another amount: {saved}"))
            }
            response => response,
        };
        self.add_call(index, Interface::Post(gateway), start_ms, response);
    }

    async fn post_payment(&self, gateway: usize, index: usize, payment: &Payment) -> Response {
        let key = payment.key.as_deref().expect("a gateway's payment has a key");
        let key = match rand::random_range(0..8) {
            0 => format!("\"{key}\""),
            1 if Uuid::try_parse(key).is_ok() => key.to_uppercase(),
            _ => key.to_owned(),
        };
        let mut body = json!({ "transfers": payment.transfers });
        if let Some(&Constraint::Deadline(deadline_ms)) =
            self.run.record.lock().constraints.get(&index)
        {
            body["deadline"] = json!(Timestamp::UNIX_EPOCH + Duration::from_millis(deadline_ms));
        }
        let add_content = |request: RequestBuilder| {
            let request = self
                .select_token(index, request)
                .header("idempotency-key", key)
                .header("content-type", "application/json");
            request.body(body.to_string())
        };
        let path = format!("transfers?wait_ms={WAIT_MS}");
        convert_submission(self.call_gateway(gateway, (Method::POST, &path), add_content).await)
    }

    async fn look_up_key(&self, index: usize, gateway: usize) {
        let key = self.get_payment(index).key.expect("a gateway's payment has a key");
        let (path, start_ms) =
            (format!("submissions/{key}?wait_ms={WAIT_MS}"), self.run.get_time_ms());
        let result = self
            .call_gateway(gateway, (Method::GET, &path), |request| {
                self.select_token(index, request)
            })
            .await;
        self.add_call(index, Interface::Lookup(gateway), start_ms, convert_submission(result));
    }

    fn get_payment(&self, index: usize) -> Payment {
        self.run.record.lock().payments[index].clone()
    }

    fn add_call(
        &self,
        payment_index: usize,
        interface: Interface,
        start_ms: u64,
        response: Response,
    ) {
        let end_ms = self.run.get_time_ms();
        self.run.record.lock().add_call(Call {
            payment_index,
            interface,
            start_ms,
            end_ms,
            response,
        });
    }
}

fn convert_submission(result: Result<Submission, Response>) -> Response {
    match result {
        Ok(Submission { height, results }) => {
            let convert_result =
                |OperationResult { status, index }| SavedTransfer { status, height, index };
            Response::Saved(results.into_iter().map(convert_result).collect())
        }
        Err(response) => response,
    }
}
