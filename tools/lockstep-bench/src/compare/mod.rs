//! Compares the answers of two servers with the Meilisearch API on one catalog.

mod corpus;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use serde_json::{Value, json};

use self::corpus::{Corpus, PRIMARY_KEY};
use crate::target::{Target, TargetOptions, fetch_json};
use crate::workload::{Catalog, Random};

const CONCURRENT_SEARCH_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct CompareOptions {
    /// `--urls` names the server under test, then the reference server.
    #[command(flatten)]
    target: TargetOptions,
    #[command(flatten)]
    catalog: Catalog,
    /// CSV or NDJSON files to use instead of the generated catalog.
    files: Vec<PathBuf>,
    /// The index to write on both servers. Use one name for each catalog.
    #[arg(long, default_value = "compare")]
    index_uid: String,
    /// Uses the index that an earlier run loaded.
    #[arg(long)]
    skip_load: bool,
    #[arg(long, default_value_t = 5000)]
    searches: u64,
    /// Writes each difference to this NDJSON file.
    #[arg(long)]
    differences: Option<PathBuf>,
}

/// Whether each aspect of one response agreed.
type Agreement = Vec<(&'static str, bool)>;

struct Comparison {
    /// The server under test and the reference server.
    servers: [Target; 2],
    index_path: String,
}

impl Comparison {
    async fn send_json(
        &self,
        server: usize,
        method: Method,
        route: &str,
        body: &impl serde::Serialize,
    ) -> Result<Value> {
        let request =
            self.servers[server].build_request(0, method, &format!("{}/{route}", self.index_path));
        fetch_json(request.body(serde_json::to_vec(body)?)).await
    }

    async fn load_corpus(&self, server: usize, corpus: &Corpus) -> Result<()> {
        let mut tasks = vec![
            self.send_json(server, Method::PATCH, "settings", &corpus.build_settings()).await?,
        ];
        for chunk in corpus.documents.chunks(100_000) {
            tasks.push(
                self.send_json(
                    server,
                    Method::POST,
                    &format!("documents?primaryKey={PRIMARY_KEY}"),
                    &chunk,
                )
                .await?,
            );
        }
        for task in tasks {
            self.servers[server]
                .wait_for_success(serde_json::from_value(task["taskUid"].clone())?)
                .await?;
        }
        Ok(())
    }

    async fn compare_search(&self, mut request: Value) -> Result<(Agreement, Value)> {
        request["showRankingScoreDetails"] = true.into();
        let actual = self.send_json(0, Method::POST, "search", &request).await?;
        let expected = self.send_json(1, Method::POST, "search", &request).await?;
        let mut agreement = vec![
            ("top 20 up to ties", self.is_same_ranking(&request, &actual, &expected).await?),
            ("top 20 identical", get_ids(&actual) == get_ids(&expected)),
            ("total", actual["estimatedTotalHits"] == expected["estimatedTotalHits"]),
        ];
        if request.get("facets").is_some() {
            agreement.push((
                "facet counts",
                get_facet_numbers(&actual["facetDistribution"])
                    == get_facet_numbers(&expected["facetDistribution"]),
            ));
            agreement.push((
                "facet stats",
                get_facet_numbers(&actual["facetStats"])
                    == get_facet_numbers(&expected["facetStats"]),
            ));
        }
        if request.get("attributesToHighlight").is_some() {
            let is_same = get_hits(&actual).all(|hit| {
                find_hit(&expected, &hit[PRIMARY_KEY])
                    .is_none_or(|other| hit["_formatted"] == other["_formatted"])
            });
            agreement.push(("formatting", is_same));
        }
        Ok((agreement, json!({"request": request, "actual": actual, "expected": expected})))
    }

    /// Whether the reference server scores each actual hit like its own hit at the same rank.
    async fn is_same_ranking(
        &self,
        request: &Value,
        actual: &Value,
        expected: &Value,
    ) -> Result<bool> {
        let (actual_ids, expected_ids) = (get_ids(actual), get_ids(expected));
        if actual_ids == expected_ids || actual_ids.len() != expected_ids.len() {
            return Ok(actual_ids == expected_ids);
        }
        let mut restricted = request.clone();
        restricted["filter"] = json!([
            request["filter"].as_str().unwrap_or(""),
            format!("{PRIMARY_KEY} IN {}", json!(actual_ids))
        ]);
        let rescored = self.send_json(1, Method::POST, "search", &restricted).await?;
        Ok(actual_ids.iter().zip(get_hits(expected)).all(|(id, expected_hit)| {
            let hit = find_hit(expected, id).or_else(|| find_hit(&rescored, id));
            hit.is_some_and(|hit| {
                hit["_rankingScoreDetails"] == expected_hit["_rankingScoreDetails"]
            })
        }))
    }
}

fn get_hits(response: &Value) -> impl Iterator<Item = &Value> {
    response["hits"].as_array().into_iter().flatten()
}

fn get_ids(response: &Value) -> Vec<&Value> {
    get_hits(response).map(|hit| &hit[PRIMARY_KEY]).collect()
}

fn find_hit<'a>(response: &'a Value, id: &Value) -> Option<&'a Value> {
    get_hits(response).find(|hit| hit[PRIMARY_KEY] == *id)
}

/// Ignores the letter case of facet values and the notation of numbers.
fn get_facet_numbers(facets: &Value) -> BTreeMap<(&String, String), Option<f64>> {
    let facets = facets.as_object().into_iter().flatten();
    facets
        .flat_map(|(path, facet)| {
            let members = facet.as_object().into_iter().flatten();
            members.map(move |(key, number)| ((path, key.to_lowercase()), number.as_f64()))
        })
        .collect()
}

/// Loads the catalog into both servers and prints how often each aspect of their answers agrees.
pub async fn compare_servers(options: CompareOptions) -> Result<()> {
    let urls = &options.target.urls;
    ensure!(
        urls.len() == 2,
        "--urls must name two servers: the one under test, then the reference"
    );
    let comparison = &Comparison {
        servers: [0, 1].map(|index| {
            Target::new(TargetOptions { urls: vec![urls[index].clone()], ..options.target.clone() })
        }),
        index_path: format!("/indexes/{}", options.index_uid),
    };
    let corpus = Corpus::load(&options.files, &options.catalog)?;
    if !options.skip_load {
        tokio::try_join!(comparison.load_corpus(0, &corpus), comparison.load_corpus(1, &corpus))?;
    }

    let mut differences = options.differences.map(std::fs::File::create).transpose()?;
    let mut outcomes = futures::stream::iter(0..options.searches)
        .map(|number| {
            corpus.generate_search(&mut Random::from_key(&[options.catalog.seed, number]))
        })
        .map(|(kind, request)| async move {
            anyhow::Ok((kind, comparison.compare_search(request).await?))
        })
        .buffered(CONCURRENT_SEARCH_COUNT);
    let mut counts: BTreeMap<_, (u32, u32)> = BTreeMap::new();
    while let Some((kind, (agreement, mut record))) = outcomes.try_next().await? {
        for &(aspect, is_same) in &agreement {
            for kind in ["ALL", kind] {
                let (same_count, count) = counts.entry((aspect, kind)).or_default();
                *same_count += u32::from(is_same);
                *count += 1;
            }
        }
        let aspects: Vec<_> =
            agreement.iter().filter(|(_, is_same)| !is_same).map(|&(aspect, _)| aspect).collect();
        if let Some(file) = differences.as_mut().filter(|_| !aspects.is_empty()) {
            (record["kind"], record["aspects"]) = (kind.into(), aspects.into());
            file.write_all(format!("{record}\n").as_bytes())?;
        }
    }
    for ((aspect, kind), (same_count, count)) in counts {
        let percent = 100.0 * f64::from(same_count) / f64::from(count);
        println!("{aspect:20}{kind:14}{same_count:6} of {count:5}{percent:8.2}%");
    }
    Ok(())
}
