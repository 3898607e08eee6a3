//! The checks of `lockstep import` against its index.

use anyhow::{Result, ensure};
use lockstep_verify::{Method, wait_until};
use serde_json::{Value, json};

use crate::import::Shop;
use crate::support::*;

#[tokio::test]
async fn an_update_takes_its_types_from_the_values_that_it_replaces() -> Result<()> {
    let shop = Shop::start().await?;
    let build_part = |id: usize| match id {
        ..1100 => json!({"id": id, "mpn": id}),
        _ => json!({"id": id, "mpn": format!("0{id}"), "price": 10, "active": true}),
    };
    shop.store_documents("late", (0..1102).map(build_part).collect()).await?;
    let update = async |id: usize, content: &str| -> Result<Value> {
        shop.import("a.csv", content, "--index late --update").await?;
        shop.client.get_json(&format!("/indexes/late/documents/{id}")).await
    };
    assert_eq!(
        update(1100, "id;list_price:number;price;mpn;active\n1100;1,50;1.049,00;0451;FALSE\n")
            .await?,
        json!({"id": "1100", "mpn": "0451", "price": 1049.0, "active": false, "list_price": 1.5})
    );
    assert_eq!(update(1, "id,price\n1,2.50\n").await?["price"], 2.5);
    let flags = "--index late --update";
    shop.assert_refused("id,mpn\n2,0451\n", flags, r#"line 2: the stored values of `mpn`"#).await?;
    shop.assert_refused("id,mpn\n2,45\n1101,46\n", flags, "--map 'mpn=mpn:string'").await?;
    shop.import("a.csv", "id,mpn\n2,0451\n", "--index late --update --map mpn=mpn:string").await?;
    assert_eq!(shop.client.get_json("/indexes/late/documents/2").await?["mpn"], "0451");
    Ok(())
}

#[tokio::test]
async fn an_attribute_of_numbers_and_words_takes_both() -> Result<()> {
    let shop = Shop::start().await?;
    shop.store_documents("drives", json!([{"id": "A", "type": "SSD"}, {"id": "B", "type": 7200}]))
        .await?;
    shop.import("a.csv", "id,type\nA,5400\nB,Hybrid\n", "--index drives --update").await?;
    assert_eq!(shop.list_values("drives", "type").await?, json!([5400, "Hybrid"]));
    Ok(())
}

#[tokio::test]
async fn empty_and_nested_values_count_as_erased() -> Result<()> {
    let shop = Shop::start().await?;
    shop.assert_refused("id,name,brand,price\nA1,, ,35\n", "--index parts", "erase").await?;
    let part = json!({"name": "Pad", "brand": "Ate", "fits": [{"make": "Ford"}], "price": 30});
    shop.store_documents("nested", json!([{"id": "A1", "part": part}])).await?;
    let prices = r#"{"id": "A1", "part": {"price": 35, "fits": []}}"#;
    shop.assert_file_refused("a.json", prices, "--index nested", "part.fits.make").await?;
    let complete = "id,part.name,part.brand,part.price\nA1,Pad,Ate,35\n";
    shop.import("a.csv", complete, "--index nested").await.map(drop)
}

#[tokio::test]
async fn the_check_for_erased_values_reads_every_row() -> Result<()> {
    let shop = Shop::start().await?;
    let build_part = |id: usize| match id % 2 {
        0 => json!({"id": id, "price": 1}),
        _ => json!({"id": id, "price": 1, "name": "Pad", "brand": "Ate", "make": "Ford"}),
    };
    shop.store_documents("many", (0..2000).map(build_part).collect()).await?;
    let rows = String::from_iter((0..2000).map(|id| format!("{id},2\n")));
    shop.assert_refused(&format!("id,price\n{rows}"), "--index many", "erase").await
}

#[tokio::test]
async fn a_mapping_keeps_the_checks_of_the_header() -> Result<()> {
    let shop = Shop::start().await?;
    let flags = "--index new --map Article=id";
    shop.assert_refused("Article;name\nA1;Pad\nArticle;name\n", flags, "repeats the header")
        .await?;
    shop.assert_refused("Price list\nArticle;name\nA1;Pad\n", flags, "title above").await?;
    let settings = json!({"filterableAttributes": ["brand"]});
    shop.client.run_task(Method::PATCH, "/indexes/new/settings", &settings).await?;
    let other_case = format!("{flags} --map Marke=Brand");
    shop.assert_refused("Article;Marke\nA1;Mann\n", &other_case, "only in case").await?;
    shop.import("a.csv", "Article;Brand\nA1;Mann\n", flags).await?;
    assert_eq!(shop.list_documents("new").await?, json!([{"id": "A1", "brand": "Mann"}]));

    let prices = "id;price:number;net\nA1;99;35\n";
    shop.assert_refused(prices, "--index parts --update --map Net=price", "no column `Net`")
        .await?;
    shop.assert_refused(prices, "--index b --map net=a --map net=b", "`net` twice").await?;
    shop.import("a.csv", prices, "--index c --map price=list:string --map net=price:number")
        .await?;
    assert_eq!(shop.list_documents("c").await?, json!([{"id": "A1", "list": "99", "price": 35}]));
    Ok(())
}

#[tokio::test]
async fn a_dry_run_compares_every_digit() -> Result<()> {
    let shop = Shop::start().await?;
    let format_rows = |values: [&str; 3]| {
        let rows = (1..).zip(values).map(|(id, value)| format!(r#"{{"id":{id},"a":{value}}}"#));
        Vec::from_iter(rows).join("\n")
    };
    let stored = format_rows([
        "123456789012345678",
        "[12345678901234567890123]",
        r#"{"b":1.50,"c":12345678901234567890123}"#,
    ]);
    shop.import("a.ndjson", stored, "--index new").await?;
    let rows = format_rows([
        "123456789012345679",
        "[12345678901234567890124]",
        r#"{"c":12345678901234567890123,"b":1.5}"#,
    ]);
    let preview = shop.import("a.ndjson", rows, "--index new --dry-run").await?;
    assert!(
        preview.contains("2 changed    1, 2") && preview.contains("1 unchanged  3"),
        "{preview}"
    );
    Ok(())
}

#[tokio::test]
async fn the_server_checks_mapped_columns_for_a_key_that_cannot_read() -> Result<()> {
    let shop = Shop::start().await?;
    let key = create_key(&shop.client, &["documents.add", "tasks.get"], &["parts"]).await?;
    let flags = format!(
        "--index parts --replace --map Article=id --master-key {}",
        key["key"].as_str().unwrap()
    );
    let error = shop.import("a.csv", "Article;Brand\nA1;Mann\n", &flags).await.unwrap_err();
    assert!(error.to_string().contains("`Brand`"), "{error}");
    shop.import("a.csv", "Article;brand\nA1;Mann\n", &flags).await?;
    assert_eq!(shop.list_values("parts", "brand").await?, json!(["Mann", "Mann"]));
    Ok(())
}

#[tokio::test]
async fn the_checks_refuse_stale_reads() -> Result<()> {
    let (mut cluster, _) = start_cluster(3, &[]).await?;
    let client = cluster.get_client(0);
    load_parts(&client).await?;
    cluster.verify_convergence().await?;
    cluster.kill_nodes(&[1, 2]);
    wait_until("the lease has expired", async || {
        ensure!(client.get("/health/fresh").await?.status == 503);
        Ok(())
    })
    .await?;
    let shop = Shop { cluster, client, directory: tempfile::tempdir()? };
    let flags = "--index parts --replace --dry-run --retry-seconds 0";
    let error = shop.import("a.csv", "id\n1\n", flags).await.unwrap_err();
    assert!(error.to_string().contains("503"), "{error}");
    Ok(())
}

#[tokio::test]
async fn an_update_with_an_empty_version_cell_keeps_a_versioned_price() -> Result<()> {
    let shop = Shop::start().await?;
    let settings = json!({"versionAttribute": "revision"});
    shop.client.run_task(Method::PATCH, "/indexes/feeds/settings", &settings).await?;
    shop.store_documents("feeds", json!([{"id": "A", "price": 20, "revision": 7}])).await?;
    for header in ["revision", "Revision"] {
        let content = format!("id,price,{header}\nA,10,\n");
        let result = shop.import("a.csv", content, "--index feeds --update").await;
        assert_eq!(shop.list_values("feeds", "price").await?, json!([20]));
        let message = result.unwrap_err().to_string();
        assert!(message.contains("has an empty `revision`"), "{message}");
    }
    Ok(())
}
