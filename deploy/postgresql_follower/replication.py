"""A replication connection, whose slot advances only through `confirm_lsn`.

psycopg2's `read_message` answers a keepalive by confirming the server's position, also while
earlier changes are unwritten. So the messages are exchanged through its libpq instead.
"""

import ctypes
import select
import struct
import threading
from typing import Any

import psycopg2
from psycopg2 import _psycopg, sql
from psycopg2.errorcodes import UNDEFINED_OBJECT
from psycopg2.extras import LogicalReplicationConnection

from . import FollowerError

STATUS_INTERVAL_SECONDS = 0.5
PG_DIAG_SQLSTATE = ord("C")

LIBPQ = ctypes.CDLL(_psycopg.__file__)
LIBPQ.PQgetResult.restype = ctypes.c_void_p
LIBPQ.PQerrorMessage.restype = LIBPQ.PQresultErrorField.restype = ctypes.c_char_p
LIBPQ.PQresultErrorField.argtypes = [ctypes.c_void_p, ctypes.c_int]


class MissingPublicationError(FollowerError):
    """The slot has a change from a time at which the publication did not exist."""


class ReplicationConnection:
    def __init__(self, parameters: dict[str, Any]) -> None:
        self.connection = psycopg2.connect(
            connection_factory=LogicalReplicationConnection, **parameters
        )
        self.cursor = self.connection.cursor()
        # SQL_ASCII disables the conversion, whose failure for one value would end every stream.
        self.cursor.execute(
            "SET statement_timeout = 0; SET lock_timeout = 0; SET client_encoding = SQL_ASCII"
        )
        self.handle = ctypes.c_void_p(self.connection.pgconn_ptr)
        self.lock, self.is_closed = threading.Lock(), threading.Event()
        self.confirmed_lsn = 0

    def fetch_history_id(self) -> str:
        """Returns an id that changes when a failover or restore may have undone commits."""
        self.cursor.execute("IDENTIFY_SYSTEM")
        system_id, timeline, *_ = self.cursor.fetchall()[0]
        return f"{system_id}_{timeline}"

    def create_temporary_slot(self) -> tuple[str, int]:
        """Returns its name and its confirmed LSN."""
        slot = f"follow_postgresql_{self.connection.info.backend_pid}"
        self.cursor.execute(
            f"CREATE_REPLICATION_SLOT {slot} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')"
        )
        high, low = self.cursor.fetchall()[0][1].split("/")
        return slot, int(high, 16) << 32 | int(low, 16)

    def drop_slot(self, slot: str) -> None:
        self.cursor.execute(sql.SQL("DROP_REPLICATION_SLOT {} WAIT").format(sql.Identifier(slot)))

    def start_streaming(self, slot: str, publication: bytes, confirmed_lsn: int) -> None:
        """`publication` and the messages have the database's encoding."""
        self.cursor.start_replication_expert(
            b"""START_REPLICATION SLOT "%s" LOGICAL 0/0 (proto_version '1', publication_names '"%s"')"""
            % (slot.encode(), publication.replace(b'"', b'""').replace(b"'", b"''"))
        )
        self.confirmed_lsn = confirmed_lsn
        threading.Thread(target=self.send_heartbeats, daemon=True).start()

    def send_heartbeats(self) -> None:
        """Answers keepalives, so that `wal_sender_timeout` does not end a long task."""
        while not self.is_closed.wait(STATUS_INTERVAL_SECONDS):
            self.confirm_lsn(0)

    def confirm_lsn(self, lsn: int) -> None:
        """Sends a standby status update. `read_message` reports a failed connection."""
        with self.lock:
            if self.is_closed.is_set():
                return
            self.confirmed_lsn = max(self.confirmed_lsn, lsn)
            status = struct.pack(">cQQQq?", b"r", *[self.confirmed_lsn] * 3, 0, False)
            LIBPQ.PQputCopyData(self.handle, status, len(status))
            LIBPQ.PQflush(self.handle)

    def read_buffered_message(self) -> bytes | None:
        buffer = ctypes.c_void_p()
        with self.lock:
            length = LIBPQ.PQgetCopyData(self.handle, ctypes.byref(buffer), True)
            if length == 0:
                is_open = LIBPQ.PQconsumeInput(self.handle)
                length = LIBPQ.PQgetCopyData(self.handle, ctypes.byref(buffer), True)
                length = length or (0 if is_open else -1)
            if length < 0:
                state = LIBPQ.PQresultErrorField(LIBPQ.PQgetResult(self.handle), PG_DIAG_SQLSTATE)
                cause = LIBPQ.PQerrorMessage(self.handle).decode(errors="replace")
                is_missing = state == UNDEFINED_OBJECT.encode()
                error_type = MissingPublicationError if is_missing else FollowerError
                raise error_type(f"the replication stream has ended. {cause}")
        if length == 0:
            return None
        message = ctypes.string_at(buffer, length)
        LIBPQ.PQfreemem(buffer)
        return message

    def read_message(self, timeout_seconds: float) -> bytes | None:
        """Returns an XLogData or keepalive message, or None if no complete one has arrived."""
        if message := self.read_buffered_message():
            return message
        select.select([self.connection], [], [], timeout_seconds)
        return self.read_buffered_message()

    def close(self) -> None:
        with self.lock:
            self.is_closed.set()
            self.connection.close()
