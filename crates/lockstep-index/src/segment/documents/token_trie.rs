//! A double-array trie that finds the longest token at the start of a text.
//!
//! The OnPair crate encodes only with a dictionary that the same process has just trained. This
//! trie lets later segments use a stored one.

use std::collections::VecDeque;

const NO_PARENT: u64 = (1 << 24) - 1;

/// From the low bits up: the slot of the parent (24 bits), the slot of the child with byte 0
/// (24 bits), and the code of the longest token that is a prefix of this node (16 bits).
#[derive(Clone, Copy)]
struct Slot(u64);

impl Slot {
    fn get_parent(self) -> usize {
        (self.0 & NO_PARENT) as usize
    }

    fn get_base(self) -> usize {
        (self.0 >> 24 & NO_PARENT) as usize
    }

    fn get_code(self) -> u16 {
        (self.0 >> 48) as u16
    }

    fn is_free(self) -> bool {
        self.0 == NO_PARENT
    }
}

pub(super) struct TokenTrie {
    /// The root is slot 0, and no base is 0, except that of a leaf.
    slots: Vec<Slot>,
}

impl TokenTrie {
    /// `tokens` has each token with its code, and includes every single byte.
    pub fn new(mut tokens: Vec<(&[u8], u16)>) -> Self {
        /// A node with several children looks this far back for free slots.
        const MAX_SEARCH_DISTANCE: usize = 1024;

        tokens.sort_unstable();
        let mut slots = vec![Slot(NO_PARENT); 257];
        let (mut first_free, mut end) = (256, 256_usize);
        // Breadth first, which keeps the frequent short prefixes in few cache lines.
        let mut queue = VecDeque::from([(0, 0, &tokens[..])]);
        let mut children = Vec::new();
        while let Some((node, depth, tokens)) = queue.pop_front() {
            let longer = &tokens[tokens.partition_point(|(token, _)| token.len() == depth)..];
            children.clear();
            children.extend(longer.chunk_by(|left, right| left.0[depth] == right.0[depth]));
            let get_label = |child: &[(&[u8], u16)]| usize::from(child[0].0[depth]);
            let Some(first_label) = children.first().map(|child| get_label(child)) else {
                continue;
            };
            slots.resize(slots.len().max(end + 512), Slot(NO_PARENT));
            while !slots[first_free].is_free() {
                first_free += 1;
            }
            let start = match children.len() {
                1 => first_free,
                _ => first_free.max(end.saturating_sub(MAX_SEARCH_DISTANCE)),
            };
            let fits = |base: &usize| {
                children.iter().all(|child| slots[base + get_label(child)].is_free())
            };
            let base = (start - first_label..).find(fits).expect("the last slots are free");
            slots[node].0 |= (base as u64) << 24;
            for &child in &children {
                let (slot, (token, code)) = (base + get_label(child), child[0]);
                let code = if token.len() == depth + 1 { code } else { slots[node].get_code() };
                slots[slot] = Slot(node as u64 | u64::from(code) << 48);
                end = end.max(slot + 1);
                queue.push_back((slot, depth + 1, child));
            }
        }
        slots.resize(end + 256, Slot(NO_PARENT));
        slots.shrink_to_fit();
        Self { slots }
    }

    /// Returns the code of the longest token that `text`, which is not empty, starts with.
    #[inline]
    pub fn find_longest_token(&self, text: &[u8]) -> u16 {
        let (mut index, mut slot) = (0, self.slots[0]);
        for &byte in text {
            let child_index = slot.get_base() + usize::from(byte);
            let child = self.slots[child_index];
            if child.get_parent() != index {
                break;
            }
            (index, slot) = (child_index, child);
        }
        slot.get_code()
    }
}
