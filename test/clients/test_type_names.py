"""Drivers look types up by their names in pg_type."""


def test_an_array_type_has_a_name_of_its_own(connection):
    with connection.transaction(force_rollback=True):
        for name in "a", "_a", "___a", "_":
            connection.execute(f"CREATE TABLE {name} (id int)")
        assert connection.execute("SELECT typname FROM pg_type GROUP BY typname, typnamespace HAVING count(*) > 1").fetchall() == []
