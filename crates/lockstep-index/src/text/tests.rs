//! Compares the tokenizer, the dictionary and the postings with naive implementations.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;

use super::*;

const FIELDS: [&str; 3] = ["description", "name", "sku"];

type Document = [Vec<String>; 3];
/// An ordinal, a field and a position.
type Location = (u32, u32, u16);

fn generate_word(random: &mut StdRng) -> String {
    let length = if random.random_ratio(1, 50) { 30 } else { random.random_range(1..8) };
    let prefix = if random.random_ratio(1, 8) { "commonprefix" } else { "" };
    let alphabet = ['a', 'a', 'a', 'b', 'c', '1', 'ж', 'з'];
    prefix.chars().chain((0..length).map(|_| *alphabet.choose(random).unwrap())).collect()
}

fn generate_documents(count: usize) -> Vec<Document> {
    let random = &mut StdRng::seed_from_u64(1);
    let mut generate_field = |max_length| {
        (0..random.random_range(0..max_length)).map(|_| generate_word(random)).collect()
    };
    (0..count).map(|_| [20, 4, 2].map(&mut generate_field)).collect()
}

fn build_section(documents: &[Document], chunk_length: usize) -> Vec<u8> {
    let build_run = |chunk: &[Document]| {
        let mut builder = TextBuilder::new(&Tokenizer::default());
        for document in chunk {
            for (name, words) in FIELDS.iter().zip(document).rev() {
                let field = builder.register_field(name, *name == "sku");
                builder.add_value(field, &words.join(" "));
            }
            builder.finish_document();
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
    let (mut occurrences, mut lists) = (Vec::new(), Vec::new());
    terms.into_iter().for_each(|terms| reader.read_postings(terms, &mut occurrences, &mut lists));
    for list in lists {
        let start = occurrences.len();
        list.append_occurrences(&mut occurrences);
        for (index, occurrence) in occurrences[start..].iter().enumerate() {
            assert_eq!(list.get_slot_index(index as u32), occurrence.slot_index);
        }
    }
    let locate = |occurrence: Occurrence| {
        let slot = reader.get_slots()[occurrence.slot_index as usize];
        (occurrence.ordinal, slot.field, slot.position)
    };
    let mut locations: Vec<_> = occurrences.into_iter().map(locate).collect();
    locations.sort_unstable();
    locations
}

fn list_tokens(tokenizer: &Tokenizer, text: &str) -> Vec<String> {
    let mut words = Vec::new();
    tokenizer.visit_words(text, &mut String::new(), |token, position| {
        words.extend((token.kind == TokenKind::Word).then(|| format!("{}@{position}", token.text)));
    });
    words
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

#[test]
fn merge_interleaves_inputs_and_drops_deleted_documents() {
    let random = &mut StdRng::seed_from_u64(4);
    let (mut kept, mut parts) = (Vec::new(), vec![(Vec::new(), Vec::new()); 3]);
    for document in generate_documents(6000) {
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
    let merged = TextReader::open(section.into()).unwrap();
    for (word, expected) in invert_documents(&kept) {
        assert_eq!(
            read_locations(&merged, merged.find_terms(Namespace::Words, word, false)),
            expected
        );
    }
    let direct = build_reader(&kept);
    for namespace in [Namespace::Words, Namespace::PartNumbers] {
        for prefix in ["a", "b", "c", "1", "ж", "з"] {
            let [actual, expected] = [&merged, &direct]
                .map(|reader| read_locations(reader, reader.find_terms(namespace, prefix, true)));
            assert!(!expected.is_empty() && actual == expected, "{namespace:?} {prefix}");
        }
    }
}

#[test]
fn ascii_path_equals_general_path() {
    let random = &mut StdRng::seed_from_u64(5);
    let generate_text = |random: &mut StdRng, max_length| -> String {
        let length = random.random_range(0..max_length);
        let mut generate_byte = |_| {
            if random.random() {
                *b"aB ., -".choose(random).unwrap()
            } else {
                random.random_range(0..128)
            }
        };
        (0..length).map(|index| char::from(generate_byte(index))).collect()
    };
    for round in 0..40 {
        let mut generate_list = || (0..round % 3).map(|_| generate_text(random, 3)).collect();
        let options = TokenizerOptions {
            stop_words: generate_list(),
            separator_tokens: generate_list(),
            non_separator_tokens: generate_list(),
            dictionary: generate_list(),
        };
        let tokenizer = Tokenizer::new(&options);
        for _ in 0..2000 {
            let text = generate_text(random, 8);
            let (mut actual, mut expected) = (Vec::new(), Vec::new());
            tokenizer
                .tokenize(&text, &mut String::new(), |token| actual.push(format!("{token:?}")));
            tokenizer.tokenize_general(&text, &mut String::new(), &mut |token| {
                expected.push(format!("{token:?}"))
            });
            assert_eq!(actual, expected, "{text:?} with {options:?}");
        }
    }
}

#[test]
fn tokenizer_normalizes_and_counts_positions() {
    let tokenizer = Tokenizer::default();
    assert_eq!(
        list_tokens(&tokenizer, "; Öl-Filter, Cœur 3.5"),
        ["ol@0", "filter@1", "coeur@9", "3@10", "5@11"]
    );
    assert_eq!(
        list_tokens(&tokenizer, "e\u{301}TÉ ＡＢ１ ΟΔΟΣ 刹车ok"),
        ["ete@0", "ab1@1", "οδοσ@2", "刹@3", "车@4", "ok@5"]
    );
    let tokenizer = Tokenizer::new(&TokenizerOptions {
        stop_words: vec!["the".into()],
        separator_tokens: vec!["|".into()],
        non_separator_tokens: vec!["#".into()],
        dictionary: vec!["A/C".into()],
    });
    assert_eq!(list_tokens(&tokenizer, "The A/C|hose #4"), ["a/c@1", "hose@2", "#4@3"]);
}

#[test]
fn part_number_keys_start_at_every_boundary() {
    let cases: [(_, &[_]); 4] = [
        ("KLT.0412-30", &["41230", "klt41230"]),
        ("284F6130", &["284f6130", "6130", "f6130"]),
        ("0 986 004", &["986004"]),
        ("007", &["7"]),
    ];
    for (value, expected) in cases {
        let mut keys = BTreeSet::new();
        PartNumberSplitter::default()
            .visit_keys(&Tokenizer::default(), value, |key| keys.extend([key.text.to_owned()]));
        assert_eq!(Vec::from_iter(keys), expected);
    }
}
