"""A development cell that lists a client's ports, and a TCP proxy for that client's links."""

import asyncio
import contextlib
import threading

from dev_cell import CHECKOUT, LIBRARY_DIRECTORY, Cell
from processes import HarnessError, find_java_home

ENDPOINT_PORT_OFFSET = 8000


class LinkCell(Cell):
    def start_java(self, class_name, *arguments, prefix=(), **options):
        """Runs lib/<class_name>.java against the product's jars."""
        class_path = f"{CHECKOUT}/target/launcher/current/lib/*"
        java = find_java_home() / "bin/java"
        source = LIBRARY_DIRECTORY / f"{class_name}.java"
        return self.start_process(
            [*prefix, java, "--enable-native-access=ALL-UNNAMED", "-Xmx1g", "-cp", class_path, source, *arguments],
            **options,
        )

    def get_bundle(self, role, index):
        """Returns the client's bundle. A development deployment issues it on first use."""
        identity = ["--substation", index] if role == "substation" else ["--console", index, "--substation", 0]
        self.run_command("read", *identity)
        return next(path for path in (self.directory / "clients").rglob(f"{role}-{index}*") if path.is_file())

    def list_ports(self, bundle):
        """Returns the ports that a client with bundle dials."""
        tool = self.start_java("ListPorts", bundle)
        if tool.wait_for_exit() != 0:
            raise HarnessError(f"ListPorts failed for {bundle=}")
        return [int(line) + offset for line in tool.get_lines() for offset in (0, ENDPOINT_PORT_OFFSET)]


class Proxy:
    """Forwards accepted connections to ports of 127.0.0.1."""

    def __init__(self):
        self.loop = asyncio.new_event_loop()
        self.connection_tasks = set()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def serve_connection(self, client_reader, client_writer, port):
        self.connection_tasks.add(asyncio.current_task())
        try:
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                self.forward_bytes(client_reader, server_writer),
                self.forward_bytes(server_reader, client_writer),
            )
        except OSError:
            client_writer.close()
        finally:
            self.connection_tasks.discard(asyncio.current_task())

    async def forward_bytes(self, reader, writer):
        with contextlib.suppress(OSError):
            while True:
                data = await reader.read(65536)
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        writer.close()
