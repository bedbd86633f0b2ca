"""Metrics, alert rules and the status page."""
import contextlib
import json
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import ROOT, Background, eventually, load_cold_table

ALERTS = ROOT / "deploy" / "alerts.yml"


def promtool(*arguments, text=None):
    done = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def render(cluster, directory):
    """The page after a few of its refreshes, as Chromium has built it."""
    url = cluster.primary()["metrics_url"].removesuffix("metrics")
    return subprocess.run(["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
                           f"--user-data-dir={directory}", "--virtual-time-budget=2900", "--dump-dom", url],
                          capture_output=True, text=True, timeout=120).stdout.split("<script>")[0]


def test_every_node_has_a_health_check_and_metrics_that_promtool_accepts(cluster):
    password = cluster.login()["password"]
    for name in "database-0", "database-1", "storage-0", "memory-0":
        assert eventually(lambda: cluster.fetch(name, "/health"), tolerate=OSError) == "up\n"
        promtool("check", "metrics", text=cluster.fetch(name, "/metrics"))
        assert password not in cluster.fetch(name, "/metrics") + cluster.fetch(name, "/status")
    assert password not in cluster.fetch("database-0", "/cluster") + cluster.logs()


def test_status_counts_the_log_that_is_kept_although_it_is_checkpointed(cluster):
    def kept_beyond_the_lag():
        counters = cluster.counters()
        kept = cluster.metrics(cluster.primary()["name"])["spillway_log_bytes"]
        return counters["log_bytes"] == kept > counters["checkpoint_lag_bytes"]

    eventually(kept_beyond_the_lag)


def test_the_alert_rules_fire_as_meant():
    promtool("check", "rules", ALERTS)
    promtool("test", "rules", ALERTS.with_name("alerts_test.yml"))


def test_every_alert_reads_metrics_that_exist_and_is_in_the_guide(start_cluster, tmp_path):
    cluster = start_cluster(gateways=1, tls=True, archive=tmp_path / "archive")
    promtool("check", "metrics", text=cluster.fetch("gateway-0", "/metrics"))
    served = {series.split("{")[0] for name in ("database-0", "storage-0", "gateway-0") for series in cluster.metrics(name)}
    assert set(re.findall(r"spillway_\w+", ALERTS.read_text())) - served == set()
    panels = json.loads(ALERTS.with_name("grafana-dashboard.json").read_text())["panels"]
    queries = [target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]]
    assert set(re.findall(r"spillway_\w+", " ".join(queries))) - served - {series.split("{")[0] for series in cluster.metrics("database-1")} == set()
    (tmp_path / "panels.yml").write_text(json.dumps({"groups": [{"name": "panels", "rules": [
        {"record": f"panel_{number}", "expr": query} for number, query in enumerate(queries)]}]}))
    promtool("check", "rules", tmp_path / "panels.yml")
    guide = (ROOT / "docs" / "guide" / "monitoring.md").read_text()
    assert [alert for alert in re.findall(r"alert: (\w+)", ALERTS.read_text()) if alert not in guide] == []


def test_status_says_when_commits_are_refused(start_cluster):
    cluster = start_cluster(log_limit="16MiB", standbys=0)
    cluster.sql("CREATE TABLE blobs (body text)")

    def status_after_a_write():
        with contextlib.suppress(psycopg.errors.InsufficientResources):
            cluster.sql("INSERT INTO blobs VALUES (repeat('b', 1000000))")
        return cluster.run("status").stdout

    for node in cluster.nodes("storage"):
        cluster.signal(node["name"], signal.SIGUSR1)
    eventually(lambda: "database-0 refuses commits" in status_after_a_write())
    for node in cluster.nodes("storage"):
        cluster.signal(node["name"], signal.SIGUSR2)
    eventually(lambda: cluster.run("status").stdout.startswith("Healthy"))


def test_status_the_page_the_metrics_and_the_log_name_who_blocks_while_it_lasts(cluster, tmp_path):
    cluster.sql("CREATE TABLE wallets (id int PRIMARY KEY, secret int); INSERT INTO wallets VALUES (1, 0)")
    with ThreadPoolExecutor() as pool, cluster.connect(application_name="forgotten") as holder:
        holder.execute("BEGIN; UPDATE wallets SET secret = 987654321 WHERE id = 1")
        pid = holder.info.backend_pid
        payments = [pool.submit(cluster.sql, "UPDATE wallets SET secret = 876543219 WHERE id = 1") for _ in range(3)]

        sentence = (rf'Session {pid} \(forgotten\), idle in transaction for \d+ \w+, '
                    r'has blocked 3 sessions for \d+ \w+, on a row of "wallets"')
        text = eventually(lambda: re.search(sentence, shown := cluster.run("status").stdout) and shown)
        assert text.startswith("Degraded")
        status = cluster.status()
        assert status["health"] == "degraded"
        assert [(each["pid"], each["waiters"]) for each in status["locks"]["blockers"]] == [(pid, 3)]
        metrics = cluster.metrics(cluster.primary()["name"])
        assert [value >= 1 for series, value in metrics.items() if f'pid="{pid}"' in series] == [True]
        page = eventually(lambda: '"value">no commits<' in (built := render(cluster, tmp_path)) and built)
        assert re.search(sentence.replace(r" \(forgotten\)", "").replace(' of "wallets"', ""), page)
        assert "(forgotten)" not in page and "wallets" not in page

        holder.execute("ROLLBACK")
        assert [payment.result() for payment in payments] == [None] * 3
    eventually(lambda: cluster.run("status").stdout.startswith("Healthy"))
    log = eventually(lambda: f"session {pid} no longer blocks others" in (written := cluster.logs()) and written)
    assert re.search(rf"lock wait: Session {pid} .* UPDATE wallets SET secret = \$1 WHERE id = \$2", log)
    assert len(re.findall(r"slow statement .* UPDATE wallets SET secret = \$1", log)) >= 1
    assert "987654321" not in log and "876543219" not in log


def test_status_names_a_blocker_although_those_behind_it_keep_giving_up(cluster):
    cluster.sql("CREATE TABLE tills (id int PRIMARY KEY); INSERT INTO tills VALUES (1)")

    def pay():
        with cluster.connect(options="-c lock_timeout=200") as till:
            while not payments.stopping.is_set():
                with contextlib.suppress(psycopg.errors.LockNotAvailable):
                    till.execute("SELECT FROM tills FOR UPDATE")

    payments = Background(pay, count=3)
    with cluster.connect() as holder:
        # A block that has failed after a savepoint keeps its earlier locks.
        with contextlib.suppress(psycopg.errors.DivisionByZero):
            holder.execute("BEGIN; SELECT FROM tills FOR UPDATE; SAVEPOINT s; SELECT 1 / count(*) FROM tills WHERE id = 2")
        with payments:
            blocker, = eventually(lambda: cluster.status()["locks"]["blockers"])
        assert (blocker["pid"], blocker["state"]) == (holder.info.backend_pid, "idle in transaction (aborted)")


def test_the_status_page_shows_a_memory_node_drop_out_and_return(start_cluster, tmp_path):
    cluster = start_cluster(gateways=1)
    assert not re.search(r"""(src|href)=["']?(https?:)?//""", cluster.fetch("database-0", "/"))
    cluster.kill("memory-1")
    eventually(lambda: cluster.fetch("database-0", "/cluster").count('"name"') == 8)
    page = eventually(lambda: (text := render(cluster, tmp_path)).count("<path") == 5 and text)
    assert re.findall(r'node down" data-name="([\w-]+)"', page) == ["memory-1"]
    assert "1 of 8 nodes not well" in page and '<div id="gateways">' in page and "0 clients at 127.0.0.1:" in page
    cluster.up()
    eventually(lambda: ">Healthy<" in render(cluster, tmp_path))


@pytest.mark.slow
@pytest.mark.timing
def test_status_is_degraded_while_commits_fall_behind_though_none_waits_long(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE account (id int PRIMARY KEY, n int); INSERT INTO account SELECT generate_series(0, 63), 0")
    script = cluster.directory / "pay.sql"
    script.write_text("UPDATE account SET n = n + 1 WHERE id = :client_id;")

    def hold_all_rows_again_and_again():
        with cluster.connect() as connection:
            while not holder.stopping.is_set():
                connection.execute("UPDATE account SET n = 0; SELECT pg_sleep(0.4)")

    holder = Background(hold_all_rows_again_and_again)
    with subprocess.Popen(["pgbench", "-n", "-c64", "-R1000", "-T600", f"-f{script}", cluster.dsn], stdout=subprocess.DEVNULL) as payers:
        try:
            eventually(lambda: cluster.counters()["commits"] > 6000)
            with holder:
                eventually(lambda: re.match(r"(?s)Degraded.*Commits are about \d+ s behind", cluster.run("status").stdout))
            eventually(lambda: cluster.status()["health"] == "healthy")
        finally:
            payers.kill()


@pytest.mark.slow
def test_status_is_degraded_while_misses_saturate_storage_and_tells_the_hot_set(start_cluster):
    cluster = start_cluster(remote_memory="32MiB", slow_storage=True, slow_storage_rate=1000)
    load_cold_table(cluster, 80_000, is_random=True)
    script = cluster.directory / "read.sql"
    script.write_text("\\set id random(0, 79999)\nSELECT length(filler) FROM cold WHERE id = :id;")
    with subprocess.Popen(["pgbench", "-n", "-c64", "-T600", f"-f{script}", cluster.dsn], stdout=subprocess.DEVNULL) as readers:
        try:
            eventually(lambda: re.match(r"(?s)Degraded.*misses saturate storage.*one more memory node", cluster.run("status").stdout))
            eventually(lambda: 0.7 < cluster.status()["outlook"]["hot_bytes"] / cluster.counters()["data_bytes"] < 1.2)
        finally:
            readers.kill()
    eventually(lambda: cluster.status()["health"] == "healthy")
