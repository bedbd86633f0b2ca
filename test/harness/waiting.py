import contextlib
import time

import psycopg


def eventually(check, timeout_s=60, tolerate=()):
    """Returns the first true result of check(). The limit only ends a hang; it is no claim about speed."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            if result := check():
                return result
        except tolerate as failure:
            result = failure
        assert time.monotonic() < deadline, f"still {result!r} after {timeout_s} s"
        time.sleep(0.05)


def run_once_it_leads(dsn, node, statement, parameters=None):
    """Asks that database node alone, and often, so that the time of the return says when it took over."""
    host, port = node["client_address"].rsplit(":", 1)
    while True:
        with contextlib.suppress(psycopg.OperationalError):
            with psycopg.connect(dsn, host=host, port=port, autocommit=True) as connection:
                connection.execute(statement, parameters)
                return
        time.sleep(0.005)
