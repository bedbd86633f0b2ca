"""vacuumdb names every table of the database, those of the catalog too."""
import pytest

from .tools import run


@pytest.mark.parametrize("flags", ["", "--analyze-only", "--analyze-in-stages", "--analyze --freeze --jobs=2", "--full"])
def test_vacuumdb_does_a_whole_database(dsn, connection, flags):
    connection.execute("DROP TABLE IF EXISTS payment CASCADE; CREATE TABLE payment (id serial PRIMARY KEY)")
    connection.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM payment")
    assert "public.payment" in run("vacuumdb", "--echo", *flags.split(), f"--dbname={dsn}")
