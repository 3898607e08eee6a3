//! Examples of analysis, and properties that hold for any text.

use itertools::Itertools;
use rand::prelude::*;

use super::*;
use crate::Settings;

/// Joins the tokens by a character for each gap: `+` none, `_` punctuation, a space, or `|` hard.
fn render_tokens(tokenizer: &Tokenizer, text: &str) -> String {
    let mut tokens = TokenList::default();
    tokenizer.tokenize(text, &mut tokens);
    let words = tokens.iter().filter(|token| token.kind != TokenKind::StopWord);
    let rendered =
        words.map(|token| format!("{}{}", ["+", "_", " ", "|"][token.gap as usize], token.term));
    rendered.collect::<String>().chars().skip(1).collect()
}

#[test]
fn tokens_are_normalized_words_and_whole_numbers() {
    for (text, expected) in [
        ("; Öl-Filter, Cœur 3.5", "ol_filter|coeur 3.5"),
        ("e\u{301}TÉ ＡＢ１ ΟΔΟΣ 刹车ok", "ete ab+1 οδοσ 刹+车+ok"),
        ("Stoßdämpfer Łożysko ICON™ Bosch® 90°", "stossdampfer lozysko icon bosch 90"),
        ("M8x1.25x30 M8×30 Ø12 Ørsted", "m+8+x+1.25+x+30 m+8_x_30 12 orsted"),
        ("a\u{a0}b\u{202f}c\u{2011}d\u{b}e\u{200b}f", "a b c_d e_f"),
        ("1/2 in 2-1/2 in 2 1/2 x 2½ x ¾", "1/2 in 2-1/2 in 2-1/2 x 2-1/2 x 3/4"),
        ("1/4-20 1/2 M8 1/2 225/45 1/2/2024", "1/4_20 1/2 m+8 1/2 225_45 1_2_2024"),
        ("2,5 1,000 0.986.123 0412.30", "2.5 1_000 0_986_123 0412_30"),
        ("<p>Ceramic<br/>pad</p> <a href=\"x\">R&amp;D</a>", "ceramic|pad|r_d"),
        ("1.50 12.00R24 100 0.0 2,50 0,125", "1.5 12+r+24 100 0 2.5 0.125"),
        (
            ".5 (.030) M3x.50 Ø.5 No.5 Max.5 ...5 .1.2.3",
            "0.5 0.03 m+3+x+0.5 0.5 no_5 max_5 5 1_2_3",
        ),
        ("10µF 10μF 4.7 kΩ 8\u{2126} 5㎜ 90℃ 2㎌", "10+uf 10+uf 4.7 kohm 8+ohm 5+mm 90_c 2+uf"),
        ("πίσω 10 ώρες 2 ωρες", "πισω 10 ωρεσ 2 ωρεσ"),
        ("<john> a <b and c> d", "john a b and c d"),
    ] {
        assert_eq!(render_tokens(&Tokenizer::default(), text), expected, "{text}");
    }
}

#[test]
fn settings_change_separators_and_words() {
    let tokenizer = Tokenizer::new(&TokenizerOptions {
        stop_words: vec!["The".into()],
        separator_tokens: vec!["xx".into()],
        non_separator_tokens: vec!["#".into()],
        dictionary: vec!["A/C".into()],
    });
    assert_eq!(render_tokens(&tokenizer, "the A/C hosexxclamp #4 c4#b"), "a/c hose_clamp #4 c4#b");
}

#[test]
fn ascii_path_equals_general_path() {
    let random = &mut StdRng::seed_from_u64(5);
    let generate_text = |random: &mut StdRng, max_length| -> String {
        let length = random.random_range(0..max_length);
        let generate_byte = |_| match random.random_ratio(2, 3) {
            true => *b"aB12/ ., -<>".choose(random).unwrap(),
            false => random.random_range(0..128),
        };
        (0..length).map(generate_byte).map(char::from).collect()
    };
    for round in 0..40 {
        let non_separator_tokens = (0..round % 4).map(|_| generate_text(random, 3)).collect();
        let options = TokenizerOptions { non_separator_tokens, ..TokenizerOptions::default() };
        let tokenizer = Tokenizer::new(&options);
        for _ in 0..2000 {
            // Custom separators and dictionary words split a text into such parts.
            let parts = [(); 2].map(|_| generate_text(random, 10));
            let (mut actual, mut expected) = (TokenList::default(), TokenList::default());
            for (part, part_offset) in parts.iter().zip([0, parts[0].len() + 1]) {
                tokenizer.tokenize_part(part, part_offset, &mut actual);
                tokenizer.tokenize_unicode_part(part, part_offset, &mut expected);
            }
            let [actual, expected] = [&actual, &expected].map(|list| list.iter().collect_vec());
            assert_eq!(actual, expected, "{parts:?} with {options:?}");
        }
    }
}

#[test]
fn tokens_of_any_text_are_ordered_ranges() {
    const PIECES: [&str; 29] = [
        "0", "&fjlig;", "&shy;", "㎧", "각", "a", "B", "x", "1", "2", "/", ".", ",", " ", "-", "½",
        "é", "\u{301}", "ǆ", "ﷺ", "车", "×", "Ø", "<b>", "&lt;", "#", "\0", "İ", "㈱",
    ];
    let (random, mut tokens) = (&mut StdRng::seed_from_u64(1), TokenList::default());
    let languages =
        ["deu", "fra", "spa"].map(|code| Language::from_locale(code.parse().unwrap()).unwrap());
    for round in 0..200 {
        let mut generate_list =
            || (0..round % 3).map(|_| PIECES.choose(random).unwrap().to_string()).collect();
        let options = TokenizerOptions {
            stop_words: generate_list(),
            separator_tokens: generate_list(),
            non_separator_tokens: generate_list(),
            dictionary: generate_list(),
        };
        let tokenizer = Tokenizer::new(&options);
        for _ in 0..300 {
            let text =
                (0..random.random_range(0..10)).map(|_| PIECES.choose(random).unwrap()).join("");
            tokenizer.tokenize(&text, &mut tokens);
            let offsets = tokens.iter().flat_map(|token| [token.start, token.end]).collect_vec();
            assert!(
                offsets.is_sorted() && offsets.iter().all(|&it| text.is_char_boundary(it)),
                "{text:?} {options:?}"
            );
            for kind in [
                ValueKind::Title,
                ValueKind::PartNumber,
                ValueKind::NamedPartNumber,
                ValueKind::TextAndPartNumber,
            ] {
                visit_terms(
                    (&text, &tokens),
                    (kind, &languages),
                    0,
                    &mut String::new(),
                    &mut |_, term: &str, _| {
                        assert!(
                            (1..=MAX_WORD_BYTES).contains(&term.len()) && !term.contains('\0'),
                            "{text:?}"
                        );
                    },
                );
            }
        }
    }
}

#[test]
fn part_number_keys_start_at_every_boundary() {
    let cases: [(_, &[_]); 4] = [
        ("KLT.0412-30", &["klt041230", "041230"]),
        ("284F6130", &["284f6130", "f6130", "6130"]),
        ("0 986 004", &["0986004", "986004", "004"]),
        ("1.25/07", &["12507", "2507"]),
    ];
    for (value, expected) in cases {
        let (mut tokens, mut keys) = (TokenList::default(), Vec::new());
        Tokenizer::default().tokenize(value, &mut tokens);
        visit_codes(&tokens, true, &mut String::new(), |key, _| keys.push(key.to_owned()));
        assert_eq!(keys, expected);
    }
}

#[test]
fn long_part_number_has_a_bounded_number_of_keys() {
    let (mut tokens, mut key_count) = (TokenList::default(), 0);
    Tokenizer::default().tokenize(&"a1".repeat(10_000), &mut tokens);
    visit_codes(&tokens, true, &mut String::new(), |_, _| key_count += 1);
    assert_eq!((tokens.len(), key_count), (20_000, 4096));
}

#[test]
fn the_last_meaningful_word_of_a_name_marks_a_part_number() {
    let names =
        "sku offers.sku oem_no modelNumber EAN13 crossReferences.bosch Référence prices.sku";
    for name in names.split(' ') {
        assert!(has_part_number_name(name), "{name}");
    }
    for name in "model numberOfDoors oemPrice oemBrand sku_name referenceType skull".split(' ') {
        assert!(!has_part_number_name(name), "{name}");
    }
}

#[test]
fn plural_forms_are_symmetric() {
    let has_form = |word: &str, form: &str| list_plural_forms(word).any(|other| other == form);
    for (singular, plural) in [
        ("pad", "pads"),
        ("battery", "batteries"),
        ("box", "boxes"),
        ("shelf", "shelves"),
        ("lens", "lenses"),
    ] {
        assert!(has_form(singular, plural) && has_form(plural, singular), "{plural}");
    }
    assert!(!has_form("abs", "ab") && !has_form("glass", "glas"));
}

#[test]
fn names_and_settings_select_the_title() {
    let mut settings = Settings::default();
    let paths = ["title", "productName", "name.de", "long_title", "brandName", "fits.name", "note"];
    let priorities =
        paths.map(|path| get_title_priority(&settings, find_fallback_title(&settings), path));
    assert_eq!(
        priorities,
        [Some(Some(0)), Some(Some(0)), Some(Some(0)), Some(Some(1)), None, Some(None), Some(None)]
    );
    settings.searchable_attributes = ["sku", "text", "note"].map(str::to_owned).into();
    settings.part_number_attributes = vec!["sku".to_owned()];
    assert_eq!(
        ["sku", "text", "note"].map(|path| get_title_priority(
            &settings,
            find_fallback_title(&settings),
            path
        )),
        [None, Some(Some(2)), None]
    );
}

#[test]
fn keys_that_look_like_data_share_a_field() {
    let mut settings = Settings::default();
    let paths = ["refs.0A1BCDEF", "refs.oem12345.note", "prices.shop7", "2024"];
    assert_eq!(
        paths.map(|path| get_field_name(&settings, path)),
        ["refs.*", "refs.*", "prices.shop7", "2024"]
    );
    settings.searchable_attributes = vec!["refs.0A1BCDEF".to_owned()];
    assert_eq!(get_field_name(&settings, paths[0]), paths[0]);
}

#[test]
fn a_mixed_number_is_one_token_after_punctuation() {
    for prefix in ["\"", "<li>", ":", "\n", "\t", "“", "&nbsp;", ";"] {
        let text = format!("{prefix}2-1/2");
        assert_eq!(render_tokens(&Tokenizer::default(), &text), "2-1/2", "{text}");
    }
    assert_eq!(render_tokens(&Tokenizer::default(), "#8 1/2"), "8 1/2");
}

#[test]
fn a_dictionary_word_splits_no_other_word() {
    let dictionary = ["A/C", "AC", "4x4", "C++", "刹车"].map(String::from).into();
    let options = TokenizerOptions { dictionary, ..Default::default() };
    for (text, expected) in [
        ("HONDA/CIVIC BRACKET ACURA MAC ÄAC", "honda_civic bracket acura mac aac"),
        ("A/C (A/C) AC12 4x4 14x40", "a/c a/c ac_12 4x4 14+x+40"),
        ("a/c 4X4s 4x4sport c++std A&#47;C", "a/c 4x4s 4x4_sport c++_std a/c"),
        ("C++17 C++x 前刹车片 前A/C", "c++_17 c++_x 前_刹车_片 前_a/c"),
    ] {
        assert_eq!(render_tokens(&Tokenizer::new(&options), text), expected, "tokens of {text}");
    }
}

/// The model tries each start and each end that is not between two letters or two digits.
#[test]
fn dictionary_words_are_the_leftmost_longest_matches_between_word_boundaries() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut generate_text = |max_length| {
        let length = random.random_range(1..=max_length);
        String::from_iter((0..length).map(|_| ['a', 'b', '1', '-'][random.random_range(0..4)]))
    };
    for _ in 0..5000 {
        let words = Vec::from_iter((0..6).map(|_| generate_text(6)));
        let text = generate_text(40);
        let is_boundary = |&offset: &usize| {
            let (before, after) = text.split_at(offset);
            [&['a', 'b'][..], &['1']]
                .iter()
                .all(|it| !(before.ends_with(*it) && after.starts_with(*it)))
        };
        let (mut expected, mut position) = (Vec::new(), 0);
        for start in (0..text.len()).filter(is_boundary) {
            let matches =
                words.iter().filter(|it| start >= position && text[start..].starts_with(*it));
            if let Some(end) = matches.map(|word| start + word.len()).filter(is_boundary).max() {
                expected.push(start..end);
                position = end;
            }
        }
        let mut actual = Vec::new();
        let dictionary = super::dictionary::Dictionary::new(words.iter()).unwrap();
        dictionary.visit_words(&text, |range, _| actual.push(range));
        assert_eq!(actual, expected, "{text} with {words:?}");
    }
}

#[test]
fn tags_are_separators_and_entities_are_decoded() {
    let options = TokenizerOptions::default();
    for (text, expected) in [
        (
            "Driver&#x27;s M8&times;30 in &frac12; &Oslash;12 &#128512;",
            "driver_s m+8_x_30 in 1/2 12 😀",
        ),
        ("&notes; &amp;uuml; &check; a&#150;b &fjlig;ord &#; &", "notes|uuml|a_b fjord"),
        ("K&UUML;HLER 2&NBSP;M R&Amp;D", "kuhler 2 m r_d"),
        ("<section>Ceramic</section> <del>old</del> pad", "ceramic|old pad"),
        ("male&female; piston&ring; R&D; x", "male_female|piston_ring|r_d|x"),
    ] {
        assert_eq!(render_tokens(&Tokenizer::new(&options), text), expected, "tokens of {text}");
    }
}
