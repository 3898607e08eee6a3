#!/usr/bin/env python3
"""Prints one host's cumulative resource counters and its node's metrics as JSON lines, for report.py.

Run it on every host. The node's key comes from LOCKSTEP_MASTER_KEY.
"""

import argparse
import collections
import contextlib
import http.client
import json
import os
import re
import threading
import time
import urllib.request
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
METRIC_PATTERN = re.compile(
    r"^lockstep_(last_applied_task_uid|has_read_lease|is_leader|own_shard|payload_bytes|index_bytes"
    r"|index_segments|disk_free_bytes|snapshot_remaining_bytes|index_searches_total"
    r"|index_search_seconds_total|hedged_reads_total|forwarded_reads_total|http_errors_total"
    r"|restarted_reads_total|shard_\w+_seconds_(?:sum|count))"
    r"(?:\{.*\})? (\S+)$",
    re.MULTILINE,
)


def read_fields(path: Path) -> list[list[str]]:
    return [line.split() for line in path.read_text().splitlines()]


def read_host_counters(interface: str, disk: str) -> dict[str, float]:
    ticks = map(int, read_fields(Path("/proc/stat"))[0][1:])
    counters = {state: count * TICK_SECONDS for state, count in zip(CPU_STATES, ticks)}
    for direction in ["rx", "tx"]:
        path = Path(f"/sys/class/net/{interface}/statistics/{direction}_bytes")
        counters[direction] = int(path.read_text())
    disk_fields = list(map(int, read_fields(Path(f"/sys/class/block/{disk}/stat"))[0]))
    counters["read"] = disk_fields[2] * SECTOR_BYTES
    counters["written"] = disk_fields[6] * SECTOR_BYTES
    counters["disk_busy"] = disk_fields[9] / 1000
    return counters


class ThreadClocks:
    """Sums the CPU time of a node's threads by name, also across restarts of the node."""

    def __init__(self, pid_file: Path) -> None:
        self.pid_file = pid_file
        self.thread_seconds: dict[Path, float] = {}
        self.totals: dict[str, float] = collections.defaultdict(float)
        self.heap_bytes = 0

    def add_clock(
        self, thread_seconds: dict[Path, float], key: Path, name: str, seconds: float
    ) -> None:
        self.totals[name] += seconds - self.thread_seconds.get(key, 0)
        thread_seconds[key] = seconds

    def update_totals(self) -> None:
        thread_seconds: dict[Path, float] = {}
        with contextlib.suppress(OSError, ValueError):
            process = Path(f"/proc/{int(self.pid_file.read_text())}")
            ticks = sum(map(int, read_fields(process / "stat")[0][13:15]))
            self.add_clock(thread_seconds, process, "process", ticks * TICK_SECONDS)
            resident_pages, shared_pages = map(int, read_fields(process / "statm")[0][1:3])
            self.heap_bytes = (resident_pages - shared_pages) * os.sysconf("SC_PAGESIZE")
            for thread in (process / "task").iterdir():
                with contextlib.suppress(OSError):
                    seconds = int(read_fields(thread / "schedstat")[0][0]) / 1e9
                    if seconds == self.thread_seconds.get(thread):
                        thread_seconds[thread] = seconds
                    else:
                        name = (thread / "comm").read_text().strip()
                        self.add_clock(thread_seconds, thread, name, seconds)
        self.thread_seconds = thread_seconds


def poll_metrics(url: str, interval: float, latest: dict[str, dict[str, float]]) -> None:
    """Keeps the node's metrics, summed over their labels, in `latest["metrics"]`."""
    headers = {"Authorization": f"Bearer {os.environ.get('LOCKSTEP_MASTER_KEY', '')}"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        metrics: dict[str, float] = collections.defaultdict(float)
        with contextlib.suppress(OSError, http.client.HTTPException):
            request = urllib.request.Request(f"{url}/metrics", headers=headers)
            with opener.open(request, timeout=2) as response:
                for name, value in METRIC_PATTERN.findall(response.read().decode()):
                    metrics[name] += float(value)
        latest["metrics"] = metrics
        time.sleep(interval)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pid-file", type=Path, required=True, help="holds the node's process id")
    parser.add_argument("--url", help="the node's base URL; omit it on a load generator")
    parser.add_argument("--interface", required=True, help="network interface, such as eth0")
    parser.add_argument("--disk", required=True, help="block device of the data, such as vda")
    parser.add_argument("--interval", type=float, default=0.25, help="seconds between samples")
    options = parser.parse_args()
    clocks = ThreadClocks(options.pid_file)
    latest: dict[str, dict[str, float]] = {"metrics": {}}
    if options.url:
        arguments = (options.url, options.interval, latest)
        threading.Thread(target=poll_metrics, args=arguments, daemon=True).start()
    while True:
        counters = read_host_counters(options.interface, options.disk)
        clocks.update_totals()
        counters.update(clocks.totals, sampler=time.process_time(), heap=clocks.heap_bytes)
        sample = {"time": time.time(), **counters, **latest["metrics"]}
        print(json.dumps({name: round(value, 3) for name, value in sample.items()}), flush=True)
        time.sleep(options.interval - time.time() % options.interval)


if __name__ == "__main__":
    main()
