"""Extracts the changed keys from the messages of pgoutput, protocol version 1."""

import io
import struct
import time
from dataclasses import dataclass, field

from .replication import ReplicationConnection

MAX_BATCH_KEY_COUNT = 20_000
MAX_BATCH_BYTES = 32 << 20
MAX_BATCH_SECONDS = 0.5
XLOG_DATA_HEADER_BYTES = 25


@dataclass
class Changes:
    # The old and new keys of the changed rows, as text in the database's encoding.
    keys: set[bytes | None] = field(default_factory=set)
    xids: set[int] = field(default_factory=set)
    has_unknown_key: bool = False


def read_integer(stream: io.BytesIO, byte_count: int) -> int:
    return int.from_bytes(stream.read(byte_count), "big")


def read_string(stream: io.BytesIO) -> bytes:
    return b"".join(iter(lambda: stream.read(1), b"\0"))


class ChangeReader:
    def __init__(self, connection: ReplicationConnection, key_column: bytes, lsn: int) -> None:
        self.connection, self.key_column = connection, key_column
        # The key's column index for each relation OID, or None if its messages can lack the key.
        self.key_indexes: dict[int, int | None] = {}
        # The xid of the transaction that is being read.
        self.xid: int | None = None
        # Every transaction that committed before this LSN has been read.
        self.lsn = lsn

    def read_relation(self, stream: io.BytesIO) -> None:
        oid, _schema, _name = read_integer(stream, 4), read_string(stream), read_string(stream)
        _replica_identity = stream.read(1)
        names, identity_names = [], []
        for _ in range(read_integer(stream, 2)):
            flags, name, _type = read_integer(stream, 1), read_string(stream), stream.read(8)
            names.append(name)
            if flags & 1:
                identity_names.append(name)
        # A relation without a replica identity has only insertions.
        has_key = self.key_column in (identity_names or names)
        self.key_indexes[oid] = names.index(self.key_column) if has_key else None

    def read_row_change(self, stream: io.BytesIO, changes: Changes) -> None:
        key_index = self.key_indexes[read_integer(stream, 4)]
        if key_index is None:
            changes.has_unknown_key = True
            return
        while tuple_kind := stream.read(1):
            for index in range(read_integer(stream, 2)):
                value_kind = stream.read(1)
                value = stream.read(read_integer(stream, 4)) if value_kind == b"t" else None
                # An unchanged TOAST value ("u") is in the old tuple.
                if index != key_index or value_kind == b"u":
                    continue
                if value is not None or tuple_kind == b"N":
                    changes.keys.add(value)

    def read_message(self, message: bytes, changes: Changes) -> None:
        if message.startswith(b"k"):
            if self.xid is None:
                self.lsn = max(self.lsn, struct.unpack_from(">Q", message, 1)[0])
            return
        stream = io.BytesIO(message)
        stream.seek(XLOG_DATA_HEADER_BYTES)
        # A truncation changes the table's definition, so its transaction's xid suffices.
        match stream.read(1):
            case b"B":
                _lsn, _time, self.xid = struct.unpack(">QqI", stream.read(20))
            case b"C":
                _flags, _commit_lsn, end_lsn = struct.unpack(">BQQ", stream.read(17))
                self.xid, self.lsn = None, max(self.lsn, end_lsn)
            case b"R":
                self.read_relation(stream)
            case b"I" | b"U" | b"D":
                self.read_row_change(stream, changes)
        if self.xid is not None:
            changes.xids.add(self.xid)

    def read_changes(self, is_waiting: bool) -> Changes:
        """Returns a bounded batch. With `is_waiting`, it waits briefly for a first transaction."""
        changes, byte_count = Changes(), 0
        deadline = time.monotonic() + MAX_BATCH_SECONDS
        while len(changes.keys) < MAX_BATCH_KEY_COUNT and byte_count < MAX_BATCH_BYTES:
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                break
            expects_message = self.xid is not None or (is_waiting and not changes.xids)
            if message := self.connection.read_message(remaining_seconds if expects_message else 0):
                self.read_message(message, changes)
                byte_count += len(message)
            elif not expects_message:
                break
        return changes
