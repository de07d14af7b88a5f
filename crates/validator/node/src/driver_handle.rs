//! How other threads reach the replica thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};

use crossbeam_channel::{Receiver, Sender};
use silverbrook_peers::PeerTable;
use silverbrook_replica::JobResult;
use silverbrook_types::{
    ApprovedChange, BatchProof, Epoch, Height, MemberRegistry, RequestKey, ValidatorIndex,
};
use tokio::sync::watch;

use crate::submission::Submission;

/// Each producer bounds how many of its inputs are in flight, so the channel needs no bound.
pub(crate) enum Input {
    /// With the members under whose keys they were verified.
    Requests(MemberRegistry, Vec<Submission>),
    /// Of pending requests.
    ReusedIds(Vec<RequestKey>),
    /// A change that is valid in this epoch.
    Change(Epoch, Arc<ApprovedChange>),
    JobResult {
        generation: u64,
        result: Box<JobResult>,
    },
    Proof(Box<BatchProof>),
    Synced {
        generation: u64,
        watermark: Watermark,
    },
    /// The size of the frame that has answered an `Output::ServeHistory`.
    HistoryServed {
        to: ValidatorIndex,
        byte_count: usize,
    },
    /// Storage has moved ahead through a state sync: build a new replica from it.
    Rebuild,
    /// This peer sent another service an objectively invalid message.
    Offender(ValidatorIndex),
}

/// The last durable record of a lane.
#[derive(Clone, Copy)]
pub(crate) enum Watermark {
    Voting { sequence: u64 },
    History(Height),
}

/// The sending side of the replica thread. Cheap to clone.
#[derive(Clone)]
pub(crate) struct DriverHandle {
    inputs: Sender<Input>,
    waker: Waker,
    is_heartbeat_requested: Arc<AtomicBool>,
    peers: watch::Sender<PeerTable>,
}

/// The replica thread's side of a [`DriverHandle`].
pub(crate) struct DriverChannels {
    pub inputs: Receiver<Input>,
    pub wakeups: Receiver<()>,
    /// Sends to `wakeups`.
    pub waker: Waker,
}

struct WakeSignal(Sender<()>);

impl DriverHandle {
    pub fn new(peers: PeerTable) -> (Self, DriverChannels) {
        let (input_sender, inputs) = crossbeam_channel::unbounded();
        let (wake_sender, wakeups) = crossbeam_channel::bounded(1);
        let waker = Waker::from(Arc::new(WakeSignal(wake_sender)));
        let handle = Self {
            inputs: input_sender,
            waker: waker.clone(),
            is_heartbeat_requested: Arc::default(),
            peers: watch::Sender::new(peers),
        };
        (handle, DriverChannels { inputs, wakeups, waker })
    }

    /// Drops `input` if the node has stopped.
    pub fn send(&self, input: Input) {
        self.inputs.send(input).ok();
        self.waker.wake_by_ref();
    }

    /// A copy of the replica's peer table, as old as its published status.
    pub fn subscribe_peers(&self) -> watch::Receiver<PeerTable> {
        self.peers.subscribe()
    }

    /// Bans `peer`, which must itself have sent an objectively invalid message.
    pub fn report_offender(&self, peer: ValidatorIndex) {
        self.send(Input::Offender(peer));
    }

    /// Asks for a batch, even an empty one, that advances the finalized timestamp.
    pub fn request_heartbeat(&self) {
        self.is_heartbeat_requested.store(true, Ordering::Relaxed);
        self.waker.wake_by_ref();
    }

    /// For the replica thread.
    pub fn take_heartbeat_request(&self) -> bool {
        self.is_heartbeat_requested.swap(false, Ordering::Relaxed)
    }

    /// For the replica thread. Subscribers are notified only of a change.
    pub fn publish_peers(&self, peers: &PeerTable) {
        if *self.peers.borrow() != *peers {
            self.peers.send_replace(peers.clone());
        }
    }
}

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        // A full channel already holds a wake-up.
        self.0.try_send(()).ok();
    }
}
