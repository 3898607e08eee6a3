"""Checks a history of record.py against the promises: check.py DIRECTORY/history.json"""

import bisect
import itertools
import json
import sys
from collections import Counter, defaultdict

from model import Model

READ_REFUSALS = {"min_task_not_applied", "replica_unavailable", "too_many_search_requests", "too_many_requests"}
WRITE_REFUSALS = {"no_quorum", "shard_unavailable", "too_many_requests", "write_outcome_unknown", "replica_unavailable"}


class Timeline:
    """The highest task uid that clients had observed at each time."""

    def __init__(self, observations):
        self.times, self.uids = [0], [-1]
        for time, uid in sorted(observations):
            if uid > self.uids[-1]:
                self.times.append(time)
                self.uids.append(uid)

    def get_uid(self, time):
        return self.uids[max(0, bisect.bisect_left(self.times, time) - 1)]


def get_code(record):
    return record["body"].get("code")


def is_stale(record):
    return record["headers"].get("stale") != "false"


def is_shard_refusal(task):
    return (task["error"] or {}).get("code") == "shard_unavailable"


class Checker:
    def __init__(self, history):
        self.history, self.tasks, self.violations = history, history["tasks"], defaultdict(list)
        self.writes, self.write_of_task, self.changes = history["writes"], {}, {}
        self.acknowledgements = [
            attempt for write in self.writes for attempt in write["attempts"] if attempt["status"] == 202
        ]
        self.acknowledged = Timeline((attempt["end"], attempt["body"]["taskUid"]) for attempt in self.acknowledgements)
        self.observed_tasks = [
            (record["end"], task) for record in history["listings"] for task in record["body"].get("results", [])
        ]
        self.observed_tasks += [
            (delivery["end"], task) for delivery in history["deliveries"] for task in delivery["tasks"]
        ]
        self.observed_tasks += [event for stream in history["streams"] for event in stream["events"]]
        self.finished = Timeline(
            [(time, task["uid"]) for time, task in self.observed_tasks if task["status"] == "succeeded"]
            + [
                (page["end"], result["taskUid"])
                for consumer in history["changes"]
                for page in consumer["pages"]
                for result in page["body"].get("results", [])
            ]
        )
        self.answers = [read for read in history["reads"] if read["status"] == 200]

    def require(self, condition, rule, *evidence):
        if not condition:
            self.violations[rule].append(evidence)

    def check_writes(self):
        tasks_of_write = defaultdict(list)
        for task in self.tasks:
            if task.get("customMetadata"):
                tasks_of_write[int(task["customMetadata"])].append(task)
        for write in self.writes:
            attempts, serial = write["attempts"], write["serial"]
            acknowledgements = [attempt["body"] for attempt in attempts if attempt["status"] == 202]
            tasks = [self.tasks[acknowledgements[0]["taskUid"]]] if write["kind"] == "rule" else tasks_of_write[serial]
            self.write_of_task.update({task["uid"]: write for task in tasks})
            tasks = [task for task in tasks if not is_shard_refusal(task)]
            self.require(len(tasks) <= 1, "exactly once", serial, tasks)
            for body in acknowledgements:
                self.require(
                    any((task["uid"], task["enqueuedAt"]) == (body["taskUid"], body["enqueuedAt"]) for task in tasks),
                    "durability",
                    serial,
                    body,
                )
            for attempt in attempts:
                self.require(
                    attempt["status"] in (0, 202) or get_code(attempt) in WRITE_REFUSALS, "status codes", attempt
                )
                self.require(not (write["hasKey"] and get_code(attempt) == "no_quorum"), "status codes", attempt)
            if not tasks:
                continue
            self.require(
                any(attempt["status"] in (0, 202, 500) for attempt in attempts), "refused write", serial, attempts
            )
            self.require(tasks[0]["apiKeyUid"] == write["apiKeyUid"], "key of a task", serial, tasks[0])
            self.require(
                tasks[0]["uid"] > self.acknowledged.get_uid(attempts[0]["start"]), "real-time order", serial, tasks[0]
            )
        for task in self.tasks[self.history["lastSetupUid"] + 1 :]:
            self.require(
                task["uid"] in self.write_of_task or task["type"] == "networkTopologyChange" or is_shard_refusal(task),
                "exactly once",
                task,
            )

    def check_arrival_order(self):
        """No write reverts a conflicting one that arrived over 25 ms later, or was sent after its answer."""
        latest_start = {}
        for uid, write in sorted(self.write_of_task.items()):
            if self.tasks[uid]["status"] != "succeeded":
                continue
            ids = write.get("ids") or [document["id"] for document in write.get("documents", [])]
            conflicts_with_all = write["kind"] in ("filter", "feed", "clear")
            index = write["index"]
            start, other = max(
                (latest_start.get((index, name), (0, None)) for name in [*ids, "any" if conflicts_with_all else "all"]),
                key=lambda pair: pair[0],
            )
            attempt = write["attempts"][-1]
            arrival = (
                attempt["delivered"] + 0.025
                if "delivered" in attempt
                else attempt["end"]
                if attempt["status"]
                else float("inf")
            )
            self.require(start <= arrival, "arrival order", uid, other, start - arrival + 0.025, write["attempts"])
            for name in [*ids, "any", *["all"] * conflicts_with_all]:
                if write["attempts"][0]["start"] > latest_start.get((index, name), (0,))[0]:
                    latest_start[index, name] = write["attempts"][0]["start"], uid

    def check_listings(self):
        self.require(
            [task["uid"] for task in self.tasks] == list(range(len(self.tasks))), "listings", "uids are not consecutive"
        )
        for node, differences in self.history["finalListings"].items():
            self.require(differences == [len(self.tasks)], "listings", node, differences[-10:])
        for _, task in self.observed_tasks:
            final = self.tasks[task["uid"]] if task["uid"] < len(self.tasks) else {}
            names = task if task["finishedAt"] else ("enqueuedAt", "type", "indexUid", "customMetadata")
            self.require(all(task.get(name) == final.get(name) for name in names), "listings", task, final)
        for listing in self.history["listings"]:
            if listing["status"] == 200 and not is_stale(listing):
                tasks = listing["body"]["results"]
                self.require(
                    tasks and tasks[0]["uid"] >= listing.get("uid", self.acknowledged.get_uid(listing["start"])),
                    "fresh listing",
                    listing,
                )
                self.require(
                    all(task["finishedAt"] for task in tasks if task["uid"] <= self.finished.get_uid(listing["start"])),
                    "fresh listing",
                    listing,
                )

    def check_reads(self):
        for read in self.history["reads"]:
            self.require(read["status"] in (0, 200) or get_code(read) in READ_REFUSALS, "status codes", read)
        for read in self.answers:
            body = read["body"]
            uid = body["lastAppliedTaskUid"]
            self.require(uid >= (read["minUid"] or 0), "minTaskUid", read)
            self.require(
                body["stale"] or uid >= self.finished.get_uid(read["start"]),
                "fresh answer",
                self.finished.get_uid(read["start"]),
                read,
            )
            self.require(not (body["stale"] and read["mode"] == "fresh"), "fresh answer", read)
            self.require(
                uid >= self.acknowledged.get_uid(read["start"] - body["stalenessMs"] / 1000), "stalenessMs", read
            )

    def check_answers(self):
        model, reads_of_uid = Model(), defaultdict(list)
        for read in self.answers:
            reads_of_uid[read["body"]["lastAppliedTaskUid"]].append(read)
        for task in self.tasks:
            write = self.write_of_task.get(task["uid"])
            if not is_shard_refusal(task):
                self.require(
                    task["status"] == ("failed" if write and write["kind"] == "invalid" else "succeeded"),
                    "task outcome",
                    task,
                )
            if write and task["status"] == "succeeded":
                _updated, deleted, is_reset = self.changes[task["uid"]] = model.apply_write(write)
                self.require(
                    is_reset or task["details"].get("deletedDocuments", 0) == len(deleted),
                    "task outcome",
                    task,
                    deleted,
                )
            for read in reads_of_uid.pop(task["uid"], []):
                for (query, meaning), result in zip(
                    read["queries"], read["body"].get("results", [read["body"]]), strict=True
                ):
                    expected = model.search(query, meaning) or {}
                    result.get("facetDistribution", {}).setdefault(
                        "brand", {}
                    )  # A facet is omitted until some document has it.
                    self.require(
                        all(result.get(name) == value for name, value in expected.items()),
                        "answer",
                        query,
                        expected,
                        result,
                        read["node"],
                        read["start"],
                    )
        self.require(not reads_of_uid, "answer", "unknown uids", list(reads_of_uid))
        for reply in self.history["finalDocuments"]:
            self.require(
                reply["body"].get("results") == list(model.indexes[reply["index"]].values()),
                "final documents",
                reply["node"],
                reply["index"],
                reply["status"],
            )
        self.require(self.history["verification"].get("verified"), "final documents", self.history["verification"])

    def check_changes(self):
        for consumer in self.history["changes"]:
            expected = Counter(
                (uid, self.tasks[uid]["indexUid"], action, name)
                for uid, (updated, deleted, is_reset) in self.changes.items()
                for action, names in (("updated", updated), ("deleted", deleted), ("reset", [True] * is_reset))
                for name in names
                if consumer["index"] in (None, self.tasks[uid]["indexUid"])
            )
            results = [result for page in consumer["pages"] for result in page["body"].get("results", [])]
            received = Counter(
                (result["taskUid"], result["indexUid"], action, name)
                for result in results
                for action in ("updated", "deleted", "reset")
                for name in ([True] * result.get("reset", False) if action == "reset" else result.get(action, []))
            )
            self.require(
                received == expected,
                "changes",
                consumer["index"],
                list(expected - received)[:9],
                list(received - expected)[:9],
            )
            uids = [result["taskUid"] for result in results]
            self.require(uids == sorted(uids), "changes", "order")
            for page in consumer["pages"]:
                self.require(page["status"] in (0, 200, 503), "changes", page)

    def check_deliveries(self):
        next_uid = next(task["uid"] for task in self.tasks if task["type"] == "indexCreation")
        for delivery in self.history["deliveries"]:
            uids = [task["uid"] for task in delivery["tasks"]]
            self.require(
                uids[0] <= next_uid and uids == list(range(uids[0], uids[-1] + 1)), "webhook", next_uid, uids[:20]
            )
            if delivery["status"] == 200:
                next_uid = max(next_uid, uids[-1] + 1)
        self.require(next_uid == len(self.tasks), "webhook", next_uid)
        for stream in self.history["streams"]:
            for statuses in (("enqueued",), ("succeeded", "failed")):
                uids = [task["uid"] for _, task in stream["events"] if task["status"] in statuses]
                self.require(
                    all(b == a + 1 for a, b in itertools.pairwise(uids)),
                    "task stream",
                    stream["node"],
                    statuses,
                    [(a, b) for a, b in itertools.pairwise(uids) if b != a + 1][:9],
                )

    def check_availability(self):
        attempts = [(write, attempt) for write in self.writes for attempt in write["attempts"][:1]]
        for fault in self.history["faults"]:
            expect, excluded = fault.get("expect"), [*fault["nodes"], fault.get("lostNode")]
            start = fault["start"] + (8 if expect == "dead-shard" else 3)
            writes = [
                (write, attempt)
                for write, attempt in attempts
                if start < attempt["start"] and attempt["end"] < fault["end"]
            ]
            reads = [read for read in self.history["reads"] if start < read["start"] and read["end"] < fault["end"]]
            if expect == "no-majority":
                self.require(all(attempt["status"] != 202 for _, attempt in writes), "no majority", fault)
                for read in reads:
                    if read["node"] not in excluded and read["mode"] is None and read["minUid"] is None:
                        self.require(read["status"] == 200 and read["body"]["stale"], "no majority", fault, read)
            elif expect:
                stopped = set(fault.get("indexes", []))
                for index in ("parts", "prices", "whole0", "whole1", "whole2"):
                    is_acknowledged = any(
                        attempt["status"] == 202 for write, attempt in writes if write["index"] == index
                    )
                    self.require(is_acknowledged == (index not in stopped), "progress", fault, index)
                for read in reads:
                    is_available = len(fault["nodes"]) == 2 or not any(
                        query["indexUid"] in stopped for query, _ in read["queries"]
                    )
                    if (
                        read["node"] not in excluded
                        and read["mode"] != "local"
                        and read["minUid"] is None
                        and is_available
                    ):
                        self.require(
                            read["status"] == 200 and not read["body"]["stale"], "read availability", fault, read
                        )

    def check_history(self):
        self.require(not self.history["errors"], "recovery", self.history["errors"])
        for check in (
            self.check_writes,
            self.check_arrival_order,
            self.check_listings,
            self.check_reads,
            self.check_answers,
            self.check_changes,
            self.check_deliveries,
            self.check_availability,
        ):
            check()
        return self.violations


def print_summary(checker):
    history = checker.history
    attempts = [attempt for write in checker.writes for attempt in write["attempts"]]
    print(
        f"{len(history['rounds'])} rounds, {len(history['faults'])} faults, {(history['rounds'][-1]['recovered'] - history['rounds'][0]['start']) / 60:.1f} minutes,",
        f"{len(attempts)} write attempts, {len(checker.tasks)} tasks, {len(checker.answers)} answers ({sum(map(is_stale, checker.answers))} stale),",
        f"{sum(len(consumer['pages']) for consumer in history['changes'])} pages, {len(history['deliveries'])} deliveries,",
        f"{sum(len(stream['events']) for stream in history['streams'])} stream events,",
        f"longest recovery {max(entry['recovered'] - entry['end'] for entry in history['rounds']):.1f} s",
    )
    for name, records in (("writes", attempts), ("reads", history["reads"])):
        print(name, dict(Counter(get_code(record) or record.get("error") or record["status"] for record in records)))
    times, outages = sorted(attempt["end"] for attempt in checker.acknowledgements), defaultdict(float)
    for entry in history["rounds"]:
        first, last = bisect.bisect(times, entry["start"]) - 1, bisect.bisect(times, entry["recovered"]) + 1
        outages[entry["kind"]] = max(
            [outages[entry["kind"]], *(round(b - a, 1) for a, b in zip(times[first:last], times[first + 1 : last]))]
        )
    print("longest write outage", dict(outages))
    print(f"the recorder stalled for {sum(end - start for start, end in history['stalls']):.1f} s")


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        checker = Checker(json.load(file))
    violations = checker.check_history()
    print_summary(checker)
    for rule, cases in violations.items():
        print(f"VIOLATION {rule}: {len(cases)}", *(str(case)[:1500] for case in cases[:2]), sep="\n  ")
    sys.exit(bool(violations))
