//! Finds the codes that have a key in analyzer 3 and none in analyzer 2, such as `6ES7 214-1AG40-0XB0`.
//!
//! Every spelling changes from letters to digits at the same characters, and the index has the pairs
//! of tokens there. These give the candidates, and their stored values give the keys.

use std::collections::BTreeMap;

use lockstep_index::analysis::{
    AttributeRole, CODE_END, CodeRules, Namespace, TokenList, visit_code_keys,
};
use lockstep_index::{FlatValue, Flattener};

use super::source_builder::find_zone;
use super::sources::SourceSet;
use crate::query::{Alternative, Pattern};

/// The most documents that are read for one query. With more candidates, none is.
pub(super) const MAX_LONG_CODE_CANDIDATE_COUNT: usize = 500;

/// A term of [`Namespace::Codes`] that the text section lacks.
pub(crate) struct DerivedKey {
    ordinal: u32,
    role: AttributeRole,
    term: String,
}

impl SourceSet<'_> {
    /// Sets [`Self::derived_keys`] to those of the ascending `candidates`.
    pub(super) fn derive_keys(&mut self, candidates: &[u32]) {
        let (filter, mut tokens, mut key) =
            (&self.nested_scalars, TokenList::default(), String::new());
        let (mut flattener, mut buffer) = (Flattener::new(), Vec::new());
        for &ordinal in candidates {
            let Some(document) = filter.read_candidate(self.view, ordinal, &mut buffer) else {
                return;
            };
            for field in flattener.flatten(document).iter() {
                let FlatValue::String(text) = field.value else { continue };
                filter.index.tokenizer().tokenize(text, &mut tokens);
                let mut find_term = |allows_long_codes, has_part_number_name| {
                    let rules = CodeRules {
                        allows_long_codes,
                        has_part_number_name,
                        ..CodeRules::default()
                    };
                    let mut term = None;
                    visit_code_keys(&tokens, rules, &mut key, |key, _, _| {
                        term = Some(format!("{key}{CODE_END}"))
                    });
                    term
                };
                // Few values have a key under any name, and only those need their role.
                if find_term(true, true).is_none() || find_term(false, false).is_some() {
                    continue;
                }
                let role = filter.get_role(field.path);
                let term = find_term(true, role.names_parts);
                self.derived_keys.extend(term.map(|term| DerivedKey { ordinal, role, term }));
            }
        }
    }

    /// Adds the sources of `alternatives` among [`Self::derived_keys`].
    pub(super) fn expand_in_derived_keys(&mut self, alternatives: &[Alternative]) {
        for alternative in alternatives {
            let Pattern::Term { namespace: Namespace::Codes, text, is_prefix: true } =
                &alternative.pattern
            else {
                continue;
            };
            let mut zones = BTreeMap::<_, Vec<u32>>::new();
            for key in self.derived_keys.iter().filter(|key| key.term.starts_with(&**text)) {
                if let Some(zone) = find_zone(key.role, alternative.scope) {
                    zones.entry(zone).or_default().push(key.ordinal);
                }
            }
            for (zone, mut ordinals) in zones {
                ordinals.dedup();
                self.add_documents(alternative, zone, &ordinals);
            }
        }
    }
}
