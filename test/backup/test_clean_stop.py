"""A keeper that is stopped cleanly does not write the end of its log to backup servers.

It tries (`write_gathered` at the end of `Archiver::run`), but its task has been cancelled by then, so no connection is
made, and the error is dropped. Whoever follows step 4 of docs/backup.md, "Stop the old cluster", and restores without
--until, lacks the last acknowledged commits. Every process exits with 0. An archive in a directory has them (the control).
"""
import pytest

from harness.machines import DATABASE, KEEPERS, create_cluster
from harness.marks import known_bug

from .tools import restore_and_ask


@pytest.mark.parametrize("is_on_servers", [pytest.param(False, id="control"), pytest.param(True, id="on_servers")])
@known_bug("backup 6", case="on_servers", strict=False)
def test_the_archive_of_a_stopped_cluster_has_every_acknowledged_commit(machines, is_on_servers):
    backup = f"{machines.servers}/daily/monday"
    archive = f"{machines.servers if is_on_servers else machines.directory}/archive"
    machines.config.write_text(machines.config.read_text().replace(f"{machines.servers}/archive", archive))
    create_cluster(machines)
    machines.operate("backup", "--to", backup)
    for id in range(300):
        machines.sql(f"INSERT INTO entry VALUES ({id})")

    for numbers in (DATABASE,), KEEPERS:  # As `systemctl stop` does.
        for number in numbers:
            machines.processes[number].terminate()
        assert [machines.processes[number].wait() for number in numbers] == [0] * len(numbers)

    done, rows = restore_and_ask("SELECT count(*) FROM entry", "--from", backup, "--from-archive", archive,
                                 "--secret-file", machines.key("backup"))
    assert rows == [(300,)], done.stdout
