"""A shaped link with real TCP between a client's network namespace and a relay to the cell."""

import asyncio
import collections
import contextlib
import ctypes
import fcntl
import os
import select
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from link_cell import Proxy

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
TUN_FLAGS = 0x1001  # IFF_TUN | IFF_NO_PI
# A client replaces an address that the placement lacks, so the relay has the cell's own, in a namespace without a loopback device.
RELAY_ADDRESS, CLIENT_ADDRESS = "127.0.0.1", "192.0.2.2"
# The same link as in experiments/thin-link/run.
ONE_WAY_DELAY_S = 0.025
QUEUE_BYTES = int(os.environ.get("QUEUE_BYTES", 65536))


class Shaper(threading.Thread):
    """One direction of the link: a drop-tail queue, a rate and a delay."""

    def __init__(self, source, target, bytes_per_s, queue_bytes):
        super().__init__(daemon=True)
        self.source, self.target, self.bytes_per_s, self.byte_count = source, target, bytes_per_s, 0
        self.queue_bytes, self.is_down = queue_bytes, False
        self.start()

    def run(self):
        packets, idle_at = collections.deque(), 0
        with contextlib.suppress(OSError):
            while True:
                timeout_s = max(0, packets[0][0] - time.monotonic()) if packets else None
                if select.select([self.source], [], [], timeout_s)[0]:
                    packet, now = os.read(self.source, 2048), time.monotonic()
                    if not self.is_down and (idle_at - now) * self.bytes_per_s < self.queue_bytes:
                        idle_at = max(idle_at, now) + len(packet) / self.bytes_per_s
                        packets.append((idle_at + ONE_WAY_DELAY_S, packet))
                while packets and packets[0][0] <= time.monotonic():
                    self.byte_count += os.write(self.target, packets.popleft()[1])


class ThinLink(Proxy):
    """Commands that start with `command_prefix` reach `ports` at RELAY_ADDRESS through the link."""

    def __init__(self, ports, kilobits_per_s, queue_bytes=QUEUE_BYTES):
        super().__init__()
        self.namespaces = [f"client-{os.getpid()}-{id(self)}-{side}" for side in ("near", "far")]
        self.command_prefix = ["ip", "netns", "exec", self.namespaces[0]]
        client_device, _ = self.create_namespace(self.namespaces[0], CLIENT_ADDRESS, [])
        relay_device, listeners = self.create_namespace(self.namespaces[1], RELAY_ADDRESS, ports)
        self.uplink = Shaper(client_device, relay_device, kilobits_per_s * 125, queue_bytes)
        self.downlink = Shaper(relay_device, client_device, kilobits_per_s * 125, queue_bytes)
        self.connection_count = 0
        for port, listener in zip(ports, listeners):
            server = asyncio.start_server(lambda r, w, port=port: self.count_connection(r, w, port), sock=listener)
            asyncio.run_coroutine_threadsafe(server, self.loop).result()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in self.namespaces:
            subprocess.run(["ip", "netns", "delete", name])

    async def count_connection(self, reader, writer, port):
        self.connection_count += 1
        await self.serve_connection(reader, writer, port)

    @staticmethod
    def create_namespace(name, address, ports):
        def configure_namespace():
            with open(f"/run/netns/{name}") as namespace:
                if ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) != 0:
                    raise OSError(f"cannot enter namespace={name}")
            device = os.open("/dev/net/tun", os.O_RDWR)
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"thin", TUN_FLAGS))
            with open("/proc/sys/net/ipv4/conf/thin/route_localnet", "w") as setting:
                setting.write("1")
            for command in (f"address add {address}/32 dev thin", "link set thin up", "route add default dev thin congctl cubic"):
                subprocess.run(["ip", "-n", name, *command.split()], check=True)
            listeners = [socket.create_server((address, port)) for port in ports]
            for listener in listeners:
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return device, listeners

        subprocess.run(["ip", "netns", "add", name], check=True)
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(configure_namespace).result()
