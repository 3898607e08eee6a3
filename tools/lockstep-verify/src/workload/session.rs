//! The request sequences of simulated clients. Every request is recorded.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use reqwest::{Method, RequestBuilder};
use tokio::sync::watch;
use tokio::time::sleep;

use super::generator::generate_query;
use super::protocol;
use crate::client::{Client, Response, is_task_finished};
use crate::history::{Acknowledgement, Exchange, Failure, Read, ReadRequest, Recorder, Write};
use crate::model::{HOT_DOCUMENT_COUNT, Operation, Query, VERSIONED_INDEX};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const SDK_TIMEOUT: Duration = Duration::from_secs(3);
const SDK_ATTEMPT_COUNT: usize = 3;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_VERSION_DELAY: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const TASK_POLL_COUNT: u32 = 10;

/// State shared by all sessions of a workload.
pub struct Sessions {
    pub clients: watch::Receiver<Vec<Client>>,
    pub recorder: Arc<Recorder>,
    pub proxy: OnceLock<Client>,
    pub shard_count: usize,
    next_write_id: AtomicU64,
    highest_acknowledged_uid: AtomicU64,
}

impl Sessions {
    pub fn new(
        clients: watch::Receiver<Vec<Client>>,
        recorder: Arc<Recorder>,
        shard_count: usize,
    ) -> Self {
        Self {
            clients,
            recorder,
            proxy: OnceLock::new(),
            shard_count,
            next_write_id: 0.into(),
            highest_acknowledged_uid: 0.into(),
        }
    }

    fn choose_client(&self, random: &mut StdRng) -> Client {
        self.clients.borrow().choose(random).expect("a workload needs at least one node").clone()
    }

    async fn send_request<T>(
        &self,
        client: &Client,
        request: RequestBuilder,
        parse: impl FnOnce(&Response) -> Result<Option<T>>,
    ) -> Exchange<T> {
        let sent_at = self.recorder.get_time();
        let response = Response::receive(request).await;
        let received_at = self.recorder.get_time();
        let result = match response {
            Err(error) if error.is_connect() => Err(Failure::NotConnected),
            Err(_) => Err(Failure::NoResponse),
            Ok(response) => match parse(&response) {
                Ok(Some(value)) => Ok(value),
                Ok(None) => Err(Failure::Status {
                    status: response.status,
                    code: response.get_error_code().to_owned(),
                    message: response.body["message"].as_str().unwrap_or_default().to_owned(),
                }),
                Err(error) => {
                    Err(Failure::Malformed(format!("status {}: {error:#}", response.status)))
                }
            },
        };
        Exchange { node: client.name.clone(), sent_at, received_at, result }
    }

    async fn send_attempt(
        &self,
        random: &mut StdRng,
        write: &Write,
        operation: &Operation,
        has_key: bool,
    ) -> Exchange<Acknowledgement> {
        let client = self.choose_client(random);
        let mut request = protocol::build_write(&client, write.id, write.index, operation);
        if has_key {
            request = request.header("Idempotency-Key", Write::format_label(write.id));
        }
        let request = request.timeout(WRITE_TIMEOUT);
        self.send_request(&client, request, protocol::parse_acknowledgement).await
    }

    /// Sends one write and returns its task uid if it is acknowledged. A write with an idempotency
    /// key and an unknown outcome is retried until it is acknowledged. A refused write is never
    /// retried, so that the checker can require its absence. Only a tenth of those whose shard
    /// is down are, because their key must then stand for a new write.
    pub async fn send_write(
        &self,
        random: &mut StdRng,
        index: usize,
        operation: Operation,
    ) -> Option<u64> {
        let id = self.next_write_id.fetch_add(1, Ordering::Relaxed);
        self.send_write_with_id(random, id, index, operation).await
    }

    /// Like [`Self::send_write`]. As soon as a large upload is listed as queued, also sends a change
    /// of one of its documents, which must not overtake it.
    pub async fn send_write_and_race_it(
        &self,
        random: &mut StdRng,
        index: usize,
        operation: Operation,
    ) -> Option<u64> {
        let ids = match &operation {
            Operation::Replace { ids } | Operation::UpdatePrices { ids }
                if ids.len() > HOT_DOCUMENT_COUNT as usize =>
            {
                vec![ids[0]]
            }
            _ => return self.send_write(random, index, operation).await,
        };
        let id = self.next_write_id.fetch_add(1, Ordering::Relaxed);
        let (observer, mut other_random) = (self.choose_client(random), StdRng::from_rng(random));
        let mut upload = std::pin::pin!(self.send_write_with_id(random, id, index, operation));
        tokio::select! {
            task_uid = &mut upload => task_uid,
            () = self.wait_until_queued(&observer, Write::format_label(id)) => {
                let change = self.send_write(&mut other_random, index, Operation::Delete { ids });
                tokio::join!(upload, change).0
            }
        }
    }

    async fn wait_until_queued(&self, client: &Client, label: String) {
        loop {
            sleep(QUEUE_POLL_INTERVAL).await;
            let status = client.get_json("/cluster").await.unwrap_or_default();
            let mut entries = status["writeQueue"].as_array().into_iter().flatten();
            if entries.any(|entry| entry["customMetadata"] == label) {
                return self
                    .recorder
                    .lock_history()
                    .queued_writes
                    .push((self.recorder.get_time(), label));
            }
        }
    }

    /// Sends a write as the SDKs do. Without an idempotency key, each attempt is a write of its own.
    pub async fn send_sdk_write(
        &self,
        random: &mut StdRng,
        index: usize,
        operation: Operation,
    ) -> Option<u64> {
        for _ in 0..SDK_ATTEMPT_COUNT {
            let id = self.next_write_id.fetch_add(1, Ordering::Relaxed);
            let client = self.proxy.get().cloned().unwrap_or_else(|| self.choose_client(random));
            let request =
                protocol::build_write(&client, id, index, &operation).timeout(SDK_TIMEOUT);
            let mut attempt =
                self.send_request(&client, request, protocol::parse_acknowledgement).await;
            // A load balancer's own error says nothing about the write.
            if matches!(&attempt.result, Err(Failure::Status { code, .. }) if code.is_empty() && self.proxy.get().is_some())
            {
                attempt.result = Err(Failure::NoResponse);
            }
            let task_uid = attempt.result.as_ref().ok().map(|response| response.task_uid);
            let write = Write {
                id,
                index,
                operation: operation.clone(),
                attempts: vec![attempt],
                key_reuse: None,
            };
            self.recorder.lock_history().writes.push(write);
            if let Some(task_uid) = task_uid {
                self.highest_acknowledged_uid.fetch_max(task_uid, Ordering::Relaxed);
                return Some(task_uid);
            }
        }
        None
    }

    async fn send_write_with_id(
        &self,
        random: &mut StdRng,
        id: u64,
        index: usize,
        operation: Operation,
    ) -> Option<u64> {
        if index == VERSIONED_INDEX && random.random_bool(0.3) {
            // Writes with higher versions overtake it.
            sleep(MAX_VERSION_DELAY.mul_f64(random.random())).await;
        }
        let has_key = !operation.has_metadata() || random.random();
        let mut write = Write { id, index, operation, attempts: Vec::new(), key_reuse: None };
        let first = self.send_attempt(random, &write, &write.operation, has_key).await;
        let should_retry = first.result.as_ref().is_err_and(|failure| {
            !failure.is_definite() || (failure.is_shard_unavailable() && id.is_multiple_of(10))
        });
        write.attempts.push(first);
        while has_key && should_retry && write.get_acknowledgement().is_none() {
            sleep(RETRY_INTERVAL).await;
            write.attempts.push(self.send_attempt(random, &write, &write.operation, true).await);
        }
        let task_uid = write.get_acknowledgement().map(|(_, response)| response.task_uid);
        if let Some(task_uid) = task_uid {
            self.highest_acknowledged_uid.fetch_max(task_uid, Ordering::Relaxed);
            if has_key && random.random_bool(0.05) {
                let other = Operation::Replace { ids: vec![u32::MAX] };
                write.key_reuse = Some(self.send_attempt(random, &write, &other, true).await);
            }
        }
        self.recorder.lock_history().writes.push(write);
        task_uid
    }

    /// Repeats an acknowledged write of any age with its idempotency key, so that repeats cross
    /// leader changes, restarts and snapshots.
    pub async fn repeat_write(&self, random: &mut StdRng) {
        let selection = {
            let history = self.recorder.lock_history();
            // Only writes with an idempotency key are retried or have their key reused.
            let candidates = (history.writes.iter().enumerate())
                .filter(|(_, write)| write.key_reuse.is_some() || write.attempts.len() > 1);
            candidates.choose(random).map(|(position, write)| (position, write.clone()))
        };
        if let Some((position, write)) = selection {
            let attempt = self.send_attempt(random, &write, &write.operation, true).await;
            self.recorder.lock_history().writes[position].attempts.push(attempt);
        }
    }

    /// Reads with `minTaskUid`, polls the task, and reads from every node as soon as the task is
    /// reported finished. These are the moments at which P3 and P5 are most likely to break.
    pub async fn follow_task(&self, random: &mut StdRng, task_uid: u64) {
        let query = generate_query(random, self.shard_count);
        let request = ReadRequest {
            query,
            min_task_uid: None,
            is_local: random.random(),
            is_fresh_only: false,
        };
        let (reader, poller) = (self.choose_client(random), self.choose_client(random));
        let read_after_finish = async {
            for poll_index in 0..TASK_POLL_COUNT {
                if self.read_tasks(&poller, Some(task_uid)).await {
                    let clients = self.clients.borrow().clone();
                    let reads = clients.iter().map(|node| self.send_read(node, request.clone()));
                    futures::future::join_all(reads).await;
                    break;
                }
                sleep(Duration::from_millis(2 << poll_index)).await;
            }
        };
        let bounded_request = ReadRequest { min_task_uid: Some(task_uid), ..request.clone() };
        tokio::join!(self.send_read(&reader, bounded_request), read_after_finish);
    }

    /// Returns whether the read was answered.
    pub async fn send_read(&self, client: &Client, request: ReadRequest) -> bool {
        let mut builder = protocol::build_read(client, &request);
        if !matches!(request.query, Query::AllDocuments { index } if index != VERSIONED_INDEX) {
            builder = builder.timeout(READ_TIMEOUT);
        }
        let parse = |response: &Response| protocol::parse_read(&request.query, response);
        let exchange = self.send_request(client, builder, parse).await;
        let is_answered = exchange.result.is_ok();
        self.recorder.lock_history().reads.push(Read { request, exchange });
        is_answered
    }

    /// Reads task `uid`, or the newest tasks. Returns whether any of them is finished.
    async fn read_tasks(&self, client: &Client, uid: Option<u64>) -> bool {
        let path = uid.map_or("/tasks?limit=5".to_owned(), |uid| format!("/tasks/{uid}"));
        let request = client.build_request(Method::GET, &path).timeout(READ_TIMEOUT);
        let parse = |response: &Response| protocol::parse_tasks(uid, response);
        let exchange = self.send_request(client, request, parse).await;
        let listing = exchange.result.as_ref();
        let is_finished = listing.is_ok_and(|listing| listing.tasks.iter().any(is_task_finished));
        self.recorder.lock_history().task_reads.push(exchange);
        is_finished
    }

    pub async fn send_random_read(&self, random: &mut StdRng) {
        let client = self.choose_client(random);
        if random.random_bool(0.1) {
            self.read_tasks(&client, None).await;
            return;
        }
        // Some requests name a task that may not exist yet.
        let uid = self.highest_acknowledged_uid.load(Ordering::Relaxed) + random.random_range(0..2);
        let mode = random.random_range(0..10);
        let request = ReadRequest {
            query: generate_query(random, self.shard_count),
            min_task_uid: random.random_bool(0.2).then_some(uid),
            is_local: mode < 3,
            is_fresh_only: mode == 3,
        };
        self.send_read(&client, request).await;
    }
}
