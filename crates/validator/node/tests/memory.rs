//! Resident memory across a period of proving. It has a process to itself, with the binary's allocator.

#[path = "../src/memory.rs"]
mod memory;

use std::time::Duration;

use rustix::thread::transparent_huge_pages_are_disabled;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WORKING_BYTES: usize = 256 << 20;

fn get_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

#[test]
fn working_memory_stays_resident_until_the_idle_timeout_in_each_period() {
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
