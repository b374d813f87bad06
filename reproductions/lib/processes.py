"""Commands, process trees and polling, for every kind of cell."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

START_TIME = time.monotonic()


class HarnessError(Exception):
    """The script could not reach the situation that it tests."""


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def capture_command(*arguments, input_text="", timeout_s=120, **options):
    return subprocess.run([str(argument) for argument in arguments], input=input_text, capture_output=True,
                          text=True, timeout=timeout_s, start_new_session=True, **options)


def run_command(*arguments, **options):
    result = capture_command(*arguments, **options)
    if result.returncode != 0:
        raise HarnessError(f"{result.args} exited {result.returncode}: {(result.stderr + result.stdout)[-1500:]}")
    return result.stdout


def describe_result(result):
    return f"exit_code={result.returncode} output={(result.stdout + result.stderr).strip()[-600:]!r}"


def map_parallel(function, values):
    with ThreadPoolExecutor(8) as executor:
        return list(executor.map(function, values))


def wait_until(condition, timeout_s, interval_s=0.5):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


def list_process_trees(root_pids):
    """Returns root_pids and their descendants, parents first."""
    children = defaultdict(list)
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            children[int(Path("/proc", name, "stat").read_text().rpartition(")")[2].split()[1])].append(int(name))
    pids = list(root_pids)
    for pid in pids:
        pids.extend(children[pid])
    return pids


def is_process_running(pid):
    """A zombie whose other threads have not exited still holds its files and sockets."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return fields[0] != "Z" or int(fields[17]) > 1
    except (OSError, IndexError):
        return False


def send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def kill_processes(processes):
    root_pids = [process.pid for process in processes if process.poll() is None]
    send_signal(list_process_trees(root_pids), signal.SIGSTOP)
    pids = list_process_trees(root_pids)
    send_signal(pids, signal.SIGKILL)
    for process in processes:
        process.wait()
    wait_until(lambda: not any(map(is_process_running, pids)), 20, 0.02)


def copy_tree(source, target):
    run_command("cp", "-aT", "--sparse=always", source, target)


def find_java_home():
    if "GRIDCAST_JAVA_HOME" in os.environ:
        return Path(os.environ["GRIDCAST_JAVA_HOME"])

    def read_version(home):
        line = next(line for line in (home / "release").read_text().splitlines() if line.startswith("JAVA_VERSION="))
        return int(line.split('"')[1].split(".")[0])

    homes = [Path(shutil.which("javac")).resolve().parents[1]] if shutil.which("javac") else []
    homes += [home for home in Path("/usr/lib/jvm").glob("*") if (home / "bin/javac").exists()]
    return max(homes, key=read_version)
