"""Injects faults into a cluster under load, and writes DIRECTORY/history.json for check.py.

Needs root: unshare --net python3 record.py BINARY DIRECTORY [--shards]
"""

import argparse
import asyncio
import gc
import itertools
import json
import random
import signal
import time
from pathlib import Path

from cluster import Cluster, create_bridge, wait_until
from workload import CATALOGS, Workload

FAULTS = [
    "minority",
    "leader",
    "wipe",
    "majority",
    "replace",
    "power-loss",
    "rapid",
    "zone",
    "rename",
    "one-way",
    "transfer",
    "burst",
]
SHARD_FAULTS = ["dead-shard", "split", "dead-shard", "dead-shard"]


class FaultInjector:
    def __init__(self, cluster, workload):
        self.cluster, self.workload, self.random = cluster, workload, workload.random
        self.index_shards = {"parts": [1, 2], "prices": [1, 2], "whole0": [0], "whole1": [1], "whole2": [2]}

    def set_links(self, side, is_connected, is_one_way=False):
        others = [node for node in self.cluster.nodes if node not in side]
        for node in side:
            node.set_links(others, is_connected)
        for node in [] if is_one_way else others:
            node.set_links(side, is_connected)

    async def interrupt(self, nodes, mode, duration_s, wait_for_end=None, **expectation):
        """Applies `mode` to `nodes` for `duration_s`, and records the interval with its `expectation`."""
        begin = time.monotonic()
        if mode in ("isolate", "one-way"):
            await asyncio.to_thread(self.set_links, nodes, False, mode == "one-way")
        elif mode == "pause":
            for node in nodes:
                node.process.send_signal(signal.SIGSTOP)
        else:
            await asyncio.gather(
                *(node.stop(signal.SIGTERM if mode == "terminate" else signal.SIGKILL) for node in nodes)
            )
        fault = {
            "nodes": [node.name for node in nodes],
            "mode": mode,
            "begin": begin,
            "start": time.monotonic(),
            **expectation,
        }
        await asyncio.sleep(duration_s)
        if wait_for_end:
            await wait_for_end()
        self.workload.history["faults"].append({**fault, "end": time.monotonic()})
        if mode in ("isolate", "one-way"):
            await asyncio.to_thread(self.set_links, nodes, True)
        for node in nodes:
            if mode == "pause":
                node.process.send_signal(signal.SIGCONT)
            elif not node.process:
                node.delete_directories(*{"wipe": ["data", "runtime"], "reboot": ["runtime"]}.get(mode, []))
                node.start()

    async def split_shard(self, minority):
        members = [self.cluster.add_node("--non-voting", "--shard", "1", zone=zone) for zone in "abc"]
        await self.cluster.wait_until_healthy()
        body = {
            "shard": 1,
            "members": [node.name for node in members],
            "moveIndexes": ["whole1"],
            "halveIndexes": ["parts", "prices"],
        }
        fault = asyncio.create_task(self.interrupt(minority, self.random.choice(["kill", "pause", "isolate"]), 5))
        await asyncio.sleep(self.random.random() * 2)

        async def send_split():
            reply = await self.workload.choose_node().call(
                "POST", "/cluster/split", body, {"Idempotency-Key": "split"}, 15
            )
            print("split:", reply["status"], reply["body"], flush=True)
            return reply["status"] == 202

        await wait_until(send_split, 90, "the split is acknowledged")
        await fault
        self.index_shards.update(parts=[1, 2, 3], prices=[1, 2, 3], whole1=[3])

    async def inject(self, kind, status):
        cluster, random = self.cluster, self.random
        shards = {}
        for member in status["members"]:
            if member["name"] not in status["repair"]["idleSpares"]:
                shards.setdefault(member["shard"], []).append(cluster.get_node(member["name"]))
        leader, mode = cluster.get_node(status["name"]), random.choice(["kill", "pause", "isolate"])
        minority = [node for members in shards.values() for node in random.sample(members, (len(members) - 1) // 2)]
        if kind in ("minority", "wipe", "one-way"):
            await self.interrupt(minority, mode if kind == "minority" else kind, 9, expect="progress")
        elif kind == "leader":
            await self.interrupt([leader], random.choice([mode, mode, "wipe", "terminate"]), 8, expect="progress")
        elif kind == "zone":
            zone = random.choice("abc")
            await self.interrupt([node for node in cluster.nodes if node.zone == zone], mode, 9, expect="progress")
        elif kind == "majority":
            await self.interrupt(
                random.sample(shards[0], len(shards[0]) // 2 + 1),
                random.choice(["kill", "pause"]),
                9,
                expect="no-majority",
            )
        elif kind == "power-loss":
            await self.interrupt(list(cluster.nodes), random.choice(["kill", "reboot"]), 1)
        elif kind == "rapid":

            async def interrupt_repeatedly(node):
                for _ in range(4):
                    await self.interrupt(
                        [node], random.choice(["kill", "pause", "pause", "isolate"]), random.random() * 1.5
                    )
                    await asyncio.sleep(random.random())

            await asyncio.gather(*map(interrupt_repeatedly, {leader, *random.sample(cluster.nodes, 3)}))
        elif kind == "replace":
            members = random.choice(list(shards.values()))
            lost = random.choice(members)

            async def is_replaced():
                status = await cluster.get_leader_status()
                return status and all(member["name"] != lost.name for member in status["members"])

            async def survive_further_loss():
                await wait_until(is_replaced, 120, f"a spare replaces {lost.name}")
                await self.interrupt(
                    random.sample([node for node in members if node is not lost], len(members) // 2),
                    "kill",
                    6,
                    expect="progress",
                    lostNode=lost.name,
                )

            await self.interrupt([lost], random.choice([mode, "wipe"]), 0, survive_further_loss, isReplaced=True)
        elif kind == "rename":
            shard = random.choice(list(shards))
            lost = random.choice(shards[shard])
            fault = {"nodes": [lost.name], "mode": "rename", "begin": time.monotonic(), "start": time.monotonic()}
            await lost.stop()
            cluster.nodes.remove(lost)
            lost.delete_directories("data", "runtime")
            cluster.add_node("--shard", str(shard), zone=lost.zone)
            await cluster.wait_until_healthy()
            self.workload.history["faults"].append({**fault, "end": time.monotonic()})
        elif kind == "transfer":
            for _ in range(4):
                await self.workload.choose_node().call("POST", "/cluster/transfer-leader", {})
                await asyncio.sleep(1)
        elif kind == "burst":
            for _ in range(1500):
                self.workload.spawn(self.workload.send_write(self.workload.generate_write()))
            await asyncio.sleep(1)
            await self.interrupt([leader], mode, 3)
        elif kind == "dead-shard":
            shard = random.choice([shard for shard in shards if shard])
            await self.interrupt(
                random.sample(shards[shard], random.choice([2, 3, 3])),
                mode,
                16,
                expect="dead-shard",
                indexes=[index for index, numbers in self.index_shards.items() if shard in numbers],
            )
        elif kind == "split":
            await self.split_shard(minority)


async def record_final_state(cluster, workload):
    history, node = workload.history, cluster.nodes[0]
    workload.is_writing = False

    async def are_writes_finished():
        reply = await node.call("GET", "/tasks?statuses=enqueued,processing")
        return (
            not any(task.get_coro().__name__ in ("send_write", "write_rules") for task in workload.tasks)
            and reply["body"].get("results") == []
        )

    await wait_until(are_writes_finished, 120, "all writes finish")
    await asyncio.sleep(5)
    workload.is_reading = False
    history["finalListings"], history["finalDocuments"] = {}, []
    for node in cluster.nodes:
        tasks, position = [], 0
        while position is not None:
            page = (
                await node.call(
                    "GET", f"/tasks?reverse=true&limit=1000&showApiKeyUid=true&from={position}", timeout_s=60
                )
            )["body"]
            tasks, position = tasks + page["results"], page["next"]
        history.setdefault("tasks", tasks)
        history["finalListings"][node.name] = [
            task["uid"] for task, other in zip(tasks, history["tasks"]) if task != other
        ] + [len(tasks)]
    for node, index in itertools.product(cluster.list_data_nodes(), [*CATALOGS, "prices"]):
        reply = await node.call(
            "POST", f"/indexes/{index}/documents/fetch", {"limit": 1000}, {"Lockstep-Read": "local"}, 60
        )
        for document in reply["body"].get("results", []):
            document.pop("padding", None)
        history["finalDocuments"].append({**reply, "index": index})
    history["verification"] = (await node.call("POST", "/cluster/verify", {}, timeout_s=120))["body"]

    async def is_drained():
        status = await cluster.get_leader_status()
        return (
            status
            and not any(task.get_coro().__name__ == "follow_changes" for task in workload.tasks)
            and not any(path.is_file() for path in cluster.directory.glob("*.data/payloads/**/*"))
            and any(
                delivery["status"] == 200 and delivery["tasks"][-1]["uid"] == len(history["tasks"]) - 1
                for delivery in history["deliveries"][-50:]
            )
        )

    await wait_until(is_drained, 120, "payloads are deleted, and the consumers and the webhook have the last task")


async def record(arguments):
    cluster = Cluster(arguments.binary, arguments.directory, arguments.shards)
    workload = Workload(cluster, random.Random(arguments.seed))
    injector = FaultInjector(cluster, workload)
    try:
        await cluster.form()
        await workload.set_up()
        workload.start(arguments.write_rate, arguments.read_rate)
        kinds = arguments.faults.split(",") if arguments.faults else FAULTS + SHARD_FAULTS * arguments.shards
        schedule = random.Random(arguments.seed)
        for kind in [
            kind
            for cycle in range(arguments.cycles)
            for kind in schedule.sample(kinds, len(kinds))
            if kind != "split" or cycle == 0
        ]:
            await asyncio.sleep(4)
            status, start = await cluster.wait_until_healthy(), time.monotonic()
            await injector.inject(kind, status)
            end = time.monotonic()
            await cluster.wait_until_healthy()
            workload.history.setdefault("rounds", []).append(
                {"kind": kind, "start": start, "end": end, "recovered": time.monotonic()}
            )
            print(
                f"{time.strftime('%T')} {start:.1f} {kind}: {end - start:.1f} s, recovered in {time.monotonic() - end:.1f} s",
                flush=True,
            )
        await record_final_state(cluster, workload)
    except RuntimeError as error:
        workload.history["errors"].append(str(error))
        workload.history["lastStatus"] = cluster.last_status
        print(error, flush=True)
    finally:
        for node in cluster.nodes:
            if node.process:
                node.process.kill()
        workload.history["clockOffset"] = time.time() - time.monotonic()
        (arguments.directory / "history.json").write_text(json.dumps(workload.history))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("directory", type=Path)
    parser.add_argument("--shards", action="store_true")
    parser.add_argument("--faults", help=f"comma-separated, of {FAULTS + SHARD_FAULTS[:2]}")
    for flag, default in (("--seed", 1), ("--cycles", 1), ("--write-rate", 80), ("--read-rate", 150)):
        parser.add_argument(flag, type=int, default=default)
    arguments = parser.parse_args()
    if Path("/proc/net/route").read_text().splitlines()[1:]:
        parser.error("the network namespace has routes: run this program under `unshare --net`")
    arguments.directory.mkdir()
    create_bridge()
    gc.disable()  # A collection of the growing history would pause every client.
    asyncio.run(record(arguments))
