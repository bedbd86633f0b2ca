"""What an attacker has: etcd's gateway, a relay, and the nodes' protocol with whatever role file was stolen.

The handshake is written from docs/internals/channel.md, on another implementation of Noise than ours. So it also shows
that ours is the standard one."""
import base64
import contextlib
import json
import math
import os
import socket
import struct
import threading
import urllib.request

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from dissononce.dh.x25519.private import PrivateKey
from dissononce.dh.x25519.public import PublicKey
from dissononce.extras.meta.protocol.factory import NoiseProtocolFactory

CHANNEL_VERSION = 8
ROLES = ["database", "storage", "memory", "administrator", "backup", "gateway"]
SERVICES = {"log": 1, "pages": 2, "memory": 3, "control": 4, "log_peer": 5, "page_peer": 6, "fleet": 7,
            "transfer_from_store": 8, "transfer_from_memory": 9,
            "witness_in_storage": 24}
_VERDICTS = {1: "accepted", 2: "not offered", 3: "no right", 4: "wrong address"}


def host_and_port(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


class RoleFile:
    def __init__(self, cluster, role):
        self.path = cluster.directory / "credentials" / f"{role}.key"
        _, self.role, seed, *listed = self.path.read_text().split()
        self._seed = base64.b64decode(seed)
        self.agreement_keys = {name: base64.b64decode(keys)[:32] for name, keys in zip(listed[::2], listed[1::2])}

    def private_key(self, purpose):
        return HKDF(hashes.SHA256(), 32, b"spillway", purpose.encode()).derive(self._seed)

    def sign(self, key, value, signer=None):
        value = {name: field for name, field in value.items() if name != "signature"} | {"signer": signer or self.role}
        text = json.dumps(["spillway etcd value", key, value], sort_keys=True, separators=(",", ":"))
        signature = Ed25519PrivateKey.from_private_bytes(self.private_key("signing")).sign(text.encode())
        return value | {"signature": base64.b64encode(signature).decode()}


class Etcd:
    """Keys are relative to the cluster's prefix."""

    def __init__(self, cluster):
        self._url = cluster.etcd_url()
        self.prefix = f"/spillway/{cluster.id()}/"

    def _call(self, method, **fields):
        body = json.dumps({name: base64.b64encode(text.encode()).decode() for name, text in fields.items()})
        with urllib.request.urlopen(f"{self._url}/v3/kv/{method}", body.encode(), timeout=30) as answer:
            return json.load(answer)

    def get(self, key):
        found = self._call("range", key=self.prefix + key).get("kvs")
        return found and json.loads(base64.b64decode(found[0]["value"]))

    def put(self, key, value):
        self._call("put", key=self.prefix + key, value=json.dumps(value))

    def wipe(self):
        self._call("deleterange", key=self.prefix, range_end=self.prefix + "~")


class Relay:
    """Passes every connection on to `target`, and keeps all that it sees. With a limit, it hangs up once it has seen that much."""

    def __init__(self, target, cut_after_bytes=math.inf):
        self._cut_after_bytes = cut_after_bytes
        self._target = host_and_port(target)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.seen = bytearray()

    def __enter__(self):
        threading.Thread(target=self._accept, daemon=True).start()
        return self

    def __exit__(self, *_):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                caller, server = self._listener.accept()[0], socket.create_connection(self._target)
                for ends in (caller, server), (server, caller):
                    threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source, sink):
        with contextlib.suppress(OSError), source:
            while len(self.seen) < self._cut_after_bytes and (data := source.recv(65536)):
                self.seen += data
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def _crc32c(data, crc=0):
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


class Call:
    """An encrypted channel to a node. `verdict` tells how the handshake went."""

    def __init__(self, cluster, address, service, stolen, posing_as=None, through=None):
        self._socket = socket.create_connection(host_and_port(through or address), timeout=30)
        self._input, self._plain = self._socket.makefile("rb"), b""
        ours = struct.pack("<8sHH4BQ16s", b"SPILLWAY", CHANNEL_VERSION, SERVICES[service], 0, 1, ROLES.index(posing_as or stolen.role), 1,
                           int(cluster.id(), 16), os.urandom(16))
        self._socket.sendall(ours)
        theirs = self._input.read(40)
        protocol = NoiseProtocolFactory().get_noise_protocol("Noise_KK_25519_AESGCM_SHA256")
        noise = protocol.create_handshakestate()
        noise.initialize(protocol.pattern, True, ours + theirs, s=protocol.dh.generate_keypair(PrivateKey(stolen.private_key("agreement"))),
                         rs=PublicKey(stolen.agreement_keys[ROLES[theirs[14]]]))
        noise.write_message(address.encode(), first := bytearray())
        self._send_record(first)
        self.verdict = "wrong key"
        if second := self._receive_record():
            self._sending, self._receiving = noise.read_message(second, verdict := bytearray())
            self.verdict = _VERDICTS[verdict[0]]
        if self.verdict == "accepted":
            self._send_record(self._sending.encrypt_with_ad(b"", b""))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._input.close()
        self._socket.close()

    def ask(self, kind, payload):
        """Returns the type and the payload of the answer."""
        fields = struct.pack("<IIH", len(payload), 0, kind)
        frame = struct.pack("<I", _crc32c(fields + payload)) + fields + struct.pack("<H", _crc32c(fields) & 0xFFFF) + payload
        self._send_record(self._sending.encrypt_with_ad(b"", frame))
        _, size, attached, kind, _ = struct.unpack("<IIIHH", self._read(16))
        return kind, self._read(size + attached)[:size]

    def _read(self, size):
        while len(self._plain) < size:
            self._plain += self._receiving.decrypt_with_ad(b"", self._receive_record())
        wanted, self._plain = self._plain[:size], self._plain[size:]
        return wanted

    def _send_record(self, record):
        self._socket.sendall(struct.pack("<H", len(record)) + record)

    def _receive_record(self):
        return self._input.read(*struct.unpack("<H", self._input.read(2)))
