"""Passes requests on to an S3 server on loopback, and answers some with 503 SlowDown instead.

Usage: throttle_s3.py PORT SERVER_PORT

It refuses every request for 2 s in each 10 s, and one in fifty of the others.
It logs each request, and `GET /calls` counts those since it was last asked.
"""

import random
import sys
import time
from collections import Counter
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

SLOW_DOWN = b"<Error><Code>SlowDown</Code></Error>"
calls = Counter[str]()


class Throttle(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def setup(self) -> None:
        super().setup()
        self.upstream = HTTPConnection("127.0.0.1", int(sys.argv[2]))

    def answer(self) -> None:
        request = self.rfile.read(int(self.headers.get("content-length", 0)))
        if self.path == "/calls":
            status, body = 200, str(dict(sorted(calls.items()))).encode()
            headers = [("content-length", str(len(body)))]
            calls.clear()
        elif time.monotonic() % 10 < 2 or random.random() < 0.02:
            calls["refused"] += 1
            status, headers, body = 503, [("content-length", str(len(SLOW_DOWN)))], SLOW_DOWN
        else:
            calls["LIST" if "list-type=" in self.path else self.command] += 1
            self.upstream.request(self.command, self.path, request, dict(self.headers))
            reply = self.upstream.getresponse()
            status, headers, body = reply.status, reply.getheaders(), reply.read()
        sys.stderr.write(f"{time.time():.3f} {status} {len(body)} {self.command} {self.path}\n")
        self.send_response_only(status)
        for name, value in headers:
            is_chunked = name.lower() == "transfer-encoding"
            self.send_header(*(("content-length", str(len(body))) if is_chunked else (name, value)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer


class Server(ThreadingHTTPServer):
    request_queue_size = 256


if __name__ == "__main__":
    Server(("127.0.0.1", int(sys.argv[1])), Throttle).serve_forever()
