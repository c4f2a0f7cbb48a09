"""A round-robin balancer on loopback. It skips a node that is down, but not one that is slow."""

import itertools
import json
import random
import threading
import time
from collections import Counter
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import requests


class Balancer(ThreadingHTTPServer):
    """While `faulty`, it also delivers sends late, loses replies, and repeats old ones."""

    request_queue_size = 128

    def __init__(self, urls: list[str], seed: int) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.urls, self.turns = urls, itertools.count()
        self.faulty, self.random = False, random.Random(seed)
        self.connections = 0
        self.late: list[bytes] = []
        self.faults: Counter[str] = Counter()
        self.old_replies: dict[str, Any] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def strikes(self, fault: str, chance: float) -> bool:
        struck = self.faulty and self.random.random() < chance
        self.faults[fault] += struck
        return struck

    def forward(self, body: bytes) -> bytes | None:
        turn = next(self.turns) % len(self.urls)
        for url in self.urls[turn:] + self.urls[:turn]:
            with suppress(requests.RequestException):
                headers = {"Content-Type": "application/json"}
                return requests.post(url, data=body, headers=headers, timeout=30).content
        return None

    def answer(self, body: bytes) -> bytes | None:
        is_send = b"eth_sendRawTransaction" in body
        if is_send and self.strikes("late sends", 0.01):
            self.late.append(body)
            time.sleep(self.random.uniform(0.5, 5))
        reply = self.forward(body)
        with suppress(ValueError):
            self.late.remove(body)
        if not self.faulty or not reply:
            return reply
        if self.strikes("lost replies", 0.02):
            return None
        return reply if is_send else self.perhaps_stale(json.loads(body), json.loads(reply))

    def perhaps_stale(self, calls: Any, replies: Any) -> bytes:
        if isinstance(replies, list):
            stale = self.strikes("stale replies", 0.05)
            for request, reply in zip(calls, replies, strict=True):
                key = json.dumps([request["method"], request["params"]])
                if stale and key in self.old_replies:
                    reply.pop("error", None)
                    reply["result"] = self.old_replies.pop(key)
                elif "result" in reply:
                    self.old_replies.setdefault(key, reply["result"])
        return json.dumps(replies).encode()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Balancer

    def handle(self) -> None:
        self.server.connections += 1
        with suppress(ConnectionError):  # A worker was killed, or gave up.
            super().handle()

    def do_POST(self) -> None:
        length = int(self.headers["Content-Length"])
        body = self.rfile.read(length)
        reply = self.server.answer(body) if len(body) == length else None
        if reply is None:
            self.close_connection = True
            return
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)
