//! Host name resolution that outlasts an outage of the resolver.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// How long a connection waits for the resolver if earlier addresses are known. It is shorter than
/// the timeout of a vote.
const CACHED_LOOKUP_TIMEOUT: Duration = Duration::from_millis(200);
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
struct HostRecord {
    socket_addresses: Vec<SocketAddr>,
    /// Whether the last completed lookup has failed.
    is_failing: bool,
}

#[derive(Default)]
pub(super) struct Resolver {
    records: Mutex<HashMap<String, HostRecord>>,
    /// The addresses that stay resolved, although this node may not dial them until an election.
    peer_addresses: Mutex<Vec<String>>,
}

impl Resolver {
    /// Returns the current addresses of `address`, or the last known ones if its lookup fails.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let (cached, is_failing) = match self.records.lock().get(address) {
            Some(record) => (record.socket_addresses.clone(), record.is_failing),
            None => (Vec::new(), false),
        };
        if cached.is_empty() {
            return self.look_up_address(address).await;
        } else if is_failing && self.peer_addresses.lock().iter().any(|peer| peer == address) {
            // Each lookup could occupy a thread for the resolver's timeout, so only the refresh tries.
            return Ok(cached);
        }
        let lookup = timeout(CACHED_LOOKUP_TIMEOUT, self.look_up_address(address)).await;
        Ok(lookup.ok().and_then(Result::ok).unwrap_or(cached))
    }

    /// Returns the addresses that were not listed before.
    pub fn set_peer_addresses(&self, addresses: Vec<String>) -> Vec<String> {
        let previous = std::mem::replace(&mut *self.peer_addresses.lock(), addresses.clone());
        addresses.into_iter().filter(|address| !previous.contains(address)).collect()
    }

    /// Never returns.
    pub async fn run_refreshes(&self) {
        loop {
            sleep(REFRESH_INTERVAL).await;
            let addresses = self.peer_addresses.lock().clone();
            futures::future::join_all(addresses.iter().map(|a| self.look_up_address(a))).await;
        }
    }

    pub async fn look_up_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let result = tokio::net::lookup_host(address).await.map(Vec::from_iter).and_then(|found| {
            let error = || io::Error::other(format!("`{address}` resolves to no address"));
            Some(found).filter(|found| !found.is_empty()).ok_or_else(error)
        });
        let mut records = self.records.lock();
        let record = records.entry(address.to_owned()).or_default();
        let was_failing = std::mem::replace(&mut record.is_failing, result.is_err());
        match &result {
            Ok(found) => record.socket_addresses.clone_from(found),
            Err(error) if !was_failing => {
                let last_known = &record.socket_addresses;
                tracing::warn!(address, %error, ?last_known, "cannot resolve a peer's host name");
            }
            Err(_) => {}
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn failed_lookup_falls_back_to_the_last_known_address() {
        // An address without a port fails without a query.
        let (resolver, address) = (Resolver::default(), "peer");
        assert!(resolver.resolve_address(address).await.is_err());
        let expected = vec![SocketAddr::from(([127, 0, 0, 1], 7800))];
        resolver.records.lock().get_mut(address).unwrap().socket_addresses = expected.clone();
        assert_eq!(resolver.resolve_address(address).await.unwrap(), expected);
    }
}
