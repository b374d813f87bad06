"""Shared by the scripts on images and ports."""
import os
os.environ.setdefault("GRIDCAST_JAVA_OPTIONS", "-Xmx512m")
from operator_cell import *

NEW_HOSTS = list(range(7, 14))


def is_interlocked_command_accepted(cell, substation):
    cell.require_command("publish", "--dir", cell.fleet, "--substation", substation, 9000, 1)
    command = cell.send_command(cell.get_bundle("console-0"), 0, substation)
    if command.returncode != 0 and "interlocks" not in command.stderr:
        raise HarnessError("the command failed for another reason than the interlock")
    return command.returncode == 0


def build_interlock(cell):
    return build_extension(cell, "InterlockExtension", "", '"breaker"')


def log_status(cell, host=0):
    result = cell.capture("status", "--dir", cell.get_host(host))
    log(f"status host={host} exit_code={result.returncode}\n{(result.stdout + result.stderr)[-1500:]}")
