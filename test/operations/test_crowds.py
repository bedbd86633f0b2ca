"""As many clients as the default limit allows, as they come after a failover (N4, M1)."""
import json
import subprocess

import pytest

from harness import ROOT, SPILLWAY, allow_many_connections, peak_resident_bytes

SCALE, CACHE_MIB, CLIENTS = 2**15, 32, 9990


@pytest.mark.slow
@pytest.mark.timing
def test_all_get_in_at_once_and_have_the_memory_for_their_payments(start_cluster):
    allow_many_connections()
    cluster = start_cluster(local_cache=f"{CACHE_MIB}MiB", remote_memory="1GiB", standbys=0)
    subprocess.run([ROOT / "bench/yardstick/payments", "load", f"--dsn={cluster.dsn}", f"--scale={SCALE}"], check=True)
    cluster.sql("CREATE USER till PASSWORD 'till' IN ROLE pg_read_all_data, pg_write_all_data")
    done = subprocess.run([SPILLWAY.parent / "load_generator", f"--dsn={cluster.dsn} user=till password=till", f"--scale={SCALE}",
                           f"--clients={CLIENTS}", f"--logins-at-once={CLIENTS}", "--timeout-ms=10000", "--warmup=0", "--seconds=8"],
                          capture_output=True, text=True)
    summary = json.loads(done.stdout.splitlines()[-1])
    assert (done.returncode, summary["errors"]) == (0, {})
    primary = cluster.primary()
    assert cluster.metrics(primary["name"])["spillway_client_logins_total"] >= CLIENTS
    assert peak_resident_bytes(primary["pid"]) < (CACHE_MIB + 512) << 20
