"""The commands of deploy/container/compose.yaml, as processes without io_uring. No container runtime is involved."""
import contextlib
import json
import os
import shlex
import subprocess

import psycopg
import yaml

from harness import ROOT, SPILLWAY, eventually
from harness.rig import private_network

COMPOSE = yaml.safe_load((ROOT / "deploy/container/compose.yaml").read_text())


def test_the_compose_file_makes_a_cluster_that_outlives_a_zone(tmp_path):
    def command(name, *more):
        service = COMPOSE["services"][name]
        words = [word.replace("$$", "$") for word in service.get("entrypoint", [])] + shlex.split(service["command"])
        places = {"/volumes": tmp_path, "spillway-set-up": ROOT / "deploy/container/set-up"}
        if name == "set-up":
            words[2] = str(os.getuid())
        else:
            places = {mount.split(":")[1]: tmp_path / mount.split(":")[0] for mount in service["volumes"]}
        for inside, outside in places.items():
            words = [word.replace(inside, str(outside)) for word in words]
        return ["env", f"PATH={SPILLWAY.parent}:{os.environ['PATH']}", "without_io_uring", *words, *more]

    def status():
        return json.loads(subprocess.run(command("admin", "--json"), capture_output=True, text=True, check=False).stdout or "{}")

    def connect(dsn):
        password = (tmp_path / "administrator/password").read_text().strip()
        return eventually(lambda: psycopg.connect(dsn, password=password), tolerate=psycopg.OperationalError)

    for volume in COMPOSE["volumes"]:
        (tmp_path / volume).mkdir()
    with private_network(), contextlib.ExitStack() as cleanup:
        for _ in "first start", "later start":
            subprocess.run(command("set-up"), check=True)
        nodes = {}
        for name, service in COMPOSE["services"].items():
            if "networks" in service:
                subprocess.run(["ip", "address", "add", service["networks"]["default"]["ipv4_address"], "dev", "lo"], check=True)
                nodes[name] = cleanup.enter_context(subprocess.Popen(command(name)))
                cleanup.callback(nodes[name].kill)
        eventually(lambda: (now := status()).get("health") == "healthy" and len(now["nodes"]) == 8)
        dsn = status()["dsn"]
        through_gateway = cleanup.enter_context(connect(status()["gateway_dsn"]))
        with connect(dsn) as connection:
            connection.execute("CREATE TABLE t (id int); INSERT INTO t VALUES (7)")

        zone = next(node["name"][-1] for node in status()["nodes"] if node["role"] == "primary")
        for role in "database", "storage", "memory":
            nodes[f"{role}-{zone}"].kill()
            nodes[f"{role}-{zone}"].wait()
        with connect(dsn) as connection:
            assert connection.execute("UPDATE t SET id = id + 1 RETURNING id").fetchall() == [(8,)]
        assert through_gateway.execute("SELECT id FROM t").fetchall() == [(8,)]
