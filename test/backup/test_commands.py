"""Small ways in which a command exits with 0, and has not done what it was asked to."""
import shutil
import subprocess
import time

from harness import SPILLWAY, PortBlock, eventually, run_spillway
from harness.marks import known_bug

from .tools import is_archived, restore_and_ask


@known_bug("backup 18")
def test_up_makes_no_empty_database_of_a_killed_restore(tmp_path):
    """A restore that is killed while it opens the backup, which takes a minute if a server is down, leaves an empty
    directory. docs/backup.md: "If the command is killed, no node starts from what is left"."""
    with PortBlock() as ports:
        flags = ["--dir", tmp_path / "ledger", "--port", str(ports.first), "--memory-nodes", "0", "--database-workers", "2"]
        with subprocess.Popen([SPILLWAY, "restore", "--from", f"spillway://127.0.0.1:{ports.first + 400}/daily/monday", *flags]) as restore:
            time.sleep(3)
            restore.kill()
        was_begun = (tmp_path / "ledger").exists()
        up = run_spillway("up", *flags, check=False)
        run_spillway("down", "--dir", tmp_path / "ledger", check=False)
    assert not was_begun or up.returncode != 0, up.stdout


@known_bug("backup 18")
def test_an_empty_name_for_the_archive_is_not_taken_for_no_archive(start_cluster, tmp_path):
    """As with `--from-archive "$ARCHIVE"` where that is not set. The archive and --until are both ignored."""
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive")
    cluster.sql("CREATE TABLE entry (memo text)")
    cluster.run("backup", "--to", tmp_path / "backup")
    cluster.sql("INSERT INTO entry VALUES ('paid in full')")
    eventually(lambda: is_archived(tmp_path / "archive", "paid in full"))
    [(now,)] = cluster.sql("SELECT now()::text")
    done, rows = restore_and_ask("SELECT * FROM entry", "--from", tmp_path / "backup", "--from-archive", "", "--until", now)
    assert done.returncode != 0, f"{done.stdout}{rows}"


@known_bug("backup 18")
def test_down_does_not_claim_to_have_stopped_what_runs(start_cluster, tmp_path):
    """The pid files never change, so whatever cleans old files out of /var/tmp removes them from a running cluster."""
    cluster = start_cluster(memory_nodes=0, standbys=0)
    with cluster.connect() as connection:
        shutil.move(cluster.directory / "run", tmp_path / "run")
        down = cluster.run("down", check=False)
        shutil.move(tmp_path / "run", cluster.directory / "run")
        if down.returncode == 0:
            try:
                connection.execute("CREATE TABLE still_running (id int)")
            except Exception:
                return
            raise AssertionError(f"it still commits, after: {down.stdout}")


@known_bug("backup 18")
def test_credentials_does_not_overwrite_the_key_of_a_node(tmp_path):
    """It refuses to make a new master secret beside administrator.key, but not beside the file of any other role."""
    run_spillway("credentials", "--to", tmp_path / "ledger-keys")
    (tmp_path / "etc").mkdir()
    key = tmp_path / "etc/storage.key"
    shutil.copy(tmp_path / "ledger-keys/storage.key", key)
    run_spillway("credentials", "--to", tmp_path / "etc", check=False)
    is_as_it_was = key.read_text() == (tmp_path / "ledger-keys/storage.key").read_text()
    assert is_as_it_was
