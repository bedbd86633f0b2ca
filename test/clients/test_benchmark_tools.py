"""pgbench and sysbench, unmodified. Afterwards the data must add up."""
import re

import pytest

from .tools import parts, rows, run

BALANCES = """SELECT sum(abalance) FROM pgbench_accounts; SELECT sum(tbalance) FROM pgbench_tellers;
              SELECT sum(bbalance) FROM pgbench_branches; SELECT sum(delta) FROM pgbench_history;"""


@pytest.mark.parametrize("mode", ["simple", "extended", "prepared"])
def test_pgbench_initialises_and_runs_its_own_scripts(dsn, mode):
    run("pgbench", "--initialize", "--quiet", dsn)
    assert rows(dsn, "SELECT count(*) FROM pgbench_accounts") == ["100000"]
    for script in "tpcb-like", "simple-update", "select-only":
        report = run("pgbench", f"--protocol={mode}", f"--builtin={script}", "--client=4", "--transactions=50", dsn)
        assert "actually processed: 200/200" in report
        if script == "tpcb-like":
            assert len(set(rows(dsn, BALANCES))) == 1


def test_sysbench_oltp_read_write(dsn):
    server = parts(dsn)
    command = ["sysbench", "oltp_read_write", "--db-driver=pgsql", "--tables=2", "--table-size=2000",
               f"--pgsql-db={server['dbname']}",
               *(f"--pgsql-{name}={server[name]}" for name in ("host", "port", "user", "password"))]
    run(*command, "prepare")
    report = run(*command, "--threads=4", "--events=200", "--time=0", "run")
    assert re.search(r"transactions: +200 ", report)
    assert rows(dsn, "SELECT count(*), count(DISTINCT id) FROM sbtest1") == ["2000|2000"]
    run(*command, "cleanup")
