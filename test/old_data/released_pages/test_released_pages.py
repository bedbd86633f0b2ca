"""The upgrade undoes the harm that `release-page` and DROP TABLE of 0.2.0 could leave."""
import contextlib
import re
import subprocess
import tarfile
import urllib.request

import psycopg
import pytest

from harness import Cluster, eventually
from harness.rig import private_network

from .fixture import FLAGS, HERE, NEW_ROWS, spoil


@contextlib.contextmanager
def upgraded(name):
    with private_network(), tarfile.open(HERE / f"{name}.tar.xz") as fixture:
        cluster = Cluster(**FLAGS)
        fixture.extractall(cluster.directory)
        with cluster:
            yield cluster


def test_indexes_are_mended_and_leaked_pages_freed_also_across_a_failover():
    with upgraded("released") as cluster:
        cluster.kill(cluster.primary()["name"])
        cluster.up()
        eventually(lambda: 'an index that disagrees with table "doubled"' in cluster.run("status", check=False).stdout)
        with urllib.request.urlopen(cluster.primary()["metrics_url"].replace("/metrics", "/status")) as for_strangers:
            assert b"doubled" not in for_strangers.read()
        assert cluster.sql("SELECT id FROM lacking WHERE code = 'code of lacking'") == [(1,)]
        eventually(lambda: cluster.sql("INSERT INTO surplus VALUES (2, 'code of surplus') ON CONFLICT DO NOTHING RETURNING id"),
                   tolerate=psycopg.errors.DataCorrupted)

        cluster.sql("DELETE FROM doubled WHERE id = 2")
        eventually(lambda: "the check after the upgrade has ended" in cluster.logs() and cluster.status()["health"] == "healthy")
        assert cluster.sql("SELECT count(*) FROM pg_index WHERE indcheckxmin OR NOT indisvalid") == [(0,)]
        cluster.run("verify-rows")
        cluster.run("verify")

        # With the leaked leaf gone, the root is proof enough for the leaves of an old table.
        cluster.run("release-page", "--page", spoil(cluster, "a row of new", "parent format"))
        assert set(cluster.sql("SELECT * FROM new")) == NEW_ROWS


def test_an_index_that_has_let_a_duplicate_in_gives_no_wrong_answer():
    with upgraded("released") as cluster:
        eventually(lambda: 'table "doubled"' in cluster.run("status", check=False).stdout)
        assert len(cluster.sql("SELECT id FROM doubled WHERE code = 'code of doubled'")) == 2
        cluster.kill(cluster.primary()["name"])
        cluster.up()
        assert len(cluster.sql("SELECT id FROM doubled WHERE code = 'code of doubled'")) == 2
        with pytest.raises(psycopg.errors.DataCorrupted):
            cluster.sql("INSERT INTO doubled VALUES (3, 'a code that it may lack')")


def test_the_first_answers_are_right_and_no_word_of_the_operator_brings_a_spoiled_index_back():
    with upgraded("released") as cluster:
        assert cluster.sql("SELECT id FROM lacking WHERE code = 'code of lacking'") == [(1,)]
        eventually(lambda: 'table "doubled"' in cluster.run("status", check=False).stdout)
        assert "has been found to disagree" in cluster.run("trust-indexes", check=False).stderr
        assert len(cluster.sql("SELECT id FROM doubled WHERE code = 'code of doubled'")) == 2


def test_a_leaked_leaf_is_not_adopted_by_a_table_that_was_damaged_before_the_upgrade():
    with upgraded("quarantined") as cluster:
        with pytest.raises(psycopg.errors.DataCorrupted) as failure:
            cluster.sql("SELECT * FROM new")
        page = re.search(r"page (\d+) is quarantined", str(failure.value))[1]

        cluster.run("release-page", "--page", page, "--accept-loss", "--without-proof")
        rows = set(cluster.sql("SELECT * FROM new"))
        assert rows < NEW_ROWS and len(rows) > 900 and 540 not in dict(rows)
        cluster.run("verify")


def test_a_dump_has_an_index_that_waits_for_its_check():
    with upgraded("released") as cluster:
        dump = subprocess.run(["pg_dump", "--table=doubled", cluster.dsn], capture_output=True, text=True, check=True).stdout
        assert cluster.sql("SELECT count(*) FROM pg_index WHERE indrelid = 'doubled'::regclass AND indcheckxmin") == [(1,)]
        assert "UNIQUE" in dump
