"""Data directories, backups and archives that earlier builds wrote hold saved data. They open, restore and go on."""
import json
import shutil
import tarfile

import pytest
from backup.tools import is_archived
from harness import Cluster, eventually, run_spillway
from harness.marks import needs_root
from harness.rig import private_network

from .fixture import HERE, PORT, STAGES, entries


@pytest.fixture(params=sorted(HERE.glob("*.tar.xz")), ids=lambda path: path.name.split(".")[0])
def old(request, tmp_path):
    with tarfile.open(request.param) as fixture:
        fixture.extractall(tmp_path / "old")
    yield tmp_path / "old"
    shutil.rmtree(tmp_path / "old")


def restored(*source):
    copy = Cluster(memory_nodes=0, standbys=0)
    copy.run("restore", *copy.flags(), *source)
    return copy


def check(cluster, stage, later_notes=()):
    rows = entries(stage)
    with cluster.connect(user="clerk", password="counting-house") as clerk:
        assert clerk.execute("SELECT id, stage, amount::text, memo FROM entry ORDER BY id").fetchall() == rows
    assert cluster.sql("SELECT id FROM entry WHERE amount = 599.25") == [(599,)]
    notes = [f"the end of stage {name}" for name in STAGES[:STAGES.index(stage) + 1]] + list(later_notes)
    assert [body for body, in cluster.sql("SELECT body FROM note ORDER BY id")] == notes
    eventually(lambda: cluster.status()["health"] == "healthy")
    cluster.run("verify")


@pytest.mark.parametrize("stage", STAGES)
def test_a_backup_is_restored_and_written_on(old, stage):
    source = ["--from", old / "backups" / stage]
    if stage == "archive":
        source = ["--from", old / "backups" / "full", "--from-archive", old / "archive"]
    run_spillway("check-backup", *source)
    with restored(*source) as copy:
        copy.sql("INSERT INTO note DEFAULT VALUES")
        check(copy, stage, ["none"])


@needs_root
def test_a_cluster_opens_and_goes_on_with_its_backups_and_its_archive(old):
    manifest = json.loads((old / "cluster" / "cluster.json").read_text())
    manifest["settings"]["archive"] = str(old / "archive")
    (old / "cluster" / "cluster.json").write_text(json.dumps(manifest))
    with private_network():
        cluster = Cluster(port=PORT, storage_nodes=6, memory_nodes=1, standbys=0, log_limit="16MiB", archive=old / "archive")
        (old / "cluster").replace(cluster.directory)
        with cluster:
            check(cluster, "archive")
            cluster.sql("INSERT INTO note (body) VALUES ('upgraded')")
            taken = cluster.run("backup", "--to", old / "backups" / "new", "--base", "incremental")
            assert "incremental" in taken.stdout
            cluster.run("down")
            cluster.up()
            cluster.sql("INSERT INTO note (body) VALUES ('restarted')")
            check(cluster, "archive", ["upgraded", "restarted"])
            eventually(lambda: is_archived(old / "archive", "restarted"))

    with restored("--from", old / "backups" / "new") as copy:
        check(copy, "archive", ["upgraded"])
    with restored("--from", old / "backups" / "full", "--from-archive", old / "archive") as copy:
        check(copy, "archive", ["upgraded", "restarted"])


def test_this_release_can_be_told_from_the_earlier_ones():
    assert "0.1.0" not in run_spillway("--version").stdout
