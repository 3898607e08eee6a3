"""Keeps the index equal to the table.

The stream says only which keys have changed. Their rows are read from the table, and written with a
version above all earlier ones. So a document is always a committed row and never gets older, and a
transaction that PostgreSQL sends again changes nothing.

A reload treats every key as changed, and then deletes the documents that it has not written. It
follows each change of the table's definition. The slot advances only to a checkpoint, which shows
that the index has every earlier change under one definition. Without that evidence, it is reloaded.
"""

import contextlib
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import psycopg2

from . import FollowerError, log_message
from .changes import MAX_BATCH_KEY_COUNT, ChangeReader
from .checkpoint import CheckpointSchedule
from .index import Index
from .replication import MissingPublicationError, ReplicationConnection
from .table import Table

# A reload's batches double from this size, and halve while their rows exceed `RELOAD_BATCH_BYTES`.
INITIAL_RELOAD_KEY_COUNT = 500
RELOAD_BATCH_BYTES = 16 << 20


@dataclass
class Reload:
    keys: Iterator[bytes | None]
    # The table's generation and the index's version when `keys` were read.
    generation: int
    version: int
    batch_key_count: int = INITIAL_RELOAD_KEY_COUNT


class Follower:
    def __init__(
        self, table: Table, index: Index, connection: ReplicationConnection, slot: str, lsn: int
    ) -> None:
        """Starts to stream `slot`, whose confirmed position is `lsn`."""
        self.table, self.index, self.connection = table, index, connection
        self.history_id = connection.fetch_history_id()
        connection.start_streaming(slot, table.database.encode_text(table.publication), lsn)
        index.set_version_attribute()
        self.reader = ChangeReader(connection, table.database.encode_text(table.key_column), lsn)
        self.schedule = CheckpointSchedule()
        self.loaded_generation: int | None = None
        self.reload: Reload | None = None

    def is_loaded(self) -> bool:
        return self.loaded_generation == self.table.generation

    def build_fingerprint(self) -> str:
        return f"{self.history_id}_{self.table.definition.fingerprint}"

    def get_loaded_fingerprint(self) -> str:
        return self.build_fingerprint() if self.is_loaded() else ""

    def request_reload(self, cause: str) -> None:
        log_message(f"a reload is needed, because {cause}")
        self.loaded_generation = self.reload = None

    def start_reload(self) -> None:
        log_message(f"loading the index {self.index.uid}")
        self.index.start_load()
        version, keys = self.index.get_version(), self.table.read_keys()
        self.reload = Reload(keys, self.table.generation, version)

    def finish_reload(self, reload: Reload) -> None:
        self.loaded_generation, self.reload = reload.generation, None
        self.index.delete_older_documents(reload.version - 1)
        if self.write_checkpoint():
            log_message(f"loaded the index {self.index.uid}")

    def write_checkpoint(self) -> bool:
        """Advances the slot and returns True, unless the index lacks earlier writes."""
        is_complete = self.index.write_checkpoint(self.get_loaded_fingerprint(), self.reader.lsn)
        if is_complete:
            self.connection.confirm_lsn(self.reader.lsn)
        else:
            self.request_reload(f"the index {self.index.uid} was replaced or has lost documents")
        return is_complete

    def copy_rows(self, keys: set[bytes | None], xids: set[int]) -> int:
        """Writes the current rows of `keys`, and returns their size in bytes."""
        version = self.index.get_version()
        rows = self.table.read_rows(keys, xids)
        return self.index.write_rows(rows, version, self.get_loaded_fingerprint())

    def verify_writes(self) -> bool:
        """Returns False if writes went to another index. A swap can be undone before a checkpoint."""
        if not self.index.has_task_gap or not (self.reload or self.is_loaded()):
            return True
        return self.index.verify_floors(self.get_loaded_fingerprint())

    def apply_batch(self) -> None:
        """Applies the next changes, and the next keys of a reload."""
        changes = self.reader.read_changes(is_waiting=self.is_loaded())
        if changes.has_unknown_key:
            self.request_reload("the stream has a change without its key")
        reload = self.reload
        keys = list(itertools.islice(reload.keys, reload.batch_key_count)) if reload else []
        try:
            if changes.xids or keys:
                byte_count = self.copy_rows(changes.keys.union(keys), changes.xids)
            else:
                self.table.refresh_definition()
        except psycopg2.DataError as error:
            if not changes.keys and (not reload or reload.generation == self.table.generation):
                raise
            self.request_reload(f"a key has an earlier type: {error.diag.message_primary}")
            # The reload must see these transactions.
            self.table.read_rows([], changes.xids)
            return
        if not self.verify_writes():
            self.request_reload(f"the index {self.index.uid} was replaced or restored")
        elif reload and keys:
            key_count = 2 * len(keys) if byte_count < RELOAD_BATCH_BYTES else len(keys) // 2 + 1
            reload.batch_key_count = min(key_count, MAX_BATCH_KEY_COUNT)
        elif reload:
            self.finish_reload(reload)
        elif not self.is_loaded():
            self.start_reload()
        elif self.reader.lsn > self.index.checkpoint.lsn and self.schedule.take_token(
            is_stream_idle=not changes.xids
        ):
            self.write_checkpoint()


def create_slot(table: Table, index: Index) -> None:
    """Loads the index on a temporary slot, so that the slot exists only once that has succeeded."""
    with contextlib.closing(ReplicationConnection(table.database.parameters)) as connection:
        table.database.check_free_slots()
        temporary_slot, lsn = connection.create_temporary_slot()
        follower = Follower(table, index, connection, temporary_slot, lsn)
        table.database.wait_for_running_transactions()
        while follower.loaded_generation is None:
            follower.apply_batch()
        table.database.create_slot_from(temporary_slot)


def follow_table(table: Table, index: Index) -> None:
    database = table.database
    while (lsn := database.fetch_slot_lsn()) is None:
        create_slot(table, index)
    try:
        with contextlib.closing(ReplicationConnection(database.parameters)) as connection:
            follower = Follower(table, index, connection, database.slot, lsn)
            if index.resume_checkpoint(follower.build_fingerprint(), lsn):
                follower.loaded_generation = table.generation
            else:
                follower.request_reload("no checkpoint of the index covers the slot and the table")
            while True:
                follower.apply_batch()
    except MissingPublicationError as error:
        ReplicationConnection(database.parameters).drop_slot(database.slot)
        raise FollowerError(f"{error}The slot is dropped, so a restart reloads the index") from None
