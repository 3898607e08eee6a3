//! Applies arbitrary payloads as a sequence of tasks, and merges the result. `~` separates the
//! tasks, and the first byte of each selects its operation.
#![no_main]

use std::sync::LazyLock;

use lockstep_fuzz::{FuzzEngine, INDEX_UID};
use lockstep_index::PayloadValidator;
use lockstep_types::{DocumentFormat, ErrorCode, IndexOperation, WriteMethod};

static ENGINE: LazyLock<FuzzEngine> = LazyLock::new(FuzzEngine::default);

const SETTINGS: &[u8] = br#"{"searchableAttributes":["a","b"],"partNumberAttributes":["b"],
    "filterableAttributes":[{"attributePatterns":["*"]}]}"#;
const DOCUMENTS: &[u8] =
    br#"[{"id":1,"a":"brake pad","b":"A-01","c":1},{"id":2,"c":{"d":[1,"e"]}}]"#;

fn write_documents(selector: u8, payload: &[u8]) {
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
    match ENGINE.write_documents(method, format, payload).error {
        None => assert!(whole.is_ok()),
        Some(error) => assert!(error.code != ErrorCode::MalformedPayload || whole.is_err()),
    }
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
    ENGINE.apply_task(IndexOperation::DeleteIndex { index_uid: INDEX_UID.to_owned() }, b"");
    ENGINE.update_settings(SETTINGS);
    write_documents(0, DOCUMENTS);
    for (selector, payload) in
        input.split(|&byte| byte == b'~').filter_map(<[u8]>::split_first).take(4)
    {
        let index_uid = INDEX_UID.to_owned();
        match selector % 8 {
            6 => drop(ENGINE.update_settings(payload)),
            7 => {
                drop(ENGINE.apply_task(IndexOperation::DeleteDocumentsById { index_uid }, payload))
            }
            selector => write_documents(selector, payload),
        }
    }
    let documents = list_documents();
    ENGINE.engine.run_pending_merges(|| {}).unwrap();
    assert_eq!(list_documents(), documents);
});
