"""A database that is known to have given up commits loses its slots, since their consumers may have those (N7)."""
import shutil

import psycopg
import pytest

from harness import eventually
from harness.machines import DATABASE
from harness.marks import needs_root
from harness.operators_word import confirm
from operations.test_faults_in_memory import TWO_BITS, flip, lose_the_cache, machines, quarantined_page  # noqa: F401
from operations.test_lost_slots import MAKE_SLOT, STATUS, make_slot_anew

pytestmark = pytest.mark.slow
KEEPERS = 1, 2, 3


def assert_only_the_old_slot_is_lost(cluster):
    assert cluster.sql(STATUS) == [("lost",)]
    make_slot_anew(cluster)
    lose_the_cache(cluster)
    assert cluster.sql(STATUS) == [("reserved",)]


@pytest.mark.parametrize("is_put_back", [False, True], ids=["same_disks", "old_copy"])
def test_the_word_for_disks_that_are_known_to_be_old_loses_the_slots(machines, tmp_path, is_put_back):  # noqa: F811
    machines.sql(MAKE_SLOT)
    machines.kill(DATABASE, *KEEPERS)
    for number in KEEPERS:
        shutil.copytree(machines.disk(number), tmp_path / f"copy-{number}")
        machines.start("storage", number)
    machines.start_database_node(DATABASE)
    eventually(lambda: machines.sql("CREATE TABLE IF NOT EXISTS later (id int)") is None, tolerate=psycopg.OperationalError)
    machines.wait_until_healthy_with(4)
    machines.kill(DATABASE, *KEEPERS)
    for number in KEEPERS:
        if is_put_back:
            shutil.rmtree(machines.disk(number))
            shutil.move(tmp_path / f"copy-{number}", machines.disk(number))
        machines.start("storage", number, "--trust-disk")
        confirm(machines.disk(number))
    machines.start_database_node(DATABASE)
    if is_put_back:
        assert_only_the_old_slot_is_lost(machines)
    assert machines.sql(STATUS) == [("reserved",)]


@needs_root
def test_a_release_without_proof_loses_the_slots(machines):  # noqa: F811
    machines.sql("CREATE TABLE doc (id int PRIMARY KEY, a_column_to_look_for text)")
    machines.sql(MAKE_SLOT)
    machines.operate("verify")
    flip(machines, "a_column_to_look_for", 5, TWO_BITS)
    [(column,)] = machines.sql("SELECT attname FROM pg_attribute WHERE attrelid = 'doc'::regclass AND attnum = 2")
    machines.sql(f"ALTER TABLE doc RENAME {column} TO renamed")
    page = quarantined_page(machines)
    lose_the_cache(machines)
    machines.operate("release-page", "--page", page, "--without-proof")
    assert_only_the_old_slot_is_lost(machines)
