import json
import shutil
import time

from harness import Cluster, eventually, run_spillway


def is_archived(directory, text):
    return any(text.encode() in file.read_bytes() for file in directory.rglob("*") if file.is_file())


def restore_and_ask(question, *flags):
    """Runs `spillway restore` with these flags. Returns how that ended and, if it did well, the answer."""
    copy = Cluster(memory_nodes=0, standbys=0)
    done = run_spillway("restore", "--dir", copy.directory, *copy.flags(), *flags, check=False)
    if done.returncode != 0:
        shutil.rmtree(copy.directory)
        return done, None
    with copy:
        try:
            return done, copy.sql(question)
        except Exception as failure:
            return done, failure


def status_of(machines):
    return json.loads(machines.operate("status", "--json").stdout)


def wait_until_healthy(machines):
    eventually(lambda: status_of(machines)["health"] == "healthy")


def let_the_archive_catch_up():
    time.sleep(2)  # It is written five times a second.
