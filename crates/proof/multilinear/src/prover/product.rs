//! Vectors that are a tensor product of pairs of factors.

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::Challenge;

use super::vector::Multiplier;

/// The result of [`expand_product`] as two tables of the square root of its length. The parallel
/// tasks that read it do the multiplications, which one thread would otherwise do while they wait.
pub struct ProductTable {
    low_bit_count: usize,
    low: Vec<Challenge>,
    high: Vec<Challenge>,
}

impl ProductTable {
    pub fn new(factors: &[[Challenge; 2]]) -> Self {
        let (low, high) = factors.split_at(factors.len() / 2);
        Self { low_bit_count: low.len(), low: expand_product(low), high: expand_product(high) }
    }

    /// Sums over the lowest bit of the index. For factors that sum to one, this removes the first pair.
    pub fn sum_lowest_bit(&mut self) {
        let table = if self.low_bit_count > 0 { &mut self.low } else { &mut self.high };
        *table = table.chunks(2).map(|pair| pair.iter().copied().sum()).collect();
        self.low_bit_count = self.low_bit_count.saturating_sub(1);
    }

    #[inline(always)]
    pub fn get_multiplier(&self, index: usize) -> Multiplier {
        Multiplier::new(
            self.low[index & (self.low.len() - 1)] * self.high[index >> self.low_bit_count],
        )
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
