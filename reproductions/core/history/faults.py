"""The faults. Each public method injects one, undoes it, and returns its parameters as text."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cell import ALL_HOSTS, CLIENT_NODE, HOST_COUNT, Cell, RecoveryError
from cell import capture_command, list_process_trees, pause_processes, read_arguments, run_command, send_signal

# Up to 3 of these run at once. None loses a disk.
TRANSIENT_FAULTS = (
    "kill_replicas",
    "pause_replicas",
    "kill_wormholes",
    "pause_wormholes",
    "pause_launchers",
    "fence_hosts",
    "pause_hosts",
    "cut_control_links",
    "cut_control_links",
    "cut_ordinary_links",
    "cut_ordinary_links",
    "cut_client_links",
    "cut_client_links",
    "partition_hosts",
    "drop_packets",
    "pause_recorder",
    "step_clocks",
    "revoke_client",
    "order_rebuild",
)
# One of these runs at a time, from full membership. Each empties or rolls back at most 2 disks.
HOST_FAULTS = (
    "kill_hosts",
    "lose_disks",
    "kill_cell",
    "power_off_cell",
    "power_off_cell_and_lose_disks",
    "partition_and_lose_disks",
    "power_off_cell_during_recovery",
    "fill_disks",
    "freeze_disks",
    "slow_down_disks",
    "fail_disks",
    "delete_files",
    "delete_all_files_and_power_off",
    "slow_down_three_disks",
    "corrupt_files",
    "kill_hosts_between_key_copies",
    "kill_cell_during_move",
    "power_off_cell_during_move",
    "power_off_cell_at_adoption",
    "power_off_cell_and_lose_disks_during_move",
)
# One of these runs at a time, beside all other faults.
OPERATOR_ACTIONS = (
    "move_group",
    "move_group",
    "move_group",
    "interrupt_move",
    "back_up_groups",
    "back_up_groups",
    "rotate_client_key",
    "rotate_wormhole_key",
    "rotate_control_key",
    "add_group",
    "add_authority_key",
)
# These lose acknowledged messages, as documented, so the checker must fail. They run only if --faults names them.
DATA_LOSS_FAULTS = ("restore_all_hosts", "force_cold_start")
BACKGROUND_FAULTS = ("roll_out_image",)
# Must equal GroupWorkload.REVOCABLE_INDEX.
REVOCABLE_INDEX = 5
# Must equal GroupWorkload.ROTATED_INDEX.
ROTATED_INDEX = 6
REPLICA_CLASS = ("ReplicaMain", "ScheduledAttackMain")
WORMHOLE_CLASS = ("WormholeMain",)
# `group move` prints these in this order.
MOVE_STEP_TEXTS = ("staging:", "freezing group=", "freezing group=", "freezing group=", "serves it after", "serves it after")
# `--moves` runs these in a random order.
MOVE_KILLS = ("kill_move_command", "kill_move_source", "kill_move_target", "kill_move_hosts")
# An undisturbed move of the workload's groups takes about this long, with the start of its 2 JVMs.
MOVE_DURATION_S = 5
MAX_ADDED_GROUP_COUNT = 2
MAX_REPETITION_S = 180


class FaultInjector:
    def __init__(self, cell: Cell, seed: int, faults_path: Path, recorder_pid: int) -> None:
        self._cell = cell
        self._random = random.Random(seed)
        self._faults_path = faults_path
        self._recorder_pid = recorder_pid
        self._revocation_lock = threading.Lock()
        self._rollout_count = 0
        self._added_group_count = 0
        self._move_lock = threading.RLock()
        self._move_shards: dict[str, int] = {}
        self._shards = {group["group"]: group["shard"] for group in cell.wait_for_members()["groups"]}
        self.backup_directory = cell.directory / "backup"

    def inject_fault(self, name: str) -> None:
        """Runs the method of that name, and appends its window to the faults file."""
        start_s = time.monotonic()
        parameters = getattr(self, name)()
        self.record_window(name, parameters, start_s)

    def record_window(self, name: str, parameters: str, start_s: float) -> None:
        window = {"name": name, "parameters": parameters, "start_s": start_s, "end_s": time.monotonic()}
        with self._faults_path.open("a") as faults_file:
            faults_file.write(json.dumps(window) + "\n")
        print(f"monotonic_s={start_s:.1f} duration_s={time.monotonic() - start_s:.1f} {name} {parameters}", flush=True)

    def wait_for_swap(self) -> None:
        """Returns at a random step of a planned rebuild, or at once."""
        expected_text = self._random.choice(["", "", "SWAPPED", "SWAPPED", "event=SUCCESSOR"])
        if expected_text and self._cell.settings.rebuild_interval_s:
            self._cell.wait_for_audit_text(self._random.choice(ALL_HOSTS), expected_text, 3)
            self._sleep_between(0, 0.02 if expected_text == "SWAPPED" else 1.5)

    def _choose_hosts(self, minimum_count: int, maximum_count: int) -> list[int]:
        return self._random.sample(ALL_HOSTS, self._random.randint(minimum_count, maximum_count))

    def _sleep_between(self, minimum_s: float, maximum_s: float) -> None:
        time.sleep(self._random.uniform(minimum_s, maximum_s))

    def _hold_fault(self) -> None:
        """The durations straddle the election timeout, the host timeout and the lease."""
        self._sleep_between(*self._random.choice([(0.05, 0.5), (0.5, 3), (3, 6), (3, 6), (9, 13)]))

    def _choose_links(self) -> list[tuple[int, int]]:
        hosts = self._choose_hosts(1, 3)
        outgoing = [(host, other) for host in hosts for other in ALL_HOSTS if other not in hosts]
        incoming = [(other, host) for host, other in outgoing]
        scattered = [link for link in itertools.permutations(ALL_HOSTS, 2) if self._random.random() < 0.3]
        return self._random.choice([outgoing, incoming, outgoing + incoming, scattered])

    def kill_replicas(self) -> str:
        hosts = self._choose_hosts(1, self._random.choice([3, 7]))
        send_signal(self._cell.list_jvm_pids(hosts, REPLICA_CLASS), signal.SIGKILL)
        return f"{hosts=}"

    def pause_replicas(self) -> str:
        hosts = self._choose_hosts(1, 4)
        with pause_processes(self._cell.list_jvm_pids(hosts, REPLICA_CLASS)):
            self._hold_fault()
        return f"{hosts=}"

    def kill_wormholes(self) -> str:
        hosts = self._choose_hosts(1, 4)
        send_signal(self._cell.list_jvm_pids(hosts, WORMHOLE_CLASS), signal.SIGKILL)
        return f"{hosts=}"

    def pause_wormholes(self) -> str:
        hosts = self._choose_hosts(1, 4)
        with pause_processes(self._cell.list_jvm_pids(hosts, WORMHOLE_CLASS)):
            self._hold_fault()
        return f"{hosts=}"

    def pause_launchers(self) -> str:
        """The agents stop reporting, starting and killing, while their replicas and wormholes run."""
        hosts = self._choose_hosts(1, 7)
        with pause_processes([self._cell.processes[host].pid for host in hosts if self._cell.processes.get(host)]):
            self._hold_fault()
        return f"{hosts=}"

    def fence_hosts(self) -> str:
        """Ends the host links. Another fault can stop a wormhole meanwhile, so `unfence` is repeated."""
        hosts = self._choose_hosts(1, self._random.choice([2, 7]))
        self.wait_for_swap()
        for host in hosts:
            self._cell.run_host_command(host, "host", "fence")
        self._hold_fault()
        deadline = time.monotonic() + 120
        for host in hosts:
            while self._cell.run_host_command(host, "host", "unfence").returncode != 0 and time.monotonic() < deadline:
                time.sleep(0.5)
        return f"{hosts=}"

    def pause_hosts(self) -> str:
        hosts = self._choose_hosts(1, self._random.choice([3, 7]))
        with pause_processes(self._cell.list_host_pids(hosts)):
            self._hold_fault()
        return f"{hosts=}"

    def pause_recorder(self) -> str:
        with pause_processes([self._recorder_pid]):
            self._hold_fault()
        return ""

    def cut_control_links(self) -> str:
        links = self._choose_links()
        with self._cell.filter_packets(links, is_control=True):
            self._hold_fault()
        return "links=" + ",".join(f"{source}>{destination}" for source, destination in links)

    def cut_ordinary_links(self) -> str:
        links = self._choose_links()
        with self._cell.filter_packets(links, is_control=False):
            self._hold_fault()
        return "links=" + ",".join(f"{source}>{destination}" for source, destination in links)

    def cut_client_links(self) -> str:
        hosts = self._choose_hosts(1, HOST_COUNT)
        is_upstream = self._random.random() < 0.5
        links = [(CLIENT_NODE, host) if is_upstream else (host, CLIENT_NODE) for host in hosts]
        with self._cell.filter_packets(links, is_control=False):
            self._hold_fault()
        return f"{hosts=} {is_upstream=}"

    @contextlib.contextmanager
    def _isolate_hosts(self, hosts: list[int]):
        links = [link for link in itertools.permutations(ALL_HOSTS, 2) if (link[0] in hosts) != (link[1] in hosts)]
        with self._cell.filter_packets(links, is_control=True), self._cell.filter_packets(links, is_control=False):
            yield

    def partition_hosts(self) -> str:
        """Cuts up to 3 hosts off both networks. In half of the cases the clients reach only those hosts."""
        hosts = self._choose_hosts(2, 3)
        is_client_isolated = self._random.random() < 0.5
        client_links = [(host, CLIENT_NODE) for host in ALL_HOSTS if is_client_isolated and host not in hosts]
        with self._isolate_hosts(hosts), self._cell.filter_packets(client_links, is_control=False):
            self._hold_fault()
        return f"{hosts=} {is_client_isolated=}"

    def drop_packets(self) -> str:
        is_control, percent = self._random.random() < 0.6, self._random.choice([2, 10, 30, 50])
        links = itertools.permutations(ALL_HOSTS if is_control else [*ALL_HOSTS, CLIENT_NODE], 2)
        with self._cell.filter_packets(links, is_control, f"numgen random mod 100 < {percent} drop"):
            self._hold_fault()
        return f"{is_control=} {percent=}"

    def step_clocks(self) -> str:
        """The offset stays until the next step. An offset of 0 is the correction."""
        nodes = self._random.choice([self._choose_hosts(1, 4), ALL_HOSTS, [CLIENT_NODE], [*ALL_HOSTS, CLIENT_NODE]])
        offset_s = self._random.choice([0, 0, 2, -2, 30, -30, 3600, -3600])
        for node in nodes:
            self._cell.set_clock_offset(node, offset_s)
        return f"{nodes=} {offset_s=}"

    def order_rebuild(self) -> str:
        slot, group = self._random.choice(ALL_HOSTS), self._random.randrange(self._cell.settings.group_count)
        result = self._cell.run_host_command(slot, "rebuild", "--group", group, "--slot", slot, "--wait", "--timeout", 5)
        return f"{group=} {slot=} exit_code={result.returncode}"

    def revoke_client(self) -> str:
        """Revokes a substation with `client revoke` or `client add`. Each run of a command gets its own window."""
        group_count = self._cell.settings.group_count
        number = REVOCABLE_INDEX * group_count + self._random.randrange(group_count)
        with self._revocation_lock:
            for action in self._random.choice([["add"], ["revoke", "add"]]):
                start_s = time.monotonic()
                result = self._cell.run_administrator_command("client", action, "--substation", number)
                self.record_window("client_command", f"substation-{number} {action} {result.returncode}", start_s)
                self._sleep_between(0.5, 2)
        return f"substation={number}"

    def _repeat_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs a repeatable administrator's command until it succeeds. Each failure gets a window."""
        deadline = time.monotonic() + MAX_REPETITION_S
        while time.monotonic() < deadline:
            start_s = time.monotonic()
            result = self._cell.run_administrator_command(*arguments)
            if result.returncode == 0:
                return result
            self.record_window("command_failure", f"{arguments} {result.stderr.strip()[-400:]!r}", start_s)
            time.sleep(5)
        raise RecoveryError(f"command={arguments} failed for {MAX_REPETITION_S} s: {result.stderr.strip()[-400:]}")

    def _move_group(self, interruption: Callable[[subprocess.Popen[str]], str] | None, is_at_adoption: bool = False, is_timed: bool = False) -> str:
        """Runs `group move`, calls interruption at the adoption, a random time or a random step, and repeats the command unless it succeeds."""
        with self._move_lock:
            group = self._random.choice(list(self._shards))
            shard = self._random.choice([item for item in range(self._cell.settings.shard_count) if item != self._shards[group]] or [0])
            self._move_shards = {"source": self._shards[group], "target": shard}
            arguments = ("group", "move", "--group", group, "--shard", shard)
            command, start_s, parameters = self._cell.get_administrator_command(*arguments), time.monotonic(), ""
            wormhole_pids = self._cell.list_jvm_pids(ALL_HOSTS, WORMHOLE_CLASS)
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True) as process:
                try:
                    lines, step_text = [], "freezing group=" if is_at_adoption else self._random.choice(MOVE_STEP_TEXTS)
                    if interruption and is_timed:
                        self._sleep_between(0.5, MOVE_DURATION_S)
                        parameters = f"after_s={time.monotonic() - start_s:.2f} is_running={process.poll() is None} {interruption(process)}"
                    elif interruption:
                        while not lines or (lines[-1] and step_text not in lines[-1] and MOVE_STEP_TEXTS[-1] not in lines[-1]):
                            lines.append(process.stdout.readline())
                        if is_at_adoption:
                            self._cell.wait_for_adoption(group, shard, timeout_s=10)
                            send_signal(wormhole_pids, signal.SIGSTOP)
                        else:
                            self._sleep_between(0, self._random.choice([0, 0.1, 0.5, 1]))
                        parameters = f"after={lines[-1].strip()[-60:]!r} is_running={process.poll() is None} {interruption(process)}"
                    lines += process.stdout.readlines()
                    process.wait()
                finally:
                    if process.poll() is None:
                        send_signal(list_process_trees([process.pid]), signal.SIGKILL)
            first_attempt_us = int((time.monotonic() - start_s) * 1e6)
            with (self._cell.directory / "moves.log").open("a") as log:
                log.write(f"--- monotonic_s={start_s:.1f} {group=} {shard=} exit_code={process.returncode}\n{''.join(lines)}")
            try:
                if process.returncode != 0:
                    parameters += f" error={lines[-1].strip()[-200:] if lines else ''!r}"
                    self._repeat_command(*arguments)
            finally:
                source_shard, is_signalled = self._shards[group], parameters.partition(" error=")[0].endswith(("SIGINT", "SIGKILL"))
                outcome = f"exit_code={process.returncode} {is_signalled=} {first_attempt_us=}"
                self.record_window("move_command", f"{group=} {source_shard=} {shard=} {outcome}", start_s)
            self._shards[group] = shard
            return f"{group=} {shard=} {parameters}"

    def move_group(self) -> str:
        return self._move_group(None)

    def interrupt_move(self) -> str:
        """Sends SIGINT or SIGKILL to both processes of `group move`."""

        def signal_command(process: subprocess.Popen[str]) -> str:
            signal_number = self._random.choice([signal.SIGINT, signal.SIGKILL])
            send_signal(list_process_trees([process.pid]), signal_number)
            return signal_number.name

        return self._move_group(signal_command)

    def _inject_during_move(self, name: str) -> str:
        return self._move_group(lambda _process: self.inject_fault(name) or "")

    def _kill_in_move(self, kill: Callable[[subprocess.Popen[str]], str]) -> str:
        """A third of the kills are at a uniform time. The others follow a step, since the pause is a small part of a move."""
        return self._move_group(kill, is_timed=self._random.random() < 1 / 3)

    def _kill_shard(self, role: str) -> str:
        start_s, shard = time.monotonic(), self._move_shards[role]
        replicas = {pid: read_arguments(pid) for pid in self._cell.list_jvm_pids(ALL_HOSTS, REPLICA_CLASS)}
        pids = [pid for pid, arguments in replicas.items() if ("--shard", str(shard)) in itertools.pairwise(arguments)]
        send_signal(pids, signal.SIGKILL)
        self.record_window("kill_replicas", f"{shard=} process_count={len(pids)}", start_s)
        return role

    def kill_move_command(self) -> str:
        return self._kill_in_move(lambda process: send_signal(list_process_trees([process.pid]), signal.SIGKILL) or "SIGKILL")

    def kill_move_source(self) -> str:
        return self._kill_in_move(lambda _process: self._kill_shard("source"))

    def kill_move_target(self) -> str:
        return self._kill_in_move(lambda _process: self._kill_shard("target"))

    def kill_move_hosts(self) -> str:
        name = self._random.choice(["kill_cell", "power_off_cell"])
        return self._kill_in_move(lambda _process: self.inject_fault(name) or name)

    def kill_cell_during_move(self) -> str:
        return self._inject_during_move("kill_cell")

    def power_off_cell_during_move(self) -> str:
        return self._inject_during_move("power_off_cell")

    def power_off_cell_at_adoption(self) -> str:
        return self._move_group(lambda _process: self.inject_fault("power_off_cell") or "", is_at_adoption=True)

    def power_off_cell_and_lose_disks_during_move(self) -> str:
        return self._inject_during_move("power_off_cell_and_lose_disks")

    def back_up_groups(self) -> str:
        start_s = time.monotonic()
        result = self._cell.run_administrator_command("backup", "--out", self.backup_directory)
        self.record_window("backup_command", f"exit_code={result.returncode}", start_s)
        return f"exit_code={result.returncode} {result.stderr.strip()[-300:] if result.returncode else ''}"

    def restore_backup(self) -> str:
        """Formats all hosts, restores the last backup, and cuts the power of all hosts once that has succeeded."""
        self._cell.kill_hosts(ALL_HOSTS)
        for host in ALL_HOSTS:
            self._cell.erase_disk(host)
        self._cell.format_hosts()
        self._cell.start_hosts(ALL_HOSTS)
        self._cell.wait_for_members()
        self._repeat_command("restore", "--from", self.backup_directory)
        self.power_off_cell()
        self._cell.wait_for_members()
        return ""

    def add_group(self) -> str:
        """The added group gets no calls, but is part of later checkpoints, moves and backups."""
        if self._added_group_count == MAX_ADDED_GROUP_COUNT:
            return "skipped"
        self._added_group_count += 1
        result = self._cell.run_administrator_command("group", "add")
        return f"exit_code={result.returncode} {result.stdout.strip()} {result.stderr.strip()[-300:]}"

    def rotate_client_key(self) -> str:
        group_count = self._cell.settings.group_count
        number = ROTATED_INDEX * group_count + self._random.randrange(group_count)
        start_s = time.monotonic()
        result = self._cell.run_administrator_command("client", "rotate", "--substation", number)
        self.record_window("rotation_command", f"substation-{number} rotate {result.returncode}", start_s)
        return f"substation={number} exit_code={result.returncode} {result.stderr.strip()[-300:]}"

    def rotate_wormhole_key(self) -> str:
        host = self._random.choice(ALL_HOSTS)
        self._cell.wait_for_members()
        with self._cell.issued_bundle_lock:
            self._repeat_command("key", "rotate", "--host", f"host-{host}")
        self._cell.copy_to_host(host, "wormhole.key", "placement")
        self._sleep_between(2, 4)
        return f"{host=}"

    def kill_hosts_between_key_copies(self) -> str:
        """Restarts one host between the two copies that follow `key rotate --host`."""
        host = self._random.choice(self._cell.correct_hosts)
        with self._cell.issued_bundle_lock:
            self._repeat_command("key", "rotate", "--host", f"host-{host}")
        self._cell.copy_to_host(host, "wormhole.key")
        self._cell.kill_hosts([host], is_power_failure=True)
        self._cell.start_hosts([host])
        time.sleep(5)
        self._cell.copy_to_host(host, "placement")
        return f"{host=}"

    def add_authority_key(self) -> str:
        """Takes the first step of the authority's rotation. Later bundles have the new key, and the earlier ones stay valid."""
        self._repeat_command("key", "rotate", "--authority")
        return ""

    def rotate_control_key(self) -> str:
        self._repeat_command("key", "rotate", "--cell", 0)
        for host in self._choose_hosts(HOST_COUNT, HOST_COUNT):
            self._cell.copy_to_host(host, "wormhole.key")
            self._sleep_between(0, 1)
        return ""

    def roll_out_image(self) -> str:
        """Builds, prepares and pins an image whose application is the grid application with one more resource."""
        self._rollout_count += 1
        release_directory = self._cell.directory / f"release-{self._rollout_count}"
        shutil.copytree(self._cell.directory / "product", release_directory)
        with zipfile.ZipFile(release_directory / "lib/gridcast-grid.jar", "a") as jar:
            jar.writestr("io/gridcast/grid/application/rollout.txt", str(self._rollout_count))
        result = capture_command(release_directory / "gridcast", "image", "build", "--dir", self._cell.fleet_directory)
        shutil.rmtree(release_directory)
        if result.returncode != 0:
            return f"build failed: {result.stderr.strip()}"
        digest = result.stdout.split()[-1]
        for host in ALL_HOSTS:
            self._cell.copy_to_host(host, f"images/{digest}")
        with ThreadPoolExecutor(2) as executor:
            results = list(executor.map(lambda host: self._cell.run_host_command(host, "image", "prepare", digest), ALL_HOSTS))
        if failures := [result.stderr.strip() for result in results if result.returncode != 0]:
            return f"prepare failed: {failures[0]}"
        for _ in range(5):
            result = self._cell.run_host_command(self._random.choice(ALL_HOSTS), "image", "pin", digest)
            if result.returncode == 0:
                break
            time.sleep(3)
        return f"digest={digest[:12]} exit_code={result.returncode} {result.stderr.strip()}"

    def kill_hosts(self) -> str:
        hosts, is_power_failure = self._choose_hosts(1, 4), self._random.random() < 0.5
        self._cell.kill_hosts(hosts, is_power_failure)
        self._sleep_between(0, 6)
        self._cell.start_hosts(hosts)
        return f"{hosts=} {is_power_failure=}"

    def _limit_to_fault_bound(self, hosts: list[int]) -> list[int]:
        """Returns a subset of hosts such that hostile hosts and lost disks number at most 3."""
        hostile_hosts = self._cell.settings.hostile_hosts
        correct_hosts = [host for host in hosts if host not in hostile_hosts][: 3 - len(hostile_hosts)]
        return [host for host in hosts if host in hostile_hosts or host in correct_hosts]

    def _replace_disks(self, hosts: list[int]) -> str:
        """Restores the snapshot of each stopped host that has one. The others lose `state`, or their whole disk."""
        hosts = hosts if len(hosts) == HOST_COUNT else self._limit_to_fault_bound(hosts)
        rolled_back = [host for host in hosts if self._cell.has_snapshot(host)]
        replaced = [host for host in hosts if host not in rolled_back and self._random.random() < 0.3]
        emptied = [host for host in hosts if host not in rolled_back + replaced]
        for selected_hosts, action in ((rolled_back, Cell.restore_snapshot), (replaced, Cell.replace_host), (emptied, Cell.erase_disk)):
            for host in selected_hosts:
                action(self._cell, host)
        return f"{rolled_back=} {replaced=} {emptied=}"

    def save_snapshots(self) -> str:
        """Takes the snapshots that later faults restore, so their ages vary from seconds to minutes."""
        hosts = self._choose_hosts(2, 2)
        self._cell.save_snapshots(hosts)
        return f"{hosts=}"

    def lose_disks(self) -> str:
        hosts = self._choose_hosts(2, 3)
        self._cell.kill_hosts(hosts)
        parameters = self._replace_disks(hosts[:2])
        self._cell.start_hosts(hosts)
        return f"{hosts=} {parameters}"

    def kill_cell(self) -> str:
        self._cell.kill_hosts(ALL_HOSTS)
        self._cell.start_hosts(self._choose_hosts(HOST_COUNT, HOST_COUNT))
        return ""

    def power_off_cell(self) -> str:
        self._cell.kill_hosts(ALL_HOSTS, is_power_failure=True)
        self._cell.start_hosts(self._choose_hosts(HOST_COUNT, HOST_COUNT))
        return ""

    def power_off_cell_and_lose_disks(self) -> str:
        """Leaves the last commits on only 4 disks, cuts the power of every host, and loses 2 of those 4 disks."""
        hosts = self._choose_hosts(HOST_COUNT, HOST_COUNT)
        lagging, current = hosts[:3], hosts[3:]
        self._cell.kill_hosts(lagging, is_power_failure=True)
        self._sleep_between(1, 8)
        self.wait_for_swap()
        self._cell.kill_hosts(current, is_power_failure=True)
        parameters = self._replace_disks(current[:2])
        self._cell.start_hosts(hosts)
        return f"{lagging=} {parameters}"

    def partition_and_lose_disks(self) -> str:
        """Isolates 3 hosts, replaces the disks of 2 of the other 4, and then isolates the last 2 instead."""
        hosts = self._choose_hosts(HOST_COUNT, HOST_COUNT)
        lagging, lost, current = hosts[:3], hosts[3:5], hosts[5:]
        with self._isolate_hosts(lagging):
            self._sleep_between(1, 8)
            self._cell.kill_hosts(lost)
            parameters = self._replace_disks(lost)
        with self._isolate_hosts(current):
            self._cell.start_hosts(lost)
            self._sleep_between(6, 12)
        return f"{lagging=} {parameters}"

    def power_off_cell_during_recovery(self) -> str:
        """Cuts the power twice more, at a random time after the first replica has started."""
        parameters = self.power_off_cell_and_lose_disks()
        for _ in range(2):
            deadline = time.monotonic() + 20
            while time.monotonic() < deadline and not self._cell.list_jvm_pids(ALL_HOSTS, REPLICA_CLASS):
                time.sleep(0.1)
            self._sleep_between(0, 4)
            self.power_off_cell()
        return parameters

    def fill_disks(self) -> str:
        """Allocates all free blocks without writing them, and again whenever a process frees some."""
        hosts = self._choose_hosts(2, HOST_COUNT)
        deadline = time.monotonic() + self._random.uniform(5, 15)
        with contextlib.ExitStack() as cleanup:
            files = [cleanup.enter_context((self._cell.get_mount_point(host) / "filler").open("wb")) for host in hosts]
            for filler in files:
                cleanup.callback(os.unlink, filler.name)
            while time.monotonic() < deadline:
                for filler, byte_count in itertools.product(files, (1 << 30, 1 << 24, 1 << 18, 1 << 12)):
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, byte_count)
                time.sleep(0.2)
        return f"{hosts=}"

    @contextlib.contextmanager
    def _freeze_file_systems(self, hosts: list[int]):
        with contextlib.ExitStack() as cleanup:
            for host in hosts:
                run_command("fsfreeze", "--freeze", self._cell.get_mount_point(host))
                cleanup.callback(run_command, "fsfreeze", "--unfreeze", self._cell.get_host_directory(host))
            yield

    def freeze_disks(self) -> str:
        hosts = self._choose_hosts(1, HOST_COUNT)
        with self._freeze_file_systems(hosts):
            self._sleep_between(1, 12)
        return f"{hosts=}"

    def slow_down_disks(self) -> str:
        """Makes the syncs of up to 2 hosts take 0.25 to 1 s, for up to 25 s."""
        hosts, deadline = self._choose_hosts(1, 2), time.monotonic() + self._random.uniform(10, 25)
        while time.monotonic() < deadline:
            with self._freeze_file_systems(hosts):
                self._sleep_between(0.25, 1)
        return f"{hosts=}"

    def fail_disks(self) -> str:
        """Makes all I/O of running hosts fail, and cuts their power a few seconds later."""
        hosts = self._choose_hosts(2, HOST_COUNT)
        for host in hosts:
            self._cell.shut_down_disk(host)
        self._sleep_between(1, 4)
        self._cell.kill_hosts(hosts, is_power_failure=True)
        self._cell.start_hosts(hosts)
        return f"{hosts=}"

    def _list_data_files(self, hosts: list[int]) -> list[Path]:
        directories = [self._cell.get_state_directory(host) / "replicas" for host in hosts]
        return [path for directory in directories for path in directory.glob("shard-*/**/*") if path.is_file()]

    def delete_files(self) -> str:
        """Deletes the data files of 2 hosts' running replicas."""
        hosts = self._limit_to_fault_bound(self._choose_hosts(2, 2))
        for path in self._list_data_files(hosts):
            path.unlink(missing_ok=True)
        self._sleep_between(3, 6)
        return f"{hosts=}"

    def delete_all_files_and_power_off(self) -> str:
        """Deletes files or directories under all running hosts. The power fails once D8's limit, plus a margin, has passed."""
        patterns = {"replicas/shard-*/*": 6, "wormhole/*": 6, "replicas/shard-*": 30, "replicas": 30, "wormhole": 6, "": 30}
        pattern = self._random.choice(list(patterns))
        for host in ALL_HOSTS:
            self._cell.save_logs(host)
        for host in ALL_HOSTS:
            state_directory = self._cell.get_mount_point(host) / "state"
            capture_command("rm", "-rf", "--one-file-system", *(state_directory.glob(pattern) if pattern else [state_directory]))
        time.sleep(patterns[pattern])
        self.inject_fault("power_off_cell")
        return f"{pattern=}"

    def slow_down_three_disks(self) -> str:
        """Makes the syncs of 3 correct hosts take up to 3 s, for 30 s."""
        hosts, deadline = self._random.sample(self._cell.correct_hosts, 3), time.monotonic() + 30
        maximum_s = self._random.choice([0.5, 1, 3])
        while time.monotonic() < deadline:
            with self._freeze_file_systems(hosts):
                self._sleep_between(0.25, maximum_s)
        return f"{hosts=} {maximum_s=}"

    def corrupt_files(self) -> str:
        """Overwrites random blocks of 2 hosts' running replicas, and then kills every replica."""
        hosts = self._limit_to_fault_bound(self._choose_hosts(2, 2))
        for path in self._list_data_files(hosts):
            with contextlib.suppress(OSError), path.open("r+b") as data_file:
                for _ in range(20):
                    data_file.seek(self._random.randrange(1 + path.stat().st_size))
                    data_file.write(self._random.randbytes(self._random.choice([1, 512, 4096])))
        self._sleep_between(0, 5)
        send_signal(self._cell.list_jvm_pids(ALL_HOSTS, REPLICA_CLASS), signal.SIGKILL)
        return f"{hosts=}"

    def restore_all_hosts(self) -> str:
        self._cell.save_snapshots(ALL_HOSTS)
        self._sleep_between(8, 12)
        self._cell.kill_hosts(ALL_HOSTS)
        parameters = self._replace_disks(ALL_HOSTS)
        self._cell.start_hosts(ALL_HOSTS)
        return parameters

    def force_cold_start(self) -> str:
        """Erases the only 4 disks that have the last commits, and forces a cold start from the other 3."""
        hosts = self._choose_hosts(HOST_COUNT, HOST_COUNT)
        self._cell.kill_hosts(hosts[:3])
        self._sleep_between(4, 6)
        self._cell.kill_hosts(hosts[3:])
        for host in hosts[3:]:
            self._cell.erase_disk(host)
        self._cell.start_hosts(hosts)
        for _ in range(20):
            time.sleep(3)
            if self._cell.run_host_command(hosts[0], "cold-start", "--accept-data-loss").returncode == 0:
                break
        return f"lagging={hosts[:3]}"
