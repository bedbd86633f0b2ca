"""The definitions of 0.4.0 that use a table's row type hold its columns still (RW3 in src/sql/ddl/relation_rows.h)."""
import re
import subprocess

import pytest
from psycopg import errors

from .unpacked import old_cluster

# For each table, how the error names the definition, and what removes that.
HOLDERS = {
    "built": ("view builds_a_row", "DROP VIEW builds_a_row"),
    "indexed": ("index by_row of table indexed", "DROP INDEX by_row"),
    "stale": ("index lacks_row_one of table stale", "DROP INDEX lacks_row_one"),
    "checked_type": ("constraint by_row_type of table checked", "ALTER TABLE checked DROP CONSTRAINT by_row_type"),
    "generated_type": ("column g of table generated", "ALTER TABLE generated ALTER g DROP EXPRESSION"),
    "default_type": ("column x of table defaulted", "ALTER TABLE defaulted ALTER x DROP DEFAULT"),
}
CHANGES = ["ADD c int", "DROP a CASCADE", "DROP a CASCADE, ADD a int", "RENAME a TO c", "ALTER a TYPE bigint"]


@pytest.mark.parametrize("old", ["2e74e7a8-stopped"], indirect=True)
def test_they_are_named_by_a_restored_dump_and_by_each_change_of_the_columns(old):
    with old_cluster(old) as cluster, cluster, cluster.connect(options="-c search_path=old") as owner:
        owner.execute("CREATE DATABASE trial")
        dump = subprocess.run(["pg_dump", "--schema-only", "--schema=old", cluster.dsn], capture_output=True, text=True, check=True).stdout
        trial = subprocess.run(["psql", "-Xqb", f"{cluster.dsn} dbname=trial"], input=dump, capture_output=True, text=True, check=True)
        refused = re.findall(r"is not supported.*?STATEMENT:  CREATE (?:UNIQUE )?\w+ (\S+)", trial.stderr, re.DOTALL)
        assert sorted(refused) == ["by_row", "lacks_row_one", "old.builds_a_row", "old.checked", "old.defaulted", "old.generated"]

        with pytest.raises(errors.FeatureNotSupported, match="row type"):
            owner.execute("CREATE TABLE copied (LIKE checked INCLUDING ALL)")
        owner.execute("CREATE TABLE copied (LIKE checked); ALTER TABLE checked ADD z int; ALTER TABLE viewed ADD c int")
        for table, (title, removal) in HOLDERS.items():
            for change in CHANGES:
                with pytest.raises(errors.FeatureNotSupported, match=f"{title} uses its row type"):
                    owner.execute(f"ALTER TABLE {table} {change}")
            owner.execute(f"ALTER TABLE {table} ALTER a SET DEFAULT 0; {removal}; ALTER TABLE {table} ADD c int")
