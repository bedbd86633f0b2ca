"""The signed head, as a witness keeps it in its directory (src/sql/catalog/head.cc)."""
import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness import eventually
from harness.intruder import RoleFile

_SIGNER, _COUNTER, _POINT, _DIGESTS, _SIGNATURE = 18, 50, 66, 90, -64


class Head:
    def __init__(self, directory):
        self.text = (directory / "head").read_bytes()
        self.signer = self.text[_SIGNER:_COUNTER]
        self.counter = struct.unpack_from("<QQ", self.text, _COUNTER)
        self.digests = self.text[_DIGESTS:_SIGNATURE]
        _, self.timeline, _ = struct.unpack_from("<QQQ", self.text, _POINT)

    def at_the_point_of(self, other, cluster):
        text = self.text[:_POINT] + other.text[_POINT:_DIGESTS] + self.text[_DIGESTS:_SIGNATURE]
        return text + Ed25519PrivateKey.from_private_bytes(RoleFile(cluster, "database").private_key("signing")).sign(text)


def await_one_head(directories):
    eventually(lambda: len({(Head(path).signer, Head(path).counter) for path in directories}) == 1, tolerate=OSError)


def witnesses_of(cluster):
    return [*cluster.directory.glob("storage-?"), *cluster.directory.glob("database-?")]


def await_sealing(cluster):
    """Until every node has the latest head."""
    cluster.sql("DROP USER IF EXISTS nobody")
    await_one_head(witnesses_of(cluster))
