"""Needs a cell with two `serve` processes, which FleetIT names in the environment."""

import concurrent.futures
import contextlib
import http.server
import importlib.resources
import os
import threading
import unittest
import urllib.request
from collections.abc import Iterator
from typing import Any, Optional

import gridcast
from gridcast._events import parse_batches
from gridcast._transport import create_error

TOKEN_FILE = os.environ["GRIDCAST_TOKEN_FILE"]
CONSOLE_URL = os.environ["GRIDCAST_CONSOLE_URL"]
CONSOLE = gridcast.Client(TOKEN_FILE, CONSOLE_URL, operator="ana & ben", timeout_s=120)
SUBSTATION = gridcast.Client(TOKEN_FILE, os.environ["GRIDCAST_SUBSTATION_URL"], timeout_s=120)


def publish_messages(messages: list[Any]) -> None:
    results = SUBSTATION.send_request("POST", "/substations/1/publications", messages)
    assert not [result for result in results if "error" in result], results


def report_results(point: int, statuses: list[str]) -> None:
    """Acts as substation 1 for the next commands to `point`."""
    for events, _ in SUBSTATION.follow_events():
        for event in events:
            if event["type"] == "command" and event["point"] == point:
                identity = {"expiry": event["expiry"], "checksum": event["checksum"]}
                result = {"command": event["command"], "status": statuses.pop(0), "detail": "why"}
                publish_messages([{"claim": event["command"], **identity}, {**result, **identity}])
                if not statuses:
                    return


@contextlib.contextmanager
def run_lossy_proxy(later_status: Optional[int]) -> Iterator[gridcast.Client]:
    """Drops the first response. Later requests get `later_status`, or else their response."""
    responses: list[bytes] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            url = CONSOLE_URL.removesuffix("/v1") + self.path
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(urllib.request.Request(url, body, dict(self.headers))) as response:
                responses.append(response.read())
            if len(responses) > 1:
                self.send_response_only(later_status or 200)
                self.end_headers()
                self.wfile.write(b'{"error": "injected"}' if later_status else responses[-1])

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield gridcast.Client(TOKEN_FILE, f"http://127.0.0.1:{server.server_port}")
        finally:
            server.shutdown()


class ClientTest(unittest.TestCase):
    def test_installed_package_is_typed(self) -> None:
        self.assertTrue(importlib.resources.files(gridcast).joinpath("py.typed").is_file())

    def test_reads_points_with_any_name(self) -> None:
        for name in ["bay/2+5% \u00e4?#&", "..", "1-5"]:
            with self.subTest(name):
                publish_messages([{"point": name, "value": 2.5}])
                point = CONSOLE.read_point(1, name)
                self.assertEqual((point["point"], point["value"]), (name, 2.5))
                self.assertEqual(CONSOLE.list_points(points=[name]), [point])
        with self.assertRaisesRegex(gridcast.RefusedError, "never published"):
            CONSOLE.read_point(1, "absent")

    def test_executes_command_only_with_a_reported_success(self) -> None:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            statuses = ["succeeded", "succeeded", "failed", "unknown"]
            substation = executor.submit(report_results, 3001, statuses)
            receipt = CONSOLE.execute_command(
                1, 3001, "on", select_before_operate=True, expiry_s=100
            )
            with self.assertRaisesRegex(gridcast.CommandFailedError, "select.*failed.*why"):
                CONSOLE.execute_command(1, 3001, "on", select_before_operate=True, expiry_s=100)
            with self.assertRaisesRegex(gridcast.OutcomeUnknownError, "why"):
                CONSOLE.execute_command(1, 3001, 1.5, expiry_s=100)
            substation.result()
        command = CONSOLE.read_command(1, receipt["command"])
        self.assertEqual((command["action"], command["status"]), ("operate", "succeeded"))

    def test_lists_command_and_selection_until_the_cancellation(self) -> None:
        def list_states() -> list[object]:
            commands = CONSOLE.list_pending_commands() + CONSOLE.list_selections(1)
            return [(c["command"], c.get("claimed")) for c in commands if c["point"] == 3002]

        number = CONSOLE.send_command(1, 3002, "on", action="select", expiry_s=600)["command"]
        self.assertEqual(list_states(), [(number, False), (number, None)])
        CONSOLE.cancel_command(1, number)
        self.assertEqual(list_states(), [])
        self.assertEqual(CONSOLE.list_history(1)[-1]["operator"], "ana & ben")

    def test_commits_command_once_if_its_response_is_lost(self) -> None:
        with run_lossy_proxy(None) as client:
            self.assertTrue(client.send_command(1, 3003, "on", expiry_s=600)["duplicate"])
        self.assertEqual([c["point"] for c in CONSOLE.list_pending_commands(1)].count(3003), 1)

    def test_outcome_stays_unknown_if_the_repetition_is_refused(self) -> None:
        with run_lossy_proxy(403) as client:
            with self.assertRaisesRegex(gridcast.OutcomeUnknownError, "order-9.*injected"):
                client.send_command(1, 3004, "on", expiry_s=600, idempotency_key="order-9")

    def test_acknowledges_only_the_listed_occurrences(self) -> None:
        alarms = [{"point": f"trip {index}", "value": 1, "alarm": True} for index in range(3)]
        publish_messages(alarms)
        listed = [a for a in CONSOLE.list_alarms() if str(a["point"]).startswith("trip ")]
        publish_messages(alarms[:1])
        listed[1]["occurrence"] += 1
        with self.assertRaises(gridcast.IncompleteError) as raised:
            CONSOLE.acknowledge_alarms(listed)
        error = raised.exception
        self.assertEqual([entry["acknowledged"] for entry in error.entries], [False, True])
        self.assertEqual([(f["point"], f["status"]) for f in error.failures], [("trip 1", 409)])

    def test_resumes_at_the_cursor(self) -> None:
        def read_value(cursor: Optional[str]) -> tuple[object, str]:
            for batch in CONSOLE.follow_events(cursor, snapshot=True, points=["level"]):
                for event in batch.events:
                    if event.get("point") == "level":
                        return event["value"], batch.cursor
            raise AssertionError("the stream has ended")

        publish_messages([{"point": "level", "value": 1}])
        value, cursor = read_value(None)
        publish_messages([{"point": "level", "value": 2}, {"point": "level", "value": 3}])
        self.assertEqual([value, read_value(cursor)[0]], [1, 2])

    def test_truncated_message_does_not_advance_the_cursor(self) -> None:
        lines = [b"id: a\n", b"\n", b":\n", b"\n", b"id: b\n", b"data: [{}]\n"]
        self.assertEqual(list(parse_batches(lines)), [([], "a")])

    def test_error_type_says_whether_the_request_was_applied(self) -> None:
        for status, content, expected_type in [
            (429, b'{"error": ""}', gridcast.UnavailableError),
            (503, b'{"error": ""}', gridcast.UnavailableError),
            (504, b'{"error": ""}', gridcast.OutcomeUnknownError),
            (503, b"<html>", gridcast.OutcomeUnknownError),
            (503, b'{"error": "", "entries": [], "failed_groups": []}', gridcast.IncompleteError),
        ]:
            self.assertIs(type(create_error(status, content)), expected_type)

    def test_refused_stream_does_not_reconnect(self) -> None:
        with self.assertRaises(gridcast.RefusedError):
            next(CONSOLE.follow_events("no cursor"))
