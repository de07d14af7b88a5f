//! A command's generated key is used elsewhere, or its request looks stale, while that is in flight.

use std::time::Duration;

use silverbrook_runs::{CallChecker, CallEnd, CallOptions, Turn, generate_key};
use silverbrook_types::Call;
use silverbrook_types::limits::KEY_WINDOW_MS;
use tokio::time::Instant;

use crate::host::{Host, create_call};
use crate::ledger::DAY;

#[tokio::test(start_paused = true)]
async fn held_command_does_not_pay_a_key_that_a_gateway_has_paid_meanwhile() {
    for is_overtaken in [false, true] {
        let (Host { ledger, index }, call) = (&Host::new(), &create_call(0, 3, 5, "Fee"));
        let options = &create_options();
        let mut checker = CallChecker { ledger, index, call, options, turn: Turn::default() };
        let mut retry =
            is_overtaken.then(|| Call { key: Some(options.key.compute_digest()), ..call.clone() });
        ledger.delay_next_request(Duration::from_secs(50));
        let payment = checker.pay_new_key(Duration::from_secs(60), Instant::now() + DAY, |_| {
            retry.take().into_iter().for_each(|call| ledger.execute_keyless_call(call));
        });
        let end = ledger.run_beside(payment).await.unwrap();
        ledger.drain_mempool().await;
        assert_eq!(ledger.list_payments().len(), 1, "{end:?}");
        assert_eq!(matches!(end, CallEnd::Saved(_)), !is_overtaken, "{end:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn command_on_an_idle_ledger_recognizes_its_own_payment() {
    // The request is ordered just before, with or after the first batch that makes it look stale.
    for delay_ms in (1_800..3_000).step_by(100) {
        let (Host { ledger, index }, call) = (&Host::new(), &create_call(0, 3, 5, "Fee"));
        ledger.execute_call(create_call(0, 4, 9, "Earlier"));
        // The command's checked height is then older than the key window, and still the last before the next batch.
        tokio::time::sleep(Duration::from_millis(2 * KEY_WINDOW_MS)).await;
        ledger.stall_ordering(Duration::from_secs(2));
        let options = &create_options();
        let mut checker = CallChecker { ledger, index, call, options, turn: Turn::default() };
        let mut delays = [delay_ms, 8_000].map(Duration::from_millis).into_iter();
        let payment = checker.pay_new_key(Duration::from_secs(60), Instant::now() + DAY, |_| {
            ledger.delay_next_request(delays.next().unwrap());
        });
        let end = ledger.run_beside(payment).await.unwrap();
        ledger.drain_mempool().await;
        assert!(
            matches!(end, CallEnd::Saved(_)) && ledger.list_payments().len() == 2,
            "{delay_ms} ms: {end:?}"
        );
    }
}

fn create_options() -> CallOptions {
    CallOptions {
        key: generate_key(),
        is_repeat: false,
        earliest_payment_ms: 0,
        refuses_once: false,
        deadline_ms: None,
    }
}
