//! The recent deletes of a segment, from which data derived from an older live set is updated.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use croaring::Bitmap;

/// A longer log starts anew, which bounds its memory and the recursion that drops it.
const MAX_ENTRY_COUNT: u32 = 2048;
/// Following a link of the log costs about as much as reading this many of its ordinals.
const ENTRY_COST: usize = 8;
/// An entry with this many documents keeps their bitmap, whose use costs as much as reading one ordinal
/// for each `BITMAP_DOCUMENTS_PER_ORDINAL`.
const MIN_BITMAP_CARDINALITY: u64 = 1024;
const BITMAP_DOCUMENTS_PER_ORDINAL: usize = 8;

/// Identifies one live set in the process. A later set has a larger id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LiveSetId(u64);

enum Deletes {
    Ordinals(Vec<u32>),
    Bitmap(Box<Bitmap>),
}

/// The last entry of a persistent list. Versions share the entries of their common ancestors.
pub(crate) struct DeleteLog {
    pub id: LiveSetId,
    /// The documents that were live in `previous`, and are not in this set.
    deletes: Deletes,
    previous: Option<Arc<Self>>,
    entry_count: u32,
}

impl DeleteLog {
    /// `ancestor` is the log of an earlier set and the documents deleted since.
    pub fn new(ancestor: Option<(&Arc<Self>, &Bitmap)>) -> Arc<Self> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let ancestor = ancestor.filter(|(log, _)| log.entry_count < MAX_ENTRY_COUNT);
        Arc::new(Self {
            id: LiveSetId(NEXT_ID.fetch_add(1, Relaxed)),
            deletes: match ancestor {
                Some((_, deleted)) if deleted.cardinality() >= MIN_BITMAP_CARDINALITY => {
                    Deletes::Bitmap(deleted.clone().into())
                }
                _ => Deletes::Ordinals(ancestor.map_or_else(Vec::new, |(_, it)| it.to_vec())),
            },
            previous: ancestor.map(|(log, _)| log.clone()),
            entry_count: ancestor.map_or(1, |(log, _)| log.entry_count + 1),
        })
    }

    /// Returns the documents deleted since the set `id`, or `None` if it is not in the log or
    /// reaching it costs more than reading `max_cost` ordinals.
    pub fn list_deletes_since(&self, id: LiveSetId, mut max_cost: usize) -> Option<Bitmap> {
        let (mut entry, mut ordinals, mut bitmaps) = (self, Vec::new(), Vec::new());
        while entry.id != id {
            let cost = match &entry.deletes {
                Deletes::Ordinals(deleted) => {
                    ordinals.extend_from_slice(deleted);
                    deleted.len()
                }
                Deletes::Bitmap(deleted) => {
                    bitmaps.push(deleted);
                    deleted.cardinality() as usize / BITMAP_DOCUMENTS_PER_ORDINAL
                }
            };
            max_cost = max_cost.checked_sub(cost + ENTRY_COST)?;
            entry = entry.previous.as_deref().filter(|previous| previous.id.0 >= id.0)?;
        }
        ordinals.sort();
        Some(bitmaps.into_iter().fold(Bitmap::of(&ordinals), |all, deleted| all.or(deleted)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_the_deletes_since_ancestors_only() {
        let extend_log = |log: &_, ordinal| DeleteLog::new(Some((log, &Bitmap::of(&[ordinal]))));
        let root = DeleteLog::new(None);
        let parent = extend_log(&root, 7);
        let (sibling, log) = (extend_log(&parent, 1), extend_log(&parent, 2));
        let list_deletes = |id, max_cost| Some(log.list_deletes_since(id, max_cost)?.to_vec());
        assert_eq!(list_deletes(log.id, 0), Some(vec![]));
        assert_eq!(list_deletes(root.id, 100), Some(vec![2, 7]));
        assert_eq!(list_deletes(root.id, ENTRY_COST + 1), None);
        assert_eq!(list_deletes(sibling.id, 100), None);
        assert_eq!(parent.list_deletes_since(log.id, 100), None);

        let feed = Bitmap::from_iter((0..MIN_BITMAP_CARDINALITY as u32).map(|it| 10 + 3 * it));
        let after_feed = extend_log(&DeleteLog::new(Some((&log, &feed))), 11);
        let expected = Bitmap::of(&[2, 11]).or(&feed);
        let max_cost = feed.cardinality() as usize / 4;
        assert_eq!(after_feed.list_deletes_since(parent.id, max_cost), Some(expected));
        assert_eq!(after_feed.list_deletes_since(parent.id, max_cost / 4), None);

        let long_log = (0..MAX_ENTRY_COUNT).fold(root.clone(), |log, n| extend_log(&log, n));
        assert_eq!(long_log.list_deletes_since(root.id, usize::MAX), None);
    }
}
