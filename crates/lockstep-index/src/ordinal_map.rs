//! The renumbering of documents in a merge.

use crate::parallel::yield_periodically;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

/// Maps the ordinals of a merge's inputs to those of its output, and back. The inputs interleave,
/// but the documents of one input keep their order.
pub struct OrdinalMap {
    /// The output ordinals of all inputs, concatenated.
    targets: Vec<u32>,
    /// The start of each input in `targets`, and the length of `targets`.
    input_starts: Vec<u32>,
    /// For each output ordinal, its index in `targets`.
    sources: Vec<u32>,
}

impl OrdinalMap {
    /// The output ordinal of a document that the merge drops.
    pub const DELETED: u32 = u32::MAX;

    /// Each input is its document count and the `(sequence, ordinal)` of the documents to keep,
    /// both ascending. Output ordinals ascend with the sequence.
    pub fn new<Documents: Iterator<Item = (u64, u32)>>(
        inputs: impl Iterator<Item = (u32, Documents)>,
    ) -> Self {
        let (mut input_starts, mut cursors, mut heap) = (vec![0], Vec::new(), BinaryHeap::new());
        for (input, (document_count, mut documents)) in inputs.enumerate() {
            input_starts.push(input_starts[input] + document_count);
            heap.extend(documents.next().map(|document| Reverse((document, input))));
            cursors.push(documents);
        }
        let mut targets = vec![Self::DELETED; input_starts[cursors.len()] as usize];
        let mut sources = Vec::with_capacity(targets.len());
        while let Some(mut first) = heap.peek_mut() {
            yield_periodically(sources.len());
            let Reverse(((_, ordinal), input)) = *first;
            let index = input_starts[input] + ordinal;
            targets[index as usize] = sources.len() as u32;
            sources.push(index);
            match cursors[input].next() {
                Some(document) => *first = Reverse((document, input)),
                None => drop(PeekMut::pop(first)),
            }
        }
        Self { targets, input_starts, sources }
    }

    /// The number of documents in the output.
    pub fn document_count(&self) -> u32 {
        self.sources.len() as u32
    }

    /// The output ordinal of each document of `input`, or [`Self::DELETED`].
    #[inline]
    pub fn get_input_map(&self, input: usize) -> &[u32] {
        &self.targets[self.input_starts[input] as usize..self.input_starts[input + 1] as usize]
    }

    /// The input and the ordinal in it of an output document.
    #[inline]
    pub fn get_source(&self, ordinal: u32) -> (usize, u32) {
        let index = self.sources[ordinal as usize];
        let input = self.input_starts.partition_point(|&start| start <= index) - 1;
        (input, index - self.input_starts[input])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_interleave_by_sequence() {
        let inputs = [(3, vec![(10, 0), (30, 2)]), (0, vec![]), (2, vec![(5, 0), (20, 1)])];
        let map =
            OrdinalMap::new(inputs.into_iter().map(|(count, kept)| (count, kept.into_iter())));
        assert_eq!(map.get_input_map(0), [1, OrdinalMap::DELETED, 3]);
        assert_eq!(map.get_input_map(2), [0, 2]);
        let sources = (0..map.document_count()).map(|ordinal| map.get_source(ordinal));
        assert_eq!(Vec::from_iter(sources), [(2, 0), (0, 0), (2, 1), (0, 2)]);
    }
}
