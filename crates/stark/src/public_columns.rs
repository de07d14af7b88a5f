//! Compares committed columns with values that the verifier knows, at the out-of-domain point.

use p3_batch_stark::BatchProverTranscript;
use p3_field::PackedField;
use p3_field::{PackedFieldExtension, PackedValue, PrimeCharacteristicRing, TwoAdicField};
use p3_lookup::LogUpGadget;

use crate::config::{
    Challenge, Commitment, PackedChallenge, PackedVal, Proof, Val, create_challenger,
};
use crate::lanes::LANE_COUNT;
use crate::prover::{describe_transcript, divide_all};
use crate::table::Table;
use crate::verifier::VerifyingKey;

impl<A: Table> VerifyingKey<A> {
    /// Returns what a verified `proof` must open for columns of table `table` that hold `rows`
    /// followed by zeros. `public_values` must bind `rows`.
    pub fn evaluate_public_rows<const WIDTH: usize>(
        &self,
        proof: &Proof,
        public_values: &[Vec<Val>],
        table: usize,
        rows: &[[Val; WIDTH]],
    ) -> [Challenge; WIDTH] {
        let zeta = self.derive_opening_point(proof, public_values);
        let log_height = self.log_heights()[table];
        let points =
            PackedVal::packed_shifted_powers(Val::two_adic_generator(log_height), Val::ONE);
        let mut weights: Vec<PackedChallenge> =
            points.take(rows.len().div_ceil(LANE_COUNT)).map(Into::into).collect();
        let denominators: Vec<_> = weights.iter().map(|&x| -x + zeta).collect();
        divide_all(&mut weights, &denominators);
        let scale = (zeta.exp_power_of_2(log_height) - Val::ONE).div_2exp_u64(log_height as u64);
        std::array::from_fn(|column| {
            let terms = rows.chunks(LANE_COUNT).zip(&weights).map(|(rows, &weight)| {
                weight
                    * PackedVal::from_fn(|lane| rows.get(lane).map_or(Val::ZERO, |row| row[column]))
            });
            let lanes = <PackedChallenge as PackedFieldExtension<Val, Challenge>>::to_ext_iter([
                terms.sum(),
            ]);
            lanes.sum::<Challenge>() * scale
        })
    }

    /// The library's verifier does not return the point, so this replays the transcript.
    fn derive_opening_point(&self, proof: &Proof, public_values: &[Vec<Val>]) -> Challenge {
        let mut challenger = create_challenger();
        let mut transcript = BatchProverTranscript::<_, Val, Challenge, Commitment>::new(
            &mut challenger,
            describe_transcript(&self.shape),
        );
        let commitments = &proof.commitments;
        transcript.instance_bindings(self.log_heights());
        transcript.main_phase(commitments.main.clone(), public_values);
        transcript.preprocessed_phase(self.preprocessed_root().map(|it| Commitment::new(vec![it])));
        transcript.lookup_phase(&self.common().lookups, &LogUpGadget::new());
        let totals: Vec<_> = proof.lookup_terminals.iter().flatten().map(|total| total.0).collect();
        let _ = transcript.permutation_phase(commitments.permutation.clone(), &totals);
        transcript.quotient_phase(commitments.quotient_chunks.clone(), None);
        let (zeta, _) = transcript.ood_phase();
        transcript.delegate(|_| ());
        transcript.finish();
        zeta
    }
}
