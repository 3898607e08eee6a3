"""Sends requests to Lockstep, with timeouts and retries."""

import json
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from http.client import HTTPException
from typing import Any

from . import FollowerError, iterate_attempts

# The timeout doubles after each expiry, because an expensive write is answered after its indexing.
MIN_TIMEOUT_SECONDS = 5
MAX_TIMEOUT_SECONDS = 640
MAX_FAILURE_COUNT = 120
RETRY_DELAY_SECONDS = 0.5
RETRIED_STATUSES = {408, 409, 429, 500, 502, 503, 504}


class RefusedError(FollowerError):
    """A request or task has failed with the error `code`, and has changed nothing."""

    def __init__(self, message: str, code: str | None) -> None:
        super().__init__(message)
        self.code = code


def read_error(description: str, response: urllib.error.HTTPError) -> RefusedError:
    text = response.read().decode(errors="replace")
    try:
        code = json.loads(text)["code"]
    except (ValueError, LookupError, TypeError):
        code = "payload_too_large" if response.code == 413 else None
    return RefusedError(f"{description} got {response.code}: {text}", code)


class Client:
    def __init__(self, url: str, api_key: str | None, on_wait: Callable[[], None]) -> None:
        """`on_wait` runs before each repeated request, and may end the wait with an exception."""
        self.url, self.on_wait = url.rstrip("/"), on_wait
        self.headers = {"Content-Type": "application/json"}
        if api_key is not None:
            self.headers["Authorization"] = f"Bearer {api_key}"

    def send_request(self, method: str, path: str, body: bytes | None = None) -> Any:
        """Returns the JSON of a response that is not stale. A repeated write makes one task."""
        description = f"{method} {path.partition('?')[0]}"
        headers = self.headers | ({"Idempotency-Key": str(uuid.uuid4())} if body else {})
        request = urllib.request.Request(self.url + path, body, headers, method=method)
        timeout = MIN_TIMEOUT_SECONDS
        for _ in range(MAX_FAILURE_COUNT):
            try:
                try:
                    with urllib.request.urlopen(request, timeout=timeout) as response:
                        if response.headers["Lockstep-Stale"] != "true":
                            return json.load(response)
                        failure = FollowerError(f"{description} got a stale response")
                except urllib.error.HTTPError as error:
                    failure = read_error(description, error)
                    if error.code not in RETRIED_STATUSES:
                        break
            except (OSError, HTTPException) as error:
                failure = FollowerError(f"{description} failed: {error}")
                if isinstance(getattr(error, "reason", error), TimeoutError):
                    timeout *= 2
                    if timeout > MAX_TIMEOUT_SECONDS:
                        break
            self.on_wait()
            time.sleep(RETRY_DELAY_SECONDS)
        raise failure

    def run_task(self, method: str, path: str, body: bytes) -> Any:
        """Returns the task once it has succeeded."""
        uid = self.send_request(method, path, body)["taskUid"]
        for _ in iterate_attempts():
            if (task := self.send_request("GET", f"/tasks/{uid}"))["finishedAt"]:
                break
            self.on_wait()
        if task["status"] != "succeeded":
            error = task["error"] or {}
            raise RefusedError(f"task {uid} is {task['status']}: {error}", error.get("code"))
        return task
