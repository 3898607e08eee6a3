//! `lockstep import` with files as suppliers send them, and with a Meilisearch dump.

use std::io::Write;

use anyhow::Result;
use lockstep_verify::{Client, Cluster, ClusterOptions, Method};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

/// A node whose index `parts` has the parts A1 and A2.
pub struct Shop {
    pub cluster: Cluster,
    pub client: Client,
    pub directory: TempDir,
}

fn build_parts(prices: [f64; 2]) -> Value {
    json!([
        {"id": "A1", "name": "Brake pad", "brand": "Ate", "price": prices[0]},
        {"id": "A2", "name": "Oil filter", "brand": "Mann", "price": prices[1]},
    ])
}

impl Shop {
    pub async fn start() -> Result<Self> {
        let (cluster, client) = start_cluster(1, &[]).await?;
        client.run_task(Method::POST, DOCUMENTS_PATH, &build_parts([10.5, 20.5])).await?;
        Ok(Self { cluster, client, directory: tempfile::tempdir()? })
    }

    pub async fn import(
        &self,
        name: &str,
        content: impl AsRef<[u8]>,
        flags: &str,
    ) -> Result<String> {
        let path = self.directory.path().join(name);
        std::fs::write(&path, content)?;
        let arguments = ["import", path.to_str().unwrap(), "--url", &self.client.url];
        self.cluster
            .run_command(&Vec::from_iter(arguments.into_iter().chain(flags.split(' '))))
            .await
    }

    pub async fn assert_refused(
        &self,
        content: &str,
        flags: &str,
        expected_message: &str,
    ) -> Result<()> {
        self.assert_file_refused("feed.csv", content, flags, expected_message).await
    }

    pub async fn assert_file_refused(
        &self,
        name: &str,
        content: impl AsRef<[u8]>,
        flags: &str,
        expected_message: &str,
    ) -> Result<()> {
        let before = self.client.get_json("/tasks").await?;
        let message =
            self.import(name, content, flags).await.expect_err(expected_message).to_string();
        assert!(message.contains(expected_message), "{message}");
        assert_eq!(self.client.get_json("/tasks").await?, before);
        Ok(())
    }

    pub async fn store_documents(&self, index: &str, documents: Value) -> Result<()> {
        let path = format!("/indexes/{index}/documents");
        self.client.run_task(Method::POST, &path, &documents).await.map(drop)
    }

    pub async fn list_values(&self, index: &str, attribute: &str) -> Result<Value> {
        Ok(collect_field(&self.list_documents(index).await?, attribute).into())
    }

    pub async fn list_documents(&self, index: &str) -> Result<Value> {
        Ok(self.client.get_json(&format!("/indexes/{index}/documents")).await?["results"].take())
    }
}

#[tokio::test]
async fn update_changes_only_existing_parts_and_filled_cells() -> Result<()> {
    let shop = Shop::start().await?;
    let prices = "ID;Price\nA1;\"1.234,25\"\nA2;\nZZ9;5\n";
    let preview = shop.import("prices.csv", prices, "--index parts --update --dry-run").await?;
    for line in ["0 added", "1 changed    A1", "1 unchanged  A2", "1 unknown    ZZ9"] {
        assert!(preview.contains(line), "{preview}");
    }
    assert_eq!(shop.list_documents("parts").await?, build_parts([10.5, 20.5]));

    let output = shop.import("prices.csv", prices, "--index parts --update").await?;
    assert!(output.contains("Imported 2 documents") && output.ends_with("  ZZ9\n"), "{output}");
    assert_eq!(shop.list_documents("parts").await?, build_parts([1234.25, 20.5]));
    shop.import("prices.csv", prices, "--index parts --update --create-missing").await?;
    assert_eq!(shop.list_documents("parts").await?[2], json!({"id": "ZZ9", "price": 5}));
    Ok(())
}

#[tokio::test]
async fn files_that_would_lose_data_are_refused() -> Result<()> {
    let shop = Shop::start().await?;
    let prices = "id,price:number\nA1,11\n";
    shop.assert_refused(prices, "--index prats --update", "`prats` does not exist").await?;
    shop.assert_refused(prices, "--index parts", r#"erase ["brand", "name"]"#).await?;
    shop.assert_refused(prices, "--index parts --update --map cost=net", "no column `cost`")
        .await?;
    let variants = "id,price,image\nmat,39.00,a.jpg\ncap,2.00,c.jpg\nmat,,b.jpg\n";
    shop.assert_refused(variants, "--index new", "line 2 and line 4 give the `id` `mat`").await?;
    let rejects = shop.directory.path().join("rejects.csv");
    let flags =
        format!("--index parts --update --delete-missing --skip-invalid {}", rejects.display());
    shop.assert_refused("id,price\nA1,11\nA2,call us\n", &flags, "--delete-missing would").await?;

    shop.import("prices.csv", prices, "--index parts --replace").await?;
    assert_eq!(shop.list_documents("parts").await?[0], json!({"id": "A1", "price": 11}));
    Ok(())
}

#[tokio::test]
async fn invalid_rows_go_to_the_rejects_file() -> Result<()> {
    let shop = Shop::start().await?;
    let feed = "id,price:number\nB1,1.5\n,2\nB3,soon\nB1,1.5\n";
    shop.assert_refused(feed, "--index new", "line 3: ").await?;
    let rejects = shop.directory.path().join("rejects.csv");
    shop.import("feed.csv", feed, &format!("--index new --skip-invalid {}", rejects.display()))
        .await?;
    assert_eq!(shop.list_documents("new").await?, json!([{"id": "B1", "price": 1.5}]));
    assert_eq!(std::fs::read_to_string(rejects)?, "id,price:number\n,2\nB3,soon\n");
    Ok(())
}

#[tokio::test]
async fn every_container_gives_the_same_documents() -> Result<()> {
    let shop = Shop::start().await?;
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all("id,Teil,price:number\nA1,Öl,0.3\n".as_bytes())?;
    let mut workbook = rust_xlsxwriter::Workbook::new();
    workbook.add_worksheet().write(0, 0, "Terms")?;
    let sheet = workbook.add_worksheet().set_name("Parts")?;
    sheet.write_row(2, 1, ["id", "Teil", "price"])?.write_row(4, 1, ["A1", "Öl"])?.write(
        4,
        3,
        0.1 + 0.2,
    )?;
    let workbook = workbook.save_to_buffer()?;
    let files: [(_, &[u8], _); 4] = [
        ("a.csv.gz", &encoder.finish()?, ""),
        ("b.tsv", b"id\tTeil\tprice:number\nA1\t\xd6l\t0,3\n", " --encoding windows-1252"),
        ("c.json", r#"[{"id": "A1", "Teil": "Öl", "price": 0.3}]"#.as_bytes(), ""),
        ("d.xlsx", &workbook, " --sheet Parts"),
    ];
    for (name, content, flags) in files {
        shop.import(name, content, &format!("--index {} --map Teil=name{flags}", &name[..1]))
            .await?;
        let expected = json!([{"id": "A1", "name": "Öl", "price": 0.3}]);
        assert_eq!(shop.list_documents(&name[..1]).await?, expected, "{name}");
    }
    let error = shop.import("d.xlsx", &workbook, "--index e").await.unwrap_err();
    assert!(error.to_string().contains("pass --sheet"), "{error}");
    Ok(())
}

#[tokio::test]
async fn a_digit_mask_keeps_the_leading_zeros_of_a_part_number() -> Result<()> {
    let (shop, mut workbook) = (Shop::start().await?, rust_xlsxwriter::Workbook::new());
    let sheet = workbook.add_worksheet().write_row(0, 0, ["id", "oem", "long", "price"])?;
    for (column, format) in (0..).zip(["00000", "000\\-000", "00", "0.00"]) {
        let format = rust_xlsxwriter::Format::new().set_num_format(format);
        sheet.write_with_format(1, column, 123, &format)?;
    }
    shop.import("a.xlsx", &workbook.save_to_buffer()?, "--index a").await?;
    let expected = json!([{"id": "00123", "oem": "000-123", "long": "123", "price": 123}]);
    assert_eq!(shop.list_documents("a").await?, expected);
    Ok(())
}

/// Meilisearch 1.5.1 wrote the dump, and gave the key `shop` this value.
#[tokio::test]
async fn a_meilisearch_dump_keeps_its_documents_settings_and_key_values() -> Result<()> {
    const SHOP_KEY: &str = "f92d52edd5abf47055b917cbb8ba259049ed45d38d1635bad4396a5f90f84fe8";
    let master_key = Some("meili-master-key-0123456789".to_owned());
    let cluster = Cluster::start(ClusterOptions { master_key, ..create_options(1, &[]) }).await?;
    let client = cluster.get_client(0);
    let dump = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/meilisearch-1.5.1.dump");
    let arguments = ["import", "--meilisearch-dump", dump, "--url", &client.url];
    let output = cluster.run_command(&arguments).await?;
    assert!(output.contains("4 keys") && output.contains("history of 4 tasks"), "{output}");

    let shop = replace_credential(&client, Some(SHOP_KEY))?;
    let body = shop.get_json(&format!("{SEARCH_PATH}?q=lining&filter=brand=Febi")).await?;
    assert_eq!(collect_field(&body["hits"], "sku"), ["A1"]);
    assert_eq!(shop.get("/indexes/empty/search").await?.status, 403);
    assert_eq!(client.get_json("/indexes").await?["total"], 2);
    assert!(cluster.run_command(&arguments).await.unwrap_err().to_string().contains("exists"));
    Ok(())
}
