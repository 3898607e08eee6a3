"""Plants one violation at a time in a history that passes, and requires its rule to reject it: falsify.py DIRECTORY/history.json"""

import json
import sys
from pathlib import Path

from check import Checker


def find_last(items, predicate):
    return next(item for item in reversed(items) if predicate(item))


def find_answer(checker, kind, predicate=lambda query, read: True):
    return find_last(
        checker.answers,
        lambda read: (
            read["body"].get("hits")
            and not read["body"]["stale"]
            and read["queries"][0][1]["kind"] == kind
            and predicate(read["queries"][0][0], read)
        ),
    )


def find_write(checker):
    return find_last(
        checker.writes, lambda write: write["kind"] == "replace" and [a["status"] for a in write["attempts"]] == [202]
    )


def lose_write(checker):
    checker.tasks[find_write(checker)["attempts"][0]["body"]["taskUid"]]["customMetadata"] = None


def repeat_write(checker):
    task = checker.tasks[find_write(checker)["attempts"][0]["body"]["taskUid"]]
    checker.tasks.append({**task, "uid": len(checker.tasks)})


def refuse_applied_write(checker):
    find_write(checker)["attempts"][0].update(status=429, body={"code": "too_many_requests"})


def invert_arrivals(checker):
    """A write to id 0 arrives 26 ms before the one that precedes it in uid order."""
    writes = [
        write
        for write in checker.writes
        if write["kind"] == "update"
        and write["index"] == "whole0"
        and any(document["id"] == 0 for document in write["documents"])
        and [a["status"] for a in write["attempts"]] == [202]
    ]
    first, second = sorted((write["attempts"][0] for write in writes), key=lambda attempt: attempt["body"]["taskUid"])[
        :2
    ]
    second["delivered"] = first["start"] - 0.026


def change_timestamp(checker):
    find_last(checker.history["listings"], lambda listing: listing["body"].get("results"))["body"]["results"][0][
        "enqueuedAt"
    ] = "2020"


def show_deleted_part(checker):
    find_answer(checker, "text")["body"]["hits"][0]["id"] = 299_999


def change_list_price(checker):
    find_answer(checker, "filter", lambda query, _: "priceLists" in query)["body"]["hits"][0]["price"] += 0.01


def show_other_vehicle(checker):
    find_answer(checker, "vehicle")["body"]["hits"][0]["fits"][0]["yearTo"] = 1999


def drop_pin(checker):
    del find_answer(checker, "text", lambda query, _: (query["indexUid"], query["q"]) == ("whole1", "rotor"))["body"][
        "hits"
    ][0]


def change_group_total(checker):
    find_answer(checker, "group")["body"]["hits"][0]["_group"]["totalHits"] += 1


def change_range_count(checker):
    find_answer(checker, "filter")["body"]["facetRanges"]["price"][0]["count"] += 1


def ignore_min_uid(checker):
    read = find_answer(checker, "text")
    read["minUid"] = read["body"]["lastAppliedTaskUid"] + 1


def hide_staleness(checker):
    read = checker.answers[len(checker.answers) // 2]
    read["start"] += 60
    read["body"].update(stale=False, stalenessMs=0)


def skip_change(checker):
    find_last(checker.history["changes"][1]["pages"], lambda page: page["body"].get("results"))["body"]["results"].pop()


def skip_delivery(checker):
    deliveries = checker.history["deliveries"]
    deliveries[:] = [delivery for delivery in deliveries if all(task["uid"] != 100 for task in delivery["tasks"])]


def skip_stream_event(checker):
    events = max(checker.history["streams"], key=lambda stream: len(stream["events"]))["events"]
    del events[[index for index, (_, task) in enumerate(events) if task["status"] == "succeeded"][5]]


def change_key(checker):
    checker.tasks[find_write(checker)["attempts"][0]["body"]["taskUid"]]["apiKeyUid"] = "other"


def lose_document(checker):
    find_last(checker.history["finalDocuments"], lambda reply: reply["body"]["results"])["body"]["results"].pop()


def acknowledge_without_majority(checker):
    find_last(checker.history["faults"], lambda fault: fault.get("expect") == "progress")["expect"] = "no-majority"


def stall_writes(checker):
    find_last(checker.history["faults"], lambda fault: fault.get("expect") == "no-majority")["expect"] = "progress"


RULES = {
    lose_write: "durability",
    repeat_write: "exactly once",
    refuse_applied_write: "refused write",
    invert_arrivals: "arrival order",
    change_timestamp: "listings",
    show_deleted_part: "answer",
    change_list_price: "answer",
    show_other_vehicle: "answer",
    drop_pin: "answer",
    change_group_total: "answer",
    change_range_count: "answer",
    ignore_min_uid: "minTaskUid",
    hide_staleness: "fresh answer",
    skip_change: "changes",
    skip_delivery: "webhook",
    skip_stream_event: "task stream",
    change_key: "key of a task",
    lose_document: "final documents",
    acknowledge_without_majority: "no majority",
    stall_writes: "progress",
}

if __name__ == "__main__":
    text, missed_count = Path(sys.argv[1]).read_text(), 0
    if violations := Checker(json.loads(text)).check_history():
        sys.exit(f"the unchanged history already violates {list(violations)}")
    for plant_violation, rule in RULES.items():
        history = json.loads(text)
        plant_violation(Checker(history))
        violations = Checker(history).check_history()
        missed_count += rule not in violations
        print(plant_violation.__name__, "rejected" if rule in violations else "MISSED", list(violations), flush=True)
    sys.exit(missed_count > 0)
