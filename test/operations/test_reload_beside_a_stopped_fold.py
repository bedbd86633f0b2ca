"""TRUNCATE ends a fold that a quarantined leaf has stopped (OF6), so the table can be loaded again in the same transaction."""
import signal
import subprocess

import pytest

from harness import SPILLWAY, eventually

STORAGE = [f"storage-{number}" for number in range(3)]
LOAD = "INSERT INTO victim SELECT id, repeat('z', 1000) FROM generate_series(1, {}) id"


def stop_a_fold_by_damage(cluster):
    cluster.sql("CREATE TABLE victim (id int PRIMARY KEY, memo text)")
    cluster.sql("""INSERT INTO victim SELECT id, CASE id WHEN 36000 THEN 'the row to look for' ELSE repeat('x', 100) END
                   FROM generate_series(35001, 36000) id""")
    for name in STORAGE:
        cluster.signal(name, signal.SIGUSR1)  # The log fills before the fold is through.
    cluster.sql(f"BEGIN; {LOAD.format(35000)}; UPDATE victim SET memo = 'new' WHERE id > 35000; COMMIT")
    cluster.kill("database-0")
    for name in STORAGE:
        cluster.signal(name, signal.SIGUSR2)
    subprocess.run([SPILLWAY.parent / "append_bad_redo", cluster.directory, "the row to look for"], check=True, capture_output=True)
    cluster.up()
    eventually(lambda: "is quarantined" in (cluster.directory / "logs" / "database-0.log").read_text())


@pytest.mark.parametrize("rows, statements", [
    pytest.param(10, "TRUNCATE victim; COMMIT; BEGIN; {}; CREATE INDEX ON victim (memo)", id="control"),
    pytest.param(10, "TRUNCATE victim; {}; CREATE INDEX ON victim (memo)", id="index")])
def test_a_truncated_table_is_loaded_again_in_the_same_transaction(start_cluster, rows, statements):
    cluster = start_cluster(log_limit="64MiB", standbys=0)
    stop_a_fold_by_damage(cluster)
    cluster.sql(f"BEGIN; {statements.format(LOAD.format(rows))}; COMMIT")
    assert cluster.sql("SELECT count(*) FROM victim") == [(rows,)]
    cluster.run("verify")
