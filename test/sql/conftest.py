"""The server that the tests of one file share. With SQL_CASES_ON_POSTGRES=1 it is a stock PostgreSQL 15, which checks what they expect."""
import os

import psycopg
import pytest

from harness import Cluster
from postgres import Postgres


@pytest.fixture(scope="module")
def dsn():
    with Postgres() if os.environ.get("SQL_CASES_ON_POSTGRES") else Cluster() as server:
        yield server.dsn


@pytest.fixture
def connect(dsn):
    """Opens connections in autocommit mode, and closes them after the test."""
    opened = []

    def open_one():
        opened.append(psycopg.connect(dsn, autocommit=True, prepare_threshold=None, sslmode="disable"))
        return opened[-1]

    yield open_one
    for connection in opened:
        connection.close()
