//! Times applying groups of uniform transfers to 2 million accounts. Set `RAYON_NUM_THREADS=1`.

use std::error::Error;
use std::time::Instant;

use silverbrook_state::State;
use silverbrook_types::*;

const ACCOUNT_COUNT: u32 = 2_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    rayon::ThreadPoolBuilder::new().use_current_thread().build_global()?;
    let account = Account { owner: MemberIndex(0), balance: Amount(1000) };
    let mut state = State::new(vec![account; ACCOUNT_COUNT as usize], vec![0])?;
    let create_transfer = |_| {
        let from = rand::random_range(0..ACCOUNT_COUNT);
        let to = (from + rand::random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        let (from, to, amount) = (AccountId(from), AccountId(to), Amount(1));
        let operation =
            RowOperation::Transfer(Transfer { from, to, amount, ..Transfer::default() });
        MemberOperation { member: MemberIndex(0), operation }
    };
    for group_length in [4000, 16_000, 256_000] {
        let mut durations = Vec::new();
        for _ in 0..21 {
            let operations: Vec<_> = (0..group_length).map(create_transfer).collect();
            let start = Instant::now();
            state.apply_outcomes(&operations, &vec![RowOutcome::Applied; operations.len()])?;
            durations.push(start.elapsed());
        }
        durations.sort();
        let (minimum, median) = (durations[0], durations[durations.len() / 2]);
        println!("{group_length} transfers: minimum {minimum:.1?}, median {median:.1?}");
    }
    Ok(())
}
