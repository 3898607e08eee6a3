"""Runs each node in its own network namespace, on a bridge that has no route to the host."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import time

MASTER_KEY = "promise-check-master-key"
RECORDER_ADDRESS = "10.77.0.1"
HTTP_PORT, PEER_PORT, WEBHOOK_PORT = 23000, 23100, 23200


def run_command(command):
    subprocess.run(command.split(), check=True)


def create_bridge():
    for command in (
        "link set lo up",
        "link add name br0 address 02:00:00:00:00:01 type bridge",
        f"address add {RECORDER_ADDRESS}/24 dev br0",
        "link set br0 up",
    ):
        run_command(f"ip {command}")


async def read_head(reader):
    """Returns the first line of an HTTP message and its headers, with lower-case names."""
    first_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")[:-2]
    return first_line, {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}


async def read_chunks(reader, headers):
    if headers.get("transfer-encoding") != "chunked":
        yield await reader.readexactly(int(headers.get("content-length", 0)))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]
    await reader.readexactly(2)


def encode_request(method, path, body, headers):
    content = b"" if body is None else json.dumps(body).encode()
    fields = {
        "Host": "lockstep",
        "Authorization": f"Bearer {MASTER_KEY}",
        "Content-Type": "application/json",
        "Content-Length": len(content),
        **headers,
    }
    head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
    return f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + content


class Node:
    def __init__(self, number, binary, directory, flags):
        self.name, self.address, self.mac_address = (
            f"n{number}",
            f"10.77.0.{number + 10}",
            f"02:00:00:00:01:{number:02x}",
        )
        self.binary, self.directory, self.flags = binary, directory, flags
        self.process, self.idle_connections, self.open_request_count = None, [], 0
        self.namespace_holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        while os.readlink(f"/proc/{self.namespace_holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        self.prefix = f"nsenter --net=/proc/{self.namespace_holder.pid}/ns/net"
        run_command(
            f"ip link add name v{number} type veth peer name eth0 address {self.mac_address} netns {self.namespace_holder.pid}"
        )
        run_command(f"ip link set v{number} master br0 up")
        self.run_ip(["link set lo up", f"address add {self.address}/24 dev eth0", "link set eth0 up"])

    def run_ip(self, commands):
        subprocess.run([*self.prefix.split(), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def set_links(self, peers, is_connected):
        """Without `is_connected`, the packets to `peers` get a MAC address that no interface has."""
        self.run_ip(
            [
                f"neigh replace {peer.address} lladdr {peer.mac_address if is_connected else '02:00:00:00:ff:ff'} "
                "dev eth0 nud permanent"
                for peer in peers
                if peer is not self
            ]
        )

    def start(self):
        with open(self.directory / f"{self.name}.log", "ab") as log:
            self.process = subprocess.Popen(
                [
                    *self.prefix.split(),
                    self.binary,
                    "serve",
                    "--name",
                    self.name,
                    "--master-key",
                    MASTER_KEY,
                    "--cluster-secret",
                    "promise-check-cluster-secret-0123456789",
                    "--allowed-ip-networks",
                    f"{RECORDER_ADDRESS}/32",
                    "--data-dir",
                    self.directory / f"{self.name}.data",
                    "--runtime-dir",
                    self.directory / f"{self.name}.runtime",
                    "--http-addr",
                    f"{self.address}:{HTTP_PORT}",
                    "--peer-addr",
                    f"{self.address}:{PEER_PORT}",
                    "--indexing-threads",
                    "2",
                    *self.flags,
                ],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    async def stop(self, signal_number=signal.SIGKILL):
        process, self.process = self.process, None
        process.send_signal(signal_number)
        return await asyncio.to_thread(process.wait)

    def delete_directories(self, *suffixes):
        for suffix in suffixes:
            shutil.rmtree(self.directory / f"{self.name}.{suffix}", ignore_errors=True)

    async def call(self, method, path, body=None, headers=None, timeout_s=8):
        """Returns the record of one request. Its `status` is 0 after a timeout or a transport error."""
        request, writer = encode_request(method, path, body, headers or {}), None
        record = {"node": self.name, "start": time.monotonic(), "status": 0, "headers": {}, "body": {}}
        self.open_request_count += 1
        try:
            async with asyncio.timeout(timeout_s):
                while self.idle_connections and self.idle_connections[-1][0].at_eof():
                    self.idle_connections.pop()[1].close()
                reader, writer = (
                    self.idle_connections.pop()
                    if self.idle_connections
                    else await asyncio.open_connection(self.address, HTTP_PORT)
                )
                writer.write(request)
                if len(request) < 8000:  # Below the initial congestion window, so the kernel delivers it at once.
                    record["delivered"] = time.monotonic()
                status_line, response_headers = await read_head(reader)
                content = b"".join([chunk async for chunk in read_chunks(reader, response_headers)])
            record.update(
                status=int(status_line.split()[1]),
                body=json.loads(content or b"{}"),
                headers={name[9:]: value for name, value in response_headers.items() if name.startswith("lockstep-")},
            )
            if response_headers.get("connection") != "close":
                self.idle_connections.append((reader, writer))
                writer = None
        except (OSError, asyncio.IncompleteReadError) as error:
            record["error"] = type(error).__name__
        finally:
            self.open_request_count -= 1
            if writer:
                writer.transport.abort()
        record["end"] = time.monotonic()
        return record


async def wait_until(get_value, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not (value := await get_value()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout after {timeout_s} s: {description}")
        await asyncio.sleep(0.2)
    return value


class Cluster:
    """Five voters, or three shards of three members, and two spares."""

    def __init__(self, binary, directory, is_sharded):
        self.binary, self.directory, self.is_sharded = binary, directory, is_sharded
        self.nodes, self.node_count, self.voter_count = [], 0, 3 if is_sharded else 5
        self.shard_count = 3 if is_sharded else 1

    def add_node(self, *flags, zone=None):
        number, self.node_count = self.node_count, self.node_count + 1
        node = Node(
            number,
            self.binary,
            self.directory,
            ["--zone", zone or "abc"[number % 3], "--replace-after-ms", "20000", *flags],
        )
        node.zone = node.flags[1]
        if number >= self.voter_count:
            node.flags += ["--peers", f"{node.name}={node.address}:{PEER_PORT}", *self.get_join_flags(node)]
            node.start()
        self.nodes.append(node)
        return node

    def get_join_flags(self, node):
        return ["--join", ",".join(f"{peer.address}:{PEER_PORT}" for peer in self.nodes if peer is not node)]

    async def form(self):
        founders = [self.add_node() for _ in range(self.voter_count)]
        for node in founders:
            node.flags += ["--peers", ",".join(f"{peer.name}={peer.address}:{PEER_PORT}" for peer in founders)]
            node.start()
        await self.wait_until_healthy()
        for node in founders:  # docs/repair.md: every founder uses --join once the cluster has formed.
            await node.stop(signal.SIGTERM if node is founders[0] else signal.SIGKILL)
            node.flags += self.get_join_flags(node)
            node.start()
            await self.wait_until_healthy()
        for shard in range(1, self.shard_count):
            for _ in range(3):
                self.add_node("--shard", str(shard))
        for _ in range(2):
            self.add_node("--spare")
        await self.wait_until_healthy()

    async def get_leader_status(self):
        replies = await asyncio.gather(
            *(node.call("GET", "/cluster", timeout_s=2) for node in self.nodes if node.process)
        )
        return max(
            (reply["body"] for reply in replies if reply["body"].get("role") == "leader"),
            key=lambda status: status["term"],
            default=None,
        )

    def get_node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def list_data_nodes(self):
        return [node for node in self.nodes if "--spare" not in node.flags]

    async def wait_until_healthy(self):
        """Returns the leader's status once all data nodes are fresh, all voters vote, and all spares are idle."""

        async def get_healthy_status():
            for node in self.nodes:
                if node.process.poll() is not None:
                    raise RuntimeError(f"{node.name} exited with status {node.process.returncode}")
            replies = await asyncio.gather(
                *(node.call("GET", "/health/fresh", timeout_s=2) for node in self.list_data_nodes())
            )
            status = await self.get_leader_status()
            self.last_status = status
            return (
                status
                and all(reply["status"] == 200 for reply in replies)
                and sorted(member["name"] for member in status["members"]) == sorted(node.name for node in self.nodes)
                and sum(member["role"] in ("leader", "follower") for member in status["members"]) == self.voter_count
                and len(status["repair"]["idleSpares"]) == len(self.nodes) - len(self.list_data_nodes())
                and not status["pendingShards"]
                and status
            )

        return await wait_until(get_healthy_status, 120, "the cluster is healthy")
