//! The public handle, and the state that it shares with the link tasks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use silverbrook_types::ValidatorIndex;
use silverbrook_types::limits::{MAX_MEMBERS, MAX_MESSAGE_BYTES};
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::counters::Counter;
use crate::inbox::FairQueue;
use crate::instances::{InstanceHistory, InstanceId};
use crate::link::{accept_connections, maintain_peer};
use crate::link_monitor::log_stalls;
use crate::outbox::{OutboundFrame, Outbox};
use crate::public::PublicServer;
use crate::reassembly::Reassembly;
use crate::tls::{Authenticator, Stream};
use crate::{Counters, Inbox, Inboxes, Lane, NetworkConfig, NetworkError, PeerConfig};

/// Over this, the peer with the oldest unsent frame loses its queued frames.
const MAX_OUTBOUND_BYTES: u64 = 64 << 20;

/// Cheap to clone. Dropping the last clone closes the listener and every link.
#[derive(Clone)]
pub struct Network {
    mesh: Arc<Mesh>,
    _tasks: Arc<JoinSet<()>>,
}

pub(crate) struct Mesh {
    pub index: ValidatorIndex,
    pub instance_id: InstanceId,
    pub silence_timeout: Duration,
    pub authenticator: Authenticator,
    pub public_server: PublicServer,
    /// One for each index that a validator can ever have.
    pub peers: Vec<Peer>,
    /// The size of the committee, among which budgets are shared.
    pub validator_count: AtomicUsize,
    pub reassembly: Mutex<Reassembly>,
    pub counters: Arc<Counters<Counter>>,
    /// For the replica, aggregation, state sync and health reports.
    inboxes: [Arc<Mutex<FairQueue>>; 4],
}

pub(crate) struct Peer {
    /// `None` while the index is not in the committee.
    pub config: watch::Sender<Option<PeerConfig>>,
    /// `None` while the link is down.
    pub outbox: Mutex<Option<Outbox>>,
    pub writer_wakeup: Notify,
    pub muted_until: Mutex<Instant>,
    pub mute_changed: Notify,
    pub instances: Mutex<InstanceHistory>,
    pub accepted_streams: mpsc::Sender<Box<Stream>>,
}

impl Network {
    /// Starts to accept and dial. Call it inside a Tokio runtime.
    pub fn start(
        config: NetworkConfig,
        listener: TcpListener,
    ) -> Result<(Self, Inboxes), NetworkError> {
        config.validate()?;
        let authenticator = Authenticator::new(&config)?;
        let start_time = Instant::now();
        let create_peer = |_| {
            let (accepted_streams, receiver) = mpsc::channel(1);
            let (outbox, writer_wakeup, mute_changed, instances) = Default::default();
            let muted_until = Mutex::new(start_time);
            (
                Peer {
                    config: watch::Sender::new(None),
                    outbox,
                    writer_wakeup,
                    muted_until,
                    mute_changed,
                    instances,
                    accepted_streams,
                },
                receiver,
            )
        };
        let (peers, receivers): (Vec<_>, Vec<_>) = (0..MAX_MEMBERS).map(create_peer).unzip();
        let mesh = Arc::new(Mesh {
            index: config.index,
            instance_id: rand::random(),
            silence_timeout: config.silence_timeout,
            authenticator,
            public_server: PublicServer::new(config.public_handler),
            validator_count: AtomicUsize::new(1),
            inboxes: std::array::from_fn(|_| Arc::new(Mutex::new(FairQueue::new(peers.len())))),
            peers,
            reassembly: Mutex::default(),
            counters: Arc::default(),
        });

        let mut tasks = JoinSet::new();
        tasks.spawn(accept_connections(mesh.clone(), listener));
        tasks.spawn(log_stalls(mesh.silence_timeout));
        for (receiver, peer) in receivers.into_iter().zip((0..).map(ValidatorIndex)) {
            if peer != mesh.index {
                tasks.spawn(maintain_peer(mesh.clone(), peer, receiver));
            }
        }
        let [replica, aggregation, state_sync, health] = mesh.inboxes.clone().map(Inbox);
        let network = Self { mesh, _tasks: Arc::new(tasks) };
        network.set_peers(config.peers);
        Ok((network, Inboxes { replica, aggregation, state_sync, health }))
    }

    /// Replaces [`NetworkConfig::peers`]. A link closes only if its key is no longer that peer's.
    pub fn set_peers(&self, peers: Vec<Option<PeerConfig>>) {
        let validator_count = peers.iter().flatten().count().max(1);
        self.mesh.validator_count.store(validator_count, Ordering::Relaxed);
        self.mesh.inboxes.iter().for_each(|inbox| inbox.lock().validator_count = validator_count);
        self.mesh.authenticator.set_peers(&peers);
        for (peer, new) in
            self.mesh.peers.iter().zip(peers.into_iter().chain(std::iter::repeat(None)))
        {
            peer.config.send_if_modified(|config| std::mem::replace(config, new) != *config);
        }
    }

    /// Queues `frame` for each of `to` without copying it. Never blocks, on any thread. The frame
    /// is dropped for a peer that is down or whose lane is full.
    pub fn send(&self, to: &[ValidatorIndex], lane: Lane, frame: Bytes) {
        let counters = &self.mesh.counters;
        if frame.len() > MAX_MESSAGE_BYTES {
            tracing::error!(?lane, length = frame.len(), MAX_MESSAGE_BYTES, "frame is too large");
            return counters.dropped_outbound_frames.add(to.len());
        }
        let frame = OutboundFrame::new(frame, counters.clone());
        let push_frame = |peer: &&Peer| {
            peer.outbox.lock().as_mut().is_some_and(|outbox| outbox.push_frame(lane, &frame))
        };
        for index in to {
            match self.mesh.peers.get(index.as_usize()).filter(push_frame) {
                Some(peer) => peer.writer_wakeup.notify_one(),
                None => counters.dropped_outbound_frames.add(1),
            }
        }
        while counters.queued_outbound_bytes.get() > MAX_OUTBOUND_BYTES
            && let Some(peer) = self.find_slowest_peer()
        {
            let frame_count = peer.outbox.lock().as_mut().map_or(0, Outbox::clear);
            counters.dropped_outbound_frames.add(frame_count);
        }
    }

    /// Stops reading from `peer` for `duration`, which replaces any earlier one. Flow control then
    /// stops the peer, so it costs no CPU time. Frames to it are still sent. Its own frames are
    /// delayed, or lost if `duration` exceeds 10 s.
    pub fn mute_peer(&self, peer: ValidatorIndex, duration: Duration) {
        const MAX_DURATION: Duration = Duration::from_secs(u32::MAX as u64);
        if let Some(peer) = self.mesh.peers.get(peer.as_usize()) {
            *peer.muted_until.lock() = Instant::now() + duration.min(MAX_DURATION);
            peer.mute_changed.notify_one();
        }
    }

    pub fn list_muted_peers(&self) -> Vec<ValidatorIndex> {
        let (now, peers) = (Instant::now(), (0..).map(ValidatorIndex).zip(&self.mesh.peers));
        peers.filter(|(_, peer)| *peer.muted_until.lock() > now).map(|(index, _)| index).collect()
    }

    pub fn is_connected(&self, peer: ValidatorIndex) -> bool {
        self.mesh.peers.get(peer.as_usize()).is_some_and(|peer| peer.outbox.lock().is_some())
    }

    pub fn list_connected_peers(&self) -> Vec<ValidatorIndex> {
        let validators = (0..self.mesh.peers.len() as u16).map(ValidatorIndex);
        validators.filter(|&peer| self.is_connected(peer)).collect()
    }

    /// The peers whose key two running processes have used within the last 20 s.
    pub fn list_duplicated_validators(&self) -> Vec<ValidatorIndex> {
        let (validators, now) =
            ((0..self.mesh.peers.len() as u16).map(ValidatorIndex), Instant::now());
        validators
            .filter(|&peer| self.mesh.get_peer(peer).instances.lock().is_duplicated(now))
            .collect()
    }

    pub fn get_counters(&self) -> Counters {
        self.mesh.counters.get_values()
    }

    fn find_slowest_peer(&self) -> Option<&Peer> {
        let backlogs = self.mesh.peers.iter().filter_map(|peer| {
            Some((peer.outbox.lock().as_ref()?.get_oldest_creation_time()?, peer))
        });
        backlogs.min_by_key(|&(creation_time, _)| creation_time).map(|(_, peer)| peer)
    }
}

impl Mesh {
    pub fn get_peer(&self, peer: ValidatorIndex) -> &Peer {
        &self.peers[peer.as_usize()]
    }

    pub fn get_inbox(&self, lane: Lane) -> &Mutex<FairQueue> {
        let [replica, aggregation, state_sync, health] = &self.inboxes;
        match lane {
            Lane::Priority | Lane::Bulk => replica,
            Lane::Aggregation => aggregation,
            Lane::StateSync => state_sync,
            Lane::Health => health,
        }
    }

    /// Discards what the previous connection left unsent or incomplete, and reports the new state.
    pub fn reset_link(&self, peer: ValidatorIndex, is_connected: bool) {
        let outbox = is_connected.then(Outbox::default);
        let previous = std::mem::replace(&mut *self.get_peer(peer).outbox.lock(), outbox);
        self.counters.dropped_outbound_frames.add(previous.map_or(0, |mut outbox| outbox.clear()));
        self.counters.opened_links.add(is_connected.into());
        self.reassembly.lock().remove_peer(peer);
        self.inboxes.iter().for_each(|inbox| inbox.lock().push_link_event(peer, is_connected));
    }
}
