"""A stock PostgreSQL 15 of a test's own, to compare with or to exchange data with."""
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

PROGRAMS = Path("/usr/lib/postgresql/15/bin")


class Postgres:
    """`with Postgres() as postgres:` runs it on a free port. Its connection string is `postgres.dsn`."""

    def __enter__(self):
        self._user = "postgres" if os.geteuid() == 0 else None  # It refuses to run as root.
        self._directory = tempfile.mkdtemp(prefix="spillway-postgres-")
        if self._user:
            shutil.chown(self._directory, self._user)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        self.dsn = f"host=127.0.0.1 port={port} user=postgres dbname=postgres"
        self._run("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--locale=C", "--encoding=UTF8")
        self._run("pg_ctl", "start", "--wait", "--log=log",
                  f"--options=-p {port} -c unix_socket_directories= -c fsync=off -c timezone=UTC")
        return self

    def __exit__(self, *_):
        self._run("pg_ctl", "stop", "--wait", "--mode=immediate")
        shutil.rmtree(self._directory)

    def _run(self, program, *arguments):
        subprocess.run([PROGRAMS / program, f"--pgdata={self._directory}/data", *arguments], check=True,
                       user=self._user, cwd=self._directory, stdout=subprocess.DEVNULL)
