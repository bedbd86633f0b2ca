"""Payments go on while the primary's standard error does not drain, as with a stalled journal or a hung disk.

Any stranger can cause a line there, by a wrong password."""
import contextlib
import os
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import Cluster


def fill(pipe):
    for size in 4096, 1:
        with contextlib.suppress(BlockingIOError):
            while os.write(pipe, b"\n" * size):
                pass


def drain(pipe):
    with contextlib.suppress(BlockingIOError):
        while os.read(pipe, 65536):
            pass


@pytest.mark.parametrize("is_stalled", [False, True], ids=["control", "stalled"])
def test_payments_go_on_while_the_log_of_messages_is_stalled(is_stalled):
    with Cluster() as cluster, ThreadPoolExecutor(12) as pool, contextlib.ExitStack() as cleanup:
        cluster.run("down")
        pipes = {}
        for name in "database-0", "database-1":
            (path := cluster.directory / "logs" / f"{name}.log").unlink()
            os.mkfifo(path)
            pipes[name] = os.open(path, os.O_RDWR | os.O_NONBLOCK)
            cleanup.callback(path.unlink)
            cleanup.callback(os.close, pipes[name])
            cleanup.callback(drain, pipes[name])
        cluster.up()
        cluster.sql("CREATE TABLE wallet (id int PRIMARY KEY, balance int); INSERT INTO wallet SELECT g, 0 FROM generate_series(0, 11) g")
        tills = [cluster.connect() for _ in range(12)]
        if is_stalled:
            fill(pipes[cluster.primary()["name"]])
        with contextlib.suppress(psycopg.OperationalError):
            cluster.try_to_connect(password="wrong")

        def pay(number):
            with contextlib.suppress(psycopg.OperationalError):  # A failover would be a remedy too.
                tills[number].execute(f"UPDATE wallet SET balance = balance + 1 WHERE id = {number}")
        waiting = wait([pool.submit(pay, number) for number in range(12)], timeout=30).not_done
        assert not waiting, f"{len(waiting)} of 12 payments have had no answer for 30 s: {cluster.run('status', check=False).stdout[:200]}"
