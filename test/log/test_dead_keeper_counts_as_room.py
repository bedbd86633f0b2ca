"""One keeper is dead, and the disk of another fills up. The room that the dead one last reported must not count, or commits would go
to the one keeper with room, end in 08007, and leave it with a log that no successor can bring to a majority (R10, P4).
In the control the keeper has died before this primary took over, so it has left no report."""
import contextlib

import psycopg
import pytest

from chaos.disks import Volume
from harness.marks import needs_root
from harness.rig import Rig

DATABASES = 11, 12


@needs_root
@pytest.mark.parametrize("has_reported", [False, True], ids=["control", "died-under-this-primary"])
def test_writes_get_class_53_and_reads_go_on(tmp_path, has_reported):
    with contextlib.closing(Volume(tmp_path / "disk", "200M")) as disk, Rig() as rig:
        rig.data[2] = disk.data
        rig.add_keepers([1, 2, 3], "--log-limit", "64MiB")
        rig.add_database(11)
        rig.sql_somewhere([11], "CREATE TABLE t (memo text); CREATE TABLE one (id int); INSERT INTO one VALUES (1)")
        rig.add_database(12)
        rig.wait_until_healthy(5)
        rig.kill(3)
        if not has_reported:
            rig.run("switchover")
        primary, standby = DATABASES if has_reported else reversed(DATABASES)

        disk.fill()
        with rig.connect(primary) as connection, pytest.raises(psycopg.Error) as refusal:
            for _ in range(2000):
                connection.execute("INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 50)")
        print("the write ended with:", refusal.value.sqlstate, refusal.value)

        rig.kill(primary)
        assert rig.sql_somewhere([standby], "SELECT id FROM one", timeout_s=35) == [(1,)]
        assert refusal.value.sqlstate == "53100"
