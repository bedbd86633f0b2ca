"""A leaf lacks one entry of a commit whose other records applied. After "missed" it is quarantined for that. After "lost" it is
not, which is what `release-page` could leave before 0.3.0."""
import subprocess
import threading

import psycopg
import pytest

from harness import SPILLWAY, eventually, noise

TEXT = "the row to look for"
# The row in question comes after the first batches of the check.
INDEXED = f"""CREATE TABLE t (id int PRIMARY KEY, m text UNIQUE);
              INSERT INTO t SELECT id, id::text FROM generate_series(-600, 1) id; INSERT INTO t VALUES (2, '{TEXT}')"""


def spoil(cluster, kind):
    return subprocess.run([SPILLWAY.parent / "append_bad_redo", cluster.directory, TEXT, kind],
                          check=True, capture_output=True, text=True).stdout.split()[-1]


def damaged(start_cluster, setup, kind):
    cluster = start_cluster(memory_nodes=0)
    cluster.sql(setup)
    cluster.run("verify-rows")
    page = spoil(cluster, kind)
    cluster.sql("SELECT 1")
    return cluster, page


def assert_all_sound(cluster):
    cluster.run("verify-rows")
    cluster.run("verify")
    eventually(lambda: cluster.status()["health"] == "healthy")


def complaint(cluster):
    result = cluster.run("verify-rows", check=False)
    assert result.returncode == 1
    return result.stderr


def test_an_entry_without_its_row_leads_to_no_other_row(start_cluster):
    cluster, _ = damaged(start_cluster, INDEXED, "lost value")
    upsert = f"INSERT INTO t VALUES (9, '{TEXT}') ON CONFLICT (m) DO UPDATE SET m = 'changed'"
    stray = 'index "t_m_key" of table "t" has an entry without its row'
    with pytest.raises(psycopg.errors.DataCorrupted, match="t_m_key"):
        cluster.sql(f"SET statement_timeout = '30s'; {upsert}")
    assert stray in complaint(cluster)

    cluster.sql("INSERT INTO t VALUES (2, 'written later')")
    for statement in ["SELECT id FROM t", "UPDATE t SET id = 7", "DELETE FROM t"]:
        with pytest.raises(psycopg.errors.DataCorrupted, match="t_m_key"):
            cluster.sql(f"{statement} WHERE m = '{TEXT}'")
    with pytest.raises(psycopg.errors.DataCorrupted, match="t_m_key"):
        cluster.sql(f"SET statement_timeout = '30s'; {upsert}")
    assert stray in complaint(cluster)

    cluster.run("repair-table", "--table", "t")
    cluster.run("verify-rows")
    assert cluster.sql(f"SELECT id FROM t WHERE m IN ('{TEXT}', 'written later')") == [(2,)]


def test_an_index_that_lacks_a_row_is_named_and_can_be_built_again(start_cluster):
    cluster, _ = damaged(start_cluster, INDEXED, "lost key")
    assert 'index "t_m_key" of table "t" lacks a row' in complaint(cluster)
    assert 'there is no table "T"' in cluster.run("repair-table", "--table", "T", check=False).stderr
    cluster.run("repair-table", "--table", "t")
    cluster.run("verify-rows")
    assert cluster.sql(f"SELECT id FROM t WHERE m = '{TEXT}'") == [(2,)]


def test_an_index_that_has_missed_a_row_gives_no_wrong_answer_before_or_after_its_release(start_cluster):
    cluster, page = damaged(start_cluster, INDEXED, "missed key")
    search, duplicate = f"SELECT id FROM t WHERE m = '{TEXT}'", f"INSERT INTO t VALUES (9, '{TEXT}')"
    for statement in search, duplicate:
        with pytest.raises(psycopg.errors.DataCorrupted):
            cluster.sql(statement)
    cluster.sql("ALTER SYSTEM SET default_transaction_read_only = on")

    with cluster.connect() as bystander:
        assert '"t_m_key"' in cluster.run("release-page", "--page", page).stdout
        assert bystander.execute(search).fetchall() == [(2,)]
    with pytest.raises(psycopg.errors.UniqueViolation):
        cluster.sql(f"BEGIN READ WRITE; {duplicate}")
    assert_all_sound(cluster)


def test_a_table_that_has_missed_a_row_agrees_with_its_index_after_its_release(start_cluster):
    cluster, page = damaged(start_cluster, INDEXED, "missed value")
    assert "--accept-loss" in cluster.run("release-page", "--page", page, check=False).stderr
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.sql("SELECT * FROM t WHERE id = 2")

    cluster.run("release-page", "--page", page, "--accept-loss")
    assert cluster.sql(f"INSERT INTO t VALUES (9, '{TEXT}') ON CONFLICT DO NOTHING RETURNING id") == [(9,)]
    assert cluster.sql("SELECT count(*) FROM t") == [(603,)]
    assert_all_sound(cluster)


def test_a_table_of_another_database_is_told_from_its_namesake(start_cluster):
    cluster = start_cluster(memory_nodes=0)
    cluster.sql("CREATE TABLE t (id int)")
    cluster.sql("CREATE DATABASE other")
    with cluster.connect(dbname="other") as other:
        other.execute(f"CREATE TABLE t (id serial PRIMARY KEY CHECK (id > 0), m text UNIQUE); INSERT INTO t (m) VALUES ('a'), ('{TEXT}')")
    spoil(cluster, "missed value")
    cluster.sql("SELECT 1")

    assert 'table "other.public.t"' in complaint(cluster)
    assert "Nothing was changed" in cluster.run("repair-table", "--table", "t", "--accept-loss").stdout
    cluster.run("repair-table", "--table", "other.public.t", "--accept-loss")
    with cluster.connect(dbname="other") as other:
        other.execute("INSERT INTO t (m) VALUES ('b')")
        assert other.execute("SELECT m FROM t ORDER BY id").fetchall() == [("a",), ("b",)]
    assert_all_sound(cluster)


@pytest.mark.parametrize("key, kind", [("PRIMARY KEY", "lost value"), ("", "lost value"), ("", "missed value")])
def test_a_long_row_that_has_lost_a_chunk_is_named_and_can_be_removed(start_cluster, key, kind):
    cluster, page = damaged(start_cluster, f"""CREATE TABLE t (id int {key}, n int, m text); CREATE INDEX by_n ON t (n);
        INSERT INTO t VALUES (1, 1, 'a'), (2, 2, {noise(9000)} || '{TEXT}'), (3, 3, 'c')""", kind)
    assert "cannot be read" in complaint(cluster)
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.sql("DELETE FROM t WHERE id = 2 RETURNING m")
    if kind == "lost value":
        cluster.sql("BEGIN; DELETE FROM t WHERE id = 2; ROLLBACK")  # Nothing else needs that column.
    else:
        with pytest.raises(psycopg.errors.DataCorrupted):  # Its chunks lie in a quarantined leaf.
            cluster.sql("DELETE FROM t WHERE id = 2")
    command = ["repair-table", "--table", "t"] if kind == "lost value" else ["release-page", "--page", page]
    refusal = cluster.run(*command, check=False)
    assert refusal.returncode == 1 and ("the row with id = '2'" if key else "the row with the stored key") in refusal.stderr

    cluster.run(*command, "--accept-loss")
    assert cluster.sql("SELECT id, m FROM t ORDER BY id") == [(1, "a"), (3, "c")]
    assert_all_sound(cluster)


@pytest.mark.parametrize("indexed", ["n", "length(m)"])
def test_a_delete_of_such_a_row_leaves_no_entry_behind(start_cluster, indexed):
    cluster, _ = damaged(start_cluster, f"""CREATE TABLE t (id int PRIMARY KEY, n int, m text); CREATE INDEX ON t ({indexed});
        INSERT INTO t VALUES (1, 1, 'a'), (2, 2, {noise(9000)} || '{TEXT}'), (3, 3, 'c')""", "lost value")
    if indexed == "n":
        cluster.sql("DELETE FROM t WHERE id = 2")
        assert_all_sound(cluster)
    else:
        with pytest.raises(psycopg.errors.DataCorrupted):
            cluster.sql("DELETE FROM t WHERE id = 2")


def test_sound_rows_are_not_called_damaged_beside_writes_and_schema_changes(start_cluster):
    cluster = start_cluster(memory_nodes=0)
    cluster.sql(f"""CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE, x numeric, m text); CREATE INDEX ON t (x DESC, n);
        INSERT INTO t SELECT id, nullif(id, 5), id % 7 * 1.50, left({noise(9000)}, id % 100 / 99 * 9000) FROM generate_series(1, 2000) id""")
    stop, failures = threading.Event(), []

    def repeat(*statements):
        while not stop.is_set():
            for statement in statements:
                try:
                    cluster.sql(statement)
                except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
                    pass
                except psycopg.Error as failure:
                    failures.append(failure)

    threads = [threading.Thread(target=repeat, args=statements) for statements in [
        ["UPDATE t SET n = -n, x = x + 1 WHERE id % 10 = 0", "UPDATE t SET id = -id WHERE n BETWEEN 1 AND 50"],
        ["BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(0.02); SELECT count(*) FROM t WHERE x > 0 AND x < 9; COMMIT"],
        ["ALTER TABLE t ADD IF NOT EXISTS more int DEFAULT 3", "CREATE INDEX IF NOT EXISTS by_more ON t (more)",
         "ALTER TABLE t ALTER more TYPE bigint", "SELECT count(*) FROM t WHERE more = 3",
         "ALTER TABLE t ALTER more TYPE numeric", "ALTER TABLE t DROP more"]]]
    for thread in threads:
        thread.start()
    try:
        for _ in range(20):
            cluster.run("verify-rows")
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    assert failures == []
