#!/usr/bin/env python3
"""Prints where the time of each phase went, from sample.py's files and `lockstep-bench --event-log`.

Each event log is one phase. All hosts' clocks must agree. A triple `a / b / c` gives the values by
which half, 90% and all of the hosts had finished. journal/where-the-time-goes.md has the commands.
"""

import argparse
import bisect
import collections
import itertools
import json
import math
import statistics
from collections.abc import Collection
from pathlib import Path
from typing import Any

from sample import CPU_STATES

THREAD_NAMES = [
    "http",
    "cluster",
    "foreground",
    "background",
    "index-prepare",
    "index-apply",
    "index-merge",
    "index-compact",
]
MIN_BULK_BYTES = 20_000_000
MAX_SMALL_BYTES = 50_000
# A thread pool that uses fewer cores than this counts as idle.
MIN_ACTIVE_CORES = 0.3
MIN_ACTIVE_BYTES_PER_SECOND = 20e6

Row = dict[str, float]
# The merged lines of one task in an event log.
Task = dict[str, Any]


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    """Skips the last line if it is incomplete."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def get_quantile(values: Collection[float], quantile: float) -> float:
    return sorted(values)[math.ceil(quantile * len(values)) - 1]


class Host:
    def __init__(self, path: Path) -> None:
        self.name = path.stem
        self.samples: list[Row] = read_json_lines(path)
        self.times = [sample["time"] for sample in self.samples]

    def get_samples(self, start: float, end: float) -> list[Row]:
        """Returns the samples that enclose the interval."""
        first = max(bisect.bisect_right(self.times, start) - 1, 0)
        return self.samples[first : bisect.bisect_left(self.times, end) + 1]

    def compute_increase(self, name: str, start: float, end: float) -> float:
        """Skips decreases, so that a restarted node's counters and a gauge's rises add up."""
        values = [sample[name] for sample in self.get_samples(start, end) if name in sample]
        return sum(max(after - before, 0) for before, after in itertools.pairwise(values))

    def compute_rate(self, name: str, start: float, end: float) -> float:
        return self.compute_increase(name, start, end) / (
            self.compute_increase("time", start, end) or 1
        )

    def list_active_intervals(
        self, name: str, min_rate: float, start: float, end: float
    ) -> list[tuple[float, float]]:
        return [
            (before["time"], after["time"])
            for before, after in itertools.pairwise(self.get_samples(start, end))
            if after.get(name, 0) - before.get(name, 0)
            > min_rate * (after["time"] - before["time"])
        ]

    def find_increase_time(
        self, name: str, amount: float, start: float, end: float
    ) -> float | None:
        samples = [sample for sample in self.get_samples(start, end) if name in sample]
        for before, after in itertools.pairwise(samples):
            amount -= max(after[name] - before[name], 0)
            if amount <= 0:
                return after["time"]
        return None

    def find_applied_time(self, task_uid: int, start: float) -> float | None:
        samples = self.get_samples(start, math.inf)
        times = (s["time"] for s in samples if s.get("last_applied_task_uid", -1) >= task_uid)
        return next(times, None)

    def find_idle_time(self, name: str, start: float, max_pause_seconds: float) -> float | None:
        """Returns the end of the activity of the threads `name` that follows `start`."""
        last_time: float | None = None
        for before, after in self.list_active_intervals(name, MIN_ACTIVE_CORES, start, math.inf):
            if before - (last_time or start) > max_pause_seconds:
                break
            last_time = after
        return last_time


def format_completion(times_by_host: dict[str, float | None], start: float) -> str:
    times = {name: time - start for name, time in times_by_host.items() if time is not None}
    if not times:
        return "none"
    triple = " / ".join(f"{get_quantile(times.values(), q):.2f}" for q in [0.5, 0.9, 1])
    return f"{triple} s on {len(times)} hosts, last {max(times, key=times.__getitem__)}"


def compute_usage(host: Host, start: float, end: float) -> Row:
    """Returns percentages of the host's CPU time, cores by thread name, and transfer rates."""
    rates: Row = collections.defaultdict(float)
    for name in host.samples[-1].keys() | {"index_searches_total"}:
        rates[name] = host.compute_rate(name, start, end)
    core_count = sum(rates[state] for state in CPU_STATES) or 1
    busy_cores = core_count - rates["idle"] - rates["iowait"] - rates["steal"]
    cores = {
        "node%": rates["process"],
        "other%": busy_cores - rates["process"] - rates["sampler"],
        **{f"{state}%": rates[state] for state in ["iowait", "steal", "idle"]},
    }
    return {
        **{name: 100 * value / core_count for name, value in cores.items()},
        **{name.removeprefix("index-"): rates[name] for name in THREAD_NAMES},
        **{f"{name}MB/s": rates[name] / 1e6 for name in ["rx", "tx", "read", "written"]},
        "disk%": 100 * rates["disk_busy"],
        "searches/s": rates["index_searches_total"],
        "heapGB": max(sample["heap"] for sample in host.get_samples(start, end)) / 1e9,
    }


def print_table(rows: dict[str, Row]) -> None:
    columns = list(next(iter(rows.values())))
    print(f"{'':<18}" + "".join(f"{name:>{max(len(name), 6) + 1}}" for name in columns))
    for label, row in rows.items():
        cells = (
            f"{row[name]:>{max(len(name), 6) + 1}.{int(row[name] < 100)}f}" for name in columns
        )
        print(f"{label:<18}" + "".join(cells))


def compute_mean_usage(hosts: list[Host], start: float, end: float) -> Row:
    rows = [compute_usage(host, start, end) for host in hosts]
    return {name: statistics.mean(row[name] for row in rows) for name in rows[0]}


def print_bulk_task(task: Task, hosts: list[Host]) -> None:
    start, acknowledged = task["sent"], task["acknowledged"]
    print(
        f"\ntask {task['task']}, {task['bytes'] / 1e6:.0f} MB to node {task['node']}: uploaded "
        f"{task['uploaded'] - start:.2f} s, acknowledged {acknowledged - start:.2f} s {task['errors']}"
    )
    hosts = [host for host in hosts if host.get_samples(start, start)[0].get("has_read_lease")]
    stages: dict[str, dict[str, float | None]] = collections.defaultdict(dict)
    for host in hosts:
        applied = host.find_applied_time(task["task"], start)
        end = applied or acknowledged
        active = host.list_active_intervals("index-prepare", MIN_ACTIVE_CORES, start, end)
        stored = host.find_increase_time("payload_bytes", 0.95 * task["bytes"], start, end)
        stages["stored"][host.name] = stored
        stages["prepared"][host.name] = active[-1][1] if active else None
        stages["applied"][host.name] = applied
        stages["merged"][host.name] = host.find_idle_time("index-merge", end, 10)
    rows, stage_start = {}, start
    for stage, times in stages.items():
        print(f"  {stage}: {format_completion(times, start)}")
        if known_times := [time for time in times.values() if time is not None]:
            stage_end = max(get_quantile(known_times, 0.9), stage_start)
            rows[f"until {stage}"] = compute_mean_usage(hosts, stage_start, stage_end)
            stage_start = stage_end
    if rows:
        print_table(rows)


def print_load(tasks: list[Task], hosts: list[Host]) -> None:
    start, last_task = tasks[0]["sent"], max(tasks, key=lambda task: task["task"])
    applied = {host.name: host.find_applied_time(last_task["task"], start) for host in hosts}
    end = last_task["acknowledged"]
    merged = {host.name: host.find_idle_time("index-merge", end, 10) for host in hosts}
    print(f"\n{sum(task['bytes'] for task in tasks) / 1e6:.0f} MB in {len(tasks)} tasks")
    print(f"  applied: {format_completion(applied, start)}")
    print(f"  merged: {format_completion(merged, start)}")
    for first, second in [("sent", "uploaded"), ("uploaded", "acknowledged")]:
        seconds = [task[second] - task[first] for task in tasks]
        print(
            f"  {first} to {second}: mean {statistics.mean(seconds):.2f} s, max {max(seconds):.2f} s"
        )
    for name, min_rate in [
        ("rx", MIN_ACTIVE_BYTES_PER_SECOND),
        ("index-prepare", MIN_ACTIVE_CORES),
        ("index-merge", MIN_ACTIVE_CORES),
    ]:
        intervals = (host.list_active_intervals(name, min_rate, start, end) for host in hosts)
        shares = [sum(b - a for a, b in it) / (end - start) for it in intervals]
        print(f"  {name} is active for {min(shares):.0%} to {max(shares):.0%} of the time")


def print_small_tasks(tasks: list[Task]) -> None:
    latencies = collections.defaultdict(list)
    last_counts: collections.Counter[int] = collections.Counter()
    for task in tasks:
        latencies["acknowledged"].append(task["acknowledged"] - task["sent"])
        times = {node: time for node, time in enumerate(task.get("visible", [])) if time}
        if times:
            last_counts[max(times, key=times.__getitem__)] += 1
            for quantile in [0.5, 0.9, 1]:
                latency = get_quantile(times.values(), quantile) - task["sent"]
                latencies[f"visible on {quantile:.0%}"].append(latency)
    print(f"\n{len(tasks)} small tasks; the last node was {last_counts.most_common(5)}")
    print_table(
        {
            name: {f"p{q * 100:.0f}ms": 1000 * get_quantile(values, q) for q in [0.5, 0.9, 0.99, 1]}
            for name, values in latencies.items()
        }
    )


def print_state_changes(host: Host, start: float, end: float) -> None:
    def get_state(sample: Row) -> str:
        if "has_read_lease" not in sample:
            return "not answering"
        if sample.get("snapshot_remaining_bytes"):
            return "copying"
        return ("leader, " if sample["is_leader"] else "") + (
            "fresh" if sample["has_read_lease"] else "not fresh"
        )

    groups = itertools.groupby(host.get_samples(start, end), get_state)
    changes = [f"{next(group)['time'] - start:.1f} {state}" for state, group in groups]
    if len(changes) > 1:
        print(f"{host.name}: " + "; ".join(changes))


def print_phase(path: Path, hosts: list[Host], generators: list[Host]) -> None:
    events: dict[int, Task] = collections.defaultdict(dict)
    for event in read_json_lines(path):
        events[event["task"]].update(event)
    tasks = sorted(events.values(), key=lambda task: task["sent"])
    start, end = tasks[0]["sent"], max(task["acknowledged"] for task in tasks)
    print(f"\n== {path.stem}: {end - start:.1f} s from {start:.1f}")
    print_table({host.name: compute_usage(host, start, end) for host in hosts + generators})
    print_table({"mean of the nodes": compute_mean_usage(hosts, start, end)})
    for host in hosts:
        print_state_changes(host, start, end)
    errors = collections.Counter(error[:160] for task in tasks for error in task["errors"])
    for error, count in errors.most_common(5):
        print(f"{count} attempts failed: {error}")
    if not any("visible" in task for task in tasks):
        print_load([task for task in tasks if task["bytes"] > MAX_SMALL_BYTES], hosts)
        return
    print_small_tasks([task for task in tasks if task["bytes"] <= MAX_SMALL_BYTES])
    for task in tasks:
        if task["bytes"] >= MIN_BULK_BYTES:
            print_bulk_task(task, hosts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=Path, nargs="+", required=True, help="the nodes' samples")
    parser.add_argument(
        "--generators", type=Path, nargs="+", default=[], help="other hosts' samples"
    )
    parser.add_argument("--phases", type=Path, nargs="+", default=[], help="event logs")
    parser.add_argument(
        "--interval",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="also print each host's usage between these Unix times",
    )
    options = parser.parse_args()
    hosts, generators = list(map(Host, options.nodes)), list(map(Host, options.generators))
    for path in options.phases:
        print_phase(path, hosts, generators)
    for start, end in options.interval:
        print(f"\n== {end - start:.1f} s from {start:.1f}")
        print_table({host.name: compute_usage(host, start, end) for host in hosts + generators})


if __name__ == "__main__":
    main()
