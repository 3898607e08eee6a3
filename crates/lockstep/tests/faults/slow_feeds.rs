//! A large write to a node with a slow link delays only the writes that share an id with it.

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Client, Cluster, LinkConditions, Method, Response, wait_until};
use serde_json::json;

use crate::catalog::DOCUMENTS_PATH;
use crate::create_options;

/// Only the first 2 MiB of a payload are validated on the thread of its connection.
const ROW_COUNT: u32 = 30_000;

async fn count_queued_writes(client: &Client) -> Result<usize> {
    Ok(client.get_json("/cluster").await?["writeQueue"].as_array().context("no queue")?.len())
}

async fn wait_for_queue_length(client: &Client, expected: usize) -> Result<()> {
    wait_until("the queue has its expected length", async || {
        ensure!(count_queued_writes(client).await? == expected);
        Ok(())
    })
    .await
}

fn format_sku(row: u32) -> String {
    format!("{row:080}")
}

#[tokio::test]
async fn price_change_passes_a_write_that_is_not_yet_copied_unless_they_share_an_id() -> Result<()>
{
    let cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let path = format!("{DOCUMENTS_PATH}?primaryKey=sku");
    cluster.get_client(0).run_task(Method::PUT, &path, &json!([{"sku": "rotor"}])).await?;
    let skus = Vec::from_iter((0..ROW_COUNT).map(format_sku));
    let rows = Vec::from_iter(skus.iter().map(|sku| json!({"id": 1, "sku": sku}).to_string()));
    for (path_suffix, content_type, body) in [
        ("", "application/json", format!("[{}]", rows.join(","))),
        ("", "application/x-ndjson", rows.join("\n")),
        ("", "text/csv", format!("id,sku\n1,{}\n", skus.join("\n1,"))),
        ("/delete-batch", "application/json", json!(skus).to_string()),
    ] {
        // A starved node may lose the position of its write, which is then sent again.
        let run_writes = async || {
            cluster.heal_network();
            let leader = cluster.wait_for_leader().await?;
            let (client, node) = (cluster.get_client(leader), (leader + 1) % 3);
            wait_for_queue_length(&client, 0).await?;
            let limit_rate = |link: &mut LinkConditions| link.bytes_per_second = Some(300_000);
            cluster.update_links(&[node], &cluster.list_nodes(), limit_rate);
            let path = format!("{DOCUMENTS_PATH}{path_suffix}");
            let request = cluster.get_client(node).build_request(Method::POST, &path);
            let request = request.header("Content-Type", content_type).body(body.clone());
            let send_feed = async { Response::receive(request).await?.into_success() };
            let change_price = async |sku: &str| {
                let change = json!([{"sku": sku, "price": 1}]);
                client.submit_task(Method::PUT, DOCUMENTS_PATH, &change).await
            };
            let end_fault = async {
                wait_for_queue_length(&client, 2).await?;
                cluster.heal_network();
                Ok(())
            };
            let change_prices = async {
                wait_for_queue_length(&client, 1).await?;
                let passing_uid = change_price("rotor").await?;
                let sku = format_sku(ROW_COUNT - 2);
                Ok((passing_uid, tokio::try_join!(change_price(&sku), end_fault)?.0))
            };
            tokio::try_join!(send_feed, change_prices)
        };
        let (feed, (passing_uid, waiting_uid)) =
            wait_until("a price change passes the write", run_writes).await?;
        let feed_uid = feed["taskUid"].as_u64().context("no task uid")?;
        assert!((passing_uid + 1..waiting_uid).contains(&feed_uid), "{content_type}{path_suffix}");
    }
    Ok(())
}
