"""Measures a host's clock against that of the first host, so that their traces can be merged."""

from __future__ import annotations

import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

PROBE_COUNT = 20
PROBE_TIMEOUT_S = 0.3


class TimeHandler(socketserver.DatagramRequestHandler):
    def handle(self) -> None:
        self.wfile.write(str(time.time()).encode())


@contextmanager
def serve_time(port: int) -> Iterator[None]:
    with socketserver.UDPServer(("", port), TimeHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def measure_clock_offset(host: str, port: int) -> float | None:
    """The ms by which the clock of `host` is ahead, from the probe with the shortest round trip."""
    probes = []
    for _ in range(PROBE_COUNT):
        with socket.socket(type=socket.SOCK_DGRAM) as connection, suppress(OSError):
            connection.settimeout(PROBE_TIMEOUT_S)
            connection.connect((host, port))
            sent_at = time.time()
            connection.send(b"?")
            remote_time, received_at = float(connection.recv(64)), time.time()
            probes.append((received_at - sent_at, remote_time - (sent_at + received_at) / 2))
    return round(1000 * min(probes)[1], 1) if probes else None
