"""Idle clients of a real gateway. src/pgwire/dormant/dormant_session_test.cc has each rule."""
from harness import eventually

from .helpers import Fault, connect_through, one, state_of


def await_dormant_sessions(cluster, count):
    eventually(lambda: cluster.metrics(cluster.primary()["name"]).get("spillway_dormant_sessions") == count)


def test_a_dormant_session_keeps_its_own_password_through_a_switchover_and_ends_with_its_login(cluster):
    cluster.sql("CREATE USER sleeper PASSWORD 'first'")
    with connect_through(cluster, user="sleeper", password="first") as client:
        client.execute("ALTER USER sleeper PASSWORD 'second'")
        assert client.execute("SELECT 7", prepare=True).fetchone() == (7,)
        await_dormant_sessions(cluster, 1)
        client.execute("ALTER USER sleeper PASSWORD 'third'")
        with Fault(cluster, "switchover"):
            await_dormant_sessions(cluster, 1)
            assert client.execute("SELECT 7", prepare=True).fetchone() == (7,)
            client.execute("ALTER USER sleeper PASSWORD 'fourth'")
        assert one(client, "SELECT current_user") == "sleeper"
        await_dormant_sessions(cluster, 1)
        cluster.sql("ALTER USER sleeper NOLOGIN")
        await_dormant_sessions(cluster, 0)
        assert state_of(client, "SELECT 1") in ("closed", "57P01")
