"""Nodes started one by one from the release archive and a TOML file, as docs/guide/operating.md tells."""
import contextlib
import json
import os
import re
import subprocess
import tarfile

import psycopg
import pytest

from harness import ROOT, PortBlock, eventually, run_spillway


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    subprocess.run([ROOT / "tools" / "package", directory], check=True)
    with tarfile.open(next(directory.glob("*.tar.gz"))) as archive:
        archive.extractall(directory)
    return directory


def write_secret(path, text):
    path.write_text(text + "\n")
    path.chmod(0o600)
    return path


def test_the_deb_holds_the_program_and_its_units(packages):
    deb = next(packages.glob("*.deb"))
    listing = subprocess.check_output(["dpkg-deb", "--contents", deb], text=True)
    for path in "usr/bin/spillway", "share/spillway/spillway.toml", "system/spillway-storage.service":
        assert path in listing
    assert "liburing" in subprocess.check_output(["dpkg-deb", "--field", deb, "Depends"], text=True)


def test_the_archive_brings_all_libraries_but_the_c_library(packages):
    lines = subprocess.check_output(["ldd", next(packages.glob("*/bin/spillway"))], text=True).splitlines()
    assert {line.split(".")[0].strip() for line in lines if "=>" in line and str(packages) not in line} <= {"libc", "libm", "libresolv"}


def test_the_links_in_the_packaged_documents_work(packages):
    documents = list(packages.glob("*/share/doc/spillway/**/*.md"))
    links = [page.parent / link for page in documents for link in re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text())]
    assert len(links) > 100 and [link for link in links if not link.exists()] == []
    assert "CHANGELOG.md" in [page.name for page in documents] and not list(packages.glob("*/share/doc/spillway/journal"))


@pytest.mark.slow
def test_the_deb_runs_the_demo_by_itself(packages, tmp_path):
    subprocess.run(["dpkg-deb", "--extract", next(packages.glob("*.deb")), tmp_path], check=True)
    ports = PortBlock()
    demo = subprocess.run([tmp_path / "usr/bin/spillway-demo", "--scale=65536", "--seconds=4", f"--port={ports.first}"],
                          cwd=tmp_path, capture_output=True, text=True,
                          preexec_fn=lambda: os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4]))
    ports.release()
    assert demo.returncode == 0 and "They balance" in demo.stdout, demo.stderr


def test_a_cluster_is_built_by_hand(packages, tmp_path):
    spillway = next(packages.glob("*/bin/spillway"))
    ports = PortBlock()
    host = lambda number, port=0: f"127.0.1.{number}:{ports.first + port}"
    config = tmp_path / "spillway.toml"
    run_spillway("credentials", "--to", tmp_path / "keys")
    config.write_text(f"""
        cluster = "{os.urandom(8).hex()}"
        secret-file = "{tmp_path}/keys/administrator.key"
        etcd = ["{host(98)}", "{host(99)}"]  # The first never answers.
        [database]
        secret-file = "{tmp_path}/keys/database.key"
        local-cache = "8MiB"
        workers = 2
        password-file = "{write_secret(tmp_path / 'password', 'sesame')}"
        [storage]
        secret-file = "{tmp_path}/keys/storage.key"
        log-limit = "64MiB"
        [memory]
        secret-file = "{tmp_path}/keys/secret"  # As before there were roles.
        capacity = "32MiB"
    """)

    def command(role, number, *flags):
        own = ["--dir", tmp_path / str(number)] if role != "memory" else []
        return [spillway, role, "--config", config, "--listen", host(number), *own, *flags]

    def status():
        return json.loads(run_spillway("status", "--config", config, "--json", check=False).stdout or "{}")

    with contextlib.ExitStack() as cleanup:
        cleanup.callback(ports.release)

        def start(words, **options):
            process = cleanup.enter_context(subprocess.Popen(words, **options))
            cleanup.callback(process.kill)
            return process

        # In the worst order: etcd comes last.
        databases = [start(command("database", 5, "--clients", host(5, 2))),
                     start(command("database", 6, "--clients", f"0.0.0.0:{ports.first + 3}"))]
        others = [start(command("memory", 4))]
        for number in 1, 2, 3:
            subprocess.run(command("storage", number, "--create", ",".join(map(host, (1, 2, 3)))), check=True)
            others.append(start(command("storage", number)))
        start(["etcd", "--data-dir", tmp_path / "etcd", "--listen-peer-urls", f"http://{host(99, 1)}", "--logger=zap", "--log-level=error",
               "--listen-client-urls", f"http://{host(99)}", "--advertise-client-urls", f"http://{host(99)}"])

        eventually(lambda: [node["state"] for node in status().get("nodes", []) if node["name"] != "etcd-0"] == 6 * ["up"] and status()["serving"])
        assert [node["name"] for node in status()["nodes"] if node["role"] == "etcd" and node["state"] != "up"] == ["etcd-0"]
        assert "storage-127.0.1.2" in [node["name"] for node in status()["nodes"]]
        assert host(6, 3) in [node.get("client_address") for node in status()["nodes"]]
        assert host(6, 3) in run_spillway("status", "--config", config).stdout
        with psycopg.connect(status()["dsn"], password="sesame") as connection:
            connection.execute("CREATE TABLE t (id int); INSERT INTO t VALUES (7)")
        run_spillway("switchover", "--config", config)
        with psycopg.connect(status()["dsn"], password="sesame") as connection:
            assert connection.execute("SELECT id FROM t").fetchall() == [(7,)]
        assert subprocess.run(command("storage", 1, "--create", host(1))).returncode == 1
        run_spillway("drain-memory", "--config", config, "memory-127.0.1.4")
        for process in databases + others:
            process.terminate()
            assert process.wait() == 0

        with open(tmp_path / "log", "w") as log:
            start(command("memory", 4), stderr=log)
        eventually(lambda: "give it another --name" in (tmp_path / "log").read_text())
        assert "is the cluster's master secret" in (tmp_path / "log").read_text()


@pytest.mark.parametrize("setting, complaint", [
    ('capacity = "lots"', "--capacity"), ('capacty = "1GiB"', "did you mean --capacity?"), ("capacity = 1.5", "capacity"),
    ("capacity = ", "line 6"), ("[memry]", "[memry]"), ('listen = "192.0.2.1:7200"', "--secret-file"),
    ('listen = "0.0.0.0:7200"', "other nodes can call"), ('capacity = "900TiB"', "this machine's"),
    ('etcd = "https://127.0.0.1:1"', "needs --tls-certificate"), ('secret-file = "/nowhere"', "cannot read")])
def test_a_wrong_setting_is_named(tmp_path, setting, complaint):
    config = tmp_path / "spillway.toml"
    config.write_text(f'cluster = "00000000000000ff"\netcd = "127.0.0.1:1"\ncapacity = "1GiB"\nlisten = "127.0.0.1:1"\n[memory]\n{setting}\n')
    refusal = run_spillway("memory", "--config", config, check=False)
    assert refusal.returncode == 2 and complaint in refusal.stderr


@pytest.mark.parametrize("role", ["database", "storage", "memory"])
def test_the_sample_settings_lack_only_the_secrets(role):
    refusal = run_spillway(role, "--config", ROOT / "deploy" / "spillway.toml", "--cluster", "00000000000000ff", check=False)
    assert "cannot read /etc/spillway/" in refusal.stderr
