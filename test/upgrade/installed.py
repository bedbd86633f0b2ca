"""A cluster whose nodes start from a path at which a test can install other programs."""
import contextlib
import itertools
import shutil
import subprocess
from pathlib import Path

from harness import SPILLWAY, Background, Cluster, eventually, ids_in

NEXT = SPILLWAY.with_name("spillway_next")


def version_of(program):
    return subprocess.run([program, "--version"], capture_output=True, text=True, check=True).stdout.split()[1]


class InstalledCluster(Cluster):
    def __init__(self, directory, **flags):
        super().__init__(**{"gateways": 1} | flags)
        self.path, self.command = directory / "spillway", directory / "spillway"
        self.install(SPILLWAY)

    def install(self, program):
        """As a package does: the file that was there is deleted."""
        shutil.copy(program, self.path.with_suffix(".new"))
        self.path.with_suffix(".new").rename(self.path)
        self.command = self.path

    def install_script(self, text):
        """It passes the check as the next release does, and otherwise runs `text`."""
        script = self.path.with_name("script")
        script.write_text(f'#!/bin/sh\ncase "$*" in *--check) exec {NEXT} "$@";; esac\n{text}\nexec {NEXT} "$@"\n')
        script.chmod(0o755)
        self.install(script)
        self.command = SPILLWAY

    def start(self, command, *arguments):
        return subprocess.Popen([self.command, command, "--dir", self.directory, *arguments],
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def run(self, command, *arguments, check=True):
        with self.start(command, *arguments) as process:
            output, errors = process.communicate(timeout=300)
        assert not check or process.returncode == 0, f"spillway {command}: {errors}"
        return subprocess.CompletedProcess(command, process.returncode, output, errors)

    def refusal_of(self, command, *arguments):
        done = self.run(command, *arguments, check=False)
        assert done.returncode == 1, done.stdout
        return done.stderr

    def members(self):
        return [node for node in self.status()["nodes"] if node["role"] not in ("etcd", "gateway")]

    def versions(self):
        return {node["version"] for node in self.members()}

    def pids(self):
        return {node["name"]: node["pid"] for node in self.members()}

    def await_health(self):
        eventually(lambda: self.status()["health"] == "healthy")

    def control_format(self):
        return int.from_bytes((self.directory / "storage-0/log/control").read_bytes()[4:8], "little")

    def processes(self):
        """All that have the cluster's directory in their arguments."""
        found = []
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if f"--program-dir={self.directory}/" in path.read_text():
                    found.append(int(path.parent.name))
        return found


class SteadyClients(Background):
    """They never reconnect or retry, and fail the test at any error. In the end each of their rows is there."""

    def __init__(self, cluster, in_steps=True):
        super().__init__(self._write, 4)
        self._cluster, self._ids, self._acknowledged, self._in_steps = cluster, itertools.count(), set(), in_steps
        self._errors = []

    def __enter__(self):
        self._cluster.sql("CREATE TABLE entry (id bigint PRIMARY KEY, memo text NOT NULL)")
        super().__enter__()
        self.make_progress()
        return self

    def __exit__(self, failure, *_):
        if failure is None:
            self.make_progress()
        super().__exit__()
        assert not self._errors
        assert failure or ids_in(self._cluster) == self._acknowledged

    def make_progress(self):
        goal = len(self._acknowledged) + 50
        eventually(lambda: self._errors or len(self._acknowledged) >= goal)

    def _write(self):
        try:
            with self._cluster.connect() as connection:
                while not self.stopping.wait(0.002):
                    id = next(self._ids)
                    with connection.transaction() if self._in_steps and id % 2 else contextlib.nullcontext():
                        connection.execute("INSERT INTO entry VALUES (%s, repeat('x', 500))", (id,))
                    self._acknowledged.add(id)
        except Exception as error:
            self._errors.append(error)
