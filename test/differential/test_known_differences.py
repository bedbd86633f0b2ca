"""Answers that differ from PostgreSQL's, each an entry of docs/known-issues.md."""
import psycopg

from harness.marks import known_bug

from .twins import Twins


@known_bug("a cascade to a temporary table")
def test_another_sessions_cascade_drops_a_temporary_column(twins, spillway_dsn, postgres_dsn):
    twins.check("CREATE TYPE state AS ENUM ('open'); CREATE TEMPORARY TABLE draft (s state)")
    with psycopg.connect(spillway_dsn) as spillway, psycopg.connect(postgres_dsn) as postgres:
        try:
            Twins(spillway, postgres).check("DROP TYPE state CASCADE")
            twins.check("TABLE draft")
        finally:
            twins.check("DROP TABLE draft")
