//! Repeated searches, with and without the result cache.

use anyhow::Result;
use lockstep_verify::Method;
use serde_json::json;

use crate::support::*;
use crate::tenant_tokens::sign_token;

#[tokio::test]
async fn a_repeated_search_follows_its_tenant_and_the_index() -> Result<()> {
    for (arguments, has_hits) in [(&[][..], true), (&["--result-cache-bytes", "0"], false)] {
        let (_cluster, master) = start_cluster(1, arguments).await?;
        load_parts(&master).await?;
        let key = create_key(&master, &["search"], &["*"]).await?;
        let search = json!({"facets": ["shop"]});
        for price in [11, 12] {
            let mut task_uid = 0;
            for (id, shop) in [(101, "east"), (102, "west")] {
                let parts = json!([{"id": id, "shop": shop, "price": price}]);
                let task = master.send_json(Method::POST, DOCUMENTS_PATH, &parts).await?;
                task_uid = task.into_success()?["taskUid"].as_u64().unwrap();
            }
            master.get_json(&format!("{SEARCH_PATH}?minTaskUid={task_uid}")).await?;
            for shop in ["east", "west"].repeat(5) {
                let claims = json!({"searchRules": {"*": {"filter": format!("shop = {shop}")}}});
                let tenant = replace_credential(&master, Some(&sign_token(&key, "HS256", claims)))?;
                let body =
                    tenant.send_json(Method::POST, SEARCH_PATH, &search).await?.into_success()?;
                assert_eq!(body["facetDistribution"], json!({"shop": {shop: 1}}));
                assert_eq!(collect_field(&body["hits"], "price"), [price]);
                assert_eq!(body["lastAppliedTaskUid"], task_uid);
            }
        }
        let metrics = master.get("/metrics").await?.body.to_string();
        assert!(metrics.contains("lockstep_result_cache_hits_total "), "{metrics}");
        assert_eq!(!metrics.contains("lockstep_result_cache_hits_total 0"), has_hits);
    }
    Ok(())
}
