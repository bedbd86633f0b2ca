"""The metrics of backups, the archive, replication slots and certificates, through failovers and restarts."""
import datetime
import re
import signal
import ssl
import subprocess

import pytest

from harness import eventually, run_spillway
from harness.intruder import Etcd, RoleFile
from operations.test_changing_publications import MAKE_SLOT

DATABASES = "database-0", "database-1"


def back_up(cluster, place):
    """Returns the time that the command prints, in whole seconds."""
    done = cluster.run("backup", "--to", place)
    assert "will not show it" not in done.stderr
    printed = re.search(r"as of (\d{4}-\d\d-\d\d.\d\d:\d\d:\d\d)", done.stdout)[1]
    return datetime.datetime.fromisoformat(printed + "+00:00").timestamp()


def await_last_backup(cluster, expected):
    eventually(lambda: [cluster.metrics(name)["spillway_last_backup_timestamp_seconds"] for name in DATABASES] == 2 * [expected],
               tolerate=OSError)


def fail_over(cluster):
    cluster.kill(old := cluster.primary()["name"])
    eventually(lambda: cluster.primary()["name"] != old)
    cluster.up()


def restart(cluster):
    cluster.run("down")
    cluster.up()


@pytest.mark.slow
def test_the_time_of_the_last_backup_outlives_a_failover_a_wiped_etcd_and_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0)
    (tmp_path / "occupied").mkdir()
    (tmp_path / "occupied" / "file").touch()
    assert cluster.run("backup", "--to", tmp_path / "occupied", check=False).returncode != 0
    assert not Etcd(cluster).get("last_backup")
    await_last_backup(cluster, 0)

    taken = back_up(cluster, tmp_path / "first")
    await_last_backup(cluster, taken)
    fail_over(cluster)
    await_last_backup(cluster, taken)
    Etcd(cluster).wipe()
    eventually(lambda: Etcd(cluster).get("last_backup") and Etcd(cluster).get("membership"))  # A start of all keepers needs the second.
    restart(cluster)
    await_last_backup(cluster, taken)
    await_last_backup(cluster, back_up(cluster, tmp_path / "second"))


@pytest.mark.slow
def test_a_time_of_a_backup_counts_only_if_signed_and_one_from_a_wrong_clock_hides_no_later_backup(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0)
    etcd, taken = Etcd(cluster), int(back_up(cluster, tmp_path / "first"))
    await_last_backup(cluster, taken)
    key, backup_role, ahead = etcd.prefix + "last_backup", RoleFile(cluster, "backup"), {"as_of": taken + 10**8}
    for value in ahead, backup_role.sign(key, {"as_of": taken - 1}):
        etcd.put("last_backup", value)
        eventually(lambda: etcd.get("last_backup")["as_of"] == taken)

    etcd.put("last_backup", backup_role.sign(key, ahead))
    await_last_backup(cluster, ahead["as_of"])
    await_last_backup(cluster, back_up(cluster, tmp_path / "second"))


def test_a_backup_shows_in_the_metric_or_says_that_etcd_has_missed_it(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0)
    await_last_backup(cluster, 0)
    await_last_backup(cluster, back_up(cluster, tmp_path / "first"))
    cluster.kill("etcd-0")
    assert "will not show it" in cluster.run("backup", "--to", tmp_path / "second").stderr
    run_spillway("check-backup", "--from", tmp_path / "second")


def test_the_archives_lag_shows_while_it_cannot_be_written_and_ends_after_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0)
    keepers = [node["name"] for node in cluster.nodes("storage")]

    def lags():
        return [cluster.metrics(name).get("spillway_archive_lag_bytes", -1) for name in keepers]

    assert lags() == [-1, -1, -1]
    cluster.run("configure", "--archive", archive := tmp_path / "archive")
    cluster.sql("CREATE TABLE t (body text)")
    eventually(lambda: min(lags()) >= 0)
    eventually(lambda: len(list(archive.glob("*/*:*"))) == 3)
    archive.rename(tmp_path / "away")
    archive.touch()
    fail_over(cluster)  # A new timeline begins a new file.
    cluster.sql("INSERT INTO t SELECT md5(n::text) FROM generate_series(1, 50000) n")
    eventually(lambda: min(lags()) > 10**6)
    archive.unlink()
    (tmp_path / "away").rename(archive)
    restart(cluster)
    for name in keepers:
        eventually(lambda name=name: cluster.metrics(name).get("spillway_archive_lag_bytes") == 0)


def test_a_slots_backlog_and_its_loss_show_after_a_failover_and_a_restart(start_cluster):
    cluster = start_cluster(memory_nodes=0)

    def slots():
        metrics = cluster.metrics(cluster.primary()["name"])
        return metrics["spillway_slot_backlog_bytes"], metrics["spillway_lost_slots"]

    def write_two_megabytes():
        cluster.sql("INSERT INTO t SELECT repeat(md5(n::text), 32) FROM generate_series(1, 2000) n")

    cluster.sql("CREATE TABLE t (body text); CREATE PUBLICATION p FOR TABLE t")
    assert slots() == (0, 0)
    cluster.sql(MAKE_SLOT.format("idle"))
    write_two_megabytes()
    cluster.sql(MAKE_SLOT.format("later"))
    for event in fail_over, restart:
        event(cluster)
        eventually(lambda: 2 * 10**6 < slots()[0] < 3 * 10**6 and slots()[1] == 0, tolerate=KeyError)

    cluster.sql("SELECT pg_drop_replication_slot('later')")
    cluster.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
    cluster.sql("SELECT pg_reload_conf()")
    eventually(lambda: write_two_megabytes() or cluster.sql("SELECT wal_status FROM pg_replication_slots") == [("lost",)])
    assert slots() == (0, 1)
    fail_over(cluster)
    eventually(lambda: slots() == (0, 1), tolerate=KeyError)
    cluster.sql("SELECT pg_drop_replication_slot('idle')")
    eventually(lambda: slots() == (0, 0))


def test_every_node_tells_when_the_certificates_that_it_has_read_expire(start_cluster):
    cluster = start_cluster(tls=True, gateways=1, memory_nodes=1, standbys=0)
    names = "database-0", "storage-0", "memory-0", "gateway-0"
    own, authority = cluster.directory / "tls" / "node.pem", cluster.directory / "tls" / "authority.pem"

    def openssl(*words, **options):
        return subprocess.run(["openssl", *words], cwd=own.parent, capture_output=True, text=True, check=True, **options).stdout

    def make(days):
        return openssl("req", "-x509", "-key", "node.key", "-days", days, "-subj", f"/CN={days}", "-addext", "subjectAltName=IP:127.0.0.1")

    def end_of(certificate):
        return ssl.cert_time_to_seconds(openssl("x509", "-noout", "-enddate", input=certificate).strip().removeprefix("notAfter="))

    def told_by(name):
        return {match[1]: value for series, value in cluster.metrics(name).items()
                if (match := re.fullmatch(r'spillway_certificate_expiry_timestamp_seconds\{file=".*/(.*)"\}', series))}

    before = {own.name: end_of(own.read_text()), authority.name: end_of(authority.read_text())}
    assert [told_by(name) for name in names] == 4 * [before]
    own.write_text("half a file")
    cluster.signal("gateway-0", signal.SIGHUP)
    eventually(lambda: "The old one stays in use" in cluster.logs())

    renewed, in_its_chain = make("20"), make("10")
    authority.write_text(authority.read_text() + renewed)
    own.write_text(renewed + in_its_chain)
    assert [told_by(name) for name in names] == 4 * [before]
    own.write_text(renewed)
    for node in cluster.status()["nodes"]:
        if node["role"] != "etcd":
            cluster.signal(node["name"], signal.SIGHUP)
    eventually(lambda: [told_by(name) for name in names] == 4 * [dict.fromkeys(before, end_of(renewed))])

    own.write_text(renewed + in_its_chain)
    cluster.signal("memory-0", signal.SIGHUP)
    eventually(lambda: told_by("memory-0")[own.name] == end_of(in_its_chain))
