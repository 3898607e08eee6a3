//! Injects faults into the model engine, and reads what it has done.

use lockstep_types::{AppliedPosition, Digest};

use super::{IndexFault, ModelEngine, ReadFault};

impl ModelEngine {
    /// A restore may since have replaced that version with an older one.
    #[cfg(test)]
    pub fn get_max_published_task_count(&self) -> u64 {
        self.state.lock().max_published_task_count
    }

    /// Returns whether a snapshot was installed since the last call.
    pub fn take_installation_flag(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_installed_snapshot)
    }

    pub fn take_deleted_checkpoint(&self) -> Option<AppliedPosition> {
        self.state.lock().deleted_checkpoint.take()
    }

    pub fn inject_divergence(&self, wrong_content: Digest) {
        self.state.lock().wrong_content = Some(wrong_content);
    }

    #[cfg(test)]
    pub fn set_batches_stalled(&self, is_stalled: bool) {
        self.state.lock().is_stalled = is_stalled;
    }

    #[cfg(test)]
    pub fn are_large_merges_deferred(&self) -> bool {
        self.state.lock().are_large_merges_deferred
    }

    #[cfg(test)]
    pub fn list_prefix_sizes(&self) -> Vec<usize> {
        self.state.lock().prefix_sizes.values().copied().collect()
    }

    #[cfg(test)]
    pub fn list_prefix_upload_ids(&self) -> Vec<u128> {
        self.state.lock().prefix_sizes.keys().copied().collect()
    }

    pub fn set_read_fault(&self, fault: Option<ReadFault>) {
        self.state.lock().read_fault = fault;
    }

    pub fn get_read_fault(&self) -> Option<ReadFault> {
        self.state.lock().read_fault
    }

    #[cfg(test)]
    pub fn set_installation_hook(&self, hook: impl FnOnce() + Send + 'static) {
        self.state.lock().installation_hook = Some(Box::new(hook));
    }

    pub fn set_index_fault(&self, fault: Option<IndexFault>) {
        self.state.lock().index_fault = fault;
    }

    pub fn has_index_fault(&self, fault: IndexFault) -> bool {
        self.state.lock().index_fault == Some(fault)
    }

    /// Returns how often the committed checkpoint was loaded.
    #[cfg(test)]
    pub fn get_load_count(&self) -> u64 {
        self.state.lock().load_count
    }

    #[cfg(test)]
    pub fn get_panic_count(&self) -> u64 {
        self.state.lock().panic_count
    }

    #[cfg(test)]
    pub fn set_preparation_fault(&self, fault: Option<super::PreparationFault>) {
        self.state.lock().preparation_fault = fault;
    }

    /// Makes every task seem to read `size_bytes`.
    #[cfg(test)]
    pub fn set_min_task_bytes(&self, size_bytes: u64) {
        self.state.lock().min_task_bytes = size_bytes;
    }

    /// Returns the number of published tasks at the start of each preparation.
    #[cfg(test)]
    pub fn list_preparation_task_counts(&self) -> Vec<usize> {
        self.state.lock().preparation_task_counts.clone()
    }

    pub fn count_preparations(&self) -> usize {
        self.state.lock().preparations.len()
    }
}
