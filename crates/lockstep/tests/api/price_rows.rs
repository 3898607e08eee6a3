//! The primary key of a price index, and what its rows replace.

use anyhow::Result;
use lockstep_verify::{Client, Method};
use serde_json::json;

use crate::support::*;

const ROWS_PATH: &str = "/indexes/prices/documents";

async fn create_price_index(client: &Client, index_uid: &str) -> Result<u64> {
    let settings = json!({"priceListFormat": {"attribute": "price"}});
    client.run_task(Method::PATCH, &format!("/indexes/{index_uid}/settings"), &settings).await
}

#[tokio::test]
async fn rows_need_no_primary_key_parameter() -> Result<()> {
    let (cluster, master) = start_cluster(1, &[]).await?;
    create_price_index(&master, "prices").await?;
    let rows = json!([{"id": "1", "list": "42", "documentId": "A", "price": 30}]);
    master.run_task(Method::POST, ROWS_PATH, &rows).await?;
    assert_eq!(master.get_json(ROWS_PATH).await?["results"], rows);

    create_price_index(&master, "imported").await?;
    let path = cluster.get_scratch_directory().join("contract.csv");
    std::fs::write(&path, "id,list,documentId,price\n1,42,A,30\n")?;
    let path = path.to_string_lossy();
    cluster.run_command(&["import", &path, "--index", "imported", "--url", &master.url]).await?;
    assert_eq!(master.get_json("/indexes/imported/documents/1").await?["documentId"], "A");
    Ok(())
}

/// Under that key, the rows of a second list would replace those of the first.
#[tokio::test]
async fn document_id_is_not_inferred_as_the_primary_key() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    create_price_index(&master, "prices").await?;
    let rows = json!([{"row": 1, "list": "42", "documentId": "A", "price": 30}]);
    let task_uid = master.submit_task(Method::POST, ROWS_PATH, &rows).await?;
    assert_eq!(master.wait_for_task(task_uid).await?["error"]["code"], "missing_document_id");
    master.run_task(Method::POST, &format!("{ROWS_PATH}?primaryKey=row"), &rows).await?;
    assert_eq!(master.get_json(ROWS_PATH).await?["results"], rows);
    Ok(())
}

#[tokio::test]
async fn factors_match_the_same_arrays_with_and_without_a_column() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    create_price_index(&master, "prices").await?;
    master.run_task(Method::POST, ROWS_PATH, &json!([{"id": 1, "list": 1, "factor": 0.5}])).await?;
    let prices = [json!([[12]]), json!([12, 12.0]), json!([12, "12"]), json!([12, []])];
    let parts = prices.iter().zip(0..).map(|(price, id)| json!({"id": id, "price": price}));
    master.run_task(Method::POST, "/indexes/parts/documents", &parts.collect()).await?;
    for sortable in [json!([]), json!(["price"])] {
        let settings = json!({"priceListIndex": "prices", "sortableAttributes": sortable});
        master.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
        let hits = master.get_json("/indexes/parts/search?priceLists=1").await?["hits"].take();
        assert_eq!(json!(collect_field(&hits, "price")), json!([6, 6, [12, "12"], [12, []]]));
    }
    Ok(())
}
