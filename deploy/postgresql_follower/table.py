"""Reads keys and rows of the published table, each under one definition."""

import json
from collections.abc import Callable, Collection, Iterator

import psycopg2
from psycopg2 import sql
from psycopg2.errors import LockNotAvailable

from . import iterate_attempts
from .database import Database, parse_copy
from .definition import Definition, fetch_definition

ROWS_QUERY = """
    WITH _keys AS MATERIALIZED (
      SELECT _text::{key_type} AS _key FROM unnest(ARRAY(SELECT json_array_elements_text({keys}))) _text
    )
    SELECT to_json(_key)::text, '' FROM _keys
    UNION ALL SELECT to_json(_row.{key})::text, to_json(_row.*)::text FROM (
      SELECT {columns} FROM {source} WHERE ({row_filter}) AND {key} IN (SELECT _key FROM _keys)
    ) _row"""
KEYS_QUERY = "SELECT {key}::text FROM {source} WHERE {row_filter}"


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

    def read_keys(self) -> Iterator[str | None]:
        """Returns the text of every key of one snapshot."""
        rows = self.run_query(lambda: self.build_query(KEYS_QUERY), [])
        return (None if key is None else key.decode() for (key,) in rows)

    def read_rows(
        self, keys: Collection[str | None], xids: Collection[int]
    ) -> Iterator[list[bytes | None]]:
        """Returns [key, ""] for each of `keys`, and [key, row] for each of their rows, as JSON.

        The rows are from one snapshot, which includes the transactions `xids`.
        """
        literal = sql.Literal(json.dumps(list(keys), ensure_ascii=False))
        return self.run_query(lambda: self.build_query(ROWS_QUERY, keys=literal), xids)
