"""Queries that nest WITH, recursion, LATERAL, sets, windows and the catalog in one another, and regular expressions."""
from itertools import count
from random import Random

from .twins import Statement, difference

SCHEMA = """CREATE TABLE keyed (a int PRIMARY KEY, b int); CREATE INDEX ON keyed (b); CREATE TABLE heap (a int, b int);
            INSERT INTO keyed VALUES (0, 2), (1, 2), (2, NULL), (3, 0), (5, 1);
            INSERT INTO heap VALUES (1, 1), (1, 1), (2, 3), (NULL, 0), (4, NULL)"""


class Nester:
    """Every query has the two small integers a and b. `values` are the columns that it may name, and `tables` the relations."""

    def __init__(self, random):
        self.random = random
        self.numbers = count()

    def name(self):
        return f"r{next(self.numbers)}"

    def value(self, values, tables, depth):
        if depth <= 0 or self.random.random() < 0.6:
            return self.random.choice([*values, *values[-4:], *values[-2:], str(self.random.randint(0, 3))])
        inner, name = self.query(values, tables, depth - 1), self.name()
        return self.random.choice([
            f"(SELECT count(*)::int % 5 FROM ({inner}) {name})",
            f"(SELECT max({name}.b) FROM ({inner}) {name})",
            f"(ARRAY(SELECT {name}.a FROM ({inner}) {name} ORDER BY 1))[2]",
            f"(SELECT (array_agg(DISTINCT {name}.a ORDER BY {name}.a DESC))[1] FROM ({inner}) {name})",
            f"({self.value(values, tables, 0)} IN (SELECT {name}.a FROM ({inner}) {name}))::int"])

    def item(self, outer, left, tables, depth):
        kind = self.random.choice(["table", "table", "function"] + ["subquery", "lateral", "lateral"] * (depth > 0))
        if kind == "table":
            return self.random.choice([*tables, tables[-1]])
        if kind == "function":
            one, other = (self.value(outer + left, tables, 0) for _ in range(2))
            return f"unnest(ARRAY[{one}, {other}], ARRAY[{other}])"
        return f"LATERAL ({self.query(outer + left, tables, depth - 1)})" if kind == "lateral" else f"({self.query(outer, tables, depth - 1)})"

    def source(self, outer, tables, depth):
        """Returns FROM and WHERE, and the columns in scope."""
        text, own = "FROM", []
        for position in range(self.random.choice([1, 1, 2, 2, 3])):
            name, item = self.name(), self.item(outer, own, tables, depth)
            join = self.random.choice(["JOIN", "LEFT JOIN"]) if position > 0 else ""
            text += f" {join} {item} {name} (a, b)"
            if join:
                text += f" ON {name}.{self.random.choice('ab')} {self.random.choice(['=', '=', '<'])} {self.value(outer + own, tables, 0)}"
            own += [f"{name}.a", f"{name}.b"]
        if self.random.random() < 0.4:
            text += f" WHERE {self.random.choice(own)} {self.random.choice(['=', '<=', '<>'])} {self.value(outer + own, tables, depth)}"
        return text, own

    def select(self, outer, tables, depth):
        source, own = self.source(outer, tables, depth)
        a, b = self.random.choice(own), self.random.choice(own)
        outputs = self.random.choice([
            *[f"{a} AS a, {self.value(outer + own, tables, depth)} AS b {source}"] * 4,
            f"{a} AS a, generate_series({b}, 2) AS b {source}",
            f"{a} AS a, {self.random.choice(['rank', 'dense_rank', 'row_number'])}() OVER (PARTITION BY {a} ORDER BY {b} DESC)::int AS b {source}",
            f"{a} AS a, length(string_agg({b}::text, ',')) % 5 AS b {source} GROUP BY 1"])
        return f"SELECT {outputs} ORDER BY 1, 2 LIMIT 6"

    def recursion(self, name, outer, tables, depth):
        """It ends, since a is small and rises, or else since UNION drops what has been seen."""
        last, other = self.name(), self.name()
        own = [f"{last}.a", f"{last}.b"]
        step = (f"{self.value(outer + own + [f'{other}.b'], tables, depth)} FROM {name} {last} "
                f"JOIN {self.item(outer, own, tables, depth)} {other} (a, b) ON {other}.a = {last}.a")
        rest = self.random.choice([f"UNION ALL SELECT {last}.a + 1, {step} WHERE {last}.a < 3", f"UNION SELECT ({last}.a + 1) % 4, {step}"])
        return f"({self.query(outer, tables, depth)}) {rest}"

    def query(self, outer, tables, depth):
        if depth <= 0 or self.random.random() < 0.5:
            return self.select(outer, tables, depth)
        name = self.name()
        entry = self.recursion(name, outer, tables, depth - 1) if self.random.random() < 0.4 else self.query(outer, tables, depth - 1)
        return f"WITH RECURSIVE {name} AS ({entry}) {self.select(outer, [*tables, name], depth)}"


def test_nested_queries(twins, seed):
    twins.check(SCHEMA)
    twins.postgres.pgconn.exec_(b"SET jit = off")
    catalog = "(SELECT attnum::int, attlen::int FROM pg_attribute WHERE attrelid = 'heap'::regclass AND attnum > 0)"
    random = Random(seed)
    for _ in range(400):
        query = Nester(random).query([], [catalog, "heap", "keyed"], random.randint(1, 3))
        assert twins.check(Statement(query, ordered=True)).sqlstate is None, query


PIECES = [*"aab.*+?|()[]^$-{},2é A", "(?:", "[^", "[ab]", "[a-c]", "(a|b)", "{2}", "{1,2}", "{1,}", "{0}", "[[:alpha:]]", "[:digit:]", "[[:upper:]]",
          r"\d", r"\s", r"\S", r"\w", r"\W", r"\.", r"\\", r"\n", r"\]", r"\-", r"\b", r"\1"]
TEXTS = "ARRAY['', 'a', 'ab', 'aab', 'B', 'b2', 'é', 'É', 'a.b', 'a b', E'a\\nb', E'a\\n', E'\\x0b', '-', ']', '{', 'a{,2}', '\\', '^', ':']"


def test_regular_expressions(twins, seed):
    random = Random(seed)
    differences, refused = [], 0
    for _ in range(4000):
        pattern = "".join(random.choices(PIECES, k=random.randint(0, 6)))
        statement = Statement(f"SELECT t {random.choice(['~', '~', '!~', '~*'])} $1 FROM unnest({TEXTS}) t", (pattern,), ordered=True)
        ours, theirs = twins.run(statement)
        refused += ours.sqlstate == "0A000"
        if ours != theirs and ours.sqlstate != "0A000":
            differences.append(difference(statement, ours, theirs))
    assert not differences, "\n".join([f"{len(differences)} differences", *sorted(differences, key=len)[:12]])
    assert refused < 600


def test_classes_of_characters(twins):
    characters = ", ".join(f"U&'\\{code:04x}'" for code in range(1, 400))
    for name in "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit".split():
        twins.check(f"SELECT c ~ '[[:{name}:]]', c ~* '[^[:{name}:]]', c FROM unnest(ARRAY[{characters}]) c")


def test_names_and_records_in_binary(twins):
    twins.check(Statement("SELECT 'pg_am'::regclass, ARRAY['int'::regtype], information_schema._pg_expandarray(ARRAY['a', NULL])", binary=True))
