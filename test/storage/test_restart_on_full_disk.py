"""Reads go on, and a standby can take over, after the storage nodes have restarted on full disks.

While flushes fail, the writer goes on until the stores' buffers are full. A store that restarts has to buffer all that
again, and a replay takes more memory than the first time, because often-changed pages become images later."""
import contextlib
import itertools
import shutil

import psycopg
import pytest

from chaos.disks import Volume
from harness import Cluster, eventually, load_cold_table, noise
from harness.marks import needs_root

from .tools import command_of, start_by_hand, wait_for_checkpoint, wait_for_health

pytestmark = needs_root

STORES = ["storage-0", "storage-1", "storage-2"]


def write_until_refused(cluster):
    """Returns the number of rows that were acknowledged."""
    with cluster.connect() as connection:
        for n in itertools.count():
            try:
                with connection.transaction():
                    connection.execute(f"INSERT INTO entry VALUES (%s, {noise(10000)})", (n,))
                    connection.execute("UPDATE busy SET memo = repeat(%s, 1000) WHERE id / 10 = %s", (chr(97 + n % 26), n % 20))
            except psycopg.Error as error:
                assert error.sqlstate.startswith("53")
                return n
            assert n < 20_000, "writes were never refused"


@pytest.mark.parametrize("restart", [pytest.param(False, id="control"), pytest.param(True, id="restarted")])
def test_reads_go_on_with_full_disks(tmp_path, restart):
    with contextlib.closing(Volume(tmp_path / "disk", "256M")) as disk, \
            Cluster(memory_nodes=0, local_cache="4MiB", log_limit="128MiB") as cluster:
        commands = {}
        for name in STORES:  # The buffer is small only to keep the test short.
            commands[name] = command_of(cluster, name) + ["--buffer=8MiB"]
            cluster.kill(name)
            shutil.move(cluster.directory / name / "pages", disk.data / name)
            (cluster.directory / name / "pages").symlink_to(disk.data / name)
            start_by_hand(cluster, name, commands[name])
            wait_for_health(cluster)
        load_cold_table(cluster, 10_000, is_random=True)
        cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text); CREATE TABLE busy (id int PRIMARY KEY, memo text)")
        cluster.sql("INSERT INTO busy VALUES " + ", ".join(f"({id}, repeat('a', 1000))" for id in range(200)))
        wait_for_checkpoint(cluster, STORES)

        disk.fill()
        rows = write_until_refused(cluster)
        for name in STORES if restart else []:
            cluster.kill(name)
            start_by_hand(cluster, name, commands[name])
            eventually(lambda: cluster.node(name)["state"] == "up")
        cluster.kill(cluster.primary()["name"])

        def read():
            with cluster.try_to_connect(connect_timeout=2) as connection:
                return connection.execute("SELECT count(*) FROM entry").fetchall()

        assert eventually(read, timeout_s=30, tolerate=psycopg.Error) == [(rows,)]
