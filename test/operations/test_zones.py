"""The stand-ins with which one machine imitates zones, and storage at full size."""
import random
import time
from collections import Counter

import pytest

from harness import eventually, run_spillway
from harness.writers import Writers

ROUND_TRIP_S = 0.04


def zones_of(cluster, *roles):
    return Counter(node["zone"] for node in cluster.status()["nodes"] if node["role"] in roles)


@pytest.mark.slow
def test_a_cluster_in_three_distant_zones_outlives_the_zone_of_its_primary(start_cluster):
    cluster = start_cluster(zones=3, zone_round_trip=f"{ROUND_TRIP_S}s", tls=True)
    cluster.run("add-memory")
    cluster.run("replace-storage", "storage-1")
    assert zones_of(cluster, "primary", "standby") == Counter(["zone-a", "zone-b"])
    assert zones_of(cluster, "memory") == {"zone-a": 3, "zone-b": 2}
    for role in "storage", "etcd":
        assert zones_of(cluster, role) == Counter(["zone-a", "zone-b", "zone-c"])

    with cluster.connect() as connection:
        connection.execute("CREATE TABLE note (id int PRIMARY KEY)")
        for number in range(10):
            start = time.monotonic()
            connection.execute("INSERT INTO note VALUES (%s)", [number])
            assert time.monotonic() - start >= ROUND_TRIP_S  # A majority includes a keeper in another zone.

    lost_zone = cluster.primary()["zone"]
    for node in cluster.status()["nodes"]:
        if node["zone"] == lost_zone:
            cluster.kill(node["name"])
    assert cluster.sql("SELECT count(*) FROM note") == [(10,)]
    cluster.run("add-memory")  # A newcomer is found through etcd, so that has kept its majority.
    cluster.up()
    eventually(lambda: cluster.status()["health"] == "healthy")


@pytest.mark.slow
@pytest.mark.timing
@pytest.mark.parametrize("round_trip", ["30ms", "100ms", "140ms"])
def test_a_switchover_on_a_long_link_changes_the_primary_once(start_cluster, round_trip):
    cluster = start_cluster(zones=3, zone_round_trip=round_trip)
    with Writers(cluster, count=16) as writers:
        for _ in range(2):
            eventually(lambda: cluster.status()["health"] == "healthy")
            successor, epoch = cluster.nodes("standby")[0]["name"], cluster.status()["epoch"]
            assert cluster.run("switchover").stdout == f"{successor} leads now.\n"
            writers.make_progress(400)
            assert (cluster.primary()["name"], cluster.status()["epoch"]) == (successor, epoch + 1)


def test_storage_sends_no_more_pages_than_its_rate_allows(start_cluster):
    rate = 200
    cluster = start_cluster(slow_storage=True, slow_storage_rate=rate, memory_nodes=0, standbys=0, local_cache="2MiB")
    cluster.sql("CREATE TABLE wide (id int PRIMARY KEY, filler text)")
    cluster.sql("INSERT INTO wide SELECT n, repeat('x', 1000) FROM generate_series(1, 6000) n")
    start, before = time.monotonic(), cluster.counters()["storage_reads"]
    assert cluster.sql("SELECT count(*) FROM wide") == [(6000,)]
    assert 100 < cluster.counters()["storage_reads"] - before <= rate * (time.monotonic() - start)


@pytest.mark.parametrize("flags, complaint", [
    (["--slow-storage-rate=1250"], "requires --slow-storage"),
    (["--zone-round-trip=2ms"], "requires --zones"),
    (["--zones=3", "--zone-round-trip=2"], "such as 500us or 2ms"),
    (["--zones=0"], "--zones"),
])
def test_flags_that_make_no_sense_are_refused(tmp_path, flags, complaint):
    done = run_spillway("up", "--dir", tmp_path / "cluster", *flags, check=False)
    assert done.returncode != 0 and complaint in done.stderr
    assert not (tmp_path / "cluster").exists()


@pytest.mark.slow
def test_a_standby_whose_pool_is_full_gets_the_pages_that_the_primary_only_reads(start_cluster):
    cluster = start_cluster(zones=2, memory_nodes=1, local_cache="1MiB", remote_memory="16MiB")
    hot_rows, hot_pages = 1000, 200

    def read_hot_rows():
        with cluster.connect() as connection:
            for number in random.Random(1).sample(range(1, hot_rows + 1), hot_rows):
                assert connection.execute("SELECT length(body) FROM hot WHERE id = %s", [number]).fetchall() == [(3000,)]

    def pages_sent_to_the_standby():
        read_hot_rows()
        return cluster.metrics(standby["name"])["spillway_standby_refilled_pages_total"]

    eventually(lambda: cluster.nodes("standby")[0]["warm"])
    standby = cluster.nodes("standby")[0]
    body = "(SELECT string_agg(left(md5(n || '.' || part), 30), '') FROM generate_series(1, 100) part)"  # No memory node can compress it.
    for table, rows in ("hot", hot_rows), ("cold", 20_000):  # The second pushes the first out of both pools.
        cluster.sql(f"CREATE TABLE {table} (id int PRIMARY KEY, body text)")
        cluster.sql(f"INSERT INTO {table} SELECT n, {body} FROM generate_series(1, {rows}) n")
    # Before any read, since a slow one is still running when its pages arrive.
    before = cluster.metrics(standby["name"])["spillway_standby_refilled_pages_total"]
    eventually(lambda: pages_sent_to_the_standby() >= before + 0.9 * hot_pages)

    for node in cluster.status()["nodes"]:
        if node["zone"] != standby["zone"] and node["role"] in ("primary", "memory"):
            cluster.kill(node["name"])
    read_hot_rows()
    assert cluster.counters()["storage_reads"] < hot_pages / 4
