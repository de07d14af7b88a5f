//! Times applying groups of uniform transfers to 2 and 30 million accounts. Set `RAYON_NUM_THREADS=1`.

use std::error::Error;
use std::time::Instant;

use silverbrook_state::{LazyState, State};
use silverbrook_types::*;

fn main() -> Result<(), Box<dyn Error>> {
    rayon::ThreadPoolBuilder::new().use_current_thread().build_global()?;
    [2_000_000, 30_000_000].into_iter().try_for_each(measure_groups)
}

fn measure_groups(account_count: u32) -> Result<(), Box<dyn Error>> {
    let account = Account { owner: MemberIndex(0), balance: Amount(1000) };
    let mut state = LazyState::new(State::new(vec![account; account_count as usize], vec![0])?);
    let create_transfer = |_| {
        let from = rand::random_range(0..account_count);
        let to = (from + rand::random_range(1..account_count)) % account_count;
        let (from, to, amount) = (AccountId(from), AccountId(to), Amount(1));
        let operation =
            RowOperation::Transfer(Transfer { from, to, amount, ..Transfer::default() });
        MemberOperation { member: MemberIndex(0), operation }
    };
    for group_length in [4000, 16_000, 256_000] {
        let (mut write_times, mut hash_times) = (Vec::new(), Vec::new());
        for _ in 0..21 {
            let operations: Vec<_> = (0..group_length).map(create_transfer).collect();
            let (input, outcomes) =
                (BatchInput::from(&operations), vec![RowOutcome::Applied; group_length]);
            let start = Instant::now();
            state.apply_batch(&input, &outcomes)?;
            let written_at = Instant::now();
            state.rehash();
            write_times.push(written_at - start);
            hash_times.push(written_at.elapsed());
        }
        let [write_time, hash_time] = [write_times, hash_times].map(|mut times| {
            times.sort();
            times[times.len() / 2]
        });
        println!(
            "{account_count} accounts, {group_length} transfers: median {write_time:.1?} to write, {hash_time:.1?} to hash"
        );
    }
    Ok(())
}
