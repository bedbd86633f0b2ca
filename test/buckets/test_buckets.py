"""Backups and archives in a real bucket. src/backup/buckets_test.cc has the faults of nodes."""

import collections
import concurrent.futures
import random
import time
from pathlib import Path

import pytest

from backup.tools import restore_and_ask
from harness import Writers, eventually, load_cold_table, run_spillway

from .minio import BACKUP_POLICY, FAULTS, NODES_POLICY, OPERATORS_POLICY, make_authority
from .tools import catch_up

ARCHIVE, MONDAY, TUESDAY = "s3://ledger/archive", "s3://ledger/daily/monday", "s3://ledger/daily/2027-01-05T09:30+00"


@pytest.mark.slow
def test_with_the_guides_policies_all_works_and_a_storage_node_can_spoil_nothing(minio, act_as, start_cluster):
    node = minio.credentials_with(NODES_POLICY)
    act_as(node)
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=ARCHIVE)
    load_cold_table(cluster, 30_000)
    act_as(minio.credentials_with(BACKUP_POLICY))
    assert "cannot write" not in cluster.run("backup", "--to", "s3://ledger/daily/sunday").stderr
    cluster.run("backup", "--to", MONDAY)
    cluster.sql("DELETE FROM cold WHERE id < 1000")
    assert "on top of monday" in cluster.run("backup", "--to", TUESDAY, "--incremental").stdout
    cluster.sql("DELETE FROM cold WHERE id < 2000")
    expire = ["expire-backups", "--in", "s3://ledger/daily", "--keep", 1, "--archive", ARCHIVE]
    assert "AccessDenied" in run_spillway(*expire, check=False).stderr
    act_as(minio.credentials_with(OPERATORS_POLICY))
    run_spillway(*expire)
    assert minio.keys("daily/sunday") == []
    catch_up(cluster)

    for key in minio.keys():
        assert minio.call("DELETE", key, credentials=node, check=False) == 403
        assert minio.call("PUT", f"{key}~9-removed", credentials=node, check=False) == 403
        assert (minio.call("PUT", key, body=b"spoilt", credentials=node, check=False) == 200) == (
            key.startswith("archive") or "/pages-" in key
        )
    checked = run_spillway("check-backup", "--from", TUESDAY, "--from-archive", ARCHIVE)
    assert "has been overwritten" in checked.stderr
    assert restore_and_ask("SELECT count(*) FROM cold", "--from", TUESDAY, "--from-archive", ARCHIVE)[1] == [(28_000,)]


@pytest.mark.slow
@pytest.mark.parametrize("minio", [False], indirect=True, ids=["without versions"])
def test_faults_on_the_way_cost_only_time_and_no_key_is_written_twice(proxy, start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=ARCHIVE)
    load_cold_table(cluster, 30_000)
    dice, made = random.Random(1), collections.Counter()

    def choose_fault(method, target):
        made[fault := dice.choice(FAULTS) if dice.random() < (0.1 if method == "GET" else 0.3) else None] += 1
        return "refuse" if method == "DELETE" and "uploadId" not in target else fault

    proxy.choose_fault = choose_fault
    with Writers(cluster, 2) as writers:
        cluster.run("backup", "--to", MONDAY)
        writers.make_progress()
    catch_up(cluster)
    done, rows = restore_and_ask("SELECT id FROM entry", "--from", MONDAY, "--from-archive", ARCHIVE)
    assert done.returncode == 0 and {id for (id,) in rows} == writers.acknowledged, done.stderr
    assert all(made[fault] for fault in FAULTS)
    twice = [key for key, count in collections.Counter(proxy.written).items() if count > 1]
    assert twice == []


@pytest.mark.slow
def test_a_bucket_that_is_down_is_named_and_the_archive_goes_on_after_it(minio, act_as, start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.run("configure", "--archive", ARCHIVE)
    cluster.run("backup", "--to", MONDAY)
    with Writers(cluster, 2) as writers:
        minio.kill()
        eventually(lambda: ARCHIVE in cluster.run("status", check=False).stdout and cluster.status()["health"] == "degraded")
        writers.make_progress()
        minio.start()
        eventually(lambda: cluster.status()["health"] == "healthy")
    assert restore_and_ask("SELECT count(*) FROM entry", "--from", MONDAY, "--from-archive", ARCHIVE)[1] == [(len(writers.acknowledged),)]

    lines = [Path(f"/proc/{node['pid']}/cmdline").read_text() for node in cluster.status()["nodes"]]
    files = [file.read_text() for file in [*cluster.directory.glob("logs/*"), cluster.directory / "cluster.json"]]
    for text in [*lines, *files, cluster.run("status", "--json").stdout, cluster.fetch("storage-0", "/metrics")]:
        assert not any(word in text for word in minio.root.values())


@pytest.mark.slow
@pytest.mark.parametrize("lists_versions", [True, False])
def test_every_page_of_a_listing_counts_and_one_that_fails_destroys_nothing(minio, proxy, start_cluster, lists_versions):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    for place in "s3://ledger/daily/sunday", MONDAY:
        cluster.run("backup", "--to", place)
    with concurrent.futures.ThreadPoolExecutor(8) as pool:  # They sort before all files of the backup.
        list(pool.map(lambda number: minio.call("PUT", f"daily/monday/a-note-{number}"), range(1100)))
    before = minio.keys()
    expire = ["expire-backups", "--in", "s3://ledger/daily", "--keep", 1]

    def lacks_versions(target):
        return not lists_versions and "versions=" in target

    proxy.choose_fault = lambda _, target: "refuse" if lacks_versions(target) or "marker=" in target or "continuation" in target else None
    assert run_spillway(*expire, check=False).returncode == 1
    assert minio.keys() == before
    proxy.choose_fault = lambda _, target: "refuse" if lacks_versions(target) else None
    done = run_spillway(*expire)
    assert ("does not list its versions" in done.stderr) != lists_versions
    assert minio.keys("daily/sunday") == [] and len(minio.keys("daily/monday/a-note")) == 1100
    run_spillway("check-backup", "--from", MONDAY)


@pytest.mark.slow
def test_over_https_all_works_with_the_right_authority_and_nothing_without(minio, act_as, start_cluster, monkeypatch, tmp_path):
    authority = minio.restart_with_tls()
    monkeypatch.setenv("AWS_CA_BUNDLE", str(authority))
    act_as(minio.root, f"https://127.0.0.1:{minio.port}")
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=ARCHIVE)
    load_cold_table(cluster, 30_000)
    assert "cannot write" not in cluster.run("backup", "--to", MONDAY).stderr
    cluster.sql("DELETE FROM cold WHERE id < 1000")
    catch_up(cluster)
    assert restore_and_ask("SELECT count(*) FROM cold", "--from", MONDAY, "--from-archive", ARCHIVE)[1] == [(29_000,)]

    monkeypatch.delenv("AWS_CA_BUNDLE")
    run_spillway("check-backup", "--from", MONDAY, "--aws-ca-bundle", authority)
    for flags, words in (
        ([], "certificate"),
        (["--aws-ca-bundle", make_authority(tmp_path / "stranger")], "certificate"),
        (["--aws-ca-bundle", tmp_path / "missing.pem"], "missing.pem"),
        (["--aws-ca-bundle", authority, "--aws-endpoint-url", f"https://localhost:{minio.port}"], "localhost"),
    ):
        done = run_spillway("check-backup", "--from", MONDAY, *flags, check=False)
        assert done.returncode == 1 and words in done.stderr, done.stderr


def test_wrong_settings_are_named_at_once_and_change_nothing(minio, act_as, start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    minio.call("PUT", "photos/cat.png", body=b"meow")

    def expect(words, place=MONDAY):
        for command in (
            ["backup", "--dir", cluster.directory, "--to", place],
            ["check-backup", "--from", place],
            ["up", "--dir", tmp_path / "new", "--archive", place],
        ):
            began = time.monotonic()
            done = run_spillway(*command, check=False)
            assert done.returncode == 1 and words in done.stderr and "hunter2" not in done.stderr, done.stderr
            assert time.monotonic() - began < 30  # Less than the commands' patience with a failure that may pass.

    assert "left alone" in cluster.run("backup", "--to", "s3://ledger/photos", check=False).stderr
    assert "expected a name" in cluster.run("backup", "--to", "s3://ledger", check=False).stderr
    assert "NoSuchBucket" in cluster.run("configure", "--archive", "s3://missing/archive", check=False).stderr
    expect("NoSuchBucket", "s3://missing/monday")
    act_as(minio.root | {"AWS_SECRET_ACCESS_KEY": "hunter2"})
    expect("Check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    expect("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    expect("set AWS_ENDPOINT_URL")
    refused = run_spillway("check-backup", "--from", MONDAY, "--aws-secret-access-key=hunter2", check=False)
    assert refused.returncode == 2 and "hunter2" not in refused.stderr
    assert minio.keys() == ["photos/cat.png"] and not (tmp_path / "new").exists()

    (tmp_path / "admin.toml").write_text(
        f'aws-endpoint-url = "http://127.0.0.1:{minio.port}"\naws-secret-access-key = "{minio.root["AWS_SECRET_ACCESS_KEY"]}"\n'
    )
    assert (
        "holds no complete backup"
        in run_spillway("check-backup", "--config", tmp_path / "admin.toml", "--from", MONDAY, check=False).stderr
    )
