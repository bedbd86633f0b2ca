"""The names that views of 0.4.0 hold in literals become ids, and their whole rows need no column."""
import psycopg
import pytest

from harness import eventually
from harness.marks import needs_root

from .unpacked import old_cluster


@needs_root
@pytest.mark.parametrize("old", ["2e74e7a8-stopped"], indirect=True)
def test_old_views_follow_what_they_name(old):
    with old_cluster(old) as cluster, cluster:
        eventually(lambda: "the check after the upgrade has ended" in cluster.logs())
        query = "SELECT * FROM old.names_a_type t, old.names_a_function f, old.names_a_schema s"
        before = cluster.sql(query)
        cluster.sql("""ALTER TYPE old.state RENAME TO moved; CREATE TYPE old.state AS ENUM ('other');
                       ALTER FUNCTION old.answer RENAME TO moved; ALTER TABLE old.viewed DROP a CASCADE""")
        assert cluster.sql(query) == before
        assert "'old.moved'::regtype" in cluster.sql("SELECT pg_get_viewdef('old.names_a_type')")[0][0]
        assert cluster.sql("TABLE old.whole_rows") == [("(2)", {"b": 2})]
        with pytest.raises(psycopg.errors.DependentObjectsStillExist):
            cluster.sql("DROP TYPE old.moved")
