//! The settings that configure the analyzer.

use std::collections::BTreeSet;

use lockstep_types::{ApiError, ErrorCode};

use super::{SynonymMap, Tokenizer, TokenizerOptions};
use crate::{Settings, SettingsPatch};

impl From<&Settings> for TokenizerOptions {
    fn from(settings: &Settings) -> Self {
        let to_vec = |tokens: &BTreeSet<String>| tokens.iter().cloned().collect();
        Self {
            stop_words: to_vec(&settings.stop_words),
            separator_tokens: to_vec(&settings.separator_tokens),
            non_separator_tokens: to_vec(&settings.non_separator_tokens),
            dictionary: to_vec(&settings.dictionary),
        }
    }
}

impl SettingsPatch {
    /// Fails if the patch adds a synonym without a word, which could never match. `settings`
    /// are those that the patch will be applied to.
    pub fn check_synonyms(&self, settings: &Settings) -> Result<(), ApiError> {
        if self.to_json().get("synonyms").is_none() {
            return Ok(());
        }
        let stored = &settings.synonyms;
        let Ok(settings) = self.apply_to(settings) else { return Ok(()) };
        let tokenizer = Tokenizer::new(&TokenizerOptions::from(&settings));
        SynonymMap::find_unmatchable(&tokenizer, &settings.synonyms, stored).map_or(Ok(()), |text| {
            let message = format!(
                "Invalid value at `.synonyms`: `{text:.100}` has no searchable word. Remove it, \
                 remove its words from `stopWords`, or add its characters to `nonSeparatorTokens` \
                 or `dictionary`."
            );
            Err(ApiError::new(ErrorCode::InvalidSettingsSynonyms, message))
        })
    }
}
