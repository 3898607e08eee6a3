//! Termination and reload signals.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

/// Installs the handlers at once, and returns a future of the next SIGTERM or SIGINT.
pub fn listen_for_termination() -> io::Result<impl Future<Output = SignalKind>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => SignalKind::terminate(),
            _ = interrupt.recv() => SignalKind::interrupt(),
        }
    })
}

/// From this call on, SIGHUP no longer ends the process.
pub fn listen_for_hangup() -> io::Result<Signal> {
    signal(SignalKind::hangup())
}
