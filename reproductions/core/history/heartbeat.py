"""Appends a heartbeat_gap window to the file sys.argv[1] whenever this process did not run for over 2 s. It exits at EOF of stdin."""

import json
import select
import sys
import time

MIN_GAP_S = 2
previous_s = time.monotonic()
while not select.select([sys.stdin], [], [], 0.05)[0]:
    now_s = time.monotonic()
    if now_s - previous_s > MIN_GAP_S:
        with open(sys.argv[1], "a") as faults_file:
            print(json.dumps({"name": "heartbeat_gap", "parameters": "", "start_s": previous_s, "end_s": now_s}), file=faults_file)
    previous_s = now_s
