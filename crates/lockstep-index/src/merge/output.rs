//! Rewrites segments as one, and carries over the changes that they received meanwhile.

use std::io;

use croaring::Bitmap;

use crate::segment::{MergeSource, Patch, SegmentBuilder};
use crate::{IndexView, OrdinalMap, SegmentView};

/// Splits the segments of a group into runs that have one segment, or satisfy `fits_one_segment`.
pub(super) fn partition_inputs(
    mut segments: &[SegmentView],
    fits_one_segment: impl Fn(&[SegmentView]) -> bool,
) -> impl Iterator<Item = &[SegmentView]> {
    std::iter::from_fn(move || {
        let lengths =
            (2..=segments.len()).take_while(|&length| fits_one_segment(&segments[..length]));
        segments.split_off(..lengths.last().unwrap_or(1))
    })
}

/// A segment that is equivalent to `inputs`.
pub(super) struct MergedSegment {
    inputs: Vec<SegmentView>,
    map: OrdinalMap,
    pub output: SegmentView,
}

impl MergedSegment {
    pub fn build(
        builder: SegmentBuilder,
        inputs: &[SegmentView],
        is_fold: bool,
    ) -> io::Result<Self> {
        let (output, source);
        if is_fold {
            source = MergeSource::with_deleted_documents(&inputs[0]);
            output = builder.fold_patches(&source)?;
        } else {
            source = MergeSource::new(inputs);
            output = builder.merge_segments(&source)?;
        }
        Ok(Self { inputs: inputs.to_vec(), map: source.map, output })
    }

    /// Applies the deletes and patches that the inputs have received in `segments`. An input
    /// that is not among them is deleted or part of another merge, so the output drops its documents.
    pub fn catch_up(
        &mut self,
        builder: SegmentBuilder,
        segments: &[SegmentView],
    ) -> io::Result<()> {
        let mut deleted = Bitmap::new();
        let mut patches = Vec::new();
        for (input_index, input) in self.inputs.iter_mut().enumerate() {
            let ordinal_map = self.map.get_input_map(input_index);
            let mut deleted_inputs = input.live().clone();
            match segments.iter().find(|segment| segment.is_same_segment(input)) {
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
                            .filter(|patch| patch.ordinal != OrdinalMap::DELETED),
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
