"""Rights, errors and results that PostgreSQL's manual defines, and that the generated tests do not reach."""
import psycopg
import pytest

PARTITIONS = """CREATE TABLE p (k int PRIMARY KEY) PARTITION BY LIST (k);
    CREATE TABLE one PARTITION OF p FOR VALUES IN (1); CREATE TABLE two PARTITION OF p FOR VALUES IN (2); INSERT INTO p VALUES (1)"""


def test_an_upsert_cannot_move_its_row_to_another_partition(twins):
    twins.check(PARTITIONS)
    for table, key in ("p", 2), ("p", 3), ("one", 2):
        assert twins.check(f"INSERT INTO {table} VALUES (1) ON CONFLICT (k) DO UPDATE SET k = {key}").sqlstate == "0A000"


def test_the_owner_of_a_table_detaches_the_partition_of_another(twins):
    twins.check(f"{PARTITIONS}; CREATE ROLE detacher; ALTER TABLE p OWNER TO detacher")
    twins.check("DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO detacher', current_schema); END $$; SET ROLE detacher")
    assert not twins.check("ALTER TABLE p DETACH PARTITION one").sqlstate
    assert twins.check("ALTER TABLE p DETACH PARTITION one").sqlstate == "42P01"
    assert twins.check("ALTER TABLE p ATTACH PARTITION one FOR VALUES IN (1)").sqlstate == "42501"


def test_lastval_goes_with_its_sequence(twins):
    twins.check("CREATE SEQUENCE s; SELECT nextval('s'); DROP SEQUENCE s")
    assert twins.check("SELECT lastval()").sqlstate == "55000"


@pytest.mark.parametrize("in_loop", ["", "COMMIT;", "IF r.n = 1 THEN ROLLBACK; END IF;", "COMMIT; MOVE c;"])
def test_a_procedure_that_commits_fetches_from_the_cursor_of_its_loop(twins, in_loop):
    twins.check("CREATE TABLE pairs (a int, b int)")
    twins.check(f"""CREATE PROCEDURE pair() LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT generate_series(1, 5) n; next int;
        BEGIN COMMIT; FOR r IN c LOOP FETCH c INTO next; INSERT INTO pairs VALUES (r.n, next); {in_loop} END LOOP; COMMIT; END $$""")
    assert not twins.check("CALL pair()").sqlstate
    twins.check("TABLE pairs")


def test_the_cursor_of_a_loop_that_commits_ends_with_a_failure(twins):
    assert twins.check("""DO $$ DECLARE c CURSOR FOR SELECT generate_series(1, 5) n;
        BEGIN FOR r IN c LOOP COMMIT; PERFORM 1 / (r.n - 2); END LOOP; END $$""").sqlstate == "22012"
    assert twins.check("FETCH c").sqlstate == "34000"


@pytest.mark.parametrize("server", ["spillway_dsn", "postgres_dsn"])
def test_an_exclusive_lock_on_a_parent_and_new_children_exclude_each_other(request, server):
    dsn = request.getfixturevalue(server)
    with psycopg.connect(dsn, autocommit=True) as holder, psycopg.connect(dsn, autocommit=True) as other:
        holder.execute("CREATE TABLE held (id int PRIMARY KEY); CREATE TABLE its_child (id int REFERENCES held)")
        holder.execute("INSERT INTO held VALUES (1)")
        other.execute("SET lock_timeout = 100")
        holder.execute("BEGIN; LOCK held IN EXCLUSIVE MODE")
        other.execute("TABLE held")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute("INSERT INTO its_child VALUES (1)")
        holder.execute("ROLLBACK; BEGIN; INSERT INTO its_child VALUES (1)")
        other.execute("BEGIN; LOCK held IN SHARE ROW EXCLUSIVE MODE")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute("LOCK held IN EXCLUSIVE MODE NOWAIT")
        holder.execute("ROLLBACK; DROP TABLE its_child, held")


def test_two_transactions_lock_a_table_in_share_mode(twins, spillway_dsn):
    twins.check("CREATE TABLE t (a int)")
    with psycopg.connect(spillway_dsn) as first, psycopg.connect(spillway_dsn) as second:
        first.execute("LOCK t IN SHARE MODE")
        assert second.pgconn.exec_(b"BEGIN; LOCK t IN SHARE MODE NOWAIT").command_status == b"LOCK TABLE"


def test_statements_are_counted_and_reset_by_database(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE DATABASE other")
    counts = "SELECT datname, calls FROM pg_stat_statements JOIN pg_database d ON d.oid = dbid WHERE query ILIKE 'SELECT pi()' ORDER BY 2"
    with cluster.connect() as first, cluster.connect(dbname="other") as other:
        for connection in first, other, other:
            connection.execute("SELECT pi()")
        assert first.execute(counts).fetchall() == [(first.info.dbname, 1), ("other", 2)]
        first.execute("SELECT pg_stat_statements_reset(0, oid, 0) FROM pg_database WHERE datname = 'other'")
        assert other.execute(counts).fetchall() == [(first.info.dbname, 1)]


@pytest.mark.parametrize("target", ["max(id)", "max(n)", "1"])
def test_a_setval_may_take_back_what_its_own_migration_drew(twins, target):
    twins.check("CREATE TABLE t (id serial); INSERT INTO t SELECT FROM generate_series(1, 3)")
    assert not twins.check(f"ALTER TABLE t ADD n int DEFAULT nextval('t_id_seq'); SELECT setval('t_id_seq', {target}) FROM t").sqlstate
    twins.check("INSERT INTO t DEFAULT VALUES RETURNING *")


def test_bytes_are_encoded_and_decoded_with_escapes(twins):
    twins.check(f"SELECT encode(b, 'escape'), decode(encode(b, 'escape'), 'escape') = b FROM decode('{bytes(range(256)).hex()}', 'hex') b")
    for text in ("", "é", r"\\x41", r"\x41", r"a\101\377", r"\400", r"\18", r"\10", "a\\", r"\-01", r"\\\\"):
        twins.check(f"SELECT decode('{text}', 'escape')")
        twins.check("COMMIT")
