"""The primary's wall clock is set, as NTP or an operator does it. No duration may depend on that (S1, X3)."""
import os
import struct
import subprocess

import pytest

from harness import SPILLWAY, eventually

STEPPED_CLOCK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* offset;
__attribute__((constructor)) static void begin(void) { offset = mmap(0, 8, PROT_READ, MAP_SHARED, open(OFFSET_FILE, O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec* time) {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && offset) time->tv_sec += *offset;
  return result;
}
"""
HOUR_S = 3600


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """Its `set_clock` puts the primary's wall clock that many seconds ahead."""
    offset, library = tmp_path / "offset", tmp_path / "clock.so"
    offset.write_bytes(bytes(8))
    subprocess.run(["cc", "-shared", "-fPIC", f'-DOFFSET_FILE="{offset}"', "-xc", "-", "-o", library], input=STEPPED_CLOCK.encode(), check=True)
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.kill("database-0")
    subprocess.run([SPILLWAY, "up", "--dir", cluster.directory], env=os.environ | {"LD_PRELOAD": str(library)}, check=True)
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text); INSERT INTO entry VALUES (1, 'a'), (2, 'a')")

    def set_clock(seconds):
        with offset.open("r+b") as file:
            file.write(struct.pack("q", seconds))
    cluster.set_clock = set_clock
    return cluster


def wait_for_row_1(cluster, connection):
    connection.pgconn.send_query(b"UPDATE entry SET memo = 'c' WHERE id = 1")
    eventually(lambda: cluster.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'") == [(1,)])


@pytest.mark.parametrize("step_s", [-HOUR_S, HOUR_S])
def test_status_names_a_blocker_and_tells_its_true_age(cluster, step_s):
    blocker, waiter = cluster.connect(autocommit=True), cluster.connect(autocommit=True)
    blocker.execute("BEGIN; UPDATE entry SET memo = 'b' WHERE id = 1")
    cluster.set_clock(step_s)
    wait_for_row_1(cluster, waiter)
    locks = eventually(lambda: (found := cluster.status()["locks"])["blockers"] and found)
    assert 0 < locks["blockers"][0]["state_s"] < HOUR_S and 0 < locks["oldest_transaction_s"] < HOUR_S


def test_a_client_that_is_gone_loses_its_locks(cluster):
    blocker, waiter = cluster.connect(autocommit=True), cluster.connect(autocommit=True)
    blocker.execute("BEGIN; UPDATE entry SET memo = 'b' WHERE id = 1")
    waiter.execute("BEGIN; UPDATE entry SET memo = 'c' WHERE id = 2")
    wait_for_row_1(cluster, waiter)
    cluster.set_clock(-HOUR_S)
    waiter.close()
    cluster.sql("SET lock_timeout = '60s'; UPDATE entry SET memo = 'd' WHERE id = 2")


def test_a_statement_does_not_take_as_long_as_the_step(cluster):
    blocker, waiter = cluster.connect(autocommit=True), cluster.connect(autocommit=True)
    blocker.execute("BEGIN; UPDATE entry SET memo = 'b' WHERE id = 1")
    wait_for_row_1(cluster, waiter)
    cluster.set_clock(HOUR_S)
    blocker.execute("ROLLBACK")
    while waiter.pgconn.get_result():
        pass
    assert cluster.sql("SELECT max(max_exec_time) FROM pg_stat_statements")[0][0] < 1000 * HOUR_S
