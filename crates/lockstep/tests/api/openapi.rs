//! The OpenAPI document, compared with real requests and responses.

use anyhow::{Context, Result, anyhow, ensure};
use lockstep_verify::{Client, Response};
use serde_json::{Value, json};

use crate::support::*;
use crate::webhook_receiver::{ALLOW_LOOPBACK, Receiver};

const DOCUMENT_URL: &str = "file:///openapi.json";

/// Makes every object schema refuse the fields that it does not declare.
fn close_object_schemas(value: &mut Value) {
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(close_object_schemas),
        Value::Object(fields) => {
            if fields.contains_key("properties") {
                fields.entry("additionalProperties").or_insert(false.into());
            }
            fields.values_mut().for_each(close_object_schemas);
        }
        _ => {}
    }
}

struct ValidatingClient {
    client: Client,
    document: Value,
    compiler: boon::Compiler,
    schemas: boon::Schemas,
    /// JSON pointers of the operations that were called successfully.
    called_operations: Vec<String>,
}

impl ValidatingClient {
    async fn connect(client: Client) -> Result<Self> {
        let mut document = client.get_json("/openapi.json").await?;
        close_object_schemas(&mut document);
        let mut compiler = boon::Compiler::new();
        compiler.enable_format_assertions();
        compiler
            .add_resource(DOCUMENT_URL, document.clone())
            .map_err(|error| anyhow!("{error}"))?;
        let (schemas, called_operations) = Default::default();
        Ok(Self { client, document, compiler, schemas, called_operations })
    }

    /// Validates `value` against the JSON content of the request body or response at `pointer`.
    fn validate_content(&mut self, pointer: &str, value: &Value) -> Result<()> {
        let fragment = pointer.replace('{', "%7B").replace('}', "%7D");
        let url = format!("{DOCUMENT_URL}#{fragment}/content/application~1json/schema");
        let schema = self.compiler.compile(&url, &mut self.schemas);
        let schema = schema.map_err(|error| anyhow!("{error:#}"))?;
        self.schemas.validate(value, schema).map_err(|error| anyhow!("{value}: {error:#}"))
    }

    /// Sends `METHOD /template` to the index `parts`, with `id` as the other path parameter, and
    /// validates both bodies. A `null` body is not sent.
    async fn send_request(&mut self, route: &str, id: &str, body: Value) -> Result<Response> {
        let (method, target) = route.split_once(' ').context("the route has no method")?;
        let template = target.split('?').next().unwrap_or(target);
        let operation = format!("/paths/{}/{}", template.replace('/', "~1"), method.to_lowercase());
        let mut path = target.replace("{indexUid}", "parts");
        if let Some((start, end)) = path.find('{').zip(path.find('}')) {
            path.replace_range(start..=end, id);
        }
        let mut request = self.client.build_request(method.parse()?, &path);
        if !body.is_null() {
            self.validate_content(&format!("{operation}/requestBody"), &body)?;
            request = request.json(&body);
        }
        let response = Response::receive(request).await?;
        let key =
            if response.status < 300 { response.status.to_string() } else { "default".into() };
        self.validate_content(&format!("{operation}/responses/{key}"), &response.body)?;
        self.called_operations.extend((response.status < 300).then_some(operation));
        Ok(response)
    }

    async fn call_route(&mut self, route: &str, id: &str, body: Value) -> Result<Value> {
        let body = self.send_request(route, id, body).await?.into_success();
        let body = body.with_context(|| route.to_owned())?;
        if let Some(task_uid) = body["taskUid"].as_u64() {
            self.client.wait_for_task(task_uid).await?;
        }
        Ok(body)
    }

    /// Like [`Self::call_route`], and fails unless `body` has every field of the request schema.
    async fn post_all_fields(&mut self, template: &str, body: Value) -> Result<Value> {
        let content = &self.document["paths"][template]["post"]["requestBody"]["content"][JSON];
        for name in content["schema"]["properties"].as_object().context("no properties")?.keys() {
            ensure!(body.get(name).is_some(), "the test sends no `{name}` to {template}");
        }
        self.call_route(&format!("POST {template}"), "", body).await
    }
}

fn merge_objects(objects: &[&Value]) -> Value {
    objects.iter().filter_map(|object| object.as_object().cloned()).flatten().collect()
}

async fn call_search_routes(client: &mut ValidatingClient) -> Result<()> {
    let min_task = json!({"minTaskUid": 0, "minTaskTimeoutMs": 5000});
    let page = json!({"offset": 0, "limit": 5, "page": 1, "hitsPerPage": 5});
    let query = json!({
        "q": "brake", "attributesToRetrieve": ["*"], "attributesToCrop": ["name"], "cropLength": 1,
        "cropMarker": "~", "attributesToHighlight": ["name"], "highlightPreTag": "[",
        "highlightPostTag": "]", "showMatchesPosition": true, "sort": ["price:asc"],
        "filter": ["price > 1", ["shop = north", "shop = south"]], "distinct": "shop",
        "matchingStrategy": "all", "locales": ["eng"], "attributesToSearchOn": ["name"], "rankingScoreThreshold": 0.1,
        "showRankingScore": true, "showRankingScoreDetails": true, "priceLists": [],
        "matchedElements": ["fits"], "interpretQuery": true,
    });
    let search = merge_objects(&[
        &query,
        &page,
        &min_task,
        &json!({"facets": ["price"], "sortFacetValuesBy": "count"}),
        &json!({"facetRanges": {"price": [0, 10]}, "hitsPerGroup": 2}),
    ]);
    let result = client.post_all_fields("/indexes/{indexUid}/search", search.clone()).await?;
    assert_eq!(result["totalHits"], 2);
    client.call_route("GET /indexes/{indexUid}/search?q=oil", "", Value::Null).await?;

    let facet = json!({"facetName": "shop", "facetQuery": "n", "exhaustiveFacetCount": true, "indexUid": "parts"});
    let body = merge_objects(&[&search, &facet]);
    let result = client.post_all_fields("/indexes/{indexUid}/facet-search", body).await?;
    assert_eq!(result["facetHits"][0]["count"], 1);

    let index = json!({"indexUid": "parts"});
    let body = json!({"queries": [merge_objects(&[&search, &index])]});
    client.call_route("POST /multi-search", "", body).await?;
    let query = merge_objects(&[&query, &index, &json!({"federationOptions": {"weight": 2}})]);
    for options in [json!({"mergeFacets": {"maxValuesPerFacet": 5}}), page] {
        let federation =
            merge_objects(&[&options, &json!({"facetsByIndex": {"parts": ["price"]}})]);
        let body = json!({"queries": [query], "federation": federation});
        client.post_all_fields("/multi-search", merge_objects(&[&body, &min_task])).await?;
    }

    let fetch = json!({
        "offset": 0, "limit": 5, "fields": ["id"], "ids": [1, "2"], "filter": "price > 1",
        "sort": ["price:desc"], "after": null,
    });
    let body = merge_objects(&[&fetch, &min_task]);
    client.post_all_fields("/indexes/{indexUid}/documents/fetch", body).await.map(drop)
}

/// Reads each setting, and writes the same value back.
async fn call_settings_routes(client: &mut ValidatingClient) -> Result<()> {
    let paths = client.document["paths"].as_object().cloned().context("no paths")?;
    for (template, operations) in paths.iter().filter(|(path, _)| path.contains("Uid}/settings")) {
        let value = client.call_route(&format!("GET {template}"), "", Value::Null).await?;
        let method = if operations.get("put").is_some() { "PUT" } else { "PATCH" };
        if !value.is_null() {
            client.call_route(&format!("{method} {template}"), "", value).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn schemas_match_requests_and_responses() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[ALLOW_LOOPBACK]).await?;
    load_parts(&client).await?;
    let mut client = ValidatingClient::connect(client).await?;
    let settings = json!({
        "filterableAttributes": ["shop", "price", {"attributePatterns": ["spec.*"]}],
        "sortableAttributes": ["price"], "partNumberAttributes": ["name"], "stopWords": null,
    });
    client.call_route("PATCH /indexes/{indexUid}/settings", "", settings).await?;
    call_search_routes(&mut client).await?;
    call_settings_routes(&mut client).await?;

    let key_uid = "6062abda-a5aa-4414-ac91-ecd7944c0f8d";
    let key = json!({
        "uid": key_uid, "name": "shop", "description": null, "actions": ["search"],
        "indexes": ["*"], "excludeAttributes": ["cost"], "priceLists": [42], "maxSearchesPerSecond": 9, "expiresAt": "2999-01-01",
    });
    client.post_all_fields("/keys", key).await?;
    for (route, body) in [
        ("PATCH /keys/{uidOrKey}", json!({"name": null, "description": "front end"})),
        ("GET /keys/{uidOrKey}", Value::Null),
        ("PUT /indexes/{indexUid}/documents?customMetadata=prices", json!({"id": 1, "price": 2})),
        ("POST /indexes/{indexUid}/documents", json!([{"name": "fails without an id"}])),
        ("POST /indexes/{indexUid}/documents/delete-batch", json!([2, "7"])),
        ("POST /indexes/{indexUid}/documents/delete", json!({"filter": "price = 8"})),
        ("POST /indexes", json!({"uid": "old", "primaryKey": "id"})),
        ("PATCH /indexes/{indexUid}", json!({"primaryKey": "id"})),
        ("POST /swap-indexes", json!([{"indexes": ["old", "new"], "rename": true}])),
        ("POST /tasks/cancel?uids=0", Value::Null),
        ("POST /cluster/verify", Value::Null),
        ("POST /cluster/transfer-leader", json!({"target": "n0"})),
    ] {
        client.call_route(route, key_uid, body).await?;
    }
    let webhook =
        json!({"url": Receiver::start("127.0.0.1").await?.url, "headers": {"x-shop": "7"}});
    let uuid = client.post_all_fields("/webhooks", webhook).await?["uuid"].take();
    let uuid = uuid.as_str().context("no `uuid`")?;
    client.call_route("PATCH /webhooks/{uuid}", uuid, json!({"headers": {"x-shop": null}})).await?;
    client.call_route("GET /webhooks/{uuid}", uuid, Value::Null).await?;
    let rule = json!({"actions": {"pin": [{"id": "1", "position": 0}]}});
    client.call_route("PATCH /dynamic-search-rules/{uid}", "1", rule).await?;
    client.call_route("POST /dynamic-search-rules", "", json!({})).await?;
    client.call_route("GET /tasks?showApiKeyUid=true", "", Value::Null).await?;
    let response = client.send_request("GET /tasks/{taskUid}", "999", Value::Null).await?;
    assert_error(&response, 404, "task_not_found");

    // Every other read that declares a response schema.
    for (template, operations) in client.document["paths"].as_object().cloned().unwrap() {
        let operation = format!("/paths/{}/get", template.replace('/', "~1"));
        if operations["get"]["responses"]["200"]["content"].is_object()
            && !client.called_operations.contains(&operation)
        {
            client.call_route(&format!("GET {template}"), "1", Value::Null).await?;
        }
    }
    let task_response = "/paths/~1tasks~1{taskUid}/get/responses/200";
    let mut task = client.call_route("GET /tasks/{taskUid}", "0", Value::Null).await?;
    task["undeclared"] = true.into();
    assert!(client.validate_content(task_response, &task).is_err());
    cluster.verify_convergence().await
}
