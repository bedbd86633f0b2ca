"""A store without a log that has the pages of another history under the same cluster id is not believed.

An operator restores Tuesday's backup, starts the cluster, sees that the state is too late, and restores Monday's with the same
configuration. One store is not emptied, and keeps Tuesday's pages. Once the new log has grown that far, their versions
pass every check, so queries would return rows that this database never had."""
import collections
import contextlib
import shutil

import psycopg
import pytest

from harness import load_cold_table, run_spillway

ROWS = 100_000
SAMPLES = range(0, ROWS, 1000)


def first_letters(cluster):
    """Of some rows. One that cannot be read is left out."""
    letters = collections.Counter()
    for id in SAMPLES:
        with contextlib.suppress(psycopg.Error), cluster.try_to_connect() as connection:
            letters.update(filler[0] for filler, in connection.execute("SELECT filler FROM cold WHERE id = %s", (id,)))
    return letters


@pytest.mark.parametrize("missed", [pytest.param(None, id="control"), "storage-3"])
def test_a_store_from_an_earlier_restore_is_not_believed(start_cluster, tmp_path, missed):
    original = start_cluster(memory_nodes=0)
    load_cold_table(original, ROWS)
    original.run("backup", "--to", tmp_path / "monday")
    original.sql("UPDATE cold SET filler = 'T' || substr(filler, 2) WHERE id % 1000 = 0")
    original.run("backup", "--to", tmp_path / "tuesday")
    original.run("down")

    copy = start_cluster(storage_nodes=6, memory_nodes=0, local_cache="4MiB")
    nodes = copy.nodes("storage")
    keepers, stores = (",".join(node["address"] for node in part) for part in (nodes[:3], nodes[3:]))

    def restore(backup, but=None):
        copy.run("down")
        for node in (node for node in nodes if node["name"] != but):
            shutil.rmtree(node["data_dir"])
            run_spillway("storage", "--cluster", copy.id(), "--listen", node["address"], "--dir", node["data_dir"],
                         "--log-limit", "256MiB", "--keepers" if node in nodes[3:] else "--create", keepers,
                         "--restore", tmp_path / backup, "--stores", stores)
        copy.run("up", "--timeout", "20", check=False)  # It is right to fail, if the store refuses to start.

    restore("tuesday")
    assert first_letters(copy) == {"T": len(SAMPLES)}
    restore("monday", but=missed)
    with contextlib.suppress(psycopg.Error), copy.try_to_connect() as connection:
        connection.execute("UPDATE cold SET filler = repeat('y', 1000) WHERE id > %s", (ROWS - 50,))  # Some work goes on.
    letters = first_letters(copy)
    assert letters == {"x": len(SAMPLES)}, f"and the cluster is {copy.status()['health']}"
