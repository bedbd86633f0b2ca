"""A backup with two copies can be restored when one server's `label` is damaged or gone."""
from pathlib import Path

import pytest

from harness.machines import SERVERS, create_cluster

from .tools import restore_and_ask


@pytest.mark.parametrize("harm", [pytest.param(lambda label: label.write_bytes(b""), id="control"), Path.unlink])
def test_two_copies_outlive_the_loss_of_one_file(machines, harm):
    backup = f"{machines.servers}/daily/monday"
    create_cluster(machines)
    machines.sql("INSERT INTO entry VALUES (1, 'paid in full')")
    machines.operate("backup", "--to", backup, "--copies", 2)

    harm(machines.disk(SERVERS[1]) / "daily/monday/label")
    done, rows = restore_and_ask("SELECT memo FROM entry", "--from", backup, "--secret-file", machines.key("backup"))
    assert rows == [("paid in full",)], done.stderr
