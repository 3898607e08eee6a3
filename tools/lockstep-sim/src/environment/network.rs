//! A network that loses, delays, duplicates and reorders requests and responses.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use lockstep_runtime::{Lane, Network, NetworkError, Refusal, RequestHandler};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{SeededRandom, SimulatedDisk};
use crate::model_data::PAYLOAD_MARKER;

/// The longest delay of a message, and of the error that reports its loss.
const MAX_DELAY_MILLIS: u64 = 2500;
const STORE_SERVICE: &[u8] = b"payload.store";

type Responder = oneshot::Sender<Result<Bytes, NetworkError>>;

/// The probabilities of the faults of one message.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    pub loss: f64,
    pub long_delay: f64,
    pub duplication: f64,
}

enum Message {
    /// A duplicate has no responder.
    Request {
        source: usize,
        body: Bytes,
        responder: Option<Responder>,
    },
    Response {
        result: Result<Bytes, NetworkError>,
        responder: Responder,
    },
}

/// The messages in flight between all hosts.
pub struct Router {
    pub now: Duration,
    pub conditions: LinkConditions,
    /// Pairs of source and destination between which every message is lost.
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// Pairs of source and destination whose requests are refused, as by a firewall.
    pub refused_links: BTreeSet<(usize, usize)>,
    /// The name of a service whose requests are refused on every link.
    pub refused_service: Option<&'static [u8]>,
    /// Hosts that receive no request from another host, and still get the responses to their own.
    pub blocked_listeners: BTreeSet<usize>,
    /// The extra delay of each message, by source and destination.
    pub link_delays: BTreeMap<(usize, usize), Duration>,
    /// The probability that a link loses a message, in addition to `conditions`.
    pub link_losses: BTreeMap<(usize, usize), f64>,
    /// A host stores the payloads that it is sent one at a time, and takes this long for each.
    pub store_duration: Duration,
    /// When each host has served those that are in flight.
    stores_end_at: BTreeMap<usize, Duration>,
    pub message_count: u64,
    random: SeededRandom,
    max_latency_millis: u64,
    /// Keyed by destination, arrival time and send order.
    messages: BTreeMap<(usize, Duration, u64), Message>,
    hasher: DefaultHasher,
}

impl Router {
    pub fn new(random: SeededRandom) -> Self {
        Self {
            now: Duration::ZERO,
            conditions: LinkConditions::default(),
            blocked_links: BTreeSet::new(),
            refused_links: BTreeSet::new(),
            refused_service: None,
            blocked_listeners: BTreeSet::new(),
            link_delays: BTreeMap::new(),
            link_losses: BTreeMap::new(),
            store_duration: Duration::ZERO,
            stores_end_at: BTreeMap::new(),
            message_count: 0,
            max_latency_millis: random.choose_item(&[1, 6, 15]),
            random,
            messages: BTreeMap::new(),
            hasher: DefaultHasher::new(),
        }
    }

    pub fn get_fingerprint(&self) -> u64 {
        self.hasher.finish()
    }

    /// Answers the requests that reach a host on which no process listens.
    pub fn refuse_requests(&mut self, host_index: usize) {
        while let Some(message) = self.take_arrived_message(host_index) {
            if let Message::Request { source, responder: Some(responder), .. } = message {
                let result = Err(NetworkError::ConnectionRefused);
                self.send_message(host_index, source, Message::Response { result, responder });
            }
        }
    }

    fn send_message(&mut self, source: usize, destination: usize, message: Message) {
        if let Message::Request { body, .. } | Message::Response { result: Ok(body), .. } = &message
        {
            (self.now, source, destination, body).hash(&mut self.hasher);
        }
        let is_refused_service = |name: &[u8]| matches!(&message, Message::Request { body, .. } if body.windows(name.len()).any(|it| it == name));
        if (self.refused_links.contains(&(source, destination))
            || self.refused_service.is_some_and(is_refused_service))
            && let Message::Request { responder: Some(responder), .. } = message
        {
            let result = Err(NetworkError::ConnectionRefused);
            let response = Message::Response { result, responder };
            return self.enqueue_message((source, source), false, response);
        }
        let link_loss = self.link_losses.get(&(source, destination)).copied().unwrap_or(0.0);
        let is_filtered = matches!(message, Message::Request { .. })
            && source != destination
            && self.blocked_listeners.contains(&destination);
        if !is_filtered
            && !self.blocked_links.contains(&(source, destination))
            && !self.random.sample_bool(self.conditions.loss + link_loss)
        {
            let is_delayed = self.random.sample_bool(self.conditions.long_delay);
            return self.enqueue_message((source, destination), is_delayed, message);
        }
        let (caller, responder) = match message {
            Message::Request { responder: None, .. } => return,
            Message::Request { responder: Some(responder), .. } => (source, responder),
            Message::Response { responder, .. } => (destination, responder),
        };
        let result = Err(NetworkError::ConnectionLost("simulated message loss".into()));
        self.enqueue_message((caller, caller), true, Message::Response { result, responder });
    }

    fn enqueue_message(&mut self, link: (usize, usize), is_delayed: bool, message: Message) {
        let link_delay = self.link_delays.get(&link).copied().unwrap_or_default();
        let max_millis = if is_delayed { MAX_DELAY_MILLIS } else { self.max_latency_millis };
        let mut arrival_time = self.now + link_delay + self.random.sample_millis(0..max_millis + 1);
        if let Message::Request { body, .. } = &message
            && !self.store_duration.is_zero()
            && body.windows(STORE_SERVICE.len()).any(|bytes| bytes == STORE_SERVICE)
        {
            let end_time = self.stores_end_at.entry(link.1).or_default();
            let marker = PAYLOAD_MARKER.as_bytes();
            let payload_count = body.windows(marker.len()).filter(|bytes| *bytes == marker).count();
            *end_time = self.now.max(*end_time) + self.store_duration * payload_count.max(1) as u32;
            arrival_time += *end_time - self.now;
        }
        self.message_count += 1;
        self.messages.insert((link.1, arrival_time, self.message_count), message);
    }

    fn take_arrived_message(&mut self, destination: usize) -> Option<Message> {
        let arrived = (destination, Duration::ZERO, 0)..=(destination, self.now, u64::MAX);
        let key = *self.messages.range(arrived).next()?.0;
        self.messages.remove(&key)
    }
}

/// The network as one process sees it.
pub struct HostNetwork {
    host_index: usize,
    router: Arc<Mutex<Router>>,
    /// Tells whether the process has crashed.
    disk: SimulatedDisk,
    handler: Mutex<Option<Arc<dyn RequestHandler>>>,
    /// The responders of running handlers. They are not kept in the handlers' tasks, which tokio
    /// drops in an order that depends on process-wide task ids.
    responders: Mutex<BTreeMap<u64, Responder>>,
}

impl HostNetwork {
    pub fn new(host_index: usize, router: Arc<Mutex<Router>>, disk: SimulatedDisk) -> Self {
        Self { host_index, router, disk, handler: Mutex::default(), responders: Mutex::default() }
    }

    /// Fails the calls that the process was handling, and drops its services.
    pub fn close(&self) {
        self.responders.lock().clear();
        if let Some(handler) = self.handler.lock().take() {
            handler.close();
        }
    }

    fn store_responder(&self, responder: Responder) -> u64 {
        let mut responders = self.responders.lock();
        let key = responders.last_key_value().map_or(0, |(key, _)| key + 1);
        responders.insert(key, responder);
        key
    }

    /// Must run inside the host's tokio runtime.
    pub fn deliver_messages(self: &Arc<Self>) {
        let mut router = self.router.lock();
        let Some(handler) = &*self.handler.lock() else {
            return router.refuse_requests(self.host_index);
        };
        while let Some(message) = router.take_arrived_message(self.host_index) {
            match message {
                Message::Response { result, responder } => drop(responder.send(result)),
                Message::Request { source, body, responder } => {
                    let (network, handler) = (self.clone(), handler.clone());
                    let key = responder.map(|responder| self.store_responder(responder));
                    tokio::spawn(async move {
                        let response = handler.handle_request(body.clone()).await;
                        let responder = key.and_then(|key| network.responders.lock().remove(&key));
                        if let Some(responder) = responder {
                            network.send_response(source, body, response, responder);
                        }
                    });
                }
            }
        }
    }

    fn send_response(&self, caller: usize, request: Bytes, response: Bytes, responder: Responder) {
        if self.disk.has_crashed() {
            return;
        }
        let router = &mut *self.router.lock();
        // A refusal promises the caller that no handler runs, so it is never duplicated.
        if router.random.sample_bool(router.conditions.duplication)
            && postcard::from_bytes::<Result<(), Refusal>>(&response) == Ok(Ok(()))
        {
            let duplicate = Message::Request { source: caller, body: request, responder: None };
            let is_delayed = router.random.sample_bool(0.5);
            router.enqueue_message((caller, self.host_index), is_delayed, duplicate);
        }
        let message = Message::Response { result: Ok(response), responder };
        router.send_message(self.host_index, caller, message);
    }
}

#[async_trait]
impl Network for HostNetwork {
    async fn call(&self, address: &str, _lane: Lane, body: Bytes) -> Result<Bytes, NetworkError> {
        let (responder, response) = oneshot::channel();
        if !self.disk.has_crashed() {
            let source = self.host_index;
            let message = Message::Request { source, body, responder: Some(responder) };
            self.router.lock().send_message(source, parse_host_index(address), message);
        }
        response.await.map_err(|_| NetworkError::ConnectionLost("the peer crashed".into()))?
    }

    fn set_handler(&self, handler: Arc<dyn RequestHandler>) {
        *self.handler.lock() = Some(handler);
    }
}

pub fn parse_host_index(name: &str) -> usize {
    name[1..].parse().expect("every address comes from `format_host_name`")
}
