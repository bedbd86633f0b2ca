"""EAGAIN, EINTR and ECANCELED say nothing about a disk, so they must neither halt a keeper nor count as damage."""
import collections
import errno
import subprocess

from harness import eventually
from harness.cluster import ClusterWithoutIoUring

# Of every five calls that a thread makes of a function, the first three fail, so a request that is made again fails again.
# No library can reach into io_uring. But the results of both kinds of ring are judged by the same code.
FLAKY_DISK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/uio.h>
#include <unistd.h>
static int fails(const char* name, unsigned count) {
  const int error = (int[]){EAGAIN, ECANCELED, EINTR, 0, 0}[count % 5];
  const int record = error ? open(RECORD, O_WRONLY | O_APPEND) : -1;
  if (record < 0) return 0;
  dprintf(record, "%s:%d\\n", name, error);
  close(record);
  return errno = error;
}
#define FLAKY(name, ...) { \\
  static __thread unsigned count; \\
  return fails(#name, count++) ? -1 : ((__typeof__(name)*)dlsym(RTLD_NEXT, #name))(__VA_ARGS__); }
ssize_t pread(int file, void* buffer, size_t size, off_t offset) FLAKY(pread, file, buffer, size, offset)
ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) FLAKY(pwrite, file, bytes, size, offset)
ssize_t pwritev2(int file, const struct iovec* pieces, int length, off_t offset, int flags)
  FLAKY(pwritev2, file, pieces, length, offset, flags)
int fdatasync(int file) FLAKY(fdatasync, file)
int fsync(int file) FLAKY(fsync, file)
int fallocate(int file, int mode, off_t offset, off_t size) FLAKY(fallocate, file, mode, offset, size)
"""
ROWS = 100_000


def test_no_node_halts_and_nothing_counts_as_damaged(tmp_path, monkeypatch):
    library, record = tmp_path / "flaky_disk.so", tmp_path / "failures"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DRECORD="{record}"', "-xc", "-", "-o", library],
                   input=FLAKY_DISK.encode(), check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    with ClusterWithoutIoUring(local_cache="4MiB", memory_nodes=0, standbys=0) as cluster:
        record.touch()
        cluster.sql("CREATE TABLE t (id int PRIMARY KEY, filler text)")
        cluster.sql(f"INSERT INTO t SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, {ROWS}) i")
        assert all(node["pid"] for node in cluster.status()["nodes"])
        cluster.run("down")
        cluster.up()
        assert cluster.sql("SELECT count(DISTINCT filler) FROM t WHERE filler = md5(id::text) || md5((-id)::text)") == [(ROWS,)]
        eventually(lambda: cluster.status()["health"] == "healthy")
        cluster.run("verify")
        for node in cluster.nodes("storage"):
            damage = {name: value for name, value in cluster.metrics(node["name"]).items() if "damage" in name}
            assert damage and not any(damage.values())
    failures = collections.Counter(record.read_text().split())
    assert all(failures[f"{name}:{error}"] for name in ("pread", "pwritev2", "fdatasync")
               for error in (errno.EAGAIN, errno.ECANCELED, errno.EINTR))
