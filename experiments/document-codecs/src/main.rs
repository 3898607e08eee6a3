//! Compares per-document compressors: `cargo run --release -- FILE.ndjson`.
//! The results are in journal/document-store.md.

use std::hint::black_box;
use std::time::Instant;

use onpair::Dictionary;

fn measure_codec<Model, Code>(
    name: &str,
    documents: &[&[u8]],
    bits_per_code: usize,
    train: impl FnOnce() -> Model,
    encode: impl Fn(&mut Model, &[&[u8]]) -> (Vec<Code>, Vec<u32>),
    decode: impl Fn(&mut Model, &[Code], &mut Vec<u8>),
) {
    let start = Instant::now();
    let mut model = train();
    let training_time = start.elapsed();
    let start = Instant::now();
    let (codes, offsets) = encode(&mut model, documents);
    let input_bytes: usize = documents.iter().map(|document| document.len()).sum();
    let megabytes_per_second = input_bytes as f64 / 1e6 / start.elapsed().as_secs_f64();
    let mut buffer = Vec::with_capacity(1 << 20);
    let [sequential_time, random_time] = [1, 104_729].map(|stride| {
        let start = Instant::now();
        for step in 0..documents.len() {
            let index = step * stride % documents.len();
            let range = offsets[index] as usize..offsets[index + 1] as usize;
            decode(&mut model, &codes[range], black_box(&mut buffer));
        }
        start.elapsed() / documents.len() as u32
    });
    let size_bytes = codes.len() * bits_per_code / 8 / documents.len();
    println!(
        "{name}: {size_bytes} B/document, train {training_time:.0?}, encode \
         {megabytes_per_second:.0} MB/s, decode {sequential_time:?} in order, {random_time:?} random"
    );
}

fn encode_each(
    documents: &[&[u8]],
    mut encode: impl FnMut(&[u8]) -> Vec<u8>,
) -> (Vec<u8>, Vec<u32>) {
    let (mut codes, mut offsets) = (Vec::new(), vec![0]);
    for document in documents {
        codes.extend(encode(document));
        offsets.push(codes.len() as u32);
    }
    (codes, offsets)
}

fn main() {
    let text = std::fs::read_to_string(std::env::args().nth(1).expect("missing FILE")).unwrap();
    let documents: Vec<&[u8]> = text.lines().map(str::as_bytes).collect();
    let get_sample = |count: usize| &documents[..count.min(documents.len())];
    measure_codec(
        "fsst",
        &documents,
        8,
        || fsst::Compressor::train(&get_sample(5000).to_vec()),
        |model, documents| encode_each(documents, |document| model.compress(document)),
        |model, codes, buffer| {
            model.decompressor().decompress_into(codes, buffer.spare_capacity_mut());
        },
    );
    for (level, dictionary_kibibytes) in [(1, 64), (3, 112)] {
        measure_codec(
            &format!("zstd level {level}, {dictionary_kibibytes} KiB"),
            &documents,
            8,
            || {
                let dictionary =
                    zstd::dict::from_samples(get_sample(8000), dictionary_kibibytes << 10).unwrap();
                let mut compressor =
                    zstd::bulk::Compressor::with_dictionary(level, &dictionary).unwrap();
                compressor.include_dictid(false).unwrap();
                (compressor, zstd::bulk::Decompressor::with_dictionary(&dictionary).unwrap())
            },
            |model, documents| {
                encode_each(documents, |document| model.0.compress(document).unwrap())
            },
            |model, codes, buffer| {
                model.1.decompress_to_buffer(codes, buffer).unwrap();
            },
        );
    }
    for (bits, sample_count) in [
        (12, 2000),
        (12, 8000),
        (13, 8000),
        (14, 8000),
        (14, 32_000),
        (15, 16_000),
        (16, 8000),
        (16, 16_000),
        (16, 32_000),
        (16, 100_000),
    ] {
        let config = onpair::Config {
            max_dict_bits: onpair::MaxDictBits::new(bits).unwrap(),
            threshold: onpair::Threshold::new(1.0).unwrap(),
            seed: Some(0),
        };
        measure_codec(
            &format!("onpair {bits} bits, {sample_count} samples"),
            &documents,
            bits.into(),
            || onpair::Parser::train_rows(get_sample(sample_count), config),
            |model, documents| {
                let column = model.parse_rows(documents);
                (column.codes, column.row_offsets)
            },
            |model, codes, buffer| {
                onpair::decompress_into(codes, model.dict.as_view(), buffer.spare_capacity_mut())
                    .unwrap();
            },
        );
    }
}
