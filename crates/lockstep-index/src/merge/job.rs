//! Rewrites segments as one, and carries over the changes that they received meanwhile.

use std::io;

use croaring::Bitmap;

use crate::segment::{
    DocumentSource, MAX_SEGMENT_DOCUMENT_COUNT, Patch, ReadBuffers, SegmentBuilder,
};
use crate::text::TextMergeInput;
use crate::{IndexView, SegmentView};

/// The value of a deleted document in an ordinal map.
const DELETED_ORDINAL: u32 = u32::MAX;

/// Splits the segments of a group into runs that each fit one segment. Only the group of a task
/// with millions of documents has more than one run.
pub(crate) fn partition_inputs(
    mut segments: &[SegmentView],
) -> impl Iterator<Item = &[SegmentView]> {
    std::iter::from_fn(move || {
        let mut document_count = 0;
        let fitting = segments.iter().take_while(|segment| {
            document_count += segment.live_count();
            document_count <= MAX_SEGMENT_DOCUMENT_COUNT
        });
        segments.split_off(..fitting.count()).filter(|run| !run.is_empty())
    })
}

/// The live documents of several segments.
pub(crate) struct MergeSource<'a> {
    inputs: &'a [SegmentView],
    /// The input index and ordinal of each document, by ascending sequence.
    addresses: Vec<(u32, u32)>,
}

impl<'a> MergeSource<'a> {
    pub fn new(inputs: &'a [SegmentView]) -> Self {
        let mut addresses = Vec::new();
        for (input, input_index) in inputs.iter().zip(0_u32..) {
            addresses
                .extend(input.live().to_vec().into_iter().map(|ordinal| (input_index, ordinal)));
        }
        // The stable sort merges the ascending runs.
        addresses.sort_by_key(|&(input_index, ordinal)| {
            inputs[input_index as usize].get_sequence(ordinal)
        });
        Self { inputs, addresses }
    }

    fn locate_document(&self, ordinal: u32) -> (&SegmentView, u32) {
        let (input_index, input_ordinal) = self.addresses[ordinal as usize];
        (&self.inputs[input_index as usize], input_ordinal)
    }
}

impl DocumentSource for MergeSource<'_> {
    fn document_count(&self) -> u32 {
        self.addresses.len() as u32
    }

    fn get_sequence(&self, ordinal: u32) -> u64 {
        let (input, input_ordinal) = self.locate_document(ordinal);
        input.get_sequence(input_ordinal)
    }

    fn read_document<'a>(&'a self, ordinal: u32, buffers: &'a mut ReadBuffers) -> &'a str {
        let (input, input_ordinal) = self.locate_document(ordinal);
        input.load_document(input_ordinal, &mut buffers.stored);
        &buffers.stored
    }
}

/// A segment that is equivalent to `inputs`.
pub(crate) struct MergedSegment {
    inputs: Vec<SegmentView>,
    /// For each input, the output ordinal of each of its documents.
    ordinal_maps: Vec<Vec<u32>>,
    pub output: SegmentView,
}

impl MergedSegment {
    pub fn build(builder: SegmentBuilder, inputs: &[SegmentView]) -> io::Result<Self> {
        let source = MergeSource::new(inputs);
        let mut ordinal_maps: Vec<_> = inputs
            .iter()
            .map(|input| vec![DELETED_ORDINAL; input.document_count() as usize])
            .collect();
        for (&(input_index, input_ordinal), ordinal) in source.addresses.iter().zip(0..) {
            ordinal_maps[input_index as usize][input_ordinal as usize] = ordinal;
        }
        let text_inputs: Vec<_> = std::iter::zip(inputs, &ordinal_maps)
            .map(|(input, ordinal_map)| TextMergeInput { reader: input.text(), ordinal_map })
            .collect();
        let merge_text = || builder.merge_text(&text_inputs, source.document_count());
        let output = builder.build_segment_with(&source, merge_text)?;
        Ok(Self { inputs: inputs.to_vec(), ordinal_maps, output })
    }

    /// Applies the deletes and patches that the inputs have received in `index`. An input that
    /// `index` lacks is deleted or part of another merge, so the output drops its documents.
    pub fn catch_up(&mut self, builder: SegmentBuilder, index: &IndexView) -> io::Result<()> {
        let mut deleted = Bitmap::new();
        let mut patches = Vec::new();
        for (input, ordinal_map) in self.inputs.iter_mut().zip(&self.ordinal_maps) {
            let mut deleted_inputs = input.live().clone();
            match index.find_segment(input) {
                Some(current) => {
                    deleted_inputs.andnot_inplace(current.live());
                    let new_patches =
                        current.patches.list_patches_since(&input.patches).into_iter();
                    patches.extend(
                        new_patches
                            .map(|patch| Patch {
                                ordinal: ordinal_map[patch.ordinal as usize],
                                ..patch
                            })
                            .filter(|patch| patch.ordinal != DELETED_ORDINAL),
                    );
                    *input = current.clone();
                }
                None => input.delete_documents(&deleted_inputs),
            }
            deleted.extend(deleted_inputs.iter().map(|ordinal| ordinal_map[ordinal as usize]));
        }
        patches.sort_by_key(|patch| patch.ordinal);
        self.output.delete_documents(&deleted);
        self.output.add_patches(builder, &patches)
    }

    /// An upper bound on the patches that `catch_up` would apply.
    pub fn estimate_missing_patches(&self, index: &IndexView) -> usize {
        let estimate = |input: &SegmentView| {
            Some(index.find_segment(input)?.patches.estimate_patches_since(&input.patches))
        };
        self.inputs.iter().filter_map(estimate).sum()
    }

    /// Replaces the inputs in `index`, with which the output has caught up.
    pub fn install(&self, index: &mut IndexView) {
        let is_input =
            |segment: &SegmentView| self.inputs.iter().any(|input| input.is_same_segment(segment));
        let Some(position) = index.segments.iter().position(is_input) else { return };
        let mut output = self.output.clone();
        for input in index.segments.extract_if(.., |segment| is_input(segment)) {
            output.metadata.group = input.metadata.group;
            output.metadata.garbage_weight += input.metadata.garbage_weight;
        }
        index.segments.insert(position, output);
    }
}
