//! Runs hundreds of short parallel steps and rarely puts a thread to sleep between them.
//!
//! A sumcheck round takes tens of microseconds. Rayon needs longer to wake its threads, above all in a
//! virtual machine.
//! Here they poll for the next step instead. Each starts on the same share of every step, so it
//! mostly reads rows from its own cache.
//!
//! The leader waits only for tasks that have started. A helper that is late or busy delays nothing.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{hint, thread};

use parking_lot::{Condvar, Mutex, RwLock};
use rayon::prelude::*;

/// A thread that has polled for this long sleeps. The thread that it waits for was probably
/// preempted, and the scheduler moves that one only to an idle core.
const SPIN_TIMEOUT: Duration = Duration::from_micros(300);
const UNKNOWN_CPU: usize = usize::MAX;

thread_local! {
    static ROLE: RefCell<Role> = const { RefCell::new(Role::None) };
}

/// A thread's part in a spinning pool.
#[derive(Clone)]
enum Role {
    None,
    /// Between two steps.
    Leader(Arc<SpinningThreadPool>),
    /// A helper, or the leader during a step.
    Worker,
}

struct SpinningThreadPool {
    /// `None` after the last step.
    step: RwLock<Option<Arc<Step>>>,
    /// The number of changes to `step`.
    version: AtomicUsize,
    /// Held to wait and to notify, so that no notification is lost.
    sleep_lock: Mutex<()>,
    step_published: Condvar,
    step_finished: Condvar,
    /// By thread, the CPU on which it last polled or started on a step, or `UNKNOWN_CPU`.
    cpus: Vec<AtomicUsize>,
}

struct Step {
    /// Valid until `pending_count` is zero.
    run_task: TaskPointer,
    /// One range of task indices per thread.
    shares: Vec<Share>,
    pending_count: AtomicUsize,
}

/// The alignment keeps each share in its own cache lines.
#[repr(align(128))]
struct Share {
    next_task: AtomicUsize,
    end: usize,
}

type Task<'a> = dyn Fn(usize) + Sync + 'a;

struct TaskPointer(*const Task<'static>);

// SAFETY: the pointer is used only as a shared reference, and its target is `Sync`.
#[allow(unsafe_code)]
unsafe impl Send for TaskPointer {}
#[allow(unsafe_code)]
unsafe impl Sync for TaskPointer {}

/// Runs `lead` with the current pool's other threads as helpers of its calls to [`map_tasks`].
///
/// `lead` must not call Rayon: the helpers hold their threads until it returns.
pub fn run_with_spinning_pool<R: Send>(lead: impl FnOnce() -> R + Send) -> R {
    let pool = Arc::new(SpinningThreadPool::new(rayon::current_num_threads()));
    rayon::scope(|scope| {
        for thread_index in 1..rayon::current_num_threads() {
            let pool = &pool;
            scope.spawn(move |_| run_in_role(Role::Worker, || pool.run_helper(thread_index)));
        }
        let leader = Role::Leader(pool.clone());
        let result = run_in_role(leader, || catch_unwind(AssertUnwindSafe(lead)));
        pool.publish_step(None);
        result.unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// Returns `run_task` of each index below `task_count`. The tasks run on the spinning pool that this thread
/// leads, on this thread within a task of such a pool, or else on the current Rayon pool.
pub fn map_tasks<R: Send>(task_count: usize, run_task: impl Fn(usize) -> R + Sync) -> Vec<R> {
    let pool = match ROLE.with_borrow(Role::clone) {
        Role::None => {
            return (0..task_count).into_par_iter().with_max_len(1).map(&run_task).collect();
        }
        Role::Leader(pool) if task_count > 1 => pool,
        _ => return (0..task_count).map(run_task).collect(),
    };
    let results: Vec<_> = (0..task_count).map(|_| Mutex::new(None)).collect();
    let store_result = |task| {
        let result = catch_unwind(AssertUnwindSafe(|| run_task(task)));
        *results[task].lock() = Some(result);
    };
    run_in_role(Role::Worker, || pool.run_step(task_count, &store_result));
    let results = results.into_iter().flat_map(Mutex::into_inner);
    results.map(|result| result.unwrap_or_else(|panic| resume_unwind(panic))).collect()
}

/// [`map_tasks`] with one task per item, such as a mutable chunk of a slice.
pub fn map_items<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    run_task: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let items: Vec<_> = items.into_iter().map(|item| Mutex::new(Some(item))).collect();
    map_tasks(items.len(), |task| run_task(items[task].lock().take().expect("a task runs once")))
}

/// Returns `get_element` of each index below `length`. Each task of [`map_tasks`] computes
/// `task_length` elements, and is the first to write their memory.
pub fn collect_elements<T: Send>(
    length: usize,
    task_length: usize,
    get_element: impl Fn(usize) -> T + Sync,
) -> Vec<T> {
    let mut elements = Vec::with_capacity(length);
    let chunks = elements.spare_capacity_mut()[..length].chunks_mut(task_length);
    map_items(chunks.enumerate(), |(task, chunk)| {
        for (offset, element) in chunk.iter_mut().enumerate() {
            element.write(get_element(task * task_length + offset));
        }
    });
    // SAFETY: `map_items` returned without a panic, so it wrote all `length` elements.
    #[allow(unsafe_code)]
    unsafe {
        elements.set_len(length);
    }
    elements
}

/// `run` must not unwind.
fn run_in_role<R>(role: Role, run: impl FnOnce() -> R) -> R {
    let previous = ROLE.replace(role);
    let result = run();
    ROLE.set(previous);
    result
}

impl SpinningThreadPool {
    fn new(thread_count: usize) -> Self {
        Self {
            step: RwLock::default(),
            version: AtomicUsize::default(),
            sleep_lock: Mutex::default(),
            step_published: Condvar::new(),
            step_finished: Condvar::new(),
            cpus: (0..thread_count).map(|_| AtomicUsize::new(UNKNOWN_CPU)).collect(),
        }
    }

    /// `run_task` must not unwind.
    fn run_step(&self, task_count: usize, run_task: &Task) {
        let thread_count = rayon::current_num_threads();
        let create_share = |thread_index: usize| Share {
            next_task: AtomicUsize::new((thread_index * task_count).div_ceil(thread_count)),
            end: ((thread_index + 1) * task_count).div_ceil(thread_count),
        };
        // SAFETY: this changes only a lifetime. `Step::run_shares` justifies each use of the pointer.
        #[allow(unsafe_code)]
        let run_task = unsafe { std::mem::transmute::<&Task, *const Task<'static>>(run_task) };
        let step = Arc::new(Step {
            run_task: TaskPointer(run_task),
            shares: (0..thread_count).map(create_share).collect(),
            pending_count: AtomicUsize::new(task_count),
        });
        self.record_cpu(0);
        self.publish_step(Some(step.clone()));
        step.run_shares(0);
        self.wait_until(0, &self.step_finished, || step.pending_count.load(Ordering::Acquire) == 0);
    }

    fn publish_step(&self, step: Option<Arc<Step>>) {
        *self.step.write() = step;
        self.version.fetch_add(1, Ordering::Release);
        self.notify_threads(&self.step_published);
    }

    fn run_helper(&self, thread_index: usize) {
        let mut version = 0;
        loop {
            self.wait_until(thread_index, &self.step_published, || {
                self.version.load(Ordering::Relaxed) != version
            });
            version = self.version.load(Ordering::Acquire);
            let Some(step) = self.step.read().clone() else { return };
            step.run_shares(thread_index);
            if step.pending_count.load(Ordering::Relaxed) == 0 {
                self.notify_threads(&self.step_finished);
            }
        }
    }

    fn wait_until(&self, thread_index: usize, event: &Condvar, is_done: impl Fn() -> bool) {
        let deadline = Instant::now() + SPIN_TIMEOUT;
        while !is_done() {
            if Instant::now() >= deadline {
                event.wait_while(&mut self.sleep_lock.lock(), |()| !is_done());
            } else if self.is_cpu_shared(thread_index) {
                // Polling would delay a thread that has a task. A yield in any other case would give a
                // whole time slice to a thread of lower priority (journal/prover-contention.md).
                thread::yield_now();
            } else {
                hint::spin_loop();
            }
        }
        self.record_cpu(thread_index);
    }

    /// Whether another thread of this pool last ran on the CPU of the calling one.
    fn is_cpu_shared(&self, thread_index: usize) -> bool {
        let cpu = self.record_cpu(thread_index);
        let is_equal = |other: &&AtomicUsize| other.load(Ordering::Relaxed) == cpu;
        cpu != UNKNOWN_CPU && self.cpus.iter().filter(is_equal).count() > 1
    }

    fn record_cpu(&self, thread_index: usize) -> usize {
        #[cfg(target_os = "linux")]
        let cpu = rustix::thread::sched_getcpu();
        #[cfg(not(target_os = "linux"))]
        let cpu = UNKNOWN_CPU;
        // A store would take the cache line from every polling thread.
        if self.cpus[thread_index].load(Ordering::Relaxed) != cpu {
            self.cpus[thread_index].store(cpu, Ordering::Relaxed);
        }
        cpu
    }

    fn notify_threads(&self, event: &Condvar) {
        drop(self.sleep_lock.lock());
        event.notify_all();
    }
}

impl Step {
    /// Runs the unclaimed tasks of the share of `thread_index`, then those of the others.
    fn run_shares(&self, thread_index: usize) {
        let (earlier, later) = self.shares.split_at(thread_index);
        let mut finished_count = 0;
        for Share { next_task, end } in later.iter().chain(earlier) {
            let advance = |task| (task < *end).then_some(task + 1);
            while let Ok(task) =
                next_task.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance)
            {
                // SAFETY: each task is claimed once, and counts as pending until after this call.
                // `SpinningThreadPool::run_step` borrows the target until no task is pending.
                #[allow(unsafe_code)]
                let run_task = unsafe { &*self.run_task.0 };
                run_task(task);
                finished_count += 1;
            }
        }
        self.pending_count.fetch_sub(finished_count, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use rayon::{ThreadPool, ThreadPoolBuilder};

    use super::*;

    fn create_pool() -> ThreadPool {
        ThreadPoolBuilder::new().num_threads(3).build().unwrap()
    }

    #[test]
    fn more_pools_than_threads_each_run_every_task_once() {
        let run_steps = || {
            for task_count in 0..200 {
                let run_count = AtomicUsize::new(0);
                let results = map_tasks(task_count, |task| {
                    run_count.fetch_add(1, Ordering::Relaxed);
                    task
                });
                assert_eq!(results, Vec::from_iter(0..task_count));
                assert_eq!(run_count.into_inner(), task_count);
            }
        };
        create_pool()
            .install(|| (0..16).into_par_iter().for_each(|_| run_with_spinning_pool(run_steps)));
    }

    #[test]
    fn nested_steps_compute_every_element_with_and_without_a_spinning_pool() {
        let collect_rows =
            || collect_elements(50, 3, |row| collect_elements(row, 7, |it| row * it));
        let expected =
            Vec::from_iter((0..50).map(|row| Vec::from_iter((0..row).map(|it| row * it))));
        assert_eq!(create_pool().install(collect_rows), expected);
        assert_eq!(create_pool().install(|| run_with_spinning_pool(collect_rows)), expected);
    }

    #[test]
    fn panic_of_the_leader_or_a_helper_reaches_the_caller_after_the_other_tasks() {
        for failing_task in 0..3 {
            let (barrier, finished_count) = (Barrier::new(3), AtomicUsize::new(0));
            let run_task = |task| {
                barrier.wait();
                assert_ne!(task, failing_task);
                finished_count.fetch_add(1, Ordering::Relaxed);
            };
            let run =
                || create_pool().install(|| run_with_spinning_pool(|| map_tasks(3, run_task)));
            assert!(catch_unwind(run).is_err());
            assert_eq!(finished_count.into_inner(), 2);
        }
    }
}
