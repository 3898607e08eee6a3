//! The stores and the context of one voter whose peers do not run, for unit tests.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;

use lockstep_runtime::Endpoint;
use lockstep_runtime::system::create_runtime;
use lockstep_tasks::Command;
use lockstep_types::NodeId;
use openraft::EntryPayload;
use openraft::storage::RaftStateMachine;
use tempfile::TempDir;
use tokio::task::JoinSet;

use super::Member;
use super::context::Context;
use super::storage::{Stores, raise_term};
use super::types::{Entry, LogId, Membership, build_log_id};
use crate::ClusterConfig;

pub const OWN_ID: NodeId = 1;
pub const TERM: u64 = 2;

pub struct TestNode {
    pub context: Arc<Context>,
    _writers: JoinSet<()>,
    _directory: TempDir,
}

/// The voters 1 to 5, and learners that have the name of the given voter, from id 6 on.
pub fn build_membership(replaced_ids: &[NodeId]) -> EntryPayload<Command, Membership> {
    let build_member = |id| Member { name: format!("n{id}"), ..Member::default() };
    let members = (1..).zip((1..=5).chain(replaced_ids.iter().copied()).map(build_member));
    let membership = Membership::new(vec![(1..=5).collect()], BTreeMap::from_iter(members));
    EntryPayload::Membership(membership.unwrap())
}

impl TestNode {
    /// A restarted voter in [`TERM`], whose log has five voters at index 0 and an entry of term 1.
    pub async fn start(is_verified: bool) -> Self {
        let directory = TempDir::new().unwrap();
        let peers = BTreeMap::from([("n1".to_owned(), "127.0.0.1:0".to_owned())]);
        let mut config = ClusterConfig::new("n1".to_owned(), directory.path().to_owned(), peers);
        config.raft.reserve_file_bytes = 0;
        let runtime = create_runtime(TcpListener::bind("127.0.0.1:0").unwrap(), None).unwrap();
        Stores::open(&config, &runtime, false).await.unwrap().close().await;
        let stores = Stores::open(&config, &runtime, false).await.unwrap();
        let endpoint = Endpoint::new(&runtime);
        let context = Context::new(Arc::new(config), runtime, endpoint, stores);
        let (mut writers, written) = (JoinSet::new(), context.clone());
        writers.spawn(async move {
            written.stores.run_writers(&written.config, &written.runtime).await
        });
        let node = Self { context, _writers: writers, _directory: directory };
        let log = &node.context.stores.log;
        log.update_log(|log| {
            log.header.identity.node_id = OWN_ID;
            raise_term(log, TERM);
        })
        .await;
        node.append_entry(0, build_membership(&[])).await;
        node.append_entry(1, EntryPayload::Blank).await;
        if is_verified {
            log.mark_verified("the test says so");
        }
        node
    }

    pub async fn append_entry(
        &self,
        term: u64,
        payload: EntryPayload<Command, Membership>,
    ) -> LogId {
        let stores = &self.context.stores;
        let log_id = build_log_id(term, stores.get_last_log_id().map_or(0, |last| last.index + 1));
        stores.log.update_log(|log| log.append_entry(&Entry { log_id, payload }).unwrap()).await;
        log_id
    }

    pub async fn apply_log(&self) {
        let stores = &self.context.stores;
        let first_index = stores.get_applied_log_id().map_or(0, |applied| applied.index + 1);
        let entries =
            stores.log.read_log(|log| Vec::from_iter(log.read_entries(first_index..u64::MAX)));
        let entries = futures::stream::iter(entries.into_iter().map(|entry| Ok((entry, None))));
        stores.state.acquire_state_machine(None).await.apply(entries).await.unwrap();
    }
}
