"""Shows that an index has every change up to an LSN.

The metadata of the script's tasks names the last checkpoint. Tasks stay with an index's name, so
the evidence is in the index itself: the version floors of two ids that no document has. Checkpoint
`number` raises one of them, and then tests both. An index from another load has neither floor, and
an earlier copy of this one has a lower floor.
"""

import time
from dataclasses import dataclass

# Exceeds the versions of rows, and so the floor that a reload sets for the whole index.
MIN_FLOOR = 10**21
INTERVAL_SECONDS = 10
MAX_BURST_COUNT = 32


@dataclass(frozen=True)
class Checkpoint:
    load_id: str
    number: int = 1
    lsn: int = 0

    def list_ids(self) -> list[str]:
        """The first id is the one whose floor this checkpoint raises."""
        return [f"{self.load_id}-{(self.number + offset) % 2}" for offset in (0, 1)]

    def get_floor(self) -> int:
        return MIN_FLOOR + 2 * self.number

    def get_test_version(self) -> int:
        """Returns a version between the floors of the two previous checkpoints."""
        return self.get_floor() - 3


class CheckpointSchedule:
    """A token bucket. Other tables advance the LSN all the time, and a checkpoint is two tasks."""

    def __init__(self) -> None:
        self.last_time = time.monotonic()
        self.token_count = float(MAX_BURST_COUNT)

    def take_token(self, is_stream_idle: bool) -> bool:
        now = time.monotonic()
        new_count = (now - self.last_time) / INTERVAL_SECONDS
        token_count = min(self.token_count + new_count, MAX_BURST_COUNT)
        is_due = token_count >= 1 if is_stream_idle else new_count >= 1
        if is_due:
            self.last_time, self.token_count = now, token_count - 1
        return is_due
