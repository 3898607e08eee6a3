//! Types part numbers key by key in every usual spelling, and compares the hits with the rules of
//! docs/search.md.

use std::collections::BTreeSet;

use itertools::Itertools;
use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;
use crate::text_model_words::{list_zero_variants, split_tokens, strip_leading_zeros};

/// Numbers in the formats of car makers, their suppliers, and makers of electronics and toys.
pub const REAL_NUMBERS: &str = "04465-0K090|15400-PLM-A02|15400-PLM-A20|45022-S5A-J00|45022-S5A-J|\
    17220-R0A-A11|90915-YZZD2|0 986 494 524|F 026 400 374|A 000 477 00 09|1K0 615 710 A|\
    34 11 6 794 300|13.0460-7184.2|24.0125-0113.1|09.A820.11|382.0716.0|47.02.01.019|574.180|\
    W 712/52|HU 7008 z|OC 205/1|P 85 020|GDB1330|VKBA 3644|BKR6E-11|K000314|FL-820-S|PF48E|\
    6ES7 214-1AG40-0XB0|RC0603FR-0746KL|GA-F2A78M-D3H|B760M-SILVER|WD40EFRX|ST2000DM008|\
    970c00pr0861|3626bpr0001|1552.1stk01|0901|04006381333931|TO-220|OR 1234|AN3-5A|5/16-18X1";

/// The ways in which an index gets part numbers: the attribute, and the settings.
fn list_configurations() -> [(&'static str, Value); 5] {
    [
        ("sku", json!({})),
        ("code", json!({"partNumberAttributes": ["code"]})),
        (
            "mpn",
            json!({"partNumberAttributes": ["code"], "searchableAttributes": ["mpn", "name", "brand"]}),
        ),
        ("sku", json!({"stopWords": ["a", "or", "de"]})),
        ("sku", json!({"nonSeparatorTokens": ["-"]})),
    ]
}

/// Few characters make equal numbers, common prefixes and runs of zeros frequent.
pub fn generate_number(random: &mut Random) -> String {
    let groups = (0..=random.sample_below(4)).map(|index| {
        let alphabet = random.choose_item(&["00012", "0001248", "01236", "AK", "ADEOR", "0A1"]);
        let characters =
            (0..=random.sample_below(4)).map(|_| random.choose_item(alphabet.as_bytes()));
        let group = String::from_iter(characters.map(char::from));
        let separator = random.choose_item(&["", "-", "-", " ", " ", ".", "/"]);
        [if index == 0 { "" } else { separator }, &group].concat()
    });
    groups.collect()
}

fn split_groups(number: &str) -> Vec<String> {
    split_tokens(&number.to_lowercase().replace(|it: char| !it.is_alphanumeric(), " "))
}

fn list_spellings(number: &str, random: &mut Random) -> Vec<String> {
    let (groups, code) = (split_groups(number), split_groups(number).concat());
    let replace_separators = |separator| number.split([' ', '-', '.', '/']).join(separator);
    let variants = list_zero_variants(&code);
    let mut spellings = vec![
        number.to_owned(),
        number.to_lowercase(),
        groups.join(" "),
        strip_leading_zeros(&code),
        variants[random.sample_below(variants.len() as u64) as usize].clone(),
    ];
    spellings.extend(["", " ", "-", "."].map(replace_separators));
    spellings.into_iter().unique().collect()
}

struct Part {
    number: String,
    code: String,
    canonical_code: String,
    /// The code from each group on, without any of its leading zeros.
    suffixes: Vec<String>,
}

impl Part {
    fn new(number: &str) -> Self {
        let groups = split_groups(number);
        let suffixes = (0..groups.len()).flat_map(|it| list_zero_variants(&groups[it..].concat()));
        Self {
            number: number.to_owned(),
            code: groups.concat(),
            canonical_code: strip_leading_zeros(&groups.concat()),
            suffixes: suffixes.collect(),
        }
    }
}

struct Catalog {
    engine: TestEngine,
    attribute: &'static str,
    parts: Vec<Part>,
    description: String,
}

impl Catalog {
    /// Writes `numbers` in three tasks. The name and the brand match none of them.
    fn new(numbers: &[String], (attribute, mut settings): (&'static str, Value)) -> Self {
        let description = format!("{attribute} with {settings}");
        settings["pagination"] = json!({"maxTotalHits": numbers.len()});
        let engine = TestEngine::with_index(settings, json!([]));
        let documents = numbers.iter().enumerate().map(|(index, number)| {
            json!({"id": index, "name": "Шланг", "brand": "QQQ", attribute: number})
        });
        for chunk in documents.collect_vec().chunks(numbers.len() * 9 / 20) {
            let method = lockstep_types::WriteMethod::Replace;
            engine.write_documents(INDEX_UID, method, json!(chunk).to_string());
        }
        Self {
            engine,
            attribute,
            parts: numbers.iter().map(|it| Part::new(it)).collect(),
            description,
        }
    }

    fn search_parts(&self, query: &str) -> Vec<usize> {
        let body = json!({
            "q": query,
            "limit": self.parts.len(),
            "attributesToRetrieve": ["id"],
            "attributesToSearchOn": ["name", "brand", self.attribute],
        });
        let ids = get_ids(&self.engine.run_search(body).unwrap()["hits"]);
        ids.into_iter().map(|id| id as usize).collect()
    }

    /// Checks the hits of `query`, which is the start of a spelling of part `index`.
    fn check_prefix(&self, index: usize, query: &str) {
        let (code, hits) = (split_groups(query).concat(), self.search_parts(query));
        let context =
            format!("{query:?} for {:?} in {}", self.parts[index].number, self.description);
        assert!(hits.contains(&index), "the part is no hit of {context}");
        let canonical_code = strip_leading_zeros(&code);
        let is_match = |part: &Part| {
            part.canonical_code == canonical_code
                || part.suffixes.iter().any(|suffix| suffix.starts_with(&code))
        };
        let expected = BTreeSet::from_iter(self.parts.iter().positions(is_match));
        let actual = BTreeSet::from_iter(hits.iter().copied());
        let get_number = |&index: &usize| &self.parts[index].number;
        let missing = expected.difference(&actual).map(get_number).collect_vec();
        assert!(missing.is_empty(), "{missing:?} are no hits of {context}");
        // A hit of several words may lack some, and the words of a list or a sentence match anywhere.
        let is_one_number = !query.contains(' ')
            && query.trim_end_matches(['-', '.', '/']).ends_with(char::is_numeric)
            && !split_groups(query).iter().any(|it| it.len() > 2 && !it.contains(char::is_numeric));
        let others = actual.difference(&expected).map(get_number);
        let others = others.filter(|it| !crate::text_model_words::may_be_text(it)).collect_vec();
        assert!(!is_one_number || others.is_empty(), "{others:?} are hits of {context}");
    }

    /// Checks that the exact spelling is first, then other separators, other zeros and other numbers.
    fn check_complete_number(&self, query: &str) {
        let (code, hits) = (split_groups(query).concat(), self.search_parts(query));
        let rank_part = |part: &Part| {
            let is_exact = part.number.eq_ignore_ascii_case(query);
            (!is_exact, part.code != code, part.canonical_code != strip_leading_zeros(&code))
        };
        let ranks = hits.iter().map(|&index| rank_part(&self.parts[index])).collect_vec();
        let numbers = hits.iter().take(5).map(|&index| &self.parts[index].number).collect_vec();
        assert_eq!(
            ranks.first(),
            self.parts.iter().map(rank_part).min().as_ref(),
            "{query:?} returns {numbers:?} in {}",
            self.description
        );
    }

    fn type_number(&self, index: usize, random: &mut Random) {
        let number = &self.parts[index].number;
        let is_long = |text: &&str| text.matches(char::is_alphanumeric).count() >= 3;
        for spelling in list_spellings(number, random).iter().filter(|it| is_long(&it.as_str())) {
            let prefixes = (1..=spelling.len()).map(|length| &spelling[..length]);
            prefixes.filter(is_long).for_each(|prefix| self.check_prefix(index, prefix));
            self.check_complete_number(spelling);
        }
        // Beside a word, a decimal or a fraction of under five digits is a size.
        for prefix in (5..=number.len()).map(|length| &number[..length]) {
            let query = format!("QQQ {prefix}");
            if prefix.matches(char::is_alphanumeric).count() >= 5 && prefix.matches(' ').count() < 5
            {
                let hits = self.search_parts(&query);
                assert!(
                    hits.contains(&index),
                    "{query:?} misses {number:?} in {}",
                    self.description
                );
            }
        }
    }
}

/// Types the first `typed_count` of `numbers` under each configuration.
fn type_numbers(numbers: &[String], typed_count: usize, random: &mut Random) {
    for configuration in list_configurations() {
        let catalog = Catalog::new(numbers, configuration);
        (0..typed_count.min(numbers.len())).for_each(|index| catalog.type_number(index, random));
    }
}

#[test]
fn a_real_number_stays_a_hit_while_it_is_typed() {
    let numbers = REAL_NUMBERS.split('|').map(str::to_owned).collect_vec();
    type_numbers(&numbers, numbers.len(), &mut Random::from_key(&[0]));
}

#[test]
fn a_generated_number_stays_a_hit_while_it_is_typed() {
    // The large catalog has branches in its dictionaries, and the small ones have rare words.
    for (seed, number_count, typed_count) in [(1, 15, 15), (2, 200, 100), (3, 4000, 40)] {
        let random = &mut Random::from_key(&[seed]);
        let numbers = (0..number_count).map(|_| generate_number(random)).collect_vec();
        type_numbers(&numbers, typed_count, random);
    }
}
