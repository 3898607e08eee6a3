//! F3: the leader fails at each step of a large upload. The task then exists once or not at all, a
//! retry with the same idempotency key applies once, and no orphan bytes remain.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use lockstep_verify::{Client, Cluster, Method, Response, WorkloadOptions, wait_until};
use serde_json::{Value, json};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;

use crate::create_options;

/// An overloaded cluster may refuse an upload before it reaches its step.
const MAX_ATTEMPTS_PER_STEP: usize = 5;
/// The distance from the index uid in a `RegisterTask` to the end of its details is less than this.
const MAX_OPERATION_BYTES: usize = 256;
const FILLER_BYTES: usize = 20_000;
/// A third of this is larger than any payload of the background workload.
const SMALL_UPLOAD_BYTES: usize = 8_000_000;
/// Keeps the cluster in each step long enough for the test to observe it.
const FSYNC_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// Half of the body has arrived.
    Receiving,
    /// The leader has the whole body, and a majority has yet to sync it.
    Syncing,
    /// The leader has stored the payload under its id.
    Stored,
    /// `RegisterTask` is in the leader's log, and a majority has yet to sync it.
    Proposed,
    /// The task is registered, and the receiving node has not been told.
    Committed,
}

const ALL_STEPS: [Step; 5] =
    [Step::Receiving, Step::Syncing, Step::Stored, Step::Proposed, Step::Committed];

struct Upload {
    /// The index uid and the idempotency key.
    label: String,
    documents: Vec<Value>,
    body: Bytes,
}

impl Upload {
    fn generate(label: String, size_bytes: usize) -> Result<Self> {
        let build_document = |id| json!({"id": id, "name": label, "filler": format!("{id:08}").repeat(FILLER_BYTES / 8)});
        let documents: Vec<_> = (0..size_bytes / FILLER_BYTES).map(build_document).collect();
        Ok(Self { body: serde_json::to_vec(&documents)?.into(), documents, label })
    }

    fn build_request(&self, client: &Client, body: reqwest::Body) -> reqwest::RequestBuilder {
        client
            .build_request(Method::POST, &format!("/indexes/{}/documents", self.label))
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", &self.label)
            .timeout(lockstep_verify::DEFAULT_TIMEOUT)
            .body(body)
    }

    async fn list_tasks(&self, client: &Client) -> Result<Vec<Value>> {
        let mut tasks = client.list_all("/tasks").await?;
        tasks.retain(|task| task["indexUid"] == self.label);
        Ok(tasks)
    }

    /// Returns `false` if the request ends without reaching `step`.
    async fn wait_for_step(
        &self,
        cluster: &Cluster,
        node: usize,
        step: Step,
        request: &AbortHandle,
    ) -> Result<bool> {
        let size_bytes = self.body.len() as u64;
        wait_until(&format!("{} reaches {step:?}", self.label), async || {
            let has_ended = request.is_finished();
            let files = cluster.list_files(node, "payloads");
            let (staged, stored): (Vec<_>, Vec<_>) =
                files.iter().partition(|(path, _)| path.iter().any(|part| part == "staging"));
            let is_stored = stored.iter().any(|(_, size)| *size == size_bytes);
            let is_reached = match step {
                Step::Receiving => staged.iter().any(|(_, size)| *size > size_bytes / 3),
                Step::Syncing => is_stored || staged.iter().any(|(_, size)| *size == size_bytes),
                Step::Stored => is_stored,
                Step::Proposed => {
                    let log =
                        std::fs::read(cluster.get_data_directory(node).join("raft/log.redb"))?;
                    // `QueueWrite` has the label too, but no details.
                    let details = format!("\"receivedDocuments\":{},", self.documents.len());
                    String::from_utf8_lossy(&log).split(&self.label).skip(1).any(|rest| {
                        rest[..rest.floor_char_boundary(MAX_OPERATION_BYTES)].contains(&details)
                    })
                }
                Step::Committed => !self.list_tasks(&cluster.get_client(node)).await?.is_empty(),
            };
            ensure!(is_reached || has_ended);
            Ok(is_reached)
        })
        .await
    }

    /// Retries the upload, and checks that every node then has one task with the right documents.
    async fn retry_and_verify(&self, cluster: &Cluster, response: Option<Response>) -> Result<()> {
        let client = cluster.get_client(cluster.wait_for_leader().await?);
        let earlier =
            wait_until("tasks are listed", async || self.list_tasks(&client).await).await?;
        match response.as_ref().map(|response| (response.status, response.get_error_code())) {
            Some((202, _)) => assert_eq!(earlier.len(), 1, "{}", self.label),
            Some((409, "write_overtaken") | (503, _)) => {
                assert_eq!(earlier.len(), 0, "{}", self.label)
            }
            Some((500, _)) | None => assert!(earlier.len() <= 1, "{earlier:?}"),
            Some(_) => panic!("unexpected response to {}: {response:?}", self.label),
        }
        let retry = async || {
            Response::receive(self.build_request(&client, self.body.clone().into()))
                .await?
                .into_success()
        };
        let acknowledgement = wait_until("the retry is acknowledged", retry).await?;
        if let Some(response) = response.filter(|response| response.status == 202) {
            assert_eq!(response.body, acknowledgement);
        }
        let task_uid = acknowledgement["taskUid"].as_u64().expect("a 202 has a task uid");
        let task = client.wait_for_task(task_uid).await?;
        assert_eq!(task["details"]["indexedDocuments"], self.documents.len(), "{task}");
        for client in cluster.list_clients() {
            let tasks =
                wait_until("tasks are listed", async || self.list_tasks(&client).await).await?;
            assert_eq!(tasks, std::slice::from_ref(&task));
            for id in [0, self.documents.len() / 2, self.documents.len() - 1] {
                let path = format!("/indexes/{}/documents/{id}?minTaskUid={task_uid}", self.label);
                let document = wait_until(&path, async || client.get_json(&path).await).await?;
                assert!(document == self.documents[id], "{path} differs on {}", client.name);
            }
        }
        Ok(())
    }
}

/// Waits until no node has a staged or stored payload file of `min_size_bytes` or more. The
/// retention floor releases registered payloads, so a file that remains is an orphan.
async fn wait_for_payload_deletion(cluster: &Cluster, min_size_bytes: u64) -> Result<()> {
    wait_until("payload files are deleted", async || {
        let nodes = cluster.list_nodes().into_iter();
        let mut files: Vec<_> =
            nodes.flat_map(|node| cluster.list_files(node, "payloads")).collect();
        files.retain(|(_, size)| *size >= min_size_bytes);
        ensure!(files.is_empty(), "{files:?}");
        Ok(())
    })
    .await
}

struct Scenario {
    node_count: usize,
    size_bytes: usize,
    steps: &'static [Step],
    is_sent_to_leader: bool,
    inject_fault: fn(&mut Cluster, usize),
}

const DEFAULT_SCENARIO: Scenario = Scenario {
    node_count: 5,
    size_bytes: SMALL_UPLOAD_BYTES,
    steps: &ALL_STEPS,
    is_sent_to_leader: false,
    inject_fault: Cluster::kill_node,
};

impl Scenario {
    async fn run_steps(self) -> Result<()> {
        let mut cluster = Cluster::start(create_options().with_node_count(self.node_count)).await?;
        let workload = cluster.start_workload(WorkloadOptions::default()).await?;
        for (index, step) in self.steps.iter().enumerate() {
            // The files of each upload are recognized by their size.
            let size_bytes = self.size_bytes + index * FILLER_BYTES;
            for attempt in 1.. {
                let upload = Upload::generate(format!("upload-{step:?}-{attempt}"), size_bytes)?;
                let result = self.interrupt_upload(&mut cluster, &upload, *step).await;
                let (is_reached, response) = cluster.attach_status(result).await?;
                upload.retry_and_verify(&cluster, response).await?;
                wait_for_payload_deletion(&cluster, upload.body.len() as u64 / 3).await?;
                if is_reached {
                    break;
                }
                ensure!(attempt < MAX_ATTEMPTS_PER_STEP, "no upload reached {step:?}");
            }
        }
        cluster.verify_workload(workload).await?;
        wait_for_payload_deletion(&cluster, 0).await
    }

    /// Returns whether the upload reached `step`, and the response unless the connection was lost.
    async fn interrupt_upload(
        &self,
        cluster: &mut Cluster,
        upload: &Upload,
        step: Step,
    ) -> Result<(bool, Option<Response>)> {
        cluster.wait_until_all_vote().await?;
        let leader = cluster.wait_for_leader().await?;
        let followers = cluster.list_other_nodes(&[leader]);
        let receiver = if self.is_sent_to_leader { leader } else { followers[0] };
        let (resume, resumed) = oneshot::channel::<()>();
        let mut first_half = upload.body.clone();
        let second_half = first_half.split_off(upload.body.len() / 2);
        let delayed_half = stream::once(async { (resumed.await, second_half).1 });
        let body = stream::iter([first_half]).chain(delayed_half).map(anyhow::Ok);
        let request =
            upload.build_request(&cluster.get_client(receiver), reqwest::Body::wrap_stream(body));
        let response = tokio::spawn(Response::receive(request));
        let request = response.abort_handle();

        // A slow member may be dropped from the stream, so only the receiver surely has these bytes.
        let mut is_reached =
            upload.wait_for_step(cluster, receiver, Step::Receiving, &request).await?;
        let mut resume = Some(resume);
        if step > Step::Receiving {
            followers.iter().try_for_each(|node| cluster.slow_disk(*node, FSYNC_DELAY))?;
            resume = None;
            is_reached &=
                upload.wait_for_step(cluster, leader, step.min(Step::Proposed), &request).await?;
        }
        if step == Step::Committed {
            cluster.partition_one_way(&[leader], &[followers[0]]);
            is_reached &= upload.wait_for_step(cluster, leader, step, &request).await?;
        }
        (self.inject_fault)(cluster, leader);
        drop(resume);
        followers.iter().try_for_each(|node| cluster.restore_disk(*node))?;
        cluster.wait_for_leader_among(&followers).await?;
        cluster.recover_all()?;
        let response = response.await?.ok();
        if !self.is_sent_to_leader {
            assert!(response.is_some(), "the follower did not answer {}", upload.label);
        }
        Ok((is_reached, response))
    }
}

#[tokio::test]
async fn leader_is_killed_at_each_step_of_an_upload_to_a_follower() -> Result<()> {
    DEFAULT_SCENARIO.run_steps().await
}

#[tokio::test]
async fn leader_is_killed_at_each_step_of_its_own_upload() -> Result<()> {
    Scenario { is_sent_to_leader: true, ..DEFAULT_SCENARIO }.run_steps().await
}

#[tokio::test]
async fn leader_is_paused_at_each_step_and_resumes_under_its_successor() -> Result<()> {
    let inject_fault = Cluster::pause_node;
    Scenario { is_sent_to_leader: true, inject_fault, ..DEFAULT_SCENARIO }.run_steps().await
}

#[tokio::test]
async fn leader_is_killed_after_storing_300_megabytes() -> Result<()> {
    let (size_bytes, steps) = (300_000_000, &[Step::Stored]);
    Scenario { node_count: 3, size_bytes, steps, is_sent_to_leader: true, ..DEFAULT_SCENARIO }
        .run_steps()
        .await
}
