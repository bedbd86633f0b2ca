"""Whichever plan the estimates lead to, a query gives PostgreSQL's answer.

The tables differ in size, so that the same text is planned in many ways, and they are full of NULLs and duplicates.
"""
from random import Random

import pytest

from .twins import Statement, difference

SIZES = {"tiny": 6, "small": 70, "large": 2500, "heap": 300, "parted": 400}
NUMBERS = ["id", "a", "b", "c"]


def create_tables(twins):
    for name, rows in SIZES.items():
        twins.check(f"CREATE TABLE {name} (id int {'PRIMARY KEY' * (name != 'heap')}, a bigint, b int, c smallint, "
                    f"flag boolean, word text, made timestamp) {'PARTITION BY RANGE (id)' * (name == 'parted')}")
        for i, bounds in enumerate(["FOR VALUES FROM (1) TO (8)", "FOR VALUES FROM (8) TO (150)", "DEFAULT"] * (name == "parted")):
            twins.check(f"CREATE TABLE part{i} PARTITION OF parted {bounds}")
        twins.check(f"""INSERT INTO {name} SELECT i, nullif(i * 37 % {rows // 3 + 2}, 3), nullif(i * i % 211, 4),
                        CASE WHEN i % 9 > 0 THEN i * 7 % 97 END, CASE WHEN i % 5 > 0 THEN i % 7 > 0 END,
                        nullif('w' || i % 41, 'w2'), timestamp '2021-10-30' + nullif(i % 400, 9) * interval '10 min'
                        FROM generate_series(1, {rows}) i""")
    for index in ["large (a, b DESC)", "large (b NULLS FIRST)", "large (flag, c, id)", "large (made)", "large (word)",
                  "large (c) WHERE b > 50", "small (a)", "small (c DESC, b)", "heap (b, a)", "parted (a DESC)", "parted (b, c)",
                  "parted (flag, made)"]:
        twins.check(f"CREATE INDEX ON {index}")
    twins.check("CREATE UNIQUE INDEX ON small (b, id)")
    twins.check("""CREATE VIEW joined AS SELECT l.id, s.a, g.b, coalesce(s.c, l.c) AS c, l.flag, s.word, l.made FROM parted l
                   LEFT JOIN small s ON s.id = l.a LEFT JOIN (SELECT a, max(b) AS b FROM heap GROUP BY a) g ON g.a = l.b""")
    twins.check("ANALYZE")


class Queries:
    """Each relation has the columns of the tables, and each query one right answer."""

    def __init__(self, seed):
        self.random = Random(seed)
        self.aliases = 0

    def pick(self, *choices):
        choice = self.random.choice(choices)
        return choice() if callable(choice) else choice

    def alias(self):
        self.aliases += 1
        return f"t{self.aliases}"

    def number(self):
        return self.pick(*map(str, self.random.choices(range(12), k=8)), "49", "70", "150", "2400", "NULL", "2.5", "6.0")

    def numbers(self, count):
        return ", ".join(self.number() for _ in range(count))

    def known_test(self):
        return self.pick(f"{self.number()} IS NULL", f"{self.number()} < {self.number()}")

    def column(self, aliases):
        return f"{self.pick(*aliases)}.{self.pick(*NUMBERS)}"

    def comparison(self):
        return self.pick("=", "=", "<", "<=", ">", ">=")

    def direction(self):
        return self.pick("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST")

    def simple_test(self, aliases):
        x, column = self.pick(*aliases), self.column(aliases)
        one, other = (f"{x}.{name}" for name in self.pick("ab", "ba", "cb", ("b", "id")))
        return self.pick(
            *[lambda: f"{column} {self.comparison()} {self.number()}"] * 4,
            lambda: f"{column} IN ({self.number()}, {self.number()}, {self.number()})",
            lambda: f"{column} {self.comparison()} {self.number()} AND {column} {self.comparison()} {self.number()}",
            lambda: f"({one}, {other}) {self.comparison()} ({self.number()}, {self.number()})",
            lambda: f"({one}, {other}) IN (({self.number()}, {self.number()}), ({self.number()}, {self.number()}), (1, 1))",
            lambda: f"{one} {self.comparison()} {self.number()} AND {other} {self.comparison()} {self.number()}",
            lambda: f"({column} {self.comparison()} {self.number()} OR {column} {self.pick('IS NULL', '> 60', '= 1')})",
            *[lambda: f"({self.simple_test(aliases)} OR {self.simple_test(aliases)})"] * 2,
            lambda: "({0} AND {1} OR {2} AND {0})".format(*(self.simple_test(aliases) for _ in range(3))),
            lambda: f"{column} IS {self.pick('', 'NOT ')}NULL",
            lambda: f"coalesce({column}, 1) = 1",
            lambda: self.pick(f"{x} IS NULL", f"{x} IS NOT NULL", f"{x}::text LIKE '(1%'"),
            *[lambda: f"NOT ({self.simple_test(aliases)})"] * 2,
            lambda: f"({self.simple_test(aliases)}) {self.pick('=', '<>')} {self.pick('true', 'false', f'({self.known_test()})')}",
            lambda: f"{one} IN ({self.numbers(3)}) AND {other} IN ({self.numbers(self.pick(2, 20))})",
            lambda: f"{column} {self.pick('= ANY', '<> ALL')} ('{{{self.numbers(20)}}}'::numeric[])",
            lambda: f"{column} = {self.number()} AND {column} {self.pick('', 'NOT')} IN ({self.numbers(6)})",
            lambda: f"({self.known_test()} OR {self.simple_test(aliases)})",
            lambda: f"({self.known_test()} AND {self.simple_test(aliases)} OR {self.known_test()} AND {x}.id IS NULL)",
            lambda: f"CASE WHEN {self.known_test()} THEN {self.known_test()} ELSE {self.simple_test(aliases)} END",
            lambda: f"{column} = coalesce({self.number()}, {column})",
            lambda: f"{x}.word " + self.pick("~ '^w1'", "~ '^w12?'", "~ '^w1|2'", "~ '^w1*2'", "^@ 'w2'", "^@ 'w_'", r"LIKE '\w1%'"),
            lambda: f"{column} {self.pick('=', '<>', '<', 'IS DISTINCT FROM')} {self.column(aliases)}",
            lambda: self.pick("{}", "NOT {}", "{} IS FALSE", "{} IS NOT TRUE").format(f"{x}.flag"),
            lambda: f"{x}.word LIKE 'w{self.random.randrange(5)}%'",
            lambda: f"{x}.made {self.comparison()} timestamptz '2021-10-31 0{self.random.randrange(4)}:30Z'")

    def test(self, aliases, depth):
        if depth == 0 or self.random.random() < 0.6:
            return self.simple_test(aliases)
        y = self.alias()
        tests = [self.test(self.pick([y], [y], [y, *aliases]), depth - 1) for _ in range(self.random.randrange(3))]
        source = f"FROM {self.relation(depth - 1)} {y} WHERE {' AND '.join(tests) or 'true'}"
        match = f"{self.column([y])} = {self.column(aliases)}"
        exists = f"EXISTS (SELECT {self.pick('1', 'DISTINCT 1')} {source} AND {match}{self.pick('', '', '', ' LIMIT 1')})"
        member = f"IN (SELECT {self.column([y])} {source})"
        row, pair = f"({self.column(aliases)}, {self.column(aliases)})", f"SELECT {self.column([y])}, {self.column([y])} {source}"
        pairs = f"({pair} {self.pick('', '', 'GROUP BY 1, 2', 'ORDER BY 1, 2 LIMIT 40')})"
        if self.random.random() < 0.25:
            return self.pick(f"{row} IN {pairs}", f"{row} IN {pairs}", f"{row} NOT IN {pairs}", f"({row} IN {pairs}) IS NULL",
                             f"{row} {self.comparison()} ({pair} ORDER BY 1, 2 LIMIT 1)")
        return self.pick(exists, exists, f"NOT {exists}", f"({exists} OR {self.simple_test(aliases)})",
                         f"({self.known_test()} OR {self.pick('', 'NOT')} {self.pick(exists, f'{self.column(aliases)} {member}')})",
                         *[f"{self.column(aliases)} {member}"] * 2, f"{self.column(aliases)} NOT {member}")

    def relation(self, depth):
        if depth == 0 or self.random.random() < 0.6:
            return self.pick(*SIZES)
        source, aliases = self.source(depth - 1, most_joins=1)
        x, key, rest = aliases[0], self.column(aliases), "{0}.flag, {0}.word, {0}.made".format(aliases[-1])
        plain = f"{x}.id, {key} AS a, {self.column(aliases)} AS b, coalesce({self.column(aliases)}, 1) AS c, {rest}"
        return "({})".format(self.pick(
            f"SELECT {plain} {source}",
            f"SELECT DISTINCT {plain} {source}",
            f"SELECT id, l.a, r.b, c, l.flag, r.word, l.made FROM {self.pick(*SIZES)} l FULL JOIN {self.pick(*SIZES)} r USING (id, c)",
            "SELECT * FROM joined",
            f"SELECT DISTINCT ON (2) {plain} {source} ORDER BY 2, 1, 3, 4, 5, 6, 7",
            f"SELECT {plain} {source} ORDER BY 1, 2, 3, 4, 5, 6, 7 LIMIT 30",
            f"SELECT {plain} {source} UNION {self.pick('ALL', 'ALL', '')} SELECT * FROM {self.pick(*SIZES)}",
            f"WITH w AS (SELECT {plain} {source}) SELECT * FROM w {self.pick('', '', 'WHERE a IN (SELECT b FROM w)')}",
            f"WITH w AS (SELECT {plain} {source}) SELECT * FROM small WHERE EXISTS (SELECT 1 FROM w WHERE w.a = small.b)",
            f"SELECT min({x}.id) AS id, {key} AS a, count(*) AS b, 1 AS c, bool_or({x}.flag) AS flag, max({x}.word) AS word, "
            f"min({x}.made) AS made {source} {self.pick('GROUP BY 2', f'GROUP BY 2 HAVING {key} < 9 AND count(*) < 9')}",
            f"SELECT {x}.id, {key} AS a, rank() OVER ({self.pick('', f'PARTITION BY {key}')} ORDER BY {x}.id) AS b, {x}.c, "
            f"{rest} {source}"))

    def source(self, depth, most_joins=3):
        aliases = [self.alias()]
        text = f"FROM {self.relation(depth)} {aliases[0]}"
        for _ in range(self.random.randint(0, most_joins)):
            added = [self.alias()]
            right = f"{self.relation(depth)} {added[0]}"
            if self.random.random() < 0.15:
                added.append(self.alias())
                right = (f"({right} {self.pick('', 'LEFT')} JOIN {self.pick(*SIZES)} {added[1]} "
                         f"ON {added[1]}.id = {self.column(added[:1])})")
            on = f"{added[0]}.{self.pick('id', 'id', 'a')} = {self.column(aliases)}"
            aliases += added
            on += self.pick("", "", f" AND {self.simple_test(aliases)}")
            text += f" {self.pick('', '', 'LEFT', 'LEFT', 'RIGHT', 'FULL')} JOIN {right} ON {on}"
        if self.random.random() < 0.15:
            text += self.lateral(aliases)
        tests = [self.test(aliases, depth) for _ in range(self.pick(0, 1, 1, 2))]
        return f"{text} WHERE {' AND '.join(tests) or 'true'}", aliases

    def lateral(self, aliases):
        """Adds its alias to the list."""
        x, matches = self.pick(*aliases), f"FROM {self.pick(*SIZES)} WHERE {self.pick('id', 'a')} = {self.column(aliases)}"
        query = self.pick(f"SELECT {x}.id, {self.column(aliases)} AS a, {x}.b + 1 AS b, coalesce({x}.c, 1) AS c, "
                          f"{x}.flag, {x}.word, {x}.made", f"SELECT * {matches}", f"SELECT * {matches} ORDER BY id LIMIT 2")
        aliases.append(self.alias())
        return f" {self.pick('', 'LEFT')} JOIN LATERAL ({query}) {aliases[-1]} ON {self.pick('true', self.simple_test(aliases))}"

    def select(self):
        source, aliases = self.source(2, most_joins=self.pick(0, 1, 3))
        one, other = self.column(aliases), self.column(aliases)
        page = f"ORDER BY 1{self.direction()}, 2{self.direction()} LIMIT {self.pick(1, 5, 40, 500)} OFFSET {self.pick(0, 0, 7)}"
        text = self.pick(f"SELECT count(*), sum({one}), count({other}) {source}", f"SELECT min({one}), max({one}) {source}",
                         f"SELECT {one}, {other} {source} {page}", f"SELECT DISTINCT {one}, {other} {source} {page}",
                         f"SELECT {one}, {self.pick(*aliases)}.word {source} {page}",
                         f"SELECT {one}, sum({other}) OVER (ORDER BY {one}{self.direction()}) {source} {page}",
                         f"SELECT {one}, {other}, (SELECT max(c) FROM small WHERE a = {one}) {source} {page}",
                         f"SELECT sum((SELECT count(word) FROM large WHERE a = {one} AND b = {other})) {source}",
                         f"SELECT o.id, (SELECT sum({other}) {source} AND {one} = o.a) FROM tiny o ORDER BY 1",
                         f"SELECT o.id, l.* FROM tiny o, LATERAL (SELECT {other} {source} AND {one} = o.id) l {page}",
                         f"SELECT o.id, l.* FROM tiny o LEFT JOIN LATERAL (SELECT {other} {source} AND {one} = o.a) l ON true {page}",
                         f"SELECT {one}, {other} {source} ORDER BY CASE WHEN {self.known_test()} THEN {other} END, 1, 2 LIMIT 9",
                         f"SELECT o.id, l.* FROM small o, LATERAL (SELECT max({other}) {source} AND {one} = o.a) l {page}",
                         f"SELECT count(*), sum(n) FROM (SELECT {other} AS n {source} ORDER BY {one}{self.direction()} "
                         f"FETCH FIRST {self.pick(1, 5, 40)} ROWS WITH TIES) s",
                         self.page_of_list,
                         f"SELECT {one}, sum({other}) {source} GROUP BY 1 {page}")
        return Statement(text, ordered=True)

    def page_of_list(self):
        flags, words = "flag IN (true, NULL, false, true)", f"word IN ('w1', 'w{self.random.randrange(41)}', 'none')"
        table, listed, order = self.pick(("large", flags, "c, id"), ("large", flags, "c DESC, id DESC"), ("large", words, "id"),
                                         ("large", flags, "flag DESC, c, id"), ("large", f"b IN ({self.numbers(4)})", "id DESC"),
                                         ("large", "(b = 1 OR b = 9 OR b = 1)", "id"),
                                         ("parted", flags, "made, id"), ("parted", flags, "made DESC, id"))
        return (f"SELECT x.id, x.{self.pick('id', 'a')} FROM {table} x WHERE {listed} "
                f"AND {self.pick('true', self.test(['x'], 1))} ORDER BY {order} LIMIT {self.pick(1, 3, 10)}")

    def write(self):
        table, tests = self.pick(*SIZES), f"{self.test(['x'], 2)} AND {self.test(['x'], 1)}"
        joined = f"{self.relation(1)} y WHERE {self.column(['x'])} = {self.column(['y'])} AND {self.test(['x', 'y'], 1)}"
        return Statement(self.pick(f"UPDATE {table} x SET b = x.b + 1 WHERE {tests} RETURNING x.id, x.b",
                                   f"DELETE FROM {table} x WHERE {tests} RETURNING x.id",
                                   f"UPDATE {table} x SET a = x.a + 1 FROM {joined} RETURNING x.id, x.a",
                                   f"DELETE FROM {table} x USING {joined} RETURNING x.id",
                                   f"SELECT x.id, s.word FROM {table} x LEFT JOIN small s ON s.id = x.b WHERE {tests} FOR UPDATE OF x",
                                   f"SELECT x.id, x.word FROM {table} x WHERE {tests} ORDER BY b, id LIMIT 9 FOR UPDATE"))


@pytest.fixture
def tables(twins):
    create_tables(twins)
    twins.check("SET TIME ZONE 'Europe/Paris'")  # Its clocks go back within the range of `made`.
    twins.postgres.pgconn.exec_(b"SET jit = off")
    return twins


def require_same(outcomes):
    differences = [difference(*outcome)[:3000] for outcome in outcomes if outcome[1] != outcome[2]]
    assert not differences, f"{len(differences)} differ\n" + "\n".join(sorted(differences, key=len)[:8])
    assert not [(theirs.sqlstate, statement.text) for statement, _, theirs in outcomes if theirs.sqlstate]


def test_queries(tables, seed):
    queries = Queries(seed)
    statements = [queries.select() for _ in range(600)]
    require_same([(statement, *tables.run(statement)) for statement in statements])
    plans = "\n".join(line for statement in statements for (line,) in tables.spillway.execute(f"EXPLAIN {statement.text}"))
    for step in ["Semi Join", "Anti Join", "Left Join", "Hash Lookup", "Hashed After", "Presorted Batches", "Full Join",
                 "For Each Of", "Memoize"]:
        assert step in plans


def test_writes_and_locks(tables, seed):
    queries = Queries(seed)
    outcomes = []
    for statement in (queries.write() for _ in range(150)):
        tables.check("BEGIN")
        outcomes.append((statement, *tables.run(statement)))
        tables.check("ROLLBACK")
    require_same(outcomes)


@pytest.mark.parametrize("zone", ["UTC", "Europe/Paris", "America/Sao_Paulo", "Pacific/Apia", "Australia/Lord_Howe"])
def test_an_index_across_a_cast_misses_no_row_where_the_clocks_change(twins, zone):
    days = ["2011-03-27", "2011-10-30", "2011-10-16", "2011-02-20", "2011-12-30", "2011-04-03", "2011-10-02"]
    twins.check("CREATE TABLE moment (plain timestamp, zoned timestamptz, day date)")
    for day in days:
        twins.check(f"INSERT INTO moment SELECT t, t, t FROM generate_series(timestamp '{day}' - interval '30 h', "
                    f"timestamp '{day}' + interval '40 h', '30 min') t")
    twins.check("INSERT INTO moment VALUES ('infinity', 'infinity', 'infinity'), ('-infinity', '-infinity', '-infinity')")
    for column in ["plain", "zoned", "day"]:
        twins.check(f"CREATE INDEX ON moment ({column})")
    twins.check(f"SET TIME ZONE '{zone}'")
    # PostgreSQL's own index scans miss rows in an hour that the clocks skip.
    twins.postgres.pgconn.exec_(b"SET enable_indexscan = off; SET enable_indexonlyscan = off; SET enable_bitmapscan = off")
    random = Random(zone)

    def query():
        column, kind = random.choice([("plain", "timestamptz"), ("day", "timestamptz"), ("day", "timestamp"), ("plain::date", "date"),
                                      ("zoned::date", "date"), ("zoned::timestamp", "timestamp")])
        start = random.choice([*days * 5, "infinity", "-infinity"])
        value = f"(timestamptz '{start}' + interval '{random.randrange(-20, 50) * 30} min')::{kind}"
        return Statement(f"SELECT count(*) FROM moment WHERE {column} " + random.choice([
            f"= {value}", f"> {value} AND {column} <= ({value} + interval '2 h')::{kind}",
            f"< {value} AND {column} >= ({value} - interval '2 h')::{kind}"]))

    require_same([(statement, *twins.run(statement)) for statement in (query() for _ in range(400))])


@pytest.mark.parametrize("direction", ["", "DESC"])
def test_an_index_alone_gives_the_values_of_the_row(twins, direction):
    twins.check("CREATE TYPE mood AS ENUM ('m2', 'm0', 'm1')")
    values = {"smallint": "i - 20", "bigint": "(i - 20) * 400000000000000000", "boolean": "i % 2 = 0", "oid": "i * 100000000::bigint",
              "date": "date '1999-12-01' + i", "time": "time '00:00' + i * interval '7 min'", "uuid": "md5(i::text)",
              "timestamptz": "timestamptz '1999-12-31Z' + i * interval '1 h'", "text": "repeat('é', i % 4)", "varchar(9)": "i || ' '",
              "char(5)": "i", "name": "'n' || i", "numeric": "round(i / 4, i % 3)", "float8": "-(i % 3)::float8",
              "mood": "'m' || i % 3", "interval": "i * interval '12 h'", "bytea": r"'\x0001'"}
    for kind, value in values.items():
        twins.check(f"CREATE TABLE t (k {kind}, id int, v {kind}, PRIMARY KEY (k, id))")
        twins.check(f"INSERT INTO t SELECT ({value})::{kind}, i, CASE WHEN i % 7 > 0 THEN ({value})::{kind} END "
                    "FROM generate_series(1, 40) i")
        twins.check(f"CREATE INDEX ON t (v {direction})")
        twins.check(Statement(f"SELECT v, k, id FROM t ORDER BY v {direction}, k, id LIMIT 39", ordered=True))
        twins.check("DROP TABLE t")


def test_a_plan_that_has_left_out_a_condition_runs_only_for_such_parameters(tables):
    tables.check("PREPARE form (int, int, boolean, int[]) AS SELECT id FROM large WHERE ($1 IS NULL OR a = $1) AND "
                 "c = coalesce($2, c) AND (b > 50) <> $3 AND (cardinality($4) = 0 OR b = ANY ($4)) "
                 "ORDER BY CASE WHEN $3 THEN made END, id LIMIT 9")
    tables.check("CREATE FUNCTION counts() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ DECLARE list int[] := '{}'; BEGIN "
                 "FOR i IN 1..40 LOOP list := list || (97 - i); RETURN NEXT (SELECT count(*) FROM heap WHERE c = ANY (list) "
                 "AND (i % 3 = 0 OR a < i)); END LOOP; END $$")
    assert tables.check(Statement("SELECT * FROM counts()", ordered=True)).sqlstate is None
    pick = Random(0).choice
    for _ in range(200):
        values = [pick(["NULL", "NULL", "37"]), pick(["NULL", "NULL", "7"]), pick(["true", "false", "NULL"]),
                  pick(["NULL", "'{}'", "'{1,9,81}'", f"ARRAY{list(range(90, 0, -1))}"])]
        assert tables.check(Statement(f"EXECUTE form ({', '.join(values)})", ordered=True)).sqlstate is None


def test_each_way_to_run_a_query_follows_its_parameters(tables):
    """Only the higher values imply the predicate of the partial index."""
    query = "SELECT x.id, s.word FROM large x JOIN small s ON s.id = x.c WHERE x.c < 9 AND x.b >= {}"
    tables.check(f"PREPARE q (int) AS {query.format('$1')}")
    tables.check("CREATE FUNCTION f(r tiny) RETURNS TABLE (n int, w text) LANGUAGE plpgsql AS "
                 f"$$ DECLARE low int := r.id; BEGIN RETURN QUERY {query.format('low')} AND x.id > r.c; END $$")
    for low in [200, 1, 51, 50, 200]:
        tables.check(Statement(query.format("$1"), (str(low),)))
        for text in [f"EXECUTE q ({low})", f"SELECT * FROM f(({low}, 0, 0, 5, NULL, NULL, NULL)::tiny)", "BEGIN",
                     f"DECLARE rows CURSOR FOR {query.format(low)}", f"CREATE TABLE copied AS {query.format(low)}",
                     f"MERGE INTO heap h USING ({query.format(low)}) q ON h.b = q.id WHEN MATCHED THEN DELETE",
                     "FETCH ALL rows", "SELECT * FROM copied", "SELECT * FROM heap",
                     f"SELECT * FROM (SELECT c, b, count(*) FROM large GROUP BY ROLLUP (c, b)) s WHERE b IS NULL AND c >= {low}",
                     "ROLLBACK"]:
            assert tables.check(text).sqlstate is None
