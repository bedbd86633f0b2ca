import re
import signal

from harness import eventually, run_spillway

from .tools import restore_and_ask


def test_until_takes_the_time_of_a_backup_that_was_taken_without_a_primary(start_cluster, tmp_path):
    backup, archive = tmp_path / "monday", tmp_path / "archive"
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=archive)
    cluster.sql("CREATE TABLE entry AS SELECT 1 AS id")
    primary = cluster.primary()["name"]
    cluster.signal(primary, signal.SIGTERM)
    eventually(lambda: cluster.node(primary)["pid"] is None)
    cluster.run("backup", "--to", backup)
    cluster.up()
    cluster.sql("INSERT INTO entry VALUES (2)")
    printed = re.search(r"\d{4}-\S+Z", run_spillway("check-backup", "--from", backup).stdout)[0]
    done, rows = restore_and_ask("SELECT id FROM entry", "--from", backup, "--from-archive", archive, "--until", printed)
    assert rows == [(1,)], done.stderr
