//! The writes of a round. Many have a result that depends on the rules of the release.

use lockstep_verify::Method;
use serde_json::{Value, json};

pub struct Write {
    pub method: Method,
    pub path: String,
    pub content_type: &'static str,
    pub body: String,
}

pub fn build_json(method: Method, path: impl Into<String>, body: Value) -> Write {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    Write { method, path: path.into(), content_type: "application/json", body }
}

pub fn build_csv(method: Method, path: impl Into<String>, body: impl Into<String>) -> Write {
    Write { method, path: path.into(), content_type: "text/csv", body: body.into() }
}

pub fn list_writes(round: usize) -> impl Iterator<Item = Write> {
    let lists = [
        list_key_writes,
        list_index_writes,
        list_part_writes,
        list_csv_writes,
        list_versioned_writes,
        |round| list_filter_writes(round, false),
        |round| list_filter_writes(round, true),
    ];
    lists.into_iter().flat_map(move |list| list(round))
}

fn list_key_writes(round: usize) -> Vec<Write> {
    let format_uid = |number: usize| format!("00000000-0000-4000-8000-{round:06}{number:06}");
    let create_key = |number| {
        let key = json!({
            "uid": format_uid(number), "actions": ["search"], "indexes": ["parts"],
            "excludeAttributes": ["cost"], "expiresAt": "2999-01-01T00:00:00Z",
        });
        build_json(Method::POST, "/keys", key)
    };
    vec![
        create_key(0),
        create_key(1),
        build_json(Method::PATCH, format!("/keys/{}", format_uid(0)), json!({"name": "shop"})),
        build_json(Method::DELETE, format!("/keys/{}", format_uid(1)), Value::Null),
    ]
}

fn list_index_writes(round: usize) -> Vec<Write> {
    let [kept, deleted] = ["kept", "deleted"].map(|name| format!("{name}-{round}"));
    vec![
        build_json(Method::POST, "/indexes", json!({"uid": kept, "primaryKey": "sku"})),
        build_json(
            Method::POST,
            format!("/indexes/{deleted}/documents"),
            json!([{"id": 1, "name": "brake pad 13.0460-7184.2", "offers": [{"price": 12}]}]),
        ),
        build_json(Method::POST, "/swap-indexes", json!([{"indexes": [kept, deleted]}])),
        build_json(Method::DELETE, format!("/indexes/{deleted}"), Value::Null),
        build_json(Method::POST, "/indexes", json!({"uid": kept})),
    ]
}

/// Text that the analyzers of the releases read differently, with patches and dotted keys.
fn list_part_writes(round: usize) -> Vec<Write> {
    const NAMES: [&str; 8] = [
        "Ceramic brake pad, 2-1/2 inch",
        "Oil filter 1/2 inch",
        "Bolt M8&times;40 <section>zinc</section>",
        "A/C compressor with pac/clutch",
        "Transistor TO 220",
        "Kühler Schlauch",
        "Brake rotor 1&frac12; inch",
        "Wiper blade 5 µm",
    ];
    const NUMBERS: [&str; 7] = [
        "13.0460-7184.2",
        "15400-PLM-A02",
        "15400-PLM-A20",
        "F 026 400 374",
        "45022-S5A-J00",
        "04465-0K090",
        "OC 205/1",
    ];
    // The first round exceeds 1 MiB, so its documents are compressed with a dictionary.
    let (first_id, count) = (round * 1000, if round == 0 { 900 } else { 60 });
    let ids = first_id..first_id + count;
    let parts = ids.clone().map(|id| {
        json!({
            "id": id, "name": NAMES[id % 8], "mpn": NUMBERS[id % 7], "sku": format!("LS-{id:05}"),
            "brand": (["Bosch", "Mann", "ATE"][id % 3]), "price": id % 97, "cost": id % 13,
            "size": {"width": id % 40, "height": 3}, "title_en": {"2015": "civic sedan"},
            "fits": [{"make": "Honda", "year": 2008 + id % 9}, {"make": "Ford", "year": 2015}],
            "manual": "Tighten to the torque that the maker specifies. ".repeat(22),
        })
    });
    let prices = ids.step_by(19).map(|id| json!({"id": id, "price": id % 89 + 100}));
    let path = "/indexes/parts/documents";
    let mut writes = vec![
        build_json(Method::POST, path, parts.collect()),
        build_json(
            Method::PATCH,
            "/indexes/parts/settings",
            json!({
                "partNumberAttributes": ["sku"], "sortableAttributes": ["price"],
                "filterableAttributes": ["brand", "price", "fits", "size"],
                "synonyms": {"disc": ["rotor"], format!("alias{round}"): ["oil filter"]},
                "dictionary": ["A/C"], "stopWords": ["with"],
            }),
        ),
        build_json(Method::PUT, path, prices.collect()),
        build_json(Method::POST, format!("{path}/delete-batch"), json!([round + 40, first_id + 9])),
    ];
    let updates = [
        json!([{"id": 10 + round, "name": "Brake hose 760-095", "price": 7.25}]),
        json!([{"id": 20 + round, "size.width": 99, "offer.net": 4}]),
        json!([{"id": 20 + round, "fits.count": 2}]),
        json!([{"id": 20 + round, "offer": {"gross": 5}}]),
        json!([{"id": 30 + round, "size.Width": 1}]),
        json!([{"id": first_id + 990, "size": {"width": 1}, "size.width": 2}]),
        json!([{"id": first_id + 991, "Price": 3}]),
        json!([{"id": 30 + round, "Brand": "ATE"}]),
    ];
    writes.extend(updates.map(|rows| build_json(Method::PUT, path, rows)));
    writes
}

/// Each file has its own ids, which replace `@`.
fn list_csv_writes(round: usize) -> Vec<Write> {
    const FILES: [&str; 14] = [
        "id,name,price:number\n@1,\"Bolt, 3/8\"\"\",1.50\n@2,pad,\"$1,234.50\"\n",
        "\u{feff}id;name;price:number\r\n@1;disc;12,50\r\n\r\n",
        "id,name\n@1,=\"00123\"\n",
        "id,name\n@1,\"first line\nsecond line\"\n",
        "id,name\n@1,\"Fits\n2019, 2020\nGolf, Polo\nAudi, Seat\"\n",
        "id,name\n@1,\"Pad\nHeight: 52,9\"\n",
        "id,name\n@1,\"\n@2,\"\n",
        "id,name\n@1,\"1\"\n@2,C\"\n",
        "id,price:number\n@1,2\n@2,3\nTotal Q1 @,5\n",
        "id,price:number\n@1,2\n@2,3\nTOTAL 2 BOXES,5\n",
        "id;price:number\n@1;1.049\n",
        "id;price:number\n@1;$ 1.049\n@2;2,50\n",
        "id;weight :number\n@1;2\n",
        "id,price:number\n@1,$-\n",
    ];
    let path = "/indexes/feeds/documents";
    // Each round reindexes the text and the columns.
    let attributes = &["supplier", "name", "price"][..2 + round % 2];
    let settings = json!({"filterableAttributes": attributes, "searchableAttributes": attributes});
    let mut writes = vec![build_json(Method::PATCH, "/indexes/feeds/settings", settings)];
    writes.extend(FILES.iter().enumerate().map(|(index, file)| {
        build_csv(Method::POST, path, file.replace('@', &format!("R{round}-F{index}-")))
    }));
    let rows = (0..6).map(|id| format!("\nN{round}-{id},north,{id}9"));
    let feed = format!("id,supplier,price:number{}", String::from_iter(rows));
    let cut_feed = &feed[..feed.rfind('\n').unwrap_or(0) - 1];
    let feed_path = format!("{path}?deleteMissing=true&maxDeletedFraction=1&filter=supplier=north");
    writes.push(build_csv(Method::POST, path, format!("{feed}\n")));
    writes.push(build_csv(Method::PUT, feed_path, cut_feed));
    writes
}

/// Each round writes new ids, and sends late and repeated writes to those of the previous round.
fn list_versioned_writes(round: usize) -> Vec<Write> {
    let path = "/indexes/versioned/documents";
    let settings = json!({"versionAttribute": "v", "filterableAttributes": ["supplier", "price"]});
    let (base, supplier) = (round * 100, format!("s{round}"));
    let create_part = |id: usize| json!({"id": id, "v": 10, "supplier": supplier, "stock": 1, "price": {"net": 1, "gross": 2}});
    let feed_path = format!("{path}?deleteMissing=true&version=15&filter=supplier={supplier}");
    let mut writes = vec![
        build_json(Method::PATCH, "/indexes/versioned/settings", settings),
        build_json(Method::POST, path, (base..base + 20).map(create_part).collect()),
        build_json(
            Method::PUT,
            path,
            json!([
                {"id": base, "v": 30, "stock": 5},
                {"id": base + 1, "v": 30, "price.net": 7},
                {"id": base + 2, "v": 30, "price": null},
                {"id": base + 3, "v": 30, "price": [1, 2]},
                {"id": base + 4, "v": 30, "price": {"sale": 3}},
                {"id": base + 5, "v": 30, "supplier": "moved"},
                {"id": base + 6, "stock": 0},
                {"id": base + 8, "v": 12, "price.net": 8},
            ]),
        ),
        build_json(Method::POST, format!("{path}/delete-batch?version=20"), json!([base + 7])),
        build_json(Method::PUT, feed_path, (base..base + 18).map(|id| json!({"id": id})).collect()),
    ];
    for base in [base].into_iter().chain(base.checked_sub(100)) {
        let version = 16 + round;
        let late_rows = [
            json!({"id": base, "v": version, "stock": 2, "note": "late"}),
            json!({"id": base + 1, "v": version, "price.gross": 9}),
            json!({"id": base + 2, "v": version, "price.net": 9}),
            json!({"id": base + 3, "v": version, "price.net": 9}),
            json!({"id": base + 4, "v": version, "price.net": 9}),
            json!({"id": base + 7, "v": version, "stock": 9}),
            json!({"id": base + 19, "v": 12, "supplier": supplier}),
        ];
        writes.extend(late_rows.map(|row| build_json(Method::PUT, path, json!([row]))));
    }
    for (version, price) in [(25, 7), (35, 8)] {
        let body = json!({"filter": format!("supplier = {supplier} AND price.net = {price}")});
        writes.push(build_json(Method::POST, format!("{path}/delete?version={version}"), body));
    }

    let path = "/indexes/timed/documents";
    let settings = json!({"versionAttribute": "at"});
    let rows = json!([
        {"id": base, "at": "2020-01-01T00:00:00Z", "price": 1},
        {"id": base + 1, "at": "2020-01-01T02:00:00+01:00", "price": 1},
    ]);
    writes.extend([
        build_json(Method::PATCH, "/indexes/timed/settings", settings),
        build_json(Method::POST, path, rows.clone()),
        build_json(Method::PUT, path, json!([{"id": base, "price": 2}])),
        build_json(Method::DELETE, format!("{path}/{}", base + 1), Value::Null),
        build_json(Method::POST, path, rows),
    ]);
    writes
}

/// Pairs of values and of the deletion filters that select among them.
fn list_filter_cases() -> [(Value, &'static [&'static str]); 3] {
    let dates = json!([
        "9999-12-31T23:59:59.000Z",
        "9999-12-31T23:00:00+01:00",
        ["2026-12-31T23:00:00Z", "2027-01-01T00:00:00+01:00"],
        ["2027-01-01T00:00:00+01:00", "2026-12-31T23:00:00Z"],
        "2027-06-01",
    ]);
    let date_filters = &[
        "value < '9999-12-31T23:59:59Z'",
        "value = '9999-12-31T22:00:00Z'",
        "value >= '2027-01-01'",
        "NOT value < '2027-01-01'",
        "value STARTS WITH '2026-12'",
    ];
    let elements = json!([
        [{"shop": 1}, {"ended": true}],
        [{"ended": true}],
        {"a.n": 2, "a": [{"x": 1}, {"y": 1}]},
        {"a.n": 2, "a": null},
        {"a": [{"x": 1, "y": 1}]},
    ]);
    let element_filters = &[
        "other.{ended != true}",
        "NOT other.{ended != true}",
        "value.a.{x = 1 AND y = 1}",
        "value.a.{x != 1}",
    ];
    let scalars = json!([12000, 1234567, "ΛΑΣΤΙΧΟ", "Kühler", "7.00"]);
    let scalar_filters =
        &["value IN ['12E3', '1 234 567', 7]", "value STARTS WITH 'ΛΑΣ' OR value CONTAINS 'Ku'"];
    [(dates, date_filters), (elements, element_filters), (scalars, scalar_filters)]
}

/// Each filter of a round meets its values in a document of the previous round, in a new one and in
/// a patched one. With `is_versioned`, it also meets them in a late write.
fn list_filter_writes(round: usize, is_versioned: bool) -> Vec<Write> {
    let index_path = if is_versioned { "/indexes/versioned-filters" } else { "/indexes/filters" };
    let path = format!("{index_path}/documents");
    let cases = list_filter_cases();
    let filters = cases.iter().flat_map(|(values, filters)| {
        filters.iter().map(move |filter| (values.as_array().into_iter().flatten(), filter))
    });
    let list_rows = |round: usize, kind: &str, has_values: bool| {
        let rows = filters.clone().enumerate().flat_map(|(case, (values, _))| {
            values.enumerate().map(move |(index, value)| {
                let (group, value) = (format!("{round}-{case}"), has_values.then_some(value));
                let id = format!("{group}-{kind}-{index}");
                json!({"id": id, "v": 10, "name": "pad", "group": group, "value": value, "other": value})
            })
        });
        Value::from_iter(rows)
    };
    let settings = json!({
        "searchableAttributes": ["name"], "sortableAttributes": ["value"],
        "filterableAttributes": ["group", "value", "other.ended"],
        "versionAttribute": is_versioned.then_some("v"),
    });
    let mut writes = vec![
        build_json(Method::PATCH, format!("{index_path}/settings"), settings),
        build_json(Method::POST, &path, list_rows(round + 1, "early", true)),
        build_json(Method::POST, &path, list_rows(round, "new", true)),
        build_json(Method::POST, &path, list_rows(round, "patched", false)),
        build_json(Method::PUT, &path, list_rows(round, "patched", true)),
    ];
    let version = if is_versioned { "version=20&" } else { "" };
    for (case, (_, filter)) in filters.clone().enumerate() {
        let filter = format!("group = {round}-{case} AND ({filter})");
        // Each round uses a filter for a deletion in one index, and for a full feed in the other.
        writes.push(match (case + round + usize::from(is_versioned)) % 2 {
            0 => build_json(
                Method::POST,
                format!("{path}/delete?{version}"),
                json!({"filter": filter}),
            ),
            _ => build_json(
                Method::POST,
                format!("{path}?{version}deleteMissing=true&maxDeletedFraction=1&filter={filter}"),
                json!([{"id": "feed", "name": "disc"}]),
            ),
        });
    }
    if is_versioned {
        writes.push(build_json(Method::POST, &path, list_rows(round, "late", true)));
    }
    writes
}
