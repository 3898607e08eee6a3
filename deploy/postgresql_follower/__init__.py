"""The implementation of follow-postgresql. `follower` explains the design."""

import sys
import time
from collections.abc import Iterator

MIN_POLL_DELAY_SECONDS = 0.002
MAX_POLL_DELAY_SECONDS = 0.1


class FollowerError(Exception):
    """Ends the process with a message for the operator."""


def log_message(message: str) -> None:
    print(message, file=sys.stderr)


def iterate_attempts() -> Iterator[None]:
    """Yields without end, and sleeps increasingly long between two items."""
    delay_seconds = MIN_POLL_DELAY_SECONDS
    while True:
        yield
        time.sleep(delay_seconds)
        delay_seconds = min(delay_seconds * 1.3, MAX_POLL_DELAY_SECONDS)
