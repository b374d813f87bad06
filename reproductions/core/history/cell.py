"""Seven `gridcast start` hosts, each with its own network namespace, file system, boot id and wall clock."""

import contextlib
import fcntl
import itertools
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import uuid
import zipfile
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "lib"))
from processes import is_process_running, list_process_trees, send_signal

TOOL_DIRECTORY = Path(__file__).resolve().parent
HOST_COUNT = 7
ALL_HOSTS = list(range(HOST_COUNT))
CLIENT_NODE = HOST_COUNT
CONSOLE_COUNT = 6
START_MARKER = "--- start"
DISK_BYTES = 3 << 30
# XFS_IOC_GOINGDOWN has the same number and flags.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
os.environ["PATH"] += ":/usr/sbin:/sbin"


class SetupError(Exception):
    """The tool could not reach the situation that it tests."""


class RecoveryError(Exception):
    """The cell did not return to full membership after a fault within the documented limits."""


@dataclass(frozen=True)
class CellSettings:
    group_count: int
    base_port: int
    rebuild_interval_s: int
    namespace_prefix: str
    substations_per_group: int = 13
    state_mib: int = 128
    shard_count: int = 1
    hostile_hosts: tuple[int, ...] = ()
    attacks: str = "LIE"
    seed: int = 1
    application: str = "grid"
    has_hostile_clients: bool = False
    hostile_sources: tuple[Path, ...] = ()
    file_system: str = os.environ.get("FILE_SYSTEM", "ext4")


def capture_command(*arguments: object, timeout_s: float = 300, text: str = "") -> subprocess.CompletedProcess[str]:
    command = [str(argument) for argument in arguments]
    return subprocess.run(command, input=text, capture_output=True, text=True, timeout=timeout_s, start_new_session=True)


def run_command(*arguments: object, text: str = "") -> str:
    """Returns the command's standard output. Raises SetupError unless its exit code is 0."""
    result = capture_command(*arguments, text=text)
    if result.returncode != 0:
        output = (result.stderr or result.stdout).strip()[-2000:]
        raise SetupError(f"{' '.join(result.args[:6])} exited {result.returncode}: {output}")
    return result.stdout


def find_java_home() -> Path:
    """Returns GRIDCAST_JAVA_HOME, or else the newest installed JDK."""
    if configured_home := os.environ.get("GRIDCAST_JAVA_HOME"):
        return Path(configured_home)
    versions = {
        home: int(match[1])
        for home in Path("/usr/lib/jvm").glob("*")
        if (home / "bin/javac").is_file() and (match := re.search(r'JAVA_VERSION="(\d+)', (home / "release").read_text()))
    }
    if not versions:
        raise SetupError("no JDK with javac is installed; set GRIDCAST_JAVA_HOME")
    return max(versions, key=versions.__getitem__)


def read_arguments(pid: int) -> list[str]:
    try:
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    except OSError:
        return [""]


@contextlib.contextmanager
def pause_processes(pids: list[int]) -> Iterator[None]:
    send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(reversed(pids), signal.SIGCONT)


def get_ordinary_address(node: int) -> str:
    return f"192.0.2.{node + 1}"


def get_control_address(host: int) -> str:
    return f"198.51.100.{host + 1}"


class Cell:
    """Controls hosts through the command line and signals. It signals only its own descendants."""

    def __init__(self, checkout: Path, directory: Path, settings: CellSettings) -> None:
        self.checkout = checkout
        self.directory = directory
        self.settings = settings
        self.fleet_directory = directory / "fleet"
        self.launcher = directory / "product/gridcast"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.control_namespace = self.get_namespace("control")
        self.hostile_options: list[str] = []
        self._table_numbers = itertools.count()
        self._cleanup = contextlib.ExitStack()
        # The wormhole's sandbox shows /dev/shm, but not self.directory.
        self._clock_directory = Path("/dev/shm", self.get_namespace("clocks"))
        self.correct_hosts = [host for host in ALL_HOSTS if host not in settings.hostile_hosts]
        # Held while a host's file system is unmounted, or files are copied to it.
        self._disk_lock = threading.RLock()
        # Held while `key rotate --host` writes the issued bundles, or replace_host copies one.
        self.issued_bundle_lock = threading.Lock()

    def __enter__(self) -> "Cell":
        try:
            self._install_product()
            self._create_networks()
            self._create_hosts()
        except BaseException:
            self._cleanup.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_hosts(list(self.processes))
        for host in ALL_HOSTS:
            self.save_logs(host)
        self._cleanup.close()

    def get_namespace(self, node: int | str) -> str:
        return f"{self.settings.namespace_prefix}-{os.getpid()}-{node}"

    def get_host_directory(self, host: int) -> Path:
        """Returns the mount point of the host's file system, which holds its copy of the bundle."""
        return self.directory / f"hosts/host-{host}"

    def get_issued_bundle(self, host: int) -> Path:
        return self.fleet_directory / f"hosts/host-{host}"

    def get_state_directory(self, host: int) -> Path:
        return self.get_host_directory(host) / "state"

    def get_namespace_prefix(self, node: int | str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.get_namespace(node)}"]

    def get_clock_environment(self, node: int) -> dict[str, str]:
        variables = {"LD_PRELOAD": "clock_step.so", "CLOCK_OFFSET_FILE": f"clock-offset-{node}"}
        return os.environ | {name: str(self._clock_directory / value) for name, value in variables.items()}

    def _install_product(self) -> None:
        run_command(self.checkout / "gridcast", "--version")  # The launcher builds a checkout if necessary.
        shutil.copytree(self.checkout / "target/launcher/current/lib", self.directory / "product/lib")
        shutil.copy(self.checkout / "gridcast", self.launcher)
        self._clock_directory.mkdir()
        self._cleanup.callback(shutil.rmtree, self._clock_directory)
        run_command("gcc", "-O2", "-shared", "-fPIC", "-o", self._clock_directory / "clock_step.so", TOOL_DIRECTORY / "clock_step.c")
        if self.settings.hostile_hosts or self.settings.has_hostile_clients:
            class_directory, java_bin = self.directory / "hostile-classes", find_java_home() / "bin"
            sources = [*(TOOL_DIRECTORY / "hostile").glob("*.java"), *self.settings.hostile_sources]
            run_command(java_bin / "javac", "-proc:none", "-cp", self._get_hostile_class_path(), "-d", class_directory, *sources)
            run_command(java_bin / "jar", "cf", self.directory / "product/lib/tools/history-hostile.jar", "-C", class_directory, ".")
        for node in [*ALL_HOSTS, CLIENT_NODE]:
            (self._clock_directory / f"clock-offset-{node}").write_bytes(bytes(8))
        run_command("chmod", "-R", "a+rX", self._clock_directory)

    def _get_hostile_class_path(self) -> str:
        return f"{self.directory}/product/lib/*:{self.directory}/product/lib/tools/*"

    def _create_networks(self) -> None:
        for node in [*ALL_HOSTS, CLIENT_NODE, "control", "switch"]:
            run_command("ip", "netns", "add", self.get_namespace(node))
            self._cleanup.callback(capture_command, "ip", "netns", "delete", self.get_namespace(node))
            run_command("ip", "-n", self.get_namespace(node), "link", "set", "lo", "up")
        switch = ["ip", "-n", self.get_namespace("switch"), "link"]
        run_command(*switch, "add", "bridge0", "up", "type", "bridge")
        for node in [*ALL_HOSTS, CLIENT_NODE]:
            namespace = self.get_namespace(node)
            run_command(*switch, "add", f"port{node}", "type", "veth", "peer", "name", "eth0", "netns", namespace)
            run_command(*switch, "set", f"port{node}", "master", "bridge0", "up")
            run_command("ip", "-n", namespace, "address", "add", f"{get_ordinary_address(node)}/24", "dev", "eth0")
            run_command("ip", "-n", namespace, "link", "set", "eth0", "up")
        for host in ALL_HOSTS:
            run_command("ip", "-n", self.control_namespace, "address", "add", get_control_address(host), "dev", "lo")

    def _create_hosts(self) -> None:
        settings = self.settings
        lines = [
            f"groups = {settings.group_count}",
            f"shards = {settings.shard_count}",
            f"substations = {settings.group_count * (settings.substations_per_group + settings.has_hostile_clients)}",
            f"consoles = {CONSOLE_COUNT}",
            f"groups_per_console = {settings.group_count}",
            "[recovery]",
            f"rebuild_interval_s = {settings.rebuild_interval_s}",
            f"state_mib = {settings.state_mib}",
            "[isolation]", "allow_shared_log_disk = true", "assume_firewall = true",
            f'control_namespace = "{self.control_namespace}"',
        ]
        for host in ALL_HOSTS:
            lines += ["[[host]]", f'address = "{get_ordinary_address(host)}"']
            lines.append(f'control_address = "{get_control_address(host)}"')
            lines.append(f"base_port = {settings.base_port + host * (1 + 2 * settings.group_count)}")
        (self.directory / "inventory.toml").write_text("\n".join(lines) + "\n")
        run_command(self.launcher, "init", self.directory / "inventory.toml", "--dir", self.fleet_directory, *self._build_application())
        for host in ALL_HOSTS:
            self.get_host_directory(host).mkdir(parents=True)
            self._cleanup.callback(self._get_disk_file(host).unlink, missing_ok=True)
            self._cleanup.callback(capture_command, "umount", "--lazy", self.get_host_directory(host))
            self._create_disk(host)
            self._install_bundle(host)
            self.renew_boot_id(host)
        self.format_hosts()

    def _build_application(self) -> list[object]:
        """Returns the options of `init`. A grid jar with one more resource counts as the operator's own, and is verified."""
        jar_file, library = self.directory / "application.jar", self.directory / "product/lib"
        if self.settings.application == "verified":
            shutil.copy(library / "gridcast-grid-application.jar", jar_file)
            with zipfile.ZipFile(jar_file, "a") as jar:
                jar.writestr("verified.txt", "")
        elif self.settings.application == "extension":
            class_directory, source = self.directory / "extension-classes", TOOL_DIRECTORY / "extension/PassiveExtension.java"
            run_command(find_java_home() / "bin/javac", "-proc:none", "--release", 17, "-cp", f"{library}/*", "-d", class_directory, source)
            with zipfile.ZipFile(jar_file, "w") as jar:
                jar.write(class_directory / "history/PassiveExtension.class", "history/PassiveExtension.class")
                manifest = "name = passive\nclass = history.PassiveExtension\nsubstations = 3-11\nwatch = *\nvalidate = *\n"
                jar.writestr("META-INF/gridcast/extension.conf", manifest)
        elif self.settings.application == "timers":
            class_directory, source = self.directory / "timer-classes", TOOL_DIRECTORY / "branches/TimerApplication.java"
            run_command(find_java_home() / "bin/javac", "-proc:none", "--release", 17, "-cp", f"{library}/*", "-d", class_directory, source)
            with zipfile.ZipFile(jar_file, "w") as jar:
                jar.write(class_directory / "history/TimerApplication.class", "history/TimerApplication.class")
                jar.writestr("META-INF/services/io.gridcast.api.StateMachine", "history.TimerApplication\n")
        return [] if self.settings.application == "grid" else ["--application", jar_file]

    def _install_bundle(self, host: int) -> None:
        run_command("cp", "-aT", self.get_issued_bundle(host), self.get_host_directory(host))
        run_command("sync", "--file-system", self.get_host_directory(host))

    def copy_to_host(self, host: int, *names: str) -> None:
        """Copies files of the issued bundle atomically and durably. It retries while the host's disk is full or has failed."""
        for _ in range(120):
            with self._disk_lock, contextlib.suppress(SetupError):
                for name in names:
                    target = self.get_mount_point(host) / name
                    if not target.is_dir():
                        run_command("cp", "-aT", self.get_issued_bundle(host) / name, f"{target}.copy")
                        run_command("sync", "--file-system", self.get_host_directory(host))
                        run_command("mv", "-T", f"{target}.copy", target)
                run_command("sync", "--file-system", self.get_host_directory(host))
                return
            time.sleep(0.5)
        raise SetupError(f"could not copy {names=} to {host=}")

    def format_hosts(self) -> None:
        with ThreadPoolExecutor(2) as executor:  # `format` measures the disk, which the hosts share.
            list(executor.map(self._format_host, ALL_HOSTS))

    def _format_host(self, host: int) -> None:
        """Returns to the image of `init`, which `format` needs named after a rollout."""
        directory = self.get_host_directory(host)
        image = (directory / "host.toml").read_text().split('image = "')[1][:64]
        has_rollout = sum(path.is_dir() and len(path.name) == 64 for path in (directory / "images").iterdir()) > 1
        run_command(self.launcher, "format", "--dir", directory, *(["--image", image] if has_rollout else []))

    def _get_disk_file(self, host: int) -> Path:
        return self.directory / f"disk-{host}.img"

    def _create_disk(self, host: int) -> None:
        self._get_disk_file(host).unlink(missing_ok=True)
        with self._get_disk_file(host).open("wb") as disk_file:
            disk_file.truncate(DISK_BYTES)
        if self.settings.file_system == "xfs":
            run_command("mkfs.xfs", "-q", self._get_disk_file(host))
            self._mount_disk(host)
            return
        run_command("mkfs.ext4", "-q", "-b", "4096", "-N", "8192", "-J", "size=16", self._get_disk_file(host))
        self._mount_disk(host)
        (self.get_host_directory(host) / "lost+found").rmdir()

    def _mount_disk(self, host: int) -> None:
        options = "loop,discard" + ",nouuid" * (self.settings.file_system == "xfs")
        run_command("mount", "-o", options, self._get_disk_file(host), self.get_host_directory(host))

    def _unmount_disk(self, host: int) -> None:
        for _ in range(30):
            if capture_command("umount", self.get_host_directory(host)).returncode == 0:
                return
            time.sleep(0.1)
        run_command("umount", "--lazy", self.get_host_directory(host))

    def renew_boot_id(self, host: int) -> None:
        """The host's next start sees another boot id, as after a reboot."""
        (self.directory / f"boot-id-{host}").unlink(missing_ok=True)
        (self.directory / f"boot-id-{host}").write_text(f"{uuid.uuid4()}\n")

    def set_clock_offset(self, node: int, offset_s: float) -> None:
        with (self._clock_directory / f"clock-offset-{node}").open("r+b") as offset_file:
            offset_file.write(struct.pack("q", int(offset_s * 1e9)))

    def start_hosts(self, hosts: Iterable[int]) -> None:
        """Each host gets a mount namespace for its boot id, without the other hosts' file systems."""
        script = (
            'mount --bind "$1" /proc/sys/kernel/random/boot_id; own=$2; shift 2; '
            'for other in "$own"/../*; do [ "$other" -ef "$own" ] || umount --lazy "$other" 2>/dev/null; done; '
            'exec "$@"'
        )
        for host in hosts:
            command = [*self.get_namespace_prefix(host), "unshare", "--mount", "--propagation", "slave", "sh", "-c", script]
            command += ["sh", str(self.directory / f"boot-id-{host}"), str(self.get_host_directory(host))]
            command += self._get_start_command(host)
            with (self.directory / f"host-{host}.log").open("a") as log:
                print(f"{START_MARKER} monotonic_s={time.monotonic():.1f}", file=log, flush=True)
                self.processes[host] = subprocess.Popen(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    env=self.get_clock_environment(host),
                )

    def _get_start_command(self, host: int) -> list[str]:
        settings = self.settings
        if host in self.correct_hosts:
            return [str(self.launcher), "start", "--dir", str(self.get_host_directory(host))]
        command = [str(find_java_home() / "bin/java"), "-XX:-UsePerfData", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
        command += ["-Djdk.lang.Process.launchMechanism=FORK", "--enable-native-access=ALL-UNNAMED"]
        command += ["-cp", self._get_hostile_class_path(), "history.HostileHostMain", str(self.get_host_directory(host))]
        slots = ",".join(map(str, settings.hostile_hosts))
        return [*command, f"-Dhistory.seed={settings.seed}", f"-Dhistory.slots={slots}", f"-Dhistory.attacks={settings.attacks}", *self.hostile_options]

    def count_hostile_actions(self) -> Counter[str]:
        """Sums each hostile process's last report in the saved logs. A power failure loses reports, so it is a lower bound."""
        reports: dict[str, Counter[str]] = defaultdict(Counter)
        for path in self.directory.glob("logs/*/shard-*"):
            for process_id, counts in re.findall(r"attack_report (\d+) (.*)\n", path.read_text(errors="replace")):
                reports[process_id] |= Counter({kind: int(count) for kind, count in re.findall(r"([A-Z_]+)=(\d+)", counts)})
        return sum(reports.values(), Counter())

    def count_exclusions(self) -> Counter[str]:
        """Counts the exclusions in the saved audit logs, by the kind of host and the reason."""
        lines = {line for path in self.directory.glob("logs/*/audit.log") for line in path.read_text(errors="replace").splitlines()}
        matches = filter(None, (re.search(r"event=EXCLUDED .* slot=(\d) .* reason=(\w+)", line) for line in lines))
        return Counter(f"{'correct' if int(match[1]) in self.correct_hosts else 'hostile'}:{match[2]}" for match in matches)

    def list_host_pids(self, hosts: Iterable[int]) -> list[int]:
        processes = [self.processes.get(host) for host in hosts]
        return list_process_trees(process.pid for process in processes if process and process.poll() is None)

    def list_jvm_pids(self, hosts: Iterable[int], class_suffixes: tuple[str, ...]) -> list[int]:
        return [
            pid
            for pid in self.list_host_pids(hosts)
            if (arguments := read_arguments(pid))[0].endswith("/java")
            and any(argument.endswith(class_suffixes) for argument in arguments)
        ]

    def kill_hosts(self, hosts: Iterable[int], is_power_failure: bool = False) -> None:
        """Stops every process before it kills any. A power failure discards all unsynced writes and reboots."""
        hosts = list(hosts)
        send_signal(self.list_host_pids(hosts), signal.SIGSTOP)
        pids = self.list_host_pids(hosts)
        send_signal(pids, signal.SIGSTOP)
        for host in hosts if is_power_failure else ():
            self.save_logs(host)
            self.shut_down_disk(host)
        send_signal(pids, signal.SIGKILL)
        for host in hosts:
            self.processes.pop(host).wait()
        deadline = time.monotonic() + 20
        while any(map(is_process_running, pids)) and time.monotonic() < deadline:
            time.sleep(0.02)
        for host in hosts if is_power_failure else ():
            with self._disk_lock:
                self._unmount_disk(host)
                self._wait_for_loop_release(host)
                self._mount_disk(host)
            self.renew_boot_id(host)

    def get_mount_point(self, host: int) -> Path:
        """Returns the host's directory. Raises SetupError unless it is the root of the host's own file system."""
        if not self.get_host_directory(host).is_mount():
            raise SetupError(f"the directory of host={host} is no mount point")
        return self.get_host_directory(host)

    def shut_down_disk(self, host: int) -> None:
        """Discards the unsynced writes and the journal's open transaction. All later I/O fails."""
        with contextlib.suppress(OSError):  # It is shut down already.
            descriptor = os.open(self.get_mount_point(host), os.O_RDONLY)
            try:
                fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            finally:
                os.close(descriptor)

    def _wait_for_loop_release(self, host: int) -> None:
        """A mount namespace that still holds the old mount would make the next mount reuse its shut-down superblock."""
        for _ in range(30):
            if not run_command("losetup", "--associated", self._get_disk_file(host)).strip():
                return
            time.sleep(0.05)
        # The old superblock writes nothing more, so a copy of its device is the disk after the power failure.
        copy_file = self._get_disk_file(host).with_suffix(".copy")
        run_command("cp", "--sparse=always", self._get_disk_file(host), copy_file)
        copy_file.rename(self._get_disk_file(host))

    def save_logs(self, host: int) -> None:
        with contextlib.suppress(OSError):
            shutil.copytree(self.get_state_directory(host) / "logs", self.directory / f"logs/host-{host}-{time.monotonic():.0f}")

    def erase_disk(self, host: int) -> None:
        self.save_logs(host)
        run_command("rm", "-rf", "--one-file-system", self.get_mount_point(host) / "state")

    def replace_host(self, host: int) -> None:
        """Follows the runbook for a dead host: an empty disk gets the bundle from the administrator's directory."""
        self.save_logs(host)
        with self.issued_bundle_lock, self._disk_lock:
            run_command("rm", "-rf", "--one-file-system", *self.get_mount_point(host).iterdir())
            self._install_bundle(host)
        self.renew_boot_id(host)

    def save_snapshots(self, hosts: list[int]) -> None:
        """Copies the state directories while the hosts are paused, so each copy is crash-consistent."""
        with pause_processes(self.list_host_pids(hosts)):
            time.sleep(0.1)
            for host in hosts:
                shutil.rmtree(self.directory / f"snapshot-{host}", ignore_errors=True)
                capture_command("cp", "-aT", self.get_state_directory(host), self.directory / f"snapshot-{host}")

    def has_snapshot(self, host: int) -> bool:
        return (self.directory / f"snapshot-{host}").is_dir()

    def restore_snapshot(self, host: int) -> None:
        self.erase_disk(host)
        run_command("cp", "-aT", self.directory / f"snapshot-{host}", self.get_state_directory(host))
        run_command("sync", "--file-system", self.get_state_directory(host))
        shutil.rmtree(self.directory / f"snapshot-{host}")

    @contextlib.contextmanager
    def filter_packets(self, links: Iterable[tuple[int, int]], is_control: bool, action: str = "drop") -> Iterator[None]:
        """Applies the nftables action to the packets of each directed link (source node, destination node)."""
        get_address = get_control_address if is_control else get_ordinary_address
        rules: dict[int | str, list[str]] = defaultdict(list)
        for source, destination in links:
            rule = f"ip saddr {get_address(source)} ip daddr {get_address(destination)} {action}"
            rules["control" if is_control else destination].append(rule)
        table = f"fault{next(self._table_numbers)}"
        with contextlib.ExitStack() as cleanup:
            for node, node_rules in rules.items():
                text = f"table ip {table} {{ chain input {{ type filter hook input priority 0; {'; '.join(node_rules)}; }}; }}\n"
                run_command(*self.get_namespace_prefix(node), "nft", "--file", "-", text=text)
                cleanup.callback(run_command, *self.get_namespace_prefix(node), "nft", "delete", "table", "ip", table)
            yield

    def run_host_command(self, host: int, *arguments: object) -> subprocess.CompletedProcess[str]:
        prefix = self.get_namespace_prefix(host)
        return capture_command(*prefix, self.launcher, *arguments, "--dir", self.get_host_directory(host))

    def get_administrator_command(self, *arguments: object) -> list[str]:
        command = [*self.get_namespace_prefix(CLIENT_NODE), self.launcher, *arguments, "--dir", self.fleet_directory]
        return [str(argument) for argument in command]

    def run_administrator_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return capture_command(*self.get_administrator_command(*arguments), timeout_s=600)

    def get_status(self, host: int) -> dict[str, Any]:
        output = self.run_host_command(host, "status", "--json").stdout
        return dict(json.loads(output)) if output.startswith("{") else {"groups": [], "wormholes": [], "alarms": []}

    def wait_for_members(self, timeout_s: float = 120) -> dict[str, Any]:
        """Waits until every host has printed "ready", and `status` has reported each correct host as an active member of each group."""
        incomplete_groups = set(range(self.settings.group_count))
        deadline = time.monotonic() + timeout_s
        for attempt in itertools.count():
            time.sleep(0.3)
            is_last_attempt = time.monotonic() > deadline
            for host, process in self.processes.items():
                if process.poll() is not None:
                    last_lines = (self.directory / f"host-{host}.log").read_text().splitlines()[-1:]
                    raise RecoveryError(f"`start` of host={host} exited {process.returncode}: {last_lines}")
            starting_hosts = [host for host in ALL_HOSTS if not self.is_ready(host)]
            if starting_hosts and not is_last_attempt:
                continue
            status = self.get_status(self.correct_hosts[attempt % len(self.correct_hosts)])
            for group in status["groups"]:
                active_slots = {item["slot"] for item in group["replicas"] if (item["state"], item["progress"]) == ("member", "active")}
                if active_slots >= set(self.correct_hosts) and status["health"] != "unavailable":
                    incomplete_groups.discard(group["group"])
            if not starting_hosts and not incomplete_groups:
                return status
            if is_last_attempt:
                raise RecoveryError(f"{starting_hosts=} {incomplete_groups=} after {timeout_s=}: alarms={status['alarms']}")
        raise AssertionError("unreachable")

    def is_ready(self, host: int) -> bool:
        """Returns whether the host's current `start` process has printed "ready"."""
        output = (self.directory / f"host-{host}.log").read_text().rpartition(START_MARKER)[2]
        return re.search(r"\bready\b", output) is not None

    def _list_replica_files(self, shard: int, prefix: str) -> set[tuple[int, str]]:
        files = set()
        for host, name in itertools.product(ALL_HOSTS, (f"shard-{shard}", f"shard-{shard}_1")):
            with contextlib.suppress(OSError):
                files |= {(host, file) for file in os.listdir(self.get_state_directory(host) / "replicas" / name) if file.startswith(prefix)}
        return files

    def wait_for_adoption(self, group: int, shard: int, timeout_s: float) -> bool:
        """Call it at a move's freeze. Returns True when 4 hosts have staged the group, and one begins the checkpoint after ADOPT."""
        deadline = time.monotonic() + timeout_s
        for prefix, host_count, is_complete in ((f"state-{group}-", 4, True), ("state-pack-", 1, False)):
            known_files = self._list_replica_files(shard, prefix)
            while True:
                new_files = self._list_replica_files(shard, prefix) - known_files
                if len({host for host, name in new_files if not (is_complete and "." in name)}) >= host_count:
                    break
                if time.monotonic() > deadline:
                    return False
                time.sleep(0.0005)
        return True

    def wait_for_audit_text(self, host: int, expected_text: str, timeout_s: float) -> bool:
        """Returns whether the host appended a line with expected_text to its audit.log within timeout_s."""
        deadline = time.monotonic() + timeout_s
        with contextlib.suppress(OSError), (self.get_state_directory(host) / "logs/audit.log").open() as audit_file:
            audit_file.seek(0, os.SEEK_END)
            while time.monotonic() < deadline:
                if expected_text in audit_file.read():
                    return True
                time.sleep(0.002)
        return False
