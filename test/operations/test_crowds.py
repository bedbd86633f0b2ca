"""As many clients as the default limit allows, as they come after a failover (N4, M1)."""
import contextlib
import json
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import ROOT, SPILLWAY, allow_many_connections, peak_resident_bytes, read_metrics
from harness.marks import known_bug

SCALE, CACHE_MIB, CLIENTS = 2**15, 32, 9990


@pytest.mark.slow
@pytest.mark.timing
def test_all_get_in_at_once_and_have_the_memory_for_their_payments(start_cluster):
    allow_many_connections()
    cluster = start_cluster(local_cache=f"{CACHE_MIB}MiB", remote_memory="1GiB", standbys=0)
    subprocess.run([ROOT / "bench/yardstick/payments", "load", f"--dsn={cluster.dsn}", f"--scale={SCALE}"], check=True)
    cluster.sql("CREATE USER till PASSWORD 'till' IN ROLE pg_read_all_data, pg_write_all_data")
    primary = cluster.primary()
    used_bytes = []
    with subprocess.Popen([SPILLWAY.parent / "load_generator", f"--dsn={cluster.dsn} user=till password=till", f"--scale={SCALE}",
                           f"--clients={CLIENTS}", f"--logins-at-once={CLIENTS}", "--timeout-ms=10000", "--warmup=0", "--seconds=8"],
                          stdout=subprocess.PIPE, text=True) as load:
        for line in load.stdout:  # One for each second, and then the summary.
            summary = json.loads(line)
            used_bytes.append(read_metrics(primary["metrics_url"])["spillway_memory_budget_used_bytes"])
    assert (load.returncode, summary["errors"]) == (0, {})
    # Statements are refused from 256 MiB on. A crowd that came close to that would get its errors only by chance.
    assert statistics.median(used_bytes) < 240 << 20
    assert cluster.metrics(primary["name"])["spillway_client_logins_total"] >= CLIENTS
    assert peak_resident_bytes(primary["pid"]) < (CACHE_MIB + 512) << 20


@pytest.mark.slow
@known_bug("a crowd with an older TLS", case="TLSv1.2")
@pytest.mark.parametrize("version", ["TLSv1.3", "TLSv1.2"])
def test_all_get_in_with_tls(start_cluster, version):
    allow_many_connections()
    cluster = start_cluster(memory_nodes=0, standbys=0, tls=True)
    cluster.sql("CREATE USER till PASSWORD 'till' IN ROLE pg_read_all_data, pg_write_all_data")
    dsn = f"{cluster.dsn} user=till password=till connect_timeout=60 sslmode=require ssl_max_protocol_version={version}".encode()
    with ThreadPoolExecutor(8) as pool, contextlib.ExitStack() as crowd:
        clients = list(pool.map(psycopg.pq.PGconn.connect, [dsn] * CLIENTS))
        for client in clients:
            crowd.callback(client.finish)
        assert sum(client.status == psycopg.pq.ConnStatus.OK for client in clients) == CLIENTS, clients[-1].error_message
