//! Termination signals.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Installs the handlers at once, and returns a future of the next SIGTERM or SIGINT.
pub fn listen_for_termination() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
