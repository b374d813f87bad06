#!/usr/bin/env python3
"""Stores every point and every later event of `gridcast serve` in SQLite.

Usage: historian.py http://127.0.0.1:7390/v1 TOKEN_FILE DATABASE
It needs the Python client: pip install ./python
"""
import json
import sqlite3
import sys

import gridcast


def run_historian(url: str, token_file: str, database_file: str) -> None:
    database = sqlite3.connect(database_file)
    database.execute("PRAGMA journal_mode = WAL")
    database.execute("CREATE TABLE IF NOT EXISTS events (event TEXT)")
    database.execute("CREATE TABLE IF NOT EXISTS cursor (id TEXT)")
    (saved_cursor,) = database.execute("SELECT id FROM cursor").fetchone() or (None,)
    client = gridcast.Client(token_file, url)
    for events, cursor in client.follow_events(saved_cursor, snapshot=True):
        for failure in (event for event in events if event["type"] == "failure"):
            notice = f"group {failure['group']} is no longer recorded: {failure['reason']}"
            print(notice, file=sys.stderr)
        with database:  # One transaction, so a restart neither misses nor repeats an event.
            rows = [(json.dumps(event),) for event in events]
            database.executemany("INSERT INTO events VALUES (?)", rows)
            database.execute("REPLACE INTO cursor (rowid, id) VALUES (1, ?)", (cursor,))


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    try:
        run_historian(*sys.argv[1:])
    except gridcast.RefusedError as error:
        sys.exit(str(error))
