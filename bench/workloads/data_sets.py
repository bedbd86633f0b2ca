"""The tables that the workloads run on. At any scale, each set is some 24 times the local cache, but for the
documents and the invoices, which compress so well that they fit into it."""
import contextlib
import json
import math
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
OPENING_BALANCE = 10**10
LOADERS = 16


def psql(dsn, text, **variables):
    done = subprocess.run(["psql", "-XqAt", "-vON_ERROR_STOP=1", *(f"-v{name}={value}" for name, value in variables.items()), dsn],
                          input=text, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(done.stderr)
    return done.stdout.splitlines()


class Payments:
    """The yardstick's own tables."""
    name = "payments"

    def variables(self, scale):
        merchants = max(100, 3_000_000 // scale)
        return dict(wallets=1_800_000_000 // scale, merchants=merchants, zipf_step=math.log(1 + merchants / 5) / 1e6,
                    opening=OPENING_BALANCE, regular_percent=0, regulars=1, regulars_from=0, memo="1" * 49, step=0)

    def load(self, dsn, scale):
        wallets = self._yardstick("load", dsn, scale)["wallets"]
        with contextlib.suppress(RuntimeError):  # A version without functions still runs the other workloads.
            psql(dsn, (HERE / "payments" / "function.sql").read_text())
        return 5 * wallets

    def audit(self, dsn, scale):
        return self._yardstick("audit", dsn, scale)["wrong"]

    def _yardstick(self, command, dsn, scale):
        done = subprocess.run([HERE.parent / "yardstick" / "payments", command, f"--dsn={dsn}", f"--scale={scale}"],
                              stdout=subprocess.PIPE, text=True)
        result = json.loads(done.stdout)
        if "error" in result:
            raise RuntimeError(result["error"])
        return result


class Generated:
    """A folder with schema.sql, fill.sql for the ids from :first to :last, and audit.sql, whose rows are complaints."""

    def __init__(self, name, full_ids, ids_per_fill):
        self.name, self._full_ids, self._ids_per_fill = name, full_ids, ids_per_fill

    def variables(self, scale):
        return dict(ids=self._full_ids // scale, opening=OPENING_BALANCE, step=0)

    def load(self, dsn, scale):
        ids = self.variables(scale)["ids"]
        self._run("schema", dsn, scale)
        with ThreadPoolExecutor(LOADERS) as pool:
            list(pool.map(lambda first: self._run("fill", dsn, scale, first=first, last=min(first + self._ids_per_fill, ids) - 1),
                          range(0, ids, self._ids_per_fill)))
        psql(dsn, "VACUUM ANALYZE")
        return ids

    def audit(self, dsn, scale):
        return self._run("audit", dsn, scale)

    def _run(self, script, dsn, scale, **variables):
        return psql(dsn, (HERE / self.name / f"{script}.sql").read_text(), **self.variables(scale), **variables)


class Stock:
    """What `pgbench --initialize` makes."""
    name = "pgbench"

    def variables(self, scale):
        return dict(scale=max(1, 128_000 // scale))

    def load(self, dsn, scale):
        branches = self.variables(scale)["scale"]
        subprocess.run(["pgbench", "--initialize", "--quiet", f"--scale={branches}", dsn], check=True, capture_output=True)
        return 100_000 * branches

    def audit(self, dsn, scale):
        return psql(dsn, "SELECT 'the accounts differ from the history' WHERE (SELECT sum(abalance) FROM pgbench_accounts)"
                         " <> (SELECT coalesce(sum(delta), 0) FROM pgbench_history)")


PAYMENTS, STOCK = Payments(), Stock()
BANK = Generated("bank", full_ids=1_200_000_000, ids_per_fill=5_000)
DOCUMENTS = Generated("documents", full_ids=140_000_000, ids_per_fill=1_000)
SCANS = Generated("scans", full_ids=140_000_000, ids_per_fill=1_000)
CARDS = Generated("cards", full_ids=1_700_000_000, ids_per_fill=5_000)
INVOICES = Generated("invoices", full_ids=43_000_000, ids_per_fill=500)
ORDERS = Generated("orders", full_ids=1_400_000_000, ids_per_fill=5_000)
PAYROLL = Generated("payroll", full_ids=1_700_000_000, ids_per_fill=5_000)
