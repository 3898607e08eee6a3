"""Reads keys and rows of the published table, each under one definition."""

import itertools
import json
from collections.abc import Callable, Collection, Iterator

import psycopg2
from psycopg2 import sql
from psycopg2.errors import CharacterNotInRepertoire, LockNotAvailable, UntranslatableCharacter

from . import iterate_attempts, log_message
from .database import Database, parse_copy
from .definition import Definition, fetch_definition

# Keys are exchanged as hex, because the database can have text that has no UTF-8 form.
ROWS_QUERY = """
    WITH _keys AS MATERIALIZED (
      SELECT convert_from(decode(_hex, 'hex'), getdatabaseencoding())::{key_type} AS _key
      FROM unnest(ARRAY(SELECT json_array_elements_text({keys}))) _hex
    )
    SELECT to_json(_key)::text, '' FROM _keys
    UNION ALL SELECT to_json(_row.{key})::text, to_json(_row.*)::text FROM (
      SELECT {columns} FROM {source} WHERE {has_rows} AND ({row_filter})
        AND {key} IN (SELECT _key FROM _keys)
    ) _row"""
KEYS_QUERY = """
    SELECT encode(convert_to({key}::text, getdatabaseencoding()), 'hex')
    FROM {source} WHERE {row_filter}"""


class Table:
    def __init__(self, database: Database, publication: str, key_column: str) -> None:
        self.database, self.publication, self.key_column = database, publication, key_column
        self.definition = self.fetch_definition()
        # Counts the changes of `definition`, so that a return to an earlier one is a change.
        self.generation = 0
        # Fails for a key type without equality, before anything has changed.
        self.read_rows([], [])

    def fetch_definition(self) -> Definition:
        while True:
            try:
                return fetch_definition(self.database, self.publication, self.key_column)
            except LockNotAvailable:
                continue

    def refresh_definition(self) -> bool:
        """Returns whether the definition has changed."""
        old_definition, self.definition = self.definition, self.fetch_definition()
        has_changed = self.definition != old_definition
        self.generation += has_changed
        return has_changed

    def build_query(self, template: str, **parts: sql.Composable) -> sql.Composed:
        return sql.SQL(template).format(
            columns=sql.SQL(", ").join(map(sql.Identifier, self.definition.column_names)),
            key=sql.Identifier(self.key_column),
            key_type=sql.SQL(self.definition.key_type),
            row_filter=sql.SQL(self.definition.row_filter),
            source=sql.SQL(self.definition.source),
            **parts,
        )

    def run_query(
        self, build_query: Callable[[], sql.Composed], xids: Collection[int]
    ) -> Iterator[list[bytes | None]]:
        """Repeats a query until it has seen `xids`, and the definition is the same after it.

        A table that was rewritten after a snapshot looks empty in it, and has a new definition.
        """
        attempts = iterate_attempts()
        while True:
            next(attempts)
            try:
                file = self.database.copy_rows(build_query(), xids)
            except LockNotAvailable:
                continue
            except (psycopg2.DataError, psycopg2.ProgrammingError):
                if self.refresh_definition():
                    continue
                raise
            if not self.refresh_definition() and file:
                return parse_copy(file)

    def read_keys(self) -> Iterator[bytes | None]:
        """Returns the text of every key of one snapshot."""
        rows = self.run_query(lambda: self.build_query(KEYS_QUERY), [])
        return (None if key is None else bytes.fromhex(key.decode()) for (key,) in rows)

    def read_rows(
        self, keys: Collection[bytes | None], xids: Collection[int], has_rows: bool = True
    ) -> Iterator[list[bytes | None]]:
        """Returns [key, ""] for each of `keys`, and [key, row] for each of their rows, as JSON.

        The rows include the transactions `xids`. A row that has no UTF-8 form is left out.
        """
        literal = sql.Literal(json.dumps([None if key is None else key.hex() for key in keys]))
        flag = sql.Literal(has_rows)
        try:
            return self.run_query(
                lambda: self.build_query(ROWS_QUERY, keys=literal, has_rows=flag), xids
            )
        except (CharacterNotInRepertoire, UntranslatableCharacter) as error:
            if not keys:
                raise
            cause = error.diag.message_primary
        key_list, middle = list(keys), len(keys) // 2
        if middle:
            halves = key_list[:middle], key_list[middle:]
            return itertools.chain(*(self.read_rows(half, xids) for half in halves))
        if not has_rows:
            return iter([])
        log_message(f"skipped the row with the key {key_list[0]!r}: {cause}")
        return self.read_rows(keys, xids, has_rows=False)
