"""Damage to the primary's temporary files may fail a statement. It must not give a wrong answer, be committed, or kill the primary.
The controls damage nothing."""
import contextlib
import os
import threading
import time
from pathlib import Path

import psycopg
import pytest

from harness import eventually
from harness.rig import Rig

NODE = 11
both = pytest.mark.parametrize("flips", [False, True], ids=["control", "flipped"])


@pytest.fixture
def rig():
    with Rig() as rig:
        rig.add_keepers([1, 2, 3], "--log-limit", "512MiB")
        rig.add_database(NODE, cache="64MiB")
        rig.sql_somewhere([NODE], "SELECT 1")
        yield rig


def temporary_files(pid, directory):
    """The nameless files that the process has open in that directory."""
    found = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        try:
            target = os.readlink(link)
        except FileNotFoundError:
            continue
        if target.startswith(str(directory)) and target.endswith("(deleted)"):
            found.append(link)
    return found


def replace_in_file(path, old, new):
    """In place, wherever it occurs. Returns how often that was."""
    assert len(old) == len(new)
    with open(path, "r+b", buffering=0) as file:
        content, count, at = file.read(), 0, -1
        while (at := content.find(old, at + 1)) >= 0:
            os.pwrite(file.fileno(), new, at)
            count += 1
    return count


def flip(rig, flips, old, new):
    files = temporary_files(rig.processes[NODE].pid, rig.data[NODE])
    assert sum(replace_in_file(file, old, new if flips else old) for file in files) == 1


def push_the_log_into_the_file_of_history(rig):
    rig.sql(NODE, "CREATE TABLE filler (id int PRIMARY KEY, v text)")
    for batch in range(160):
        rig.sql(NODE, f"INSERT INTO filler SELECT {batch} * 1000 + g, repeat('y', 1000) FROM generate_series(0, 999) g")


def tolerating_an_error(flips):
    return contextlib.suppress(psycopg.InternalError) if flips else contextlib.nullcontext()


@both
def test_a_sort_commits_no_damage(rig, flips):
    rig.sql(NODE, "CREATE TABLE orders (id int PRIMARY KEY, v text)")
    rig.sql(NODE, "CREATE TABLE paid (id int PRIMARY KEY, v text)")
    rig.sql(NODE, "INSERT INTO orders SELECT g, 'order ' || g || ' pays 4000' || repeat(' ', 50) FROM generate_series(1, 100000) g")
    holder, client = rig.connect(NODE), rig.connect(NODE)
    holder.execute("BEGIN")
    holder.execute("INSERT INTO paid VALUES (1000, '')")  # The statement waits here, at its first row, with its sort on disk.
    client.execute("SET work_mem = '1MB'")

    def copy():
        with tolerating_an_error(flips):
            client.execute("INSERT INTO paid SELECT * FROM orders ORDER BY id % 1000, id")
    copier = threading.Thread(target=copy)
    copier.start()
    eventually(lambda: rig.sql(NODE, "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
    flip(rig, flips, b"order 50999 pays 4", b"order 50999 pays 5")
    holder.execute("ROLLBACK")
    copier.join()
    assert [v.strip() for v, in rig.sql(NODE, "SELECT v FROM paid WHERE id = 50999")] in ([], ["order 50999 pays 4000"])


@both
def test_an_old_snapshot_shows_no_damage(rig, flips):
    rig.sql(NODE, "CREATE TABLE t (id int PRIMARY KEY, v text)")
    rig.sql(NODE, "INSERT INTO t VALUES (1, 'balance 4000'), (2, '')")
    reader = rig.connect(NODE)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute("SELECT * FROM t WHERE id = 2")
    rig.sql(NODE, "DELETE FROM t WHERE id = 1")
    push_the_log_into_the_file_of_history(rig)
    flip(rig, flips, b"balance 4", b"balance 5")
    with tolerating_an_error(flips):
        assert reader.execute("SELECT v FROM t WHERE id = 1").fetchall() == [("balance 4000",)]


@both
def test_damaged_history_does_not_kill_the_primary(rig, flips):
    rig.sql(NODE, "CREATE TABLE t (id text PRIMARY KEY, v int)")
    rig.sql(NODE, "INSERT INTO t VALUES ('account 5', 0)")
    reader = rig.connect(NODE)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute("SELECT 1 FROM t WHERE id = 'none'")
    rig.sql(NODE, "DELETE FROM t")
    rig.sql(NODE, "INSERT INTO t VALUES ('account 4', 0)")
    push_the_log_into_the_file_of_history(rig)
    flip(rig, flips, b"account 4", b"account 5")
    with contextlib.suppress(psycopg.OperationalError), tolerating_an_error(flips):
        assert reader.execute("SELECT id FROM t").fetchall() == [("account 5",)]
    assert "check failed" not in rig.log(NODE).lower()
    assert rig.sql(NODE, "SELECT 1") == [(1,)]


@both
def test_an_index_is_not_built_from_damage(rig, flips):
    rig.sql(NODE, "CREATE TABLE t (id int PRIMARY KEY, v text)")
    rig.sql(NODE, "INSERT INTO t VALUES (0, 'z pays 4000')")  # It is spilled first, and read back last.
    rig.sql(NODE, "INSERT INTO t SELECT g, md5(g::text) || repeat('x', 100) FROM generate_series(1, 300000) g")
    client = rig.connect(NODE)
    client.execute("SET work_mem = '1MB'")

    def build():
        with tolerating_an_error(flips):
            client.execute("CREATE INDEX ON t (v)")
    builder = threading.Thread(target=build)
    builder.start()
    found = 0
    while builder.is_alive() and not found:
        with contextlib.suppress(FileNotFoundError):
            found = sum(replace_in_file(file, b"z pays 4", b"z pays 5" if flips else b"z pays 4")
                        for file in temporary_files(rig.processes[NODE].pid, rig.data[NODE]))
    builder.join()
    assert found
    assert rig.sql(NODE, "SELECT id FROM t WHERE v = 'z pays 4000'") == [(0,)], rig.run("verify", check=False).stdout


def test_zeros_in_a_sort_do_not_kill_the_primary(rig):
    rig.sql(NODE, "CREATE TABLE t (id int PRIMARY KEY, v text)")
    rig.sql(NODE, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 100000) g")
    for sector in range(1000, 1040):  # Most give 53200. It depends on where in a record the zeros begin.
        with rig.connect(NODE) as client, contextlib.suppress(psycopg.Error):
            client.execute("SET work_mem = '1MB'; BEGIN; DECLARE k CURSOR FOR SELECT * FROM t ORDER BY v; FETCH 1 FROM k")
            for path in temporary_files(rig.processes[NODE].pid, rig.data[NODE]):
                with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                    os.pwrite(file.fileno(), bytes(512), sector * 512)
            client.execute("FETCH ALL FROM k")
        time.sleep(0.1)
        assert rig.processes[NODE].poll() is None
