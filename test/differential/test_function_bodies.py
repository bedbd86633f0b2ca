"""Bodies of PL/pgSQL that are made by changing and nesting those of scripts/plpgsql.sql."""
import re
from pathlib import Path
from random import Random

import pytest

from .twins import Statement, difference

SCRIPT = (Path(__file__).parent / "scripts" / "plpgsql.sql").read_text()
# The others are slow, cannot be nested, or fail here before a statement runs and in PostgreSQL after it has set FOUND.
BODIES = [body for body in re.findall(r"\$\$(.*)\$\$; SELECT f\(\)", SCRIPT)
          if not re.search(r"f\(\)|#|repeat|account INTO", body)]
TOKEN = re.compile(r"E?'(?:[^']|'')*'|\"[^\"]*\"|\$?\w+|:=|\.\.|::|\|\||<<|>>|[<>]=|\S")
TOKENS = [TOKEN.findall(body) for body in BODIES]


def mutated(random):
    tokens = list(random.choice(TOKENS))
    place = random.randrange(len(tokens))
    # Another name or number in the place of one is far likelier to leave the body valid.
    alike = [token for token in tokens + random.choice(TOKENS) + ["NULL"] if token[0].isalnum() and not token.isupper()]
    tokens[place:place + 1] = random.choice([[], [random.choice(tokens)], [random.choice(alike or tokens)]])
    return re.sub(r"(?<=\d) \. (?=\d)", ".", " ".join(tokens))


def generated(random, depth):
    if depth == 0:
        return random.choice(BODIES) if random.random() < 0.5 else mutated(random)
    first, second = generated(random, depth - 1), generated(random, depth - 1)
    quiet = first.replace("RETURN ", "PERFORM ")
    return random.choice([f"BEGIN {quiet}; {second}; END",
                          f"BEGIN {first}; EXCEPTION WHEN OTHERS THEN {second}; END",
                          f"BEGIN {quiet}; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN {second}; END",
                          f"BEGIN FOR round IN 1..2 LOOP {quiet}; END LOOP; {second}; END"])


def test_a_body_that_both_servers_run_gives_the_same_result(twins, seed):
    random, compared, differences = Random(seed), 0, []
    for line in SCRIPT.split("\n\n")[0].splitlines()[1:]:
        twins.check(line)
    twins.check("SET statement_timeout = 200")  # A change may make a loop endless.
    for _ in range(2500):
        body = generated(random, random.choice([0, 0, 1, 1, 2]))
        statement = Statement(f"BEGIN; CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $${body}$$; SELECT f()")
        ours, theirs = twins.run(statement)
        twins.run(Statement("ROLLBACK"))
        if not ours.sqlstate and not theirs.sqlstate and "sqlerrm" not in body:
            compared += 1
            if ours != theirs:
                differences.append(difference(statement, ours, theirs))
    assert compared > 200
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("query", ["SELECT generate_series(1, 5) AS a", "SELECT 1 AS a", "SELECT 1 AS a WHERE false"])
def test_a_loop_over_a_cursor_can_fetch_from_it_too(twins, query):
    for step in ("FETCH c INTO n", "MOVE c", "CLOSE c", "OPEN c", "EXIT", "RETURN r.a",
                 "BEGIN MOVE c; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END"):
        loop = f"FOR r IN c LOOP {step}; seen := concat(seen, r.a, n); END LOOP; seen := seen || FOUND;"
        twins.check(f"""CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
            DECLARE c CURSOR FOR {query}; n int; seen text = ''; BEGIN {loop} {loop} RETURN seen; END $$""")
        twins.check("SELECT f(), f()")


def test_a_function_in_an_index_needs_the_right_to_execute_it(twins):
    twins.check("CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1'; CREATE TABLE t (a int, b int);"
                "CREATE INDEX ON t (twice(a)); INSERT INTO t VALUES (1); REVOKE EXECUTE ON FUNCTION twice FROM PUBLIC")
    for write in "INSERT INTO t VALUES (1)", "UPDATE t SET a = 2", "UPDATE t SET b = 2", "DELETE FROM t":
        twins.check(f"SET LOCAL ROLE pg_write_all_data; {write}")


@pytest.mark.parametrize("statement", [
    "DO $$ DECLARE r record; BEGIN FOR r IN INSERT INTO t VALUES (1) RETURNING a LOOP COMMIT; END LOOP; END $$",
    "REFRESH MATERIALIZED VIEW m"], ids=["commit", "refresh"])
def test_a_body_cannot_disturb_the_write_that_runs_it(twins, statement):
    twins.check("CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO m VALUES (2); RETURN 1; END';"
                "CREATE MATERIALIZED VIEW m AS SELECT f() WITH NO DATA; CREATE TABLE t (a int)")
    twins.check(statement)


def test_the_name_of_a_type_converts_as_a_function_does(twins):
    twins.check("""CREATE TYPE "Mood" AS ENUM ('sad', 'ok'); CREATE DOMAIN cents AS int CHECK (VALUE > 0);
        CREATE TYPE pair AS (a int, b int); CREATE VIEW v AS SELECT "Mood"('ok')""")
    for call in ("\"Mood\"('sad')", "\"Mood\"('glad')", "\"Mood\"('ok'::text)", '"Mood"(1)', "cents(1)", "cents('0')", "cents(1.5)",
                 "pair('(1,2)')", "nothing('x')", "(TABLE v)"):
        twins.check(f"SELECT {call}::text AS converted")
