import random
import socket
from pathlib import Path


def _is_given_to_outgoing_connections(first, count):
    lowest, highest = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    return first + count > lowest and first <= highest


def _check_is_free(port):
    """On every address, since nodes also listen on 127.0.1.N and 127.0.2.N, and the socket of a killed one closes a little after it."""
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind(("", port))


class PortBlock:
    """Consecutive free ports that no other test will pick, even one in another process."""

    SIZE = 500
    STARTS = range(10_000, 65_500, SIZE)

    def __init__(self):
        # An outgoing connection may take a port at any moment, so those that it can get are the last resort.
        starts = random.sample(self.STARTS, len(self.STARTS))
        for first in sorted(starts, key=lambda start: _is_given_to_outgoing_connections(start, self.SIZE)):
            self._claim = socket.socket(socket.AF_UNIX)
            if self._try_to_claim(first):
                self.first = first
                return
            self._claim.close()
        raise RuntimeError("no block of ports is free")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.release()

    def _try_to_claim(self, first):
        try:
            self._claim.bind(f"\0spillway-test-ports-{first}")
            for port in range(first, first + self.SIZE):
                _check_is_free(port)
        except OSError:
            return False
        return True

    def release(self):
        self._claim.close()
