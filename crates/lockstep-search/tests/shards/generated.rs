//! Generated reads of generated catalogs. `LOCKSTEP_SHARD_SEEDS=100..1100` selects other catalogs.

use std::collections::BTreeMap;

use lockstep_bench::workload::Random;

use crate::catalog::generate_cluster;
use crate::requests::generate_read;

const READS_PER_CATALOG: usize = 1000;
const DEFAULT_SEEDS: &str = "0..12";

#[test]
fn generated_reads_give_the_bytes_of_one_node() {
    let seeds = std::env::var("LOCKSTEP_SHARD_SEEDS").unwrap_or_else(|_| DEFAULT_SEEDS.into());
    let (start, end) = seeds.split_once("..").expect("`LOCKSTEP_SHARD_SEEDS` is a range");
    let (mut round_counts, mut error_counts) =
        (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    for seed in start.parse().unwrap()..end.parse::<u64>().unwrap() {
        println!("seed {seed}");
        let random = &mut Random::from_key(&[seed]);
        let cluster = generate_cluster(random);
        for _ in 0..READS_PER_CATALOG {
            match cluster.check_read(&generate_read(random)) {
                (Ok(_), round_count) => *round_counts.entry(round_count).or_default() += 1,
                (Err(error), _) => {
                    *error_counts.entry(format!("{:?}", error.code)).or_default() += 1
                }
            }
        }
    }
    println!("responses by rounds: {round_counts:?}\nequal errors: {error_counts:?}");
    assert!(round_counts.values().sum::<usize>() > 3 * error_counts.values().sum::<usize>());
}
