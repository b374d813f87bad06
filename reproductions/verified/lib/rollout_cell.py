"""Builds versions of a test application, and rolls them out on a `gridcast dev` cell."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from processes import HarnessError, find_java_home, list_process_trees, send_signal

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
CHECKOUT = Path.cwd()
LAUNCHER = CHECKOUT / "gridcast"
HOST_COUNT = 7
READY_TIMEOUT_S = 300
START_TIME_S = time.monotonic()


def print_step(text):
    print(f"[{time.monotonic() - START_TIME_S:5.1f} s] {text}", flush=True)


def get_base_port(default_port=19800):
    return int(os.environ.get("BASE_PORT", default_port))


def capture_command(*arguments, timeout_s=400, input_text=""):
    return subprocess.run([str(argument) for argument in arguments], input=input_text, capture_output=True, text=True,
                          timeout=timeout_s, start_new_session=True)


def run_command(*arguments, **options):
    result = capture_command(*arguments, **options)
    if result.returncode != 0:
        raise HarnessError(f"{result.args[:3]} exited {result.returncode}: {(result.stdout + result.stderr)[-3000:]}")
    return result.stdout


def wait_until(condition, description, timeout_s=120):
    deadline_s = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline_s:
            raise HarnessError(f"timeout_s={timeout_s} passed before {description}")
        time.sleep(0.3)
    return value


def get_class_path():
    library = CHECKOUT / "target/launcher/current/lib"
    if not library.is_dir():
        run_command(LAUNCHER, "--version", timeout_s=900)
    return os.pathsep.join(str(jar) for jar in library.resolve().glob("*.jar"))


def compile_source(output_directory, class_name):
    output_directory.mkdir(parents=True, exist_ok=True)
    run_command(find_java_home() / "bin/javac", "-J-XX:TieredStopAtLevel=1", "--release", "17", "-proc:none", "-nowarn",
                "-cp", get_class_path(), "-d", output_directory, LIBRARY_DIRECTORY / f"{class_name}.java")


def build_jar(directory, jar_name, class_name, entries):
    classes = directory / f"{jar_name}-classes"
    compile_source(classes, class_name)
    for name, content in entries.items():
        (classes / name).parent.mkdir(parents=True, exist_ok=True)
        (classes / name).write_text(content)
    return Path(shutil.make_archive(directory / jar_name, "zip", classes)).rename(directory / f"{jar_name}.jar")


def build_application(directory, class_name, version=1):
    entries = {"META-INF/services/io.gridcast.api.StateMachine": class_name + "\n", "version.txt": str(version)}
    return build_jar(directory, f"{class_name}-{version}", class_name, entries)


def stop_process(process, grace_s=20):
    """Ends process and its descendants."""
    if process.poll() is not None:
        return
    pids = list_process_trees([process.pid])
    if grace_s:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(grace_s)
            return
    send_signal(pids, signal.SIGKILL)
    process.wait()


class Cell:
    """The processes, status and commands of a cell."""

    def __init__(self, directory):
        self.directory = directory
        self.cell_directory = directory / "cell"
        self.status_directory = self.cell_directory
        self.processes = {}
        self.client_processes = []

    def start_process(self, name, *arguments):
        with (self.directory / f"{name}.log").open("w") as log:
            return subprocess.Popen([str(LAUNCHER), *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=log,
                                    stderr=log, start_new_session=True)

    def wait_until_ready(self):
        deadline_s = time.monotonic() + READY_TIMEOUT_S
        for name, process in self.processes.items():
            while not re.search(r"\bready\b", output := (self.directory / f"{name}.log").read_text()):
                if process.poll() is not None or time.monotonic() > deadline_s:
                    raise HarnessError(f"process={name} is not ready: {output[-3000:]}")
                time.sleep(0.2)
        print_step("the cell is ready")

    def stop(self):
        for process in self.client_processes:
            stop_process(process, 0)
        with ThreadPoolExecutor(HOST_COUNT) as executor:
            list(executor.map(stop_process, self.processes.values()))
        self.processes.clear()

    def __exit__(self, *_):
        self.stop()

    def capture_gridcast(self, command, *arguments, **options):
        """Runs a command that takes the deployment's directory. `command` may have two words."""
        return capture_command(LAUNCHER, *command.split(), "--dir", self.cell_directory, *arguments, **options)

    def run_gridcast(self, command, *arguments, **options):
        return run_command(LAUNCHER, *command.split(), "--dir", self.cell_directory, *arguments, **options).strip()

    def get_status(self):
        return json.loads(capture_command(LAUNCHER, "status", "--dir", self.status_directory, "--json").stdout)

    def describe_status(self):
        status = self.get_status()
        groups = [(group["group"], group["shard"], group["health"], (group["application"] or "")[:8]) for group in status["groups"]]
        return f"health={status['health']} groups={groups} alarms={sorted({alarm['type'] for alarm in status['alarms']})}"

    def wait_for_activation(self, group):
        def is_active():
            status = self.get_status()
            entry = next(entry for entry in status["groups"] if entry["group"] == group)
            return entry["application"] == status["cells"][0]["pinned_application"]
        wait_until(is_active, f"the activation in group={group}")

    def rebuild_shard(self, group):
        """Rebuilds all slots of the shard of `group`, and waits until it runs the pinned application."""
        for slot in range(HOST_COUNT):
            run_command(LAUNCHER, "rebuild", "--dir", self.status_directory, "--group", group, "--slot", slot, "--wait")
        self.wait_for_activation(group)


class DevCell(Cell):
    def __init__(self, directory, base_port, application=None, group_count=1, shard_count=1, rebuild_interval_s=0):
        super().__init__(directory)
        self.options = ["--base-port", base_port, "--rebuild-interval", rebuild_interval_s, "--groups", group_count,
                        "--shards", shard_count, *(["--application", application] if application else [])]

    def __enter__(self):
        try:
            self.processes["dev"] = self.start_process("dev", "dev", "--dir", self.cell_directory, *self.options)
            self.wait_until_ready()
        except BaseException:
            self.stop()
            raise
        return self

    def pin_image(self, *build_options):
        digest = self.run_gridcast("image build", *build_options).split()[-1]
        self.run_gridcast("image pin", digest)
        return digest


def run_script(check):
    """Calls check(directory, is_control), which returns (shows_bug, figure), and exits with 1, 0 or 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    directory = Path(tempfile.mkdtemp(prefix="gridcast-verified-"))
    directory.chmod(0o755)
    try:
        shows_bug, figure = check(directory, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        if "--keep" in sys.argv:
            print(f"kept directory={directory}", file=sys.stderr)
        else:
            shutil.rmtree(directory, ignore_errors=True)
    print(figure)
    sys.exit(1 if shows_bug else 0)
