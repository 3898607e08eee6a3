//! The checks of `lockstep import` against its index.

use std::time::{Duration, Instant};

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
        json!({"id": 1100, "mpn": "0451", "price": 1049.0, "active": false, "list_price": 1.5})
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
async fn an_update_keeps_the_type_of_each_id() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index late --update");
    let build_parts = |ids: [Value; 3], price: u64| {
        Value::from_iter(ids.map(|id| json!({"id": id, "price": price})))
    };
    let ids = [json!(-1), json!("2"), json!("A3")];
    shop.store_documents("late", build_parts(ids.clone(), 1)).await?;
    for (header, price, expected_ids) in [
        ("id,price", 2, ids.clone()),
        ("id,price:number", 3, ids),
        ("id:string,price", 4, [json!("-1"), json!("2"), json!("A3")]),
    ] {
        shop.import("a.csv", &format!("{header}\n-1,{price}\n2,{price}\nA3,{price}\n"), flags)
            .await?;
        let documents = shop.client.get_json("/indexes/late/documents").await?;
        assert_eq!(documents["results"], build_parts(expected_ids, price), "{header}");
    }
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
    let output = shop.import("a.csv", complete, "--index nested").await?;
    assert!(output.contains("`part.fits.make` in 1 documents"), "{output}");
    Ok(())
}

#[tokio::test]
async fn an_attribute_that_the_file_does_not_name_is_not_erased() -> Result<()> {
    let shop = Shop::start().await?;
    let without_brand = "id,name,price\nA1,Pad,35\nA2,Filter,5\n";
    shop.assert_refused(without_brand, "--index parts", r#"erase ["brand"]"#).await?;
    let with_empty_brand = "id,name,brand,price\nA1,Pad,,35\nA2,Filter,Mann,5\n";
    let output = shop.import("a.csv", with_empty_brand, "--index parts").await?;
    assert!(output.contains("`brand` in 1 documents"), "{output}");
    let output = shop.import("a.csv", with_empty_brand, "--index parts").await?;
    assert!(output.starts_with("Imported 2 "), "{output}");
    Ok(())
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
    // Only the mapping makes line 2 the header.
    let cause = "line 1 is either a title above the header in line 2";
    shop.assert_refused("A0;Disc\nArticle;name\nA1;Pad\n", flags, cause).await?;
    let titled = "Price list\nArticle;name\nA1;Pad\n";
    shop.assert_refused(titled, "--index new", "title above").await?;
    shop.import("a.csv", titled, "--index titled --map Article=id").await?;
    assert_eq!(shop.list_documents("titled").await?, json!([{"id": "A1", "name": "Pad"}]));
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

/// Returns the flags of an update by a key that lacks `settings.get`.
async fn build_restricted_flags(shop: &Shop, index: &str) -> Result<String> {
    let actions = ["documents.add", "documents.get", "tasks.get", "indexes.get", "stats.get"];
    let key = create_key(&shop.client, &actions, &[index]).await?;
    Ok(format!("--index {index} --update --master-key {}", key["key"].as_str().unwrap()))
}

#[tokio::test]
async fn an_empty_version_cell_is_sent_by_a_key_that_cannot_read_settings() -> Result<()> {
    let shop = Shop::start().await?;
    let settings = json!({"versionAttribute": "revision"});
    shop.client.run_task(Method::PATCH, "/indexes/feeds/settings", &settings).await?;
    shop.store_documents("feeds", json!([{"id": "A", "price": 20, "revision": 7}])).await?;
    let flags = build_restricted_flags(&shop, "feeds").await?;
    let result = shop.import("a.csv", "id,price,revision\nA,10,\n", &flags).await;
    assert_eq!(shop.list_values("feeds", "price").await?, json!([20]));
    assert!(result.unwrap_err().to_string().contains("has an empty `revision`"));
    Ok(())
}

#[tokio::test]
async fn the_case_of_a_column_is_checked_for_a_key_that_cannot_read_settings() {
    let shop = Shop::start().await.unwrap();
    let settings = json!({"filterableAttributes": ["color"]});
    shop.client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await.unwrap();
    let flags = build_restricted_flags(&shop, "parts").await.unwrap();
    let _ = shop.import("a.csv", "id,Color\nA1,red\nA2,\n", &flags).await;
    let documents = shop.list_documents("parts").await.unwrap();
    assert!(documents[0].get("Color").is_none(), "`Color` was stored beside the setting `color`");
    assert_eq!(documents[0]["color"], "red");
}

#[tokio::test]
async fn one_stored_word_does_not_let_any_text_replace_a_price() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index mixed --update");
    let prices = [json!(10), json!(10), json!("on request")];
    let parts = (0..).zip(prices).map(|(id, price)| json!({"id": id, "price": price}));
    shop.store_documents("mixed", parts.collect()).await?;
    for cell in ["#N/A", "########", "\"12,5O\"", "tbd"] {
        shop.assert_refused(&format!("id,price\n0,{cell}\n1,11\n2,12\n"), flags, "line 2: ")
            .await?;
    }
    shop.import("a.csv", "id,price\n0,on request\n1,11\n2,sold out\n", flags).await?;
    shop.import("a.csv", "id,price\n2,12\n", flags).await?;
    assert_eq!(shop.list_values("mixed", "price").await?, json!(["on request", 11, 12]));
    Ok(())
}

#[tokio::test]
async fn one_stored_number_does_not_turn_part_numbers_into_numbers() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index codes --update");
    let codes = [json!("W712/1"), json!("W712/2"), json!(null), json!(4711)];
    let parts = (0..).zip(codes).map(|(id, code)| json!({"id": id, "oem": code}));
    shop.store_documents("codes", parts.collect()).await?;
    shop.assert_refused("id,oem\n0,1 987 946 032\n3,4712\n", flags, "probably a code").await?;
    shop.import("a.csv", "id,oem\n2,13.0460\n", flags).await?;
    shop.import("a.csv", "id,oem\n0,1 987 946 032\n", flags).await?;
    let expected = json!(["1 987 946 032", "W712/2", "13.0460", 4711]);
    assert_eq!(shop.list_values("codes", "oem").await?, expected);
    Ok(())
}

#[tokio::test]
async fn a_cell_replaces_an_array_or_an_object_only_with_a_type() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index lists --update");
    let part = json!({"id": "A", "tags": ["a", "b"], "size": {"width": 1}});
    shop.store_documents("lists", json!([part, {"id": "B"}])).await?;
    for content in ["id,tags\nA,\"a, c\"\n", "id,size\nA,5\n"] {
        shop.assert_refused(content, flags, "is an array or an object").await?;
    }
    let skipping_flags =
        format!("{flags} --skip-invalid {}/rejects.csv", shop.directory.path().display());
    shop.import("a.csv", "id,tags\nA,c\nA,c\nB,c\n", &skipping_flags).await?;
    assert_eq!(shop.list_values("lists", "tags").await?, json!([["a", "b"], "c"]));
    shop.import("a.csv", "id,tags:string,size.width\nA,c,2\n", flags).await?;
    let expected = json!({"id": "A", "tags": "c", "size": {"width": 2}});
    assert_eq!(shop.list_documents("lists").await?[0], expected);
    Ok(())
}

#[tokio::test]
async fn inferring_types_takes_linear_time_in_the_column_count() -> Result<()> {
    let shop = Shop::start().await?;
    let names = Vec::from_iter((0..600).map(|column| format!("a{column}")));
    let build_part = |id: usize| {
        Value::from_iter(names.iter().map(String::as_str).chain(["id"]).map(|name| (name, id)))
    };
    shop.store_documents("wide", (0..400).map(build_part).collect()).await?;
    let rows = String::from_iter((0..400).map(|id| format!("{}{id}\n", "7,".repeat(names.len()))));
    let measure_update = async |suffix: &str| {
        let header = String::from_iter(names.iter().map(|name| format!("{name}{suffix},")));
        let start_time = Instant::now();
        let result = shop
            .import("a.csv", format!("{header}id\n{rows}"), "--index wide --update --dry-run")
            .await;
        result.map(|_| start_time.elapsed())
    };
    let (typed_time, untyped_time) = (measure_update(":number").await?, measure_update("").await?);
    assert!(untyped_time < 10 * typed_time + Duration::from_secs(5), "{untyped_time:?}");
    Ok(())
}

#[tokio::test]
async fn replaced_text_does_not_decide_the_type_of_a_numeric_attribute() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index mixed --update");
    let build_part = |id: usize| match id {
        0 | 1 => json!({"id": id, "price": "from 5"}),
        2 => json!({"id": id, "price": "on request"}),
        _ => json!({"id": id, "price": 10}),
    };
    shop.store_documents("mixed", (0..10).map(build_part).collect()).await?;
    for rows in ["2,#N/A", "2,\"12,5O\"", "3,\"12,5O\"\n0,12", "3,N/A\n2,on request", "0,13.0460"] {
        shop.assert_refused(&format!("id,price\n{rows}\n"), flags, "line 2: ").await?;
    }
    shop.import("a.csv", "id,price\n0,12.50\n", flags).await?;
    shop.import("a.csv", "id,price\n1,12.50\n3,5.50\n", flags).await?;
    let expected = json!([12.5, 12.5, "on request", 5.5, 10, 10, 10, 10, 10, 10]);
    assert_eq!(shop.list_values("mixed", "price").await?, expected);
    Ok(())
}

#[tokio::test]
async fn a_first_page_of_words_does_not_decide_the_type() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index late --update");
    let build_part = |id: usize| match id {
        ..1100 => json!({"id": id, "price": "on request", "name": "Pad"}),
        1100 => json!({"id": id, "price": 10, "name": 911}),
        _ => json!({"id": id, "price": 10, "name": "Pad"}),
    };
    shop.store_documents("late", (0..3000).map(build_part).collect()).await?;
    shop.import("a.csv", "id,price,name\n0,12.5,Pad 5\n", flags).await?;
    let expected = json!({"id": 0, "price": 12.5, "name": "Pad 5"});
    assert_eq!(shop.client.get_json("/indexes/late/documents/0").await?, expected);
    shop.assert_refused("id,price\n1,#N/A\n", flags, "line 2: ").await
}

#[tokio::test]
async fn an_abbreviated_integer_does_not_replace_a_long_code() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index codes --update");
    let part = json!({"id": "A", "ean": "4006381333931", "gtin": 4_006_381_333_931_u64});
    shop.store_documents("codes", json!([part])).await?;
    for content in ["id,ean\nA,4.00638E+12\n", "id;gtin\nA;4,00638E+12\n"] {
        shop.assert_refused(content, flags, "a spreadsheet has dropped").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_cell_replaces_an_empty_array_or_object() -> Result<()> {
    let shop = Shop::start().await?;
    shop.store_documents("lists", json!([{"id": "A", "tags": [], "size": {}}])).await?;
    shop.import("a.csv", "id,tags,size\nA,new,XL\n", "--index lists --update").await?;
    let expected = json!([{"id": "A", "tags": "new", "size": "XL"}]);
    assert_eq!(shop.list_documents("lists").await?, expected);
    Ok(())
}

#[tokio::test]
async fn no_check_relies_on_documents_that_the_key_sees_in_part() -> Result<()> {
    let shop = Shop::start().await?;
    let stored = json!([{"id": "A", "netPrice": 20, "net_price": 15, "cost": 12}]);
    shop.store_documents("a", stored.clone()).await?;
    let key = json!({
        "actions": ["documents.add", "documents.get", "tasks.get", "indexes.get", "stats.get"],
        "indexes": ["a"], "expiresAt": null, "excludeAttributes": ["cost", "net_price"],
    });
    let key = shop.client.send_json(Method::POST, "/keys", &key).await?.into_success()?;
    let flags = format!("--index a --master-key {}", key["key"].as_str().unwrap());
    let (update, visible_row) = (format!("{flags} --update"), "id,netPrice:number\nA,20\n");
    shop.assert_refused(visible_row, &flags, "`excludeAttributes` hide").await?;
    shop.assert_refused("id,cost\nA,4\n", &update, "--map 'cost=cost:number'").await?;
    shop.assert_refused("id,net_price\nA,4\n", &update, "could be `netPrice`").await?;
    let output = shop.import("a.csv", visible_row, &format!("{flags} --replace --dry-run")).await?;
    assert!(output.contains("1 changed"), "{output}");
    assert_eq!(shop.list_documents("a").await?, stored);

    shop.import("a.csv", "id,netprice,cost:number\nA,21,4\n", &update).await?;
    shop.import("a.csv", "id\nB\n", &flags).await?;
    let expected = json!([{"id": "A", "netPrice": 21, "net_price": 15, "cost": 4}, {"id": "B"}]);
    assert_eq!(shop.list_documents("a").await?, expected);
    Ok(())
}

#[tokio::test]
async fn an_update_replaces_no_object_that_the_key_sees_in_part() -> Result<()> {
    let shop = Shop::start().await?;
    let stored = json!([{
        "id": "A", "price": {"net": 5, "cost": 2}, "offers": [{"cost": 1}], "terms": {"cost": 3},
        "fits": [{"make": "VW"}],
    }]);
    shop.store_documents("a", stored.clone()).await?;
    let key = json!({
        "actions": ["documents.add", "documents.get", "tasks.get", "indexes.get", "stats.get"],
        "indexes": ["a"], "expiresAt": null,
        "excludeAttributes": ["price.cost", "offers.cost", "terms.cost"],
    });
    let key = shop.client.send_json(Method::POST, "/keys", &key).await?.into_success()?;
    let flags = format!("--index a --update --master-key {}", key["key"].as_str().unwrap());
    for field in [r#""price": {"net": 6}"#, r#""price": 6"#, r#""offers": []"#, r#""terms": {}"#] {
        let row = format!("{{\"id\": \"A\", {field}}}\n");
        shop.assert_file_refused("a.ndjson", row, &flags, "`excludeAttributes` hide in it").await?;
    }
    assert_eq!(shop.list_documents("a").await?, stored);

    let row = json!({"id": "A", "price.net": 6, "fits": [{"make": "Audi"}]});
    shop.import("a.ndjson", format!("{row}\n"), &flags).await?;
    assert_eq!(shop.list_values("a", "price").await?, json!([{"net": 6, "cost": 2}]));
    assert_eq!(shop.list_values("a", "fits").await?, json!([[{"make": "Audi"}]]));
    Ok(())
}

#[tokio::test]
async fn a_dotted_key_conflicts_with_an_object_that_changes_or_erases_its_value() -> Result<()> {
    let shop = Shop::start().await?;
    let (object, dotted) = (r#""price": {"net": 5}"#, r#""price.net": 7"#);
    let other = r#""price.gross": 7"#;
    for (first, second, expected_price) in [
        (object, dotted, None),
        (dotted, object, None),
        (other, object, None),
        (object, other, Some(json!({"net": 5, "gross": 7}))),
        (r#""price.net": 5"#, object, Some(json!({"net": 5}))),
        (object, r#""price.net": 5"#, Some(json!({"net": 5}))),
    ] {
        shop.store_documents("a", json!([{"id": 1, "price": {"net": 1}}])).await?;
        let rows = format!("{{\"id\": 1, {first}}}\n{{\"id\": 1, {second}}}\n");
        let (name, flags) = ("a.ndjson", "--index a --update");
        let Some(price) = expected_price else {
            shop.assert_file_refused(name, rows, flags, "different values").await?;
            continue;
        };
        shop.import(name, rows, flags).await?;
        assert_eq!(shop.list_values("a", "price").await?, json!([price]));
    }
    Ok(())
}

#[tokio::test]
async fn a_wrong_primary_key_is_refused_before_the_upload() -> Result<()> {
    let shop = Shop::start().await?;
    let flags = format!("--index new --skip-invalid {}/r.csv", shop.directory.path().display());
    let rows = "brand_id,name\n1,pad\n1,disc\n2,filter\n";
    shop.assert_refused(rows, &flags, "`brand_id`, repeats the value `1`").await?;
    let flags = "--index parts --primary-key sku --dry-run";
    shop.assert_refused("sku,name\nA1,pad\n", flags, "already has the primary key `id`").await
}
