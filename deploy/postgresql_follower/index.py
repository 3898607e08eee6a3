"""Writes rows to the index, with versions that increase in the order in which they were read.

A version derives from the uid of the process's last task before the read. Task uids never decrease,
whereas an LSN does after a failover or restore, and a clock can at any time.
"""

import json
import re
import uuid
from collections.abc import Iterable, Iterator
from typing import Any
from urllib.parse import quote, urlencode

from . import FollowerError, log_message
from .checkpoint import Checkpoint
from .client import Client, RefusedError

# No column can have the name of a system column.
VERSION_ATTRIBUTE = "xmin"
# Exceeds every LSN, which release 0.4.0 sent as the version.
MIN_VERSION = 10**20
MAX_REQUEST_BYTES = 8 << 20
MAX_ID_BYTES = 511
INVALID_ID_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f#?%]|(^|[/\\])\.\.?($|[/\\])")
PLAIN_ID_PATTERN = re.compile(rb'(-?\d{1,510})|"([\w-]{1,511})"')
METADATA_PATTERN = re.compile(r"follow-postgresql (\d+) (\w*) (\w+) (\d+) (\d+)")
WRITE_TASK_TYPES = "documentAdditionOrUpdate,documentDeletion,indexDeletion"
ROW_ERROR_CODES = {
    "document_fields_limit_reached",
    "invalid_document_id",
    "invalid_price_row",
    "malformed_payload",
    "payload_too_large",
}


def parse_id(key_json: bytes) -> str | None:
    """Returns the document id of a key, or None if no document can have that key."""
    if match := PLAIN_ID_PATTERN.fullmatch(key_json):
        return (match[1] or match[2]).decode()
    if not key_json.startswith(b'"'):
        return None
    text: str = json.loads(key_json)
    is_valid = 0 < len(text.encode()) <= MAX_ID_BYTES and not INVALID_ID_PATTERN.search(text)
    return text if is_valid else None


def parse_metadata(task: Any) -> re.Match[str] | None:
    """Returns None for the task of another client."""
    return METADATA_PATTERN.fullmatch(task.get("customMetadata") or "")


class Index:
    def __init__(self, client: Client, uid: str, key_column: str) -> None:
        self.client, self.uid, self.key_column = client, uid, key_column
        self.path = f"/indexes/{quote(uid, safe='')}"
        self.checkpoint = Checkpoint(uuid.uuid4().hex)
        self.last_task_uid = 0
        # False while the next checkpoint would notice the loss of the last task.
        self.has_unchecked_task = False
        # True if another client's task, which can be a swap, precedes an unverified write.
        self.has_task_gap = False
        # For each unverified write, one of its ids and a version just below the floor that it has set.
        self.test_versions: dict[str, int] = {}

    def check_primary_key(self) -> None:
        """Fails if the index has another primary key. The API key need not have `indexes.get`."""
        matches = self.fetch_recent_metadata()
        if not matches or not matches[0]:
            query = urlencode({"primaryKey": self.key_column, "skipCreation": "true"})
            self.client.run_task("POST", f"{self.path}/documents?{query}", self.build_unused_row())

    def build_unused_row(self) -> bytes:
        return json.dumps([{self.key_column: str(uuid.uuid4())}]).encode()

    def set_version_attribute(self) -> None:
        """Precedes every write. It clears the floors of another attribute, so refusals come first."""
        self.check_primary_key()
        body = json.dumps(VERSION_ATTRIBUTE).encode()
        task = self.client.run_task("PUT", f"{self.path}/settings/version-attribute", body)
        self.last_task_uid, self.has_unchecked_task = task["uid"], False

    def get_version(self) -> int:
        """Returns the version for the next read. One less still exceeds that of every write."""
        return MIN_VERSION + 2 * self.last_task_uid + 1

    def fetch_recent_metadata(self) -> list[re.Match[str] | None]:
        """Returns the metadata of the last writes, newest first, and None for another client's."""
        query = {"indexUids": self.uid, "statuses": "succeeded", "types": WRITE_TASK_TYPES}
        tasks = self.client.send_request("GET", f"/tasks?{urlencode(query)}")["results"]
        return [parse_metadata(task) for task in tasks]

    def iterate_deletions(self) -> Iterator[Any]:
        """Yields the index's succeeded `documentDeletion` tasks, newest first."""
        query = {"indexUids": self.uid, "statuses": "succeeded", "types": "documentDeletion"}
        while True:
            page = self.client.send_request("GET", f"/tasks?{urlencode(query)}")
            yield from page["results"]
            if page["next"] is None:
                return
            query["from"] = page["next"]

    def has_foreign_deletion(self) -> bool:
        """Returns whether another client has deleted documents since the previous checkpoint.

        During a load only a deletion of all documents counts, so that a client that deletes
        periodically cannot prevent every load from finishing.
        """
        load_id, number = self.checkpoint.load_id, self.checkpoint.number
        for task in self.iterate_deletions():
            if match := parse_metadata(task):
                # The deletion task of a checkpoint has the number of its predecessor.
                if match[3] == load_id and int(match[4]) <= number - 2:
                    break
            elif task["details"].get("deletedDocuments") and (
                number > 2 or "providedIds" not in task["details"]
            ):
                return True
        return False

    def resume_checkpoint(self, fingerprint: str, lsn: int) -> bool:
        """Returns whether the index has every change up to `lsn` of the table with `fingerprint`."""
        matches = self.fetch_recent_metadata()
        if not matches or not matches[0]:
            return False
        # The last task can be a late request of an earlier process.
        newest = max(filter(None, matches), key=lambda match: int(match[1]))
        if newest[2] != fingerprint or int(newest[5]) < lsn:
            return False
        self.checkpoint = Checkpoint(newest[3], int(newest[4]), int(newest[5]))
        return self.verify_checkpoint(fingerprint)

    def verify_checkpoint(self, fingerprint: str) -> bool:
        is_complete = self.verify_floors(fingerprint)
        if is_complete:
            self.has_unchecked_task = False
        return is_complete and not self.has_foreign_deletion()

    def verify_floors(self, fingerprint: str) -> bool:
        """Returns whether one index has both the checkpoint and the unverified writes.

        Changes nothing: an update through an array is skipped below a floor, and else fails.
        """
        versions, self.test_versions = self.test_versions, {}
        for id_ in self.checkpoint.list_ids():
            versions[id_] = self.checkpoint.get_test_version()
        # As two rows, they also fail in an index without versions.
        rows = [
            {self.key_column: id_, VERSION_ATTRIBUTE: str(version), **fields}
            for id_, version in versions.items()
            for fields in ({"checkpoint": [0]}, {"checkpoint.test": 0})
        ]
        body = json.dumps(rows).encode()
        try:
            outdated_count = self.run_task(
                "PUT", "documents", body, None, fingerprint, primaryKey=self.key_column
            )
        except RefusedError as error:
            if error.code != "invalid_document_update":
                raise
            return False
        self.has_task_gap = False
        return outdated_count == len(versions)

    def start_load(self) -> None:
        checkpoint = Checkpoint(uuid.uuid4().hex)
        self.test_versions.clear()
        # Only this task has the number 0, at which `has_foreign_deletion` stops.
        self.checkpoint = Checkpoint(checkpoint.load_id, number=0)
        self.delete_documents(checkpoint.list_ids(), checkpoint.get_floor(), "")
        self.checkpoint = checkpoint

    def write_checkpoint(self, fingerprint: str, lsn: int) -> bool:
        """Records that every change up to `lsn` is written. Returns False if the index lacks one."""
        checkpoint = Checkpoint(self.checkpoint.load_id, self.checkpoint.number + 1, lsn)
        body = json.dumps(checkpoint.list_ids()[:1]).encode()
        self.run_task("POST", "documents/delete-batch", body, checkpoint.get_floor(), fingerprint)
        self.checkpoint = checkpoint
        return self.verify_checkpoint(fingerprint)

    def check_last_task(self) -> None:
        """A recovery of the cluster can lose tasks. A restart repeats those since the checkpoint."""
        path = f"/tasks?uids={self.last_task_uid}&statuses=succeeded"
        if not self.client.send_request("GET", path)["results"]:
            raise FollowerError(
                f"task {self.last_task_uid} was lost or deleted. Restart the script"
            )

    def run_task(
        self,
        method: str,
        route: str,
        body: bytes,
        version: int | None,
        fingerprint: str,
        **query: str,
    ) -> int:
        """Returns the number of documents that the task has skipped as outdated."""
        checkpoint = f"{self.checkpoint.load_id} {self.checkpoint.number} {self.checkpoint.lsn}"
        if version is not None:
            query["version"] = str(version)
        query["customMetadata"] = (
            f"follow-postgresql {self.get_version()} {fingerprint} {checkpoint}"
        )
        task = self.client.run_task(method, f"{self.path}/{route}?{urlencode(query)}", body)
        if task["uid"] != self.last_task_uid + 1:
            self.has_task_gap = True
            if self.has_unchecked_task:
                self.check_last_task()
        self.last_task_uid, self.has_unchecked_task = task["uid"], True
        return task["details"].get("outdatedDocuments") or 0

    def record_write(self, id_: str, version: int) -> None:
        """Notes that the last task has set the floor of `id_`, if a swap may have preceded it."""
        if self.has_task_gap:
            self.test_versions[id_] = version - 1

    def run_write(
        self, route: str, body: bytes, version: int, fingerprint: str, **query: str
    ) -> None:
        if self.run_task("POST", route, body, version, fingerprint, **query):
            raise FollowerError(
                f"task {self.last_task_uid} skipped documents as outdated: another client has written "
                f"a version above {version}. Stop that client, and delete the index {self.uid}"
            )

    def write_documents(
        self,
        documents: list[tuple[str, bytes]],
        version: int,
        fingerprint: str,
        is_deleted: bool = False,
    ) -> list[str]:
        """Writes (id, JSON) pairs, and returns the ids of those that Lockstep refuses."""
        if not documents:
            return []
        body = b"[" + b",".join(document for _, document in documents) + b"]"
        try:
            self.run_write("documents", body, version, fingerprint, primaryKey=self.key_column)
            self.record_write(documents[0][0], version)
            return []
        except RefusedError as error:
            if error.code not in ROW_ERROR_CODES:
                raise
            if len(documents) == 1 and error.code == "invalid_price_row" and not is_deleted:
                # A price row replaces no row of another list.
                self.delete_documents([documents[0][0]], version, fingerprint)
                return self.write_documents(documents, version, fingerprint, is_deleted=True)
            if len(documents) == 1:
                log_message(f"skipped the row with the key {documents[0][0]!r}: {error}")
                return [documents[0][0]]
        middle = len(documents) // 2
        halves = documents[:middle], documents[middle:]
        return [id_ for half in halves for id_ in self.write_documents(half, version, fingerprint)]

    def write_rows(self, rows: Iterable[list[bytes | None]], version: int, fingerprint: str) -> int:
        """Writes the result of `Table.read_rows`, and deletes the ids that have no storable row.

        `fingerprint` is that of the table if the index needs no reload, and otherwise "".
        Returns the size of the rows in bytes.
        """
        changed_ids: set[str] = set()
        stored_ids: set[str] = set()
        documents: list[tuple[str, bytes]] = []
        byte_count = total_byte_count = 0
        for key_json, document in rows:
            total_byte_count += len(document or b"")
            id_ = parse_id(key_json) if key_json else None
            if id_ is None:
                if document or not key_json:
                    key = (key_json or b"null")[: 2 * MAX_ID_BYTES].decode(errors="replace")
                    log_message(f"skipped the row with the key {key}, which is no document id")
            elif not document:
                changed_ids.add(id_)
            elif id_ in stored_ids:
                log_message(f"skipped a second row with the key {id_!r}")
            else:
                if byte_count + len(document) > MAX_REQUEST_BYTES:
                    stored_ids -= set(self.write_documents(documents, version, fingerprint))
                    documents, byte_count = [], 0
                stored_ids.add(id_)
                documents.append((id_, document))
                byte_count += len(document) + 1
        stored_ids -= set(self.write_documents(documents, version, fingerprint))
        self.delete_documents(sorted(changed_ids - stored_ids), version, fingerprint)
        return total_byte_count

    def delete_documents(self, ids: list[str], version: int, fingerprint: str) -> None:
        if not ids:
            return
        try:
            self.run_write("documents/delete-batch", json.dumps(ids).encode(), version, fingerprint)
            self.record_write(ids[0], version)
        except RefusedError as error:
            if error.code != "payload_too_large" or len(ids) == 1:
                raise
            self.delete_documents(ids[: len(ids) // 2], version, fingerprint)
            self.delete_documents(ids[len(ids) // 2 :], version, fingerprint)

    def delete_older_documents(self, version: int) -> None:
        """Deletes the documents that have no write above `version`, through a full feed.

        A full feed needs a row. Its only one has an unused id, which `skipCreation` leaves out.
        """
        self.run_task(
            "POST",
            "documents",
            self.build_unused_row(),
            version,
            "",
            primaryKey=self.key_column,
            deleteMissing="true",
            maxDeletedFraction="1",
            skipCreation="true",
        )
        self.record_write(str(uuid.uuid4()), version)
