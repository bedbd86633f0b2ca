"""Who leads, while processes die, freeze and stop. Clients write throughout, and lose nothing."""
import shutil
import signal
import subprocess

import psycopg
import pytest

from harness import Writers, eventually


def wait_for_successor(cluster, old):
    return eventually(lambda: [node for node in cluster.nodes("primary") if node["name"] != old])[0]["name"]


def test_a_standby_turns_clients_away(start_cluster):
    cluster = start_cluster()
    port = cluster.nodes("standby")[0]["client_address"].rsplit(":", 1)[1]
    with pytest.raises(psycopg.OperationalError, match="standby"):
        psycopg.connect(**cluster.login() | {"port": port})


def test_each_killed_primary_is_followed_by_one_of_two_standbys(start_cluster):
    cluster = start_cluster(standbys=2)
    with Writers(cluster) as writers:
        for _ in range(3):
            old = cluster.primary()["name"]
            cluster.kill(old)
            wait_for_successor(cluster, old)
            writers.make_progress()
            cluster.up()


def test_a_frozen_primary_wakes_up_answers_nothing_and_becomes_a_standby(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE t (version int); INSERT INTO t VALUES (1)")
    old = cluster.primary()["name"]
    with cluster.connect() as stale:
        assert stale.execute("SELECT version FROM t").fetchall() == [(1,)]
        cluster.signal(old, signal.SIGSTOP)
        new = wait_for_successor(cluster, old)
        subprocess.run(["psql", "-Xq", cluster.dsn, "-c", "UPDATE t SET version = 2"], check=True)
        stale.pgconn.send_query(b"SELECT version FROM t")
        cluster.signal(old, signal.SIGCONT)
        assert stale.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        stale.close()
    eventually(lambda: cluster.metrics(old)["spillway_leading"] == 0)
    cluster.kill(new)
    assert cluster.sql("SELECT version FROM t") == [(2,)]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_transactions_and_failover_go_on_without_etcd(start_cluster, fault):
    cluster = start_cluster(standbys=2)
    with Writers(cluster) as writers:
        cluster.signal("etcd-0", fault)
        eventually(lambda: cluster.metrics("database-0")["spillway_etcd_reachable"] == 0)
        writers.make_progress()
        assert writers.errors == []
        old = cluster.primary()["name"]
        cluster.kill(old)
        new = wait_for_successor(cluster, old)
        writers.make_progress()
        eventually(lambda: [health for name, health in cluster.metrics(new).items() if "remote_node_health" in name] == [2, 2])


def test_a_wiped_etcd_fills_again_and_disturbs_nobody(start_cluster):
    cluster = start_cluster()
    with Writers(cluster) as writers:
        cluster.kill("etcd-0")
        shutil.rmtree(cluster.node("etcd-0")["data_dir"])
        cluster.up()
        cluster.run("add-memory")
        writers.make_progress()
        assert writers.errors == []
        cluster.kill("database-1")
        shutil.rmtree(cluster.directory / "database-1")
        cluster.up()
        eventually(lambda: cluster.fetch("database-1", "/cluster").count('"name"') == 8, tolerate=OSError)


def test_everything_is_killed_at_once(start_cluster):
    cluster = start_cluster()
    with Writers(cluster) as writers:
        for node in cluster.status()["nodes"]:
            cluster.signal(node["name"], signal.SIGKILL)
        cluster.up()
        writers.make_progress()


def test_a_switchover_goes_to_the_named_standby_or_changes_nothing(start_cluster):
    cluster = start_cluster(standbys=2)
    with Writers(cluster) as writers:
        cluster.signal("database-1", signal.SIGSTOP)
        assert "nothing was handed over" in cluster.run("switchover", "--to", "database-1", check=False).stderr
        assert writers.errors == []
        cluster.signal("database-1", signal.SIGCONT)
        cluster.run("switchover", "--to", "database-2")
        assert cluster.primary()["name"] == "database-2"
        writers.make_progress()


def test_a_primary_that_is_asked_to_stop_hands_over_first(start_cluster):
    cluster = start_cluster()
    with Writers(cluster) as writers:
        cluster.signal("database-0", signal.SIGTERM)
        eventually(lambda: cluster.node("database-0")["pid"] is None)
        assert "database-0 info: database-1 leads now" in cluster.logs()
        assert "database-0 info: stopped" in cluster.logs()
        writers.make_progress()
