"""A new database on a publisher, and one in a cluster that subscribes to it."""
import contextlib

import psycopg
from psycopg import sql
from psycopg.conninfo import make_conninfo

from harness import eventually


def run_on(dsn, text):
    with eventually(lambda: psycopg.connect(dsn, autocommit=True), tolerate=psycopg.OperationalError) as session:
        cursor = session.execute(text)
        return cursor.fetchall() if cursor.description else None


class Pair:
    """The databases, the subscription and its slot have the same name. The publication is `p`."""

    def __init__(self, publisher_dsn, cluster, name):
        self.cluster, self.name = cluster, name
        for dsn in publisher_dsn, cluster.dsn:
            run_on(dsn, f"CREATE DATABASE {name}")
        self.source_dsn, self.target_dsn = make_conninfo(publisher_dsn, dbname=name), make_conninfo(cluster.dsn, dbname=name)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.suppress(psycopg.Error):
            self.target(f"DROP SUBSCRIPTION IF EXISTS {self.name}")

    def source(self, text):
        return run_on(self.source_dsn, text)

    def target(self, text):
        return run_on(self.target_dsn, text)

    def both(self, text):
        self.source(text)
        self.target(text)

    def alter(self, action):
        self.target(f"ALTER SUBSCRIPTION {self.name} {action}")

    def subscribe(self, published="FOR ALL TABLES", options=""):
        if published:
            self.source(f"CREATE PUBLICATION p {published}")
        self.target(f"CREATE SUBSCRIPTION {self.name} CONNECTION {sql.quote(self.source_dsn)} PUBLICATION p {options}")

    def state(self):
        return self.target("SELECT state, error, detail FROM spillway_subscriptions")[0]

    def catch_up(self):
        (end,), = self.source("SELECT pg_logical_emit_message(true, 'end', '')::text")
        is_past = f"SELECT confirmed_flush_lsn > '{end}' FROM pg_replication_slots WHERE slot_name = '{self.name}'"
        try:
            eventually(lambda: self.source(is_past)[0][0]
                       and self.target("SELECT coalesce(bool_and(srsubstate = 'r'), true) FROM pg_subscription_rel")[0][0])
        except AssertionError as late:
            raise AssertionError(self.state()) from late

    def await_error(self, part):
        try:
            return eventually(lambda: part in ((state := self.state())[1] or "") and state)
        except AssertionError as late:
            raise AssertionError(self.state()) from late

    def assert_same(self, *tables):
        self.catch_up()
        for table in tables:
            rows = f"SELECT whole::text FROM {table} whole"
            assert sorted(self.target(rows)) == sorted(self.source(rows)), table
