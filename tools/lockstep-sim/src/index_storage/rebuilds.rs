//! The rebuild of sections of another format, with power losses, I/O errors and a full disk.

use lockstep_index::filter::evaluate_deletion_filter;

use super::*;

const OLD_VERSION: u8 = 2;

/// Returns the offsets of the format versions of the derived sections in a manifest.
fn find_version_offsets(manifest: &[u8]) -> Vec<usize> {
    let keys = [&b"text\x92"[..], b"scalars\x92", b"columns\x92"];
    (0..manifest.len()).filter(|&end| keys.iter().any(|it| manifest[..end].ends_with(it))).collect()
}

fn count_old_sections(Checkpoint { manifest, .. }: &Checkpoint) -> usize {
    find_version_offsets(manifest).iter().filter(|&&it| manifest[it] == OLD_VERSION).count()
}

/// Commits a checkpoint with several segments, patches and pending merges, in the old format.
fn create_old_engine(disk: &FaultyDisk) -> Engine {
    let engine = open_engine(disk);
    engine.load_committed_state().unwrap();
    (0..BATCH_COUNT - 1).for_each(|uid| drop(engine.apply_batch(&create_batch(uid)).unwrap()));
    let current = engine.create_checkpoint().unwrap().unwrap();
    let mut checkpoint = Checkpoint::clone(&current);
    for offset in find_version_offsets(&checkpoint.manifest) {
        checkpoint.manifest[offset] = OLD_VERSION;
    }
    assert!(count_old_sections(&checkpoint) >= 9);
    engine.commit_checkpoint(&Arc::new(checkpoint)).unwrap();
    engine
}

fn create_old_disk() -> FaultyDisk {
    let disk = FaultyDisk::default();
    drop(create_old_engine(&disk));
    disk.end_process(None)
}

/// Requires a complete rebuild, after which the remaining batches lead to `last_position`.
fn assert_rebuilt(engine: &Engine, last_position: Option<&AppliedPosition>) {
    assert_eq!(count_old_sections(&engine.get_committed_checkpoint().unwrap()), 0);
    let version = engine.get_version().unwrap();
    let index = version.get_index(INDEX_UID).unwrap();
    let matches = evaluate_deletion_filter(index, &"price 200 TO 301".into()).unwrap();
    assert_eq!(matches.iter().map(|it| it.cardinality()).sum::<u64>(), 104);
    apply_remaining_batches(engine, |_| {});
    assert_eq!(engine.scrub_state().unwrap().as_ref(), last_position);
}

#[test]
fn a_rebuild_continues_after_a_power_loss_at_any_operation() {
    let (_, positions) = create_loaded_engine(&FaultyDisk::default());
    let mut remaining_counts = BTreeSet::new();
    for operation_count in 0.. {
        let disk = create_old_disk();
        let engine = open_engine(&disk);
        disk.disk.schedule_crash(Some(operation_count));
        engine.load_committed_state().unwrap();
        let has_crashed = disk.disk.has_crashed();
        drop(engine);
        let disk = disk.end_process(Some(&SeededRandom::new(operation_count)));
        let file = disk.read_file(&Path::new(DIRECTORY).join("checkpoint")).unwrap();
        // The checkpoint follows its hash and one byte for its format version.
        let checkpoint = encoding::decode_tagged(&file[blake3::OUT_LEN + 1..]).unwrap();
        remaining_counts.insert(count_old_sections(&checkpoint));
        let engine = open_engine(&disk);
        engine.load_committed_state().unwrap();
        assert_rebuilt(&engine, positions.last());
        if !has_crashed {
            return assert!(remaining_counts.len() > 2, "no progress was saved");
        }
    }
}

#[test]
fn a_rebuild_ends_after_io_errors_and_reports_no_corruption() {
    let (_, positions) = create_loaded_engine(&FaultyDisk::default());
    for seed in 0..20 {
        let disk = create_old_disk();
        let engine = open_engine(&disk);
        disk.set_error_source(Some(SeededRandom::new(seed)));
        retry_io_errors(|| engine.load_committed_state());
        drop(engine);
        let engine = open_engine(&disk.end_process(Some(&SeededRandom::new(seed))));
        engine.load_committed_state().unwrap();
        assert_rebuilt(&engine, positions.last());
    }
}

#[test]
fn a_rebuild_waits_for_disk_space_and_leaves_the_rest_to_the_log() {
    let (_, positions) = create_loaded_engine(&FaultyDisk::default());
    let disk = create_old_disk();
    let engine = open_engine(&disk);
    disk.disk.set_available_bytes(Some(1 << 20));
    for _ in 0..3 {
        let Err(EngineError::Io(error)) = engine.load_committed_state() else {
            panic!("expected an I/O error");
        };
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        assert!(engine.get_version().is_none());
        assert!(disk.get_space("/".as_ref()).unwrap().available_bytes >= 1 << 19);
    }
    disk.disk.set_available_bytes(None);
    engine.load_committed_state().unwrap();
    assert_rebuilt(&engine, positions.last());
}

#[test]
fn the_installation_of_an_old_snapshot_survives_a_power_loss() {
    let (_, positions) = create_loaded_engine(&FaultyDisk::default());
    let source = create_old_engine(&FaultyDisk::default());
    for operation_count in (0..).step_by(3) {
        let disk = FaultyDisk::default();
        let target = open_engine(&disk);
        disk.disk.schedule_crash(Some(operation_count));
        copy_checkpoint(&source, &target).unwrap();
        let has_crashed = disk.disk.has_crashed();
        drop(target);
        let target = open_engine(&disk.end_process(Some(&SeededRandom::new(operation_count))));
        if target.load_committed_state().unwrap().is_none() {
            // A torn download fails its checksum once, and then starts again.
            assert!(has_crashed && (0..50).any(|_| copy_checkpoint(&source, &target).is_ok()));
        }
        assert_rebuilt(&target, positions.last());
        if !has_crashed {
            return;
        }
    }
}
