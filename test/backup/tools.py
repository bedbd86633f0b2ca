import contextlib
import json
import re
import shutil

import zstandard

from harness import Cluster, eventually, run_spillway
from harness.machines import DATABASE, KEEPERS


def frames_in(content):
    """The offset of each frame of Zstandard in a file, and what it holds."""
    for frame in re.finditer(re.escape(zstandard.FRAME_HEADER), content):
        with contextlib.suppress(zstandard.ZstdError):
            yield frame.start(), zstandard.ZstdDecompressor().decompressobj().decompress(content[frame.start():frame.start() + (1 << 18)])


def unpacked(content):
    """A file's bytes, and then all that is compressed in it."""
    return content + b"".join(frame for _, frame in frames_in(content))


def is_archived(directory, text):
    return any(text.encode() in unpacked(file.read_bytes()) for file in directory.rglob("*") if file.is_file())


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


def let_the_archive_catch_up(cluster, primary=DATABASE, keepers=KEEPERS, or_fail=False):
    """Until each keeper says that it has archived all that was committed before the call or, with `or_fail`, that it cannot."""
    end = cluster.metrics(primary)["spillway_log_end_bytes"]

    def has_caught_up(keeper):
        return keeper["spillway_store_applied_position"] >= end and (
            keeper["spillway_archive_lag_bytes"] == 0 or or_fail and keeper["spillway_archive_failing"])

    eventually(lambda: all(has_caught_up(cluster.metrics(keeper)) for keeper in keepers), tolerate=OSError)
