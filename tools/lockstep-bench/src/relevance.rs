//! nDCG@10 on a data set of labelled queries.

use std::collections::HashMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use reqwest::Method;
use ring::digest::{SHA256, digest};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::target::{Target, TargetOptions, fetch_json};

const HIT_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct RelevanceOptions {
    /// Documents with the primary key `id`, as NDJSON. Each file may be compressed with gzip.
    #[arg(long)]
    documents: PathBuf,
    /// NDJSON rows such as {"q": "brake pad", "grades": {"p1": 2, "p7": 1}}. Other hits have grade 0.
    #[arg(long)]
    queries: PathBuf,
    /// Index settings as JSON [default: the server's defaults].
    #[arg(long)]
    settings: Option<PathBuf>,
    #[command(flatten)]
    target: TargetOptions,
}

#[derive(Deserialize)]
struct LabelledQuery {
    q: String,
    grades: HashMap<String, f64>,
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    if path.extension().is_none_or(|extension| extension != "gz") {
        return Ok(bytes);
    }
    let mut content = Vec::new();
    flate2::read::MultiGzDecoder::new(&bytes[..]).read_to_end(&mut content)?;
    Ok(content)
}

fn compute_dcg(grades: impl Iterator<Item = f64>) -> f64 {
    let discount_gain =
        |(grade, rank): (f64, u32)| (grade.exp2() - 1.0) / f64::from(rank + 1).log2();
    grades.take(HIT_COUNT).zip(1..).map(discount_gain).sum()
}

impl LabelledQuery {
    /// Returns `None` if no document is relevant.
    fn compute_ndcg(&self, hit_ids: &[String]) -> Option<f64> {
        let mut best_grades = Vec::from_iter(self.grades.values().copied());
        best_grades.sort_by(|left, right| right.total_cmp(left));
        let best_dcg = compute_dcg(best_grades.into_iter());
        let grades = hit_ids.iter().map(|id| self.grades.get(id).copied().unwrap_or(0.0));
        (best_dcg > 0.0).then(|| compute_dcg(grades) / best_dcg)
    }
}

/// Loads the data set into a new index. The low bit of the first byte of a query's SHA-256 hash
/// assigns it to the development half, for tuning, or to the test half.
pub async fn measure_relevance(options: RelevanceOptions) -> Result<()> {
    let target = Target::new(options.target);
    let path = format!("/indexes/relevance-{}", std::time::UNIX_EPOCH.elapsed()?.as_millis());
    let run_task = async |method, suffix: &str, body: Vec<u8>| {
        let path = format!("{path}{suffix}");
        let receipt = target.submit_task(0, method, &path, &path, body.into()).await?;
        target.wait_for_success(receipt.task_uid).await
    };
    if let Some(settings) = &options.settings {
        run_task(Method::PATCH, "/settings", read_file(settings)?).await?;
    }
    let documents = String::from_utf8(read_file(&options.documents)?)?;
    let documents = Vec::from_iter(documents.lines().filter(|line| !line.trim().is_empty()));
    run_task(Method::POST, "/documents?primaryKey=id", format!("[{}]", documents.join(",")).into())
        .await?;

    let mut halves = [("development", Vec::new()), ("test", Vec::new())];
    for query in serde_json::Deserializer::from_slice(&read_file(&options.queries)?).into_iter() {
        let query: LabelledQuery = query?;
        let body = json!({"q": query.q, "limit": HIT_COUNT, "attributesToRetrieve": ["id"]});
        let request = target.build_request(0, Method::POST, &format!("{path}/search"));
        let answer = fetch_json(request.json(&body)).await?;
        let format_id = |hit: &Value| hit["id"].as_str().map_or(hit["id"].to_string(), Into::into);
        let hit_ids =
            Vec::from_iter(answer["hits"].as_array().into_iter().flatten().map(format_id));
        let half = digest(&SHA256, query.q.as_bytes()).as_ref()[0] & 1;
        halves[usize::from(half)].1.extend(query.compute_ndcg(&hit_ids));
    }
    for (name, scores) in halves {
        let mean = scores.iter().sum::<f64>() / scores.len() as f64;
        println!("{name} half: nDCG@{HIT_COUNT} {mean:.3} over {} queries", scores.len());
    }
    run_task(Method::DELETE, "", Vec::new()).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ndcg_discounts_a_late_relevant_hit() {
        let query = LabelledQuery { q: String::new(), grades: [("a".into(), 2.0)].into() };
        assert_eq!(query.compute_ndcg(&["a".into()]), Some(1.0));
        assert_eq!(query.compute_ndcg(&["x", "y", "a"].map(String::from)), Some(0.5));
    }
}
