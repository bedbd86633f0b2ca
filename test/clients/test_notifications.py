"""LISTEN and NOTIFY, with the same expectations of PostgreSQL."""
import select

import psycopg
import pytest


class Listener:
    def __init__(self, connection):
        self.connection, self._heard = connection, []
        connection.add_notify_handler(lambda notification: self._heard.append(notification.payload))
        connection.execute("LISTEN jobs")

    def until(self, last):
        """Sends nothing meanwhile."""
        wire = self.connection.pgconn
        while last not in self._heard:
            assert select.select([wire.socket], [], [], 30)[0], self._heard
            wire.consume_input()
            while notification := wire.notifies():
                self._heard.append(notification.extra.decode())
        heard, self._heard = self._heard, []
        return heard


@pytest.fixture(params=["dsn", "postgres_dsn"])
def pair(request):
    server = request.getfixturevalue(request.param)
    with psycopg.connect(server, autocommit=True) as sender, psycopg.connect(server, autocommit=True) as other:
        yield sender, Listener(other)


def test_only_what_commits_arrives_and_only_once(pair):
    sender, listener = pair
    sender.execute("BEGIN; NOTIFY jobs, 'rolled back'; ROLLBACK")
    sender.execute("""BEGIN; NOTIFY jobs, 'a'; SAVEPOINT s; NOTIFY jobs, 'undone'; ROLLBACK TO s; NOTIFY other, 'unheard';
                      SELECT pg_notify('jobs', p) FROM unnest(ARRAY['b', 'a', NULL]) p; COMMIT""")
    sender.execute("DO $$ BEGIN NOTIFY jobs, 'caught'; RAISE 'x'; EXCEPTION WHEN OTHERS THEN NOTIFY jobs, 'last'; END $$")
    assert listener.until("last") == ["a", "b", "", "last"]


def test_a_listener_hears_itself_and_nothing_from_while_it_was_away(pair):
    sender, listener = pair
    listener.connection.execute("UNLISTEN *")
    sender.execute("NOTIFY jobs, 'missed'")
    listener.connection.execute("LISTEN jobs; NOTIFY jobs, 'own'")
    with listener.connection.transaction():
        sender.execute("NOTIFY jobs, 'held'")
        listener.connection.execute("SELECT pg_sleep(0.05)")
        assert listener.until("own") == ["own"]
    assert listener.until("held") == ["held"]


def test_those_of_writes_arrive_in_order(pair):
    sender, listener = pair
    writer = Listener(sender)
    sender.execute("DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (n int)")
    for n in range(50):
        sender.execute("INSERT INTO jobs VALUES (%s) RETURNING pg_notify('jobs', n::text)", [n])
    assert listener.until("49") == writer.until("49") == [str(n) for n in range(50)]
    sender.execute("DROP TABLE jobs")


def test_a_stuck_listener_holds_nobody_up_and_learns_of_its_loss(dsn):
    with psycopg.connect(dsn, autocommit=True) as sender, psycopg.connect(dsn, autocommit=True) as stuck:
        stuck.execute("LISTEN jobs")
        stuck.execute("BEGIN")
        for _ in range(20):
            sender.execute("SELECT count(pg_notify('jobs', n || repeat('x', 7900))) FROM generate_series(1, 500) n")
        with pytest.raises(psycopg.OperationalError):
            stuck.execute("COMMIT")
            stuck.execute("SELECT")


def test_a_listener_hears_all_of_one_large_commit(pair):
    sender, listener = pair
    sender.execute("SELECT count(pg_notify('jobs', n || repeat('x', 7000))) FROM generate_series(1, 3000) n; NOTIFY jobs, 'end'")
    assert len(listener.until("end")) == 3001
