"""Every number on the command line is decimal."""
import re

import pytest

from harness import run_spillway


def test_a_leading_zero_does_not_expire_more_backups(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    for number in range(10):
        cluster.run("backup", "--to", tmp_path / f"day-{number}")
    run_spillway("expire-backups", "--in", tmp_path, "--keep", "010")
    assert len(list(tmp_path.iterdir())) == 10
    run_spillway("expire-backups", "--in", tmp_path, "--keep", "09")
    assert len(list(tmp_path.iterdir())) == 9


@pytest.mark.parametrize("number", ["0x1", "1e0", "-1"])
def test_no_flag_takes_another_notation(number):
    commands = re.findall(r"^  ([a-z][a-z-]+)  ", run_spillway("--help").stdout, re.MULTILINE)
    flags = [(command, flag) for command in commands for flag in re.findall(r"(--[a-z-]+) N[\s=]", run_spillway(command, "--help").stdout)]
    assert {("release-page", "--page"), ("expire-backups", "--keep-days"), ("up", "--port")} <= set(flags)
    for command, flag in flags:
        assert "decimal digits" in run_spillway(command, f"{flag}={number}", check=False).stderr, (command, flag)
