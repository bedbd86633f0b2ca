"""A keeper that was away stamps what it missed when it catches up. That must not outvote the one true stamp that is left
after the loss of a backup server."""
import shutil
import time

from harness.machines import DATABASE, KEEPERS, SERVERS, create_cluster

from .tools import let_the_archive_catch_up, restore_and_ask, wait_until_healthy


def test_a_restore_without_one_keepers_files_has_what_was_committed_during_the_absence(machines):
    backup = f"{machines.servers}/daily/monday"
    create_cluster(machines)
    wait_until_healthy(machines)
    machines.operate("backup", "--to", backup)
    machines.sql("INSERT INTO entry VALUES (0)")
    let_the_archive_catch_up(machines)

    machines.kill(KEEPERS[-1])
    for id in range(1, 30):
        machines.sql(f"INSERT INTO entry VALUES ({id})")
    let_the_archive_catch_up(machines, keepers=KEEPERS[:-1])
    time.sleep(2)  # More than clocks may differ by.
    [(before_the_mistake,)] = machines.sql("SELECT now()::text")
    machines.sql("DELETE FROM entry")
    let_the_archive_catch_up(machines, keepers=KEEPERS[:-1])
    machines.start("storage", KEEPERS[-1])
    let_the_archive_catch_up(machines)
    machines.kill(DATABASE, *KEEPERS)

    # Not a whole server: for its first ten seconds, a new keeper writes to two.
    directories = [directory for server in SERVERS for directory in machines.disk(server).glob("archive/*/*")]
    first_keeper = min(directory.name for directory in directories)
    for directory in directories:
        if directory.name == first_keeper:
            shutil.rmtree(directory)
    done, rows = restore_and_ask("SELECT count(*) FROM entry", "--from", backup, "--from-archive", f"{machines.servers}/archive",
                                 "--until", before_the_mistake, "--secret-file", machines.key("backup"))
    assert rows == [(30,)], done.stdout + done.stderr
