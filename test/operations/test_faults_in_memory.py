"""Bits flip in the primary's memory, and a statement then overwrites them. Its page ends up right, but its record names a wrong
old value. So the stores quarantine the page, and only the primary has it as it was committed."""
import contextlib
import json
import random
import re
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import SPILLWAY, eventually
from harness.machines import DATABASE, ETCD, Machines, create_cluster
from harness.marks import known_bug, needs_root

pytestmark = needs_root

ONE_BIT, TWO_BITS = 0b01, 0b11
OLD, NEW = (random.Random(seed).randbytes(20000).hex() for seed in (1, 2))


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        machines = Machines(tmp_path, cleanup)
        create_cluster(machines)
        yield machines


def flip(machines, text, offset, bits, count=1):
    """In so many bytes of each copy of the text."""
    process, text, step = Path(f"/proc/{machines.processes[DATABASE].pid}"), text.encode(), 16 << 20
    regions = re.findall(r"^(\w+)-(\w+) rw-p.*?^Rss: +(\d+)", (process / "smaps").read_text(), re.M | re.S)
    with open(process / "mem", "r+b", buffering=0) as memory:
        for begin, end in ((int(begin, 16), int(end, 16)) for begin, end, resident_kib in regions if int(resident_kib) > 100):
            address = begin
            while address < end and end - begin < 2 << 30:
                content = b""
                with contextlib.suppress(OSError):  # It is the guard of a stack, or has been unmapped meanwhile.
                    memory.seek(address)
                    content = memory.read(min(step, end - address))
                    for match in re.finditer(text, content):
                        memory.seek(address + match.start() + offset)
                        memory.write(bytes(byte ^ bits for byte in text[offset:offset + count]))
                address += len(content) or 4096


def update_after_a_flip(machines, bits, more="", tag="'the revision 4 of it'", damaged_tail=""):
    machines.sql("CREATE TABLE doc (id int PRIMARY KEY, tag text, body text)")
    machines.sql("INSERT INTO doc SELECT id, repeat('x', 100), '' FROM generate_series(3, 1000) id")
    machines.sql(f"INSERT INTO doc VALUES (1, 'the revision 0 of it{damaged_tail}', '{OLD}'), (2, 'a bystander', '{OLD}')")
    machines.sql("UPDATE doc SET tag = replace(tag, '0', '2') WHERE id = 1")
    flip(machines, "the revision 2 of it" + damaged_tail, 13, bits, count=1 + len(damaged_tail))
    machines.sql(f"UPDATE doc SET tag = {tag} {more} WHERE id = 1")


def page_in_status(machines):
    return re.search(r"quarantined page (\d+)", machines.operate("status", check=False).stdout)


def quarantined_page(machines):
    machines.operate("verify", check=False)
    return eventually(lambda: page_in_status(machines))[1]


def check_backup(backup):
    return subprocess.run([SPILLWAY, "check-backup", "--from", backup], capture_output=True, text=True, check=False)


def lose_the_cache(machines):
    machines.kill(DATABASE)
    machines.start_database_node(DATABASE)


@pytest.mark.parametrize("absent", [ETCD, DATABASE], ids=["etcd", "primary"])
def test_a_release_deposes_no_primary_that_it_merely_cannot_find(machines, absent):
    update_after_a_flip(machines, TWO_BITS)
    page, epoch = quarantined_page(machines), machines.status()["epoch"]
    machines.processes[absent].send_signal(signal.SIGSTOP)
    with subprocess.Popen([SPILLWAY, "release-page", "--config", machines.config, "--page", page, "--accept-loss"]) as release:
        with contextlib.suppress(subprocess.TimeoutExpired):
            release.wait(7)  # Longer than a failover.
        machines.processes[absent].send_signal(signal.SIGCONT)
    assert machines.sql("SELECT tag FROM doc WHERE id = 1") == [("the revision 4 of it",)]
    assert release.returncode == 0
    eventually(lambda: machines.status().get("epoch") == epoch, tolerate=json.JSONDecodeError)


def test_a_long_row_that_may_mix_two_versions_is_named_and_left_out_and_its_neighbour_is_kept(machines):
    """The update keeps some of the damage, so no store can prove what it made of the row. If the primary hears of that in the
    moment before it is killed, it logs the row whole. The row must then be whole, and the stage is set again."""
    def lose_an_update():
        update_after_a_flip(machines, TWO_BITS, f", body = '{NEW}'", tag="replace(tag, '1', '4')", damaged_tail="y" * 100)
        lose_the_cache(machines)
        machines.sql("SELECT 1")
        page = quarantined_page(machines)
        if "the row with id = '1', which cannot be read" in machines.operate("release-page", "--page", page, check=False).stderr:
            return page
        machines.operate("release-page", "--page", page, "--accept-loss")
        assert machines.sql(f"SELECT body = '{NEW}' FROM doc WHERE id = 1") == [(True,)]
        machines.sql("DROP TABLE doc")
        eventually(lambda: not page_in_status(machines))
        return None

    page = lose_an_update() or lose_an_update() or lose_an_update()
    assert page
    machines.operate("release-page", "--page", page, "--accept-loss")
    assert machines.sql(f"SELECT id, body = '{OLD}' FROM doc WHERE id < 3") == [(2, True)]


@known_bug("an update that the stores skip is lost if the last cache of its leaf goes before they notice", case="unnoticed",
           strict=False)
@pytest.mark.parametrize("is_noticed", [True, False], ids=["noticed", "unnoticed"])
def test_an_update_that_keeps_some_of_the_damage_outlasts_the_caches(machines, is_noticed):
    update_after_a_flip(machines, TWO_BITS, f", body = '{NEW}'", tag="replace(tag, '1', '4')", damaged_tail="y" * 100)
    [(committed,)] = machines.sql("SELECT tag FROM doc WHERE id = 1")
    if is_noticed:
        quarantined_page(machines)
        machines.operate("verify-rows", check=False)  # The primary has heard of it.
        machines.sql("CREATE TABLE that_makes_the_log_durable ()")
    lose_the_cache(machines)
    machines.sql("SELECT 1")
    machines.operate("release-page", "--page", quarantined_page(machines), "--accept-loss")
    assert machines.sql(f"SELECT tag, body = '{NEW}' FROM doc WHERE id = 1") == [(committed, True)]


@pytest.mark.parametrize("write", ["INSERT INTO payment SELECT id, repeat('x', 100) FROM generate_series(2, 500) id",
                                   "ALTER TABLE payment ALTER amount TYPE numeric"], ids=["split", "rewrite"])
def test_every_command_knows_of_a_quarantine_that_writes_have_ended_before_anybody_looked(machines, tmp_path, write):
    machines.sql("CREATE TABLE payment (id int PRIMARY KEY, payee text, memo text, amount int)")
    machines.sql("INSERT INTO payment VALUES (1, 'the payee to look for', repeat('m', 100), 5)")
    machines.operate("verify")
    flip(machines, "the payee to look for", 5, TWO_BITS)
    machines.sql("UPDATE payment SET amount = 6")
    machines.sql(write)
    page = eventually(lambda: re.search(r"record of quarantined page (\d+)", machines.operate("status", check=False).stdout))[1]
    lose_the_cache(machines)
    machines.sql("SELECT 1")

    eventually(lambda: 'table "payment" in doubt' in machines.operate("status", check=False).stdout)
    for command in ["verify"], ["verify-rows"], ["repair-table", "--table", "payment"], ["release-page", "--page", page]:
        refusal = machines.operate(*command, check=False)
        assert refusal.returncode == 1 and 'table "payment"' in refusal.stderr, command
    machines.operate("backup", "--to", tmp_path / "doubtful")
    assert "quarantined" in check_backup(tmp_path / "doubtful").stderr

    machines.operate("release-page", "--page", page, "--accept-loss")
    machines.operate("verify")
    machines.operate("backup", "--to", tmp_path / "mended")
    assert check_backup(tmp_path / "mended").returncode == 0


ONE_OR_TWO = pytest.mark.parametrize("bits", [ONE_BIT, TWO_BITS], ids=["one", "two"])


@ONE_OR_TWO
def test_an_update_outlasts_the_only_sound_copy_of_its_leaf(machines, bits):
    update_after_a_flip(machines, bits, f", body = '{NEW}'")
    lose_the_cache(machines)
    machines.sql("SELECT 1")
    machines.operate("release-page", "--page", quarantined_page(machines), "--accept-loss")
    assert machines.sql(f"SELECT tag, body = '{NEW}' FROM doc WHERE id = 1") == [("the revision 4 of it", True)]


def test_a_release_does_not_keep_damage_beside_an_update_in_silence(machines):
    update_after_a_flip(machines, TWO_BITS, ", body = 'new'", tag="tag")
    release = machines.operate("release-page", "--page", quarantined_page(machines), check=False)
    assert release.returncode == 1 or machines.sql("SELECT tag FROM doc WHERE id = 1") == [("the revision 2 of it",)]


def test_a_release_names_a_row_that_was_computed_from_the_damage_although_the_update_overwrote_that(machines):
    update_after_a_flip(machines, TWO_BITS, tag="translate(tag, '0123', '5678')")
    assert machines.sql("SELECT tag FROM doc WHERE id = 1") == [("the revision 6 of it",)]  # It should be 7.
    page = quarantined_page(machines)
    refusal = machines.operate("release-page", "--page", page, check=False)
    assert refusal.returncode == 1 and "the rows from the first to before id" in refusal.stderr
    assert "Audit it" in machines.operate("release-page", "--page", page, "--accept-loss").stdout
    assert machines.sql("SELECT count(*) FROM doc") == [(1000,)]


def test_a_release_names_a_row_that_was_deleted_because_of_the_damage(machines):
    machines.sql("CREATE TABLE doc (id int PRIMARY KEY, tag text)")
    machines.sql("INSERT INTO doc VALUES (1, 'the revision 2 of it'), (2, 'a bystander')")
    machines.operate("verify")
    flip(machines, "the revision 2 of it", 13, TWO_BITS)
    machines.sql("DELETE FROM doc WHERE tag LIKE '% 1 %'")
    refusal = machines.operate("release-page", "--page", quarantined_page(machines), check=False)
    assert refusal.returncode == 1 and "the rows from the first to the last" in refusal.stderr


@pytest.mark.parametrize("flag", ["--accept-loss", "--discard-rows"])
def test_a_release_names_the_rows_of_every_damaged_leaf_in_the_cache_and_touches_no_others(machines, flag):
    update_after_a_flip(machines, TWO_BITS, ", body = 'new'", tag="tag")
    machines.sql("UPDATE doc SET tag = 'a second victim of it' WHERE id = 700")
    flip(machines, "a second victim of it", 13, TWO_BITS)
    machines.sql("UPDATE doc SET body = 'new' WHERE id = 700")
    page = quarantined_page(machines)
    refusal = machines.operate("release-page", "--page", page, check=False).stderr
    ranges = re.findall(r"rows from (?:the first|id = '(\d+)') to before id = '(\d+)'", refusal)
    named = {id for first, end in ranges for id in range(int(first or 1), int(end))}
    assert {1, 700} <= named and len(named) < 400, refusal
    assert "Audit it" in machines.operate("release-page", "--page", page, flag).stdout
    kept = set(range(1, 1001)) - (named if flag == "--discard-rows" else set())
    assert {id for (id,) in machines.sql("SELECT id FROM doc")} == kept


def test_no_store_serves_a_mix_of_an_update_and_bytes_that_the_primary_did_not_have(machines):
    """The flip has made the tag's digit 1 already, so the patch leaves that out. The stores have a 2 there."""
    update_after_a_flip(machines, TWO_BITS, tag="'the revisioN 1 of it'")
    lose_the_cache(machines)
    machines.sql("SELECT 1")
    with pytest.raises(psycopg.errors.DataCorrupted):
        machines.sql("SELECT tag FROM doc WHERE id = 1")


@pytest.mark.parametrize("bits, has_twin", [(ONE_BIT, False), (TWO_BITS, False), (TWO_BITS, True)], ids=["one", "two", "twin"])
def test_no_old_definition_comes_back_with_a_leaf_of_the_catalog(machines, bits, has_twin):
    """The twin has just what the flip gives, so the record looks like one with a wrong key."""
    name = "SELECT column_name FROM information_schema.columns WHERE table_name = 'doc' AND ordinal_position = 2"
    machines.sql("CREATE TABLE doc (id int PRIMARY KEY, a_column_to_look_for text)")
    if has_twin:
        machines.sql("CREATE TABLE twin (id int PRIMARY KEY, a_colvmn_to_look_for text)")
    machines.operate("verify")  # The stores have applied that.
    flip(machines, "a_column_to_look_for", 5, bits)
    machines.sql(f"ALTER TABLE doc RENAME {machines.sql(name)[0][0]} TO renamed")
    page = quarantined_page(machines)
    lose_the_cache(machines)
    machines.operate("release-page", "--page", page, "--without-proof")
    assert machines.sql(name) == [("renamed",)]


def test_a_cached_leaf_of_the_catalog_is_taken_only_on_the_operators_word_and_without_a_failover(machines):
    machines.sql("CREATE TABLE doc (id int PRIMARY KEY, a_column_to_look_for text)")
    machines.operate("verify")
    flip(machines, "a_column_to_look_for", 5, TWO_BITS)
    machines.sql("ALTER TABLE doc ADD another int")
    page, epoch = quarantined_page(machines), machines.status()["epoch"]
    refusal = machines.operate("release-page", "--page", page, "--accept-loss", check=False)
    assert refusal.returncode == 1 and "--without-proof" in refusal.stderr
    assert "Audit the definitions" in machines.operate("release-page", "--page", page, "--without-proof").stdout
    assert machines.sql("SELECT count(another) FROM doc") == [(0,)] and machines.status()["epoch"] == epoch


def test_a_definition_outlasts_damage_that_its_change_keeps(machines):
    machines.sql("CREATE TABLE doc (id int PRIMARY KEY, a_column_to_look_for text)")
    machines.operate("verify")
    flip(machines, "a_column_to_look_for", 5, TWO_BITS, count=10)
    names = "SELECT column_name FROM information_schema.columns WHERE table_name = 'doc' AND ordinal_position = 2"
    committed = machines.sql(names)[0][0].replace("v", "w", 1)
    machines.sql(f'ALTER TABLE doc RENAME "{machines.sql(names)[0][0]}" TO "{committed}"')
    page = quarantined_page(machines)
    lose_the_cache(machines)
    machines.operate("release-page", "--page", page, "--without-proof")
    assert machines.sql(names) == [(committed,)]


def test_no_old_rights_come_back_with_a_leaf_of_the_catalog(machines):
    machines.sql("""CREATE TABLE doc (); CREATE TABLE other (); CREATE ROLE till; GRANT SELECT ON other TO till;
        ALTER TABLE doc ADD a_column_to_look_for text; CREATE TABLE twin (a_colvmn_to_look_for text)""")
    machines.operate("verify")
    flip(machines, "a_column_to_look_for", 5, 0b11)
    [(name,)] = machines.sql("SELECT column_name FROM information_schema.columns WHERE table_name = 'doc'")
    machines.sql(f"ALTER TABLE doc RENAME {name} TO renamed; REVOKE SELECT ON other FROM till")  # One record has both.
    page = quarantined_page(machines)
    lose_the_cache(machines)
    machines.operate("release-page", "--page", page, "--without-proof")
    assert machines.sql("SELECT has_table_privilege('till', 'other', 'SELECT')") == [(False,)]
