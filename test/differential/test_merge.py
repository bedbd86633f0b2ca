"""Generated MERGEs and upserts have the same effects as in PostgreSQL, also after a wait for another transaction."""
from concurrent.futures import ThreadPoolExecutor
from random import Random

import psycopg
import pytest

from harness import eventually

from .twins import Statement, outcome_of

COLUMNS = "id int PRIMARY KEY, n int DEFAULT 7 CHECK (n < 900), note text"
TABLES = {
    "plain": f"CREATE TABLE t ({COLUMNS}); CREATE INDEX ON t (n)",
    "without a key": "CREATE TABLE t (id int, n int DEFAULT 7, note text)",
    "partitioned": f"""CREATE TABLE t ({COLUMNS}) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (9);
                       CREATE TABLE rest PARTITION OF t DEFAULT""",
    "with children and triggers": f"""CREATE TABLE t ({COLUMNS});
        CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (TG_NAME || TG_OP);
          IF TG_NAME = 'b' AND TG_OP = 'INSERT' THEN INSERT INTO child VALUES (NEW.id); END IF;
          IF TG_OP = 'DELETE' THEN RETURN OLD; ELSIF NEW.id % 5 = 0 THEN RETURN NULL; END IF; RETURN NEW; END $$;
        CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER b AFTER INSERT OR UPDATE OF n OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER c AFTER INSERT OR UPDATE OR DELETE ON t EXECUTE FUNCTION note()""",
}


def some_merge(random):
    pick, low = random.choice, random.randint(0, 16)
    series = f"generate_series({low}, {low + random.randint(-1, 6)})"
    source = pick([f"(SELECT k, k * 3 AS m FROM {series} k) s", f"(SELECT k / 2 AS k, 1 AS m FROM {series} k) s",
                   f"(VALUES ({low}, 2), (NULL, 3)) s (k, m)", "(SELECT id + 1 AS k, min(n) AS m FROM t WHERE id < 20 GROUP BY id) s", "s"])
    actions = []
    for _ in range(random.randint(1, 4)):
        if random.random() < 0.6:
            condition = pick(["", "AND n % 2 = 0", "AND n > m", "AND note IS NULL", "AND k IN (SELECT n FROM t)"])
            action = pick(["UPDATE SET n = n + m", "UPDATE SET n = DEFAULT, note = k::text", "DELETE", "DO NOTHING"])
            actions.append(f"WHEN MATCHED {condition} THEN {action}")
        else:
            action = pick(["INSERT VALUES (k, m)", "INSERT (note, id) VALUES ('new', k)", "INSERT VALUES (k, DEFAULT)", "DO NOTHING"])
            actions.append(f"WHEN NOT MATCHED {pick(['', 'AND k % 3 > 0', 'AND k > 2'])} THEN {action}")
    on = pick(3 * ["id = k"] + ["id = k AND n < 20", "id + 0 = k", f"id = k AND id = {low}"])
    return f"WITH s AS (SELECT {low} AS k, 5 AS m) MERGE INTO t USING {source} ON {on} {' '.join(actions)}"


@pytest.mark.parametrize("table", TABLES)
def test_generated_merges(twins, seed, table):
    random = Random(f"{seed} {table}")
    assert twins.check(f"CREATE TABLE events (what text); {TABLES[table]}").sqlstate is None
    for _ in range(250):
        twins.check(Statement(some_merge(random), errors_may_race=True))
        twins.check(f"INSERT INTO t VALUES ({random.randint(0, 9)}), ({random.randint(10, 20)}) ON CONFLICT (id) DO UPDATE SET n = 1"
                    + ("" if table == "partitioned" else " RETURNING id, xmax = 0, t.xmax::text <> '0'"))
        for query in "TABLE t", "TABLE child", "DELETE FROM events RETURNING what":
            twins.check(query)


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("change", ["UPDATE t SET n = 5", "UPDATE t SET n = 50", "UPDATE t SET n = 500", "DELETE FROM t",
                                    "SELECT FROM t FOR UPDATE"])
def test_after_a_wait_it_chooses_again(twins, spillway_dsn, postgres_dsn, level, change):
    twins.check(f"CREATE TABLE t ({COLUMNS}); INSERT INTO t VALUES (1, 1); SET default_transaction_isolation = '{level}'")
    merge = Statement("""MERGE INTO t USING (VALUES (1)) s (k) ON id = k AND n < 100 WHEN MATCHED AND n < 10 THEN UPDATE SET n = n + 1
                         WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (k + 1)""")

    def outcome_behind_the_change(merger, dsn):
        with psycopg.connect(dsn) as other, ThreadPoolExecutor() as threads:
            other.execute(change)
            outcome = threads.submit(outcome_of, merger, merge)
            eventually(lambda: other.execute(f"SELECT pg_blocking_pids({merger.info.backend_pid})").fetchone()[0])
            other.commit()
            return outcome.result()

    assert outcome_behind_the_change(twins.spillway, spillway_dsn) == outcome_behind_the_change(twins.postgres, postgres_dsn)
    twins.check("TABLE t")
