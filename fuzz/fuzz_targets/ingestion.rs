//! Applies arbitrary payloads as a sequence of tasks, and merges the result. `~` separates the
//! tasks, and the first byte of each selects its operation.
#![no_main]

use std::sync::LazyLock;

use lockstep_fuzz::{FuzzEngine, INDEX_UID};
use lockstep_ingest::payload::PayloadValidator;
use lockstep_types::{DocumentFormat, ErrorCode, IndexOperation, WriteMethod};

static ENGINE: LazyLock<FuzzEngine> = LazyLock::new(FuzzEngine::default);

const SETTINGS: &[u8] = br#"{"searchableAttributes":["a","b"],"partNumberAttributes":["b"],
    "filterableAttributes":[{"attributePatterns":["*"]}]}"#;
const DOCUMENTS: &[u8] =
    br#"[{"id":1,"a":"brake pad","b":"A-01","c":1},{"id":2,"c":{"d":[1,"e"]}}]"#;

/// Returns `None` if the upload would be refused.
fn validate_documents(selector: u8, payload: &[u8]) -> Option<(WriteMethod, DocumentFormat)> {
    let method = [WriteMethod::Replace, WriteMethod::Update][usize::from(selector % 2)];
    let formats =
        [DocumentFormat::Json, DocumentFormat::Ndjson, DocumentFormat::Csv { delimiter: None }];
    let format = formats[usize::from(selector / 2)];
    let [whole, chunked] = [usize::MAX, 3].map(|chunk_length| {
        let mut validator = PayloadValidator::new(format);
        payload.chunks(chunk_length).try_for_each(|chunk| validator.push_chunk(chunk))?;
        validator.finish()
    });
    assert_eq!(whole, chunked);
    whole.is_ok().then_some((method, format))
}

fn list_documents() -> Vec<String> {
    let version = ENGINE.engine.get_version().unwrap();
    let index = &version.indexes[INDEX_UID];
    let mut documents = Vec::new();
    for segment in index.segments() {
        for ordinal in segment.live().iter() {
            let document = segment.read_document(ordinal, &mut Vec::new()).to_owned();
            serde_json::from_str::<&serde_json::value::RawValue>(&document).unwrap();
            documents.push(document);
        }
    }
    assert_eq!(documents.concat().len() as u64, index.get_stats().document_bytes);
    documents.sort();
    documents
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut tasks = Vec::new();
    for (selector, payload) in
        input.split(|&byte| byte == b'~').filter_map(<[u8]>::split_first).take(4)
    {
        match selector % 8 {
            selector @ (6 | 7) => tasks.push((selector, None, payload)),
            selector => match validate_documents(selector, payload) {
                None => return,
                write => tasks.push((selector, write, payload)),
            },
        }
    }
    ENGINE.apply_task(IndexOperation::DeleteIndex { index_uid: INDEX_UID.to_owned() }, b"");
    ENGINE.update_settings(SETTINGS);
    ENGINE.write_documents(WriteMethod::Replace, DocumentFormat::Json, DOCUMENTS);
    for (selector, write, payload) in tasks {
        if let Some((method, format)) = write {
            let error = ENGINE.write_documents(method, format, payload).error;
            assert!(error.is_none_or(|error| error.code != ErrorCode::MalformedPayload));
        } else if selector == 6 {
            ENGINE.update_settings(payload);
        } else {
            let index_uid = INDEX_UID.to_owned();
            ENGINE.apply_task(
                IndexOperation::DeleteDocumentsById { index_uid, version: None },
                payload,
            );
        }
    }
    let documents = list_documents();
    ENGINE.engine.run_pending_merges(|| {}).unwrap();
    assert_eq!(list_documents(), documents);
});
