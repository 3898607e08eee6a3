//! Binds each peer message to its lane and its handler.

use bytes::Bytes;
use lockstep_runtime::{Lane, Request};

use crate::messages::{
    AnnounceUpload, CheckSpace, ChunkLocation, LocateChunk, ProbePayload, ReadChunk, RelayChunk,
    ReportUpload, StorePayload, StoreStatus,
};
use crate::{PayloadError, PayloadStore, relay};

macro_rules! define_services {
    ($($request:ty => $response:ty, $service:literal, $lane:ident, $handler:path;)*) => {
        $(impl Request for $request {
            type Response = Result<$response, PayloadError>;
            const SERVICE: &'static str = $service;
            const LANE: Lane = Lane::$lane;
        })*

        pub(crate) fn register_services(store: &PayloadStore) {
            $(let handler_store = store.clone();
            store.state.endpoint.register_service(move |request: $request| {
                let store = handler_store.clone();
                async move { $handler(&store, request).await }
            });)*
        }
    };
}

define_services! {
    AnnounceUpload => (), "payload.announce", Payload, relay::handle_announce;
    LocateChunk => Option<ChunkLocation>, "payload.locate", Payload, PayloadStore::handle_locate;
    ReportUpload => (), "payload.report", Payload, PayloadStore::handle_report;
    CheckSpace => (), "payload.space", Payload, PayloadStore::handle_space_check;
    ReadChunk => Bytes, "payload.read", Bulk, relay::handle_read;
    ProbePayload => Bytes, "payload.probe", Payload, relay::handle_read;
    RelayChunk => Bytes, "payload.relay", Relay, relay::handle_read;
    StorePayload => StoreStatus, "payload.store", Payload, PayloadStore::handle_store;
}
