//! Vectors that are a tensor product of pairs of factors.

use std::ops::Range;

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::Challenge;

use super::vector::Multiplier;

/// The result of [`expand_product`] as two tables of the square root of its length. The parallel
/// tasks that read it do the multiplications, which one thread would otherwise do while they wait.
pub struct ProductTable {
    low_bit_count: usize,
    low: Vec<Challenge>,
    low_multipliers: Vec<Multiplier>,
    high: Vec<Challenge>,
}

impl ProductTable {
    pub fn new(factors: &[[Challenge; 2]]) -> Self {
        let (low, high) = factors.split_at(factors.len().div_ceil(2));
        Self::from_tables(expand_product(low), expand_product(high))
    }

    /// Sums over the lowest bit of the index. For factors that sum to one, this removes the first pair.
    pub fn sum_lowest_bit(&mut self) {
        let low: Vec<_> = self.low.chunks(2).map(|pair| pair.iter().copied().sum()).collect();
        let high = std::mem::take(&mut self.high);
        *self =
            if low.len() > 1 { Self::from_tables(low, high) } else { Self::from_tables(high, low) };
    }

    /// Splits `indices` into runs. Element `i` of a run is the run's factor times its multiplier `i`.
    pub fn list_runs(
        &self,
        indices: Range<usize>,
    ) -> impl Iterator<Item = (Range<usize>, Challenge, &[Multiplier])> {
        let run_length = self.low.len();
        (indices.start / run_length..indices.end.div_ceil(run_length)).map(move |run| {
            let start = indices.start.max(run * run_length);
            let end = indices.end.min((run + 1) * run_length);
            (start..end, self.high[run], &self.low_multipliers[start % run_length..])
        })
    }

    #[inline(always)]
    pub fn get_multiplier(&self, index: usize) -> Multiplier {
        Multiplier::new(
            self.low[index & (self.low.len() - 1)] * self.high[index >> self.low_bit_count],
        )
    }

    fn from_tables(low: Vec<Challenge>, high: Vec<Challenge>) -> Self {
        let low_bit_count = low.len().ilog2() as usize;
        Self { low_bit_count, low_multipliers: Multiplier::from_each(&low), low, high }
    }
}

/// Returns the factors of `eq(point, index)`.
pub fn list_equality_factors(point: &[Challenge]) -> Vec<[Challenge; 2]> {
    point.iter().map(|&coordinate| [Challenge::ONE - coordinate, coordinate]).collect()
}

/// Element `i` is the product, over the bits of `i`, of the factor that the bit selects.
pub fn expand_product<T: PrimeCharacteristicRing + Copy>(factors: &[[T; 2]]) -> Vec<T> {
    factors.iter().rfold(vec![T::ONE], |table, &[low, high]| {
        table.into_iter().flat_map(|product| [product * low, product * high]).collect()
    })
}
