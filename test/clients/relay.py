"""A relay between one driver and the server, which stops the conversation at a chosen place."""
import contextlib
import socket
import struct
import threading


def messages(source):
    """Whole ones, from the first that has a type."""
    stream = source.makefile("rb")
    while len(header := stream.read(5)) == 5:
        yield header + stream.read(struct.unpack("!I", header[1:])[0] - 4)


class Relay:
    """The driver must not ask for TLS. Its messages are counted from `arm` on."""

    def __init__(self, server):
        self._server = server
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port = self._listener.getsockname()[1]
        self.count = 0
        self.transcript = []
        self.farewells = []  # The SQLSTATE of each FATAL.
        self._place = None
        self.has_stopped, self.may_go_on = threading.Event(), threading.Event()
        # A refusal stays here until the outage is over, so that whatever the driver does about it can commit.
        self.has_refusal, self.may_hear_refusal = threading.Event(), threading.Event()
        threading.Thread(target=self._accept, daemon=True).start()

    def arm(self, place):
        """It stops before the message of that number, unless that is None."""
        self._place, self.count = place, 0
        self.transcript.clear()

    def close(self):
        self.may_go_on.set()
        self.may_hear_refusal.set()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=(self._listener.accept()[0],), daemon=True).start()

    def _serve(self, driver):
        with contextlib.suppress(OSError, struct.error), driver, socket.create_connection(self._server) as server:
            for end in driver, server:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            length = driver.recv(4, socket.MSG_WAITALL)
            server.sendall(length + driver.recv(struct.unpack("!I", length)[0] - 4, socket.MSG_WAITALL))
            threading.Thread(target=self._answer, args=(server, driver), daemon=True).start()
            for message in messages(driver):
                if self.count == self._place and not self.has_stopped.is_set():
                    self.transcript.append("FAULT")
                    self.has_stopped.set()
                    self.may_go_on.wait()
                self.count += 1
                self.transcript.append(f"> {message[:1].decode()} {message[5:80] if message[:1] in b'PQ' else ''}")
                server.sendall(message)
            server.shutdown(socket.SHUT_WR)

    def _answer(self, server, driver):
        with contextlib.suppress(OSError, ValueError):
            for message in messages(server):
                if message[:1] == b"E":
                    fields = {field[:1]: field[1:].decode() for field in message[5:].split(b"\0")}
                    self.transcript.append(f"< {fields[b'S']} {fields[b'C']}")
                    if fields[b"S"] == "FATAL":
                        self.farewells.append(fields[b"C"])
                    if fields[b"C"].startswith(("53", "08")):
                        self.has_refusal.set()
                        self.may_hear_refusal.wait()
                elif message[:1] in b"CZ":
                    self.transcript.append(f"< {message[5:]}")
                driver.sendall(message)
        with contextlib.suppress(OSError):
            driver.shutdown(socket.SHUT_RDWR)
