"""`make demo` and `make test` must find their packages in either order, and remove none of the user's.

The real apt does the choosing, against the real package lists, on a system that exists only as a dpkg status file."""
import os
import re
import subprocess

import pytest

from harness.cluster import ROOT


class ImaginedSystem:
    def __init__(self, directory):
        self._status = directory / "status"
        self._status.touch()
        (directory / "apt.conf").write_text(f'Dir::State::status "{self._status}"; Dir::Cache "{directory}";'
                                            'Dir::Cache::pkgcache "pkgcache.bin"; Dir::Cache::srcpkgcache "srcpkgcache.bin";')
        self._environment = os.environ | {"APT_CONFIG": str(directory / "apt.conf"), "DPKG_ADMINDIR": str(directory)}

    def run(self, *command):
        done = subprocess.run(command, env=self._environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def install(self, packages):
        plan = self.run("apt-get", "--simulate", "--no-install-recommends", "install", *packages)
        assert not re.search("^Remv", plan, re.MULTILINE), plan
        versions = [f"{name}={version}" for name, version in re.findall(r"^Inst (\S+) \((\S+)", plan, re.MULTILINE)]
        records = {record.split()[1]: record for record in self.run("apt-cache", "show", *versions).split("\n\n") if record}
        with self._status.open("a") as status:
            for record in records.values():
                fields = re.sub(r"^(Filename|Size|MD5sum|SHA\d+):.*\n?", "", record, flags=re.MULTILINE).strip()
                status.write(fields + "\nStatus: install ok installed\n\n")

    def wanted(self, *flags):
        return self.run(ROOT / "tools" / "install-packages", "--list", *flags).split()


DEMO_THEN_TEST = [[], ["--all"]]
TEST_FIRST = [["--all"]]


@pytest.mark.parametrize("of_the_user, steps", [("python3-numpy", DEMO_THEN_TEST), ("python3-scipy", DEMO_THEN_TEST),
                                                ("bash", TEST_FIRST)])
def test_both_lists_install_beside_what_the_user_has(tmp_path, of_the_user, steps):
    system = ImaginedSystem(tmp_path)
    if not system.run("apt-cache", "pkgnames", "libboost1.81-dev"):
        pytest.skip("there are no package lists; run apt-get update")
    system.install([of_the_user])
    for flags in steps:
        system.install(system.wanted(*flags))
    assert system.wanted() == system.wanted("--all") == []
