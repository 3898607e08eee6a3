"""Clients that record every request and response in `history`."""

import asyncio
import itertools
import json
import time
import urllib.parse

from cluster import (
    HTTP_PORT,
    RECORDER_ADDRESS,
    WEBHOOK_PORT,
    encode_request,
    read_chunks,
    read_head,
    wait_until,
)

CATALOGS = ["parts", "whole0", "whole1", "whole2"]
BRANDS, NAMES, MODELS = (
    ["acme", "bosch", "denso", "mahle", "valeo"],
    ["pump", "rotor", "gasket", "belt"],
    ["civic", "golf", "focus"],
)
ID_COUNT, LISTS = 300, ["shop1", "shop2", "shop3"]


class Workload:
    def __init__(self, cluster, random):
        self.cluster, self.random, self.serials, self.tasks = cluster, random, itertools.count(), set()
        self.history = {
            name: []
            for name in (
                "writes",
                "reads",
                "listings",
                "changes",
                "deliveries",
                "streams",
                "faults",
                "stalls",
                "errors",
            )
        }
        self.keys, self.highest_uid, self.is_writing, self.is_reading = [{"uid": None, "key": None}], 0, False, False

    def spawn(self, coroutine):
        def remove_task(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.history["errors"].append(repr(task.exception()))

        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(remove_task)

    def choose_node(self):
        return self.random.choice(
            [node for node in self.cluster.nodes if node.process and node.open_request_count < 150]
            or self.cluster.nodes
        )

    def choose_id(self):
        return int(ID_COUNT * self.random.random() ** 3)

    def generate_part(self, document_id, serial, brand=None):
        random = self.random
        fits = [
            {
                "model": random.choice(MODELS),
                "yearFrom": (year := random.randint(2000, 2015)),
                "yearTo": year + random.randint(0, 6),
            }
            for _ in range(random.randint(1, 3))
        ]
        return {
            "id": document_id,
            "name": random.choice(NAMES),
            "brand": brand or random.choice(BRANDS),
            "family": f"f{random.randrange(40)}",
            "price": random.randrange(1, 400) / 4,
            "serial": serial,
            "fits": fits,
        }

    def generate_price_row(self, row_id):
        row = {"id": row_id, "list": self.random.choice(LISTS)}
        if row_id % 20:
            return {**row, "documentId": self.choose_id(), "price": self.random.randrange(1, 400) / 4}
        return {
            **row,
            "factor": self.random.choice([0.5, 0.85, 0.9]),
            **({"brand": self.random.choice(BRANDS)} if row_id % 60 else {}),
        }

    def generate_write(self):
        random, serial = self.random, next(self.serials)
        index = random.choice([*CATALOGS, "parts", "prices"])
        ids = list({self.choose_id() for _ in range(random.randint(1, 6))})
        kind = random.choices(
            ["replace", "update", "delete", "filter", "feed", "invalid", "large", "clear"],
            [45, 30, 15, 2, 2, 2, 1, 0.1],
        )[0]
        write = {"serial": serial, "index": index, "kind": kind}
        if kind == "delete":
            return {**write, "ids": ids}
        if index == "prices":
            rows = [self.generate_price_row(row_id) for row_id in ids]
            if kind == "invalid":
                return {**write, "documents": [*rows, {"id": 1, "list": "shop1"}]}
            return {**write, "kind": "replace", "documents": rows}
        if kind == "update":
            return {
                **write,
                "documents": [
                    {"id": i, "price": random.randrange(1, 9), **({"serial": serial} if i else {})} for i in ids
                ],
            }
        if kind in ("filter", "clear"):
            return {**write, "brand": random.choice(BRANDS), "bound": random.randrange(30)}
        if kind in ("feed", "large"):
            brand = random.choice(BRANDS) if kind == "feed" else None
            return {
                **write,
                "brand": brand,
                "documents": [self.generate_part(i, serial, brand) for i in random.sample(range(ID_COUNT), 60)],
            }
        documents = [self.generate_part(i, serial) for i in ids]
        if kind == "invalid":  # Only the partition of this id can detect the error.
            return {
                **write,
                "documents": [
                    *documents,
                    {"id": ID_COUNT + serial % 7, "price": 1, "fits": [{"model": "golf"}]},
                    {"id": ID_COUNT + serial % 7, "fits.model": "civic"},
                ],
            }
        return {**write, "documents": documents}

    def encode_write(self, write):
        kind, path, query = write["kind"], f"/indexes/{write['index']}/documents", f"?customMetadata={write['serial']}"
        if kind == "rule":
            return "PATCH", f"/dynamic-search-rules/{write['name']}", write["rule"]
        if kind == "delete":
            return "POST", f"{path}/delete-batch{query}", write["ids"]
        if kind == "filter":
            return "POST", f"{path}/delete{query}", {"filter": f"brand = {write['brand']} AND price < {write['bound']}"}
        if kind == "clear":
            return "DELETE", path + query, None
        if kind == "feed":
            query += "&" + urllib.parse.urlencode(
                {"deleteMissing": "true", "maxDeletedFraction": 1, "filter": f"brand = {write['brand']}"}
            )
        if kind == "large":
            return (
                "POST",
                path + query,
                [{**document, "padding": f"{write['serial']} " * 4000} for document in write["documents"]],
            )
        return (
            "PUT" if kind == "update" or (kind == "invalid" and write["index"] != "prices") else "POST",
            path + query,
            write["documents"],
        )

    async def send_write(self, write, is_required=False):
        """Half of the clients retry with an `Idempotency-Key`, and some time out early. A required write is retried until it gets 202."""
        random = self.random
        key = self.keys[0] if is_required else random.choice(self.keys)
        write.update(attempts=[], hasKey=is_required or random.random() < 0.5, apiKeyUid=key["uid"])
        self.history["writes"].append(write)
        headers = {
            **({"Idempotency-Key": f"write-{write['serial']}"} if write["hasKey"] else {}),
            **({"Authorization": f"Bearer {key['key']}"} if key["key"] else {}),
        }
        for _ in range(1000 if is_required else 3 if write["hasKey"] else 1):
            attempt = await self.choose_node().call(
                *self.encode_write(write), headers, random.random() ** 3 if random.random() < 0.1 else 15
            )
            write["attempts"].append(attempt)
            if attempt["status"] == 202:
                uid = attempt["body"]["taskUid"]
                self.highest_uid = max(self.highest_uid, uid)
                if random.random() < 0.15:
                    self.spawn(self.observe_task(uid, write["index"]))
                if random.random() < 0.9:
                    return
            await asyncio.sleep(random.random())

    async def observe_task(self, uid, index):
        """Reads the write with `minTaskUid`, and again on other nodes as soon as its task is reported as finished."""
        index = index if index in CATALOGS else "parts"
        self.spawn(self.send_read(index, uid))
        for _ in range(5):
            reply = await self.choose_node().call("GET", f"/tasks?uids={uid}")
            self.history["listings"].append({**reply, "uid": uid})
            if any(task["finishedAt"] for task in reply["body"].get("results", [])):
                await asyncio.gather(*(self.send_read(index) for _ in range(3)))
                return
            await asyncio.sleep(0.02)

    def generate_query(self, index):
        random = self.random
        query = {
            "indexUid": index,
            "sort": [random.choice(["price:asc", "price:desc"])],
            "limit": 6,
            "attributesToRetrieve": ["id", "price", "serial"],
        }
        meaning = {"kind": random.choice(["text", "filter", "vehicle", "group"])}
        if index == "parts" and random.random() < 0.6:
            query["priceLists"] = random.sample(LISTS, random.randint(1, 2))
        if meaning["kind"] == "text":
            query.update(q=random.choice(NAMES), facets=["brand"])
        elif meaning["kind"] == "filter":
            meaning["bound"] = random.randrange(100)
            query.update(filter=f"price >= {meaning['bound']}", facets=["brand"], facetRanges={"price": [5, 25, 50]})
        elif meaning["kind"] == "vehicle":
            meaning.update(year=random.randint(2004, 2014), model=random.choice(MODELS))
            query.update(
                q=f"{meaning['year']} {meaning['model']} belt",
                matchedElements=["fits"],
                attributesToRetrieve=["id", "price", "fits"],
            )
        else:
            query.update(distinct="family", hitsPerGroup=2, limit=3)
        query["hitsPerPage"] = query.pop("limit")
        return query, meaning

    async def send_read(self, index=None, min_uid=None):
        random = self.random
        indexes = [index] if index else random.sample(CATALOGS, random.choice([1, 1, 1, 2]))
        if min_uid is None and random.random() < 0.1:
            min_uid = self.highest_uid
        mode = random.choices([None, "fresh", "local"], [8, 1, 1])[0]
        headers = {
            **({"Lockstep-Read": mode} if mode else {}),
            **({"Lockstep-Min-Task-Uid": min_uid} if min_uid is not None else {}),
        }
        queries = [self.generate_query(index) for index in indexes]
        if len(queries) == 1:
            path, body = (
                f"/indexes/{indexes[0]}/search",
                {name: value for name, value in queries[0][0].items() if name != "indexUid"},
            )
        else:
            path, body = "/multi-search", {"queries": [query for query, _ in queries]}
        reply = await self.choose_node().call("POST", path, body, headers)
        self.history["reads"].append({**reply, "queries": queries, "minUid": min_uid, "mode": mode})

    async def send_listing(self):
        self.history["listings"].append(await self.choose_node().call("GET", "/tasks?limit=5"))

    async def write_rules(self):
        while self.is_writing:
            name = self.random.choice(["hide", "pin"])
            rule = (
                {"actions": {"scale": [{"ids": [str(self.choose_id()) for _ in range(20)], "weight": 0}]}}
                if name == "hide"
                else {
                    "conditions": {"query": {"words": "rotor"}},
                    "actions": {"pin": [{"id": str(self.choose_id()), "position": 0, "indexUid": "whole1"}]},
                }
            )
            await self.send_write(
                {"serial": next(self.serials), "index": ".meili_dsr", "kind": "rule", "name": name, "rule": rule}, True
            )
            await asyncio.sleep(0.5)

    async def follow_changes(self, index):
        """Passes each page's cursor to a random node. Follows all indexes if `index` is None."""
        consumer, position = {"index": index, "pages": []}, "afterTaskUid=0"
        self.history["changes"].append(consumer)
        while True:
            is_last_page = not self.is_reading
            query = f"{position}&waitMs=300&limit={self.random.choice([3, 50, 5000])}" + (
                f"&indexUids={index}" if index else ""
            )
            reply = await self.choose_node().call("GET", f"/changes?{query}", timeout_s=3)
            consumer["pages"].append(reply)
            if reply["status"] == 200:
                position = f"after={reply['body']['next']}"
                if is_last_page and not reply["body"]["hasMore"]:
                    return
            elif reply["status"] == 410:
                return
            await asyncio.sleep(0.05)

    async def receive_webhook(self, reader, writer):
        """Answers a tenth of the deliveries with 500."""
        try:
            while True:
                _, headers = await read_head(reader)
                content = b"".join([chunk async for chunk in read_chunks(reader, headers)])
                status = 500 if self.random.random() < 0.1 else 200
                self.history["deliveries"].append(
                    {
                        "end": time.monotonic(),
                        "status": status,
                        "tasks": [json.loads(line) for line in content.splitlines()],
                    }
                )
                writer.write(f"HTTP/1.1 {status} Status\r\nContent-Length: 0\r\n\r\n".encode())
                if self.is_reading and self.random.random() < 0.2:
                    self.spawn(self.send_read())
        except (OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            writer.close()

    async def follow_task_stream(self):
        while self.is_reading:
            node, writer, buffer = self.choose_node(), None, b""
            stream = {"node": node.name, "events": []}
            try:
                async with asyncio.timeout(20):
                    reader, writer = await asyncio.open_connection(node.address, HTTP_PORT)
                    writer.write(encode_request("GET", "/tasks/stream", None, {"Accept": "application/x-ndjson"}))
                    status_line, headers = await read_head(reader)
                    if " 200 " in status_line:
                        self.history["streams"].append(stream)
                        async for chunk in read_chunks(reader, headers):
                            *lines, buffer = (buffer + chunk).split(b"\n")
                            stream["events"] += [(time.monotonic(), json.loads(line)) for line in lines if line.strip()]
            except (OSError, asyncio.IncompleteReadError):
                pass
            if writer:
                writer.close()
            await asyncio.sleep(0.3)

    async def generate_load(self, rate, create_request):
        next_time = time.monotonic()
        while self.is_writing:
            next_time = max(next_time + self.random.expovariate(rate), time.monotonic() - 0.1)
            await asyncio.sleep(next_time - time.monotonic())
            self.spawn(create_request())

    async def record_stalls(self):
        """Records each delay of the recorder's own event loop above 0.5 s."""
        while self.is_reading:
            start = time.monotonic()
            await asyncio.sleep(0.05)
            if time.monotonic() - start > 0.5:
                self.history["stalls"].append((start, time.monotonic()))

    async def set_up(self):
        async def call(method, path, body):
            reply = await self.cluster.nodes[0].call(method, path, body, timeout_s=60)
            if reply["status"] not in (201, 202):
                raise RuntimeError(f"{method} {path}: {reply}")
            self.history["lastSetupUid"] = reply["body"].get("taskUid", self.history.get("lastSetupUid"))
            return reply["body"]

        self.server = await asyncio.start_server(self.receive_webhook, RECORDER_ADDRESS, WEBHOOK_PORT)
        await call("POST", "/webhooks", {"url": f"http://{RECORDER_ADDRESS}:{WEBHOOK_PORT}/"})
        self.keys += [
            await call("POST", "/keys", {"actions": ["documents.*"], "indexes": ["*"], "expiresAt": None})
            for _ in range(2)
        ]
        for index, shards in {"parts": [1, 2], "prices": [1, 2], "whole0": [0], "whole1": [1], "whole2": [2]}.items():
            placement = (
                {"shards": shards, **({"replicated": True} if index == "prices" else {})}
                if self.cluster.is_sharded
                else {}
            )
            await call("POST", "/indexes", {"uid": index, "primaryKey": "id", **placement})
        await call(
            "PATCH",
            "/indexes/prices/settings",
            {"priceListFormat": {"attribute": "price", "groupAttributes": ["brand"]}},
        )
        for index in CATALOGS:
            await call(
                "PATCH",
                f"/indexes/{index}/settings",
                {
                    "searchableAttributes": ["name"],
                    "filterableAttributes": ["brand", "price", "family", "fits"],
                    "sortableAttributes": ["price"],
                    "rankingRules": ["sort"],
                    "elementAttributes": {
                        "fits": {"queryFields": ["model"], "ranges": {"year": ["yearFrom", "yearTo"]}}
                    },
                    **({"priceListIndex": "prices"} if index == "parts" else {}),
                },
            )

        async def is_set_up():
            return (await self.cluster.nodes[0].call("GET", f"/tasks/{self.history['lastSetupUid']}"))["body"].get(
                "status"
            ) == "succeeded"

        await wait_until(is_set_up, 60, "the settings tasks succeed")

    def start(self, write_rate, read_rate):
        self.is_writing = self.is_reading = True
        for coroutine in (
            self.generate_load(write_rate, lambda: self.send_write(self.generate_write())),
            self.generate_load(read_rate, self.send_read),
            self.generate_load(10, self.send_listing),
            self.write_rules(),
            self.follow_task_stream(),
            self.follow_task_stream(),
            self.record_stalls(),
            *map(self.follow_changes, (None, "parts", "whole1")),
        ):
            self.spawn(coroutine)
