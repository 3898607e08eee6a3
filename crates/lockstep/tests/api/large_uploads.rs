//! Uploads that are large enough to be validated on several cores.

use anyhow::Result;

use crate::support::*;

#[tokio::test]
async fn a_large_upload_is_refused_for_its_first_error_wherever_that_is() -> Result<()> {
    const LINE_COUNT: usize = 12_000;
    let (_cluster, client) = start_cluster(1, &[]).await?;
    let name = "a".repeat(500);
    let lines =
        Vec::from_iter((0..LINE_COUNT).map(|id| format!(r#"{{"id":{id},"name":"{name}"}}"#)));
    let upload = async |lines: &[String]| {
        post_bytes(&client, DOCUMENTS_PATH, "application/x-ndjson", lines.join("\n")).await
    };
    // The first error is in a record's content, and the second is between records.
    let errors = [r#"{"id":x}"#, "x"];
    for first_index in [10, 6000, LINE_COUNT - 2] {
        for (first, second) in [(errors[0], errors[1]), (errors[1], errors[0])] {
            let mut lines = lines.clone();
            lines[first_index] = first.to_owned();
            lines[(first_index + 1500).min(LINE_COUNT - 1)] = second.to_owned();
            let response = upload(&lines).await?;
            assert_error(&response, 400, "malformed_payload");
            let expected = format!("at line {} ", first_index + 1);
            assert!(response.body.to_string().contains(&expected), "{}", response.body);
        }
    }
    assert_eq!(upload(&lines).await?.into_success()?["taskUid"], 0);
    assert_eq!(client.wait_for_task(0).await?["details"]["receivedDocuments"], LINE_COUNT);
    Ok(())
}
