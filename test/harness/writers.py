"""Clients that keep writing while a test breaks things, and remember what was acknowledged."""
import itertools
import random

import psycopg

from .background import Background
from .waiting import eventually


def load_cold_table(cluster, rows, is_random=False):
    """The table `cold`, with rows of a kilobyte that nobody changes. Only random ones do not shrink on disk, or in a full memory node."""
    draws = random.Random(1)
    cluster.sql("CREATE TABLE cold (id int PRIMARY KEY, filler text)")
    with cluster.connect() as connection, connection.cursor().copy("COPY cold FROM STDIN") as copy:
        copy.write("".join(f"{id}\t{draws.randbytes(500).hex() if is_random else 'x' * 1000}\n" for id in range(rows)))


def ids_in(cluster):
    """Those in the table `entry`, which Writers fill."""
    return {id for id, in cluster.sql("SELECT id FROM entry")}


class Writers(Background):
    """`with Writers(cluster) as writers:` ends by checking that the table holds exactly the rows that
    were acknowledged, give or take those whose answer never came."""

    def __init__(self, cluster, count=4):
        super().__init__(self._write, count)
        self._cluster = cluster
        self._ids = itertools.count()
        self.acknowledged, self.unknown, self.errors = set(), set(), []

    def __enter__(self):
        self._cluster.sql("CREATE TABLE entry (id bigint PRIMARY KEY, memo text NOT NULL)")
        super().__enter__()
        self.make_progress()
        return self

    def __exit__(self, failure, *_):
        super().__exit__()
        if failure is None:
            stored = ids_in(self._cluster)
            assert self.acknowledged - stored == set(), "acknowledged rows were lost"
            assert stored - self.acknowledged - self.unknown == set(), "refused rows are visible"

    def make_progress(self, rows=100):
        goal = len(self.acknowledged) + rows
        eventually(lambda: len(self.acknowledged) >= goal)

    def _write(self):
        while not self.stopping.is_set():
            try:
                with self._cluster.try_to_connect() as connection:
                    while not self.stopping.is_set():
                        self._insert(connection, next(self._ids))
            except psycopg.Error:
                self.stopping.wait(0.05)

    def _insert(self, connection, id):
        try:
            connection.execute("INSERT INTO entry VALUES (%s, repeat('x', 500))", (id,))
            self.acknowledged.add(id)
        except psycopg.Error as error:
            self.errors.append(error)
            if connection.broken:
                self.unknown.add(id)
            raise
