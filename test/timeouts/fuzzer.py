"""Looks for statements that outlive statement_timeout by more than a second.

    cd test && python3 -m timeouts.fuzzer --seconds 600

A statement is judged by the CPU time that the primary had used when it was last seen not to have answered yet. So
a busy machine makes the fuzzer find less, and does not make it fail."""
import argparse
import contextlib
import os
import random
import select
import time
from pathlib import Path

import psycopg
from psycopg.pq import ExecStatus

from harness import Cluster

from .statements import SCHEMA, Generator

ALLOWANCE_S = 1.0
# For a statement that waits for ever instead of computing.
PATIENCE_S = 200
LONGEST_PARSE_S = 30
NO_END = "no end"
CLUSTER_FLAGS = dict(database_workers=1, standbys=0, memory_nodes=0, local_cache="128MiB")


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Stopwatch:
    """Runs statements on a primary that does nothing else, and rolls them back."""

    def __init__(self, cluster, **login):
        self._process = Path(f"/proc/{cluster.primary()['pid']}")
        self._connection = cluster.connect(**login)
        self._idle_threads = self._threads()

    def overrun(self, statement, timeout_ms, extended=False):
        """Seconds of CPU time beyond the timeout, and the SQLSTATE. It gives up on one that is far too late."""
        self._connection.execute(f"BEGIN; SET LOCAL statement_timeout = {timeout_ms}")
        link = self._connection.pgconn
        due = self._cpu_seconds() + timeout_ms / 1000
        statement, _, data = statement.partition(" DATA ")
        if extended:
            link.send_query_params(statement.encode(), [])
        else:
            link.send_query(statement.encode())
        unanswered_at, state = self._read_answer(link, data.encode(), due + 5 * ALLOWANCE_S)
        overrun = unanswered_at - due
        if state == NO_END:
            return overrun, state
        self._connection.execute("ROLLBACK")
        # The thread of a parse that was given up runs on. It must end too, and not count against the next statement.
        while self.is_parsing():
            if self._cpu_seconds() > due + LONGEST_PARSE_S:
                return overrun, NO_END
            time.sleep(0.02)
        return overrun, state

    def is_parsing(self):
        return self._threads() > self._idle_threads

    def _read_answer(self, link, data, cpu_limit):
        give_up_at = time.monotonic() + PATIENCE_S
        state, is_copying = "00000", False
        unanswered_at = 0
        while unanswered_at < cpu_limit and time.monotonic() < give_up_at:
            select.select([link.socket], [link.socket] if link.flush() else [], [], 0.02)
            cpu_time = self._cpu_seconds()
            link.consume_input()
            while is_copying or not link.is_busy():
                if is_copying:
                    size, _ = link.get_copy_data(1)
                    if size == 0:
                        break
                    is_copying = size > 0
                elif (result := link.get_result()) is None:
                    return unanswered_at, state
                elif result.status == ExecStatus.FATAL_ERROR:
                    state = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE).decode()
                elif result.status == ExecStatus.COPY_IN:
                    for start in range(0, len(data), 65536):
                        link.put_copy_data(data[start:start + 65536])
                    link.put_copy_end()
                else:
                    is_copying = result.status == ExecStatus.COPY_OUT
            unanswered_at = cpu_time
        return unanswered_at, NO_END

    def _threads(self):
        # io_uring's helpers come and go as they please, and those for the disk are started when needed, and stay.
        names = []
        for thread in (self._process / "task").iterdir():
            with contextlib.suppress(OSError):
                names.append((thread / "comm").read_text())
        return sum(not name.startswith(("iou-", "disk-calls")) for name in names)

    def _cpu_seconds(self):
        return cpu_seconds(self._process.name)


def abridged(statement):
    return statement if len(statement) < 400 else f"{statement[:250]} ... {statement[-100:]} ({len(statement)} bytes)"


def find_late(statements, choices, longest_timeout_ms, allowance_s=ALLOWANCE_S):
    """Yields a line for each statement that is late. After one that does not end, it starts a new cluster."""
    statements = iter(statements)
    while True:
        with Cluster(**CLUSTER_FLAGS) as cluster:
            cluster.sql(SCHEMA)
            stopwatch = Stopwatch(cluster)
            for statement in statements:
                timeout_ms = choices.randint(1, longest_timeout_ms)
                overrun, state = stopwatch.overrun(statement, timeout_ms, extended=choices.random() < 0.3)
                if overrun > allowance_s or state == NO_END:
                    yield f"{overrun:.2f} s after {timeout_ms} ms, {state}: {abridged(statement)!r}"
                if state == NO_END:
                    cluster.kill("database-0")
                    break
            else:
                return


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--longest-timeout-ms", type=int, default=2000)
    parser.add_argument("--allowance", type=float, default=ALLOWANCE_S, help="seconds")
    options = parser.parse_args()
    choices = random.Random(options.seed)
    end = time.monotonic() + options.seconds
    count = 0

    def statements():
        nonlocal count
        while True:
            for statement in Generator(choices).every_form():
                if time.monotonic() > end:
                    return
                count += 1
                yield statement

    late = 0
    for line in find_late(statements(), choices, options.longest_timeout_ms, options.allowance):
        print(line, flush=True)
        late += 1
    print(f"seed {options.seed}: {late} of {count} statements were late")
    return 1 if late else 0


if __name__ == "__main__":
    raise SystemExit(main())
