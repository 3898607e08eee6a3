//! Runs a range of simulator seeds in parallel, or one seed with its log.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use rayon::iter::{ParallelBridge, ParallelIterator};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a Lockstep cluster under faults. RAYON_NUM_THREADS limits the parallelism.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Simulates clusters with shards. A seed then selects another run.
    #[arg(long)]
    shards: bool,
    /// Simulates spares and lost hosts, with and without shards. A seed then selects another run.
    #[arg(long, conflicts_with = "shards")]
    repair: bool,
    /// Prints the log with this filter, such as `info,openraft=off`.
    #[arg(long)]
    log: Option<String>,
}

fn main() -> ExitCode {
    let Arguments { seed, count, shards, repair, log } = Arguments::parse();
    if let Some(filter) = log {
        lockstep_sim::install_logger(&filter);
    }
    let run_seed = match (shards, repair) {
        (true, _) => lockstep_sim::run_sharded_seed,
        (_, true) => lockstep_sim::run_repair_seed,
        _ => lockstep_sim::run_seed,
    };
    let summaries: Vec<_> = (seed..seed.saturating_add(count))
        .par_bridge()
        .filter_map(|seed| {
            run_seed(seed).inspect_err(|error| println!("seed {seed}: {error}")).ok()
        })
        .collect();
    let mut totals = BTreeMap::<_, u64>::new();
    for (name, value) in summaries.iter().flat_map(|summary| &summary.counters) {
        *totals.entry(name).or_default() += value;
    }
    for (name, total) in totals {
        println!("{total:>12} {name}");
    }
    println!("{} of {count} seeds passed", summaries.len());
    if summaries.len() as u64 == count { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
