//! Timelines against a model that keeps the contents of every height, over random trees of restarts.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_types::{CommonHeight, Digest, Height, Timeline, TimelineHeight};

const SEED_COUNT: u64 = 2_000;

/// The ledger as a reader saw it at one time.
#[derive(Clone, Default)]
struct Branch {
    /// For each height from 1, the number of the restart after which it was finalized.
    contents: Vec<usize>,
    /// The number and the unchanged height of each restart, oldest first.
    restarts: Vec<(usize, usize)>,
    timeline: Timeline,
}

type Comparison = fn(&Branch, &Branch) -> CommonHeight;

/// Each restart starts from a backup of any earlier branch, so it may replace other restarts.
fn create_branches(seed: u64) -> Vec<Branch> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut branches = vec![Branch { contents: vec![0; 20], ..Branch::default() }];
    for number in 1..rng.random_range(2..14) {
        let index = if rng.random() { number - 1 } else { rng.random_range(0..number) };
        let mut branch = branches[index].clone();
        // A restart that certifies heights counts only those below them as unchanged.
        let lowest = branch.restarts.last().map_or(0, |&(_, height)| height.saturating_sub(2));
        let height = rng.random_range(lowest..=branch.contents.len());
        branch.contents.truncate(height);
        branch.contents.resize(height + rng.random_range(0..10), number);
        branch.restarts.push((number, height));
        let digest = Digest::compute("test restart", &(number as u64));
        branch.timeline = branch.timeline.append_restart(digest, Height(height as u64));
        branches.push(branch);
    }
    branches
}

/// Returns the first violation by `compare`, for a reader that stores one branch and resumes on another.
fn find_violation(seed: u64, compare: Comparison) -> Option<&'static str> {
    let branches = create_branches(seed);
    let mut pairs = branches.iter().flat_map(|stored| branches.iter().map(move |it| (stored, it)));
    pairs.find_map(|(stored, known)| {
        let count_equal =
            std::iter::zip(&stored.restarts, &known.restarts).take_while(|(a, b)| a == b);
        let shared_count = count_equal.count();
        let unshared = [stored, known].map(|branch| &branch.restarts[shared_count..]);
        let exact_height = unshared.concat().iter().map(|&(_, height)| height).min();
        match compare(stored, known) {
            CommonHeight::All => exact_height.map(|_| "different timelines are equal"),
            CommonHeight::UnknownRestart => (unshared[0].is_empty() || !unshared[1].is_empty())
                .then_some("a reader waits for a restart that it never sees"),
            CommonHeight::Through(Height(height)) => {
                let [own, others] =
                    [stored, known].map(|branch| branch.contents.get(..height as usize));
                let is_listed = unshared.iter().all(|restarts| restarts.len() < 4);
                if own.is_none() || own != others {
                    Some("a reader keeps a discarded height")
                } else {
                    (is_listed && Some(height as usize) != exact_height)
                        .then_some("a reader drops a kept height")
                }
            }
        }
    })
}

#[test]
fn stored_timeline_keeps_exactly_the_heights_that_the_ledger_keeps() {
    let compare: Comparison = |stored, known| {
        let parsed: Timeline = stored.timeline.to_string().parse().unwrap();
        parsed.find_common_height(&known.timeline)
    };
    for seed in 0..SEED_COUNT {
        assert_eq!(find_violation(seed, compare), None, "seed {seed}");
    }
}

#[test]
fn comparison_that_ignores_a_replaced_restart_is_detected() {
    let compare: Comparison =
        |stored, known| match stored.timeline.find_common_height(&known.timeline) {
            CommonHeight::Through(_) => {
                let unshared =
                    known.restarts.iter().filter(|restart| !stored.restarts.contains(restart));
                CommonHeight::Through(Height(
                    unshared.map(|&(_, height)| height).min().unwrap_or(0) as u64,
                ))
            }
            other => other,
        };
    let mut violations = (0..SEED_COUNT).filter_map(|seed| find_violation(seed, compare));
    assert!(violations.any(|violation| violation == "a reader keeps a discarded height"));
}

#[test]
fn malformed_timeline_is_refused() {
    let fork = ".7_00000000000000ab";
    assert_eq!(fork.parse::<Timeline>().unwrap().to_string(), fork);
    for text in [&fork[1..], &fork[..fork.len() - 1], &fork.repeat(5), ".", "._00000000000000ab"] {
        assert!(text.parse::<Timeline>().is_err(), "{text}");
    }
}

#[test]
fn stored_height_is_lowered_to_the_last_one_that_restarts_kept() {
    let restarted = Timeline::default().append_restart(Digest::default(), Height(7));
    let bare: TimelineHeight = "21".parse().unwrap();
    assert_eq!(bare.find_kept_height(&Timeline::default()), Some(Height(21)));
    assert_eq!(bare.find_kept_height(&restarted), Some(Height(7)));
    let later = TimelineHeight { height: Height(21), timeline: restarted };
    assert_eq!(later.to_string().parse(), Ok(later));
    assert_eq!(later.find_kept_height(&restarted), Some(Height(21)));
    assert_eq!(later.find_kept_height(&Timeline::default()), None);
}
