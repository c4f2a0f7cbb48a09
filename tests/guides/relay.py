"""Asks again when an rpc node cannot tell, as the manual tells its readers to.

A starved node may lawfully answer any call so. `cast` would give up, and running the whole command
again could pay twice. `RELAY/PORT/PATH` leads to that port on loopback.
"""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from typing import Any

CANNOT_TELL, BUSY, IN_DOUBT = -32002, -32005, -32010


def ask(port: int, path: str, call: bytes) -> Any:
    node = HTTPConnection("127.0.0.1", port)
    node.request("POST", path, call, {"Content-Type": "application/json"})
    return json.load(node.getresponse())


def ask_until_clear(port: int, path: str, call: bytes) -> Any:
    """The step's own time limit bounds this."""
    while True:
        reply = ask(port, path, call)
        error = reply.get("error", {})
        if error.get("code") not in (CANNOT_TELL, BUSY, IN_DOUBT):
            return reply
        if error["message"].startswith("already known"):
            return {"jsonrpc": "2.0", "id": reply["id"], "result": error["data"]}
        time.sleep(0.2)


class Relay(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        port, _, path = self.path[1:].partition("/")
        call = self.rfile.read(int(self.headers["Content-Length"]))
        reply = json.dumps(ask_until_clear(int(port), f"/{path}", call)).encode()
        self.send_response_only(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(reply)))
        with suppress(ConnectionError):  # `cast` exits with polls under way.
            self.end_headers()
            self.wfile.write(reply)


@contextmanager
def patient_relay() -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
