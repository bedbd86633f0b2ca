"""`--trust-disk` counts for one start, also if it is left in the configuration (D6)."""
import shutil
import urllib.request

import psycopg
import pytest

from harness import eventually
from harness.machines import DATABASE, ETCD, create_cluster
from harness.operators_word import confirm, restart_on_trust, wait_until_status_says
from operations.test_names import machines  # noqa: F401
from security.test_known_keepers import wait_for_words


@pytest.mark.slow
@pytest.mark.parametrize("copy_is_older_than_the_word, etcd", [(False, "down"), (True, "up"), (True, "down"), (True, "missed-it")],
                         ids=["the-disk-knows", "etcd-saw-it", "etcd-is-down", "etcd-missed-it"])
def test_an_old_disk_is_not_trusted_on_a_used_word(machines, tmp_path, capfd, copy_is_older_than_the_word, etcd):  # noqa: F811
    def copy_disk():
        machines.kill(1)
        shutil.copytree(machines.disk(1), tmp_path / "old")

    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    copy_disk() if copy_is_older_than_the_word else machines.kill(1)
    if etcd == "missed-it":
        machines.kill(ETCD)
    restart_on_trust(machines, 1)
    if not copy_is_older_than_the_word:
        copy_disk()
        machines.start("storage", 1, "--trust-disk")
    eventually(lambda: urllib.request.urlopen(f"http://{machines.address(1, 1)}/health", timeout=30).read(), tolerate=OSError)
    machines.kill(3)
    eventually(lambda: machines.sql("INSERT INTO entry VALUES (1, '') ON CONFLICT DO NOTHING") is None, tolerate=psycopg.OperationalError)
    machines.kill(DATABASE, 1, 2, *([ETCD] if etcd == "down" else []))
    if etcd == "missed-it":
        machines.start_etcd()
        eventually(lambda: machines.status()["nodes"], tolerate=ValueError)
    shutil.rmtree(machines.disk(1))
    shutil.copytree(tmp_path / "old", machines.disk(1))

    capfd.readouterr()
    for number in 1, 3:
        machines.start("storage", number, "--trust-disk")  # For the third that is the first use, and it is true.
        eventually(lambda number=number: machines.metrics(number), tolerate=OSError)
    confirm(machines.disk(3))
    machines.start_database_node(DATABASE)
    said = wait_for_words(capfd, "took over the log", "cannot take over the log yet")
    assert "took over the log" not in said
    assert (str(machines.disk(1) / "remove-to-trust-disk") if copy_is_older_than_the_word else "an earlier start has used it up") in said
    machines.start("storage", 2)
    if etcd == "down":
        machines.start_etcd()
    assert machines.sql("SELECT count(*) FROM entry") == [(1,)]


@pytest.mark.slow
@pytest.mark.parametrize("stopped", [(), (ETCD,)], ids=["etcd", "no-etcd"])
def test_the_word_counts_once_the_operator_has_confirmed_it(machines, capfd, stopped):  # noqa: F811
    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    machines.sql("INSERT INTO entry VALUES (1, '')")
    machines.kill(DATABASE, 1, 2, 3, *stopped)

    capfd.readouterr()
    files = [machines.disk(number) / "remove-to-trust-disk" for number in (1, 2)]
    for number in 1, 2:
        machines.start("storage", number, "--trust-disk")
        eventually(lambda number=number: machines.metrics(number), tolerate=OSError)
    machines.start_database_node(DATABASE)
    said = wait_for_words(capfd, "took over the log", "cannot take over the log yet")
    assert "took over the log" not in said and all(str(file) in said for file in files)
    for file in files:
        file.unlink()
    assert machines.sql("SELECT count(*) FROM entry") == [(1,)]


@pytest.mark.slow
def test_the_word_counts_and_commands_work_while_the_first_member_of_etcd_is_down(machines):  # noqa: F811
    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    machines.sql("INSERT INTO entry VALUES (1, '')")
    machines.kill(DATABASE, 1, 2, 3)
    machines.config.write_text(machines.config.read_text().replace(machines.address(ETCD), machines.addresses([ETCD - 1, ETCD])))
    restart_on_trust(machines, 1, 2)
    machines.start_database_node(DATABASE)
    assert machines.sql("SELECT count(*) FROM entry") == [(1,)]
    eventually(lambda: machines.status()["health"] == "degraded")


@pytest.mark.slow
@pytest.mark.parametrize("has_etcd", [False, True], ids=["no-etcd", "empty-etcd"])
def test_a_power_cut_with_one_old_disk_waits_for_etcd_or_for_the_word_if_that_is_empty(machines, tmp_path, capfd, has_etcd):  # noqa: F811
    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    machines.kill(1)
    shutil.copytree(machines.disk(1), tmp_path / "old")
    machines.start("storage", 1)
    machines.wait_until_healthy_with(4)
    machines.sql("INSERT INTO entry VALUES (1, '')")
    machines.kill(DATABASE, 1, 2, 3, ETCD)
    shutil.rmtree(machines.disk(1))
    shutil.copytree(tmp_path / "old", machines.disk(1))
    if has_etcd:
        shutil.rmtree(machines.directory / "etcd")
        machines.start_etcd()

    capfd.readouterr()
    for number in 1, 2, 3:
        machines.start("storage", number)
    machines.start_database_node(DATABASE)
    if has_etcd:
        wait_until_status_says(machines, "etcd has no record")
        restart_on_trust(machines, 2, 3)
    else:
        assert "took over the log" not in wait_for_words(capfd, "took over the log", "etcd does not answer to confirm")
        machines.start_etcd()
    assert machines.sql("SELECT count(*) FROM entry") == [(1,)]
