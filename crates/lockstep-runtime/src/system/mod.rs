//! The production implementations of the runtime interfaces.

use std::io;

use crate::Runtime;

/// Creates the runtime of a real node, inside the tokio runtime that will drive its sockets.
///
/// `listener` accepts peer connections. With a `cluster_secret`, peers authenticate each other and
/// encrypt with TLS keys derived from it; without one, traffic is plain TCP.
pub fn create_runtime(
    listener: std::net::TcpListener,
    cluster_secret: Option<&str>,
) -> io::Result<Runtime> {
    let _ = (listener, cluster_secret);
    todo!()
}
