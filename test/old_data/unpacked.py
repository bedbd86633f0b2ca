"""Using a fixture that has been unpacked."""
import contextlib
import json
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster
from harness.rig import private_network

from .fixture import PORT


def has_history(old: Path) -> bool:
    """Whether it holds what history.py writes. That of 0.1.0 does not."""
    return (old / "times.json").exists()


def has_objects(old: Path) -> bool:
    """Whether it holds what objects.py writes. Those before 0.3.0 do not."""
    return (old / "has-objects").exists()


def has_churn(old: Path) -> bool:
    """Whether it holds what churn.py writes. Those before 0.4.0 do not."""
    return (old / "rounds.json").exists()


def has_bound_names(old: Path) -> bool:
    """Whether it holds what bound_names.py writes, and has a gateway. Those before 0.5.0 do not."""
    return (old / "has-bound-names").exists()


def has_definitions(old: Path) -> bool:
    """Whether it holds what definitions.py writes. Only those of 0.4.0 do."""
    return has_churn(old) and not has_bound_names(old)


def rounds_before(old: Path, stage: str) -> int:
    """How many rounds of churn.py were committed before that stage ended."""
    return int(json.loads((old / "rounds.json").read_text())[stage])


def time_after(old: Path, stage: str) -> str:
    """A time at which the database held just that stage."""
    return str(json.loads((old / "times.json").read_text())[stage])


@contextlib.contextmanager
def old_cluster(old: Path) -> Iterator[Cluster]:
    """Its cluster, on a network of its own and not yet started: `with old_cluster(old) as cluster, cluster`."""
    manifest = json.loads((old / "cluster" / "cluster.json").read_text())
    manifest["settings"]["archive"] = str(old / "archive")
    (old / "cluster" / "cluster.json").write_text(json.dumps(manifest))
    with private_network():
        cluster = Cluster(port=PORT, storage_nodes=6, memory_nodes=1, standbys=int(has_history(old)), log_limit="16MiB",
                          archive=old / "archive", gateways=1 if has_bound_names(old) else None)
        (old / "cluster").replace(cluster.directory)
        yield cluster
