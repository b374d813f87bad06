"""Extensions, restarts and activations on a cell.Cell."""

from cell import *

LIBRARY_DIRECTORY = Path(__file__).resolve().parent


def build_extension(cell, class_name, watch, validate):
    classes = cell.directory / f"{class_name}-classes"
    (classes / "META-INF/gridcast").mkdir(parents=True)
    (classes / "META-INF/gridcast/extension.conf").write_text(
        f"name = example\nclass = {class_name}\nsubstations = *\nwatch = {watch}\nvalidate = {validate}\n")
    run_command("javac", "--release", "17", "-proc:none", "-cp", f"{cell.launcher.parent}/target/launcher/current/lib/*",
                "-d", classes, LIBRARY_DIRECTORY / f"{class_name}.java")
    run_command("jar", "cf", cell.directory / f"{class_name}.jar", "-C", classes, ".")
    return cell.directory / f"{class_name}.jar"


def restart_cell(cell):
    cell.stop_hosts(ALL_HOSTS)
    cell.start_hosts(ALL_HOSTS)
    cell.require_ready(ALL_HOSTS)


def wait_for_activation(cell, group_count):
    if not wait_until(lambda: f"active in {group_count} of {group_count} groups" in (
            output := cell.capture("status", "--dir", cell.get_host(0)).stdout) or (
            "active in" not in output and "healthy" in output), 90):
        raise HarnessError(f"the pinned version is not active: {cell.capture('status', '--dir', cell.get_host(0)).stdout}")


def read_json_lines(output):
    return [json.loads(line) for line in output.splitlines() if line.startswith("{")]
