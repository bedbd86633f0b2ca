"""The files of a store are whole, but their names do not lead to them."""
import shutil

from harness import eventually, load_cold_table

from .tools import wait_for_checkpoint, wait_for_health

STORES = ["storage-0", "storage-1", "storage-2"]
MANIFESTS = ["manifest-0", "manifest-1"]
ROWS = 20_000


def start_with_pages_only_in_stores(start_cluster):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    load_cold_table(cluster, ROWS)
    wait_for_checkpoint(cluster, STORES)
    eventually(lambda: all(cluster.metrics(name)["spillway_log_bytes"] < 2**24 for name in STORES))  # The log is freed.
    return cluster


def test_a_store_that_can_open_neither_manifest_stops_and_keeps_its_pages(start_cluster):
    """Wrong permissions are the usual reason, and are wrong on all nodes alike. Links that lead to themselves fail in
    the same way, also for root."""
    cluster = start_with_pages_only_in_stores(start_cluster)
    cluster.run("down")
    manifests = [cluster.directory / store / "pages" / name for store in STORES for name in MANIFESTS]
    for path in manifests:
        path.rename(path.with_suffix(".aside"))
        path.symlink_to(path)

    assert cluster.run("up", "--timeout", "30", check=False).returncode != 0
    cluster.run("down")
    assert all(path.is_symlink() for path in manifests), "the stores have started empty"
    assert "neither manifest can be read" in cluster.logs()

    for path in manifests:
        path.with_suffix(".aside").rename(path)
    cluster.up()
    assert cluster.sql("SELECT count(*) FROM cold") == [(ROWS,)]


def test_verify_and_status_name_a_store_whose_file_of_pages_was_removed(start_cluster):
    """It goes on reading and writing the file that it has open, and would find no page after a restart."""
    cluster = start_with_pages_only_in_stores(start_cluster)
    (cluster.directory / "storage-1" / "pages" / "blocks").unlink()

    verdict = cluster.run("verify", check=False)
    assert verdict.returncode != 0 and "blocks" in verdict.stdout, verdict.stdout
    eventually(lambda: "restart it" in cluster.node("storage-1")["trouble"])

    cluster.kill("storage-1")
    cluster.up()
    wait_for_health(cluster)
    cluster.run("verify")


def test_verify_names_files_that_were_replaced_by_their_copies(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    replaced = [cluster.directory / "storage-1" / "pages" / "blocks", min((cluster.directory / "storage-2" / "log").glob("*.log"))]
    for path in replaced:
        shutil.move(shutil.copy(path, cluster.directory / "copy"), path)

    verdict = cluster.run("verify", check=False)
    assert verdict.returncode != 0 and verdict.stdout.count("has been removed or replaced") == 2, verdict.stdout


def test_verify_names_a_keeper_whose_log_files_were_removed(start_cluster):
    """Their names end in .log, which invites it."""
    cluster = start_cluster(memory_nodes=0)
    load_cold_table(cluster, 100)
    for path in (cluster.directory / "storage-1" / "log").glob("*.log"):
        path.unlink()

    verdict = cluster.run("verify", check=False)
    assert verdict.returncode != 0 and ".log has been removed" in verdict.stdout, verdict.stdout

    cluster.kill("storage-1")
    cluster.up()
    wait_for_health(cluster)
    eventually(lambda: cluster.run("verify", check=False).returncode == 0)
