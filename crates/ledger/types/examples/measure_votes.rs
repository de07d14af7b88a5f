//! Times the BLS work of one vote among 400 validators. Set `RAYON_NUM_THREADS=1`.

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use silverbrook_types::*;

fn main() -> Result<(), Box<dyn Error>> {
    let keys: Vec<_> = (0..400).map(|_| ValidatorKeys::from_seed(&rand::random())).collect();
    let create_member = |keys| Member::new("", 0, keys, &TransferKey::from_seed(&rand::random()));
    let committee =
        Committee::new(&GenesisDescriptor::from_members(keys.iter().map(create_member).collect()))?;
    let statement =
        BlockStatement { round: Round(1), ..QuorumCertificate::genesis(&committee).statement };
    let message = statement.get_signing_digest(committee.domain());
    let create_votes = |invalid_count| {
        let create_vote = |voter: ValidatorIndex| {
            let message = if voter.0 < invalid_count { Digest::default() } else { message };
            (voter, Vote { statement, signature: keys[voter.as_usize()].sign_vote(message) })
        };
        let mut votes: Vec<_> = committee.validators().map(create_vote).collect();
        votes[1..].shuffle(&mut StdRng::seed_from_u64(0));
        votes
    };
    let certificate = collect_votes(&committee, &create_votes(0)).ok_or("no certificate")?;
    print_time("sign a vote", 500, || keys[0].sign_vote(message) != BlsSignature::default());
    print_time("verify a certificate", 500, || certificate.clone().verify(&committee).is_ok());
    for (invalid_count, run_count) in [(0, 500), (1, 50), (133, 10)] {
        let (name, votes) =
            (format!("collect with {invalid_count} invalid"), create_votes(invalid_count));
        print_time(&name, run_count, || collect_votes(&committee, &votes).is_some());
    }
    Ok(())
}

/// All votes arrive while the first set is aggregated.
fn collect_votes(
    committee: &Committee,
    votes: &[(ValidatorIndex, Vote<BlockStatement>)],
) -> Option<QuorumCertificate> {
    let (mut collector, mut set) = (VoteCollector::default(), None);
    for (voter, vote) in votes {
        set = set.or(collector.add_vote(committee, *voter, vote.clone()));
    }
    loop {
        match collector.handle_aggregation(committee, set?.aggregate(committee)) {
            Collected::Certified(certificate) => return Some(certificate.into_inner()),
            Collected::Retry(remaining) => set = Some(remaining),
            Collected::Pending => return None,
        }
    }
}

fn print_time(name: &str, run_count: usize, run: impl Fn() -> bool) {
    let measure_run = |_| {
        let start = Instant::now();
        assert!(black_box(run()), "{name} failed");
        start.elapsed()
    };
    let mut durations: Vec<_> = (0..run_count).map(measure_run).collect();
    durations.sort();
    println!("{name}: minimum {:?}, median {:?}", durations[0], durations[run_count / 2]);
}
