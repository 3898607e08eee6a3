//! The writes of a round that need cluster version 4: price lists, elements and search rules.

use lockstep_verify::Method;
use serde_json::{Value, json};

use crate::writes::{Write, build_csv, build_json};

pub fn list_feature_writes(round: usize) -> impl Iterator<Item = Write> {
    let lists = [list_catalog_writes, list_price_writes, list_rule_writes, list_feed_writes];
    lists.into_iter().flat_map(move |list| list(round))
}

fn list_catalog_writes(round: usize) -> Vec<Write> {
    let settings = json!({
        "priceListIndex": "prices", "filterableAttributes": ["brand", "price", "fits", "round"],
        "elementAttributes": {"fits": {"ranges": {"year": ["yearFrom", "yearTo"]}}},
    });
    let create_fit = |make: &str, year| json!({"make": make, "yearFrom": year, "yearTo": year + 3});
    let parts = (0..24).map(|number| {
        json!({
            "id": format!("{round}-{number}"), "round": round, "name": "oil filter",
            "brand": (["Bosch", "Mann"][number % 2]), "price": 100 + number,
            "fits": [create_fit("Honda", 2001 + number % 3), create_fit("Ford", 1999 + number % 4)],
        })
    });
    let filter = format!(
        "round = {round} AND ((fits.make = Honda AND fits.yearFrom = 2002) OR \
         (fits.make = Ford AND fits.yearFrom = 2003))"
    );
    let format = json!({"priceListFormat": {"attribute": "price", "groupAttributes": ["brand"]}});
    vec![
        build_json(Method::PATCH, "/indexes/prices/settings", format),
        build_json(Method::PATCH, "/indexes/catalog/settings", settings),
        build_json(Method::POST, "/indexes/catalog/documents", parts.collect()),
        build_json(Method::POST, "/indexes/catalog/documents/delete", json!({"filter": filter})),
    ]
}

fn list_price_writes(round: usize) -> Vec<Write> {
    let path = "/indexes/prices/documents";
    let create_row = |id: &str, list: &str, document_id: &str| {
        let (id, list) = (format!("{round}-{id}"), format!("{list}{round}"));
        json!({"id": id, "list": list, "documentId": document_id, "price": 30})
    };
    let rows = json!([
        create_row("a", "north", "0-0"), create_row("b", "North", "0-0"),
        create_row("c", "south", " 0-2 "), create_row("d", "south", "0-0"),
        {"id": format!("{round}-e"), "list": "wholesale", "brand": "Bosch", "factor": "0.5"},
        {"id": format!("{round}-f"), "list": format!("west{round}"), "Discount Group": "A", "factor": 0.8},
    ]);
    let feed_path =
        format!("{path}?deleteMissing=true&maxDeletedFraction=1&filter=list = north{round}");
    let contract =
        format!("id;list;documentId;price\n{round}-h;east;0-0;1.049\n{round}-i;east;0-2;34,90\n");
    let key = json!({
        "uid": format!("00000000-0000-4000-9000-{round:012}"), "actions": ["search"],
        "indexes": ["catalog"], "priceLists": ["wholesale"], "expiresAt": null,
    });
    vec![
        build_json(Method::POST, path, rows),
        build_json(Method::POST, feed_path, json!([create_row("g", "north", "0-2")])),
        build_csv(Method::POST, path, contract),
        build_json(Method::POST, "/keys", key),
    ]
}

fn list_rule_writes(round: usize) -> Vec<Write> {
    let scale = [("brand = Mann", 1.5), ("brand = ATE", 0.0), ("name = recalled", 0.0)]
        .map(|(filter, weight)| json!({"filter": filter, "weight": weight, "indexUid": "catalog"}));
    let rule = json!({
        "conditions": {"query": {"words": "oil"}},
        "actions": {"pin": [{"id": "0-6", "position": round, "indexUid": "catalog"}], "scale": scale},
    });
    vec![
        build_json(Method::PATCH, format!("/dynamic-search-rules/kept-{round}"), rule.clone()),
        build_json(Method::PATCH, "/dynamic-search-rules/deleted", rule),
        build_json(Method::DELETE, "/dynamic-search-rules/deleted", Value::Null),
    ]
}

fn list_feed_writes(round: usize) -> Vec<Write> {
    let index_path = format!("/indexes/stock-{round}");
    let path = format!("{index_path}/documents");
    let create_row = |id: &str, version: u32| json!({"id": id, "v": version, "price": version});
    let settings = json!({"versionAttribute": "v", "filterableAttributes": ["price"]});
    let old_rows = json!([create_row("A", 10), create_row("B", 10), create_row("C", 10)]);
    let quotes = format!("/indexes/quotes-{round}/documents");
    vec![
        build_json(Method::PATCH, format!("{index_path}/settings"), settings),
        build_json(Method::POST, &path, old_rows.clone()),
        build_json(Method::DELETE, &path, Value::Null),
        build_json(Method::POST, &path, old_rows),
        build_json(Method::PUT, &path, json!([create_row("A", 30)])),
        build_json(
            Method::POST,
            format!("{path}?deleteMissing=true&maxDeletedFraction=1"),
            json!([create_row("A", 20), create_row("B", 40)]),
        ),
        build_json(
            Method::POST,
            format!("{path}/delete?version=50"),
            json!({"filter": "price = 40"}),
        ),
        build_csv(Method::POST, &quotes, "id,name,price:number\n1,\"Clip,9\n2,Hose 12 in\",10\n"),
        build_csv(Method::POST, &quotes, "id,name,price:number\n3,Engine,1.049\n4,Pad,\"34,90\"\n"),
        build_csv(Method::POST, &quotes, "id,a,b\n5,x,y\nid,b,a\n6,y,x\n"),
    ]
}
