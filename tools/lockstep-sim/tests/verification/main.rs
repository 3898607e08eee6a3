//! Fixed simulator seeds, and exhaustive models of the protocols that Lockstep adds to Raft.

mod models;

use lockstep_sim::{RunSummary, run_repair_seed, run_seed, run_sharded_seed};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

fn run_seeds(seeds: impl IntoIterator<Item = u64>) -> Vec<RunSummary> {
    let results = Vec::from_iter(seeds).into_par_iter().map(|seed| {
        run_seed(seed).unwrap_or_else(|error| {
            panic!("{error}\nreproduce: cargo run -p lockstep-sim -- --seed {seed} --log info")
        })
    });
    results.collect()
}

#[test]
fn fixed_seeds_pass_and_exercise_recovery() {
    let summaries = run_seeds(0..40);
    for counter in [
        "index snapshots installed",
        "orphan files deleted",
        "orphan records deleted",
        "queued writes closed",
        "queued writes passed",
        "writes of unknown outcome",
    ] {
        assert!(
            summaries.iter().any(|summary| summary.counters.contains_key(counter)),
            "{counter}"
        );
    }
}

#[test]
fn fixed_seeds_with_shards_pass_and_exercise_decisions() {
    let run = |seed| {
        run_sharded_seed(seed).unwrap_or_else(|error| {
            panic!(
                "{error}\nreproduce: cargo run -p lockstep-sim -- --shards --seed {seed} --log info"
            )
        })
    };
    let summaries: Vec<_> = (0..12).into_par_iter().map(run).collect();
    for counter in [
        "runs with progress without a shard",
        "splits",
        "tasks aborted",
        "tasks that failed on some of their shards",
        "writes refused for an unavailable shard",
    ] {
        assert!(summaries.iter().any(|it| it.counters.contains_key(counter)), "{counter}");
    }
    assert_eq!(run(0), summaries[0]);
}

#[test]
fn fixed_seeds_with_lost_hosts_pass_and_exercise_repairs() {
    let run = |seed| {
        run_repair_seed(seed).unwrap_or_else(|error| {
            panic!(
                "{error}\nreproduce: cargo run -p lockstep-sim -- --repair --seed {seed} --log info"
            )
        })
    };
    let summaries: Vec<_> = (0..30).into_par_iter().map(run).collect();
    for counter in
        ["fault: lost_host", "shard members removed", "spares assigned", "spares promoted"]
    {
        assert!(summaries.iter().any(|it| it.counters.contains_key(counter)), "{counter}");
    }
}

#[test]
fn seeds_that_once_failed_pass() {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    run_seeds(lines.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap()));
}

#[test]
fn seed_reproduces_every_message() {
    let summaries = run_seeds(100..106);
    assert_eq!(summaries, run_seeds(100..106));
    assert_ne!(summaries[0].fingerprint, summaries[1].fingerprint);
}

/// These runs have clock errors.
#[test]
fn queued_writes_keep_their_order_under_clock_errors() {
    for seed in [633, 1680, 1853, 2164, 4931, 6898, 8138, 9392, 9503, 9665] {
        run_seed(seed).unwrap();
    }
}
