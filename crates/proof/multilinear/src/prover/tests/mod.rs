//! Tests of the whole proof system on a small circuit. They are here because a dishonest prover
//! needs the private phases.

mod adaptive;
mod arithmetic;
mod cancellations;
mod completeness;
mod forgeries;
mod keys;
mod transcript;

use p3_air::{Air, AirBuilder, BaseAir, WindowAccess};
use p3_field::PrimeCharacteristicRing;
use p3_lookup::Count;
use silverbrook_stark::hash::{Digest, WIDTH, permute};
use silverbrook_stark::{TableBuilder, Trace, Val, impl_columns};

use crate::{ProvingKey, Table, VerifyError, VerifyingKey};

const FIRST_VALUE: Val = Val::new(1000);

#[derive(Clone, Copy)]
enum TestTable {
    /// Counts from the public value, and sends the cube of each active row's value.
    Counter,
    /// Receives a cube as the first input of its first hash.
    Hasher,
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
struct CounterColumns<T> {
    value: T,
    cube: T,
    is_active: T,
    is_last: T,
}
impl_columns!(CounterColumns);

#[derive(Clone, Copy, Default)]
#[repr(C)]
struct HasherColumns<T> {
    inputs: [[T; WIDTH]; 2],
    is_active: T,
    digests: [Digest<T>; 2],
}
impl_columns!(HasherColumns);

impl BaseAir<Val> for TestTable {
    fn width(&self) -> usize {
        [CounterColumns::WIDTH, HasherColumns::WIDTH][*self as usize]
    }

    fn num_public_values(&self) -> usize {
        1
    }
}

impl<AB: TableBuilder> Air<AB> for TestTable {
    fn eval(&self, builder: &mut AB) {
        let (main, first_value) = (builder.main(), builder.public_values()[0]);
        if let Self::Hasher = self {
            let row = HasherColumns::from_row(main.current_slice());
            let count = Count::bounded(-row.is_active.into(), 1);
            return builder.push_interaction("cubes", [row.inputs[0][0]], count);
        }
        let [row, next] = [main.current_slice(), main.next_slice()].map(CounterColumns::from_row);
        builder.when_first_row().assert_eq(row.value, first_value);
        builder.when_transition().assert_eq(next.value, row.value + Val::ONE);
        builder.when_last_row().assert_one(row.is_last);
        builder.when(row.is_last).assert_eq(next.value, first_value);
        builder.assert_eq(row.cube, row.value * row.value * row.value);
        builder.push_interaction("cubes", [row.cube], Count::bounded(row.is_active.into(), 1));
    }
}

impl Table for TestTable {
    fn list_hash_inputs(&self) -> Vec<usize> {
        if let Self::Hasher = self { vec![0, WIDTH] } else { Vec::new() }
    }
}

#[derive(Clone)]
struct Witness([Trace; 2]);

impl Witness {
    /// Both tables have `active_count` active rows, and then padding.
    fn new(log_heights: [usize; 2], active_count: usize) -> Self {
        let widths = [CounterColumns::WIDTH, HasherColumns::WIDTH];
        let mut witness =
            Self([0, 1].map(|i| Trace::new(Val::zero_vec(widths[i] << log_heights[i]), widths[i])));
        let (counters, hashers) = witness.get_rows_mut();
        counters[counters.len() - 1].is_last = Val::ONE;
        for (index, row) in counters.iter_mut().enumerate() {
            row.value = FIRST_VALUE + Val::from_usize(index);
            row.cube = row.value.cube();
        }
        for (counter, hasher) in counters.iter_mut().zip(hashers).take(active_count) {
            (counter.is_active, hasher.is_active) = (Val::ONE, Val::ONE);
            let inputs = hasher.inputs.as_flattened_mut().iter_mut();
            inputs.zip(counter.cube.powers().skip(1)).for_each(|(input, power)| *input = power);
        }
        witness.fill_digests();
        witness
    }

    fn get_rows_mut(&mut self) -> (&mut [CounterColumns<Val>], &mut [HasherColumns<Val>]) {
        let [counters, hashers] = self.0.each_mut().map(|trace| &mut trace.values);
        (CounterColumns::from_rows_mut(counters), HasherColumns::from_rows_mut(hashers))
    }

    fn fill_digests(&mut self) {
        for row in self.get_rows_mut().1 {
            row.digests = row.inputs.map(|input| {
                let output = permute(input);
                std::array::from_fn(|index| output[index] + input[index])
            });
        }
    }

    fn create_key(&self) -> VerifyingKey {
        let [counter, hasher] = self.0.each_ref().map(|it| (it.values.len() / it.width).ilog2());
        let tables = [(TestTable::Counter, counter as usize), (TestTable::Hasher, hasher as usize)];
        VerifyingKey::new(&tables).unwrap()
    }

    fn create_proof(&self) -> Vec<u8> {
        ProvingKey::new(&self.create_key()).prove_traces(&self.0, &[FIRST_VALUE])
    }

    fn prove_and_verify(&self) -> Result<(), VerifyError> {
        self.create_key().verify_proof(&self.create_proof(), &[FIRST_VALUE])
    }
}
