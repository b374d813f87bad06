#!/usr/bin/env python3
"""Stores every point and every later event of `gridcast serve` in SQLite.

Usage: historian.py http://127.0.0.1:7390/v1 TOKEN_FILE DATABASE
"""
import http.client
import json
import pathlib
import sqlite3
import sys
import time
import urllib.error
import urllib.request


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


def store_events(url, token, database):
    (last_id,) = database.execute("SELECT id FROM cursor").fetchone() or ("",)
    headers = {"Authorization": f"Bearer {token}", "Last-Event-ID": last_id}
    request = urllib.request.Request(f"{url}/events?snapshot=true", headers=headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # No proxy gets the token.
    with opener.open(request, timeout=30) as response:
        for message_id, events in read_messages(response):
            for failure in (event for event in events if event["type"] == "failure"):
                print(f"group {failure['group']} is no longer recorded: {failure['reason']}", file=sys.stderr)
            with database:  # One transaction, so a restart neither misses nor repeats an event.
                rows = [(json.dumps(event),) for event in events]
                database.executemany("INSERT INTO events VALUES (?)", rows)
                database.execute("REPLACE INTO cursor (rowid, id) VALUES (1, ?)", (message_id,))


def run_historian(url, token_file, database_file):
    database = sqlite3.connect(database_file)
    database.execute("PRAGMA journal_mode = WAL")
    database.execute("CREATE TABLE IF NOT EXISTS events (event TEXT)")
    database.execute("CREATE TABLE IF NOT EXISTS cursor (id TEXT)")
    while True:
        try:
            store_events(url, pathlib.Path(token_file).read_text("utf-8-sig").strip(), database)
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 429:
                sys.exit(error.read().decode())
            print(f"reconnecting: {error}", file=sys.stderr)
        time.sleep(1)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    run_historian(*sys.argv[1:])
