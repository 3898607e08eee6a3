//! Compares the dictionary and the postings with naive implementations.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rand::prelude::*;

use super::*;
use crate::analysis::{CODE_END, Namespace, Tokenizer};
use crate::{Flattener, Settings};

const FIELDS: [&str; 4] = ["description", "note", "size", PART_NUMBER_FIELD];
const PART_NUMBER_FIELD: &str = "sku";

type Document = [Vec<String>; 4];
/// An ordinal, a field and a position.
type Location = (u32, u32, u32);

fn generate_word(random: &mut StdRng) -> String {
    let length = if random.random_ratio(1, 50) { 30 } else { random.random_range(1..8) };
    let prefix = if random.random_ratio(1, 8) { "commonprefix" } else { "" };
    let alphabet = ['a', 'a', 'a', 'b', 'c', 'd', 'ж', 'з'];
    prefix.chars().chain((0..length).map(|_| *alphabet.choose(random).unwrap())).collect()
}

fn generate_documents(count: usize) -> Vec<Document> {
    let random = &mut StdRng::seed_from_u64(1);
    let mut generate_field = |max_length| {
        (0..random.random_range(0..max_length)).map(|_| generate_word(random)).collect()
    };
    // The part number is empty.
    (0..count).map(|_| [20, 4, 2, 1].map(&mut generate_field)).collect()
}

fn build_section(documents: &[Document], chunk_length: usize) -> Vec<u8> {
    let build_run = |chunk: &[Document]| {
        // The title is `name`, which no document has.
        let searchable_attributes = FIELDS.into_iter().chain(["name"]).map(str::to_owned).collect();
        let part_number_attributes = vec![PART_NUMBER_FIELD.to_owned()];
        let settings =
            Settings { searchable_attributes, part_number_attributes, ..Settings::default() };
        let tokenizer = Tokenizer::default();
        let (mut builder, mut flattener) =
            (TextBuilder::new(&settings, &tokenizer), Flattener::new());
        for document in chunk {
            let members =
                FIELDS.into_iter().zip(document).rev().map(|(name, words)| (name, words.join(" ")));
            builder.add_document(
                flattener.flatten(&serde_json::Value::from_iter(members).to_string()).iter(),
            );
        }
        builder.finish()
    };
    let mut section = Vec::new();
    write_text(&documents.chunks(chunk_length).map(build_run).collect::<Vec<_>>(), &mut section)
        .unwrap();
    section
}

fn build_reader(documents: &[Document]) -> TextReader {
    TextReader::open(build_section(documents, usize::MAX).into()).unwrap()
}

fn invert_documents(documents: &[Document]) -> BTreeMap<&str, Vec<Location>> {
    let mut locations: BTreeMap<&str, Vec<Location>> = BTreeMap::new();
    for (ordinal, document) in (0..).zip(documents) {
        for (field, words) in (0..).zip(document) {
            for (position, word) in (0..).zip(words) {
                locations.entry(word).or_default().push((ordinal, field, position));
            }
        }
    }
    locations
}

fn read_locations(reader: &TextReader, terms: Option<TermRange>) -> Vec<Location> {
    let mut locations = Vec::new();
    if let Some(terms) = terms {
        reader.visit_occurrences(terms, &mut Vec::new(), |it| {
            locations.push((it.ordinal, it.field, it.position))
        });
        check_postings(reader, terms, &locations);
    }
    locations.sort_unstable();
    locations
}

/// Checks that the lists by field have the documents of `locations`, and so do the uncovered lists.
fn check_postings(reader: &TextReader, terms: TermRange, locations: &[Location]) {
    let (occurrences, mut lists) = (Vec::from_iter(reader.iterate_inline(terms)), Vec::new());
    reader.append_lists(terms, &mut lists);
    let mut by_field = BTreeSet::from_iter(occurrences.iter().map(|it| (it.ordinal, it.field)));
    let mut documents = BTreeSet::from_iter(occurrences.iter().map(|it| it.ordinal));
    for list in lists {
        let (mut ordinals, field) = (Vec::new(), list.label.field);
        list.append_ordinals(0..u32::MAX, &mut ordinals);
        by_field.extend(
            ordinals.iter().filter(|_| !is_union_field(field)).map(|&ordinal| (ordinal, field)),
        );
        documents.extend(ordinals.iter().filter(|_| !list.label.is_covered && field != ANY_TITLE));
    }
    assert!(by_field == locations.iter().map(|&(ordinal, field, _)| (ordinal, field)).collect());
    assert!(documents == locations.iter().map(|&(ordinal, ..)| ordinal).collect());
}

#[test]
fn lookups_return_every_occurrence() {
    let random = &mut StdRng::seed_from_u64(2);
    for document_count in [0, 20, 12_000] {
        let documents = generate_documents(document_count);
        let (reader, locations) = (build_reader(&documents), invert_documents(&documents));
        for _ in 0..300 {
            let text: String =
                generate_word(random).chars().take(random.random_range(1..16)).collect();
            let expected = locations.get(text.as_str()).cloned().unwrap_or_default();
            assert_eq!(
                read_locations(&reader, reader.find_terms(Namespace::Words, &text, false)),
                expected
            );

            let prefixed =
                locations.range(text.as_str()..).take_while(|(word, _)| word.starts_with(&text));
            let mut expected: Vec<_> =
                prefixed.flat_map(|(_, locations)| locations).copied().collect();
            expected.sort_unstable();
            assert_eq!(
                read_locations(&reader, reader.find_terms(Namespace::Words, &text, true)),
                expected
            );

            let mut lengths = Vec::new();
            reader.visit_prefix_words(&text, |_, length| lengths.push(length));
            let expected = text
                .char_indices()
                .map(|(offset, _)| offset)
                .filter(|&offset| locations.contains_key(&text[..offset]));
            assert_eq!(lengths, expected.collect::<Vec<_>>());
        }
    }
}

#[test]
fn typo_traversal_equals_testing_every_word() {
    let random = &mut StdRng::seed_from_u64(3);
    let documents = generate_documents(1500);
    let (reader, locations) = (build_reader(&documents), invert_documents(&documents));
    for _ in 0..300 {
        let text = generate_word(random);
        let automaton =
            TypoAutomaton::new(&text, random.random_range(1..=2), random.random()).unwrap();
        let mut actual = BTreeMap::new();
        reader.visit_typo_matches(&automaton, |terms, typo_count| {
            for location in read_locations(&reader, Some(terms)) {
                let best = actual.entry(location).or_insert(typo_count);
                *best = typo_count.min(*best);
            }
        });
        for (word, locations) in &locations {
            let expected = automaton.count_typos(word);
            if expected != Some(0) {
                assert_eq!(actual.get(&locations[0]).copied(), expected, "{text} and {word}");
            }
        }
    }
}

#[test]
fn automaton_counts_typos() {
    let cases = [
        ("brake", Some(0), Some(0)),
        ("brakes", Some(1), Some(0)),
        ("barke", Some(1), Some(1)),
        ("brжke", Some(1), Some(1)),
        ("brkes", Some(2), Some(1)),
        ("drake", Some(2), Some(2)),
        ("rbake", Some(2), Some(2)),
        ("rake", Some(2), Some(2)),
        ("drakes", None, Some(2)),
        ("drape", None, None),
    ];
    for (term, as_word, as_prefix) in cases {
        let count_typos =
            |is_prefix| TypoAutomaton::new("brake", 2, is_prefix).unwrap().count_typos(term);
        assert_eq!((count_typos(false), count_typos(true)), (as_word, as_prefix), "{term}");
    }
}

#[test]
fn bytes_do_not_depend_on_chunks() {
    let documents = generate_documents(6000);
    assert!(build_section(&documents, 37) == build_section(&documents, usize::MAX));
}

/// Spreads `documents` over three inputs and deletes a fifth. Returns the merged index and the rest.
fn merge_documents(documents: Vec<Document>) -> (TextReader, Vec<Document>) {
    let random = &mut StdRng::seed_from_u64(4);
    let (mut kept, mut parts) = (Vec::new(), vec![(Vec::new(), Vec::new()); 3]);
    for document in documents {
        let (documents, ordinal_map) = parts.choose_mut(random).unwrap();
        let is_kept = random.random_ratio(4, 5);
        ordinal_map.push(if is_kept { kept.len() as u32 } else { u32::MAX });
        kept.extend(is_kept.then(|| document.clone()));
        documents.push(document);
    }
    let readers: Vec<_> = parts.iter().map(|(documents, _)| build_reader(documents)).collect();
    let inputs: Vec<_> = readers
        .iter()
        .zip(&parts)
        .map(|(reader, (_, ordinal_map))| TextMergeInput { reader, ordinal_map })
        .collect();
    let mut section = Vec::new();
    merge_text(&inputs, kept.len() as u32, &mut section).unwrap();
    (TextReader::open(section.into()).unwrap(), kept)
}

#[test]
fn merge_interleaves_inputs_and_drops_deleted_documents() {
    let (merged, kept) = merge_documents(generate_documents(6000));
    for (word, expected) in invert_documents(&kept) {
        assert_eq!(
            read_locations(&merged, merged.find_terms(Namespace::Words, word, false)),
            expected
        );
    }
    let direct = build_reader(&kept);
    for prefix in ["a", "b", "c", "d", "ж", "з"] {
        let [actual, expected] = [&merged, &direct].map(|reader| {
            read_locations(reader, reader.find_terms(Namespace::Words, prefix, true))
        });
        assert!(!expected.is_empty() && actual == expected, "{prefix}");
    }
}

#[test]
fn merge_keeps_whole_and_partial_part_number_keys() {
    let random = &mut StdRng::seed_from_u64(5);
    let mut documents = generate_documents(6000);
    for [.., part_number] in &mut documents {
        // Frequent numbers have posting lists, and rare ones are inline.
        let max_number = *[103, 9999].choose(random).unwrap();
        let letters = ["ab", "klt"].choose(random).unwrap().to_string();
        *part_number = vec![letters, random.random_range(100..max_number).to_string()];
    }
    let (merged, kept) = merge_documents(documents);
    let mut ordinals_by_key: HashMap<_, Vec<u32>> = HashMap::new();
    for (ordinal, [.., part_number]) in (0..).zip(&kept) {
        let whole_key = (Namespace::Codes, format!("{}{CODE_END}", part_number.concat()));
        for key in [whole_key, (Namespace::PartialCodes, part_number[1].clone())] {
            ordinals_by_key.entry(key).or_default().push(ordinal);
        }
    }
    for ((namespace, key), expected) in ordinals_by_key {
        // A whole key is followed by the hash of its spelling.
        let terms = merged.find_terms(namespace, &key, namespace == Namespace::Codes);
        let actual = read_locations(&merged, terms).into_iter().map(|(ordinal, ..)| ordinal);
        assert_eq!(Vec::from_iter(actual), expected, "{namespace:?} {key:?}");
    }
}
