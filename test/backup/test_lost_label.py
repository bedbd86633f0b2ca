"""A backup with two copies cannot be restored once one server has lost the one file `label`.

The other two servers have every shard, and their labels. It restores if that label is garbled or empty (the control), and
also if that whole server is wiped. `expire-backups` then takes it for unfinished, and removes it after any later backup,
whatever --keep says. docs/backup.md: "A file is damaged ... The restore takes the other copy".
"""
from pathlib import Path

import pytest

from harness.machines import SERVERS, create_cluster
from harness.marks import known_bug

from .tools import restore_and_ask


@pytest.mark.parametrize("harm", [pytest.param(lambda label: label.write_bytes(b""), id="control"), Path.unlink])
@known_bug("backup 12", case="unlink")
def test_two_copies_outlive_the_loss_of_one_file(machines, harm):
    backup = f"{machines.servers}/daily/monday"
    create_cluster(machines)
    machines.sql("INSERT INTO entry VALUES (1, 'paid in full')")
    machines.operate("backup", "--to", backup, "--copies", 2)

    harm(machines.disk(SERVERS[1]) / "daily/monday/label")
    done, rows = restore_and_ask("SELECT memo FROM entry", "--from", backup, "--secret-file", machines.key("backup"))
    assert rows == [("paid in full",)], done.stderr
