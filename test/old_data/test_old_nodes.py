"""Directories from before there were ids get theirs, also if the first start goes wrong."""
import json
import shutil
import signal

import pytest

from harness import eventually
from harness.marks import needs_root
from storage.tools import command_of, start_by_hand

from .fixture import entries
from .unpacked import old_cluster

CONTROL_COPY_BYTES = 32768


@needs_root
@pytest.mark.slow
@pytest.mark.parametrize("old", ["8dac77e", "b691af1-killed", "b691af1-stopped"], indirect=True)
def test_a_keeper_is_away_at_the_first_start_and_a_power_cut_follows(old, tmp_path):
    with old_cluster(old) as cluster:
        shutil.copytree(cluster.directory, tmp_path / "untouched")
        with cluster:
            # This first run only shows the command lines. The directories are then put back as they were.
            nodes = [node["name"] for role in ("etcd", "storage", "primary") for node in cluster.nodes(role)]
            commands = {name: command_of(cluster, name) for name in nodes}
            cluster.run("down")
            for path in (tmp_path / "untouched").glob("*-[0-9]"):
                shutil.rmtree(cluster.directory / path.name)
                shutil.copytree(path, cluster.directory / path.name)

            log = cluster.directory / "logs" / f"{nodes[-1]}.log"
            log.write_text("")
            running = [start_by_hand(cluster, name, command) for name, command in commands.items() if name != "storage-1"]
            eventually(lambda: "cannot take over the log yet: waiting for storage node" in log.read_text())
            for process in running:
                process.send_signal(signal.SIGKILL)
                process.wait()
            with open(cluster.directory / "storage-0/log/control", "r+b") as control:  # It had written one copy of two.
                control.write((tmp_path / "untouched/storage-0/log/control").read_bytes()[:CONTROL_COPY_BYTES])
            (cluster.directory / "storage-3/id").rename(cluster.directory / "storage-3/id.new")

            cluster.up()
            assert cluster.sql("SELECT id, stage, amount::text, memo FROM entry ORDER BY id") == entries("archive")
            eventually(lambda: cluster.status()["health"] == "healthy")
            roster = cluster.directory / nodes[-1] / "roster.json"
            eventually(lambda: len({id for _, id in json.loads(roster.read_text())["keepers"]["ids"]}) == 3)


@needs_root
@pytest.mark.parametrize("old", ["f4e54188-stopped", "2e74e7a8-stopped"], indirect=True)
def test_upgraded_directories_have_versions_that_no_earlier_release_reads(old):
    def versions():
        offsets = {"storage-*/log/control": 4, "storage-*/pages/manifest-?": 16}
        return {file: file.read_bytes()[offset] for pattern, offset in offsets.items() for file in cluster.directory.glob(pattern)}

    def archive_files():
        return old.glob("archive/*/*/*.v?")

    with old_cluster(old) as cluster:
        released, archived = versions(), set(archive_files())
        assert len(released) >= 9
        with cluster:
            running = {cluster.directory / node["name"] for node in cluster.nodes("storage")}
            assert len(running) == 5
            eventually(lambda: all(version > released[file] for file, version in versions().items() if file.parents[1] in running))
            assert max(file.suffix for file in archived) < eventually(lambda: set(archive_files()) - archived).pop().suffix
