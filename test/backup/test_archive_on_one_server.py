"""Two of three backup servers are down for a moment, and the third is lost later. No commit may have been only there."""
import shutil
import time

import pytest

from harness.machines import SERVERS, create_cluster

from .tools import is_archived, let_the_archive_catch_up, restore_and_ask


@pytest.mark.parametrize("restarted", [pytest.param((), id="control"), pytest.param(SERVERS[1:], id="two_were_restarted")])
def test_what_was_archived_while_all_servers_worked_outlives_one_of_them(machines, restarted):
    backup, archive = f"{machines.servers}/daily/monday", f"{machines.servers}/archive"
    create_cluster(machines)
    machines.operate("backup", "--to", backup, "--copies", 2)

    machines.kill(*restarted)
    machines.sql("INSERT INTO entry VALUES (1, 'while they were down')")
    let_the_archive_catch_up(machines, or_fail=True)
    for number in restarted:
        machines.start("backup-server", number)
    for id in range(2, 47):  # Ample time to notice that they are back.
        machines.sql(f"INSERT INTO entry VALUES ({id}, 'they are back')")
        time.sleep(1 if restarted else 0)
    machines.sql("INSERT INTO entry VALUES (47, 'long after')")
    let_the_archive_catch_up(machines)
    print("The last commit is on", [number for number in SERVERS if is_archived(machines.disk(number), "long after")])

    machines.kill(SERVERS[0])
    shutil.rmtree(machines.disk(SERVERS[0]))
    machines.start("backup-server", SERVERS[0])
    done, rows = restore_and_ask("SELECT count(*) FROM entry", "--from", backup, "--from-archive", archive,
                                 "--secret-file", machines.key("backup"))
    assert rows == [(47,)], done
