"""Metrics, alert rules and the status page."""
import contextlib
import re
import signal
import subprocess

import psycopg

from harness import ROOT, eventually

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


def test_every_alert_reads_metrics_that_exist_and_is_in_the_guide(cluster):
    served = {series.split("{")[0] for name in ("database-0", "storage-0") for series in cluster.metrics(name)}
    assert set(re.findall(r"spillway_\w+", ALERTS.read_text())) - served == set()
    guide = (ROOT / "docs" / "operating.md").read_text()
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


def test_the_status_page_shows_a_memory_node_drop_out_and_return(start_cluster, tmp_path):
    cluster = start_cluster()
    assert not re.search(r"""(src|href)=["']?(https?:)?//""", cluster.fetch("database-0", "/"))
    cluster.kill("memory-1")
    eventually(lambda: cluster.fetch("database-0", "/cluster").count('"name"') == 7)
    page = eventually(lambda: (text := render(cluster, tmp_path)).count("<path") == 4 and text)
    assert re.findall(r'node down" data-name="([\w-]+)"', page) == ["memory-1"]
    assert "1 of 7 nodes not well" in page
    cluster.up()
    eventually(lambda: ">Healthy<" in render(cluster, tmp_path))
