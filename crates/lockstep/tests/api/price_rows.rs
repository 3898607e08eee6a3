//! The primary key of a price index, and what its rows replace.

use anyhow::Result;
use lockstep_verify::{Client, Method};
use serde_json::{Value, json};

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

#[tokio::test]
async fn a_column_changes_no_price_beside_a_dotted_key() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    create_price_index(&master, "prices").await?;
    master.run_task(Method::POST, ROWS_PATH, &json!([{"id": 1, "list": 1, "factor": 0.5}])).await?;
    let create_part = |id: u64, key: &str| {
        let prices = [
            json!(id),
            json!([id]),
            json!(id.to_string()),
            json!([id, null]),
            json!([id, {"a": 1}]),
        ];
        let others = [json!("EUR"), json!([1, 2]), json!([{"a": 1}])];
        json!({"id": id, "price": prices[id as usize % 5], key: others[id as usize % 3]})
    };
    for (uid, key) in [("dotted", "price.unit"), ("plain", "unit")] {
        let parts = (0..600).map(|id| create_part(id, key)).collect();
        master.run_task(Method::POST, &format!("/indexes/{uid}/documents"), &parts).await?;
    }
    let unsorted = json!({"priceLists": [1], "limit": 600});
    let sorted = json!({"priceLists": [1], "filter": "price 50 TO 200", "sort": ["price:desc"]});
    for (filterable, search) in
        [("id", &unsorted), ("price.unit", &unsorted), ("price", &unsorted), ("price", &sorted)]
    {
        let mut prices = Vec::new();
        for uid in ["dotted", "plain"] {
            let settings = json!({
                "priceListIndex": "prices", "filterableAttributes": [filterable],
                "sortableAttributes": [filterable],
            });
            master.run_task(Method::PATCH, &format!("/indexes/{uid}/settings"), &settings).await?;
            let path = format!("/indexes/{uid}/search");
            let response = master.send_json(Method::POST, &path, search).await?.into_success()?;
            prices.push(collect_field(&response["hits"], "price"));
        }
        assert_eq!(prices[0], prices[1], "{filterable}: {search}");
        assert!(search == &sorted || prices[0][10] == 5);
    }
    Ok(())
}

/// A read that compared list ids exactly could also not be sent to a shard of release 0.4.0.
#[tokio::test]
async fn no_deletion_exceeds_its_read_in_cluster_version_4() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &["--max-cluster-version", "4"]).await?;
    create_price_index(&master, "prices").await?;
    let rows = json!(["north", "North"].map(|it| json!({"id": it, "list": it, "factor": 1})));
    master.run_task(Method::POST, ROWS_PATH, &rows).await?;
    assert_eq!(master.get_json(&format!("{ROWS_PATH}?filter=list%3Dnorth")).await?["total"], 2);
    let body = json!({"filter": "list = north"});
    master.run_task(Method::POST, &format!("{ROWS_PATH}/delete"), &body).await?;
    assert_eq!(master.get_json(ROWS_PATH).await?["total"], 0);

    let settings =
        json!({"filterableAttributes": ["fits", "old"], "elementAttributes": {"fits": {}}});
    master.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    let filter = "(fits.make = Honda AND fits.year = 2015) OR old = true";
    let feed_query = format!("?deleteMissing=true&filter={}", filter.replace(' ', "%20"));
    for (suffix, body) in [("/delete", json!({"filter": filter})), (&feed_query, rows)] {
        let path = format!("/indexes/parts/documents{suffix}");
        let error = master.send_json(Method::POST, &path, &body).await?.into_success().unwrap_err();
        assert!(error.to_string().contains("joins several conditions"), "{error}");
    }
    let body = json!({"filter": "fits.{make = Honda AND year = 2015} OR old = true"});
    master.run_task(Method::POST, "/indexes/parts/documents/delete", &body).await?;
    Ok(())
}

#[tokio::test]
async fn a_filter_compares_list_ids_exactly() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    let lists = json!(["north", "North", 42, "042", "42.0", "12.1", "12.10", "m²", "m2"]);
    let lists = lists.as_array().unwrap();
    let rows = lists
        .iter()
        .zip(0..)
        .map(|(list, id)| json!({"id": id, "list": list, "factor": 1, "at": 1}));
    let rows = Value::from_iter(rows);
    // With versions, a deletion also covers the older rows that arrive after it.
    for (uid, version_query) in [("prices", ""), ("versioned", "?version=2")] {
        create_price_index(&master, uid).await?;
        if !version_query.is_empty() {
            let settings = json!({"versionAttribute": "at"});
            master.run_task(Method::PATCH, &format!("/indexes/{uid}/settings"), &settings).await?;
        }
        let path = format!("/indexes/{uid}/documents");
        for (id, list) in lists.iter().enumerate() {
            master.run_task(Method::POST, &path, &rows).await?;
            let text = list.as_str().map_or_else(|| list.to_string(), str::to_owned);
            let body = json!({"filter": format!("list = {text}")});
            for (route, name) in [("search", "hits"), ("documents/fetch", "results")] {
                let path = format!("/indexes/{uid}/{route}");
                let response =
                    master.send_json(Method::POST, &path, &body).await?.into_success()?;
                assert_eq!(collect_field(&response[name], "id"), [id], "{uid}: {body}");
            }
            master.run_task(Method::POST, &format!("{path}/delete{version_query}"), &body).await?;
            let deleted_count = if version_query.is_empty() { 1 } else { id + 1 };
            assert_eq!(master.get_json(&path).await?["total"], lists.len() - deleted_count);
        }
    }
    let deletion = json!({"filter": "list = west"});
    master
        .run_task(Method::POST, "/indexes/versioned/documents/delete?version=2", &deletion)
        .await?;
    let late_rows = json!([
        {"id": 20, "list": "west", "factor": 1, "at": 1}, {"id": 21, "list": "West", "factor": 1, "at": 1},
    ]);
    master.run_task(Method::POST, "/indexes/versioned/documents", &late_rows).await?;
    let response = master.get_json("/indexes/versioned/documents").await?;
    assert_eq!(collect_field(&response["results"], "list"), ["West"]);
    Ok(())
}

#[tokio::test]
async fn a_change_of_the_format_widens_no_factor_row() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    let (settings_path, format_path) =
        ("/indexes/prices/settings", "/indexes/prices/settings/price-list-format");
    let run_task = async |method, path, body: Value| {
        let task_uid = master.submit_task(method, path, &body).await?;
        anyhow::Ok(master.wait_for_task(task_uid).await?["error"]["code"].take())
    };
    let patch_format =
        |format: Value| run_task(Method::PATCH, settings_path, json!({"priceListFormat": format}));
    assert_eq!(patch_format(json!({"decimals": 3})).await?, "invalid_settings_price_list_format");
    assert!(
        patch_format(json!({"attribute": "price", "groupAttributes": ["brand"]})).await?.is_null()
    );
    let rows = json!([{"id": 1, "list": 1, "brand": "Ate", "Discount Group": "x", "factor": 0.5}]);
    master.run_task(Method::POST, ROWS_PATH, &rows).await?;
    assert!(patch_format(json!({"decimals": 3})).await?.is_null());
    assert!(patch_format(json!({"attribute": "net"})).await?.is_null());
    assert_eq!(
        patch_format(json!({"attribute": "brand"})).await?,
        "invalid_settings_price_list_format"
    );
    for groups in [json!(null), json!(["category"]), json!(["brand", "discountGroup"])] {
        assert_eq!(patch_format(json!({"groupAttributes": groups})).await?, "invalid_price_row");
    }
    let replacement = json!({"attribute": "price"});
    assert_eq!(run_task(Method::PUT, format_path, replacement.clone()).await?, "invalid_price_row");
    let expected = json!({"attribute": "net", "groupAttributes": ["brand"], "decimals": 3});
    assert_eq!(master.get_json(format_path).await?, expected);

    master.run_task(Method::PUT, ROWS_PATH, &json!([{"id": 1, "brand": null}])).await?;
    master.run_task(Method::PUT, format_path, &replacement).await?;
    let expected = json!({"attribute": "price", "groupAttributes": [], "decimals": 2});
    assert_eq!(master.get_json(format_path).await?, expected);
    Ok(())
}
