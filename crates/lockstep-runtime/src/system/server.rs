//! The accepting side of the TCP transport.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};

use super::connection::{self, Frame, MIN_IDLE_TIMEOUT_SECONDS};
use super::handshake::{HandshakeError, Session, Side, open_session};
use super::tls::ClusterSecrets;
use crate::RequestHandler;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long the calls on a connection may continue after its secret was removed.
const REMOVED_SECRET_TIMEOUT: Duration = Duration::from_secs(30);

type HandlerSlot = Option<Arc<dyn RequestHandler>>;

/// Dropping the server closes its listener and its connections.
pub(super) struct Server {
    handler: watch::Sender<HandlerSlot>,
    accept_task: AbortHandle,
}

impl Server {
    pub fn start(listener: std::net::TcpListener, secrets: ClusterSecrets) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let (handler, receiver) = watch::channel(None);
        let accept_task =
            tokio::spawn(accept_connections(listener, secrets, receiver)).abort_handle();
        Ok(Self { handler, accept_task })
    }

    pub fn set_handler(&self, handler: Arc<dyn RequestHandler>) {
        self.handler.send_replace(Some(handler));
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.accept_task.abort();
    }
}

async fn accept_connections(
    listener: TcpListener,
    secrets: ClusterSecrets,
    mut handler: watch::Receiver<HandlerSlot>,
) {
    if handler.wait_for(Option::is_some).await.is_err() {
        return;
    }
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                let (secrets, handler) = (secrets.clone(), handler.clone());
                connections.spawn(async move {
                    if let Err(error) = serve_connection(stream, secrets, handler).await {
                        tracing::debug!(%address, %error, "incoming peer connection closed");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn serve_connection(
    stream: TcpStream,
    secrets: ClusterSecrets,
    handler: watch::Receiver<HandlerSlot>,
) -> Result<(), HandshakeError> {
    let Session { stream, idle_timeout, secret_id } =
        open_session(stream, Side::Acceptor, &secrets.get_credentials(), MIN_IDLE_TIMEOUT_SECONDS)
            .await?;
    let (responses, outgoing) = connection::create_frame_queue();
    let exchange =
        connection::exchange_frames(stream, idle_timeout, outgoing, |Frame { call_id, body }| {
            let Some(handler) = handler.borrow().clone() else { return };
            let responses = responses.clone();
            tokio::spawn(async move {
                let body = handler.handle_request(body).await;
                // An error means that the connection has closed, which the caller observes too.
                let _ = responses.send(Frame { call_id, body }).await;
            });
        });
    let revocation = async {
        secrets.wait_for_removal(secret_id).await;
        if secret_id.is_some() {
            tokio::time::sleep(REMOVED_SECRET_TIMEOUT).await;
        }
    };
    tokio::select! {
        result = exchange => Ok(result?),
        () = revocation => Ok(()),
    }
}
