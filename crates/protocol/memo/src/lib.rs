//! Shares the results of pure functions among the validators of one simulation, which would
//! otherwise each hash and decode the same bytes.
//!
//! Invariant: [`memoize`] only calls its function, unless its thread holds a [`MemoCache`]. Only the
//! simulator creates one.

use std::any::Any;
use std::cell::RefCell;
use std::collections::HashMap;
use std::marker::PhantomData;

/// A lookup reads only this many of the newest entries in its bucket.
const MAX_COMPARISONS: usize = 64;

/// Each entry is a pair of an input and its result.
type Generation = HashMap<u64, Vec<Box<dyn Any>>>;

thread_local! {
    /// The current generation, and the previous one.
    static GENERATIONS: RefCell<Option<[Generation; 2]>> = const { RefCell::new(None) };
}

/// Enables memoization on its thread until it is dropped.
pub struct MemoCache(PhantomData<*const ()>);

/// Returns the result of `compute`, which must depend only on `input`, and must be the only function
/// that is memoized with these types. A lookup compares `input` with the cached inputs that have the
/// same `bucket`, such as a height.
pub fn memoize<Input, Output>(
    bucket: u64,
    input: &Input,
    compute: impl FnOnce() -> Output,
) -> Output
where
    Input: Clone + PartialEq + 'static,
    Output: Clone + 'static,
{
    let cached = GENERATIONS.with_borrow(|generations| {
        let buckets = generations.as_ref()?.iter().filter_map(|generation| generation.get(&bucket));
        let mut entries = (buckets.flat_map(|entries| entries.iter().rev()).take(MAX_COMPARISONS))
            .filter_map(|entry| entry.downcast_ref::<(Input, Output)>());
        Some(entries.find(|(other, _)| other == input).map(|(_, output)| output.clone()))
    });
    let Some(cached) = cached else { return compute() };
    cached.unwrap_or_else(|| {
        let output = compute();
        GENERATIONS.with_borrow_mut(|generations| {
            if let Some([current, _]) = generations {
                current.entry(bucket).or_default().push(Box::new((input.clone(), output.clone())));
            }
        });
        output
    })
}

impl MemoCache {
    pub fn enable() -> Self {
        GENERATIONS.set(Some(Default::default()));
        Self(PhantomData)
    }

    /// Evicts the results that were computed before the previous call.
    pub fn evict_old_results(&self) {
        GENERATIONS.with_borrow_mut(|generations| {
            if let Some([current, previous]) = generations {
                *previous = std::mem::take(current);
            }
        });
    }
}

impl Drop for MemoCache {
    fn drop(&mut self) {
        GENERATIONS.set(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_is_reused_only_for_an_equal_input_while_it_is_cached() {
        assert_eq!([memoize(0, &"a", || 1), memoize(0, &"a", || 2)], [1, 2]);
        let cache = MemoCache::enable();
        assert_eq!([memoize(0, &"a", || 3), memoize(0, &"b", || 4)], [3, 4]);
        cache.evict_old_results();
        assert_eq!(memoize(0, &"a", || 5), 3);
        cache.evict_old_results();
        assert_eq!(memoize(0, &"a", || 6), 6);
        drop(cache);
        assert_eq!(memoize(0, &"a", || 7), 7);
    }
}
