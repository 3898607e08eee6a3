"""The SQL session: its slot, and reads of committed data that a crash cannot take back."""

import hashlib
import re
import tempfile
from collections.abc import Collection, Iterator
from typing import IO, Any

import psycopg2
from psycopg2 import sql
from psycopg2.extensions import parse_dsn

from . import FollowerError, iterate_attempts

MAX_BUFFER_BYTES = 64 << 20
SLOT_NAME_PATTERN = re.compile("[a-z0-9_]{1,63}")
BACKSLASH = ord("\\")
COPY_ESCAPE_PATTERN = re.compile(rb"\\(.)")
COPY_ESCAPES = {b"b": b"\b", b"f": b"\f", b"n": b"\n", b"r": b"\r", b"t": b"\t", b"v": b"\v"}
# These notice a dead server within 30 s. The connection string overrides them.
CONNECTION_DEFAULTS: dict[str, Any] = {
    "connect_timeout": 10,
    "fallback_application_name": "follow-postgresql",
    "keepalives_count": 3,
    "keepalives_idle": 10,
    "keepalives_interval": 5,
    "tcp_user_timeout": 30_000,
}
# `lock_timeout` is below the default `deadlock_timeout`, so that a read never aborts a migration.
# The TCP settings release the advisory lock of a dead host.
SESSION_SETTINGS = """
    SET jit = off; SET row_security = off; SET lock_timeout = '500ms'; SET statement_timeout = 0;
    SET idle_session_timeout = 0; SET tcp_user_timeout = '30s';
    SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3"""


def is_visible(snapshot: str, xids: Collection[int]) -> bool:
    """Returns whether a `pg_snapshot` includes the committed transactions with 32-bit `xids`."""
    _xmin, xmax, running = snapshot.split(":")
    running_xids = {int(xid) % 2**32 for xid in running.split(",") if xid}
    last_xid = int(xmax) - 1
    return all(xid not in running_xids and (last_xid - xid) % 2**32 < 2**31 for xid in xids)


def unescape_field(field: bytes) -> bytes | None:
    if field == rb"\N":
        return None
    return COPY_ESCAPE_PATTERN.sub(lambda match: COPY_ESCAPES.get(match[1], match[1]), field)


def parse_copy(file: IO[bytes]) -> Iterator[list[bytes | None]]:
    """Yields the rows of a COPY in text format, and closes `file`."""
    with file:
        file.seek(0)
        for line in file:
            fields = line[:-1].split(b"\t")
            yield [unescape_field(field) if BACKSLASH in field else field for field in fields]


class Database:
    def __init__(self, dsn: str, slot: str) -> None:
        if not SLOT_NAME_PATTERN.fullmatch(slot):
            raise FollowerError(f"--slot is {slot!r}, expected {SLOT_NAME_PATTERN.pattern}")
        self.slot = slot
        self.parameters = {**CONNECTION_DEFAULTS, **parse_dsn(dsn), "client_encoding": "UTF8"}
        connection = psycopg2.connect(**self.parameters)
        connection.autocommit = True
        self.cursor = connection.cursor()
        self.cursor.execute(SESSION_SETTINGS)
        # With this lock, every read of an earlier process precedes this one's first version.
        lock_key = int.from_bytes(hashlib.sha256(slot.encode()).digest()[:7], "big")
        if not self.fetch_value("SELECT pg_try_advisory_lock(%s)", lock_key):
            raise FollowerError(f"another process follows the slot {slot}")
        self.is_standby: bool = self.fetch_value("SELECT pg_is_in_recovery()")

    def fetch_value(self, query: str, *parameters: object) -> Any:
        """Returns the first column of the first row, or None without a row."""
        self.cursor.execute(query, parameters or None)
        row = self.cursor.fetchone()
        return row[0] if row else None

    def encode_text(self, text: str) -> bytes:
        return bytes(self.fetch_value("SELECT convert_to(%s, getdatabaseencoding())", text))

    def check_free_slots(self) -> None:
        """The slot is created as a copy of a temporary one, so both exist for a moment."""
        required_count = self.fetch_value("SELECT count(*) + 2 FROM pg_replication_slots")
        if int(self.fetch_value("SHOW max_replication_slots")) < required_count:
            raise FollowerError(
                "the first load needs two free replication slots. Drop unused ones, or restart "
                f"PostgreSQL after: ALTER SYSTEM SET max_replication_slots = {required_count};"
            )

    def check_connection(self) -> None:
        """Fails once the server shuts down. It waits for the slot meanwhile, so the process must end."""
        self.cursor.execute("SELECT")

    def wait_until(self, query: str, *parameters: object) -> None:
        any(self.fetch_value(query, *parameters) for _ in iterate_attempts())

    def fetch_slot_lsn(self) -> int | None:
        """Returns the slot's confirmed LSN, or None without a slot. Drops an invalidated slot."""
        self.cursor.execute(
            """SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
               WHERE slot_name = %s AND database = current_database() AND wal_status = 'lost'""",
            (self.slot,),
        )
        lsn = self.fetch_value(
            """SELECT coalesce(confirmed_flush_lsn - '0/0', 0) FROM pg_replication_slots
               WHERE slot_name = %s""",
            self.slot,
        )
        return None if lsn is None else int(lsn)

    def create_slot_from(self, source_slot: str) -> None:
        query = "SELECT pg_copy_logical_replication_slot(%s, %s, false)"
        self.cursor.execute(query, (source_slot, self.slot))

    def wait_for_running_transactions(self) -> None:
        """A commit that precedes a new slot is invisible while it waits for a standby."""
        if not self.is_standby:
            xid = self.fetch_value("SELECT pg_current_xact_id()")
            self.wait_until("SELECT pg_snapshot_xmin(pg_current_snapshot()) > %s::xid8", xid)

    def wait_for_flush(self, lsn: str) -> None:
        """With `synchronous_commit = off`, a read sees commits that a crash would take back."""
        query = "SELECT pg_current_wal_flush_lsn() >= %s::pg_lsn"
        if not self.fetch_value(query, lsn):
            # A commit makes the WAL writer flush an incomplete page.
            self.cursor.execute("SELECT pg_current_xact_id()")
            self.wait_until(query, lsn)

    def copy_rows(self, query: sql.Composed, xids: Collection[int]) -> IO[bytes] | None:
        """Returns the COPY of `query`, or None if one of `xids` is not yet visible.

        The stream sends a transaction before other sessions see it. The result is buffered, so
        that no lock or snapshot is held while Lockstep indexes it.
        """
        self.cursor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        try:
            if not is_visible(self.fetch_value("SELECT pg_current_snapshot()"), xids):
                return None
            lsn = not self.is_standby and self.fetch_value("SELECT pg_current_wal_insert_lsn()")
            file = tempfile.SpooledTemporaryFile(MAX_BUFFER_BYTES)  # noqa: SIM115 (parse_copy closes it)
            self.cursor.copy_expert(sql.SQL("COPY ({}) TO STDOUT").format(query), file)
        finally:
            if not self.cursor.connection.closed:
                self.cursor.execute("ROLLBACK")
        if lsn:
            self.wait_for_flush(lsn)
        return file
