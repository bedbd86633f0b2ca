"""No backup or archive of an encrypted cluster shows a row, in a directory or in a bucket (N18)."""

import secrets

import pytest

from backup.tools import restore_and_ask, unpacked
from harness import Background, run_spillway
from security.test_encryption_at_rest import CARD, files_in, post_the_card_by_every_path, write_keys

from .tools import catch_up


@pytest.fixture(params=["directory", "bucket"])
def place(request, tmp_path):
    """Its name, and a function that gives the content of all that is there, by name."""
    if request.param == "directory":
        return str(tmp_path / "safe"), lambda: {file.name: file.read_bytes() for file in files_in(tmp_path / "safe")}
    minio = request.getfixturevalue("minio")
    request.getfixturevalue("act_as")
    return "s3://ledger", lambda: {key.split("/")[-1]: minio.call("GET", key) for key in minio.keys()}


def kinds_that_show(text, contents):
    return {
        name.split("-")[0] if name[0] in "pr" else "archive" for name, content in contents.items() if text.encode() in unpacked(content)
    }


@pytest.mark.slow
@pytest.mark.parametrize("encrypts", [False, True], ids=["control", "encrypted"])
def test_nothing_there_shows_a_marked_value(start_cluster, tmp_path, place, encrypts):
    name, read_all = place
    key = secrets.token_hex(32)
    cluster = start_cluster(
        memory_nodes=0,
        standbys=0,
        archive=f"{name}/archive",
        master_key_file=write_keys(tmp_path / "master.key", key) if encrypts else None,
    )
    post_the_card_by_every_path(cluster)

    def keep_changing():
        with cluster.connect() as connection:
            while not changing.stopping.is_set():
                connection.execute("UPDATE card SET note = %s WHERE id = 2", (f"{secrets.token_hex(9)}{CARD}{secrets.token_hex(9)}",))

    changing = Background(keep_changing, 1)
    with changing:
        cluster.run("backup", "--to", f"{name}/daily/monday")
    cluster.run("down")
    contents = read_all()
    assert kinds_that_show(CARD, contents) == (set() if encrypts else {"pages", "redo", "archive"})
    assert kinds_that_show("teller", contents) == (set() if encrypts else {"pages", "archive"})
    assert kinds_that_show(key, contents) == set()


@pytest.mark.slow
def test_after_a_rotation_each_backup_restores_with_its_key_and_no_other(start_cluster, tmp_path, place):
    name, read_all = place
    old, new = secrets.token_hex(32), secrets.token_hex(32)
    key_file = write_keys(tmp_path / "master.key", old)
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=f"{name}/archive", master_key_file=key_file)
    old_id = cluster.node("storage-0")["master_key"]
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY); INSERT INTO entry VALUES (1)")
    cluster.run("backup", "--to", f"{name}/daily/monday")
    cluster.sql("INSERT INTO entry VALUES (2)")
    catch_up(cluster)
    write_keys(key_file, new, old)
    cluster.run("rotate-key")
    write_keys(key_file, new)
    cluster.run("backup", "--to", f"{name}/daily/tuesday", "--incremental")
    cluster.sql("INSERT INTO entry VALUES (3)")
    keyless = run_spillway(
        "backup",
        "--cluster",
        cluster.id(),
        "--etcd",
        cluster.etcd_url(),
        "--secret-file",
        cluster.directory / "secret",
        "--to",
        f"{name}/daily/plain",
        check=False,
    )
    assert keyless.returncode == 1 and "the cluster is encrypted" in keyless.stderr
    cluster.run("down")

    def restore(backup, keys, *flags):
        key_flags = ["--master-key-file", write_keys(tmp_path / "given.key", *keys)] if keys else []
        return restore_and_ask("SELECT count(*) FROM entry", "--from", f"{name}/daily/{backup}", *key_flags, *flags)

    archive = ["--from-archive", f"{name}/archive", "--accept-archive-end"]
    assert restore("monday", [old])[1] == [(1,)]
    assert restore("tuesday", [new], *archive)[1] == [(3,)]
    assert restore("monday", [new, old], *archive)[1] == [(3,)]
    before = read_all()
    for done in (
        restore("monday", [])[0],
        restore("monday", [new])[0],
        run_spillway("check-backup", "--from", f"{name}/daily/monday", "--master-key-file", key_file, check=False),
    ):
        assert done.returncode == 1 and old_id in done.stderr and "damage" not in done.stderr, done.stderr
    assert "damage" not in (done := restore("monday", [old], *archive)[0]).stderr and done.returncode == 1
    assert read_all() == before
