import os

import psycopg
import pytest

from postgres import Postgres

from .twins import Twins


@pytest.fixture(params=range(int(os.environ.get("SPILLWAY_SEEDS", 1))))
def seed(request):
    """SPILLWAY_SEEDS=100 searches a hundred times as far. `make test` takes ten."""
    return request.param


@pytest.fixture(scope="module")
def spillway_dsn(cluster):
    return cluster.dsn


@pytest.fixture(scope="module")
def postgres_dsn():
    with Postgres() as postgres:
        yield postgres.dsn


@pytest.fixture
def twins(spillway_dsn, postgres_dsn):
    with psycopg.connect(spillway_dsn) as spillway, psycopg.connect(postgres_dsn) as postgres:
        yield Twins(spillway, postgres)
    for dsn in (spillway_dsn, postgres_dsn):
        with psycopg.connect(dsn) as connection:
            schemas = connection.execute("SELECT oid::regnamespace::text FROM pg_namespace "
                                         "WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'")
            for (schema,) in schemas.fetchall():
                connection.execute(f"DROP SCHEMA {schema} CASCADE")
            connection.execute("CREATE SCHEMA public; COMMENT ON SCHEMA public IS 'standard public schema'")
