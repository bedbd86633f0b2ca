"""Giving a flag that counts for one start, such as --trust-disk, as docs/guide/storage-recovery.md tells."""
import json
from concurrent.futures import ThreadPoolExecutor

from .waiting import eventually


def confirm(directory, flag="trust-disk"):
    question = directory / f"remove-to-{flag}"
    eventually(question.exists)
    question.unlink()


def restart_on_trust(machines, *keepers):
    machines.kill(*keepers)
    for number in keepers:
        machines.start("storage", number, "--trust-disk")
        confirm(machines.disk(number))


def up_on_trust(cluster):
    """`spillway up`, with the word for the disk of every keeper. They must all be down."""
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    with ThreadPoolExecutor(1) as thread:
        starting = thread.submit(cluster.up, "--trust-disk")
        for node in nodes:
            if node["kind"] == "storage" and node.get("keeps_log", True):
                confirm(cluster.directory / node["name"])
        starting.result()


def wait_until_status_says(cluster, words):
    eventually(lambda: any(words in node["trouble"] for node in cluster.status()["nodes"]), tolerate=ValueError)
