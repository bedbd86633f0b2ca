"""A restore does not go by the only copy that was on time, if that keeper's clock had jumped."""
import os
import shutil
import subprocess
import time

import pytest

from harness import SPILLWAY, eventually

from .tools import let_the_archive_catch_up, restore_and_ask

# The wall clock is off by JUMP seconds once the file FLAG exists.
JUMPING_CLOCK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const long result = syscall(SYS_clock_gettime, clock, time);
  const int saved = errno;
  if (clock == CLOCK_REALTIME && access(FLAG, F_OK) == 0) time->tv_sec += JUMP;
  errno = saved;
  return result;
}
"""
KEEPERS = ["storage-0", "storage-1", "storage-2"]


@pytest.mark.parametrize("jump", [-3, 3600])
def test_a_clock_that_jumped_does_not_decide_alone(start_cluster, tmp_path, jump):
    backup, archive, library, flag = (tmp_path / name for name in ("backup", "archive", "clock.so", "jumped"))
    subprocess.run(["cc", "-shared", "-fPIC", f"-DJUMP={jump}", f'-DFLAG="{flag}"', "-xc", "-", "-o", library],
                   input=JUMPING_CLOCK.encode(), check=True)
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=archive)
    cluster.run("backup", "--to", backup)
    cluster.kill("storage-2")
    subprocess.run([SPILLWAY, "up", "--dir", cluster.directory], env=os.environ | {"LD_PRELOAD": str(library)}, check=True)
    eventually(lambda: cluster.status()["health"] == "healthy")
    cluster.sql("CREATE TABLE entry (id int); INSERT INTO entry VALUES (1)")
    let_the_archive_catch_up(cluster, "database-0", KEEPERS)
    directories = {node["name"]: next(archive.glob(f"*/{node['address']}")) for node in cluster.nodes("storage")}
    cluster.kill("storage-0")

    time.sleep(5)  # So the clock does not go back beyond its last stamp.
    [(before,)] = cluster.sql("SELECT now()::text")
    time.sleep(0.1)
    flag.touch()
    cluster.sql("INSERT INTO entry VALUES (2)")
    let_the_archive_catch_up(cluster, "database-0", KEEPERS[1:])
    time.sleep(0.1)
    [(after,)] = cluster.sql("SELECT now()::text")
    cluster.run("down")
    shutil.rmtree(directories["storage-1"])

    until, count = (before, 1) if jump < 0 else (after, 2)
    done, rows = restore_and_ask("SELECT count(*) FROM entry", "--from", backup, "--from-archive", archive, "--until", until)
    assert done.returncode != 0 or rows == [(count,)], f"asked for {until}: {done.stdout}"
