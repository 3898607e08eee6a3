"""Times loads and small writes on a local cluster with shards. See journal/shard-writes.md."""

import argparse
import http.client
import json
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MASTER_KEY = "shard-writes-master-key"


class Cluster:
    """The voters hold no documents unless `shard_count` is 0, which is a cluster without shards."""

    def __init__(self, options, shard_count):
        self.options, self.processes = options, []
        self.directory = Path(tempfile.mkdtemp(dir=options.data_directory))
        self.shards = [0] * options.voters
        self.shards += [shard + 1 for shard in range(shard_count) for _ in range(options.members)]

    def __enter__(self):
        try:
            for node in range(len(self.shards)):
                self.processes.append(self.start_node(node))
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        if self.options.log_directory:
            for path in self.directory.glob("*.log"):
                shutil.copy(path, self.options.log_directory)
        shutil.rmtree(self.directory)

    def start_node(self, node):
        options = self.options
        addresses = [f"127.0.0.1:{options.port + 100 + it}" for it in range(len(self.shards))]
        command = [options.binary, "serve", "--name", f"n{node}", "--master-key", MASTER_KEY]
        command += ["--http-addr", f"127.0.0.1:{options.port + node}", "--peer-addr", addresses[node]]
        command += ["--data-dir", str(self.directory / f"n{node}"), *options.serve_flags.split()]
        if node < options.voters:
            command += ["--peers", ",".join(f"n{it}={addresses[it]}" for it in range(options.voters))]
        else:
            command += ["--join", addresses[0], "--shard", str(self.shards[node])]
        if options.cores:
            allowed = sorted(os.sched_getaffinity(0))
            cores = (allowed[(node * options.cores + it) % len(allowed)] for it in range(options.cores))
            command = ["taskset", "-c", ",".join(map(str, cores)), *command]
        with open(self.directory / f"n{node}.log", "w") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def send_request(self, node, method, path, body=None, connection=None):
        """`body` is a JSON value, or the path of an NDJSON file."""
        connection = connection or self.connect_node(node)
        headers = {"Authorization": f"Bearer {MASTER_KEY}", "Content-Type": "application/json"}
        if isinstance(body, Path):
            headers |= {"Content-Type": "application/x-ndjson", "Content-Length": body.stat().st_size}
            connection.request(method, path, headers=headers)
            with open(body, "rb") as file:
                connection.sock.sendfile(file)
        else:
            connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read())

    def connect_node(self, node):
        return http.client.HTTPConnection("127.0.0.1", self.options.port + node, timeout=600)

    def run_task(self, node, method, path, body):
        """Returns the finished task."""
        while (response := self.send_request(node, method, path, body))[0] == 429:
            print("retrying:", response[1]["message"])
            time.sleep(0.5)
        assert response[0] == 202, response
        while True:
            _, task = self.send_request(node, "GET", f"/tasks/{response[1]['taskUid']}")
            if task["status"] not in ("enqueued", "processing"):
                assert task["status"] == "succeeded", task
                return task
            time.sleep(0.02)

    def wait_until_ready(self):
        deadline = time.monotonic() + 300
        while True:
            assert time.monotonic() < deadline, "the shards were not created within 300 s"
            try:
                nodes = range(len(self.shards))
                if all(self.send_request(it, "GET", "/health/fresh")[0] == 200 for it in nodes):
                    _, tasks = self.send_request(0, "GET", "/tasks?statuses=succeeded")
                    if tasks.get("total") == self.shards[-1]:
                        return
            except OSError:
                pass
            time.sleep(0.3)

    def create_index(self, uid, shards, settings):
        body = {"uid": uid, "primaryKey": "id"} | ({"shards": shards} if self.shards[-1] else {})
        self.run_task(0, "POST", "/indexes", body)
        self.run_task(0, "PATCH", f"/indexes/{uid}/settings", settings)

    def read_cpu_seconds(self):
        stats = (Path(f"/proc/{it.pid}/stat").read_text().split() for it in self.processes)
        return [(int(fields[13]) + int(fields[14])) / 100 for fields in stats]

    def format_cpu_since(self, start_seconds, factor):
        seconds = [(new - old) * factor for old, new in zip(start_seconds, self.read_cpu_seconds())]
        voters, members = seconds[: self.options.voters], seconds[self.options.voters :] or [0]
        text = " ".join(f"{it:.1f}" for it in sorted(voters, reverse=True))
        return f"voters {text}; member {sum(members) / len(members):.1f}"

    def count_peer_segments(self):
        """Returns the TCP segments with data that each voter has sent to and received from its peers."""
        first, last = self.options.port + 100, self.options.port + 100 + len(self.shards)
        ports = " or ".join(f"( {side} >= :{first} and {side} < :{last} )" for side in ("sport", "dport"))
        lines = subprocess.check_output(["ss", "-HOtinp", ports], text=True).splitlines()
        texts = (
            " ".join(line for line in lines if f"pid={it.pid}," in line)
            for it in self.processes[: self.options.voters]
        )
        return [sum(map(int, re.findall(r"data_segs_(?:in|out):(\d+)", text))) for text in texts]

    def run_hook(self):
        if self.options.hook:
            pids = [str(it.pid) for it in self.processes]
            subprocess.Popen(["bash", "-c", self.options.hook, "hook", *pids])


def format_quantiles(seconds):
    values = sorted(seconds)
    return "/".join(f"{values[int(q * (len(values) - 1))] * 1000:.1f}" for q in (0.5, 0.99, 1))


def measure_load(cluster, options):
    """Sends every feed to each index, two at a time, beside ten small writes a second."""
    shards = list(range(1, cluster.shards[-1] + 1)) or [0]
    placements = [shards] if options.partitioned else [[shard] for shard in shards]
    feeds = sorted(options.feed_directory.glob("*.ndjson"))
    settings = json.loads((options.feed_directory / "settings.json").read_text())
    for number, placement in enumerate([] if options.implicit else placements):
        cluster.create_index(f"load-{number}", placement, settings)
    cluster.create_index("probe", [0], {})
    cluster.run_hook()
    start_time, start_cpu, probe_seconds = time.monotonic(), cluster.read_cpu_seconds(), []

    def send_feed(job):
        feed, number = job
        nodes = [node for node, shard in enumerate(cluster.shards) if shard in placements[number]]
        path = f"/indexes/load-{number}/documents?primaryKey=id"
        return cluster.run_task(nodes[feeds.index(feed) % len(nodes)], "POST", path, feed)

    jobs = [(feed, number) for feed in feeds for number in range(len(placements))]
    with ThreadPoolExecutor(options.concurrency * len(placements)) as pool:
        futures = [pool.submit(send_feed, job) for job in jobs]
        while not all(future.done() for future in futures):
            probe_time = time.monotonic()
            cluster.send_request(0, "POST", "/indexes/probe/documents", [{"id": 1}])
            probe_seconds.append(time.monotonic() - probe_time)
            time.sleep(0.1)
    batch_seconds = [float(future.result()["duration"][2:-1]) for future in futures]
    seconds = time.monotonic() - start_time
    size_bytes = sum(feed.stat().st_size for feed, _ in jobs)
    print(
        f"{size_bytes / 1e6 / seconds:.0f} MB/s ({seconds:.1f} s); CPU s per GB:",
        f"{cluster.format_cpu_since(start_cpu, 1e9 / size_bytes)};",
        f"batch ms {format_quantiles(batch_seconds)}; small write ms {format_quantiles(probe_seconds)}",
    )


def measure_small_writes(cluster, options):
    """Open loop. A write is visible once a search on another node has it."""
    shards = list(range(1, cluster.shards[-1] + 1)) or [0]
    placements = [shards[:8]] if options.partitioned else [[shard] for shard in shards]
    for number, placement in enumerate(placements):
        cluster.create_index(f"small-{number}", placement, {"filterableAttributes": ["price"]})
        documents = [{"id": it, "name": f"brake disc {it}", "price": it} for it in range(2000)]
        cluster.run_task(0, "POST", f"/indexes/small-{number}/documents", documents)
    idle_connections = [[] for _ in cluster.shards]

    def send_pooled_request(method, path, body):
        node = random.randrange(len(cluster.shards))
        try:
            connection = idle_connections[node].pop()
        except IndexError:
            connection = cluster.connect_node(node)
        response = cluster.send_request(node, method, path, body, connection)
        idle_connections[node].append(connection)
        return response

    def send_write(due_time):
        path = f"/indexes/small-{random.randrange(len(placements))}"
        rows = [{"id": random.randrange(2000), "price": random.randrange(9999)} for _ in range(10)]
        status, receipt = send_pooled_request("PUT", f"{path}/documents", rows)
        if status != 202:
            return receipt["code"]
        acknowledged_seconds = time.monotonic() - due_time
        search = {"limit": 0, "minTaskUid": receipt["taskUid"]}
        status, answer = send_pooled_request("POST", f"{path}/search", search)
        return (acknowledged_seconds, time.monotonic() - due_time) if status == 200 else answer["code"]

    def count_batches():
        return cluster.send_request(0, "GET", "/batches?limit=1")[1]["results"][0]["uid"]

    def count_segments_since(start_counts):
        return max(new - old for old, new in zip(start_counts, cluster.count_peer_segments()))

    time.sleep(1)
    start_segments, start_cpu = cluster.count_peer_segments(), cluster.read_cpu_seconds()
    time.sleep(2)
    idle_cpu = cluster.format_cpu_since(start_cpu, 500)
    print(f"idle, per s: {count_segments_since(start_segments) / 2:.0f} segments; CPU ms {idle_cpu}")
    for rate in options.rates:
        cluster.run_hook()
        start_segments = cluster.count_peer_segments()
        start_count, start_cpu, start_time = count_batches(), cluster.read_cpu_seconds(), time.monotonic()
        with ThreadPoolExecutor(256) as pool:
            futures = []
            for number in range(int(rate * options.seconds)):
                time.sleep(max(0, start_time + number / rate - time.monotonic()))
                futures.append(pool.submit(send_write, start_time + number / rate))
        results = [future.result() for future in futures]
        errors = [it for it in results if isinstance(it, str)]
        assert len(errors) < len(results), set(errors)
        acknowledged, visible = zip(*(it for it in results if not isinstance(it, str)))
        batch_count = count_batches() - start_count
        print(
            f"{rate}/s: acknowledged ms {format_quantiles(acknowledged)}, visible {format_quantiles(visible)};",
            f"{batch_count / options.seconds:.0f} batches/s, each",
            f"{count_segments_since(start_segments) / batch_count:.0f} segments; CPU ms",
            f"{cluster.format_cpu_since(start_cpu, 1000 / batch_count)}; {len(errors)} errors {set(errors) or ''}",
        )


def measure_outage(cluster, options):
    """Stops every member of the last shard, and lists the slow writes to shard 1 for 20 s."""
    last_shard = cluster.shards[-1]
    cluster.create_index("working", [1], {})
    cluster.create_index("lost", [last_shard], {})
    for process, shard in zip(cluster.processes, cluster.shards):
        if shard == last_shard:
            process.send_signal(signal.SIGSTOP if options.pause else signal.SIGKILL)
    end_time, seconds = time.monotonic() + 20, []
    with ThreadPoolExecutor(256) as pool:
        while time.monotonic() < end_time:
            pool.submit(cluster.send_request, 0, "POST", "/indexes/lost/documents", [{"id": 1}])
            start_time = time.monotonic()
            cluster.run_task(0, "POST", "/indexes/working/documents", [{"id": 1}])
            seconds.append(time.monotonic() - start_time)
    print(f"{len(seconds)} writes finished; over 0.5 s:", [round(it, 2) for it in seconds if it > 0.5])


def main():
    measurements = {"load": measure_load, "small": measure_small_writes, "outage": measure_outage}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--binary", default="target/release/lockstep")
    parser.add_argument("--shards", type=int, nargs="+", default=[0, 1, 8], help="with documents")
    parser.add_argument("--voters", type=int, default=3)
    parser.add_argument("--members", type=int, default=3, help="of each shard")
    parser.add_argument("--cores", type=int, help="of each node")
    parser.add_argument("--port", type=int, default=21000)
    parser.add_argument("--partitioned", action="store_true")
    parser.add_argument("--implicit", action="store_true", help="the feeds create the indexes")
    parser.add_argument("--pause", action="store_true", help="SIGSTOP instead of SIGKILL")
    parser.add_argument("--concurrency", type=int, default=2, help="feeds for each index")
    parser.add_argument("--feed-directory", type=Path, help="has *.ndjson and settings.json")
    parser.add_argument("--rates", type=int, nargs="+", default=[10, 130])
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--data-directory")
    parser.add_argument("--log-directory")
    parser.add_argument("--serve-flags", default="")
    parser.add_argument("--hook", help="a command that runs beside the load, with the nodes' pids")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    for shard_count in options.shards:
        with Cluster(options, shard_count) as cluster:
            print(f"{shard_count} shards, {len(cluster.shards)} nodes: ", end="", flush=True)
            measurements[options.measurement](cluster, options)


if __name__ == "__main__":
    main()
