"""A statement keeps the types of its parameters when the schema changes. A new Parse of its text must not inherit them."""
import pytest

INSERT = "INSERT INTO payment VALUES (%s, %s)"
CHANGES = {"alter": "ALTER TABLE payment ALTER v TYPE {}",
           "recreate": "DROP TABLE payment; CREATE TABLE payment (id int PRIMARY KEY, v {})"}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("old, new, plain, value, stored", [
    ("date", "timestamp", "2024-01-01", "2024-03-01 10:30:00", "2024-03-01 10:30:00"),
    ("timestamp", "timestamptz", "2024-01-01", "2024-03-01 10:30:00+09", "2024-03-01 01:30:00+00"),
    ("float8", "numeric", "1", "12345678901234567.89", "12345678901234567.89"),
    ("int", "bigint", "1", "3000000000", "3000000000")])
def test_a_new_parse_has_the_new_types(cluster, change, old, new, plain, value, stored):
    cluster.sql("DROP TABLE IF EXISTS payment")
    cluster.sql(f"CREATE TABLE payment (id int PRIMARY KEY, v {old})")
    with cluster.connect() as migrator, cluster.connect() as application:
        application.execute("SET TIME ZONE 'UTC'")
        for row in range(10):  # psycopg prepares a statement when it has run five times.
            application.execute(INSERT, [row, plain])
        migrator.execute(CHANGES[change].format(new))
        application.execute(INSERT, [10, plain])
        application.execute(INSERT, [11, value], prepare=False)
        assert application.execute("SELECT v::text FROM payment WHERE id = 11").fetchone() == (stored,)
