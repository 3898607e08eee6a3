//! `--skip-invalid` changes the values of neither the imported rows nor the rejected ones.

use anyhow::Result;
use serde_json::json;

use crate::import::Shop;

/// Returns the rejects file.
async fn import_valid_rows(shop: &Shop, content: &[u8], flags: &str) -> Result<Vec<u8>> {
    let path = shop.directory.path().join("rejects.csv");
    shop.import("feed.csv", content, &format!("{flags} --skip-invalid {}", path.display())).await?;
    Ok(std::fs::read(path)?)
}

#[tokio::test]
async fn a_rejected_row_does_not_decide_the_decimal_mark() -> Result<()> {
    let shop = Shop::start().await?;
    let shifted = b"id,name,price:number\nA1,Washer,1.250\nA2,Hose,\"2,5\",3.125\n";
    import_valid_rows(&shop, shifted, "--index shifted").await?;
    assert_eq!(shop.list_values("shifted", "price").await?, json!([1.25]));

    let without_id = "id;price:number\nA1;1.250\n;2,5\nA3;7\n";
    let rejects = import_valid_rows(&shop, without_id.as_bytes(), "--index other").await?;
    assert_eq!(shop.list_values("other", "price").await?, json!([7]));
    assert_eq!(rejects, b"id;price:number\nA1;1.250\n;2,5\n");
    Ok(())
}

#[tokio::test]
async fn a_corrected_row_has_the_values_of_the_original_file() -> Result<()> {
    let shop = Shop::start().await?;
    let flags = "--index new --encoding windows-1252";
    let content =
        b"id,name,price:number\nA1,Kerze,\"8,25\"\n#2,\xd6l,1.049\n#3,\"a,b\",\"1,049\"\n";
    let rejects = String::from_utf8(import_valid_rows(&shop, content, flags).await?)?;
    shop.import("corrected.csv", rejects.replace('#', "A"), flags).await?;
    assert_eq!(shop.list_values("new", "name").await?, json!(["Kerze", "Öl", "a,b"]));
    assert_eq!(shop.list_values("new", "price").await?, json!([8.25, 1049, 1.049]));

    let rejects =
        import_valid_rows(&shop, b"id,name\nA1,Kerze\nA2,\xd6l\n", "--index text").await?;
    assert_eq!(rejects, b"id,name\nA2,\xd6l\n");
    let flags = format!("--index new --skip-invalid {}/other.csv", shop.directory.path().display());
    shop.assert_refused("id,price:number\nA1,\"8,25\"\nA2,x,1.049\n", &flags, "at line 3").await
}

#[tokio::test]
async fn a_corrected_json_rejects_file_is_imported_with_the_same_options() -> Result<()> {
    let shop = Shop::start().await?;
    let rows: [&[u8]; 3] = [
        b"{\"id\":\"A1\",\"name\":\"\xd6l\"}",
        b"{\"id\":\"#2\",\"name\":\"K\xfchler\"}",
        b"{\"id\":\"#3\",\"name\":\"Pad\"}",
    ];
    let array = [b"[", &rows.join(&b',')[..], b"]"].concat();
    for (format, content) in [("ndjson", rows.join(&b'\n')), ("json", array)] {
        let flags = format!("--index {format} --format {format} --encoding windows-1252");
        let rejects = String::from_utf8(import_valid_rows(&shop, &content, &flags).await?)?;
        shop.import("corrected", rejects.replace('#', "A"), &flags).await?;
        assert_eq!(shop.list_values(format, "name").await?, json!(["Öl", "Kühler", "Pad"]));
    }
    Ok(())
}

#[tokio::test]
async fn a_faulty_quote_refuses_the_file_although_invalid_rows_are_skipped() -> Result<()> {
    let shop = Shop::start().await?;
    let rows = String::from_iter((0..30).map(|id| format!("B{id},Bolt,27\n")));
    let flags = format!("--index new --skip-invalid {}/other.csv", shop.directory.path().display());
    for (first, last, expected_message) in [
        ("A0,\"Hose, black\",5", "C1,\"Monitor 27\" black\",5", "not doubled at line 33 "),
        ("A0,\"Kit \"Pro\", black\",5", "C1,Pipe 3/4\",5", "not doubled at line 2 "),
        ("A0,\"Hose, size 10\", 5", "C1,Typ Pro\",5", "line 2 to line 33 are either"),
        ("A0,\"Hose,5", "C1,Pipe 3/4\",5", "line 2 to line 33 are either"),
        ("A0,\"Hose,5", "C1,Pipe,5\"", "line 2 to line 33 are either"),
        ("A0,\"Hose, size 10\",5", "Pro\",5", "line 2 to line 33 are either"),
    ] {
        let content = format!("id,name,price\n{first}\n{rows}{last}\nD1,Nut,1\n");
        shop.assert_refused(&content, &flags, expected_message).await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_undecided_number_gets_no_value_in_the_rejects_file() -> Result<()> {
    let shop = Shop::start().await?;
    let content = b"id,price:number\nA1,5\nA2,1.049\nTotal,\"1.054,00\"\n";
    let rejects = String::from_utf8(import_valid_rows(&shop, content, "--index new").await?)?;
    let (corrected, _) = rejects.split_once("Total").unwrap();
    shop.assert_refused(corrected, "--index new", "1.049 or 1049").await
}

#[tokio::test]
async fn an_unpaired_quote_does_not_skip_the_valid_elements_of_an_array() -> Result<()> {
    let shop = Shop::start().await?;
    let flags =
        format!("--index new --skip-invalid {}/other.json", shop.directory.path().display());
    let content = r#"[{"id":1},{"id":2,"size":"1/2""},{"id":3},{"id":4,"size":"3/4""}]"#;
    shop.assert_file_refused("a.json", content, &flags, "quote that is not escaped").await?;
    shop.import("a.json", r#"[{"id":1,"text":"},{"}]"#, &flags).await.map(drop)
}

#[tokio::test]
async fn a_title_of_two_lines_above_a_header_without_the_key_is_named_as_the_cause() -> Result<()> {
    let content = "# Exported: 2025-11-08\n# Source: Brenner\nsku,name\nA1,Pad\n";
    Shop::start().await?.assert_refused(content, "--index new", "title above the header").await
}

#[tokio::test]
async fn an_undecided_number_of_a_rejects_file_does_not_replace_text() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index mixed --update");
    let documents =
        json!([{"id": "A", "price": 5}, {"id": "B", "price": "from 999"}, {"id": "C", "price": 7}]);
    shop.store_documents("mixed", documents).await?;
    let rejects = import_valid_rows(&shop, b"id,price\nA,6\nB,\"1,049\"\n", flags).await?;
    shop.assert_refused(&String::from_utf8(rejects)?, flags, "two possible values").await
}

#[tokio::test]
async fn a_decimal_point_overrides_an_earlier_comma_in_a_string_column() -> Result<()> {
    let content = b"id,sizes,weight:number\nA,\"10,12\",0.5\nB,8,1.250,x\n";
    let rejects = import_valid_rows(&Shop::start().await?, content, "--index new").await?;
    assert_eq!(rejects, b"id,sizes,weight:number\nB,8,1.250,x\n");
    Ok(())
}
