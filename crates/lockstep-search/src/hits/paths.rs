//! What a request does with each attribute, decided once for all of its documents.
//!
//! Documents tend to list the same keys in the same order. So each path records the one that
//! followed it last, and finding the next path is usually one comparison of its key.

use std::ops::Range;

use lockstep_index::RawField;

/// Beyond either limit, a path is removed after its value.
const MAX_RETAINED_PATH_COUNT: usize = 1024;
const MAX_RETAINED_TEXT_BYTES: usize = 64 << 10;
/// An unexpected key is compared with this many paths, and otherwise gets a new one.
const MAX_SEARCHED_PATH_COUNT: usize = 64;

/// An index into the paths of a table.
pub(super) type PathId = usize;

struct Path<Rule> {
    /// `None` at the top level.
    parent: Option<PathId>,
    /// The range of `"key":` in the table's text. The dotted path follows it.
    key: Range<usize>,
    path_end: usize,
    /// The paths that were last seen after this one in its object, and first in its value.
    successor: PathId,
    first_child: PathId,
    rule: Rule,
}

pub(super) struct PathTable<Rule> {
    paths: Vec<Path<Rule>>,
    text: String,
    first_path: PathId,
}

impl<Rule> Default for PathTable<Rule> {
    fn default() -> Self {
        Self { paths: Vec::new(), text: String::new(), first_path: 0 }
    }
}

impl<Rule> PathTable<Rule> {
    /// Returns the path of `member` and its value. `previous` is the member before it in the object
    /// at `parent`. [`Self::release_path`] must follow once the value is written.
    #[inline(always)]
    pub fn find_path<'a>(
        &mut self,
        (parent, previous): (Option<PathId>, Option<PathId>),
        member: &'a str,
        create_rule: impl FnOnce(&str) -> Rule,
    ) -> Option<(PathId, &'a str)> {
        let mut id = *self.get_prediction(parent, previous);
        if !self.paths.get(id).is_some_and(|path| self.is_path_of(path, parent, member)) {
            id = self.search_or_add_path(parent, member, create_rule)?;
            *self.get_prediction(parent, previous) = id;
        }
        Some((id, &member[self.paths[id].key.len()..]))
    }

    #[inline(always)]
    fn get_prediction(&mut self, parent: Option<PathId>, previous: Option<PathId>) -> &mut PathId {
        match (previous, parent) {
            (Some(previous), _) => &mut self.paths[previous].successor,
            (None, Some(parent)) => &mut self.paths[parent].first_child,
            (None, None) => &mut self.first_path,
        }
    }

    #[inline(always)]
    fn is_path_of(&self, path: &Path<Rule>, parent: Option<PathId>, member: &str) -> bool {
        path.parent == parent
            && member.as_bytes().starts_with(&self.text.as_bytes()[path.key.clone()])
    }

    #[inline(never)]
    fn search_or_add_path(
        &mut self,
        parent: Option<PathId>,
        member: &str,
        create_rule: impl FnOnce(&str) -> Rule,
    ) -> Option<PathId> {
        let field = RawField::from_member(member)?;
        let key = &member[..member.len() - field.value.len()];
        let mut searched = self.paths.iter().take(MAX_SEARCHED_PATH_COUNT);
        if let Some(id) =
            searched.position(|it| it.key.len() == key.len() && self.is_path_of(it, parent, key))
        {
            return Some(id);
        }
        if self.paths.is_empty() {
            self.paths.reserve(16);
            self.text.reserve(512);
        }
        let (id, key_range) = (self.paths.len(), self.text.len()..self.text.len() + key.len());
        self.text.push_str(key);
        if let Some(Path { key, path_end, .. }) = parent.map(|parent| &self.paths[parent]) {
            self.text.extend_from_within(key.end..*path_end);
            self.text.push('.');
        }
        self.text.push_str(&field.name());
        self.paths.push(Path {
            parent,
            rule: create_rule(&self.text[key_range.end..]),
            key: key_range,
            path_end: self.text.len(),
            successor: id + 1,
            first_child: id + 1,
        });
        Some(id)
    }

    /// Returns `id`, unless the table is full and has removed that path.
    #[inline(always)]
    pub fn release_path(&mut self, id: PathId) -> Option<PathId> {
        let Path { ref key, path_end, .. } = self.paths[id];
        if id < MAX_RETAINED_PATH_COUNT && path_end <= MAX_RETAINED_TEXT_BYTES {
            return Some(id);
        }
        self.text.truncate(key.start);
        self.paths.truncate(id);
        None
    }

    #[inline(always)]
    pub fn get_rule(&self, id: PathId) -> &Rule {
        &self.paths[id].rule
    }

    #[inline(always)]
    pub fn get_dotted_path(&self, id: PathId) -> &str {
        let Path { ref key, path_end, .. } = self.paths[id];
        &self.text[key.end..path_end]
    }
}
