"""The change feed, read by PostgreSQL's own consumers and by one that shows each message."""
import contextlib
import random
import subprocess

import psycopg
import pytest

from chaos.connection import Refused
from chaos.disks import Volume
from chaos.feed import Consumer, rows_in
from harness import Background, eventually
from harness.marks import needs_root
from harness.rig import Rig
from postgres import PROGRAMS, Postgres

BOOKS = """
CREATE TYPE mood AS ENUM ('calm', 'cross');
CREATE TABLE account (id int PRIMARY KEY, balance numeric(12, 2), profile text, mood mood, tags text[], facts jsonb);
CREATE TABLE entry (id bigint, day int, account int REFERENCES account ON DELETE CASCADE, at timestamptz, PRIMARY KEY (id, day))
  PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF entry FOR VALUES FROM (0) TO (5);
CREATE TABLE late PARTITION OF entry DEFAULT;
CREATE TABLE note (number int, body bytea);
"""
CHANGES = [
    "UPDATE account SET balance = balance + {few}.25, mood = 'cross' WHERE id = {account}",
    "UPDATE account SET profile = repeat('é{few}', 3000), tags = ARRAY['a b', NULL], facts = '[{few}]' WHERE id = {account}",
    "INSERT INTO account VALUES ({account}, 0) ON CONFLICT (id) DO UPDATE SET balance = account.balance - 1",
    "DELETE FROM account WHERE id = {account}; INSERT INTO account VALUES ({account}, 1)",
    "INSERT INTO entry SELECT {token} + n, n, {account}, now() FROM generate_series(0, {few}) n",
    "MERGE INTO account USING (SELECT {account} AS wanted) one ON id = wanted WHEN MATCHED THEN UPDATE SET balance = {few}",
    "UPDATE entry SET day = {few} WHERE account = {account}",
    "INSERT INTO note VALUES ({few}, '\\x00ff'), ({few}, NULL), ({few}, convert_to(repeat('{token}', 500), 'UTF8'))",
    "UPDATE note SET number = number + 1 WHERE number = {few}",
    "DELETE FROM note WHERE number = {few} + 1",
    "SAVEPOINT s; UPDATE account SET profile = repeat('x', 200000) WHERE id = {account}; ROLLBACK TO s",
]
CONTENTS = ["SELECT * FROM account ORDER BY id", "SELECT * FROM entry ORDER BY id", "SELECT * FROM note ORDER BY 1, 2"]


def change_books(cluster, stopping, commits):
    while not stopping.is_set():
        with contextlib.suppress(psycopg.OperationalError, psycopg.IntegrityError), cluster.connect() as connection:
            while not stopping.wait(0.005):
                level = random.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
                changes = [change.format(few=random.randrange(10), account=random.randint(1, 500), token=random.getrandbits(60))
                           for change in random.sample(CHANGES, 3)]
                connection.execute(";".join([f"BEGIN ISOLATION LEVEL {level}", *changes, random.choice(5 * ["COMMIT"] + ["ROLLBACK"])]))
                commits.append(None)


@pytest.mark.parametrize("via_root", [False, True])
def test_a_postgres_subscriber_has_the_same_books_after_failovers(start_cluster, via_root):
    cluster, commits = start_cluster(), []
    cluster.sql(BOOKS + "INSERT INTO account SELECT n, 100, repeat(md5(n::text), n), 'calm' FROM generate_series(1, 500) n")

    def let_writers_work():
        wanted = len(commits) + 200
        eventually(lambda: len(commits) > wanted)

    writers = Background(lambda: change_books(cluster, writers.stopping, commits), count=4)
    with Postgres() as postgres, psycopg.connect(postgres.dsn, autocommit=True) as replica:
        replica.execute("ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'")
        # It would refuse to truncate the accounts together with just the partitions of the entries.
        replica.execute(BOOKS + "ALTER TABLE entry DROP CONSTRAINT entry_account_fkey; SELECT pg_reload_conf()")
        try:
            with writers:
                let_writers_work()
                cluster.sql(f"CREATE PUBLICATION books FOR ALL TABLES WITH (publish_via_partition_root = {via_root})")
                replica.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{cluster.dsn}' PUBLICATION books")
                eventually(lambda: replica.execute("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel").fetchone()[0])
                for victims in (["primary"], ["storage", "primary"], ["standby", "primary"]):
                    let_writers_work()
                    for name in [eventually(lambda role=role: cluster.nodes(role))[0]["name"] for role in victims]:
                        cluster.kill(name)
                    cluster.up()
                let_writers_work()
            eventually(lambda: all(replica.execute(query).fetchall() == cluster.sql(query) for query in CONTENTS))
            cluster.sql("CREATE TEMP TABLE own (id int); INSERT INTO own VALUES (1); TRUNCATE account, note CASCADE")
            eventually(lambda: not any(replica.execute(query).fetchall() for query in CONTENTS))
            replica.execute("DROP SUBSCRIPTION copy")
            assert cluster.sql("SELECT slot_name FROM pg_replication_slots") == []
        finally:
            print(subprocess.check_output(["tail", "-n30", f"{postgres.directory}/log"], text=True))


@pytest.fixture
def feed(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, body text, amount int); CREATE PUBLICATION p FOR TABLE t")
    cluster.sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        yield consumer
    eventually(lambda: cluster.sql("SELECT pg_drop_replication_slot('s')"), tolerate=psycopg.errors.ObjectInUse)
    cluster.sql("DROP TABLE t; DROP PUBLICATION p")


def next_changes(consumer):
    _, messages = next(consumer.transactions(seconds=60))
    return [(chr(message[0]), rows_in(message)) for message in messages if message[:1] in b"IUD"]


def test_a_subscriber_copies_an_idle_table(cluster, feed):
    cluster.sql("INSERT INTO t VALUES (1)")
    with Postgres() as postgres, psycopg.connect(postgres.dsn, autocommit=True) as replica:
        replica.execute("CREATE TABLE t (id int PRIMARY KEY, body text, amount int)")
        replica.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{cluster.dsn}' PUBLICATION p WITH (binary, streaming)")
        eventually(lambda: replica.execute("SELECT srsubstate = 'r' FROM pg_subscription_rel").fetchone()[0])
        cluster.sql("UPDATE t SET amount = 2")
        eventually(lambda: replica.execute("TABLE t").fetchall() == [(1, None, 2)])
        replica.execute("DROP SUBSCRIPTION copy")


def test_what_each_change_looks_like(cluster, feed):
    long = 5000 * "x"
    feed.start("s", "p")
    cluster.sql(f"INSERT INTO t VALUES (1, '{long}'); UPDATE t SET amount = 5; UPDATE t SET id = 2; DELETE FROM t")
    assert next_changes(feed) == [("I", {"N": ["1", long, None]}), ("U", {"N": ["1", ..., "5"]}),
                                  ("U", {"K": ["1", None, None], "N": ["2", ..., "5"]}), ("D", {"K": ["2", None, None]})]
    cluster.sql("INSERT INTO t VALUES (3); ALTER TABLE t ALTER amount TYPE numeric USING 1; CREATE INDEX ON t (amount); DELETE FROM t")
    assert [action for action, _ in next_changes(feed)] == ["I", "D"]
    cluster.sql("ALTER TABLE t REPLICA IDENTITY FULL; ALTER TABLE t ADD more int DEFAULT 7; ALTER PUBLICATION p SET (publish = 'update')")
    cluster.sql(f"INSERT INTO t VALUES (1, '{long}', 5)")
    cluster.sql("UPDATE t SET amount = 6")
    assert next_changes(feed) == [("U", {"O": ["1", long, "5", "7"], "N": ["1", long, "6", "7"]})]


def test_the_first_rows_of_a_new_table_are_sent(cluster, feed):
    cluster.sql("DROP PUBLICATION p; CREATE PUBLICATION p FOR ALL TABLES")
    feed.start("s", "p")
    cluster.sql("CREATE TABLE made AS SELECT 7 AS id; DELETE FROM made")
    assert next_changes(feed) == [("I", {"N": ["7"]}), ("D", {"O": ["7"]})]


def test_a_large_copy_comes_whole_without_what_a_function_took_back(cluster, feed):
    with cluster.connect() as connection, connection.transaction():
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{number}\tsome text\t0\n" for number in range(200_000)))
        connection.execute("DO $$ BEGIN DELETE FROM t; RAISE 'no'; EXCEPTION WHEN OTHERS THEN INSERT INTO t VALUES (200000); END $$")
    feed.start("s", "p")
    assert [int(rows["N"][0]) for _, rows in next_changes(feed)] == list(range(200_001))


def test_a_slot_begins_where_its_snapshot_ends(cluster, feed):
    def insert():
        with cluster.connect() as connection:
            while not writer.stopping.is_set():
                connection.execute("INSERT INTO t SELECT coalesce(max(id), 0) + 1 FROM t")

    writer = Background(insert)
    with writer:
        for number in range(20):
            with contextlib.closing(Consumer(feed.dsn)) as consumer, cluster.connect() as reader:
                [[[_, _, snapshot, _]]] = consumer.run([f"CREATE_REPLICATION_SLOT s{number} TEMPORARY LOGICAL pgoutput"])
                reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")
                [(copied,)] = reader.execute("SELECT count(*) FROM t")
                consumer.start(f"s{number}", "p")
                assert next_changes(consumer) == [("I", {"N": [str(copied + 1), None, None]})]


def test_pg_recvlogical_goes_on_where_it_stopped(cluster, feed):
    def receive(*arguments):
        return subprocess.check_output([PROGRAMS / "pg_recvlogical", "-d", feed.dsn, "--slot=own", *arguments], timeout=60)

    receive("--create-slot", "--plugin=pgoutput")
    for number in range(3):
        cluster.sql(f"INSERT INTO t VALUES ({number}, 'word {number}')")
        [(end,)] = cluster.sql("SELECT pg_current_wal_lsn()")
        output = receive("--start", "--no-loop", "-f-", "-oproto_version=1", "-opublication_names=p", f"--endpos={end}")
        assert (output.count(b"word"), output.count(b"word %d" % number)) == (1, 1)
        eventually(lambda: cluster.sql("SELECT NOT active FROM pg_replication_slots WHERE slot_name = 'own'")[0][0])
    receive("--drop-slot")


def test_a_consumer_that_asks_for_a_reply_gets_one(feed):
    feed.start("s", "p")
    for _ in range(5):
        feed.confirm(0, asks_for_reply=True)
        assert feed.await_keepalive(seconds=9)  # Unasked, one comes every ten.


def test_generated_columns_are_left_out(cluster, feed):
    cluster.sql("ALTER TABLE t ADD twice int GENERATED ALWAYS AS (2 * amount) STORED, ADD last int; ALTER TABLE t REPLICA IDENTITY FULL")
    feed.start("s", "p")
    cluster.sql("INSERT INTO t (id, amount, last) VALUES (1, 5, 9); DELETE FROM t")
    _, [relation, *changes] = next(feed.transactions(seconds=60))
    assert b"twice" not in relation
    assert list(map(rows_in, changes)) == [{"N": ["1", None, "5", "9"]}, {"O": ["1", None, "5", "9"]}]


@pytest.mark.parametrize("via_root", [False, True])
def test_a_table_with_a_generated_column_in_its_key_is_known_by_its_other_columns(cluster, feed, via_root):
    cluster.sql(f"""CREATE TABLE keyed (a int, g int GENERATED ALWAYS AS (a * 100) STORED, amount int) PARTITION BY RANGE (a);
                    CREATE TABLE keyed_part PARTITION OF keyed (PRIMARY KEY (g)) DEFAULT; ALTER PUBLICATION p ADD TABLE keyed;
                    ALTER PUBLICATION p SET (publish_via_partition_root = {via_root})""")
    feed.start("s", "p")
    cluster.sql("INSERT INTO keyed (a, amount) VALUES (2, 3); DELETE FROM keyed")
    assert next_changes(feed) == [("I", {"N": ["2", "3"]}), ("D", {"O": ["2", "3"]})]
    cluster.sql("DROP TABLE keyed")


def test_a_change_that_goes_by_its_partitioned_table_has_that_tables_identity(cluster, feed):
    cluster.sql("""CREATE TABLE whole (id int, amount int) PARTITION BY RANGE (id);
                   CREATE TABLE part PARTITION OF whole (PRIMARY KEY (id)) DEFAULT;
                   INSERT INTO whole VALUES (1, 10); ALTER PUBLICATION p ADD TABLE whole;
                   ALTER PUBLICATION p SET (publish_via_partition_root)""")
    feed.start("s", "p")
    cluster.sql("UPDATE whole SET amount = 11; DELETE FROM whole")
    assert next_changes(feed) == [("U", {"O": ["1", "10"], "N": ["1", "11"]}), ("D", {"O": ["1", "11"]})]


def test_a_truncation_goes_by_the_name_of_its_time(cluster, feed):
    feed.start("s", "p")
    cluster.sql("TRUNCATE t; ALTER TABLE t RENAME TO z; TRUNCATE z; ALTER TABLE z RENAME TO t")
    assert bytes(message[0] for message in next(feed.transactions(seconds=60))[1]) == b"RTRT"


def test_a_transaction_after_an_exported_snapshot_commits_whole(cluster, feed):
    with cluster.connect(replication="database") as connector:
        connector.execute("CREATE_REPLICATION_SLOT exporter TEMPORARY LOGICAL pgoutput")
        with connector.transaction():
            connector.execute("INSERT INTO t VALUES (%s)", [1])  # By the extended protocol.
            connector.execute("INSERT INTO t VALUES (2)")
    assert cluster.sql("SELECT id FROM t ORDER BY id") == [(1,), (2,)]


def test_a_limit_without_a_unit_is_in_megabytes(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql("ALTER SYSTEM SET max_slot_wal_keep_size = 10240")
    cluster.sql("SELECT pg_reload_conf()")
    assert cluster.sql("SHOW max_slot_wal_keep_size") == [("10GB",)]


def test_a_publication_of_all_tables_leaves_out_unlogged_ones(cluster, feed):
    cluster.sql("""DROP PUBLICATION p; CREATE PUBLICATION p FOR ALL TABLES; CREATE UNLOGGED TABLE scratch (id int);
                   CREATE UNLOGGED TABLE draft AS SELECT 1 AS id""")
    cluster.kill(cluster.primary()["name"])
    cluster.up()
    assert cluster.sql("SELECT 1 FROM pg_publication_tables WHERE tablename IN ('scratch', 'draft')") == []
    cluster.sql("INSERT INTO scratch VALUES (2); ALTER TABLE scratch SET LOGGED; INSERT INTO scratch VALUES (3)")
    assert cluster.sql("SELECT relname FROM pg_class WHERE relpersistence = 'u'") == [("draft",)]
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start("s", "p")
        assert next_changes(consumer) == [("I", {"N": ["3"]})]


def test_a_confirmation_counts_while_the_consumer_reads_no_more(cluster, feed):
    cluster.sql("INSERT INTO t VALUES (0)")
    cluster.sql("INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 40000) n")
    feed.start("s", "p")
    end, _ = next(feed.transactions(seconds=60))
    eventually(lambda: all(cluster.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'ClientWrite'") for _ in range(5)))
    feed.confirm(end)
    confirmed = "SELECT pg_wal_lsn_diff(confirmed_flush_lsn, '0/0') FROM pg_replication_slots"
    eventually(lambda: cluster.sql(confirmed) == [(end,)], timeout_s=40)
    assert len(next_changes(feed)) == 40000


@pytest.mark.parametrize("second", [
    "INSERT INTO t SELECT 2, scan FROM t",
    "ALTER TABLE t REPLICA IDENTITY FULL; UPDATE t SET id = 2"])
def test_a_consumer_with_a_readers_memory_gets_the_longest_rows(start_cluster, second):
    cluster = start_cluster(standbys=0)
    cluster.sql("""CREATE TABLE t (id int PRIMARY KEY, scan bytea); CREATE PUBLICATION p FOR TABLE t;
                   CREATE ROLE scribe LOGIN REPLICATION PASSWORD 'a long enough secret'; GRANT SELECT ON t TO scribe""")
    cluster.sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    cluster.sql("INSERT INTO t VALUES (1, %b)", [bytes(15_000_000)])
    cluster.sql(second)
    with contextlib.closing(Consumer(f"{cluster.dsn} user=scribe password='a long enough secret'")) as consumer:
        consumer.start("s", "p")
        for _ in range(2):
            assert [len(rows["N"][1]) for _, rows in next_changes(consumer)] == [30_000_002]


def test_a_consumer_needs_its_rights(cluster, feed):
    cluster.sql("CREATE ROLE clerk LOGIN PASSWORD 'a long enough secret'; INSERT INTO t VALUES (1)")

    def read():
        with contextlib.closing(Consumer(f"{feed.dsn} user=clerk password='a long enough secret'")) as consumer:
            consumer.start("s", "p")
            return next_changes(consumer)

    for grant in ("ALTER ROLE clerk REPLICATION", "GRANT SELECT ON t TO clerk"):
        with pytest.raises(Refused, match="42501"):
            read()
        cluster.sql(grant)
    assert len(read()) == 1


def test_a_forgotten_slot_is_lost_and_harms_nobody(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (0); CREATE PUBLICATION p FOR TABLE t")
    cluster.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '2MB'")
    with cluster.connect() as old, contextlib.closing(Consumer(cluster.dsn)) as keen, contextlib.closing(Consumer(cluster.dsn)) as late:
        cluster.sql("SELECT pg_reload_conf(), pg_create_logical_replication_slot(name, 'pgoutput') FROM unnest('{keen,late}'::name[]) name")
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
        keen.start("keen", "p")

        def write_more():
            cluster.sql("UPDATE t SET body = repeat(md5(random()::text), 2000) WHERE id = 0")
            keen.confirm(next(keen.transactions(seconds=60))[0])
            return cluster.sql("SELECT slot_name FROM pg_replication_slots WHERE wal_status = 'lost'")

        assert eventually(write_more) == [("late",)]
        old.execute("INSERT INTO t VALUES (2); COMMIT")
        assert next_changes(keen) == [("I", {"N": ["2", None]})]
        with pytest.raises(Refused, match="55000"):
            late.start("late", "p")
            next_changes(late)


@needs_root
def test_a_slot_may_keep_a_quarter_of_the_least_free_disk(tmp_path):
    with contextlib.closing(Volume(tmp_path / "small", "6G")) as disk, Rig() as rig:
        rig.data = {2: disk.data}
        rig.add_keepers((1, 2, 3), "--log-limit", "128MiB")
        rig.add_database(11)
        rig.sql_somewhere([11], "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        eventually(lambda: rig.sql(11, "SELECT safe_wal_size / 2^30 BETWEEN 1.3 AND 1.5 FROM pg_replication_slots") == [(True,)])


def test_a_slot_waits_for_a_table_that_was_being_filled_before_its_publication(start_cluster):
    cluster = start_cluster(standbys=0)
    make_slot = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"
    with cluster.connect() as maker, cluster.connect(options="-c lock_timeout=100ms") as impatient:
        maker.execute("BEGIN; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        cluster.sql("CREATE PUBLICATION p FOR ALL TABLES")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            impatient.execute(make_slot)
        maker.execute("COMMIT")
        impatient.execute(make_slot)
