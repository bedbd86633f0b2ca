"""No command takes an address for a relative path, and so leaves on this machine what was meant to leave it."""
import pytest

from harness import Cluster, run_spillway

ADDRESS = "nosuchscheme://bucket/ledger"


@pytest.fixture(autouse=True)
def empty_directory(tmp_path, monkeypatch):
    (tmp_path / "here").mkdir()
    monkeypatch.chdir(tmp_path / "here")
    return tmp_path / "here"


def assert_refused(empty_directory, *words):
    done = run_spillway(*words, check=False)
    assert done.returncode == 2 and f"{ADDRESS}: such an address is not supported" in done.stderr, done.stderr
    assert not list(empty_directory.iterdir())


@pytest.mark.parametrize("command", [("backup", "--to"), ("configure", "--archive")])
def test_a_running_cluster_is_not_copied_to_an_unknown_scheme(cluster, empty_directory, command):
    assert_refused(empty_directory, *command, ADDRESS, "--dir", cluster.directory)


@pytest.mark.parametrize("words", [
    "up --dir new --archive", "restore --dir new --from", "restore --dir new --from monday --from-archive",
    "restore --dir new --from monday --archive", "check-backup --from", "expire-backups --keep 1 --in",
    "expire-backups --keep 1 --in daily --archive", "backup-server --listen 127.0.0.1:1 --dir",
    "storage --listen 127.0.0.1:1 --dir new --archive", "storage --listen 127.0.0.1:1 --dir new --restore"])
def test_nor_does_any_other_flag_take_one(empty_directory, words):
    assert_refused(empty_directory, *words.split(), ADDRESS)


def test_nor_a_configuration_file(empty_directory, tmp_path):
    (tmp_path / "spillway.toml").write_text(f'[storage]\narchive = "{ADDRESS}"\n')
    assert_refused(empty_directory, "storage", "--config", tmp_path / "spillway.toml", "--listen", "127.0.0.1:1", "--dir", "new")


def test_a_directory_of_such_a_name_can_be_meant(cluster):
    for day in "monday", "tuesday":
        cluster.run("backup", "--to", f"./{ADDRESS}/{day}", "--incremental")
    assert "bases" in run_spillway("check-backup", "--from", f"./{ADDRESS}/tuesday").stdout
    run_spillway("expire-backups", "--in", f"./{ADDRESS}", "--keep", 1)


def test_up_makes_no_directory_for_an_archive_on_servers(machines, empty_directory):
    with Cluster(memory_nodes=0, standbys=0, archive=f"{machines.servers}/archive"):
        assert not list(empty_directory.iterdir())
