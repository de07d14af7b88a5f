//! Plonky3's `DuplexChallenger`, as a circuit.

use std::array;

use p3_challenger::CanObserve;
use p3_challenger::fs::{DomainSeparator, FieldUnit};
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::Val;
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::hash::RATE;

use crate::builder::{Builder, RightInput, Wire};

pub struct Transcript {
    /// The rate and the capacity of the sponge.
    state: [Wire; 2],
    inputs: Vec<Wire>,
    /// Number of elements of the rate that can still be sampled, from the last to the first.
    output_count: usize,
}

/// Collects the field elements that the library would absorb.
struct Recorder(Vec<Val>);

impl CanObserve<Val> for Recorder {
    fn observe(&mut self, value: Val) {
        self.0.push(value);
    }
}

impl Transcript {
    pub fn new() -> Self {
        Self { state: [Wire::ZERO; 2], inputs: Vec::new(), output_count: 0 }
    }

    pub fn observe_scalars(&mut self, builder: &mut Builder, scalars: &[Wire]) {
        for &scalar in scalars {
            self.output_count = 0;
            self.inputs.push(scalar);
            if self.inputs.len() == RATE {
                self.duplex(builder);
            }
        }
    }

    pub fn observe_separator(
        &mut self,
        builder: &mut Builder,
        separator: &DomainSeparator<FieldUnit<Val>>,
    ) {
        let mut recorder = Recorder(Vec::new());
        separator.seed(&mut recorder);
        for value in recorder.0 {
            let scalar = builder.materialize(value);
            self.observe_scalars(builder, &[scalar]);
        }
    }

    pub fn observe_digest(&mut self, builder: &mut Builder, digest: Wire) {
        let scalars = builder.unpack(digest);
        self.observe_scalars(builder, &scalars);
    }

    pub fn observe_extensions(&mut self, builder: &mut Builder, extensions: &[Wire]) {
        for &extension in extensions {
            let scalars = builder.unpack_extension(extension);
            self.observe_scalars(builder, &scalars);
        }
    }

    pub fn sample_extension(&mut self, builder: &mut Builder) -> Wire {
        let scalars: [_; EXTENSION_DEGREE] = array::from_fn(|_| self.sample_scalar(builder));
        builder.pack(&scalars)
    }

    /// Returns the `bit_count` low bits of one sample, least significant first.
    pub fn sample_bits(&mut self, builder: &mut Builder, bit_count: usize) -> Vec<Wire> {
        let scalar = self.sample_scalar(builder);
        let mut bits = builder.decompose(scalar);
        bits.truncate(bit_count);
        bits
    }

    /// Checks a proof of work. At difficulty zero the witness does not enter the transcript.
    pub fn check_work(&mut self, builder: &mut Builder, bit_count: usize, witness: Val) {
        let witness = builder.hint(&[witness]);
        if bit_count == 0 {
            return builder.assert_zero(witness, "proof of work");
        }
        self.observe_scalars(builder, &[witness]);
        for bit in self.sample_bits(builder, bit_count) {
            builder.assert_zero(bit, "proof of work");
        }
    }

    fn sample_scalar(&mut self, builder: &mut Builder) -> Wire {
        if self.output_count == 0 {
            self.duplex(builder);
        }
        self.output_count -= 1;
        builder.unpack(self.state[0])[self.output_count]
    }

    fn duplex(&mut self, builder: &mut Builder) {
        let [mut rate, capacity] = self.state;
        let length_tag = Val::from_usize(self.inputs.len());
        if !self.inputs.is_empty() {
            rate = builder.pack(&self.inputs);
            self.inputs.clear();
        }
        self.state = builder.permute_all([(rate, RightInput::Tagged(capacity, length_tag))])[0];
        self.output_count = RATE;
    }
}

#[cfg(test)]
mod tests {
    use p3_challenger::GrindingChallenger;
    use silverbrook_stark::config::create_challenger;

    use super::*;

    /// A changed witness of a real proof fails many bits, so it would not show one unchecked bit.
    #[test]
    fn proof_of_work_accepts_the_witnesses_of_the_native_challenger() {
        for (bit_count, witness) in itertools::iproduct!(1..=4, (0..200).map(Val::from_u32)) {
            let mut builder = Builder::new();
            Transcript::new().check_work(&mut builder, bit_count, witness);
            let is_accepted = builder.finish(Wire::ZERO).get_failed_checks().is_empty();
            let expected = create_challenger().check_witness(bit_count, witness);
            assert_eq!(is_accepted, expected, "{bit_count} bits, witness {witness}");
        }
    }
}
