"""Seven `gridcast start` hosts on loopback, in a private mount namespace, and a checked load."""

import contextlib
import json
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from collections import defaultdict
from pathlib import Path

from processes import HarnessError, find_java_home, is_process_running, list_process_trees, map_parallel, send_signal

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
ALL_HOSTS = list(range(7))
NORMAL, POWER_OFF, HANG, FAIL_FLUSH, FAIL_WRITE = range(5)
BAD_BLOCK_WORD, EXTRA_BAD_BLOCKS_WORD = 5, 6
BLOCK_BYTES = 4096
START_TIME = time.monotonic()
os.environ["PATH"] += ":/usr/sbin:/sbin"


def log_line(text):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {text}", flush=True)


def run_command(*arguments, check=True, timeout_s=180):
    result = subprocess.run(list(map(str, arguments)), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_s)
    if check and result.returncode != 0:
        raise HarnessError(f"{result.args} exited {result.returncode}: {result.stderr}{result.stdout}")
    return result


def wait_until(condition, timeout_s, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def find_device_block(path, logical_block):
    output = run_command("filefrag", "-v", "-b4096", path).stdout
    for first, last, physical in re.findall(r"^\s*\d+:\s+(\d+)\.\.\s*(\d+):\s+(\d+)\.\.", output, re.M):
        if int(first) <= logical_block <= int(last):
            return int(physical) + logical_block - int(first)
    raise HarnessError(f"path={path} has no {logical_block=}")


class VolatileDisk:
    """ext4 on a loop device whose unflushed writes a power failure drops."""

    def __init__(self, directory, program, mount_point, size_mib, mkfs_options=()):
        directory.mkdir()
        self.mount_point, self.file, self.loop_device, self.mkfs_options = mount_point, directory / "disk", None, mkfs_options
        self.file.touch()
        with open(directory / "backing", "wb") as backing:
            backing.truncate(size_mib << 20)
        (directory / "control").write_bytes(bytes(4096))
        with open(directory / "control", "r+b") as control:
            self.control = mmap.mmap(control.fileno(), 4096)
        self.process = subprocess.Popen([program, self.file, directory / "backing", directory / "control"], stdout=subprocess.PIPE)
        self.process.stdout.readline()
        self.mount_disk(should_format=True)

    def set_word(self, index, value):
        struct.pack_into("I", self.control, 4 * index, value)

    def get_word(self, index):
        return struct.unpack_from("I", self.control, 4 * index)[0]

    def set_mode(self, mode):
        self.set_word(0, mode)

    def fail_reads(self, path, first_block, block_count):
        """Mounts the disk again, with block_count blocks of path unreadable until BAD_BLOCK_WORD is 0."""
        device_block = find_device_block(path, first_block)
        self.unmount_disk()
        self.set_word(EXTRA_BAD_BLOCKS_WORD, max(0, block_count - 1))
        self.set_word(BAD_BLOCK_WORD, device_block if block_count else 0)
        self.mount_disk()

    def mount_disk(self, should_format=False):
        self.set_mode(NORMAL)
        self.loop_device = run_command("losetup", "--find", "--show", self.file).stdout.strip()
        if should_format:
            run_command("mkfs.ext4", "-qF", "-b", 4096, "-E", "nodiscard,lazy_itable_init=0", "-N", 8192, *self.mkfs_options, self.loop_device)
        self.mount_point.mkdir(parents=True, exist_ok=True)
        run_command("mount", "-t", "ext4", self.loop_device, self.mount_point)

    def unmount_disk(self):
        if self.loop_device:
            wait_until(lambda: not os.path.ismount(self.mount_point) or run_command("umount", self.mount_point, check=False).returncode == 0, 20)
            with contextlib.suppress(OSError):
                self.mount_point.rmdir()  # Detaches the copies of the mount in the other hosts' namespaces.
            run_command("losetup", "--detach", self.loop_device, check=False)
            backing_file = Path("/sys/block", Path(self.loop_device).name, "loop/backing_file")

            def is_detached():
                try:
                    return not backing_file.read_text().strip().endswith(str(self.file.relative_to(self.file.parents[2])))
                except OSError:
                    return True

            if not wait_until(is_detached, 20, 0.05):
                raise HarnessError(f"loop_device={self.loop_device} is still attached")
            self.loop_device = None

    def close(self):
        self.set_mode(NORMAL)
        self.unmount_disk()
        self.process.kill()
        self.process.wait()
        run_command("umount", "-l", self.file, check=False)


class Cell:
    def __init__(self, directory, group_count=1, substation_count=8, rebuild_interval_s=180, state_mib=256, disk_mib=0, mkfs_options=(), disk_path="state", transfers_per_host=8, disk_hosts=ALL_HOSTS, stream_mib=64):
        self.disk_hosts, self.stream_mib = disk_hosts, stream_mib
        self.disk_path, self.transfers_per_host = disk_path, transfers_per_host
        self.directory, self.group_count, self.substation_count = directory, group_count, substation_count
        self.rebuild_interval_s, self.state_mib, self.disk_mib, self.mkfs_options = rebuild_interval_s, state_mib, disk_mib, mkfs_options
        self.launcher = Path.cwd() / "gridcast"
        self.base_port = int(os.environ.get("BASE_PORT", 18400))
        self.namespace = f"disks-{os.getpid()}"
        self.processes, self.disks, self.load = {}, {}, None
        self.counts, self.failed_count, self.violations = [0] * group_count, 0, []

    def get_port(self, host):
        return self.base_port + host * (1 + 2 * self.group_count)

    def get_host_directory(self, host):
        return self.directory / f"fleet/hosts/host-{host}"

    def get_state_directory(self, host):
        return self.get_host_directory(host) / "state"

    def create_cell(self):
        run_command("ip", "netns", "add", self.namespace)
        run_command("ip", "-n", self.namespace, "link", "set", "lo", "up")
        lines = [f"groups = {self.group_count}", f"substations = {self.substation_count}", "consoles = 1", f"groups_per_console = {self.group_count}", "shards = 1",
                 "[recovery]", f"rebuild_interval_s = {self.rebuild_interval_s}", f"state_mib = {self.state_mib}", f"stream_mib = {self.stream_mib}", f"transfers_per_host = {self.transfers_per_host}",
                 "[isolation]", "allow_shared_log_disk = true", "assume_firewall = true", f"first_user_id = {1_900_000_000 + self.base_port % 1000 * 65536}", f'control_namespace = "{self.namespace}"']
        for host in ALL_HOSTS:
            lines += ["[[host]]", 'address = "127.0.0.1"', 'control_address = "127.0.0.1"', f"base_port = {self.get_port(host)}"]
        (self.directory / "inventory.toml").write_text("\n".join(lines) + "\n")
        run_command(self.launcher, "init", self.directory / "inventory.toml", "--dir", self.directory / "fleet", timeout_s=900)
        if self.disk_mib:
            run_command("gcc", "-O2", "-o", self.directory / "volatile_disk", LIBRARY_DIRECTORY / "volatile_disk.c")
            (self.directory / "disks").mkdir()
            run_command("mount", "-t", "tmpfs", "tmpfs", self.directory / "disks")
            for host in self.disk_hosts:
                self.disks[host] = VolatileDisk(self.directory / f"disks/{host}", self.directory / "volatile_disk", self.get_host_directory(host) / self.disk_path, self.disk_mib, self.mkfs_options)
        map_parallel(lambda host: self.run_host_command(host, "format", check=True), ALL_HOSTS)
        self.start_hosts(ALL_HOSTS)
        if not self.wait_for_members(timeout_s=180):
            raise HarnessError("the new cell did not start: " + (self.directory / "host-0.log").read_text()[-1000:])

    def run_host_command(self, host, name, *arguments, check=False):
        return run_command(self.launcher, name, "--dir", self.get_host_directory(host), *arguments, check=check)

    def start_hosts(self, hosts):
        for host in hosts:
            with (self.directory / f"host-{host}.log").open("a") as log:
                print(f"--- start at {time.monotonic() - START_TIME:.1f}", file=log, flush=True)
                self.processes[host] = subprocess.Popen([self.launcher, "start", "--dir", self.get_host_directory(host)], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

    def list_host_pids(self, hosts):
        return list_process_trees(self.processes[host].pid for host in hosts if host in self.processes and self.processes[host].poll() is None)

    def find_pids(self, hosts, main_class, *words):
        """Returns the JVMs of those hosts that run main_class with all of words among their arguments."""
        pids = []
        for pid in self.list_host_pids(hosts):
            with contextlib.suppress(OSError):
                command = Path(f"/proc/{pid}/cmdline").read_text()
                if command.split("\0")[0].endswith("/java") and main_class in command and all(word in command for word in words):
                    pids.append(pid)
        return pids

    def kill_hosts(self, hosts, survival_percent=None):
        """With survival_percent, the hosts' disks also lose power, and are mounted again."""
        hosts = [host for host in hosts if host in self.processes]
        pids = self.list_host_pids(hosts)
        if survival_percent is not None:
            for host in hosts:
                self.disks[host].set_word(1, survival_percent)
                self.disks[host].set_mode(POWER_OFF)
        send_signal(pids, signal.SIGSTOP)
        pids = set(pids + self.list_host_pids(hosts))
        send_signal(pids, signal.SIGKILL)
        for host in hosts:
            self.processes.pop(host).wait()
        wait_until(lambda: not any(map(is_process_running, pids)), 30, 0.02)
        if survival_percent is not None:
            for host in hosts:
                wait_until(lambda: self.disks[host].get_word(3) == POWER_OFF, 5, 0.01)
                self.disks[host].unmount_disk()
                self.disks[host].mount_disk()

    def erase_state(self, host):
        for path in self.get_state_directory(host).iterdir():
            if path.name != "logs":
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        run_command("sync", "-f", self.get_state_directory(host))

    def get_status(self, host):
        output = self.run_host_command(host, "status", "--json").stdout
        return json.loads(output) if output.startswith("{") else {"groups": [], "alarms": [], "wormholes": [], "health": "no answer"}

    def get_metrics(self, host):
        """Returns the host's metrics by name and group or alarm type. An absent one is 0."""
        metrics = defaultdict(float)
        with contextlib.suppress(Exception), urllib.request.urlopen(f"http://127.0.0.1:{self.get_port(host)}/metrics", timeout=3) as response:
            for name, labels, value in re.findall(r"^gridcast_(\w+)\{(.*)\} (\S+)$", response.read().decode(), re.M):
                label = re.search(r'(?:group|type)="(\w+)"', labels)
                metrics[f"{name}/{label[1]}" if label else name] = float(value)
        return metrics

    def describe_status(self, host):
        metrics = self.get_metrics(host)
        members = [int(metrics[f"group_members/{group}"]) for group in range(self.group_count)]
        alarms = [name.partition("/")[2] for name, value in metrics.items() if name.startswith("alarms/") and value]
        return f"host={host} term={metrics['wormhole_term']:.0f} commit_index={metrics['wormhole_commit_index']:.0f} members={members} alarms={alarms}"

    def wait_for_members(self, hosts=ALL_HOSTS, timeout_s=60):
        """Waits until each of hosts has reported its replica running and len(hosts) active members in each group."""
        pending = {(host, group) for host in hosts for group in range(self.group_count)}

        def update_pending():
            for host in {host for host, _ in pending}:
                metrics = self.get_metrics(host)
                for group in range(self.group_count):
                    if metrics["wormhole_has_coordinator"] and metrics[f"replica_up/{group}"] and metrics[f"group_active_members/{group}"] >= len(hosts):
                        pending.discard((host, group))
            return not pending

        return wait_until(update_pending, timeout_s, 0.5)

    def start_load(self):
        java_home = find_java_home()
        class_path = f"{Path.cwd()}/target/launcher/current/lib/*"
        run_command(java_home / "bin/javac", "-proc:none", "-cp", class_path, "-d", self.directory / "classes", LIBRARY_DIRECTORY / "RecordModel.java")
        arguments = [self.directory / "fleet/clients", self.group_count, self.substation_count]
        command = [java_home / "bin/java", "-Xmx1g", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED", "-cp", f"{self.directory}/classes:{class_path}", "RecordModel", *arguments]
        self.load = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=(self.directory / "load.log").open("a"), text=True)
        self.sent_count = self.done_count = self.compared_count = self.model_bytes = 0
        threading.Thread(target=self.read_load_output, args=(self.load,), daemon=True).start()

    def run_load_command(self, command, timeout_s=180):
        """Returns whether all substations have finished the command of RecordModel.java within timeout_s."""
        print(command, file=self.load.stdin, flush=True)
        self.sent_count += 1
        return wait_until(lambda: self.done_count == self.sent_count, timeout_s, 0.05)

    def require_load_command(self, command, timeout_s=180):
        if not self.run_load_command(command, timeout_s):
            raise HarnessError(f"command={command} timed out: " + (self.directory / "load.log").read_text()[-1000:])

    def read_load_output(self, process):
        for line in process.stdout:
            if line.startswith("COUNTS"):
                self.failed_count, self.compared_count, self.model_bytes, *self.counts = map(int, re.findall(r"\d+", line))
            elif line.startswith("DONE"):
                self.done_count += 1
            elif line.startswith("VIOLATION"):
                self.violations.append(line.strip())
                if len(self.violations) <= 10:
                    log_line(line.strip())

    def list_replica_files(self, host, pattern="*"):
        return sorted(self.get_state_directory(host).glob(f"replicas/shard-*/**/{pattern}"))

    def sum_replica_bytes(self, host, pattern="*"):
        byte_count = 0
        for path in self.list_replica_files(host, pattern):
            with contextlib.suppress(OSError):
                byte_count += path.stat().st_blocks * 512
        return byte_count

    def stop_load(self):
        if self.load:
            self.load.kill()
            self.load.wait()

    def wait_for_progress(self, timeout_s, call_count=5):
        """Waits until each group has answered call_count more calls."""
        time.sleep(0.3)
        initial_counts = list(self.counts)
        return wait_until(lambda: all(now >= initial + call_count for now, initial in zip(self.counts, initial_counts)), timeout_s)

    def close(self):
        self.stop_load()
        for disk in self.disks.values():
            disk.set_mode(NORMAL)
        send_signal(self.list_host_pids(ALL_HOSTS), signal.SIGCONT)
        pids = self.list_host_pids(ALL_HOSTS)
        for process in self.processes.values():
            process.terminate()
        wait_until(lambda: all(process.poll() is not None for process in self.processes.values()), 15)
        self.kill_hosts(ALL_HOSTS)
        wait_until(lambda: not any(map(is_process_running, pids)), 10)
        if os.environ.get("LOG_DIRECTORY"):
            for host in ALL_HOSTS:
                with contextlib.suppress(OSError):
                    shutil.copytree(self.get_state_directory(host) / "logs", Path(os.environ["LOG_DIRECTORY"], f"host-{host}"), dirs_exist_ok=True)
                    shutil.copy(self.directory / f"host-{host}.log", os.environ["LOG_DIRECTORY"])
                    shutil.copy(self.directory / "load.log", os.environ["LOG_DIRECTORY"])
        for disk in self.disks.values():
            disk.close()
        run_command("umount", "-l", self.directory / "disks", check=False)
        run_command("ip", "netns", "delete", self.namespace, check=False)


def run_scenario(scenario, **cell_options):
    """Runs scenario(cell, is_control), which returns whether the bug showed and the figure, and exits."""
    if not os.environ.get("HAS_MOUNT_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv], os.environ | {"HAS_MOUNT_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="gridcast-"))
    directory.chmod(0o755)
    cell = Cell(directory, **cell_options)
    try:
        cell.create_cell()
        log_line("the cell is ready")
        has_bug, figure = scenario(cell, "--control" in sys.argv)
        exit_code = int(has_bug)
    except Exception as error:
        traceback.print_exc()
        exit_code, figure = 2, f"harness error: {error}"
    finally:
        cell.close()
        shutil.rmtree(directory, ignore_errors=True)
    print(figure, flush=True)
    os._exit(exit_code)
