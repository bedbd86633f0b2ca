"""What the fixtures hold. To make one of a build, as root: cd test; SPILLWAY=PROGRAM python3 -m old_data.fixture COMMIT killed|stopped"""
import json
import signal
import sys
import tarfile
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

from harness import Cluster, eventually
from harness.rig import private_network

from .bound_names import write_bound_names
from .churn import churn, churning, create_churn, rounds_done
from .history import write_history
from .objects import write_objects

HERE = Path(__file__).parent
PORT = 5433  # The nodes' addresses are in their files, so they need a network of their own.
STAGES = ("full", "incremental", "archive")


def entries(stage):
    """The table after that stage. Every hundredth memo is too long for a page."""
    stages = STAGES[:STAGES.index(stage) + 1]
    return [(id, name, f"{id}.25", name * (5000 if id % 100 == 0 else 10))
            for number, name in enumerate(stages) for id in range(1000 * number, 1000 * number + 600)]


def write(directory):
    """Through a gateway, so that the outcomes of its requests are among the data."""
    with private_network(), Cluster(port=PORT, storage_nodes=6, memory_nodes=1, standbys=1, log_limit="16MiB",
                                    archive=directory / "archive", gateways=1) as cluster:
        cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, stage text NOT NULL, amount numeric CHECK (amount >= 0), memo text)")
        cluster.sql("CREATE INDEX by_amount ON entry (amount)")
        cluster.sql("CREATE TABLE note (id serial PRIMARY KEY, body text DEFAULT 'none')")
        cluster.sql("CREATE USER clerk PASSWORD 'counting-house'")
        write_objects(cluster)
        create_churn(cluster)
        write_history(cluster)
        write_bound_names(cluster)
        rounds = {}
        for stage in STAGES:
            if stage == "archive":  # A time to restore to, well clear of the commits on either side.
                time.sleep(1)
                (directory / "times.json").write_text(json.dumps({"incremental": datetime.now(timezone.utc).isoformat()}))
                time.sleep(1)
            with cluster.connect() as connection, connection.cursor().copy("COPY entry FROM STDIN") as copy:
                for row in entries(stage)[-600:]:
                    copy.write_row(row)
            churn(cluster)
            rounds[stage] = rounds_done(cluster)
            cluster.sql("INSERT INTO note (body) VALUES (%s)", (f"the end of stage {stage}",))
            if stage == "archive":
                break
            with churning(cluster):
                cluster.run("backup", "--to", directory / "backups" / stage, "--incremental")
            cluster.run("down")
            cluster.up()
            eventually(lambda: cluster.status()["health"] == "healthy")
        eventually(lambda: sum(b"the end of stage archive" in file.read_bytes() for file in directory.glob("archive/*/*/*")) == 3)
        if sys.argv[2] == "killed":  # So that there is log to replay.
            for node in cluster.nodes("standby") + cluster.nodes("storage") + cluster.nodes("primary"):
                cluster.signal(node["name"], signal.SIGKILL)
        cluster.run("down")
        (directory / "rounds.json").write_text(json.dumps(rounds))
        with tarfile.open(HERE / f"{sys.argv[1]}-{sys.argv[2]}.tar.xz", "w:xz", preset=9) as fixture:
            fixture.add(directory / "times.json", "times.json")
            fixture.add(directory / "rounds.json", "rounds.json")
            fixture.addfile(tarfile.TarInfo("has-objects"))
            fixture.addfile(tarfile.TarInfo("has-bound-names"))
            for name, path in dict(cluster=cluster.directory, backups=directory / "backups", archive=directory / "archive").items():
                fixture.add(path, name, filter=lambda file: None if file.name.endswith((".pid", ".tmp")) or "/logs/" in file.name else file)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write(Path(scratch))
