//! A node without the indexes checks a write against the metadata of the other members.

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Cluster, Method, Response};
use serde_json::json;

use crate::catalog::*;
use crate::shard_layout::{join_members, split_shard};
use crate::spares::wait_for_repair_status;
use crate::undo::start_cluster;

/// Returns the cluster, and its idle spare once the tasks of the settings are released.
async fn start_cluster_with_spare() -> Result<(Cluster, Client)> {
    let mut cluster = start_cluster(3).await?;
    let (client, spare) = (cluster.get_client(0), cluster.join_node(0, &["--spare"])?);
    let index = json!({"uid": "parts", "primaryKey": "sku"});
    client.run_task(Method::POST, "/indexes", &index).await?;
    for (uid, settings) in [
        ("prices", json!({"priceListFormat": {"attribute": "price"}})),
        ("stock", json!({"versionAttribute": "revision"})),
        ("parts", json!({"priceListIndex": "prices", "nonSeparatorTokens": ["#"]})),
        ("parts", json!({"filterableAttributes": ["price", "recalled"]})),
    ] {
        client.run_task(Method::PATCH, &format!("/indexes/{uid}/settings"), &settings).await?;
    }
    let rule = create_hiding_rule("recalled = true");
    let uid = client.run_task(Method::PATCH, "/dynamic-search-rules/recall", &rule).await?;
    wait_for_repair_status(&client, "idleSpares", json!(["n3"])).await?;
    wait_for_status_number(&cluster, spare, RETENTION_FLOOR, |floor| floor > uid).await?;
    let spare = cluster.get_client(spare);
    Ok((cluster, spare))
}

fn create_hiding_rule(filter: &str) -> serde_json::Value {
    json!({"actions": {"scale": [{"indexUid": "parts", "filter": filter, "weight": 0}]}})
}

#[tokio::test]
async fn spare_refuses_the_writes_that_a_key_may_not_send() -> Result<()> {
    let (cluster, spare) = start_cluster_with_spare().await?;
    let mut clients = Vec::new();
    for (name, value) in [("priceLists", "shop-1"), ("excludeAttributes", "revision")] {
        let actions = ["documents.add", "documents.delete"];
        let key = json!({"actions": actions, "indexes": ["*"], "expiresAt": null, name: [value]});
        let key = cluster.get_client(0).send_json(Method::POST, "/keys", &key).await?;
        let key = key.into_success()?["key"].as_str().map(str::to_owned);
        clients.push(Client::new(name, &spare.url, key)?);
    }
    let row = json!([{"id": 1, "list": "shop-2", "documentId": "A", "price": 9}]);
    for (client, path, body, expected_status) in [
        (&clients[0], "prices/documents", row, 403),
        (&clients[0], "prices/documents/delete", json!({"filter": "list = shop-3"}), 403),
        (&clients[1], "stock/documents", json!([{"id": 1, "revision": 5}]), 403),
        (&clients[0], "parts/documents", json!([{"sku": "A"}]), 202),
        (&clients[1], "parts/documents", json!([{"sku": "B"}]), 202),
    ] {
        let response = client.send_json(Method::POST, &format!("/indexes/{path}"), &body).await?;
        ensure!(response.status == expected_status, "{path}: {}", response.body);
    }
    Ok(())
}

#[tokio::test]
async fn spare_refuses_a_shop_write_to_a_swapped_price_index() -> Result<()> {
    let (cluster, spare) = start_cluster_with_spare().await?;
    let (master, rows) = (
        cluster.get_client(0),
        json!([{"id": 1, "list": "shop-2", "documentId": "A", "price": 9}]),
    );
    for uid in ["staged", "notes"] {
        master
            .run_task(Method::POST, &format!("/indexes/{uid}/documents?primaryKey=id"), &rows)
            .await?;
    }
    master
        .run_task(Method::POST, "/swap-indexes", &json!([{"indexes": ["prices", "staged"]}]))
        .await?;
    let key = json!({"actions": ["documents.add"], "indexes": ["*"], "expiresAt": null, "priceLists": ["shop-1"]});
    let key = master.send_json(Method::POST, "/keys", &key).await?.into_success()?;
    let shop = Client::new("shop", &spare.url, key["key"].as_str().map(str::to_owned))?;
    for (uid, expected_status) in [("prices", 403), ("notes", 202)] {
        let response =
            shop.send_json(Method::POST, &format!("/indexes/{uid}/documents"), &rows).await?;
        ensure!(response.status == expected_status, "{uid}: {}", response.body);
    }
    Ok(())
}

#[tokio::test]
async fn spare_validates_with_the_primary_key_the_settings_and_the_rules() -> Result<()> {
    let (_cluster, spare) = start_cluster_with_spare().await?;
    for (last_row, expected_status) in [("Total-EUR,35", 400), ("D4,7", 202)] {
        let request = spare.build_request(Method::POST, "/indexes/parts/documents");
        let csv = format!("sku,price:number\nA1,10\nB2,20\nC3,5\n{last_row}\n");
        let response = Response::receive(request.header("Content-Type", "text/csv").body(csv));
        let response = response.await?;
        ensure!(response.status == expected_status, "{last_row}: {}", response.body);
    }
    let (settings, rule) = ("/indexes/parts/settings", "/dynamic-search-rules/other");
    for (method, path, body, expected_status) in [
        (Method::PATCH, settings, json!({"synonyms": {"#": ["number"]}}), 202),
        (Method::PATCH, settings, json!({"filterableAttributes": ["price"]}), 400),
        (Method::PATCH, rule, create_hiding_rule("sold = true"), 400),
        (Method::PATCH, rule, create_hiding_rule("price = 0"), 202),
        (Method::POST, "/swap-indexes", json!([{"indexes": ["parts", "stock"]}]), 400),
    ] {
        let response = spare.send_json(method, path, &body).await?;
        ensure!(response.status == expected_status, "{body}: {}", response.body);
    }
    Ok(())
}

#[tokio::test]
async fn split_through_a_spare_keeps_a_catalog_beside_its_price_index() -> Result<()> {
    let (mut cluster, spare) = start_cluster_with_spare().await?;
    let members = join_members(&mut cluster, &["--non-voting"])?;
    cluster.wait_until_fresh(&members).await?;
    split_shard(&cluster, "0", &members, &["--move", "stock"]).await?;
    let members = join_members(&mut cluster, &["--non-voting"])?;
    cluster.wait_until_fresh(&members).await?;
    let command = ["cluster", "split", "0", "--members", "n7,n8,n9", "--url", &spare.url, "--move"];
    let error = cluster.run_command(&[&command[..], &["parts"]].concat()).await.unwrap_err();
    ensure!(error.to_string().contains("needs all of its `priceListIndex`"), "{error}");
    cluster.run_command(&[&command[..], &["parts,prices"]].concat()).await.map(drop)
}

#[tokio::test]
async fn spare_refuses_a_pin_on_a_partitioned_index() -> Result<()> {
    let (mut cluster, spare) = start_cluster_with_spare().await?;
    let members = join_members(&mut cluster, &["--non-voting"])?;
    cluster.wait_until_fresh(&members).await?;
    split_shard(&cluster, "0", &members, &["--halve", "stock"]).await?;
    for (uid, expected_status) in [("stock", 400), ("parts", 202)] {
        let rule = json!({"actions": {"pin": [{"indexUid": uid, "id": "A", "position": 0}]}});
        let response = spare.send_json(Method::PATCH, "/dynamic-search-rules/pin", &rule).await?;
        ensure!(response.status == expected_status, "{uid}: {}", response.body);
    }
    Ok(())
}
