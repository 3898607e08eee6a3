//! `lockstep import` after a lost response or a refusal.

use anyhow::Result;
use lockstep_verify::Method;
use serde_json::json;

use crate::import::Shop;
use crate::import_proxy::{Interception, run_with_proxy};

const PRICES: &str = "id,price:number\n1,6\n2,7\n";

#[tokio::test]
async fn a_repetition_reports_its_task_whatever_the_index_holds_by_then() -> Result<()> {
    let shop = Shop::start().await?;
    for (index, mode, key) in [("a", "", None), ("b", " --update", None), ("c", "", Some("monday"))]
    {
        shop.store_documents(index, json!([{"id": 1, "price": 5}, {"id": 2, "price": 5}])).await?;
        let flags = format!("--index {index} --retry-seconds 0{mode}");
        let first_flags =
            key.map_or(flags.clone(), |key| format!("{flags} --idempotency-key {key}"));
        let result = run_with_proxy(&shop, PRICES.as_bytes(), &first_flags, async |_, path| {
            if path.ends_with("/documents") {
                Interception::LoseResponse
            } else {
                Interception::Forward
            }
        });
        let message = result.await.unwrap_err().to_string();
        let (_, advice) = message.split_once("repeat the import with --idempotency-key ").unwrap();
        let key = advice.split([':', '\n']).next().unwrap();
        let flags = format!("{flags} --idempotency-key {key}");
        let task_uid = shop.client.get_json("/tasks").await?["from"].take();

        shop.store_documents(index, json!([{"id": 1, "price": 8, "stock": 9}])).await?;
        let path = format!("/indexes/{index}/documents/delete-batch");
        shop.client.run_task(Method::POST, &path, &json!([2])).await?;
        let output = shop.import("prices.csv", PRICES, &flags).await?;
        assert!(
            output.contains(&format!("2 documents into `{index}` as task {task_uid} ")),
            "{output}"
        );
        let expected = format!("has registered task {task_uid}, whose status is \"succeeded\"");
        shop.assert_refused("id,price:number\n1,9\n", &flags, &expected).await?;
        assert_eq!(shop.list_values(index, "price").await?, json!([8]));
    }
    shop.assert_refused(PRICES, "--index a --idempotency-key unused", r#"erase ["stock"]"#).await
}

#[tokio::test]
async fn an_overtaken_import_is_not_repeated() -> Result<()> {
    let (shop, upload_count) = (Shop::start().await?, std::cell::Cell::new(0));
    let result = run_with_proxy(&shop, PRICES.as_bytes(), "--index new", async |_, path| {
        if !path.ends_with("/documents") {
            return Interception::Forward;
        }
        upload_count.set(upload_count.get() + 1);
        Interception::Overtake
    });
    let message = result.await.unwrap_err().to_string();
    assert!(message.contains("nothing was imported"), "{message}");
    assert_eq!(upload_count.get(), 1);
    Ok(())
}
