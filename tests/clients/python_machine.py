"""Lets machine.test.ts drive the Python state machine. It reads a JSON list of runs, each a start
and its events, and prints the states that follow."""

import json
import sys
from itertools import accumulate

from kestrel_client.machine import Event, State, paying, settling, step


def first(start: str) -> State:
    attempt = {"signed": "0xa1", "hash": "0xa"}
    return settling(attempt) if start == "settle" else paying(start == "renew")


runs = [
    [vars(it) for it in accumulate((Event(**it) for it in events), step, initial=first(start))][1:]
    for start, events in json.load(sys.stdin)
]
print(json.dumps(runs))
