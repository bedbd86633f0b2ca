"""A limit on the size of files (ulimit -f) is met like a full disk."""
import resource

import psycopg
import pytest

from .tools import verifier_of


def test_a_readers_sort_does_not_kill_the_primary(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql(f"CREATE USER analyst PASSWORD '{verifier_of('a')}' IN ROLE pg_read_all_data")
    resource.prlimit(cluster.primary()["pid"], resource.RLIMIT_FSIZE, (4 << 20, 4 << 20))
    sort = "SELECT count(wide) FROM (SELECT n, repeat('x', 1000) || n AS wide FROM generate_series(1, {}) n ORDER BY -n) s"
    with cluster.connect(user="analyst", password="a") as reader:
        reader.execute("SET work_mem = '256kB'")
        with pytest.raises(psycopg.errors.DiskFull):
            reader.execute(sort.format(20_000))
        assert reader.execute(sort.format(500)).fetchall() == [(500,)]
