"""A development cell, `gridcast serve`, signals for the cell's processes, and the scripts' exit protocol."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from processes import HarnessError, find_java_home

LIBRARY_DIRECTORY = Path(sys.argv[0]).resolve().parent / "lib"
CHECKOUT = Path.cwd()
LAUNCHER = str(CHECKOUT / "gridcast")
BASE_PORT = int(os.environ.get("BASE_PORT", "20500"))
HTTP_PORT_OFFSET = 190
IS_CONTROL = "--control" in sys.argv
# Sets the timeout of the preparatory commands, which a busy machine can delay.
LONG_TIMEOUT = ["--timeout", "60"]


def poll_until(predicate, timeout_s):
    """Returns whether predicate() became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def wait_until(predicate, timeout_s, description):
    if not poll_until(predicate, timeout_s):
        raise HarnessError(f"timeout_s={timeout_s} passed before: {description}")


class LineProcess:
    """A child process whose standard output is collected as (monotonic time, line) pairs."""

    def __init__(self, command, **options):
        self.process = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **options
        )
        self.timed_lines = []
        self.reader = threading.Thread(target=self.collect_lines, daemon=True)
        self.reader.start()

    def collect_lines(self):
        for line in self.process.stdout:
            self.timed_lines.append((time.monotonic(), line.rstrip("\n")))

    def get_lines(self, prefix=""):
        return [line for _, line in list(self.timed_lines) if line.startswith(prefix)]

    def get_events(self, event_type=None):
        events = [json.loads(line) for line in self.get_lines("{")]
        return [event for event in events if event_type in (None, event.get("type"))]

    def wait_for_line(self, prefix, timeout_s=240):
        wait_until(lambda: self.get_lines(prefix), timeout_s, f"a line with prefix={prefix!r}")
        return self.get_lines(prefix)[0]

    def send_line(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def wait_for_exit(self, timeout_s=90):
        exit_code = self.process.wait(timeout_s)
        self.reader.join(5)
        return exit_code


class Server:
    """One `gridcast serve` process."""

    def __init__(self, cell, index, *arguments):
        self.port = BASE_PORT + max(HTTP_PORT_OFFSET, cell.port_count) + index
        token_file = cell.temporary_directory / f"token-{index}"
        self.child = cell.start_command(
            "serve", "--listen", f"127.0.0.1:{self.port}", "--token-file", token_file, *arguments,
            stderr=subprocess.STDOUT,
        )
        self.child.wait_for_line("gridcast serve: serving")
        self.headers = {"Authorization": "Bearer " + token_file.read_text().strip()}

    def open_response(self, method, path, body=None, headers=None, timeout_s=90):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout_s)
        text = None if body is None else json.dumps(body)
        connection.request(method, "/v1/" + path, text, {**self.headers, **(headers or {})})
        return connection.getresponse()

    def send_request(self, method, path, body=None, headers=None):
        """Returns the status and the parsed body."""
        with self.open_response(method, path, body, headers) as response:
            return response.status, json.loads(response.read())

    def require_success(self, method, path, body=None, headers=None):
        status, answer = self.send_request(method, path, body, headers)
        if status != 200:
            raise HarnessError(f"{method} {path} has status={status}: {answer}")
        return answer


def read_messages(response):
    """Yields the id and the events of each complete server-sent message."""
    fields = {}
    for line in response:
        if line != b"\n":
            name, _, value = line.decode().partition(":")
            fields[name] = value.strip()
        elif "id" in fields:
            yield fields["id"], json.loads(fields.get("data", "[]"))
            fields = {}


class Cell:
    """Runs `gridcast dev` in a temporary directory, and ends every process that it started."""

    def __init__(self, group_count=1, shard_count=1, *options):
        self.temporary_directory = Path(tempfile.mkdtemp(prefix="gridcast-console-"))
        self.temporary_directory.chmod(0o755)
        self.directory = self.temporary_directory / "cell"
        self.dev_options = [
            "--groups", group_count, "--shards", shard_count, "--rebuild-interval", 0, "--base-port", BASE_PORT,
            *options,
        ]
        self.port_count = 7 + 14 * group_count
        self.children = []
        self.stopped_pids = []
        self.dev = None

    def __enter__(self):
        try:
            self.start_dev()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.resume_processes()
        for child in self.children:
            if child.poll() is None:
                child.kill()
                child.wait()
        self.stop_dev()
        shutil.rmtree(self.temporary_directory, ignore_errors=True)

    def start_dev(self):
        self.dev = LineProcess([LAUNCHER, "dev", "--dir", self.directory, *self.dev_options])
        self.dev.wait_for_line("ready", 400)

    def stop_dev(self):
        if self.dev and self.dev.process.poll() is None:
            self.dev.process.terminate()
            try:
                self.dev.process.wait(60)
            except subprocess.TimeoutExpired:
                self.dev.process.kill()
                self.dev.process.wait()

    def build_command(self, name, *arguments):
        location = [] if "--bundle" in arguments or "--dir" in arguments else ["--dir", self.directory]
        return list(map(str, [LAUNCHER, *name.split(), *location, *arguments]))

    def run_command(self, name, *arguments, check=True, **options):
        result = subprocess.run(self.build_command(name, *arguments), capture_output=True, text=True, timeout=240, **options)
        if check and result.returncode != 0:
            raise HarnessError(f"{name} {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_command(self, name, *arguments, **options):
        return self.start_process(self.build_command(name, *arguments), **options)

    def start_process(self, command, **options):
        child = LineProcess(command, **options)
        self.children.append(child.process)
        return child

    def start_java(self, class_name, *arguments, **options):
        """Runs the script's lib/<class_name>.java against the product's jars."""
        class_path = f"{CHECKOUT}/target/launcher/current/lib/*"
        return self.start_process(
            [find_java_home() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx512m", "-XX:+UseSerialGC",
             "-XX:TieredStopAtLevel=1", "-cp", class_path, LIBRARY_DIRECTORY / f"{class_name}.java", *arguments],
            **options,
        )

    def add_client(self, role, index, *options):
        """Provisions the client, and returns the path of its bundle."""
        return self.run_command("client add", f"--{role}", index, *options).stdout.strip().splitlines()[-1]

    def read_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout)

    def list_replica_pids(self, group):
        entry = next(entry for entry in self.read_status()["groups"] if entry["group"] == group)
        return [replica["pid"] for replica in entry["replicas"]]

    def suspend_processes(self, pids):
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            self.stopped_pids.append(pid)

    def resume_processes(self):
        while self.stopped_pids:
            try:
                os.kill(self.stopped_pids.pop(), signal.SIGCONT)
            except ProcessLookupError:
                pass


def run_script(check):
    """Calls check(), which returns (is_broken, figure), and exits with 1, 0, or 2 on an error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    # The threads that read event streams fail when `serve` is ended.
    threading.excepthook = lambda failure: (
        None if issubclass(failure.exc_type, http.client.IncompleteRead) else threading.__excepthook__(failure)
    )
    try:
        is_broken, figure = check()
    except Exception:
        traceback.print_exc()
        print("harness error", flush=True)
        os._exit(2)
    print(figure, flush=True)
    os._exit(1 if is_broken else 0)
