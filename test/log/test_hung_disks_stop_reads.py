"""The disks of two keepers hang, while the keepers go on answering, so the lease holds and reads must go on (P4).

Each commit ends in 08007 after 4 s, and its client comes back with the next. The pages that these change cannot be evicted, so the
primary has to stop taking them before they are the whole cache."""
import contextlib
import itertools
import subprocess
import threading
import time

import psycopg

from chaos.disks import Volume
from harness.marks import needs_root
from harness.rig import Rig

PRIMARY, ROWS = 11, 60_000


def keep_paying(rig, ids, end):
    while time.monotonic() < end:
        with contextlib.suppress(psycopg.Error):
            rig.sql(PRIMARY, f"UPDATE account SET n = n + 1 WHERE id = {next(ids)}")
        time.sleep(0.05)


@needs_root
def test_reads_go_on(tmp_path):
    with contextlib.ExitStack() as stack:
        disks = {number: stack.enter_context(contextlib.closing(Volume(tmp_path / str(number), "300M"))) for number in (2, 3)}
        rig = stack.enter_context(Rig())
        rig.data = {number: disk.data for number, disk in disks.items()}
        rig.add_keepers([1, 2, 3], "--log-limit", "128MiB")
        rig.add_database(PRIMARY, cache="8MiB")
        rig.sql_somewhere([PRIMARY], "CREATE TABLE account (id int PRIMARY KEY, n int, memo text);"
                                     f"INSERT INTO account SELECT id, 0, repeat('x', 500) FROM generate_series(1, {ROWS}) id")
        time.sleep(3)
        reader = stack.enter_context(rig.connect(PRIMARY))
        for disk in disks.values():
            subprocess.run(["fsfreeze", "--freeze", disk.root], check=True)
            stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk.root])
        assert reader.execute("SELECT count(*) FROM account").fetchall() == [(ROWS,)]  # The control: so far reads do go on.

        ids, end = itertools.count(1, 37), time.monotonic() + 25
        clients = [threading.Thread(target=keep_paying, args=(rig, ids, end)) for _ in range(150)]
        for client in clients:
            client.start()
        for client in clients:
            client.join()
        assert reader.execute("SELECT count(*) FROM account").fetchall() == [(ROWS,)]
