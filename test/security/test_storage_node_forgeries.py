"""A storage node that has been taken over cannot make up a user, or bring one back (docs/guide/security.md). Orders are in order_book_test.cc."""
import contextlib
import hashlib
import itertools
import json
import os
import secrets
import shutil
import signal
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from backup.tools import let_the_archive_catch_up
from chaos.connection import Connection, Refused
from harness import Cluster, eventually
from harness.intruder import Call, RoleFile
from harness.operators_word import confirm, up_on_trust
from storage.tools import command_of, start_by_hand, wait_for_checkpoint

from .heads import Head, await_one_head, await_sealing, witnesses_of
from .tools import failure_of, verifier_of

# The two differ by a multiple of the polynomial of CRC-32C, so one takes the other's place under any checksum.
CREATED = "b" * 33
FORGED = "".join("bc"[0x11EDC6F41 >> bit & 1] for bit in range(32, -1, -1))


def stop_and_forge(cluster):
    """Each storage node is given the forgery, since the primary may ask any of them."""
    cluster.sql(f"CREATE USER {CREATED} PASSWORD 'a' IN ROLE pg_write_all_data; CREATE USER till PASSWORD 'a'")
    await_sealing(cluster)
    stop_and_swap(cluster, CREATED, FORGED)


def stop_and_swap(cluster, name, forged_name):
    wait_for_checkpoint(cluster, [f"storage-{i}" for i in range(3)])
    cluster.run("down")
    for path in cluster.directory.glob("**/storage-*/**/*"):
        if path.is_file() and name.encode() in (content := path.read_bytes()):
            path.write_bytes(content.replace(name.encode(), forged_name.encode()))


def spoil_heads_in_pages(cluster):
    start = Head(cluster.directory / "database-0").text[:len(CREATED)]
    spoiled = bytes(byte ^ ord(one) ^ ord(other) for byte, one, other in zip(start, CREATED, FORGED, strict=True))
    for path in cluster.directory.glob("storage-?/*/**/*"):
        if path.is_file() and start in (content := path.read_bytes()):
            path.write_bytes(content.replace(start, spoiled))


def logs_in(cluster, user):
    cluster.connect().close()
    login = cluster.login() | {"user": user, "password": "a"}
    failure = failure_of(lambda: psycopg.connect(**login).close())
    assert failure is None or "password authentication failed" in failure
    return failure is None


def roles_of(cluster):
    """Also those that cannot log in, which pg_user leaves out."""
    return [name for (name,) in cluster.sql("SELECT rolname FROM pg_roles WHERE rolname <> 'spillway' AND rolname !~ '^pg_'")]


def empty(cluster, name):
    [directory] = [path for path in cluster.directory.glob(f"**/{name}") if path.is_dir()]
    shutil.rmtree(directory)
    directory.mkdir(mode=0o700)


def up_again(cluster):
    """Keepers that have all restarted beside an empty etcd wait for the operator's word."""
    if any((cluster.directory / "etcd-0").iterdir()):
        cluster.up()
    else:
        up_on_trust(cluster)


def change_secret(cluster):
    (cluster.directory / "secret").write_text(secrets.token_hex(32))


after_anything = pytest.mark.parametrize("meanwhile", [
    pytest.param(lambda cluster: None, id="nothing"),
    pytest.param(lambda cluster: empty(cluster, "etcd-0"), id="etcd is wiped"),
    pytest.param(lambda cluster: [empty(cluster, f"database-{i}") for i in range(2)], id="the database nodes are replaced"),
    pytest.param(change_secret, id="the secret is changed"),
    pytest.param(lambda cluster: [change_secret(cluster), *(empty(cluster, name) for name in ("etcd-0", "database-0", "database-1"))],
                 id="all of these"),
])


@after_anything
def test_it_cannot_make_a_user_that_nobody_has_created(start_cluster, meanwhile):
    """To a primary, the forgery looks like a user from before there were seals. One of the two has never led."""
    cluster = start_cluster()
    stop_and_forge(cluster)
    meanwhile(cluster)
    up_again(cluster)
    for _ in range(2):
        assert not logs_in(cluster, FORGED)
        assert logs_in(cluster, "till")
        assert roles_of(cluster) == ["till"]
        cluster.run("switchover")
    cluster.sql(f"CREATE USER {FORGED} PASSWORD 'a'")
    assert logs_in(cluster, FORGED)


def test_nor_a_role_that_cannot_log_in_and_has_a_member(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0, log_limit="64MiB")
    cluster.sql(f"CREATE ROLE {CREATED} NOLOGIN SUPERUSER; CREATE USER till PASSWORD 'a';"
                f"CREATE ROLE clerk LOGIN PASSWORD 'a' IN ROLE {CREATED}")
    await_sealing(cluster)
    stop_and_swap(cluster, CREATED, FORGED)
    cluster.up()
    eventually(lambda: FORGED in cluster.run("status", check=False).stdout)
    assert roles_of(cluster) == ["till"]
    assert not logs_in(cluster, "clerk")
    assert "does not exist" in failure_of(lambda: cluster.sql(f"SET ROLE {FORGED}"))


def adopt_the_forged_user(cluster, command):
    start_by_hand(cluster, "database-0", [*command, "--adopt-users"])
    assert not logs_in(cluster, FORGED)  # The directory may be a copy from before an earlier use.
    confirm(cluster.directory / "database-0", "adopt-users")
    eventually(lambda: cluster.metrics("database-0")["spillway_takeovers_total"] >= 2)
    assert logs_in(cluster, FORGED)


def test_the_operator_can_have_unsealed_users_adopted_but_the_flag_counts_only_once(start_cluster):
    cluster = start_cluster(standbys=0)
    stop_and_forge(cluster)
    cluster.up()
    command = command_of(cluster, "database-0")
    others = {name: command_of(cluster, name) for name in ("etcd-0", "storage-0", "storage-1", "storage-2")}
    cluster.kill("database-0")
    adopt_the_forged_user(cluster, command)

    await_sealing(cluster)
    stop_and_swap(cluster, FORGED, CREATED)
    for name, its_command in others.items():
        start_by_hand(cluster, name, its_command)
    start_by_hand(cluster, "database-0", [*command, "--adopt-users"])
    assert not logs_in(cluster, CREATED)
    cluster.kill("database-0")
    empty(cluster, "database-0")
    start_by_hand(cluster, "database-0", [*command, "--adopt-users"])
    assert not logs_in(cluster, CREATED)
    assert logs_in(cluster, "till")


def test_users_are_adopted_while_the_log_is_full(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0, log_limit="16MiB")
    stop_and_forge(cluster)
    cluster.up()
    cluster.sql("CREATE TABLE t (body text); INSERT INTO t VALUES ('')")
    command = command_of(cluster, "database-0")
    for i in range(3):
        cluster.signal(f"storage-{i}", signal.SIGUSR1)
    for size in (20_000, 20):  # The second takes the room that the first has left.
        with cluster.connect() as connection, pytest.raises(psycopg.errors.InsufficientResources):
            while True:
                connection.execute("UPDATE t SET body = %s", [secrets.token_hex(size)])
    cluster.kill("database-0")
    before = Head(cluster.directory / "database-0")  # Now, since the log may still have room for the signature.
    adopt_the_forged_user(cluster, command)

    for i in range(3):
        cluster.signal(f"storage-{i}", signal.SIGUSR2)
    eventually(lambda: Head(cluster.directory / "database-0").digests != before.digests)
    cluster.kill("database-0")
    start_by_hand(cluster, "database-0", command)
    assert logs_in(cluster, FORGED)


def copy_of(directories, tmp_path):
    for directory in directories:
        shutil.copytree(directory, tmp_path / directory.name)

    def put_back():
        for directory in directories:
            shutil.rmtree(directory)
            shutil.move(tmp_path / directory.name, directory)
    return put_back


def change_users(cluster):
    cluster.sql("DROP USER dropped; ALTER USER changed PASSWORD 'b'")


def prepare_replay(cluster, tmp_path):
    """Returns what takes the pages back to now, but not the log. A checksum is in the way of patching them, so the whole cluster goes
    back. Then each node is given the head that it held last, signed for a point of that past. Only storage-0, the liar, shows the old one."""
    cluster.sql("".join(f"CREATE USER {user} PASSWORD 'a';" for user in ("dropped", "changed", "till")))
    await_sealing(cluster)
    cluster.run("down")
    old = Head(cluster.directory / "database-0")
    put_back = copy_of([*witnesses_of(cluster), cluster.directory / "etcd-0"], tmp_path)
    cluster.up()

    def stop_and_replay():
        cluster.run("down")
        held = {directory: Head(directory) for directory in witnesses_of(cluster) if directory.name != "storage-0"}
        put_back()
        for directory, head in held.items():
            (directory / "head").write_bytes(head.at_the_point_of(old, cluster))
    return stop_and_replay


def users_who_log_in(cluster):
    return [user for user in ("dropped", "changed", "till") if logs_in(cluster, user)]


@after_anything
def test_it_cannot_bring_back_a_dropped_user_or_an_old_password(start_cluster, tmp_path, meanwhile):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    stop_and_replay = prepare_replay(cluster, tmp_path)
    change_users(cluster)
    stop_and_replay()
    meanwhile(cluster)
    up_again(cluster)
    for _ in range(2):
        assert users_who_log_in(cluster) == ["till"]
        assert roles_of(cluster) == ["till"]
        cluster.run("switchover")
    cluster.sql("CREATE USER dropped PASSWORD 'a'")
    assert logs_in(cluster, "dropped")


def test_nor_a_privilege_that_was_revoked(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    cluster.sql("CREATE ROLE clerk LOGIN PASSWORD 'a'; CREATE TABLE kept (); CREATE TABLE taken (); GRANT SELECT ON kept, taken TO clerk")
    stop_and_replay = prepare_replay(cluster, tmp_path)
    cluster.sql("REVOKE SELECT ON taken FROM clerk; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC")
    stop_and_replay()
    cluster.up()
    with cluster.connect(user="clerk", password="a") as clerk:
        clerk.execute("TABLE kept")
        assert "permission denied" in failure_of(lambda: clerk.execute("TABLE taken"))
        assert clerk.execute("SELECT has_database_privilege('postgres', 'CONNECT')").fetchall() == [(False,)]
    eventually(lambda: "ignores the grants on" in str(cluster.status()))


@pytest.mark.parametrize("away", [["etcd-0", "standby"], ["storage-2"]], ids=["etcd and the standby", "a keeper"])
def test_nor_if_the_primary_dies_right_after_its_answer_while_others_are_away(start_cluster, tmp_path, away):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    stop_and_replay = prepare_replay(cluster, tmp_path)
    primary, [standby] = cluster.primary(), cluster.nodes("standby")
    for name in away:
        cluster.kill(standby["name"] if name == "standby" else name)
    change_users(cluster)
    if "standby" not in away:
        os.kill(standby["pid"], signal.SIGKILL)  # Or it would take over, and bring the head to the others.
    os.kill(primary["pid"], signal.SIGKILL)
    stop_and_replay()
    empty(cluster, primary["name"])
    cluster.up()
    assert users_who_log_in(cluster) == ["till"]


def test_nor_after_thousands_of_other_changes_beside_a_user_that_stays_locked(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    stop_and_replay = prepare_replay(cluster, tmp_path)
    change_users(cluster)
    verifier = verifier_of("a")
    with cluster.connect() as idle, idle.transaction(force_rollback=True):
        idle.execute("ALTER USER till PASSWORD 'b'")
        cluster.sql("".join(f"CREATE USER u{n} PASSWORD '{verifier}'; DROP USER u{n};" for n in range(4100)))
    stop_and_replay()
    cluster.up()
    assert users_who_log_in(cluster) == ["till"]


def test_a_revocation_that_too_few_can_remember_takes_effect_but_is_not_acknowledged(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0, log_limit="64MiB")
    for name in "storage-2", "etcd-0":
        cluster.kill(name)
    cluster.sql("".join(f"CREATE USER {user} PASSWORD 'a';" for user in ("dropped", "changed", "till")))
    changes = "DROP USER IF EXISTS dropped", "ALTER USER changed PASSWORD 'b'", "REVOKE pg_write_all_data FROM till"

    def sqlstate_of(change):
        with contextlib.closing(Connection(cluster.dsn)) as session, pytest.raises(Refused) as failure:
            session.run([change])
        return failure.value.sqlstate
    with ThreadPoolExecutor() as threads:
        assert list(threads.map(sqlstate_of, changes)) == ["08007"] * 3
    assert users_who_log_in(cluster) == ["till"]
    cluster.up()
    for change in changes:
        cluster.sql(change)


@pytest.mark.parametrize("returning", ["etcd-0", "storage-2"])
def test_a_node_that_remembers_nothing_admits_only_the_administrator_on_a_bare_majority(start_cluster, returning):
    cluster = start_cluster(memory_nodes=0, standbys=0, log_limit="64MiB")
    cluster.sql("CREATE USER till PASSWORD 'a'")
    commands = {name: command_of(cluster, name) for name in ("storage-2", "etcd-0", "database-0")}
    for name in commands:
        cluster.kill(name)
    empty(cluster, "database-0")
    start_by_hand(cluster, "database-0", commands["database-0"])
    with cluster.connect() as administrator:
        with pytest.raises(psycopg.OperationalError, match="only the administrator can log in"):
            cluster.try_to_connect(user="till", password="a")
        with pytest.raises(psycopg.errors.InsufficientResources):
            administrator.execute("CREATE USER clerk PASSWORD 'a'")
        assert "admits only the administrator" in cluster.run("status", check=False).stdout
        start_by_hand(cluster, returning, commands[returning])
        cluster.connect(user="till", password="a").close()
        administrator.execute("CREATE USER clerk PASSWORD 'a'")


def test_what_is_rolled_back_to_a_savepoint_gets_into_no_head(start_cluster):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    cluster.sql("BEGIN; CREATE USER till PASSWORD 'a'; SAVEPOINT s; DROP USER till; CREATE USER dropped PASSWORD 'a'; ROLLBACK TO s; COMMIT")
    for _ in range(2):
        assert users_who_log_in(cluster) == ["till"]
        cluster.run("switchover")


@pytest.mark.parametrize("standbys", [0, 1])
def test_the_last_changes_that_a_primary_answers_before_an_orderly_stop_are_remembered(start_cluster, standbys):
    cluster = start_cluster(memory_nodes=0, standbys=standbys, log_limit="64MiB")
    await_sealing(cluster)
    verifier, numbers, answered = verifier_of("a"), itertools.count(), []

    def drop_users(session):
        with contextlib.suppress(psycopg.Error), session:
            while True:
                user = f"till{next(numbers)}"
                session.execute(f"CREATE USER {user} PASSWORD '{verifier}'")
                before = max(Head(directory).counter for directory in witnesses_of(cluster))
                session.execute(f"DROP USER {user}")
                answered.append([Head(directory).counter > before for directory in witnesses_of(cluster)])
    for _ in range(3):
        cluster.up()
        answered.clear()
        sessions = [threading.Thread(target=drop_users, args=(cluster.connect(),), daemon=True) for _ in range(8)]
        primary = cluster.primary()["name"]
        for session in sessions:
            session.start()
        eventually(lambda: len(answered) > 16)
        cluster.signal(primary, signal.SIGTERM)
        eventually(lambda: cluster.node(primary)["pid"] is None)
        for session in sessions:
            session.join()
        assert all(all(held[:3]) or (sum(held[:3]) == 2 and all(held[3:])) for held in answered)


def test_a_user_is_dropped_while_etcd_hangs(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0, log_limit="64MiB")
    with cluster.connect() as session:
        session.execute("CREATE USER till PASSWORD 'a'")
        pid = cluster.node("etcd-0")["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            session.execute("DROP USER till")
        finally:
            os.kill(pid, signal.SIGCONT)
    assert not logs_in(cluster, "till")


@pytest.mark.parametrize("changes_secret", [False, True])
def test_a_copy_that_is_put_back_has_its_users(start_cluster, tmp_path, changes_secret):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    cluster.sql("".join(f"CREATE USER {user} PASSWORD 'a';" for user in ("dropped", "changed", "till")))
    await_sealing(cluster)
    cluster.run("down")
    put_back = copy_of(list(cluster.directory.glob("storage-?")), tmp_path)
    if changes_secret:
        change_secret(cluster)
    cluster.up()
    change_users(cluster)
    await_one_head(witnesses_of(cluster))
    cluster.run("down")
    put_back()
    up_on_trust(cluster)
    for _ in range(2):
        assert all(logs_in(cluster, user) for user in ("dropped", "changed", "till"))
        cluster.run("switchover")


def test_status_names_a_user_that_is_ignored(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0, log_limit="64MiB")
    stop_and_forge(cluster)
    cluster.up()
    eventually(lambda: f'ignores user "{FORGED}"' in cluster.run("status", check=False).stdout)
    assert cluster.status()["health"] == "degraded"
    cluster.sql(f"CREATE USER {FORGED} PASSWORD 'a'; DROP USER {FORGED}")
    eventually(lambda: "misses users" in cluster.run("status", check=False).stdout)  # The forgery has taken a true one's place.
    cluster.sql(f"CREATE USER {CREATED} PASSWORD 'a'")
    eventually(lambda: cluster.status()["health"] == "healthy")


def test_a_removed_node_stays_away_while_the_orders_are_ignored(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=3, standbys=0, log_limit="64MiB")
    cluster.run("drain-memory", "memory-0")
    stop_and_replay = prepare_replay(cluster, tmp_path)
    cluster.run("drain-memory", "memory-1")
    await_sealing(cluster)
    roster = cluster.directory / "database-0/roster.json"
    before = eventually(lambda: (text := roster.read_text()).count('"remove"') == 2 and text)
    stop_and_replay()
    roster.write_text(before)
    up_on_trust(cluster)
    eventually(lambda: "ignores the orders" in cluster.run("status", check=False).stdout)
    await_sealing(cluster)
    cluster.run("down")
    assert json.loads(roster.read_text())["intents"] == json.loads(before)["intents"]


def restore_of(backup, *flags):
    restored = Cluster(memory_nodes=0, standbys=0)
    restored.run("restore", "--from", backup, *flags, *restored.flags())
    return restored


def test_users_outlive_a_restore_with_a_new_secret(start_cluster, tmp_path):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE USER till PASSWORD 'a'")
    cluster.run("backup", "--to", tmp_path / "monday")
    restored = Cluster(standbys=0)
    restored.run("restore", "--from", tmp_path / "monday", *restored.flags())
    with restored:
        assert logs_in(restored, "till")


@pytest.mark.parametrize("shown", ["the true head", "no head"])
def test_a_forged_user_does_not_come_to_life_in_a_restore(start_cluster, tmp_path, shown):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    stop_and_forge(cluster)
    if shown == "no head":
        spoil_heads_in_pages(cluster)
    cluster.up()
    assert not logs_in(cluster, FORGED)
    cluster.run("backup", "--to", tmp_path / "backup")
    with restore_of(tmp_path / "backup") as restored:
        assert not logs_in(restored, FORGED)
        assert logs_in(restored, "till")


def test_nor_does_a_dropped_one_whose_old_head_the_pages_and_one_keeper_show(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0, log_limit="64MiB")
    stop_and_replay = prepare_replay(cluster, tmp_path)
    change_users(cluster)
    stop_and_replay()
    cluster.up()
    cluster.run("backup", "--to", tmp_path / "backup")
    with restore_of(tmp_path / "backup") as restored:
        assert users_who_log_in(restored) == ["till"]


@pytest.mark.parametrize("meanwhile", [pytest.param(lambda cluster: None, id="nothing"), change_secret])
def test_the_archive_brings_the_users_of_its_time(start_cluster, tmp_path, meanwhile):
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive")
    cluster.sql("CREATE USER dropped PASSWORD 'a'; CREATE USER changed PASSWORD 'a'")
    cluster.run("backup", "--to", tmp_path / "backup")
    cluster.run("down")
    meanwhile(cluster)
    up_again(cluster)
    change_users(cluster)
    cluster.sql("CREATE USER till PASSWORD 'a'")
    let_the_archive_catch_up(cluster, "database-0", ["storage-0", "storage-1", "storage-2"])
    with restore_of(tmp_path / "backup", "--from-archive", tmp_path / "archive", "--accept-archive-end") as restored:
        assert users_who_log_in(restored) == ["till"]
        eventually(lambda: restored.status()["health"] == "healthy")


def test_a_backup_gets_its_head_beside_a_dead_keeper_and_without_etcd(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    await_sealing(cluster)
    head = Head(cluster.directory / "storage-1")
    cluster.kill("storage-0")
    cluster.signal("etcd-0", signal.SIGKILL)
    cluster.run("backup", "--to", tmp_path / "backup")
    assert head.text in (tmp_path / "backup/label").read_bytes()


@pytest.mark.parametrize("role", ["backup", "administrator"])
def test_whoever_takes_backups_may_read_a_keepers_head_but_not_replace_it(cluster, role):
    await_sealing(cluster)
    held = Head(cluster.directory / "storage-0").text
    with Call(cluster, cluster.node("storage-0")["address"], "witness_in_storage", RoleFile(cluster, role)) as call:
        assert call.ask(1, bytes(32))[1] == held
        with pytest.raises(struct.error):  # It hangs up.
            call.ask(1, hashlib.sha256(held).digest() + b"no head")
    assert Head(cluster.directory / "storage-0").text == held
