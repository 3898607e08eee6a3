//! The production runtime, on loopback sockets and temporary directories.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::system::{ClusterSecrets, SystemDisk, create_runtime};
use lockstep_runtime::{
    CallError, Disk, Endpoint, Lane, NetworkError, OpenMode, Priority, Refusal, Request, Runtime,
};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Echo<const IS_BULK: bool>(Bytes);

impl<const IS_BULK: bool> Request for Echo<IS_BULK> {
    type Response = Bytes;
    const SERVICE: &'static str = if IS_BULK { "echo.bulk" } else { "echo" };
    const LANE: Lane = if IS_BULK { Lane::Bulk } else { Lane::Control };
}

struct TestNode {
    runtime: Runtime,
    endpoint: Endpoint,
    address: String,
    secrets: ClusterSecrets,
    request_count: Arc<AtomicU64>,
}

impl TestNode {
    fn start(secret: Option<&str>) -> Self {
        let secrets = ClusterSecrets::default();
        secrets.set_secrets(secret.as_slice()).unwrap();
        Self::start_with_secrets(secrets)
    }

    fn start_with_master_keys(keys: &[&str]) -> Self {
        Self::start_with_secrets(ClusterSecrets::from_master_keys(keys).unwrap())
    }

    fn start_with_secrets(secrets: ClusterSecrets) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("localhost:{}", listener.local_addr().unwrap().port());
        let runtime = create_runtime(listener, Some(secrets.clone())).unwrap();
        let endpoint = Endpoint::new(&runtime);
        endpoint.set_cluster_id(7);
        let request_count = Arc::new(AtomicU64::new(0));
        let counter = request_count.clone();
        endpoint.register_service(move |request: Echo<false>| {
            counter.fetch_add(1, Ordering::Relaxed);
            async { request.0 }
        });
        endpoint.register_service(|request: Echo<true>| async { request.0 });
        Self { runtime, endpoint, address, secrets, request_count }
    }

    async fn call_echo(&self, address: &str) -> Result<Bytes, CallError> {
        self.endpoint.call(address, &Echo::<false>("hello".into()), TIMEOUT).await
    }
}

#[tokio::test]
async fn concurrent_calls_receive_their_own_responses() {
    for secret in [None, Some("secret")] {
        let (client, server) = (&TestNode::start(secret), &TestNode::start(secret));
        let calls = (0..100u8).map(|index| async move {
            let request = Echo::<true>(vec![index; usize::from(index) * 10_000].into());
            let response = client.endpoint.call(&server.address, &request, TIMEOUT).await;
            assert!(response.unwrap() == request.0);
        });
        futures::future::join_all(calls).await;
    }
}

#[tokio::test]
async fn unused_bulk_connection_is_closed() {
    let (client, server) = (TestNode::start(None), TestNode::start(None));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    let proxy = tokio::spawn(async move {
        let mut incoming = listener.accept().await.unwrap().0;
        let mut outgoing = TcpStream::connect(&server.address).await.unwrap();
        drop(tokio::io::copy_bidirectional(&mut incoming, &mut outgoing).await);
        drop(server);
    });
    client.endpoint.call(&proxy_address, &Echo::<true>("hello".into()), TIMEOUT).await.unwrap();
    tokio::time::timeout(TIMEOUT, proxy).await.unwrap().unwrap();
}

#[tokio::test]
async fn wrong_or_missing_secret_is_refused() {
    for (client_secret, server_secret) in
        [(Some("one"), Some("two")), (None, Some("two")), (Some("one"), None)]
    {
        let (client, server) = (TestNode::start(client_secret), TestNode::start(server_secret));
        let error = client.call_echo(&server.address).await.unwrap_err();
        assert!(error.to_string().contains("cluster secret"), "{error}");
        assert!(!error.may_have_executed() && error.is_rejection());
        assert_eq!(server.request_count.load(Ordering::Relaxed), 0);
    }
}

#[tokio::test]
async fn nodes_without_a_cluster_secret_connect_if_they_share_a_master_key_or_have_none() {
    let key_lists = [&[][..], &["old"], &["new", "old"], &["new"]];
    for (client_keys, server_keys) in key_lists.iter().flat_map(|a| key_lists.map(|b| (*a, b))) {
        let [client, server] = [client_keys, server_keys].map(TestNode::start_with_master_keys);
        let expected = client_keys.iter().any(|key| server_keys.contains(key))
            || (client_keys.is_empty() && server_keys.is_empty());
        let error = client.call_echo(&server.address).await.err();
        assert_eq!(error.is_none(), expected, "{client_keys:?}, {server_keys:?}: {error:?}");
        assert!(error.is_none_or(|it| it.is_rejection() && it.to_string().contains("master-key")));
        assert_eq!(server.request_count.load(Ordering::Relaxed), u64::from(expected));
    }
}

/// That of release 0.3.0 without a cluster secret.
const OLD_PREAMBLE: &[u8; 14] = b"LOCKSTEP\x02\0\x02\0\0\xff";

async fn connect_as_old_peer(node: &TestNode) -> TcpStream {
    let mut stream = TcpStream::connect(&node.address).await.unwrap();
    stream.write_all(OLD_PREAMBLE).await.unwrap();
    stream.read_exact(&mut [0; OLD_PREAMBLE.len()]).await.unwrap();
    stream
}

async fn is_closed_within(stream: &mut TcpStream, duration: Duration) -> bool {
    tokio::time::timeout(duration, stream.read_to_end(&mut Vec::new())).await.is_ok()
}

#[tokio::test]
async fn peer_that_cannot_prove_the_master_key_is_refused() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let old_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            stream.write_all(OLD_PREAMBLE).await.unwrap();
            drop(stream.read_exact(&mut [0; OLD_PREAMBLE.len()]).await);
        }
    });
    let node = TestNode::start_with_master_keys(&["key"]);
    // Shorter than the idle timeout and than the timeout of a removed secret.
    let close_timeout = Duration::from_secs(20);
    assert!(is_closed_within(&mut connect_as_old_peer(&node).await, close_timeout).await);

    assert!(node.call_echo(&old_address).await.unwrap_err().is_rejection());
    assert!(is_closed_within(&mut connect_as_old_peer(&node).await, close_timeout).await);
}

#[tokio::test]
async fn secret_rotates_node_by_node_without_a_failed_call() {
    let nodes = [TestNode::start(Some("old")), TestNode::start(Some("old"))];
    for secrets in [&["new", "old"][..], &["new"]] {
        for node in &nodes {
            assert!(node.secrets.set_secrets(secrets).unwrap());
            nodes[0].call_echo(&nodes[1].address).await.unwrap();
            nodes[1].call_echo(&nodes[0].address).await.unwrap();
        }
    }
    let error = TestNode::start(Some("old")).call_echo(&nodes[0].address).await.unwrap_err();
    assert!(error.is_rejection(), "{error}");
}

/// The proxy stands for a host name whose record changes after the first connection.
#[tokio::test]
async fn call_that_reaches_another_member_is_refused_and_reconnects() {
    let [client, wrong, expected] = [(); 3].map(|()| TestNode::start(None));
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    for (name, node) in [("client", &client), ("wrong", &wrong), ("expected", &expected)] {
        node.endpoint.set_members(name, [("expected", address.as_str())].into_iter());
    }
    let targets = [wrong.address.clone(), expected.address.clone()];
    tokio::spawn(async move {
        for target in targets {
            let (mut incoming, _) = proxy.accept().await.unwrap();
            let mut outgoing = TcpStream::connect(target).await.unwrap();
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut incoming, &mut outgoing).await
            });
        }
    });
    let error = client.call_echo(&address).await.unwrap_err();
    assert!(matches!(error, CallError::Refused(Refusal::WrongNode { .. })), "{error}");
    assert_eq!(wrong.request_count.load(Ordering::Relaxed), 0);
    assert_eq!(client.call_echo(&address).await.unwrap(), "hello");
}

#[tokio::test]
async fn wrong_cluster_id_is_refused() {
    let (client, server) = (TestNode::start(None), TestNode::start(None));
    client.endpoint.set_cluster_id(8);
    let expected = Refusal::WrongCluster { expected: 7, received: 8 };
    assert_eq!(client.call_echo(&server.address).await, Err(expected.into()));
    assert_eq!(server.request_count.load(Ordering::Relaxed), 0);
}

#[tokio::test]
async fn unknown_protocol_version_is_refused_by_name() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.write_all(b"LOCKSTEP\x63\0\x63\0\0\x02").await.unwrap();
        stream.read_to_end(&mut Vec::new()).await
    });
    let error = TestNode::start(None).call_echo(&address).await.unwrap_err();
    assert!(error.to_string().contains("protocol version 99") && !error.is_rejection(), "{error}");
}

#[tokio::test]
async fn closed_port_reports_a_refused_connection() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let result = TestNode::start(None).call_echo(&socket.local_addr().unwrap().to_string()).await;
    assert_eq!(result, Err(NetworkError::ConnectionRefused.into()));
}

#[tokio::test]
async fn silent_connection_is_replaced() {
    let (client, server) = (TestNode::start(Some("secret")), TestNode::start(Some("secret")));
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    let partition = watch::Sender::new(());
    let (partitions, server_address) = (partition.clone(), server.address.clone());
    tokio::spawn(async move {
        while let Ok((mut incoming, _)) = proxy.accept().await {
            let mut outgoing = TcpStream::connect(&server_address).await.unwrap();
            let mut partition = partitions.subscribe();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = partition.changed() => std::future::pending().await,
                    _ = tokio::io::copy_bidirectional(&mut incoming, &mut outgoing) => {}
                }
            });
        }
    });
    client.call_echo(&proxy_address).await.unwrap();
    partition.send_replace(());
    let error = client.call_echo(&proxy_address).await.unwrap_err();
    assert!(matches!(error, CallError::Network(NetworkError::ConnectionLost(_))), "{error}");
    assert_eq!(client.call_echo(&proxy_address).await.unwrap(), "hello");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn only_background_jobs_have_a_lower_priority() {
    let runtime = TestNode::start(None).runtime;
    let get_niceness = || rustix::process::getpriority_process(None).unwrap();
    let expected = (get_niceness() + 10).min(19);
    assert_eq!(runtime.run_blocking(Priority::Background, get_niceness).await, expected);
    assert_eq!(runtime.run_blocking(Priority::Foreground, get_niceness).await, get_niceness());
}

#[test]
fn disk_replaces_and_links_files() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("a/b");
    let (first, second) = (directory.join("first"), directory.join("second"));
    SystemDisk.create_directory(&directory).unwrap();
    SystemDisk.write_file_atomically(&first, b"old").unwrap();
    SystemDisk.link_file(&first, &second).unwrap();
    SystemDisk.write_file_atomically(&first, b"new").unwrap();
    assert_eq!(SystemDisk.read_file(&first).unwrap(), b"new");
    assert_eq!(SystemDisk.read_file(&second).unwrap(), b"old");
    assert_eq!(SystemDisk.list_directory(&directory).unwrap(), ["first", "second"]);
    assert!(SystemDisk.open_file(&first, OpenMode::CreateNew).is_err());
}

#[test]
fn rewrite_keeps_the_content_and_allocates_no_hole() {
    use std::os::unix::fs::MetadataExt;

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("sparse");
    let file = SystemDisk.open_file(&path, OpenMode::CreateNew).unwrap();
    for offset in [0, 9000, (1 << 20) - 100, 8 << 20] {
        file.write_all_at(offset, &[7; 5000]).unwrap();
    }
    file.set_size((16 << 20) + 1).and_then(|()| file.sync_data()).unwrap();
    let get_allocated_bytes = || std::fs::metadata(&path).unwrap().blocks() * 512;
    let (content, allocated_bytes) = (std::fs::read(&path).unwrap(), get_allocated_bytes());
    file.rewrite_and_sync().unwrap();
    assert!(std::fs::read(&path).unwrap() == content);
    assert!(get_allocated_bytes() < allocated_bytes + (1 << 20));
}

/// No reader of these maps may receive zeros in place of the page. Each read runs in a child process.
#[cfg(target_os = "linux")]
#[test]
fn an_unreadable_page_outside_the_index_files_ends_the_process() {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::{DumpableBehavior, set_dumpable_behavior};

    const MAP_KIND_VARIABLE: &str = "TEST_MAP_KIND";
    if let Ok(map_kind) = std::env::var(MAP_KIND_VARIABLE) {
        set_dumpable_behavior(DumpableBehavior::NotDumpable).unwrap();
        let file = SystemDisk.open_file("mapped".as_ref(), OpenMode::CreateNew).unwrap();
        let (scratch, content) = (file.map_as_scratch(1).unwrap(), file.map_bytes().unwrap());
        // A page beyond the end of its file faults as an unreadable one does.
        std::fs::write("mapped", []).unwrap();
        let bytes = if map_kind == "scratch" { &scratch[..] } else { (*content).as_ref() };
        std::hint::black_box(bytes[0]);
        return;
    }
    let signals = ["content", "scratch"].map(|map_kind| {
        let directory = tempfile::tempdir().unwrap();
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.arg("an_unreadable_page_outside_the_index_files_ends_the_process");
        command.env(MAP_KIND_VARIABLE, map_kind).current_dir(&directory);
        command.output().unwrap().status.signal()
    });
    assert_eq!(signals, [Some(libc::SIGBUS); 2]);
}
