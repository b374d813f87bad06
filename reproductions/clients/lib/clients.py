"""Gateways, `serve` processes, extensions and compound operator actions on a cell.Cell."""

import functools
import http.client
import socket
import zipfile

from cell import *
from outstation import *

TOKEN = "t" * 48


class TwoShardCell(Cell):
    """By default it has 2 groups in 2 shards, and no planned rebuilds."""

    def write_inventory(self, groups=2, shards=2, rebuild_interval_s=0, **options):
        deadline_line = f"rebuild_deadline_s = {min(120, rebuild_interval_s or 120)}"
        return super().write_inventory(groups=groups, shards=shards, rebuild_interval_s=rebuild_interval_s,
                                       recovery_lines=[deadline_line], **options)


run_scenario = functools.partial(run_scenario, cell_class=TwoShardCell)


def build_extension(cell, class_name="CountingExtension", version=1, watch="100", validate="2001-2999"):
    root = cell.directory / f"{class_name}-{version}"
    root.mkdir()
    source = Path(__file__).with_name(f"{class_name}.java").read_text().replace("VERSION = 1", f"VERSION = {version}")
    (root / f"{class_name}.java").write_text(source)
    run_command("javac", "--release", "17", "-proc:none", "-cp", f"{cell.checkout}/target/launcher/current/lib/*",
                "-d", root, root / f"{class_name}.java")
    with zipfile.ZipFile(root / "extension.jar", "w") as jar:
        for path in root.glob("*.class"):
            jar.write(path, path.name)
        jar.writestr("META-INF/gridcast/extension.conf",
                     f"name = test\nclass = {class_name}\nsubstations = *\nwatch = {watch}\nvalidate = {validate}\n")
    return root / "extension.jar"


def copy_bundle(cell, client):
    """Returns a copy of the client's current bundle, as it is installed on the client's machine."""
    path = cell.directory / f"{client}-{time.monotonic_ns()}.bundle"
    shutil.copy(cell.get_bundle(client), path)
    return path


class Server:
    """A `gridcast serve` process."""

    def __init__(self, cell, client, port):
        self.cell, self.client, self.port = cell, client, port
        self.start_process()

    def start_process(self):
        token_path = self.cell.directory / "token"
        token_path.write_text(TOKEN)
        token_path.chmod(0o600)
        self.process = self.cell.spawn(f"serve-{self.port}.log", "serve", "--bundle", copy_bundle(self.cell, self.client),
                                       "--token-file", token_path, "--listen", f"127.0.0.1:{self.port}")
        if not wait_until(lambda: self.send_request("openapi.json")[0] == 200, 60, 0.2):
            raise HarnessError(f"serve does not listen on port={self.port}")

    def stop_process(self):
        self.process.terminate()
        self.process.wait()

    def send_request(self, path, body=None, method=None, headers=None):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=40)
        try:
            connection.request(method or ("GET" if body is None else "POST"), f"/v1/{path}",
                               None if body is None else json.dumps(body),
                               {"Authorization": f"Bearer {TOKEN}", **(headers or {})})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def read_events(self, query, last_id=None, duration_s=2):
        """Returns the events of duration_s, and the last id."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=20)
        connection.request("GET", f"/v1/events?{query}", None,
                           {"Authorization": f"Bearer {TOKEN}", **({"Last-Event-ID": last_id} if last_id else {})})
        response = connection.getresponse()
        if response.status != 200:
            raise HarnessError(f"status={response.status} body={response.read()}")
        events, deadline = [], time.monotonic() + duration_s
        while line := response.readline().decode():
            if line.startswith("id: "):
                last_id = line[4:].strip()
            elif line.startswith("data: "):
                events += json.loads(line[6:])
            elif line == "\n" and time.monotonic() > deadline:
                break
        connection.close()
        return events, last_id


def start_outstation(port):
    outstation = Outstation()
    outstation.add_listener(socket.create_server(("127.0.0.1", port)))
    return outstation


def start_gateway(cell, substation, port, name="gateway", bundle=None):
    return cell.spawn(f"{name}.log", "gateway", "--bundle", bundle or copy_bundle(cell, f"substation-{substation}"),
                      "--outstation", f"127.0.0.1:{port}", "--alarm", "500-599", "--confirmations", "single", "--allow-late-commands",
                      "--spool", cell.directory / f"{name}-spool")


def copy_replica_directories(cell, name):
    """Stops all hosts, copies their `state/replicas`, and starts them."""
    cell.stop_hosts(ALL_HOSTS)
    for host in ALL_HOSTS:
        copy_tree(cell.get_host(host) / "state/replicas", cell.directory / f"{name}-{host}")
    cell.start_hosts(ALL_HOSTS)
    cell.require_ready(ALL_HOSTS)


def truncate_shard(cell, shard, name):
    """Puts back the shard's directories of copy_replica_directories, and follows the runbook "Missing data"."""
    cell.stop_hosts(ALL_HOSTS)
    for host in ALL_HOSTS:
        replicas = cell.get_host(host) / "state/replicas"
        for directory in list(replicas.glob(f"shard-{shard}*")):
            shutil.rmtree(directory)
        for directory in (cell.directory / f"{name}-{host}").glob(f"shard-{shard}*"):
            copy_tree(directory, replicas / directory.name)
    cell.start_hosts(ALL_HOSTS)
    if not wait_until(lambda: "data_missing" in cell.describe_status(), 120):
        raise HarnessError(f"no data_missing alarm: {cell.describe_status()}")
    cell.require_command("cold-start", "--dir", cell.get_host(0), "--accept-data-loss", "--shard", shard, timeout_s=400)
    cell.require_ready(ALL_HOSTS)


def move_group(cell, group, shard):
    return cell.require_command("group", "move", "--dir", cell.fleet, "--group", group, "--shard", shard, timeout_s=300)


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines(True) if line.startswith("{") and line.endswith("\n")]
