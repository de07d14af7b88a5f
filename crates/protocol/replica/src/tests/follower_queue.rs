use silverbrook_simulator::mocks::{MockSigner, sign_request};
use silverbrook_types::{MemberIndex, Operation, Request, RequestId, RequestKey};

use super::penalties::create_context;
use super::*;
use crate::{Context, Message, Output, Replica};

const EXPIRY_MS: u64 = 30_000;

/// Runs one tick at `time_ms` and its jobs. Returns the time until the next tick.
fn run_tick(replica: &mut Replica, context: &Context, time_ms: u64) -> u64 {
    let now = Time { monotonic_ms: time_ms, unix_ms: time_ms };
    replica.handle_tick(now);
    while let Some(output) = replica.poll_output() {
        if let Output::Job(job) = output {
            replica.handle_job_result(now, job.run(context));
        }
    }
    replica.poll_deadline() - time_ms
}

#[test]
fn r2_request_that_reached_a_follower_is_not_its_pending_work_and_is_dropped_at_its_expiry() {
    for index in (0..4).map(ValidatorIndex) {
        let signer = std::sync::Arc::new(MockSigner { index, meter: Default::default() });
        let (context, now) = (Context { index, signer, ..create_context() }, create_time(0));
        let mut replica =
            Replica::new(context.clone(), Default::default(), Default::default(), 0, now).unwrap();
        if replica.get_leader() == index {
            continue;
        }
        let idle_interval_ms = run_tick(&mut replica, &context, 0);
        let sender = (index.0 + 1) % 4;
        let key = RequestKey { member: MemberIndex(sender), id: RequestId::new(EXPIRY_MS, 1) };
        let request = Request::new(key, EXPIRY_MS, vec![Operation::OpenAccount]);
        let signed = sign_request(request, context.committee.genesis_root());
        replica.handle_message(now, ValidatorIndex(sender), Message::Forward(vec![signed]));
        run_tick(&mut replica, &context, 0);
        assert_eq!(replica.get_status().pending_operations, 0, "validator {index}");
        let interval_ms = run_tick(&mut replica, &context, EXPIRY_MS + 1);
        assert_eq!(interval_ms, idle_interval_ms, "validator {index}");
    }
}
