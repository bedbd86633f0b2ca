"""Data directories, backups and archives that earlier builds wrote hold saved data. They open, restore and go on."""

import pytest
from backup.tools import is_archived
from harness import Cluster, eventually, run_spillway
from harness.marks import needs_root

from .bound_names import check_bound_names, check_feed_of_columns
from .churn import check_churn
from .definitions import check_definitions
from .fixture import STAGES, entries
from .history import check_history
from .objects import check_feed, check_objects
from .unpacked import has_bound_names, has_churn, has_definitions, has_history, has_objects, old_cluster, rounds_before, time_after


def restored(*source):
    copy = Cluster(memory_nodes=0, standbys=0)
    copy.run("restore", *copy.flags(), *source)
    return copy


def check(old, cluster, stage, later_notes=()):
    if has_history(old):
        check_history(cluster)
    if has_objects(old):
        check_objects(cluster)
    if has_definitions(old):
        check_definitions(cluster)
    if has_bound_names(old):
        check_bound_names(cluster)
    if has_churn(old):
        check_churn(cluster, rounds_before(old, stage))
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
        source = ["--from", old / "backups" / "full", "--from-archive", old / "archive", "--accept-archive-end"]
    run_spillway("check-backup", *source)
    with restored(*source) as copy:
        copy.sql("INSERT INTO note DEFAULT VALUES")
        check(old, copy, stage, ["none"])


@pytest.mark.parametrize("old", ["8dac77e", "b691af1-killed", "b691af1-stopped"], indirect=True)
def test_an_old_backup_says_why_no_keepers_can_confirm_the_end_of_its_archive(old):
    checked = run_spillway("check-backup", "--from", old / "backups" / "full", "--from-archive", old / "archive", check=False)
    assert checked.returncode == 1 and "does not name them" in checked.stdout + checked.stderr


@pytest.mark.parametrize("old", ["b691af1-killed", "b691af1-stopped", "f4e54188-killed", "f4e54188-stopped", "2e74e7a8-killed",
                                 "a50630f4-killed"], indirect=True)
def test_an_archive_is_restored_to_a_time(old):
    with restored("--from", old / "backups" / "full", "--from-archive", old / "archive", "--until", time_after(old, "incremental")) as copy:
        check(old, copy, "incremental")
        assert copy.sql("SELECT wal_status FROM pg_replication_slots") == (has_objects(old) + has_bound_names(old)) * [("lost",)]


@needs_root
def test_a_cluster_opens_and_goes_on_with_its_backups_and_its_archive(old):
    with old_cluster(old) as cluster:
        with cluster:
            check(old, cluster, "archive")
            if has_churn(old):  # The slots of 0.3.0 are lost.
                check_feed(cluster)
            if has_bound_names(old):
                check_feed_of_columns(cluster)
            cluster.sql("INSERT INTO note (body) VALUES ('upgraded')")
            taken = cluster.run("backup", "--to", old / "backups" / "new", "--base", "incremental")
            assert "incremental" in taken.stdout
            cluster.run("down")
            cluster.up()
            cluster.sql("INSERT INTO note (body) VALUES ('restarted')")
            check(old, cluster, "archive", ["upgraded", "restarted"])
            eventually(lambda: is_archived(old / "archive", "restarted"))

    with restored("--from", old / "backups" / "new") as copy:
        check(old, copy, "archive", ["upgraded"])
    with restored("--from", old / "backups" / "full", "--from-archive", old / "archive", "--accept-archive-end") as copy:
        check(old, copy, "archive", ["upgraded", "restarted"])


def test_this_release_can_be_told_from_the_earlier_ones():
    assert not {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"} & set(run_spillway("--version").stdout.split())
