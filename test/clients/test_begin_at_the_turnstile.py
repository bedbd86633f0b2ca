"""What a client with autocommit off has rolled back is not committed, also if it had to wait for its turn."""
import contextlib
import subprocess
import time
from pathlib import Path

import pytest

PLACES = 128


def rows_after_rollback(start_cluster, crowd_size, options):
    cluster = start_cluster(standbys=0, database_workers=1)
    cluster.sql("CREATE TABLE t (id int); CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 0)")
    url = "jdbc:postgresql://{host}:{port}/{dbname}?user={user}&password={password}&".format(**cluster.login()) + options
    with contextlib.ExitStack() as stack:
        holder, *crowd = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(crowd_size + 1)]
        holder.execute("BEGIN; UPDATE hot SET n = 1")
        client = subprocess.Popen(["java", "-cp", "/usr/share/java/postgresql.jar", Path(__file__).with_name("Rollback.java"), url],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert client.stdout.readline() == "ready\n"
        for each in crowd:
            each.pgconn.send_query(b"UPDATE hot SET n = n + 1")
        time.sleep(0.01)
        said = client.communicate("\n")[0]
        print("JDBC said", said)
        assert said.endswith("rolled back\n")
    return cluster.sql("TABLE t")


@pytest.mark.parametrize("mode", ["extendedForPrepared", "simple"])
def test_what_jdbc_rolls_back_is_not_committed(start_cluster, mode):
    assert rows_after_rollback(start_cluster, PLACES + 10, f"preferQueryMode={mode}") == []
