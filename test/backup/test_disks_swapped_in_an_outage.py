"""`restore --until` a time around an outage from which keepers came back with old or empty disks."""
import datetime
import shutil
import signal
import subprocess
import time

from harness import Cluster, eventually
from harness.operators_word import up_on_trust

from .tools import restore_and_ask


def now():
    return datetime.datetime.now(datetime.UTC).isoformat()


def wait_for_health(cluster):
    eventually(lambda: cluster.status()["health"] == "healthy")


def test_a_time_before_a_clean_stop_is_restored_although_a_disk_was_then_replaced(tmp_path):
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    with Cluster(memory_nodes=0, standbys=0, archive=archive) as cluster:
        cluster.sql("CREATE TABLE entry (id int)")
        cluster.run("backup", "--to", backup)
        cluster.sql("INSERT INTO entry VALUES (1)")
        time.sleep(2)  # More than clocks may differ by, on either side.
        until = now()
        time.sleep(2)
        cluster.run("down")
        shutil.rmtree(cluster.directory / "storage-0")
        up_on_trust(cluster)
        wait_for_health(cluster)
        cluster.sql("INSERT INTO entry VALUES (2)")
    done, rows = restore_and_ask("SELECT id FROM entry", "--from", backup, "--from-archive", archive, "--until", until)
    assert rows == [(1,)], done.stderr


def test_a_restore_has_what_was_acknowledged_after_two_of_five_came_back_with_old_disks(tmp_path):
    backup, archive, commits = tmp_path / "backup", tmp_path / "archive", 30
    away, majority = ["storage-0", "storage-1"], ["storage-2", "storage-3", "storage-4"]
    with Cluster(memory_nodes=0, standbys=0, storage_nodes=5, archive=archive) as cluster:
        cluster.sql("CREATE TABLE entry (id int)")
        cluster.run("backup", "--to", backup)
        wait_for_health(cluster)
        for name in majority[:2]:
            cluster.signal(name, signal.SIGSTOP)
            subprocess.run(["cp", "-a", cluster.directory / name, tmp_path / name], check=True)
            cluster.signal(name, signal.SIGCONT)
        time.sleep(2)  # More than clocks may differ by, as are the two below.
        for name in away:
            cluster.signal(name, signal.SIGSTOP)
        with cluster.connect() as connection:
            for id in range(commits):
                time.sleep(0.02)  # So that the commits span several turns of the archivers.
                connection.execute("INSERT INTO entry VALUES (%s)", (id,))
        for name in majority:
            cluster.signal(name, signal.SIGKILL)
        time.sleep(2)
        until = now()
        time.sleep(1)
        for name in majority[:2]:
            shutil.rmtree(cluster.directory / name)
            (tmp_path / name).rename(cluster.directory / name)
        for name in away:
            cluster.signal(name, signal.SIGCONT)
        cluster.up()
        wait_for_health(cluster)
        assert cluster.sql("SELECT count(*) FROM entry") == [(commits,)]
        time.sleep(2)
    done, rows = restore_and_ask("SELECT count(*) FROM entry", "--from", backup, "--from-archive", archive, "--until", until)
    assert rows == [(commits,)], done.stderr
