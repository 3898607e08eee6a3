//! An open-loop load of recorded searches and updates.
//!
//! The workload owns the indexes whose uid starts with `verify-`. A test may write to other
//! indexes at the same time, but must not cancel or delete tasks.

mod generator;
mod protocol;
mod session;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rand::prelude::*;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use self::session::Sessions;
use crate::background::{DEFAULT_TIMEOUT, RUNTIME, wait_until};
use crate::checker::find_missing_progress;
use crate::client::{Client, wait_for_convergence};
use crate::history::{Availability, Expectation, FinalState, ReadRequest, Recorder};
use crate::model::{FIRST_FIXED_INDEX, HOT_DOCUMENT_COUNT, MAX_SHARD_COUNT, Operation, Query};

/// Limit on concurrent read sessions, and on concurrent write sessions.
const MAX_SESSION_COUNT: usize = 1024;

#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadOptions {
    /// Seed of the requests and of the fault schedule.
    #[arg(long, default_value_t = Self::default().seed)]
    pub seed: u64,
    /// Number of shards over which the indexes are placed, whole and partitioned.
    #[arg(long = "shards", default_value_t = Self::default().shard_count)]
    pub shard_count: usize,
    #[arg(long, default_value_t = Self::default().writes_per_second)]
    pub writes_per_second: u32,
    #[arg(long, default_value_t = Self::default().reads_per_second)]
    pub reads_per_second: u32,
    /// Fraction of writes that are bulk uploads.
    #[arg(long, default_value_t = Self::default().bulk_probability)]
    pub bulk_probability: f64,
    /// Documents in a bulk upload, at about 330 bytes each.
    #[arg(long, default_value_t = Self::default().bulk_document_count)]
    pub bulk_document_count: u32,
    /// Fraction of writes that swap, clear, delete or configure an index.
    #[arg(long, default_value_t = Self::default().index_operation_probability)]
    pub index_operation_probability: f64,
    /// Fraction of writes that are sent as SDKs do: with no idempotency key, and again elsewhere after 3 s.
    #[arg(long, default_value_t = Self::default().sdk_probability)]
    pub sdk_probability: f64,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        Self {
            seed: 0,
            shard_count: 1,
            writes_per_second: 20,
            reads_per_second: 100,
            bulk_probability: 0.01,
            bulk_document_count: 4000,
            index_operation_probability: 0.05,
            sdk_probability: 0.2,
        }
    }
}

/// A running workload. Dropping it aborts all requests.
pub struct Workload {
    sessions: Arc<Sessions>,
    /// Each with the flag that stops it. They stop in this order, reads first, because a read may name
    /// the task of the next write.
    generators: Vec<(watch::Sender<bool>, JoinSet<()>)>,
}

impl Workload {
    /// Creates the workload's indexes, which must not exist, and starts sending requests to the
    /// current value of `clients`.
    pub async fn start(
        clients: watch::Receiver<Vec<Client>>,
        recorder: Arc<Recorder>,
        options: WorkloadOptions,
    ) -> Result<Self> {
        for probability in
            [options.bulk_probability, options.index_operation_probability, options.sdk_probability]
        {
            ensure!(
                (0.0..=1.0).contains(&probability),
                "probability {probability} is not in 0..=1"
            );
        }
        let shard_count = options.shard_count;
        ensure!(
            (1..=MAX_SHARD_COUNT).contains(&shard_count),
            "shard count {shard_count} is not in 1..={MAX_SHARD_COUNT}"
        );
        recorder.lock_history().shard_count = shard_count;
        let sessions = Arc::new(Sessions::new(clients, recorder, shard_count));
        let mut random = StdRng::seed_from_u64(options.seed);
        for index in 0..count_indexes(shard_count) {
            let ids = (0..HOT_DOCUMENT_COUNT).collect();
            let creation = (shard_count > 1).then(|| Operation::Create {
                shards: generator::list_placements(shard_count).swap_remove(index),
            });
            for operation in
                creation.into_iter().chain([Operation::Configure, Operation::Replace { ids }])
            {
                wait_until("an initial write is acknowledged", async || {
                    let task_uid = sessions.send_write(&mut random, index, operation.clone()).await;
                    task_uid.context("the write failed")
                })
                .await?;
            }
        }
        let mut workload = Self { sessions, generators: Vec::new() };
        workload.spawn_generator(
            options.reads_per_second,
            StdRng::from_rng(&mut random),
            |sessions, mut random| async move { sessions.send_random_read(&mut random).await },
        );
        workload.spawn_generator(options.writes_per_second, random, move |sessions, mut random| {
            let (index, operation) = generator::generate_write(&mut random, &options);
            let is_sdk_write =
                operation.has_metadata() && random.random_bool(options.sdk_probability);
            async move {
                let task_uid = match is_sdk_write {
                    true => sessions.send_sdk_write(&mut random, index, operation).await,
                    false => sessions.send_write_and_race_it(&mut random, index, operation).await,
                };
                match (task_uid, random.random_range(0..20)) {
                    (Some(task_uid), 0..5) => sessions.follow_task(&mut random, task_uid).await,
                    (_, 5) => sessions.repeat_write(&mut random).await,
                    _ => {}
                }
            }
        });
        Ok(workload)
    }

    /// Starts `run_session` `rate` times a second until the workload stops.
    fn spawn_generator<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        rate: u32,
        mut random: StdRng,
        run_session: impl Fn(Arc<Sessions>, StdRng) -> F + Send + 'static,
    ) {
        let Some(period) = Duration::from_secs(1).checked_div(rate) else { return };
        let (sessions, (stop_flag, is_stopping)) = (self.sessions.clone(), watch::channel(false));
        let generate_sessions = async move {
            let mut interval = tokio::time::interval(period);
            interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
            let mut running = JoinSet::new();
            while !*is_stopping.borrow() {
                interval.tick().await;
                while let Some(result) = running.try_join_next() {
                    result.expect("a session panicked");
                }
                if running.len() < MAX_SESSION_COUNT {
                    running.spawn(run_session(sessions.clone(), StdRng::from_rng(&mut random)));
                }
            }
            running.join_all().await;
        };
        let mut task = JoinSet::new();
        task.spawn_on(generate_sessions, RUNTIME.handle());
        self.generators.push((stop_flag, task));
    }

    /// Sends the writes of `sdk_probability` through a load balancer from now on.
    pub fn route_sdk_writes_through(&self, proxy: Client) {
        self.sessions.proxy.get_or_init(|| proxy);
    }

    /// Returns the recorder, for assertions on the history so far.
    pub fn get_recorder(&self) -> Arc<Recorder> {
        self.sessions.recorder.clone()
    }

    pub fn get_shard_count(&self) -> usize {
        self.sessions.shard_count
    }

    /// Waits until `write_count` more writes have been acknowledged.
    pub async fn wait_for_writes(&self, write_count: usize) -> Result<()> {
        let count_writes = || {
            let history = self.sessions.recorder.lock_history();
            history.writes.iter().filter_map(|write| write.get_acknowledgement()).count()
        };
        let initial_count = count_writes();
        wait_until(&format!("{write_count} writes are acknowledged"), async || {
            let count = count_writes() - initial_count;
            ensure!(count >= write_count, "only {count} are");
            Ok(())
        })
        .await
    }

    /// Waits until requests sent from now on show `availability` on each of `clients`, and records
    /// that expectation for the checker.
    pub async fn expect_availability(
        &self,
        availability: Availability,
        clients: &[Client],
    ) -> Result<()> {
        self.expect_availability_for(availability, clients, Duration::ZERO).await
    }

    /// Like [`Self::expect_availability`], but the expectation lasts at least `min_duration`.
    pub async fn expect_availability_for(
        &self,
        availability: Availability,
        clients: &[Client],
        min_duration: Duration,
    ) -> Result<()> {
        let recorder = &self.sessions.recorder;
        let nodes = clients.iter().map(|client| client.name.clone()).collect();
        let start = recorder.get_time();
        let mut expectation = Expectation { availability, nodes, start, end: start };
        let description = format!("{:?} behave as a {availability:?}", expectation.nodes);
        tokio::time::sleep(min_duration).await;
        let result = wait_until(&description, async || {
            expectation.end = recorder.get_time();
            let missing = find_missing_progress(&recorder.lock_history(), &expectation);
            missing.map_or(Ok(()), |description| Err(anyhow!(description)))
        })
        .await;
        recorder.lock_history().expectations.push(expectation);
        result
    }

    /// Stops the load, waits for convergence and records the final state of every node. All
    /// faults must have ended.
    pub async fn finish(self) -> Result<()> {
        let stop_generators = async {
            for (stop_flag, task) in self.generators {
                stop_flag.send_replace(true);
                task.join_all().await;
            }
        };
        let completion = tokio::time::timeout(DEFAULT_TIMEOUT, stop_generators);
        completion.await.context("retried writes were not acknowledged after all faults ended")?;
        let clients = self.sessions.clients.borrow().clone();
        wait_for_convergence(&clients).await?;
        for client in &clients {
            let description = format!("{} reports its final state", client.name);
            let probe = async || read_final_state(&self.sessions, client).await;
            let state = wait_until(&description, probe).await?;
            self.sessions.recorder.lock_history().final_states.push(state);
        }
        Ok(())
    }
}

fn count_indexes(shard_count: usize) -> usize {
    FIRST_FIXED_INDEX + if shard_count > 1 { shard_count } else { 0 }
}

async fn read_final_state(sessions: &Sessions, client: &Client) -> Result<FinalState> {
    let digest = client.get_json("/cluster/digest").await?;
    let min_task_uid = digest["lastAppliedTaskUid"].as_u64();
    for index in 0..count_indexes(sessions.shard_count) {
        let query = Query::AllDocuments { index };
        let request = ReadRequest { query, min_task_uid, is_local: true, is_fresh_only: false };
        ensure!(sessions.send_read(client, request).await, "cannot read index {index}");
    }
    Ok(FinalState {
        node: client.name.clone(),
        digest: digest["digest"].clone(),
        tasks: client.list_all("/tasks").await?,
        batches: client.list_all("/batches").await?,
    })
}
