"""With a master key no disk shows a row, a wrong key changes nothing, and the key changes under load (N18)."""
import contextlib
import hashlib
import os
import secrets
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import SPILLWAY, Writers, eventually, run_spillway

CARD = "4111-1111-1111-1111"


def write_keys(path, *keys):
    path.write_text("".join(f"{key}\n" for key in keys))
    path.chmod(0o600)
    return path


@pytest.fixture
def key():
    return secrets.token_hex(32)


@pytest.fixture
def key_file(tmp_path, key):
    return write_keys(tmp_path / "master.key", key)


def files_in(directory):
    return [path for path in Path(directory).rglob("*") if path.is_file()]


def temporary_files(cluster, pid=None):
    found = []
    for link in Path(f"/proc/{pid or cluster.primary()['pid']}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            target = os.readlink(link)
            if target.startswith(str(cluster.directory)) and target.endswith("(deleted)"):
                found.append(link)
    return found


def holding(text, paths):
    return [path for path in paths if text.encode() in path.read_bytes()]


def digests(cluster):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in cluster.directory.glob("storage-*/**/*") if path.is_file()}


def master_keys(cluster):
    return {node.get("master_key") for node in cluster.nodes("storage")}


def wait_until_healthy(cluster):
    eventually(lambda: cluster.status()["health"] == "healthy")


def without_the_key(cluster, name):
    command_line = Path(f"/proc/{cluster.node(name)['pid']}/cmdline").read_text().split("\0")[1:-1]
    return [word for word in command_line if not word.startswith("--master-key")]


@contextlib.contextmanager
def running(arguments):
    with subprocess.Popen([SPILLWAY, *arguments], stderr=subprocess.DEVNULL) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def wait_until_barred(cluster, name):
    eventually(lambda: "gets no data, since the cluster is encrypted" in (cluster.node(name).get("trouble") or ""))
    eventually(lambda: cluster.status()["health"] == "degraded")


def spill_the_card(reader):
    reader.execute("SET work_mem = '64kB'")
    reader.execute("DECLARE sorted CURSOR FOR SELECT number, n FROM card, generate_series(1, 200000) n ORDER BY n DESC")
    reader.execute("FETCH 1 FROM sorted")


def post_the_card_by_every_path(cluster):
    cluster.sql("CREATE TABLE card (id int PRIMARY KEY, number text UNIQUE, note text CHECK (note <> 'x'))")
    cluster.sql("CREATE PUBLICATION everything FOR TABLE card")
    cluster.sql("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")
    cluster.sql(f"CREATE VIEW known AS SELECT * FROM card WHERE number = '{CARD}'")
    cluster.sql("INSERT INTO card VALUES (1, %s, %s)", (CARD, (CARD + secrets.token_hex(50)) * 500))
    cluster.sql("UPDATE card SET number = %s WHERE id = 1", (f"new {CARD}",))
    with cluster.connect() as connection:
        with connection.cursor().copy("COPY card FROM STDIN") as copy:
            copy.write("".join(f"{id}\t{CARD}{id}\t{secrets.token_hex(200)}\n" for id in range(2, 50_000)))
        for mistake in (f"INSERT INTO card VALUES (0, '{CARD}2')", f"SELECT '{CARD}'::int", f"SELEC '{CARD}'"):
            with pytest.raises(psycopg.Error):
                connection.execute(mistake)
    cluster.sql("CREATE USER teller PASSWORD 'a password'")


@pytest.mark.parametrize("encrypts", [False, True], ids=["control", "encrypted"])
def test_no_file_shows_a_marked_value(start_cluster, key_file, key, encrypts):
    cluster = start_cluster(storage_nodes=4, log_limit="64MiB", master_key_file=key_file if encrypts else None)
    post_the_card_by_every_path(cluster)
    with cluster.connect(autocommit=False) as reader:
        reader.execute("SET work_mem = '64kB'")
        reader.execute("DECLARE sorted CURSOR FOR SELECT number, note FROM card, generate_series(1, 8) ORDER BY note")
        reader.execute("FETCH 1 FROM sorted")
        spilled = temporary_files(cluster)
        assert sum(path.stat().st_size for path in spilled) > 1_000_000
        assert bool(holding(CARD, spilled)) != encrypts
    eventually(lambda: cluster.node("storage-3")["held_bytes"] > 0)
    assert ("encrypted under master key" in cluster.run("status").stdout) == encrypts
    cluster.run("down")

    files = files_in(cluster.directory)
    showing = {path.suffix or path.name for path in holding(CARD, files)}
    assert showing == set() if encrypts else {".log", "blocks"} <= showing
    assert bool(holding("teller", cluster.directory.glob("storage-*/log/*.log"))) != encrypts
    assert holding(key, files) == []
    cluster.up()
    assert cluster.sql("SELECT count(*) FROM card WHERE number LIKE %s", (f"%{CARD}%",)) == [(49_999,)]
    cluster.run("verify")


def test_a_wrong_or_missing_key_stops_the_node_and_changes_nothing(start_cluster, key_file, key, tmp_path):
    cluster = start_cluster(master_key_file=key_file)
    with Writers(cluster):
        pass
    [needed] = master_keys(cluster)
    without_key = without_the_key(cluster, "storage-0")
    cluster.run("down")
    before = digests(cluster)

    wrong = write_keys(tmp_path / "wrong.key", secrets.token_hex(32))
    for refused in (cluster.run("up", "--master-key-file", wrong, check=False), run_spillway(*without_key, check=False),
                    run_spillway(*without_key, "--master-key-file", wrong, check=False)):
        assert refused.returncode != 0 and f"encrypted under master key {needed}" in refused.stderr
    assert run_spillway(*without_key, "--master-key-command", "exit 3", check=False).returncode == 1, "systemd gives up after a 2"
    key_file.unlink()
    assert str(key_file) in cluster.run("up", check=False).stderr
    for command, complaint in (("exit 3", "exited with 3"), ("echo secret", "no master key"), ("yes", "gives over")):
        refused = cluster.run("up", "--master-key-command", command, check=False)
        assert refused.returncode != 0 and complaint in refused.stderr and "secret" not in refused.stderr
    assert digests(cluster) == before

    moved = write_keys(tmp_path / "moved.key", key.upper() + "\r")
    cluster.up("--master-key-command", f"cat '{moved}'")
    assert cluster.sql("SELECT count(*) FROM entry")[0][0] >= 100


def test_the_key_changes_under_load_and_a_node_that_was_away_follows(start_cluster, key_file, key):
    cluster = start_cluster(storage_nodes=4, master_key_command=f"cat '{key_file}'")
    [first] = master_keys(cluster)
    assert "already" in cluster.run("rotate-key").stdout
    second_key, third_key = secrets.token_hex(32), secrets.token_hex(32)
    with Writers(cluster) as writers:
        write_keys(key_file, "not a key")
        assert "nothing was changed" in cluster.run("rotate-key", check=False).stderr
        write_keys(key_file, second_key)
        cluster.run("rotate-key")
        [second] = master_keys(cluster)
        assert second != first
        writers.make_progress()
        assert writers.errors == []

        cluster.kill("storage-1")
        write_keys(key_file, third_key, second_key)
        partial = cluster.run("rotate-key", check=False)
        assert partial.returncode != 0 and "except on storage-1" in partial.stderr
        cluster.up()
        wait_until_healthy(cluster)
        assert len(master_keys(cluster) | {first, second}) == 3

    cluster.run("down")
    write_keys(key_file, second_key, key)
    assert cluster.run("up", check=False).returncode != 0
    write_keys(key_file, third_key)
    cluster.up()
    cluster.run("verify")


def test_a_cluster_is_encrypted_by_replacing_its_nodes_in_turn(start_cluster, key_file):
    cluster = start_cluster()
    cluster.sql(f"CREATE TABLE card AS SELECT '{CARD}' AS number")
    forgetful = without_the_key(cluster, "storage-0")
    with cluster.connect(autocommit=False) as reader:
        spill_the_card(reader)
    has_spilled = cluster.primary()["name"]
    assert "no master key" in cluster.run("rotate-key", check=False).stderr
    with Writers(cluster) as writers:
        cluster.up("--master-key-file", key_file)
        for name in ("storage-0", "storage-1", "storage-2"):
            cluster.kill(name)
            shutil.rmtree(cluster.directory / name)
            cluster.up()
            wait_until_healthy(cluster)
            assert name not in cluster.run("status").stdout.partition("not yet encrypted on")[2]
            writers.make_progress()
        # The other database node may have made no temporary file in the clear.
        assert has_spilled in cluster.run("status").stdout.partition("not yet encrypted on")[2].partition("\n")[0]
        eventually(lambda: len(list(cluster.directory.glob("storage-*/cluster-is-encrypted"))) == 3)
        cluster.kill("storage-0")
        shutil.rmtree(cluster.directory / "storage-0")
        with running(forgetful):
            wait_until_barred(cluster, "storage-0")
            writers.make_progress()
        assert holding(CARD, files_in(cluster.directory / "storage-0")) == []
        shutil.rmtree(cluster.directory / "storage-0")
        cluster.up()
        wait_until_healthy(cluster)
    cluster.run("down")
    assert holding(CARD, files_in(cluster.directory)) == []
    cluster.up()
    assert "not yet" not in cluster.run("status").stdout
    assert cluster.sql("SELECT number FROM card") == [(CARD,)]


@pytest.mark.parametrize("name", ["storage-1", "storage-3"], ids=["keeper", "page store"])
def test_nodes_that_have_lost_the_setting_store_no_row(start_cluster, key_file, tmp_path, name):
    cluster = start_cluster(storage_nodes=4, standbys=0, master_key_file=key_file, archive=tmp_path / "archive")
    cluster.sql(f"CREATE TABLE card AS SELECT '{CARD}' AS number")
    wait_until_healthy(cluster)
    storage, database = (without_the_key(cluster, node) for node in (name, "database-0"))
    cluster.kill("database-0")
    cluster.kill(name)
    shutil.rmtree(cluster.directory / name)
    with running(storage), running(database) as primary:
        wait_until_barred(cluster, name)
        with cluster.connect(autocommit=False) as reader:
            spill_the_card(reader)
            spilled = temporary_files(cluster, primary)
            assert spilled and holding(CARD, spilled) == []
        cluster.sql("INSERT INTO card SELECT number FROM card, generate_series(1, 10000)")
    assert holding(CARD, files_in(cluster.directory) + files_in(tmp_path / "archive")) == []

    shutil.rmtree(cluster.directory / name)
    cluster.up()
    wait_until_healthy(cluster)
    assert "not yet" not in cluster.run("status").stdout


def test_a_running_node_writes_its_lost_data_keys_again(start_cluster, key_file):
    cluster = start_cluster(master_key_file=key_file)
    with Writers(cluster):
        lost = list(cluster.directory.glob("storage-0/*/data-key*"))
        assert len(lost) == 4
        for path in lost:
            path.unlink()
        assert cluster.run("verify", check=False).returncode != 0
        assert all(path.exists() for path in lost)
        cluster.kill("storage-0")
        cluster.up()
        wait_until_healthy(cluster)
