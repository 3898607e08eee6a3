//! Analyzes a chunk of consecutive documents into a [`TextRun`].

use compact_str::CompactString;
use foldhash::HashMap;

use super::runs::RunWriter;
use super::{Field, Occurrence, TextRun};
use crate::analysis::{
    ANY_KEY_SUFFIX, Gap, Language, Namespace, TermVisitor, TokenKind, TokenList, Tokenizer,
    ValueKind, WordWindow, classify_title_length, count_title_words, create_path_suffix_term,
    ends_with_part_number_name, find_fallback_title, get_field_name, get_title_priority,
    has_part_number_name, visit_terms,
};
use crate::{FlatField, FlatValue, IndexView, Settings};

/// Without a title by name, the first string with a word of this many letters is the title.
const MIN_TITLE_WORD_BYTES: usize = 3;

/// A searchable attribute.
struct Attribute {
    name: String,
    /// The kind of its values, if they are part numbers.
    part_number_kind: Option<ValueKind>,
    /// See [`get_title_priority`].
    title_priority: Option<Option<u8>>,
    languages: Vec<Language>,
    /// By title length, one plus the index of the field, or zero.
    field_numbers: Vec<u32>,
    /// The last value's document, counted from 1, its last position, and whether it has one token.
    last_value: (u32, u32, bool),
}

impl Attribute {
    /// Returns what [`visit_terms`] needs to know about a value of this attribute.
    #[inline]
    fn get_term_rules(&self, value: FlatValue<'_>, is_title: bool) -> (ValueKind, &[Language]) {
        let kind = match (self.part_number_kind, value) {
            (Some(kind), FlatValue::String(_) | FlatValue::Number(_)) => kind,
            (None, FlatValue::String(_)) if is_title => ValueKind::Title,
            (None, FlatValue::String(_)) => ValueKind::Text,
            _ => ValueKind::Scalar,
        };
        (kind, &self.languages)
    }
}

/// A term of one value.
pub struct ValueTerm {
    pub namespace: Namespace,
    pub text: CompactString,
    /// Zero unless the term is a word.
    pub position: u32,
}

/// Returns the text that is tokenized for `value`.
#[inline]
fn get_value_text(value: FlatValue<'_>) -> Option<&str> {
    match value {
        FlatValue::String(text) | FlatValue::Number(text) => Some(text),
        FlatValue::Bool(value) => Some(if value { "true" } else { "false" }),
        FlatValue::Null | FlatValue::EmptyArray | FlatValue::EmptyObject => None,
    }
}

/// Adds the terms of one value to a run.
struct ValueWriter<'a> {
    run: &'a mut RunWriter,
    ordinal: u32,
    field: u32,
}

impl TermVisitor for ValueWriter<'_> {
    fn visit_term(&mut self, namespace: Namespace, term: &str, position: u32) {
        let occurrence = Occurrence { ordinal: self.ordinal, field: self.field, position };
        self.run.add_occurrence(namespace, term.as_bytes(), occurrence);
    }

    #[inline(always)]
    fn visit_word(&mut self, word: WordWindow<'_>, position: u32) {
        self.run.add_word(word, Occurrence { ordinal: self.ordinal, field: self.field, position });
    }
}

pub struct TextBuilder<'a> {
    settings: &'a Settings,
    tokenizer: &'a Tokenizer,
    fallback_title: Option<&'a str>,
    tokens: TokenList,
    key: String,
    /// By path id, the index of the attribute. The inner option is `None` if it is not searchable.
    paths: Vec<Option<Option<usize>>>,
    attribute_indexes: HashMap<String, usize>,
    attributes: Vec<Attribute>,
    fields: Vec<Field>,
    run: RunWriter,
    document_count: u32,
}

impl<'a> TextBuilder<'a> {
    pub fn new(settings: &'a Settings, tokenizer: &'a Tokenizer) -> Self {
        Self {
            settings,
            tokenizer,
            fallback_title: find_fallback_title(settings),
            tokens: TokenList::default(),
            key: String::new(),
            paths: Vec::new(),
            attribute_indexes: HashMap::default(),
            attributes: Vec::new(),
            fields: Vec::new(),
            run: RunWriter::new(),
            document_count: 0,
        }
    }

    pub fn from_index(index: &'a IndexView) -> Self {
        Self::new(index.settings(), index.tokenizer())
    }

    /// Returns the name of the field that has the terms of `value`, if it is searchable.
    pub fn find_field_name(&mut self, value: &FlatField<'_>) -> Option<&str> {
        self.find_attribute(value).map(|index| self.attributes[index].name.as_str())
    }

    /// Returns the terms of `value`, without adding them. A string also gets those of a title. The
    /// positions of the words ascend.
    pub fn list_terms(&mut self, value: &FlatField<'_>) -> Vec<ValueTerm> {
        let mut terms = Vec::new();
        if let Some((index, text)) = self.find_attribute(value).zip(get_value_text(value.value)) {
            self.tokenizer.tokenize(text, &mut self.tokens);
            visit_terms(
                (text, &self.tokens),
                self.attributes[index].get_term_rules(value.value, true),
                0,
                &mut self.key,
                &mut |namespace, text: &str, position| {
                    terms.push(ValueTerm { namespace, text: text.into(), position })
                },
            );
        }
        terms
    }

    /// Adds the next document. The `values` of all documents come from one flattener.
    pub fn add_document<'v>(&mut self, values: impl Iterator<Item = FlatField<'v>> + Clone) {
        // `for_each` inlines the iterators, which halves the cost of a value that is not searchable.
        let mut title_priority = None;
        values.clone().for_each(|value| {
            if matches!(value.value, FlatValue::String(text) if !text.is_empty())
                && let Some(index) = self.find_attribute(&value)
                && let Some(priority) = self.attributes[index].title_priority.flatten()
            {
                title_priority = Some(priority.min(title_priority.unwrap_or(priority)));
            }
        });
        // The first title gives its length to the others, such as its translations.
        let mut first_title: Option<(usize, u8)> = None;
        values.for_each(|value| {
            if let Some(text) = get_value_text(value.value)
                && let Some(index) = self.find_attribute(&value)
            {
                self.add_value((&value, text), index, title_priority, &mut first_title);
            }
        });
        self.document_count += 1;
    }

    /// `index` is that of the attribute. `first_title` has that of the first title, and its length.
    #[inline(never)]
    fn add_value(
        &mut self,
        (value, text): (&FlatField<'_>, &str),
        index: usize,
        title_priority: Option<u8>,
        first_title: &mut Option<(usize, u8)>,
    ) {
        self.tokenizer.tokenize(text, &mut self.tokens);
        let is_title = matches!(value.value, FlatValue::String(_))
            && self.attributes[index].title_priority == Some(title_priority)
            && (title_priority.is_some()
                || first_title.map_or_else(|| self.is_prose(text), |(first, _)| first == index));
        let title_length = match is_title {
            true => {
                let classify = || classify_title_length(count_title_words(&self.tokens));
                first_title.get_or_insert_with(|| (index, classify())).1
            }
            false => 0,
        };
        let field = self.add_tokens(text, value.value, index, title_length);
        if self.attributes[index].name.ends_with(ANY_KEY_SUFFIX)
            && let Some(term) = create_path_suffix_term(value.path)
        {
            let occurrence = Occurrence { ordinal: self.document_count, field, position: 0 };
            self.run.add_occurrence(Namespace::PartialCodes, term.as_bytes(), occurrence);
        }
    }

    pub fn count_occurrences(&self) -> usize {
        self.run.record_count
    }

    pub fn finish(mut self) -> TextRun {
        self.take_run()
    }

    /// Returns the documents so far. The builder starts again, and keeps its buffers.
    pub fn take_run(&mut self) -> TextRun {
        self.paths.clear();
        self.attribute_indexes.clear();
        self.attributes.clear();
        let fields = std::mem::take(&mut self.fields);
        self.run.take_run(fields, std::mem::take(&mut self.document_count))
    }

    /// Whether `text`, which `self.tokens` holds, has a word that is not part of a code or a URL.
    fn is_prose(&self, text: &str) -> bool {
        let mut tokens = self.tokens.iter().enumerate();
        !text.contains("://")
            && tokens.any(|(index, token)| {
                token.kind == TokenKind::Word
                    && token.text.len() >= MIN_TITLE_WORD_BYTES
                    && self
                        .tokens
                        .get(index + 1)
                        .is_none_or(|next| next.kind != TokenKind::Number || next.gap >= Gap::Space)
            })
    }

    #[inline]
    fn find_attribute(&mut self, value: &FlatField<'_>) -> Option<usize> {
        let path_id = value.path_id as usize;
        if let Some(&Some(index)) = self.paths.get(path_id) {
            return index;
        }
        let index =
            self.settings.is_searchable(value.path).then(|| self.register_attribute(value.path));
        self.paths.resize(self.paths.len().max(path_id + 1), None);
        *self.paths[path_id].insert(index)
    }

    fn register_attribute(&mut self, path: &str) -> usize {
        let (settings, name) = (self.settings, get_field_name(self.settings, path));
        if let Some(&index) = self.attribute_indexes.get(&*name) {
            return index;
        }
        self.attribute_indexes.insert(name.to_string(), self.attributes.len());
        self.attributes.push(Attribute {
            part_number_kind: match settings.is_part_number(&name) {
                true => Some(ValueKind::PartNumber),
                false if !has_part_number_name(&name) => None,
                false if ends_with_part_number_name(&name) => Some(ValueKind::NamedPartNumber),
                false => Some(ValueKind::TextAndPartNumber),
            },
            title_priority: get_title_priority(settings, self.fallback_title, &name),
            languages: Language::from_locales(settings.get_locales(&name)),
            field_numbers: Vec::new(),
            last_value: (0, 0, false),
            name: name.into_owned(),
        });
        self.attributes.len() - 1
    }

    /// Adds the terms of `text`, which `self.tokens` holds. Returns the index of their field.
    #[inline]
    fn add_tokens(
        &mut self,
        text: &str,
        value: FlatValue<'_>,
        attribute: usize,
        title_length: u8,
    ) -> u32 {
        let Self { run, fields, .. } = self;
        let attribute = &mut self.attributes[attribute];
        let numbers = &mut attribute.field_numbers;
        numbers.resize(numbers.len().max(usize::from(title_length) + 1), 0);
        let number = &mut numbers[usize::from(title_length)];
        if *number == 0 {
            fields.push(Field { name: attribute.name.clone(), title_length });
            *number = fields.len() as u32;
        }
        let (field, ordinal) = (*number - 1, self.document_count);
        let document_number = ordinal + 1;
        let is_single = self.tokens.len() == 1;
        let first_position = match attribute.last_value {
            (number, ..) if number != document_number => 0,
            // No phrase lies within such values, so a long array of them needs no bits for positions.
            (_, position, true) if is_single => position,
            (_, position, _) => position + self.tokens.get_position_increment(Gap::Hard),
        };
        let last_position = visit_terms(
            (text, &self.tokens),
            attribute.get_term_rules(value, title_length > 0),
            first_position,
            &mut self.key,
            &mut ValueWriter { run, ordinal, field },
        );
        attribute.last_value = (document_number, last_position, is_single);
        field
    }
}
