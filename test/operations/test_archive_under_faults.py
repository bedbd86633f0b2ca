"""Nodes fail while the log is archived. What is restored is judged by what the clients sent and got back."""
import datetime
import shutil
import signal
import time

from backup.tools import frames_in, unpacked
from harness import Cluster, Writers, eventually, ids_in, run_spillway


class TimedWriters(Writers):
    """They also remember when each row was sent, and when its answer came."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self.sent_at, self.answered_at = {}, {}

    def _insert(self, connection, id):
        self.sent_at[id] = time.time()
        super()._insert(connection, id)
        self.answered_at[id] = time.time()

    def check_restored(self, ids, moment):
        """They must be the table as it was at some time, and no later than `moment`."""
        assert ids <= self.acknowledged | self.unknown
        newest = max(self.sent_at[id] for id in ids)
        assert newest < moment, "a later commit was restored"
        assert {id for id, answered in self.answered_at.items() if answered < newest} <= ids, "there is a hole"


def restore(copy, backup, archive, *flags, check=True):
    return run_spillway("restore", "--from", backup, "--from-archive", archive, "--dir", copy.directory,
                        *copy.flags(), *flags, check=check)


def ids_restored(backup, archive, moment):
    copy = Cluster(memory_nodes=0, standbys=0)
    restore(copy, backup, archive, "--until", datetime.datetime.fromtimestamp(moment, datetime.UTC).isoformat(" "))
    with copy:
        return ids_in(copy)


def wait_until_archived(cluster, archive, mark):
    """Returns a moment by which all that was acknowledged before the call had been archived."""
    cluster.sql(f"CREATE TABLE {mark} (id int)")
    eventually(lambda: any(mark.encode() in unpacked(file.read_bytes()) for file in archive.glob("*/*/*")))
    return time.time()


def test_the_archive_outlasts_every_node_that_wrote_it(start_cluster, tmp_path):
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    cluster = start_cluster(memory_nodes=0, archive=archive)
    cluster.run("backup", "--to", backup)
    with TimedWriters(cluster) as writers:
        cluster.signal("storage-0", signal.SIGSTOP)
        writers.make_progress()
        cluster.signal("storage-0", signal.SIGCONT)
        cluster.kill(cluster.primary()["name"])
        writers.make_progress()

        acknowledged = set(writers.acknowledged)
        moment = wait_until_archived(cluster, archive, "before_the_replacements")

        for node in cluster.nodes("storage"):
            cluster.kill(node["name"])
            shutil.rmtree(node["data_dir"])
            cluster.run("replace-storage", node["name"])
            writers.make_progress()
    in_the_end = ids_in(cluster)
    end = wait_until_archived(cluster, archive, "after_the_last_row")
    cluster.run("down")

    assert ids_restored(backup, archive, end) == in_the_end
    ids = ids_restored(backup, archive, moment)
    assert acknowledged <= ids
    writers.check_restored(ids, moment)


def damage_row(node_directory, memo):
    file = next(file for file in sorted(node_directory.iterdir()) if memo in unpacked(file.read_bytes()))
    content = bytearray(file.read_bytes())
    for offset in [offset for offset, frame in frames_in(content) if memo in frame]:
        content[offset + 10] ^= 0x20
    file.write_bytes(content)


def test_damage_to_the_archive_is_covered_by_another_copy_or_refused(start_cluster, tmp_path):
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=archive)
    cluster.run("backup", "--to", backup)
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text)")
    eventually(lambda: len(list(archive.glob("*/*"))) == 3)
    nodes, memos = list(archive.glob("*/*")), [f"row number {id}".encode() for id in range(5)]
    for id, memo in enumerate(memos):  # Each in a chunk of its own, on every node.
        cluster.sql("INSERT INTO entry VALUES (%s, %s)", (id, memo.decode()))
        for node in nodes:
            eventually(lambda: any(memo in unpacked(file.read_bytes()) for file in node.iterdir()))
    end = wait_until_archived(cluster, archive, "after_the_last_row")
    cluster.run("down")

    for node, memo in zip(nodes, memos[1:]):
        damage_row(node, memo)
    assert ids_restored(backup, archive, end) == {0, 1, 2, 3, 4}

    for node in nodes[:2]:
        damage_row(node, memos[3])
    refusal = run_spillway("restore", "--from", backup, "--from-archive", archive, "--dir", tmp_path / "refused",
                           *cluster.flags(), check=False)
    assert refusal.returncode != 0 and "is damaged there; choose a time before" in refusal.stderr
