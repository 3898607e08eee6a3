"""Reads the published table's definition from the catalog, and refuses one that hides changes."""

import hashlib
import json
import re
from dataclasses import dataclass
from typing import Any

from . import FollowerError
from .database import Database

# The result must change with everything that alters the published rows without a row message:
# a truncation or rewrite changes `relfilenode`, and `xmin` reveals a change that was undone.
DEFINITION_QUERY = """
WITH RECURSIVE arguments AS NOT MATERIALIZED (SELECT %s::name AS publication, %s::name AS key_column),
publication AS (SELECT p.*, p.xmin FROM pg_publication p, arguments WHERE pubname = publication),
members AS (SELECT r.*, r.xmin FROM pg_publication_rel r, publication p WHERE prpubid = p.oid),
schemas AS (SELECT n.oid FROM pg_publication_namespace n, publication p WHERE pnpubid = p.oid),
published AS (
  SELECT c.oid, attnames, rowfilter FROM arguments, pg_publication_tables, pg_class c, pg_namespace n
  WHERE pubname = publication AND nspname = schemaname AND relnamespace = n.oid AND relname = tablename
),
-- Without publish_via_partition_root, `published` has the partitions instead of their table.
partitioned AS (
  SELECT prrelid FROM members, pg_class c, publication
  WHERE c.oid = prrelid AND relkind = 'p' AND NOT pubviaroot
    AND (SELECT count(*) FROM members) = 1 AND NOT EXISTS (SELECT FROM schemas)
),
tables AS (
  SELECT * FROM published WHERE NOT EXISTS (SELECT FROM partitioned)
  UNION ALL SELECT prrelid, NULL, NULL FROM partitioned
),
root AS (SELECT c.*, attnames, rowfilter FROM tables JOIN pg_class c USING (oid) LIMIT 1),
columns AS (
  SELECT attnum, attname, atttypid, atttypmod FROM root, pg_attribute
  WHERE attrelid = root.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
    AND (attnames IS NULL OR attname = ANY(attnames))
),
relations AS (
  SELECT oid, NULL::text AS link FROM root
  UNION ALL SELECT inhrelid, i.xmin::text FROM relations r, pg_inherits i, pg_class c
  WHERE inhparent = r.oid AND c.oid = inhrelid AND relispartition
),
types AS (
  SELECT atttypid AS oid FROM columns
  UNION SELECT part FROM types JOIN pg_type t USING (oid), unnest(
    ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
    || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))) part
),
key_types AS (
  SELECT t.oid, typbasetype FROM columns, arguments, pg_type t
  WHERE attname = key_column AND t.oid = atttypid
  UNION ALL SELECT t.oid, t.typbasetype FROM key_types k, pg_type t WHERE t.oid = k.typbasetype
)
SELECT json_build_object(
  'publication', (SELECT json_build_object(
    'name', quote_ident(pubname), 'is_complete', pubinsert AND pubupdate AND pubdelete,
    'xmin', xmin::text, 'members', ARRAY(SELECT xmin::text FROM members ORDER BY oid),
    'schemas', ARRAY(SELECT oid FROM schemas ORDER BY oid)) FROM publication),
  'database', (SELECT oid FROM pg_database WHERE datname = current_database()),
  'table_count', (SELECT count(*) FROM tables),
  'table', (SELECT json_build_object(
    'name', oid::regclass::text, 'is_partitioned', relkind = 'p', 'row_filter', rowfilter) FROM root),
  'columns', (SELECT json_agg(columns ORDER BY attnum) FROM columns),
  'key_type', (SELECT format_type(oid, -1) FROM key_types WHERE typbasetype = 0),
  'relations', (SELECT json_agg(json_build_object(
    'name', oid::regclass::text, 'file', relfilenode, 'link', link,
    -- A schema decides what is published, and the stream can hide a partition's replica identity.
    'xmins', CASE WHEN relispartition OR EXISTS (SELECT FROM schemas) THEN ARRAY(
      SELECT c.xmin::text FROM pg_class c
      WHERE c.oid = ANY(relations.oid || ARRAY(SELECT pg_partition_ancestors(relations.oid)::oid)) UNION
      SELECT i.xmin::text FROM pg_index i
      WHERE indrelid = relations.oid AND (indisprimary OR indisreplident) ORDER BY 1) END,
    'is_logged', relkind = 'p' OR relkind = 'r' AND relpersistence = 'p') ORDER BY oid)
    FROM relations JOIN pg_class USING (oid)),
  'labels', ARRAY(SELECT enumlabel FROM types t, pg_enum e WHERE enumtypid = t.oid ORDER BY e.oid),
  'fields', ARRAY(SELECT attname FROM types JOIN pg_type USING (oid), pg_attribute
    WHERE attrelid = typrelid ORDER BY attrelid, attnum),
  'access', (SELECT json_build_object(
    'role', quote_ident(current_user), 'has_row_security', row_security_active(oid),
    'is_readable', (SELECT bool_and(has_column_privilege(root.oid, attnum, 'SELECT')) FROM columns),
    'standby_names', current_setting('synchronous_standby_names'),
    'application_name', current_setting('application_name'),
    -- Without any replica identity, PostgreSQL refuses updates and deletions.
    'keyless_relations', ARRAY(
      SELECT json_build_object(
        'name', c.oid::regclass::text, 'key', quote_ident(key_column),
        'index', quote_ident(left(relname, 20) || '_identity_' || indexrelid),
        'columns', (SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
          WHERE attrelid = c.oid AND attnum = ANY(indkey[0:indnkeyatts - 1])),
        'allows_full', NOT EXISTS (SELECT FROM members WHERE prattrs IS NOT NULL)
          AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> ''))
      FROM relations JOIN pg_class c USING (oid), pg_index, arguments
      WHERE indrelid = c.oid
        AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident)
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = key_column
          AND attnum = ANY(indkey[0:indnkeyatts - 1])))) FROM root))
"""


@dataclass(frozen=True)
class Definition:
    # The table with `ONLY` where needed, the row filter and the key's type are SQL.
    source: str
    row_filter: str
    key_type: str
    column_names: list[str]
    fingerprint: str


def build_identity_sql(relation: Any) -> str:
    """PostgreSQL refuses updates unless the identity is published and covers the row filter."""
    name, key, index = relation["name"], relation["key"], relation["index"]
    if relation["allows_full"]:
        return f"ALTER TABLE {name} REPLICA IDENTITY FULL;"
    return (
        f"ALTER TABLE {name} ALTER {key} SET NOT NULL; "
        f"CREATE UNIQUE INDEX {index} ON {name} ({key}, {relation['columns']}); "
        f"ALTER TABLE {name} REPLICA IDENTITY USING INDEX {index};"
    )


def find_problem(catalog: Any, publication: str, key_column: str) -> str | None:
    """Returns why the result of `DEFINITION_QUERY` cannot be followed, and the correction."""
    if not catalog["publication"]:
        return f"publication {publication} does not exist. Run: CREATE PUBLICATION {publication} FOR TABLE ...;"
    alter_publication = f"Run: ALTER PUBLICATION {catalog['publication']['name']}"
    if (count := catalog["table_count"]) != 1:
        return f"publication {publication} has {count} tables, expected 1. {alter_publication} SET TABLE ONLY ...;"
    if not catalog["publication"]["is_complete"]:
        return f"publication {publication} omits changes. {alter_publication} SET (publish = 'insert, update, delete, truncate');"
    table, access = catalog["table"]["name"], catalog["access"]
    if not catalog["key_type"]:
        return f"table {table} publishes no column {key_column}. Pass a published column that is not generated as --key-column"
    if not access["is_readable"]:
        return f"table {table} is not readable. Run: GRANT SELECT ON {table} TO {access['role']};"
    if access["has_row_security"]:
        return f"table {table} has row-level security, which the stream ignores. Run: ALTER ROLE {access['role']} BYPASSRLS;"
    for relation in access["keyless_relations"]:
        return f"the replica identity of {relation['name']} lacks the column {key_column}. Run: {build_identity_sql(relation)}"
    for name in (it["name"] for it in catalog["relations"] if not it["is_logged"]):
        return f"partition {name} writes no WAL. Detach it or, if it is unlogged, run: ALTER TABLE {name} SET LOGGED;"
    # A commit would wait for the follower, which waits until the commit is visible.
    standby_names = re.findall(r'[^\s,()"]+', access["standby_names"].lower())
    if {"*", access["application_name"].lower()} & set(standby_names):
        return "synchronous_standby_names makes the follower a synchronous standby. Name the standbys: ALTER SYSTEM SET synchronous_standby_names = '...'; SELECT pg_reload_conf();"
    return None


def fetch_definition(database: Database, publication: str, key_column: str) -> Definition:
    catalog = database.fetch_value(DEFINITION_QUERY, publication, key_column)
    if problem := find_problem(catalog, publication, key_column):
        raise FollowerError(problem)
    del catalog["access"]
    table = catalog["table"]
    return Definition(
        source=table["name"] if table["is_partitioned"] else f"ONLY {table['name']}",
        row_filter=table["row_filter"] or "true",
        key_type=catalog["key_type"],
        column_names=[column["attname"] for column in catalog["columns"]],
        fingerprint=hashlib.sha256(json.dumps([key_column, catalog]).encode()).hexdigest()[:32],
    )
