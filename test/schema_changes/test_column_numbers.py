"""Drivers cache what they know of a column by its table's OID and its number, so that pair never names another."""
import psycopg
import pytest


def numbers(cluster):
    with cluster.connect() as connection:
        result = connection.execute("SELECT * FROM t").pgresult
        return {result.fname(i).decode(): result.ftablecol(i) for i in range(result.nfields)}


def test_numbers_outlast_a_rewrite_and_a_failover(start_cluster):
    cluster = start_cluster(memory_nodes=0)
    cluster.sql("CREATE TABLE t (a int, b int, c int, d int)")
    cluster.sql("ALTER TABLE t DROP d, DROP a")
    cluster.sql("ALTER TABLE t ALTER b TYPE text")
    assert numbers(cluster) == {"b": 2, "c": 3}
    cluster.kill(cluster.primary()["name"])
    cluster.sql("ALTER TABLE t ADD d int")
    assert numbers(cluster) == {"b": 2, "c": 3, "d": 5}


def test_a_table_that_has_used_up_the_numbers_takes_no_further_column(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.sql("CREATE TABLE t (a int)")
    for count in [1500] * 21 + [1265]:
        for action in "ADD c{} int", "DROP c{}":
            cluster.sql("ALTER TABLE t " + ", ".join(map(action.format, range(count))))
    cluster.sql("ALTER TABLE t ADD last int")
    assert numbers(cluster) == {"a": 1, "last": 32767}
    with pytest.raises(psycopg.errors.TooManyColumns):
        cluster.sql("ALTER TABLE t ADD more int")
