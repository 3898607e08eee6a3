//! The real index engine on the simulated disk, with power losses and I/O errors.

mod faulty_disk;
mod rebuilds;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use faulty_disk::FaultyDisk;
use lockstep_index::{Engine, EngineOptions, MergePolicy, StorageLimits};
use lockstep_runtime::Disk;
use lockstep_types::*;

use crate::environment::SeededRandom;

const DIRECTORY: &str = "/indexes";
const INDEX_UID: &str = "parts";

impl FaultyDisk {
    fn list_index_files(&self) -> Vec<String> {
        let names = self.list_directory(Path::new(DIRECTORY)).unwrap();
        names.into_iter().filter(|name| name.ends_with(".index")).collect()
    }
}

/// Thresholds under which a few hundred documents have files of their own, compression, several
/// segments for one payload, and large merges with several outputs.
fn open_engine(disk: &FaultyDisk) -> Engine {
    let options = EngineOptions {
        indexing_thread_count: 1,
        merges_in_background: false,
        merge_policy: MergePolicy {
            large_merge_bytes: 4000,
            tail_document_count: 8,
            ..Default::default()
        },
        storage_limits: StorageLimits {
            max_heap_section_bytes: 2000,
            max_segment_document_count: 200,
            max_build_bytes: 8000,
            min_compressed_bytes: 2000,
            ..StorageLimits::default()
        },
        ..EngineOptions::default()
    };
    Engine::open_on_disk(Arc::new(disk.clone()), Path::new(DIRECTORY), options).unwrap()
}

fn create_batch(uid: u64) -> BatchInput {
    let index_uid = INDEX_UID.to_owned();
    let write_documents = |method, ids: Range<u32>, format_fields: &dyn Fn(u32) -> String| {
        let operation = IndexOperation::WriteDocuments {
            index_uid: INDEX_UID.to_owned(),
            method,
            format: DocumentFormat::Ndjson,
            primary_key: None,
            skip_creation: false,
            allow_index_creation: true,
            full_feed: None,
            version: None,
        };
        (operation, ids.map(|id| format!("{{\"id\":{id},{}}}\n", format_fields(id))).collect())
    };
    let format_part = |id| format!(r#""name":"brake pad {}x{uid}","price":{id}"#, id * 7919);
    let format_price = |id| format!(r#""price":{}"#, u64::from(id) + uid);
    let (operation, text): (_, String) = match uid {
        0 => (
            IndexOperation::UpdateSettings { index_uid, allow_index_creation: true },
            r#"{"searchableAttributes":["name"],"filterableAttributes":["price"]}"#.into(),
        ),
        1 => write_documents(WriteMethod::Replace, 0..450, &format_part),
        2 => write_documents(WriteMethod::Update, 0..300, &format_price),
        3 => write_documents(WriteMethod::Replace, 400..500, &format_part),
        4 => (
            IndexOperation::DeleteDocumentsById { index_uid, version: None },
            format!("{:?}", Vec::from_iter(0..150)),
        ),
        _ => write_documents(WriteMethod::Update, 200..210, &format_price),
    };
    let payload = VerifiedPayload {
        hash: Digest(blake3::hash(text.as_bytes()).into()),
        bytes: Arc::new(text),
    };
    let task =
        TaskInput { uid, enqueued_at: uid, operation: Some(operation), payload: Some(payload) };
    BatchInput { uid, engine_version: ENGINE_VERSION, tasks: vec![task] }
}

const BATCH_COUNT: u64 = 6;

/// Repeats `operation` while it fails with an I/O error. Any other error fails the test.
fn retry_io_errors<T>(mut operation: impl FnMut() -> Result<T, EngineError>) -> T {
    for _ in 0..10_000 {
        match operation() {
            Err(EngineError::Io(_)) => {}
            result => return result.unwrap(),
        }
    }
    panic!("the operation still fails after 10,000 attempts");
}

/// Applies, merges and commits each remaining batch, and reports each commit that returned.
fn apply_remaining_batches(engine: &Engine, mut on_commit: impl FnMut(AppliedPosition)) {
    let position = engine.get_version().unwrap().position;
    for uid in position.map_or(0, |position| position.batch_uid + 1)..BATCH_COUNT {
        let result = retry_io_errors(|| engine.apply_batch(&create_batch(uid)));
        assert_eq!(result.outcomes[0].error, None);
        if uid % 2 == 1 {
            retry_io_errors(|| engine.run_pending_merges(|| {}));
        }
        let checkpoint = retry_io_errors(|| engine.create_checkpoint()).unwrap();
        retry_io_errors(|| engine.commit_checkpoint(&checkpoint));
        on_commit(checkpoint.position);
    }
}

fn create_loaded_engine(disk: &FaultyDisk) -> (Engine, Vec<AppliedPosition>) {
    let (engine, mut positions) = (open_engine(disk), Vec::new());
    assert_eq!(engine.load_committed_state().unwrap(), None);
    apply_remaining_batches(&engine, |position| positions.push(position));
    assert_eq!(engine.get_version().unwrap().get_index(INDEX_UID).unwrap().document_count(), 350);
    (engine, positions)
}

/// Requires that a new process loads one of `positions`, no older than `confirmed`, and reaches the last.
fn assert_recovery(
    disk: &FaultyDisk,
    positions: &[AppliedPosition],
    confirmed: Option<AppliedPosition>,
) {
    let engine = open_engine(disk);
    let loaded = engine.load_committed_state().unwrap();
    assert!(loaded.is_none_or(|position| positions.contains(&position)));
    assert!(
        loaded.map(|position| position.batch_uid) >= confirmed.map(|position| position.batch_uid)
    );
    apply_remaining_batches(&engine, |_| {});
    assert_eq!(engine.scrub_state().unwrap().as_ref(), positions.last());
}

#[test]
fn a_power_loss_at_any_operation_keeps_the_committed_checkpoint() {
    let (_, positions) = create_loaded_engine(&FaultyDisk::default());
    for operation_count in 0.. {
        let (disk, mut confirmed) = (FaultyDisk::default(), None);
        let engine = open_engine(&disk);
        engine.load_committed_state().unwrap();
        disk.disk.schedule_crash(Some(operation_count));
        apply_remaining_batches(&engine, |position| {
            if !disk.disk.has_crashed() {
                confirmed = Some(position);
            }
        });
        let (has_crashed, random) = (disk.disk.has_crashed(), SeededRandom::new(operation_count));
        drop(engine);
        let mut disk = disk.end_process((operation_count % 2 == 0).then_some(&random));
        // The power also fails after a new process has loaded what the last one left unsynced.
        let engine = open_engine(&disk);
        confirmed = engine
            .load_committed_state()
            .unwrap()
            .filter(|_| operation_count % 2 == 1)
            .or(confirmed);
        drop(engine);
        disk = disk.end_process(Some(&random));
        assert_recovery(&disk, &positions, confirmed);
        if !has_crashed {
            return assert!(
                operation_count > 100,
                "the scenario has only {operation_count} operations"
            );
        }
    }
}

#[test]
fn io_errors_are_never_corruption_and_lose_nothing() {
    let (_, positions) = create_loaded_engine(&FaultyDisk::default());
    for seed in 0..30 {
        let (disk, random) = (FaultyDisk::default(), SeededRandom::new(seed));
        let engine = open_engine(&disk);
        disk.set_error_source(Some(random.clone()));
        retry_io_errors(|| engine.load_committed_state());
        apply_remaining_batches(&engine, |_| {});
        retry_io_errors(|| engine.scrub_state());
        retry_io_errors(|| engine.load_committed_state());
        drop(engine);
        assert_recovery(&disk.end_process(Some(&random)), &positions, positions.last().copied());
    }
}

fn copy_checkpoint(source: &Engine, target: &Engine) -> Result<(), EngineError> {
    let checkpoint = source.get_committed_checkpoint().unwrap();
    for (file, start) in target.set_transfer_target(&checkpoint)? {
        for offset in (start..file.size_bytes).step_by(3000) {
            target.append_to_download(
                file,
                offset,
                &source.read_file_range(file, offset, 3000)?,
            )?;
        }
    }
    target.install_checkpoint(&checkpoint)
}

#[test]
fn a_transfer_survives_a_power_loss_at_any_operation() {
    let (source, positions) = create_loaded_engine(&FaultyDisk::default());
    for operation_count in 0.. {
        let disk = FaultyDisk::default();
        let target = open_engine(&disk);
        disk.disk.schedule_crash(Some(operation_count));
        copy_checkpoint(&source, &target).unwrap();
        let has_crashed = disk.disk.has_crashed();
        drop(target);
        let target = open_engine(&disk.end_process(Some(&SeededRandom::new(operation_count))));
        let loaded = target.load_committed_state().unwrap();
        assert!(loaded.as_ref() == positions.last() || has_crashed && loaded.is_none());
        // A torn download fails its checksum once, and then starts again.
        let file_count = source.get_committed_checkpoint().unwrap().files.len();
        assert!((0..=file_count).any(|_| copy_checkpoint(&source, &target).is_ok()));
        assert_eq!(target.scrub_state().unwrap().as_ref(), positions.last());
        if !has_crashed {
            return;
        }
    }
}

#[test]
fn unreadable_files_stay_until_another_checkpoint_is_committed() {
    let disk = FaultyDisk::default();
    let (engine, positions) = create_loaded_engine(&disk);
    let (mut names, mut target) =
        (disk.list_index_files(), Checkpoint::clone(&engine.get_committed_checkpoint().unwrap()));
    // A varying number of files of older versions still await their deletion.
    names.retain(|name| target.files.iter().any(|file| name.starts_with(&file.hash.to_string())));
    assert_eq!(names.len(), target.files.len());
    disk.faults.lock().error_source = Some((SeededRandom::new(0), 1.0));
    assert!(matches!(engine.verify_files(), Err(EngineError::Io(_))));
    assert!(matches!(engine.load_committed_state(), Err(EngineError::Io(_))));
    assert_eq!(engine.set_transfer_target(&target).unwrap().len(), target.files.len());
    target.files.clear();
    engine.set_transfer_target(&target).unwrap();
    drop(engine);

    let disk = disk.end_process(None);
    assert!(names.iter().all(|name| disk.list_index_files().contains(name)));
    assert_recovery(&disk, &positions, positions.last().copied());
}

#[test]
fn a_full_disk_refuses_preparations_and_merges_and_still_applies_a_deletion() {
    let disk = FaultyDisk::default();
    let engine = open_engine(&disk);
    engine.load_committed_state().unwrap();
    (0..3).for_each(|uid| drop(engine.apply_batch(&create_batch(uid)).unwrap()));
    disk.disk.set_available_bytes(Some(1 << 20));
    let get_error_kind = |result| match result {
        Err(EngineError::Io(error)) => error.kind(),
        result => panic!("expected an I/O error, got {result:?}"),
    };
    let task = create_batch(3).tasks.remove(0);
    let result = engine.prepare_task(&task.operation.unwrap(), &task.payload.unwrap());
    assert_eq!(get_error_kind(result), io::ErrorKind::StorageFull);
    // The merge does not begin, and so it neither writes nor fails with `StorageFull`.
    assert_eq!(get_error_kind(engine.run_pending_merges(|| {})), io::ErrorKind::ResourceBusy);
    engine.apply_batch(&create_batch(4)).unwrap();
    engine.commit_checkpoint(&engine.create_checkpoint().unwrap().unwrap()).unwrap();
    disk.disk.set_available_bytes(None);
    engine.run_pending_merges(|| {}).unwrap();
    assert!(!engine.get_version().unwrap().has_pending_merges());
}

#[test]
fn a_checkpoint_that_does_not_fit_takes_no_space_from_the_log() {
    let create_engine = |disk: &FaultyDisk| {
        let engine = open_engine(disk);
        engine.load_committed_state().unwrap();
        (0..3).for_each(|uid| drop(engine.apply_batch(&create_batch(uid)).unwrap()));
        engine
    };
    let get_free_bytes = |disk: &FaultyDisk| disk.get_space("/".as_ref()).unwrap().available_bytes;
    let disk = FaultyDisk::default();
    let engine = create_engine(&disk);
    disk.disk.set_available_bytes(Some(1 << 20));
    engine.create_checkpoint().unwrap();
    let pack_bytes = (1 << 20) - get_free_bytes(&disk);

    let disk = FaultyDisk::default();
    let engine = create_engine(&disk);
    disk.disk.set_available_bytes(Some(pack_bytes));
    assert!(matches!(engine.create_checkpoint(), Err(EngineError::Io(_))));
    assert!(get_free_bytes(&disk) >= pack_bytes);
    disk.disk.set_available_bytes(Some(2 * pack_bytes));
    engine.create_checkpoint().unwrap();
}

#[test]
fn preparations_leave_space_for_the_sections_on_the_heap() {
    let find_required_bytes = |takes_checkpoint: bool| {
        let (disk, task) = (FaultyDisk::default(), create_batch(3).tasks.remove(0));
        let engine = open_engine(&disk);
        engine.load_committed_state().unwrap();
        (0..3).for_each(|uid| drop(engine.apply_batch(&create_batch(uid)).unwrap()));
        if takes_checkpoint {
            engine.create_checkpoint().unwrap();
        }
        let (operation, payload) = (task.operation.unwrap(), task.payload.unwrap());
        let headroom_bytes = disk.get_space("/".as_ref()).unwrap().total_bytes / 50;
        (headroom_bytes..).step_by(1000).find(|free_bytes| {
            disk.disk.set_available_bytes(Some(*free_bytes));
            engine.prepare_task(&operation, &payload).is_ok()
        })
    };
    assert!(find_required_bytes(false) > find_required_bytes(true));
}

#[test]
fn the_scrub_repairs_damage_that_the_page_cache_hides() {
    let disk = FaultyDisk::default();
    let (engine, positions) = create_loaded_engine(&disk);
    for file in &engine.get_committed_checkpoint().unwrap().files {
        disk.disk.lock_image().flip_durable_bit(&format!("{DIRECTORY}/{}.index", file.hash));
    }
    engine.scrub_state().unwrap();
    let disk = disk.end_process(Some(&SeededRandom::new(0)));
    assert_recovery(&disk, &positions, positions.last().copied());
}

/// Each crash is followed by many power losses, which keep different subsets of the unsynced names.
#[test]
fn a_checkpoint_is_never_durable_before_the_names_of_its_files() {
    for operation_count in 0.. {
        let disk = FaultyDisk::default();
        let engine = open_engine(&disk);
        engine.load_committed_state().unwrap();
        (0..2).for_each(|uid| drop(engine.apply_batch(&create_batch(uid)).unwrap()));
        let checkpoint = engine.create_checkpoint().unwrap().unwrap();
        disk.disk.schedule_crash(Some(operation_count));
        engine.commit_checkpoint(&checkpoint).unwrap();
        if !disk.disk.has_crashed() {
            return;
        }
        let image = disk.end_process(None).disk.lock_image().clone();
        for seed in 0..64 {
            let disk = FaultyDisk::default();
            *disk.disk.lock_image() = image.clone();
            disk.disk.lock_image().lose_power(&SeededRandom::new(seed));
            open_engine(&disk).load_committed_state().unwrap();
        }
    }
}

#[test]
fn a_transfer_rewrites_the_files_whose_sync_failed_in_an_earlier_process() {
    let source_disk = FaultyDisk::default();
    let (source, positions) = create_loaded_engine(&source_disk);
    let checkpoint = source.get_committed_checkpoint().unwrap();
    for (extension, missing_bytes) in [("index", 0), ("download", 1)] {
        let disk = FaultyDisk::default();
        for file in &checkpoint.files {
            let path = format!("{DIRECTORY}/{}.{extension}", file.hash);
            let content = source.read_file_range(*file, 0, file.size_bytes as _).unwrap();
            disk.create_directory(DIRECTORY.as_ref()).unwrap();
            disk.write_file_atomically(path.as_ref(), &content[..content.len() - missing_bytes])
                .unwrap();
            disk.disk.fail_first_sync(&path);
        }
        copy_checkpoint(&source, &open_engine(&disk)).unwrap();
        let disk = disk.end_process(Some(&SeededRandom::new(0)));
        assert_recovery(&disk, &positions, positions.last().copied());
    }
}
