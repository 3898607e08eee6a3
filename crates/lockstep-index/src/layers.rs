//! The policy of every stack of immutable layers: patches, overlays and version floors.
//!
//! A stack lists its layers oldest first, and the newest layer that has a key wins. Sizes decrease
//! geometrically, so a lookup probes few layers and most updates copy only small ones.

/// The entries of a price list are smaller than this.
const BYTES_PER_ENTRY: usize = 96;

/// The length that a policy should see for `entry_count` entries of `size_bytes` in all. A few large
/// entries cost as much to copy as many small ones.
pub(crate) fn weigh_entries(entry_count: usize, size_bytes: usize) -> usize {
    entry_count.max(size_bytes / BYTES_PER_ENTRY)
}

#[derive(Clone, Copy)]
pub(crate) struct LayerPolicy {
    /// A layer merges with the newer ones unless it is this many times larger than their sum. A
    /// higher ratio means fewer layers to read and more merge work for each update.
    pub size_ratio: usize,
    /// An update copies no layer of this length, which bounds its duration.
    pub min_large_length: usize,
}

impl LayerPolicy {
    /// For a stack without background compaction: a large update also absorbs layers of its own size.
    pub fn scale_to_update(self, new_length: usize) -> Self {
        Self { min_large_length: self.min_large_length.max(new_length * 2), ..self }
    }

    /// The number of `layers` that an update of `new_length` entries leaves as they are. Its layer
    /// absorbs the others.
    pub fn count_kept_layers<Layer>(
        self,
        layers: &[Layer],
        get_length: impl Fn(&Layer) -> usize,
        mut new_length: usize,
    ) -> usize {
        let last_kept_index = layers.iter().map(get_length).rposition(|length| {
            let is_kept = length >= self.min_large_length.min(new_length * self.size_ratio);
            new_length += length;
            is_kept
        });
        last_kept_index.map_or(0, |index| index + 1)
    }

    /// The layers that are due to merge in the background: the longest run, up to the last large
    /// layer, whose first is within `size_ratio` of the others' sum.
    pub fn select_compaction_inputs<Layer>(
        self,
        layers: &[Layer],
        get_length: impl Fn(&Layer) -> usize,
    ) -> &[Layer] {
        let last_large_index =
            layers.iter().rposition(|layer| get_length(layer) >= self.min_large_length);
        let layers = &layers[..last_large_index.map_or(0, |index| index + 1)];
        let mut newer_length: usize = layers.iter().map(&get_length).sum();
        let start = layers.iter().map(get_length).position(|length| {
            newer_length -= length;
            length < newer_length * self.size_ratio
        });
        &layers[start.unwrap_or(layers.len())..]
    }
}

/// Replaces the run `inputs` by `output`, unless an update has changed that run.
pub(crate) fn replace_layer_run<Layer: Clone>(
    layers: &mut Vec<Layer>,
    (inputs, output): (&[Layer], &Layer),
    is_same_layer: impl Fn(&Layer, &Layer) -> bool,
) {
    let is_input_run =
        |run: &[Layer]| run.iter().zip(inputs).all(|(layer, input)| is_same_layer(layer, input));
    if let Some(start) = layers.windows(inputs.len()).position(is_input_run) {
        layers.splice(start..start + inputs.len(), [output.clone()]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn updates_absorb_small_layers_and_compaction_takes_the_large_ones() {
        let policy = LayerPolicy { size_ratio: 4, min_large_length: 100 };
        let layers = [5000, 300, 100, 50, 3];
        let count_kept = |policy: LayerPolicy, length| {
            policy.count_kept_layers(&layers, |&length| length, length)
        };
        assert_eq!([1, 10, 1000].map(|length| count_kept(policy, length)), [4, 3, 3]);
        assert_eq!(count_kept(policy.scale_to_update(1000), 1000), 1);
        assert_eq!(policy.select_compaction_inputs(&layers, |&length| length), [300, 100]);
        assert!(policy.select_compaction_inputs(&[5000, 400, 100], |&length| length).is_empty());
    }
}
