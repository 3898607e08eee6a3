//! Dotted paths. The key `a.b` and the key `b` in the object `a` have the same path.

/// Whether `path` is `attribute` or is nested inside it.
pub fn is_path_within(path: &str, attribute: &str) -> bool {
    path == attribute || strip_parent_path(path, attribute).is_some()
}

/// Returns the part of `path` below `parent`, if it is nested inside it.
pub fn strip_parent_path<'a>(path: &'a str, parent: &str) -> Option<&'a str> {
    path.strip_prefix(parent)?.strip_prefix('.')
}

/// Returns the part of `path` before its first dot.
pub fn get_top_level_name(path: &str) -> &str {
    path.split_once('.').map_or(path, |(name, _)| name)
}

/// Iterates over the paths that `path` is nested in, outermost first.
pub fn iterate_parent_paths(path: &str) -> impl DoubleEndedIterator<Item = &str> + Clone {
    path.match_indices('.').map(|(end, _)| &path[..end])
}

/// Matches `path` against a pattern with an optional `*` at either end.
pub fn matches_attribute_pattern(path: &str, pattern: &str) -> bool {
    match (pattern.strip_prefix('*'), pattern.strip_suffix('*')) {
        (Some(suffix), Some(_)) => path.contains(suffix.strip_suffix('*').unwrap_or(suffix)),
        (Some(suffix), None) => path.ends_with(suffix),
        (None, Some(prefix)) => path.starts_with(prefix),
        (None, None) => path == pattern,
    }
}

/// Equal for names that differ only in letter case, white space, hyphens and underscores.
pub fn normalize_attribute_name(name: &str) -> String {
    let is_separator = |character: char| {
        character.is_whitespace()
            || matches!(character, '_' | '-' | '\u{ad}' | '\u{200b}' | '\u{2010}'..='\u{2015}')
    };
    name.to_lowercase().replace(is_separator, "")
}
