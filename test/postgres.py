"""A stock PostgreSQL 15 of one's own, to compare with or to exchange data with."""
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.ports import PortBlock

PROGRAMS = Path(os.environ.get("POSTGRES_PROGRAMS", "/usr/lib/postgresql/15/bin"))


class Postgres:
    """`with Postgres() as postgres:` runs it, and leaves nothing behind. Its connection string is `postgres.dsn`."""
    SETTINGS = dict(fsync="off", timezone="UTC")

    def __init__(self, parent=None, port=None):
        self._parent = parent
        # A port that the kernel had picked could go to an outgoing connection while initdb runs.
        self._ports = None if port else PortBlock()
        self._port = port or self._ports.first
        self._user = "postgres" if os.geteuid() == 0 else None  # It refuses to run as root.
        self.dsn = f"host=127.0.0.1 port={self._port} user=postgres dbname=postgres"

    def __enter__(self):
        self.directory = tempfile.mkdtemp(prefix="spillway-postgres-", dir=self._parent)
        if self._user:
            shutil.chown(self.directory, self._user)
        self._run("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--locale=C", "--lc-ctype=C.UTF-8",
                  "--encoding=UTF8")
        settings = self.SETTINGS | dict(port=self._port, unix_socket_directories="")
        options = " ".join(f"-c {name}={value}" for name, value in settings.items())
        self._run("pg_ctl", "start", "--wait", "--log=log", f"--options={options}")
        return self

    def __exit__(self, *_):
        self._run("pg_ctl", "stop", "--wait", "--mode=immediate")
        shutil.rmtree(self.directory)
        if self._ports:
            self._ports.release()

    def _run(self, program, *arguments):
        subprocess.run([PROGRAMS / program, f"--pgdata={self.directory}/data", *arguments], check=True,
                       user=self._user, cwd=self.directory, stdout=subprocess.DEVNULL)


class Publisher(Postgres):
    SETTINGS = Postgres.SETTINGS | {"wal_level": "logical"}
