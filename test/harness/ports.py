import random
import socket


class PortBlock:
    """Consecutive free ports that no other test will pick, even one in another process."""

    SIZE = 500
    # Below the ports that the kernel gives to outgoing connections.
    STARTS = range(10_000, 32_000, SIZE)

    def __init__(self):
        for first in random.sample(self.STARTS, len(self.STARTS)):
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
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            return False
        return True

    def release(self):
        self._claim.close()
