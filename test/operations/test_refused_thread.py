"""The system may refuse a thread, as under `ulimit -u`. That limit does not bind root, so the cluster runs as another user."""
import os
import subprocess

import psycopg

from harness import SPILLWAY, Cluster
from harness.marks import known_bug, needs_root

USER = 61_000


class UnprivilegedCluster(Cluster):
    def __init__(self):
        super().__init__(memory_nodes=0, standbys=0)
        os.chown(self.directory, USER, USER)

    def as_its_user(self, *words, check=True):
        return subprocess.run(words, user=USER, group=USER, extra_groups=[], cwd=self.directory,
                              capture_output=True, text=True, check=check, timeout=300)

    def run(self, command, *arguments, check=True):
        return self.as_its_user(SPILLWAY, command, "--dir", self.directory, *arguments, check=check)


@needs_root
@known_bug("a refused thread")
def test_a_nested_statement_does_not_end_a_primary_that_gets_no_thread():
    with UnprivilegedCluster() as cluster, cluster.connect() as connection:
        cluster.as_its_user("prlimit", f"--pid={cluster.primary()['pid']}", "--nproc=1:")
        try:
            connection.execute("SELECT " + "(" * 60 + "1" + ")" * 60)
        except psycopg.Error as failure:
            assert (failure.sqlstate or "").startswith("53"), failure
        assert connection.execute("SELECT 1").fetchall() == [(1,)]
