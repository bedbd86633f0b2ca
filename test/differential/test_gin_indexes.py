"""Searches through GIN indexes find what PostgreSQL finds without any, whatever has been written before."""

import json
from random import Random

import pytest

from .twins import Statement, outcome_of

LONG = "long " * 600
KEYS = ["a", "b", "c d", 'é"\\', "", "1"]
SCALARS = [None, True, False, 0, 1, 1.0, 10, -2.5, LONG, *KEYS]
ELEMENTS = {
    "tags": ["a", "b", "c", "", "a b", LONG, None],
    "numbers": ["1", "1.0", "2", "10", "-0.50", "-0.5", None],
    "moods": ["sad", "calm", "glad", None],
    "codes": ["a", "a ", "b", "ab", None],
}
TYPES = {"tags": "varchar[]", "numbers": "numeric[]", "moods": "mood[]", "codes": "char(3)[]"}
COLUMNS = "id int, kind int, doc jsonb, " + ", ".join(f"{name} {type}" for name, type in TYPES.items())
TABLES = {
    "keyed": [f"CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id))"],
    "without a key": [f"CREATE TABLE t ({COLUMNS})"],
    "temporary": [f"CREATE TEMPORARY TABLE t ({COLUMNS})"],
    "partitioned": [
        f"CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id, kind)) PARTITION BY LIST (kind)",
        "CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0)",
        "CREATE TABLE t1 PARTITION OF t DEFAULT",
    ],
}
INDEXES = [
    "(doc)",
    "(doc jsonb_path_ops)",
    "((doc -> 'a'))",
    "(doc, tags)",
    "(numbers, moods, codes)",
    "(tags) WHERE kind = 1",
    "(tags array_ops)",
]


def document(random, depth):
    shape = random.random()
    if depth == 0 or shape < 0.15:
        return random.choice(SCALARS)
    parts = [document(random, depth - 1) for _ in range(random.randint(0, 3))]
    return parts if shape < 0.45 else dict(zip(random.sample(KEYS, len(parts)), parts, strict=True))


def piece_of(random, value):
    """Something that the value contains."""
    if isinstance(value, dict):
        return {key: piece_of(random, part) for key, part in value.items() if random.random() < 0.7}
    return [piece_of(random, part) for part in value if random.random() < 0.7] if isinstance(value, list) else value


def array(random, elements):
    chosen = random.choices(elements, k=random.randint(0, 4))
    return "{" + ",".join("NULL" if each is None else json.dumps(each, ensure_ascii=False) for each in chosen) + "}"


class Generator:
    def __init__(self, seed):
        self.random = Random(seed)
        self.documents = [{}]
        self.last_id = 0

    def statement(self, make):
        self.parameters = [] if self.random.random() < 0.5 else None
        return Statement(make(), tuple(self.parameters or ()))

    def value(self, text, type):
        text = None if self.random.random() < 0.03 else text
        if self.parameters is None:
            return f"NULL::{type}" if text is None else f"'{text}'::{type}"
        self.parameters.append(text)
        return f"${len(self.parameters)}::{type}"

    def new_document(self):
        self.documents.append(document(self.random, 3))
        return self.value(json.dumps(self.documents[-1]), "jsonb")

    def array_for(self, column):
        return self.value(array(self.random, ELEMENTS[column]), TYPES[column])

    def test(self):
        random = self.random
        if random.random() < 0.4:
            column = random.choice(list(TYPES))
            return random.choice(["{} @> {}", "{} && {}", "{1} && {0}", "{1} <@ {0}", "{} <@ {}"]).format(
                column, self.array_for(column)
            )
        whole = random.choice(self.documents)
        is_inner = random.random() < 0.2
        tested = "(doc -> 'a')" if is_inner else "doc"
        operator = random.choice(["@>", "@>", "@>", "<@", "?", "?|", "?&"])
        if operator == "?":
            return f"{tested} ? {self.value(random.choice(KEYS), 'text')}"
        if "?" in operator:
            return f"{tested} {operator} {self.value(array(random, [*KEYS, None]), 'text[]')}"
        whole = whole.get("a") if is_inner and isinstance(whole, dict) else whole
        sought = self.value(json.dumps(piece_of(random, whole)), "jsonb")
        return f"{tested} @> {sought}" if operator == "@>" else f"{sought} <@ {tested}"

    def condition(self):
        shape = self.random.choice(["{}", "{}", "{} AND {}", "({} OR {})", "{} AND kind = 1", "{} AND NOT {}"])
        return shape.format(*(self.test() for _ in range(shape.count("{}"))))

    def insert(self):
        self.last_id += 1
        values = [self.new_document(), *map(self.array_for, TYPES)]
        return f"INSERT INTO t VALUES ({self.last_id}, {self.last_id % 3}, {', '.join(values)})"

    def change(self):
        column = self.random.choice(list(TYPES))
        self.last_id += 1
        setting = self.random.choice(
            [
                lambda: f"doc = {self.new_document()}",
                lambda: f"doc = jsonb_build_object('a', doc -> 'b', 'b', {self.new_document()})",
                lambda: f"{column} = {self.array_for(column)}",
                lambda: "kind = (kind + 1) % 3",
                lambda: f"id = id % 1000 + {self.last_id}000",
                lambda: None,
            ]
        )()
        start = f"UPDATE t SET {setting}" if setting else "DELETE FROM t"
        return f"{start} WHERE {self.condition()} AND id % 7 = {self.random.randrange(7)} RETURNING id"

    def search(self):
        if self.random.random() < 0.1:
            test = self.random.choice(["t.doc @> o.doc", "t.tags && o.tags", "o.numbers <@ t.numbers"])
            return f"SELECT o.id, (SELECT count(*) FROM t WHERE {test}) FROM t o WHERE o.id % 40 = 1"
        return f"SELECT id FROM t WHERE {self.condition()}"


@pytest.mark.parametrize("table", TABLES)
def test_generated_searches_and_changes(twins, cluster, seed, table):
    generator = Generator(f"{table} {seed}")
    random = generator.random
    for text in ["CREATE TYPE mood AS ENUM ('sad', 'calm', 'glad')", *TABLES[table]]:
        twins.check(text)
    outcome_of(twins.spillway, Statement("SET enable_seqscan = off"))
    through_gin = 0
    for number, index in enumerate(random.sample(INDEXES, len(INDEXES))):
        assert not outcome_of(twins.spillway, Statement(f"CREATE INDEX gin{number} ON t USING gin {index}")).sqlstate
        twins.check("BEGIN")
        for _ in range(20):
            assert not twins.check(generator.statement(generator.insert)).sqlstate
        twins.check("SAVEPOINT s")
        for _ in range(50):
            statement = generator.statement(generator.change if random.random() < 0.25 else generator.search)
            assert not twins.check(statement).sqlstate
            plan = outcome_of(twins.spillway, Statement(f"EXPLAIN {statement.text}", statement.parameters))
            through_gin += b"Index Cond" in b"".join(line for (line,) in plan.rows)
            if random.random() < 0.03:
                twins.check("ROLLBACK TO s")
        twins.check("COMMIT")
    assert through_gin > 80
    cluster.run("verify-rows")


def test_a_rare_term_is_looked_up_and_a_common_one_is_not(twins):
    twins.check("CREATE TABLE t (id int PRIMARY KEY, doc jsonb); CREATE INDEX search ON t USING gin (doc)")
    twins.check("INSERT INTO t SELECT n, jsonb_build_object('n', n, 'all', 1) FROM generate_series(1, 20000) n")
    for sought, is_looked_up in {'{"n": 7}': True, '{"all": 1, "n": 7}': True, '{"all": 1}': False, "{}": False}.items():
        query = f"SELECT sum(id) FROM t WHERE doc @> '{sought}'"
        twins.check(query)
        assert ("using search" in str(outcome_of(twins.spillway, Statement(f"EXPLAIN {query}")).rows)) == is_looked_up


def test_many_terms_in_a_row_and_in_a_search(twins):
    for text in [
        "CREATE TABLE t (id int PRIMARY KEY, numbers int[]); CREATE INDEX ON t USING gin (numbers)",
        "SET enable_seqscan = off; SET jit = off",
        "INSERT INTO t SELECT k, array_agg(n) FROM generate_series(1, 9) k, generate_series(k, 9000, k) n GROUP BY k",
        "SELECT id FROM t WHERE numbers @> (SELECT array_agg(n) FROM generate_series(12, 9000, 12) n)",
        "SELECT id FROM t WHERE numbers && (SELECT array_agg(n) FROM generate_series(8995, 12000) n)",
        "ALTER TABLE t ALTER numbers TYPE bigint[]",
        "SELECT id FROM t WHERE numbers @> '{6, 8}'",
        "CREATE TABLE copy (LIKE t INCLUDING ALL); INSERT INTO copy TABLE t; TRUNCATE t",
        "SELECT id FROM t WHERE numbers @> '{6}' UNION ALL SELECT id FROM copy WHERE numbers @> '{10}'",
    ]:
        assert not twins.check(text).sqlstate
