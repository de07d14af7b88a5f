//! Keeps a plan across a preemption by unrelated payments. A large file would otherwise plan for longer
//! than a small run takes, and so lose each turn.

use std::cell::OnceCell;
use std::collections::HashSet;

use silverbrook_client::EpochId;
use silverbrook_types::{Height, RequestId};

use crate::comparison::iterate_queries;
use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::misreading::list_misreading_queries;
use crate::name::RunId;
use crate::plan::Plan;
use crate::{Index, LedgerTime, PaymentFile};

#[derive(Default)]
pub(crate) struct PlanCache {
    /// With the results that its command has received since.
    pub plan: Plan,
    /// `plan` has seen the ledger through this height.
    basis: Option<(Height, PlanContext)>,
    /// Of every query of the file.
    fingerprints: OnceCell<HashSet<Fingerprint>>,
}

/// What a plan depends on besides payments.
#[derive(PartialEq)]
pub(crate) struct PlanContext {
    pub epoch: EpochId,
    pub gap: Option<LedgerTime>,
    pub run: RunId,
}

impl PlanCache {
    /// Whether the plan must be replaced. Either way, it then holds through `height`. `is_own` recognizes the
    /// requests whose results the plan has.
    pub fn advance_to_height(
        &mut self,
        index: &Index,
        file: &PaymentFile,
        height: Height,
        context: PlanContext,
        is_own: impl Fn(&RequestId) -> bool,
    ) -> Result<bool> {
        let (run, earlier) = (context.run, self.basis.take().filter(|basis| basis.1 == context));
        self.basis = Some((height, context));
        let Some((after, _)) = earlier else { return Ok(true) };
        let fingerprints = self.fingerprints.get_or_init(|| {
            let queries = file.payments.iter().flat_map(|payment| {
                iterate_queries(file, payment).chain(list_misreading_queries(file, payment))
            });
            queries.map(|(_, query)| query.fingerprint).collect()
        });
        index.has_transfer_above(after, |saved| {
            !is_own(&saved.request_id)
                && (saved.get_run() == Some(run)
                    || saved.list_fingerprints().iter().any(|it| fingerprints.contains(it)))
        })
    }
}
