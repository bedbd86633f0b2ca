"""A user who reconnects while DROP USER or REVOKE is being committed does not keep its old rights. The change is announced
before it is durable, and closing the user's connections is what makes a pool, or an intruder, reconnect at that very
moment."""
import contextlib
import signal
import threading
import time

import psycopg
import pytest


CHANGES = {"drop": "DROP USER till",
           "revoke": "REVOKE pg_write_all_data FROM till",
           "leaked password": "BEGIN; DROP USER till; CREATE USER till PASSWORD 'new' IN ROLE pg_write_all_data; COMMIT"}


def prepare(cluster):
    cluster.sql("CREATE TABLE IF NOT EXISTS loot (n int); DROP USER IF EXISTS till")
    cluster.sql("CREATE USER till PASSWORD 'old' IN ROLE pg_write_all_data")
    return cluster.login() | {"user": "till", "password": "old", "autocommit": True}


def can_write(connection):
    with contextlib.suppress(psycopg.Error):
        connection.execute("INSERT INTO loot VALUES (1)")
        return True
    return False


def survives(cluster, change, around_the_commit=contextlib.nullcontext()):
    """The user has one session, and logs in again as soon as that is closed."""
    login, later = prepare(cluster), []
    first = psycopg.connect(**login)

    def reconnect():
        with contextlib.suppress(psycopg.Error):
            first.execute("SELECT pg_sleep(30)")
        with contextlib.suppress(psycopg.Error):
            later.append(psycopg.connect(**login))

    user = threading.Thread(target=reconnect)
    user.start()
    with cluster.connect() as administrator:
        time.sleep(0.05)
        with around_the_commit:
            administrator.execute(change)
    user.join()
    time.sleep(0.05)  # The change has been acknowledged for a while now.
    with first, contextlib.ExitStack() as sessions:
        return any(can_write(sessions.enter_context(session)) for session in later)


@contextlib.contextmanager
def commit_takes_100_ms(cluster):
    keepers = [f"storage-{i}" for i in range(3)]
    for name in keepers:
        cluster.signal(name, signal.SIGSTOP)
    resume = threading.Timer(0.1, lambda: [cluster.signal(name, signal.SIGCONT) for name in keepers])
    resume.start()
    try:
        yield
    finally:
        resume.join()


@pytest.mark.parametrize("change", CHANGES)
def test_no_session_keeps_its_rights_after_a_slow_commit(cluster, change):
    assert not survives(cluster, CHANGES[change], commit_takes_100_ms(cluster))


def test_no_session_keeps_its_rights_without_any_fault(cluster):
    survivors = sum(survives(cluster, CHANGES["drop"]) for _ in range(40))
    assert survivors == 0, f"{survivors} of 40 dropped users could still write"


def test_control_a_session_that_was_open_before_is_closed(cluster):
    with psycopg.connect(**prepare(cluster)) as session:
        assert can_write(session)
        cluster.sql(CHANGES["drop"])
        assert not can_write(session)


@contextlib.contextmanager
def account_kept_locked(login, hold):
    """A user may change its own password and defaults, and need not commit. More of its sessions queue for that lock, and each
    comes back when it is closed."""
    is_held, is_over = threading.Event(), threading.Event()

    def hold_the_account():
        while not is_over.is_set():
            with contextlib.suppress(psycopg.Error), psycopg.connect(**login) as thief:
                thief.execute(f"BEGIN; ALTER USER till {hold}")
                is_held.set()
                while not is_over.wait(0.01):
                    thief.execute("SELECT 1")

    thieves = [threading.Thread(target=hold_the_account) for _ in range(4)]
    for thief in thieves:
        thief.start()
    try:
        assert is_held.wait(60)
        yield
    finally:
        is_over.set()
        for thief in thieves:
            thief.join()


@pytest.mark.parametrize("change, hold", [("drop", "PASSWORD 'old'"), ("revoke", "SET work_mem = '1MB'"), ("leaked password", "PASSWORD 'old'")])
def test_a_user_cannot_keep_its_rights_by_locking_its_account(start_cluster, change, hold):
    cluster = start_cluster()
    login = prepare(cluster)
    with account_kept_locked(login, hold):
        cluster.sql(f"SET statement_timeout = '30s'; {CHANGES[change]}")
    with contextlib.suppress(psycopg.OperationalError), psycopg.connect(**login) as thief:
        assert not can_write(thief)


def test_a_user_cannot_hold_up_a_new_password_by_locking_its_account(start_cluster):
    cluster = start_cluster()
    login = prepare(cluster)
    with account_kept_locked(login, "SET work_mem = '1MB'"):  # A session that stays open could also set the old password again.
        cluster.sql("SET statement_timeout = '30s'; ALTER USER till PASSWORD 'new'")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(**login)

    with psycopg.connect(**login | {"password": "new"}) as session:
        cluster.sql("ALTER USER till PASSWORD 'newer'")
        assert can_write(session), "a new password closes no session unless the account is locked"


def test_a_session_that_has_outlived_its_password_cannot_set_another(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    login = prepare(cluster)
    with psycopg.connect(**login) as thief, psycopg.connect(**login) as owner:
        for statement in "ALTER USER till PASSWORD 'a'", "BEGIN; ALTER USER till PASSWORD 'b'; ROLLBACK", "ALTER USER till PASSWORD 'c'":
            owner.execute(statement)
            cluster.sql("ALTER USER till CONNECTION LIMIT 10")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            thief.execute("ALTER USER till PASSWORD 'old'")
        cluster.sql("ALTER USER till PASSWORD 'new'")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            owner.execute("ALTER USER CURRENT_USER PASSWORD 'old'")
        cluster.sql("ALTER USER till CREATEROLE")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            owner.execute("ALTER USER till LOGIN PASSWORD 'old'")
        assert can_write(owner)
    with psycopg.connect(**login | {"password": "new"}) as session:
        session.execute("ALTER USER till PASSWORD 'newer'")


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_a_drop_does_not_pass_over_a_user_who_is_younger_than_its_snapshot(start_cluster, level):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    with cluster.connect() as administrator:
        administrator.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT 1")
        cluster.sql("CREATE USER latecomer PASSWORD 'x'")
        with pytest.raises(psycopg.errors.SerializationFailure):
            administrator.execute("DROP USER IF EXISTS latecomer")
