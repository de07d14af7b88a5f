//! Rule A2: the tasks that peers claim to be proving. A claim may be false.

use std::collections::BTreeMap;

use silverbrook_types::ValidatorIndex;

use crate::Span;

#[derive(Default)]
pub(crate) struct Claims(BTreeMap<Span, Claim>);

#[derive(Clone, Copy)]
pub(crate) struct Claim {
    /// The lowest index that claimed the span.
    pub claimant: ValidatorIndex,
    /// The arrival of the first claim.
    pub time_ms: u64,
}

impl Claims {
    pub fn record_claim(&mut self, now_ms: u64, claimant: ValidatorIndex, span: Span) {
        let claim = self.0.entry(span).or_insert(Claim { claimant, time_ms: now_ms });
        claim.claimant = claim.claimant.min(claimant);
    }

    pub fn retain(&mut self, is_valid: impl Fn(Span, Claim) -> bool) {
        self.0.retain(|&span, &mut claim| is_valid(span, claim));
    }

    /// The lowest index that claims `span`, or an extension that ends after the start of `span`.
    pub fn find_claimant(&self, span: Span) -> Option<ValidatorIndex> {
        self.iterate_claims(span).map(|claim| claim.claimant).min()
    }

    /// The arrival of the first of those claims.
    pub fn find_first_time_ms(&self, span: Span) -> Option<u64> {
        self.iterate_claims(span).map(|claim| claim.time_ms).min()
    }

    fn iterate_claims(&self, span: Span) -> impl Iterator<Item = &Claim> {
        let extensions =
            self.0.range(Span::from_origin(span.start + 1)..=Span::from_origin(u64::MAX));
        extensions.map(|(_, claim)| claim).chain(self.0.get(&span))
    }
}
