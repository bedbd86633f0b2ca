"""What needs several sessions. The rest is in test/differential/scripts/materialized_views.sql."""
from concurrent.futures import ThreadPoolExecutor


def test_readers_see_whole_contents_while_refreshes_race(cluster):
    cluster.sql("""CREATE TABLE purse AS SELECT id, 0 AS cents FROM generate_series(1, 50) id;
                   CREATE MATERIALIZED VIEW purses AS TABLE purse; CREATE UNIQUE INDEX ON purses (id)""")

    def repeat(statement):
        with cluster.connect() as connection:
            for _ in range(40):
                connection.execute(statement)
                assert connection.execute("SELECT count(*), sum(cents) FROM purses").fetchone() == (50, 0)

    with ThreadPoolExecutor(5) as threads:
        list(threads.map(repeat, ["UPDATE purse SET cents = cents + 2 * id - 51",
                                  *[f"REFRESH MATERIALIZED VIEW {how} purses" for how in ["", "CONCURRENTLY"] * 2]]))
    cluster.sql("DROP TABLE purse CASCADE")
