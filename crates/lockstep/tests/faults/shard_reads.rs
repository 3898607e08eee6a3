//! Reads that need another shard: their answers on every node, and the loss of that shard's members.

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Cluster, Method, wait_until};
use serde_json::{Value, json};

use crate::catalog::generate_parts;
use crate::create_options;

/// Each index has the same documents.
const PLACEMENTS: [(&str, &[u32]); 3] = [("first", &[0]), ("second", &[1]), ("both", &[0, 1])];

/// Returns three voters in shard 0, and the three members of shard 1.
pub async fn start_two_shards() -> Result<(Cluster, Vec<usize>)> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let join = |_| cluster.join_node(0, &["--non-voting", "--shard", "1"]);
    let members: Vec<_> = (0..3).map(join).collect::<Result<_>>()?;
    let client = cluster.get_client(0);
    wait_until("shard 1 exists", async || {
        ensure!(client.get_json("/cluster").await?["shards"][1].is_object());
        Ok(())
    })
    .await?;
    cluster.wait_until_fresh(&members).await?;
    let settings = json!({"filterableAttributes": ["price"], "sortableAttributes": ["price"]});
    for (uid, shards) in PLACEMENTS {
        let path = format!("/indexes/{uid}");
        client.run_task(Method::POST, "/indexes", &json!({"uid": uid, "shards": shards})).await?;
        client.run_task(Method::PATCH, &format!("{path}/settings"), &settings).await?;
        client
            .run_task(Method::POST, &format!("{path}/documents"), &generate_parts(0..300))
            .await?;
    }
    client.run_task(Method::POST, "/indexes", &json!({"uid": "other", "shards": [0]})).await?;
    client.run_task(Method::POST, "/indexes/other/documents", &generate_parts(0..9)).await?;
    Ok((cluster, members))
}

/// Returns the status and the body of each kind of read, without the fields that name the request or the index.
async fn read_index(client: &Client, uid: &str) -> Result<Vec<(u16, String)>> {
    let mut responses = Vec::new();
    for path in [
        "search?q=brak&facets=price&filter=price<40&sort=price:desc&offset=3",
        "search?filter=name=1",
        "documents?offset=120&limit=30",
        "documents/17",
        "documents/18",
        "documents/missing",
    ] {
        responses.push(client.get(&format!("/indexes/{uid}/{path}")).await?);
    }
    let queries = json!([{"indexUid": uid, "q": "pad"}, {"indexUid": "other", "q": "brake pad"}]);
    let federated = json!({"queries": queries, "federation": {"limit": 30}});
    responses.push(client.send_json(Method::POST, "/multi-search", &federated).await?);
    let normalize = |mut response: lockstep_verify::Response| {
        for name in ["next", "processingTimeMs", "requestUid", "stalenessMs"] {
            response.body.as_object_mut().map(|body| body.remove(name));
        }
        (response.status, response.body.to_string().replace(uid, "first"))
    };
    Ok(responses.into_iter().map(normalize).collect())
}

async fn check_equal_answers(client: &Client, expected: &[(u16, String)]) -> Result<()> {
    for (uid, _) in PLACEMENTS {
        let answers = read_index(client, uid).await?;
        let difference = answers.iter().zip(expected).find(|(left, right)| left != right);
        ensure!(difference.is_none(), "`{uid}` on {}: {difference:?}", client.url);
    }
    Ok(())
}

#[tokio::test]
async fn every_node_answers_alike_until_a_whole_shard_is_lost() -> Result<()> {
    let (mut cluster, members) = start_two_shards().await?;
    let client = cluster.get_client(0);
    let expected = read_index(&client, "first").await?;
    let statuses = Vec::from_iter(expected.iter().map(|(status, _)| *status));
    assert_eq!(statuses, [200, 400, 200, 200, 200, 404, 200]);
    for client in cluster.list_clients() {
        wait_until("the answers are fresh", async || check_equal_answers(&client, &expected).await)
            .await?;
        for (uid, shards) in PLACEMENTS {
            let stats = client.get_json(&format!("/indexes/{uid}/stats")).await?;
            assert_eq!(
                (&stats["shards"], &stats["numberOfDocuments"]),
                (&json!(shards), &json!(300))
            );
        }
    }

    // No read fails while one member is left, also before the others are known to be gone.
    cluster.pause_node(members[0]);
    cluster.kill_node(members[1]);
    for _ in 0..3 {
        for (uid, _) in PLACEMENTS {
            let answers = read_index(&client, uid).await?;
            assert!(answers.iter().map(|(status, _)| status).eq(&statuses), "{answers:?}");
        }
    }

    cluster.kill_nodes(&members);
    for (uid, expected_code) in
        [("first", ""), ("second", "replica_unavailable"), ("both", "replica_unavailable")]
    {
        let response = client.get(&format!("/indexes/{uid}/search")).await?;
        assert_eq!(response.get_error_code(), expected_code, "{}", response.body);
    }
    cluster.verify_convergence().await?;
    wait_until("the shard answers again", async || check_equal_answers(&client, &expected).await)
        .await
}

/// P3 and P5, while the members of shard 1 hear of each batch later than the receiving node.
#[tokio::test]
async fn multi_search_sees_every_shard_at_one_task_uid() -> Result<()> {
    let (cluster, members) = start_two_shards().await?;
    cluster.delay_node(members[0], std::time::Duration::from_millis(40));
    let (writer, clients) = (cluster.get_client(0), cluster.list_clients());
    let query = |uid| json!({"indexUid": uid, "filter": "price >= 1000", "limit": 0});
    let queries: Value = PLACEMENTS.map(|(uid, _)| query(uid)).into();
    let mut task_uids = Vec::new();
    for step in 0..45 {
        let path = format!("/indexes/{}/documents", PLACEMENTS[step % 3].0);
        let id = 1000 + step as u64;
        let task_uid = writer.submit_task(Method::POST, &path, &generate_parts(id..id + 1)).await?;
        task_uids.push(task_uid);
        for (node, client) in clients.iter().enumerate() {
            let min_task_uid = (node == step % clients.len()).then_some(task_uid);
            let body =
                json!({"queries": queries, "minTaskUid": min_task_uid, "minTaskTimeoutMs": 30_000});
            let answer =
                client.send_json(Method::POST, "/multi-search", &body).await?.into_success()?;
            let applied_uid = answer["lastAppliedTaskUid"].as_u64();
            assert!(applied_uid >= min_task_uid, "{answer}");
            for index in 0..3 {
                let index_tasks = task_uids.iter().skip(index).step_by(3);
                let expected_count = index_tasks.filter(|uid| Some(**uid) <= applied_uid).count();
                assert_eq!(
                    answer["results"][index]["estimatedTotalHits"], expected_count,
                    "{answer}"
                );
            }
        }
        writer.wait_for_task(task_uid).await?;
        let answer = writer.get_json("/indexes/second/search").await?;
        assert!(answer["stale"] == true || answer["lastAppliedTaskUid"] == task_uid, "{answer}");
    }
    Ok(())
}

#[tokio::test]
async fn local_read_waits_for_another_shard_until_min_task_timeout() -> Result<()> {
    let (cluster, members) = start_two_shards().await?;
    let leader = cluster.wait_for_leader().await?;
    let client = cluster.get_client((leader + 1) % 3);
    cluster.partition_nodes(&[leader], &members);
    let task_uid =
        client.submit_task(Method::POST, "/indexes/other/documents", &generate_parts(0..1)).await?;
    let path = format!("/indexes/second/search?minTaskUid={task_uid}&minTaskTimeoutMs=60000");
    let request = client.build_request(Method::GET, &path).header("Lockstep-Read", "local");
    let heal_network = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        cluster.heal_network();
    };
    let (response, ()) = tokio::join!(lockstep_verify::Response::receive(request), heal_network);
    assert_eq!(response?.into_success()?["lastAppliedTaskUid"], task_uid);
    Ok(())
}

#[tokio::test]
async fn node_that_refuses_stale_reads_relays_no_stale_answer() -> Result<()> {
    let (mut cluster, members) = start_two_shards().await?;
    cluster.terminate_node(members[0]).await?;
    cluster.add_arguments(members[0], &["--stale-reads", "refuse"]);
    cluster.verify_convergence().await?;
    cluster.partition_nodes(&[cluster.wait_for_leader().await?], &members);
    let parts = generate_parts(0..1);
    cluster.get_client(0).run_task(Method::POST, "/indexes/other/documents", &parts).await?;
    // The members have lost their leases, and lack that task. A voter's answer is stale.
    for _ in 0..3 {
        let response = cluster.get_client(members[0]).get("/indexes/second/search").await?;
        assert_ne!(response.body["stale"], true, "{}", response.body);
    }
    Ok(())
}

#[tokio::test]
async fn searches_of_a_paused_shard_are_refused_quickly_after_the_first_timeout() -> Result<()> {
    let (mut cluster, members) = start_two_shards().await?;
    let client = cluster.get_client(0);
    let time_refusal = async || {
        let start = std::time::Instant::now();
        let response = client.get("/indexes/second/search").await?;
        ensure!(response.get_error_code() == "replica_unavailable", "{}", response.body);
        Ok(start.elapsed())
    };
    members.iter().for_each(|&node| cluster.pause_node(node));
    let first_duration = time_refusal().await?;
    let mut durations = futures::future::try_join_all((0..9).map(|_| time_refusal())).await?;
    durations.sort();
    assert!(durations[4] < first_duration / 2, "{first_duration:?}, then {durations:?}");

    cluster.resume_node(members[0]);
    let search = async || client.get_json("/indexes/second/search").await;
    wait_until("the member answers", search).await?;
    Ok(())
}

#[tokio::test]
async fn node_without_a_lease_passes_on_the_refusal_for_a_lost_shard() -> Result<()> {
    let (mut cluster, members) = start_two_shards().await?;
    cluster.verify_payload_deletion().await?;
    members.iter().try_for_each(|&node| cluster.wipe_disk(node))?;
    members.iter().try_for_each(|&node| cluster.start_node(node))?;
    let client = cluster.get_client(members[0]);
    let search = async || client.get_json("/indexes/first/search").await;
    wait_until("the empty member forwards searches", search).await?;
    let response = client.get("/indexes/second/search").await?;
    assert_eq!(response.get_error_code(), "replica_unavailable");
    assert!(response.body.to_string().contains("needs shard 1"), "{}", response.body);
    Ok(())
}

#[tokio::test]
async fn read_gets_503_while_every_member_has_a_modified_index_file() -> Result<()> {
    let (mut cluster, members) = start_two_shards().await?;
    cluster.verify_payload_deletion().await?;
    let client = cluster.get_client(0);
    let search_after_modification = async || {
        for (path, _) in members.iter().flat_map(|&node| cluster.list_files(node, "indexes")) {
            // Closing it counts as a write. The member may have deleted the file since the listing.
            if path.extension().is_some_and(|extension| extension == "index") {
                drop(std::fs::File::options().write(true).open(path));
            }
        }
        let response = client.get("/indexes/second/search").await?;
        ensure!(response.status != 200, "a member has already loaded its index again");
        Ok(response)
    };
    let response = wait_until("no member answers", search_after_modification).await?;
    assert_eq!(response.get_error_code(), "replica_unavailable", "{}", response.body);
    assert!(response.status == 503 && response.headers.contains_key("retry-after"));
    wait_until("a member answers", async || client.get_json("/indexes/second/search").await)
        .await?;
    Ok(())
}

#[tokio::test]
async fn price_lists_apply_to_a_partitioned_catalog() -> Result<()> {
    let (cluster, _) = start_two_shards().await?;
    let client = cluster.get_client(0);
    let mut rows = Vec::from_iter(
        (1..9).map(|id| json!({"id": id, "list": 7, "documentId": id, "price": 1000 - id})),
    );
    rows.push(json!({"id": 0, "list": 7, "factor": 0}));
    for (method, path, body) in [
        (Method::POST, "/indexes", json!({"uid": "prices", "shards": [0, 1], "replicated": true})),
        (
            Method::PATCH,
            "/indexes/prices/settings",
            json!({"priceListFormat": {"attribute": "price"}}),
        ),
        (Method::POST, "/indexes/prices/documents?primaryKey=id", rows.into()),
        (Method::PATCH, "/indexes/both/settings", json!({"priceListIndex": "prices"})),
    ] {
        client.run_task(method, path, &body).await?;
    }
    let path = "/indexes/both/search?priceLists=7&filter=price>0&sort=price:asc&attributesToRetrieve=id,price";
    let expected = Value::from_iter((1..9).rev().map(|id| json!({"id": id, "price": 1000 - id})));
    for client in cluster.list_clients() {
        wait_until("the node applies the list", async || {
            let hits = client.get_json(path).await?["hits"].take();
            ensure!(hits == expected, "{hits}");
            Ok(())
        })
        .await?;
        let stats = client.get_json("/indexes/prices/stats").await?;
        assert_eq!((&stats["replicated"], &stats["numberOfDocuments"]), (&json!(true), &json!(9)));
        assert_eq!(client.get_json("/indexes/prices/documents").await?["total"], 9);
    }
    Ok(())
}
