//! Keeps a replica's own checkpoint beside a copied one that is ahead of its log.
//!
//! After `trust-disk` on an old image, the next leader lacks the batches of the copy. The replaced
//! checkpoint may then be the only one in the cluster that continues the log.

use lockstep_runtime::Priority;
use lockstep_types::{Checkpoint, EngineError};

use crate::replica::{DigestCheck, ReplicaContext, ReplicaState, verify_position};

pub(crate) fn verify_checkpoint(context: &ReplicaContext, checkpoint: &Checkpoint) -> DigestCheck {
    context.consensus.read_state(|state| verify_position(state, checkpoint.position))
}

/// Call it under the checkpoint lock, before `target` is installed. An earlier copy that the log has
/// not confirmed replaces no fallback.
pub(super) async fn store_fallback(
    context: &ReplicaContext,
    state: &ReplicaState,
    target: &Checkpoint,
) -> Result<(), EngineError> {
    let Some(committed) = context.engine.get_committed_checkpoint() else { return Ok(()) };
    let is_usable = match verify_checkpoint(context, &committed) {
        DigestCheck::Matches => true,
        DigestCheck::Unfinished => context.engine.get_fallback_checkpoint().is_none(),
        DigestCheck::Differs | DigestCheck::BelowFloor => false,
    };
    let is_restoring = state.get_progress().pending_restore.is_some();
    if !is_usable || is_restoring || verify_checkpoint(context, target) != DigestCheck::Unfinished {
        return Ok(());
    }
    context
        .call_engine(Priority::Foreground, |engine| engine.set_fallback_checkpoint(Some(committed)))
        .await
}

/// Deletes the fallback once the log confirms the published version, or cannot continue the fallback.
pub(crate) async fn delete_obsolete_fallback(
    context: &ReplicaContext,
    state: &ReplicaState,
) -> Result<(), EngineError> {
    let _guard = state.lock_checkpoint().await;
    let fallback = context.engine.get_fallback_checkpoint();
    let check = fallback.map(|fallback| verify_checkpoint(context, &fallback));
    let is_obsolete = matches!(check, Some(DigestCheck::Differs | DigestCheck::BelowFloor))
        || state.get_progress().has_verified_base();
    if is_obsolete { delete_fallback(context).await } else { Ok(()) }
}

pub(crate) async fn delete_fallback(context: &ReplicaContext) -> Result<(), EngineError> {
    if context.engine.get_fallback_checkpoint().is_none() {
        return Ok(());
    }
    context.call_engine(Priority::Foreground, |engine| engine.set_fallback_checkpoint(None)).await
}
