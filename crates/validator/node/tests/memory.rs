//! Resident memory across a period of proving. It has a process to itself, with the binary's allocator.

#[path = "../src/memory.rs"]
mod memory;

use std::time::Duration;

use rustix::thread::transparent_huge_pages_are_disabled;
// Links the build of mimalloc that the binary has.
use silverbrook_node as _;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WORKING_BYTES: usize = 256 << 20;

fn get_resident_bytes() -> usize {
    memory::read_resident_bytes().unwrap() as usize
}

fn allocate_and_free_working_memory() {
    std::hint::black_box(vec![1u8; WORKING_BYTES]);
    assert!(get_resident_bytes() >= WORKING_BYTES);
}

fn purge_excess(idle_bytes: u64, retaining_bytes: u64) {
    let thresholds = memory::PurgeThresholds { idle_bytes, retaining_bytes };
    memory::ExcessPurger::new(thresholds).purge_if_due();
}

/// A large page would make its other blocks resident as well, if their memory was used before.
fn check_batch_sized_blocks_keep_no_other_memory() {
    allocate_and_free_working_memory();
    let mut blocks: Vec<_> = (0..1024).map(|_| vec![1u8; 200_000]).collect();
    let mut indexes = 0..;
    blocks.retain(|_| indexes.next().unwrap() % 16 == 0);
    purge_excess(0, 0);
    let resident_bytes = get_resident_bytes();
    assert!(resident_bytes < WORKING_BYTES / 4, "13 MB of blocks keep {resident_bytes} bytes");
}

fn check_freed_memory_is_purged_only_above_the_threshold() {
    for is_retaining in [true, false] {
        match is_retaining {
            true => memory::retain_memory(),
            false => memory::release_idle_memory(Duration::ZERO),
        }
        allocate_and_free_working_memory();
        let (high, low) = (4 * WORKING_BYTES as u64, WORKING_BYTES as u64 / 2);
        let (idle_bytes, retaining_bytes) = if is_retaining { (low, high) } else { (high, low) };
        purge_excess(idle_bytes, retaining_bytes);
        assert!(get_resident_bytes() >= WORKING_BYTES, "purged below the threshold");
        purge_excess(retaining_bytes, idle_bytes);
        assert!(get_resident_bytes() < WORKING_BYTES / 4, "not purged above the threshold");
    }
}

/// One test, because each part measures the whole process.
#[test]
fn freed_memory_stays_resident_only_while_it_is_retained_and_within_the_threshold() {
    check_working_memory_stays_resident_until_the_idle_timeout_in_each_period();
    check_freed_memory_is_purged_only_above_the_threshold();
    check_batch_sized_blocks_keep_no_other_memory();
}

fn check_working_memory_stays_resident_until_the_idle_timeout_in_each_period() {
    #[expect(unsafe_code, reason = "reads one word")]
    let delay_ms = unsafe { libmimalloc_sys::mi_option_get(memory::PURGE_DELAY_OPTION) };
    assert_eq!(delay_ms, 1000, "expected the documented default of the purge delay");
    memory::configure_allocator();
    for _ in 0..2 {
        assert!(transparent_huge_pages_are_disabled().unwrap());
        memory::retain_memory();
        assert!(!transparent_huge_pages_are_disabled().unwrap());
        let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap();
        pool.install(|| memory::prefault_memory(WORKING_BYTES, || true));
        assert!(get_resident_bytes() < WORKING_BYTES / 4, "a cancelled prefault mapped memory");
        pool.install(|| memory::prefault_memory(WORKING_BYTES, || false));
        let prefaulted_bytes = get_resident_bytes();
        let keys: Vec<_> = pool.install(|| (0..2048).map(|_| vec![1u8; 100_000]).collect());
        let growth_bytes = get_resident_bytes().saturating_sub(prefaulted_bytes);
        assert!(growth_bytes < WORKING_BYTES / 16, "{growth_bytes} bytes were not prefaulted");
        memory::release_idle_memory(Duration::MAX);
        assert!(get_resident_bytes() >= WORKING_BYTES);

        drop((keys, pool));
        memory::release_idle_memory(Duration::ZERO);
        let resident_bytes = get_resident_bytes();
        assert!(resident_bytes < WORKING_BYTES / 4, "{resident_bytes} bytes are resident");
    }
}
