"""PostgreSQL's grammar, as far as it can nest or repeat, whether or not we support what it says.

    cd test && python3 -m timeouts.grammar --seconds 600

Each production is nested in itself and repeated, in steps that go up to the limits of docs/reference/sql.md and beyond. The
long run also nests random productions in one another. Any answer and any error will do, if it comes in time and
within the bound on memory, from a primary that is still alive."""
import argparse
import contextlib
import os
import random
import re
import signal
import threading
import time

import psycopg

from harness import Cluster, peak_resident_bytes

from .fuzzer import ALLOWANCE_S, CLUSTER_FLAGS, NO_END, Stopwatch, abridged

MiB = 1 << 20
PROMISED_BYTES = (128 + 512) * MiB
LONGEST_STATEMENT = 16 * MiB
SYNTAX_ERROR = "42601"

SCHEMA = f"""
CREATE TABLE t (a int PRIMARY KEY, b boolean, s text); INSERT INTO t VALUES (1, true, 'a');
CREATE TABLE wide (a int PRIMARY KEY, {", ".join(f"c{i} int" for i in range(1000))}); INSERT INTO wide VALUES (1);
CREATE USER clerk PASSWORD 'a'"""

ROW = "a, " * 31
JOINED = ", ".join(f"t j{i}" for i in range(1, 32))
JOINED_ON = " AND ".join(f"j{i}.a = j{i - 1}.a" for i in range(1, 32))
RANKS = " * ".join(f"rank() OVER (ORDER BY a + {i})" for i in range(32))

# {N} stands for a number, {B} for a condition, {F} for an item of FROM, {Q} for a query, and {S} for a statement.
# <item|separator> is a list, in which # is the item's number. The first production of each kind has neither.
GRAMMAR = {
    "N": ["a", "({N})", "- {N}", "{N} + 0", "0 + ({N})", "{N}::int", "CAST({N} AS numeric)", "abs({N})", "nullif({N}, 0)",
          "coalesce({N}, <a|,>)", "greatest(<#|,>, {N})", "CASE WHEN {B} THEN 1 END", "CASE {N} <WHEN # THEN 1| > END",
          "CASE <WHEN a = -# THEN 1| > ELSE {N} END", "(ARRAY[{N}, <a|,>])[1]", "(ARRAY[1])[{N}]", "(ARRAY[1])<[1]|>",
          "({B})::int", "({Q})", "(ARRAY({Q}))[1]", "length({N} || s COLLATE \"C\")", "length(concat({N}, <s|,>))",
          "position('1' IN {N}::text)", "length(trim(<s|,>))", "length(substring(s FROM {N}))", "sum({N})",
          "count(*) FILTER (WHERE {B})", "(array_agg(a ORDER BY {N}, <a + #|,>))[1]", "generate_series(1, {N})",
          "rank() OVER (PARTITION BY <a|,> ORDER BY {N})", "rank() OVER (ORDER BY <a + #|,>)", "(ROW({N}, <a|,>)).f1",
          "extract(day FROM now() AT TIME ZONE {N}::text)", "1::numeric(<1|,>)", "1::int<[]|>", "1::numeric({N})",
          "<t|.>.a", "abs(<x# => 1|,>)", "xmlelement(NAME x, xmlattributes(<a AS x#|,>), {N})", "GROUPING(<a|,>)",
          "length(to_regtype('int<[]|>')::text)", "length(to_regclass('<t|.>')::text)"],
    "B": ["b", "NOT {B}", "({B} AND <b| AND >)", "(<a = #| OR > OR {B})", "(b OR b AND {B})", "{B} IS TRUE", "{B} IS NULL",
          "({B} = b)", "({B} IS DISTINCT FROM b)", "({B} BETWEEN b AND b)", "({B} BETWEEN SYMMETRIC b AND b)",
          "({B} IN (b, <NOT b|,>))", "({N} IN (<#|,>))", "({B} = ANY (ARRAY[<b|,>]))", "({B}::text LIKE s ESCAPE '!')",
          "({B}::text SIMILAR TO s)", f"(({ROW}{{B}}) <= ({ROW}b))", f"(({{B}}, {ROW[:-2]}) > (b, {ROW[:-2]}))",
          "((a, {B}) IN (<(#, b)|,>))", "((<a|,>) IS NULL)", "((now(), now()) OVERLAPS (now(), {B}))", "EXISTS ({Q})",
          "(a IN ({Q}))", "(a >= ALL ({Q}))"],
    "F": ["t", "({Q}) t", "LATERAL ({Q}) t (a)", "(VALUES <(#)|,>) t (a)", "(VALUES ({N})) t (a)", "{F} CROSS JOIN (SELECT) x@",
          "{F} LEFT JOIN t x@ USING (a)", "t x@ JOIN {F} ON true", "({F} NATURAL JOIN t x@)", "t <JOIN t x# USING (a)| >",
          "t JOIN wide USING (<a|,>)", "t, <t x#|,>", "t (a, <x#|,>)", "generate_series(1, {N}) t (a)",
          "ROWS FROM (<unnest(ARRAY[1])|,>) t (a)", "unnest(<ARRAY[1]|,>) t (a)", "json_to_record(NULL) t (<x# int|,>)",
          "t TABLESAMPLE system (<1|,>)"],
    "Q": ["SELECT a FROM t", "({Q})", "SELECT {N} AS a FROM t", "SELECT a FROM {F}", "SELECT a FROM t WHERE {B}",
          "{Q} UNION SELECT u.a FROM t, t u", "{Q} UNION ALL SELECT (SELECT a FROM t)",
          "SELECT 1 a UNION ({Q})", "{Q} INTERSECT SELECT 1",
          "WITH w AS ({Q}) SELECT a FROM w", "WITH <w# AS (TABLE t)|,> SELECT a FROM ({Q}) q", "WITH w (<x#|,>) AS (TABLE t) TABLE w",
          "WITH RECURSIVE w AS (({Q}) UNION SELECT a FROM w) TABLE w", "SELECT max({N}) a FROM t", "SELECT 1 a FROM t GROUP BY {B}",
          "SELECT a FROM t GROUP BY <a|,> HAVING {B}", "SELECT a FROM t ORDER BY {B}, <a + #|,>", "SELECT a FROM t LIMIT {N}",
          "SELECT a FROM t GROUP BY GROUPING SETS (<ROLLUP (a)|,>)", "SELECT DISTINCT ON (<a|,>) a FROM t", "SELECT <*|,> FROM wide",
          "SELECT a FROM t WINDOW <w# AS ()|,>", "SELECT a FROM ({Q}) q, t u (z) <FOR UPDATE OF u| >", "SELECT a FROM t FOR UPDATE OF <t|,>",
          f"SELECT {RANKS} AS a FROM ({{Q}}) q",
          f"SELECT DISTINCT j0.a FROM ({{Q}}) j0, {JOINED} WHERE {JOINED_ON} GROUP BY 1 HAVING j0.a >= 0 ORDER BY 1 LIMIT 5",
          "WITH w AS (UPDATE t SET (<a|,>) = ({Q}) RETURNING a) TABLE w", "WITH w AS (DELETE FROM t WHERE {B} RETURNING a) TABLE w"],
    "S": ["SELECT 1", "{Q}", "EXPLAIN ANALYZE {Q}", "EXPLAIN (<ANALYZE|,>) SELECT 1", "<SELECT #|;>", "<;|>", "<SAVEPOINT s|;>",
          "<SET LOCAL work_mem = 1000|;>", "DECLARE c <NO SCROLL| > CURSOR FOR {Q}; FETCH ALL c", "PREPARE p (<int|,>) AS {Q}",
          "INSERT INTO t {Q} ON CONFLICT DO NOTHING RETURNING <a|,>", "INSERT INTO wide (<c999|,>) VALUES (1)",
          "INSERT INTO t VALUES <(-#)|,>", "INSERT INTO wide VALUES (1) ON CONFLICT (<c999|,>) DO NOTHING",
          "INSERT INTO t VALUES (1) ON CONFLICT (a) DO UPDATE SET <s = 'a'|,>", "UPDATE t SET a = {N} WHERE {B}",
          "UPDATE wide SET (<c#|,>) = (<1|,>)", f"UPDATE t SET (<a|,>) = ('{'a' * 10**6}')", f"UPDATE t SET (<a|,>) = (0.{'1' * 10**6})",
          f"UPDATE t SET (<a|,>) = (B'{'1' * 10**6}')", "DELETE FROM t x USING {F}",
          "MERGE INTO t USING t u ON true <WHEN MATCHED THEN DELETE| >", "COPY ({Q}) TO STDOUT", "COPY t TO STDOUT <CSV| >",
          "COPY wide TO STDOUT (FORMAT csv, FORCE_QUOTE (<c999|,>))", "ANALYZE wide (<c999|,>)", "ANALYZE (<VERBOSE|,>) <t|,>",
          "CREATE TABLE u (a int, b boolean, s text, CHECK ({B})); INSERT INTO u VALUES (1); SELECT pg_get_constraintdef(oid) FROM pg_constraint",
          "CREATE TABLE u (a int <NOT NULL| >)", "CREATE TABLE u (a int <CHECK (true)| >)", "CREATE TABLE u (a int) WITH (<fillfactor = 90|,>)",
          "CREATE TABLE u (a int, PRIMARY KEY (<a|,>))", "CREATE TABLE u (a int GENERATED ALWAYS AS IDENTITY (<START 1| >))",
          "CREATE TABLE u (<LIKE t|,>)", "CREATE INDEX ON wide (a) INCLUDE (<c999|,>)", "ALTER TABLE wide <ALTER c999 DROP NOT NULL|,>",
          "ALTER TABLE wide <DROP COLUMN IF EXISTS x|,>", "ALTER TABLE wide <DROP CONSTRAINT IF EXISTS x|,>",
          "ALTER TABLE t ALTER a TYPE bigint USING {N}", "DROP INDEX IF EXISTS <x#|,>", "LOCK <t|,>", "DROP FUNCTION f(<char|,>)",
          "CREATE FUNCTION f() BEGIN ATOMIC ; {S}; END", "CREATE FUNCTION f(<x# int|,>) RETURNS TABLE (<y# int|,>) RETURN {N}",
          "CREATE RULE r AS ON INSERT TO t DO (<SELECT 1|;>)", "CREATE RECURSIVE VIEW v (<x#|,>) AS {Q}",
          "CREATE SCHEMA s <CREATE TABLE u# (a int)| >", "CREATE TYPE e AS ENUM (<'#'|,>)", "CREATE AGGREGATE g(<int|,> ORDER BY int) (x = 1)",
          "CREATE PUBLICATION p FOR TABLE <t|,>", "CREATE USER x <PASSWORD 'a' IN ROLE pg_monitor, pg_monitor| >",
          "CREATE USER x PASSWORD 'a' IN ROLE <pg_monitor|,>", "DROP USER IF EXISTS <x#|,>",
          "GRANT <pg_monitor|,> TO <clerk|,>", "GRANT <SELECT|,> ON <t|,> TO <clerk|,>", "SET TRANSACTION <READ ONLY|,>",
          "BEGIN <READ WRITE|,>", "SET LOCAL datestyle = <iso|,>", "SET LOCAL <a|.> = 1"],
}
# How each kind stands in a statement.
STATEMENTS = {"N": "SELECT {N} FROM t", "B": "SELECT {B} FROM t", "F": "SELECT 1 FROM {F}", "Q": "{Q}", "S": "{S}"}

# On both sides of where one, two or four nodes for each level reach the depth of 150, and of the longest chain.
DEPTHS = [6, 18, 36, 48, 73, 146, 240, 980, 100_000]
LENGTHS = [31, 1600, 9000, 120_000, 8_000_000]

HOLE = re.compile(r"\{([NBFQS])\}")
LIST = re.compile(r"<(?![= ])([^<|]*)\|([^|>]*)>")


def with_lists(text, length):
    """They share what a statement may have."""
    lists = LIST.findall(text)
    length = max(1, min(length, LONGEST_STATEMENT // (2 + sum(len(item + separator) + 6 * item.count("#") for item, separator in lists))))

    def spelt_out(found):
        item, separator = found.groups()
        return separator.join([item.replace("#", str(i)) for i in range(length)] if "#" in item else [item] * length)

    return LIST.sub(spelt_out, text)


def completed(text):
    return HOLE.sub(lambda hole: GRAMMAR[hole[1]][0], text)


def around(production, kind):
    """The text before and after its first hole of that kind."""
    before, after = production.split("{" + kind + "}", 1)
    return completed(before), completed(after)


# The shortest way in which each kind holds each other one.
BRIDGES = {"NB": "({B})::int", "NQ": "({Q})", "NF": "(SELECT a FROM {F})", "BN": "({N} = 1)", "BQ": "EXISTS ({Q})",
           "BF": "EXISTS (SELECT FROM {F})", "FN": "(SELECT {N} a FROM t) t", "FB": "(SELECT a FROM t WHERE {B}) t", "FQ": "({Q}) t",
           "QN": "SELECT {N} a FROM t", "QB": "SELECT a FROM t WHERE {B}", "QF": "SELECT a FROM {F}"}


def nested(statement, layers, length=3):
    """Each layer is a kind, one of its productions, the kind of the hole that is to be filled, and how many times."""
    opening, closing = [], []

    def enter(production, hole, times=1):
        before, after = (with_lists(part, length) for part in around(production, hole))
        times = min(times, LONGEST_STATEMENT // len(before + after + "  "))
        opening.append(before * times)
        closing.append(after * times)

    wanted = HOLE.search(statement)[1]
    enter(statement, wanted)
    for kind, production, hole, times in layers:
        if kind != wanted:
            enter(BRIDGES[wanted + kind], kind)
        enter(production if hole == kind else production.replace("{" + hole + "}", BRIDGES[hole + kind], 1), kind, times)
        wanted = kind
    numbers = iter(range(LONGEST_STATEMENT))
    return re.sub("@", lambda _: str(next(numbers)), "".join(opening) + GRAMMAR[wanted][0] + "".join(reversed(closing)))


def recursions():
    """Every way in which a production can come to hold itself."""
    return [(kind, production, hole) for kind, productions in GRAMMAR.items() for production in productions
            for hole in sorted(set(HOLE.findall(production))) if hole == kind or hole + kind in BRIDGES]


def repeated(kind, production, length):
    return with_lists(completed(STATEMENTS[kind].replace("{" + kind + "}", production)), length).replace("@", "")


def simplest():
    return [repeated(kind, production, 1) for kind, productions in GRAMMAR.items() for production in productions]


def each_nested():
    for kind, production, hole in recursions():
        for depth in DEPTHS:
            yield nested(STATEMENTS[kind], [(kind, production, hole, depth)])


def each_repeated(lengths=LENGTHS):
    for kind, productions in GRAMMAR.items():
        for production in filter(LIST.search, productions):
            for length in lengths:
                yield repeated(kind, production, length)


def mixed(choices):
    """Layers of different productions, whose depths together are near a limit, in any statement."""
    layers = [each for each in recursions() if each[0] != "S"]
    statements = [each for each in GRAMMAR["S"] if HOLE.search(each) and "{S}" not in each]
    while True:
        count = choices.randint(1, 4)
        chosen = [(*choices.choice(layers), choices.randint(1, choices.choice([8, 72, 72, 990]) // count)) for _ in range(count)]
        yield nested(choices.choice(statements + ["{Q}", "EXPLAIN ANALYZE {Q}"] * 4), chosen, choices.choice([1, 3, 3, 31, 400]))


@contextlib.contextmanager
def ended_if_far_too_large(pid):
    """So that a statement which would take all memory does not take the machine with it."""
    is_over = threading.Event()

    def watch():
        with contextlib.suppress(OSError, TypeError):
            while not is_over.wait(0.05):
                if peak_resident_bytes(pid) > 2 * PROMISED_BYTES:
                    return os.kill(pid, signal.SIGKILL)

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        is_over.set()
        watcher.join()


def find_harmful(statements, timeout_ms):
    """Yields a line for each statement that does harm, and goes on with a new cluster."""
    statements = enumerate(statements)
    while True:
        with Cluster(**CLUSTER_FLAGS) as cluster, ended_if_far_too_large(pid := cluster.primary()["pid"]):
            cluster.sql(SCHEMA)
            stopwatch = Stopwatch(cluster)
            for number, statement in statements:
                if harm := harm_of(stopwatch, pid, statement, timeout_ms, extended=number % 4 == 3 and ";" not in statement):
                    yield f"{harm}: {abridged(statement)!r}"
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
                    break
            else:
                return


def harm_of(stopwatch, pid, statement, timeout_ms, extended):
    try:
        overrun, state = stopwatch.overrun(statement, timeout_ms, extended)
        peak = peak_resident_bytes(pid)
    except (psycopg.OperationalError, OSError):
        return "the connection was lost"
    if peak > PROMISED_BYTES:
        return f"{peak // MiB} MiB"
    if overrun > ALLOWANCE_S or state == NO_END:
        return f"{overrun:.2f} s late, {state}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--seconds", type=int, default=600, help="of random statements")
    parser.add_argument("--timeout-ms", type=int, default=2000)
    parser.add_argument("--only", choices=["nested", "repeated", "mixed"])
    options = parser.parse_args()

    def for_a_while():
        end = time.monotonic() + options.seconds
        for statement in mixed(random.Random(options.seed)):
            if time.monotonic() > end:
                return
            yield statement

    harmful = 0
    for name, statements in {"nested": each_nested(), "repeated": each_repeated(), "mixed": for_a_while()}.items():
        if options.only in (None, name):
            for line in find_harmful(statements, options.timeout_ms):
                print(line, flush=True)
                harmful += 1
    print(f"seed {options.seed}: {harmful} statements did harm")
    return 1 if harmful else 0


if __name__ == "__main__":
    raise SystemExit(main())
