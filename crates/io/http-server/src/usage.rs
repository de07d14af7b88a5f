//! Accounts for the calls and bytes that one connection holds.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::CallerId;
use crate::registry::{ConnectionId, Registry};

/// A stream's share of h2's tables, which keep their peak size until the connection closes.
const STREAM_TABLE_BYTES: usize = 1 << 10;

pub(crate) struct ConnectionUsage {
    pub id: ConnectionId,
    pub registry: Arc<Registry>,
    state: Mutex<State>,
    closed: Notify,
}

struct State {
    is_authenticated: bool,
    /// That of the last authenticated call.
    caller: Option<CallerId>,
    /// The bytes of a closed connection no longer count, since its task is about to free them.
    is_closed: bool,
    open_call_count: usize,
    peak_call_count: usize,
    last_call_ended_at: Instant,
    request_bytes: usize,
    /// By the generation in which the frames were queued.
    unsent_bytes: [usize; 2],
    generation: usize,
}

/// Exists from a request's headers until the last frame of its response is sent or dropped.
pub(crate) struct OpenCall(pub Arc<ConnectionUsage>);

/// Counts against `max_buffered_bytes` until it is dropped.
pub(crate) struct Charge {
    call: Arc<OpenCall>,
    byte_count: usize,
    /// `None` for a part of a request.
    generation: Option<usize>,
}

impl ConnectionUsage {
    pub fn new(id: ConnectionId, registry: Arc<Registry>) -> Self {
        let state = State {
            is_authenticated: false,
            caller: None,
            is_closed: false,
            open_call_count: 0,
            peak_call_count: 0,
            last_call_ended_at: Instant::now(),
            request_bytes: 0,
            unsent_bytes: [0; 2],
            generation: 0,
        };
        Self { id, registry, state: Mutex::new(state), closed: Notify::new() }
    }

    pub fn start_call(self: &Arc<Self>) -> Arc<OpenCall> {
        self.update_state(|state| {
            state.open_call_count += 1;
            state.peak_call_count = state.peak_call_count.max(state.open_call_count);
        });
        Arc::new(OpenCall(self.clone()))
    }

    pub fn mark_authenticated(&self, caller: Option<CallerId>) {
        let mut state = self.state.lock();
        (state.is_authenticated, state.caller) = (true, caller);
    }

    pub fn get_caller(&self) -> Option<CallerId> {
        self.state.lock().caller
    }

    pub fn is_authenticated(&self) -> bool {
        self.state.lock().is_authenticated
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.state.lock().count_buffered_bytes()
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.state.lock().unsent_bytes.iter().sum()
    }

    pub fn is_idle(&self) -> bool {
        let state = self.state.lock();
        state.open_call_count == 0
            && state.last_call_ended_at.elapsed() >= self.registry.limits.idle_timeout
    }

    /// Returns whether a frame that was queued before the previous advance is still unsent.
    pub fn advance_generation(&self) -> bool {
        let mut state = self.state.lock();
        state.generation ^= 1;
        state.unsent_bytes[state.generation] > 0
    }

    pub fn close(&self) {
        self.update_state(|state| state.is_closed = true);
        self.closed.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    pub async fn wait_until_closed(&self) {
        self.closed.notified().await;
    }

    /// Keeps the registry's total up to date. Only an increase takes the registry's lock.
    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        let old_bytes = state.count_buffered_bytes();
        update(&mut state);
        let new_bytes = state.count_buffered_bytes();
        if new_bytes > old_bytes {
            self.registry.buffered_bytes.fetch_add(new_bytes - old_bytes, Relaxed);
            drop(state);
            self.registry.enforce_memory_limit();
        } else if new_bytes < old_bytes {
            self.registry.buffered_bytes.fetch_sub(old_bytes - new_bytes, Relaxed);
        }
    }
}

impl State {
    fn count_buffered_bytes(&self) -> usize {
        let unsent_bytes: usize = self.unsent_bytes.iter().sum();
        let table_bytes = self.peak_call_count * STREAM_TABLE_BYTES;
        if self.is_closed { 0 } else { self.request_bytes + unsent_bytes + table_bytes }
    }

    fn get_counter(&mut self, generation: Option<usize>) -> &mut usize {
        generation.map_or(&mut self.request_bytes, |index| &mut self.unsent_bytes[index])
    }
}

impl OpenCall {
    pub fn charge_request(self: &Arc<Self>, byte_count: usize) -> Charge {
        self.create_charge(byte_count, None)
    }

    pub fn charge_response(self: &Arc<Self>, byte_count: usize) -> Charge {
        let generation = self.0.state.lock().generation;
        self.create_charge(byte_count, Some(generation))
    }

    fn create_charge(self: &Arc<Self>, byte_count: usize, generation: Option<usize>) -> Charge {
        let mut charge = Charge { call: self.clone(), byte_count: 0, generation };
        charge.add_bytes(byte_count);
        charge
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.open_call_count -= 1;
        if state.open_call_count == 0 {
            state.last_call_ended_at = Instant::now();
        }
    }
}

impl Charge {
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        self.call.0.update_state(|state| *state.get_counter(self.generation) += byte_count);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.call.0.update_state(|state| *state.get_counter(self.generation) -= self.byte_count);
    }
}
