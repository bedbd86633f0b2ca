"""Generated statements on a partitioned table have the same results and effects as in PostgreSQL."""
from random import Random

import pytest

from .twins import Statement, outcome_of

COLUMNS = "a int NOT NULL, b {type}, c int, d text DEFAULT 'x'"
TYPES = {
    "int": str,
    "bigint": lambda number: str(number * 10**10),
    "numeric": lambda number: f"{number}.5",
    "text": lambda number: f"'a long prefix {number + 10}'",
    "date": lambda number: f"'2026-01-{number + 5:02}'",
    "timestamptz": lambda number: f"'2026-01-{number + 5:02} 00:00+02'",
}
OWN = "c.relnamespace = 'public'::regnamespace"
STATE = [
    f"""SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid), relchecks,
               pg_partition_root(oid), ARRAY(SELECT pg_partition_ancestors(oid)::text) FROM pg_class c WHERE {OWN}""",
    f"SELECT relname, pg_get_partition_constraintdef(oid) FROM pg_class c WHERE {OWN} AND relkind = 'r'",
    f"""SELECT relname, attname, atttypid, attnotnull, attislocal, attinhcount, atthasdef
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE {OWN} AND relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped""",
    f"SELECT pg_get_indexdef(indexrelid), indisvalid FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE {OWN}",
    # After a change of type, PostgreSQL forgets that a partition's copy of a check was valid.
    f"""SELECT relname, conname, replace(pg_get_constraintdef(k.oid), ' NOT VALID', ''), convalidated OR relkind = 'r',
               coninhcount, conparentid <> 0
        FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid WHERE {OWN}""",
    "SELECT inhrelid::regclass, inhparent::regclass, inhseqno FROM pg_inherits",
    "SELECT partrelid::regclass, partstrat, partnatts, partdefid::regclass, partattrs FROM pg_partitioned_table",
    "SELECT * FROM pg_partition_tree('t')",
    "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public'",
    "SELECT tableoid::regclass, * FROM t",
    "SELECT * FROM t WHERE ascii(reverse(tableoid::regclass::text)) % 2 = 1",
]


class Generator:
    def __init__(self, random):
        self.random, self.pick = random, random.choice
        self.type = self.pick(list(TYPES))
        self.strategy, self.key = self.pick(3 * [("RANGE", "b")] + [("RANGE", "a"), ("RANGE", "ab"), ("RANGE", "ba"), ("LIST", "b")])

    def value(self, column):
        if column == "b":
            return TYPES[self.type](self.random.randint(-2, 14))
        return str(self.random.randint(0, 4 if len(self.key) > 1 or column == "c" else 12))

    def partition(self):
        return f"p{self.random.randint(1, 7)}"

    def table(self):
        return self.pick(4 * ["t"] + [self.partition()])

    def end(self, unbounded):
        values = [self.value(column) for column in self.key]
        kept = self.pick(4 * [len(values)] + [0, 1])
        return ", ".join(values[:kept] + [self.pick([unbounded, unbounded, "MINVALUE", "MAXVALUE"])] * (len(values) - kept))

    def bound(self):
        if self.random.random() < 0.15:
            return "DEFAULT"
        if self.strategy == "LIST":
            values = [self.pick(6 * [self.value("b")] + ["NULL"]) for _ in range(self.random.randint(1, 3))]
            return f"FOR VALUES IN ({', '.join(values)})"
        return f"FOR VALUES FROM ({self.end('MINVALUE')}) TO ({self.end('MAXVALUE')})"

    def setup(self):
        key = self.pick(["", ", PRIMARY KEY (a, b)", ", PRIMARY KEY (b, a)", ", UNIQUE (b, a)"])
        return ["CREATE TABLE r (id int PRIMARY KEY)", "INSERT INTO r SELECT generate_series(0, 4)",
                f"CREATE TABLE t ({COLUMNS.format(type=self.type)}{key}) PARTITION BY {self.strategy} ({', '.join(self.key)})",
                *[f"CREATE TABLE {self.partition()} PARTITION OF t {self.bound()}" for _ in range(25)]]

    def change(self):
        partition, table, number = self.partition(), self.table(), self.random.randint(1, 2)
        index = self.pick(["(b)", "(b DESC)", "(c, b)", "(a, c DESC NULLS LAST)", "((c + 1))", "(b) WHERE c > 1"])
        return self.pick([
            *3 * [f"CREATE TABLE {partition} PARTITION OF t {self.bound()}"],
            *5 * [f"ALTER TABLE t ATTACH PARTITION {partition} {self.bound()}"],
            f"CREATE TABLE {partition} PARTITION OF t (c DEFAULT 3, CONSTRAINT own CHECK (c <> 2)) {self.bound()}",
            f"CREATE TABLE {partition} ({COLUMNS.format(type=self.type)})",
            f"ALTER TABLE t DETACH PARTITION {partition}",
            self.pick([f"DROP TABLE {partition}", f"TRUNCATE {self.pick([partition, partition, 't'])}", "REINDEX TABLE t"]),
            *2 * [f"CREATE INDEX i{number} ON t {index}"],
            f"CREATE INDEX ON {partition} {index}",
            self.pick([f"DROP INDEX i{number}", f"DROP INDEX {partition}_b_idx", f"CREATE UNIQUE INDEX i{number} ON t (b, a, c)",
                       f"CREATE UNIQUE INDEX i{number} ON t (c)"]),
            self.pick([f"CREATE INDEX i{number} ON ONLY t (b)", f"ALTER INDEX i{number} ATTACH PARTITION {partition}_b_idx"]),
            f"ALTER TABLE t ADD CONSTRAINT k CHECK (a + c <> 7) {self.pick(['', 'NOT VALID'])}",
            f"ALTER TABLE t ADD CONSTRAINT f FOREIGN KEY (c) REFERENCES r ON DELETE {self.pick(['CASCADE', 'SET NULL', 'RESTRICT'])}",
            f"ALTER TABLE {table} {self.pick(['DROP', 'DROP', 'VALIDATE'])} CONSTRAINT {self.pick(['k', 'f', f'{table}_pkey'])}",
            f"ALTER TABLE {table} ALTER c {self.pick(['SET NOT NULL', 'DROP NOT NULL', 'SET DEFAULT 1', 'TYPE bigint', 'TYPE int'])}",
            f"ALTER TABLE {table} {self.pick(['ADD e int DEFAULT 5', 'DROP e', 'DROP e', 'RENAME e TO g', 'DROP g'])}",
            f"ALTER TABLE t {self.pick(['ADD PRIMARY KEY (a, b)', f'DROP {self.key[0]}', f'ALTER {self.key[0]} TYPE text'])}",
        ])

    def condition(self):
        column = self.pick("aabbbc")
        one, other = self.value(column), self.value(column)
        return self.pick([*3 * [f"{column} {self.pick(['=', '=', '<', '<=', '>', '>=', '<>'])} {one}"],
                          f"{column} BETWEEN {one} AND {other}", f"{column} IN ({one}, {other})",
                          f"{column} IS {self.pick(['', 'NOT'])} NULL", f"({column} = {one} OR b = {self.value('b')})",
                          f"a = {self.value('a')} AND b = {self.value('b')}"])

    def where(self):
        return " AND ".join(self.condition() for _ in range(self.pick([0, 1, 1, 1, 2]))) or "true"

    def row(self):
        return f"({self.value('a')}, {self.pick(9 * [self.value('b')] + ['NULL'])}, {self.pick(5 * [self.value('c')] + ['DEFAULT'])})"

    def write(self):
        table, column = self.table(), self.pick("abc")
        insert = f"INSERT INTO {table} AS o (a, b, c) VALUES"
        return Statement(self.pick([
            *3 * [f"{insert} {self.row()} RETURNING *"],
            *3 * [f"{insert} {self.row()}, {self.row()} ON CONFLICT DO NOTHING"],
            f"{insert} {self.row()}, {self.row()} ON CONFLICT (a, b) DO UPDATE SET c = excluded.c, d = o.d || 'u' RETURNING *",
            f"UPDATE {table} SET {column} = {self.value(column)} WHERE {self.condition()} AND {self.where()} RETURNING *",
            f"UPDATE {table} SET d = 'r' || id FROM r WHERE id = a AND {self.where()}",
            self.pick([f"DELETE FROM {table} WHERE {self.condition()} AND {self.condition()} RETURNING *",
                       f"DELETE FROM r WHERE id = {self.value('c')}",
                       "INSERT INTO r SELECT generate_series(0, 4) ON CONFLICT DO NOTHING"]),
        ]), errors_may_race=True)

    def query(self):
        columns, direction = self.pick(["a", "b", "b", "ab", "ba", "cb"]), self.pick(["", " DESC"])
        order = ", ".join(column + direction for column in columns)
        return self.pick([
            *3 * [Statement(f"SELECT {', '.join(columns)} FROM t WHERE {self.where()} ORDER BY {order} LIMIT {self.pick([3, 99])}",
                            ordered=True)],
            Statement(f"SELECT tableoid::regclass, * FROM t WHERE {self.where()} {self.pick(['', 'FOR UPDATE', 'FOR SHARE'])}"),
            Statement(f"SELECT min(b), max(b) FROM t WHERE {self.where()}"),
            Statement(f"SELECT b, count(*), sum(a) FROM t WHERE {self.where()} GROUP BY b"),
            Statement(f"SELECT * FROM t WHERE b {self.pick(['=', '<', '>='])} $1 AND a {self.pick(['=', '<='])} $2",
                      (self.value("b").strip("'"), self.value("a"))),
            Statement(f"SELECT id, t.tableoid::regclass, t.* FROM r LEFT JOIN t ON a = id AND {self.where()}"),
            Statement("SELECT * FROM t x JOIN t y ON y.b = x.b AND y.a = x.c ORDER BY x.d FOR UPDATE"),
        ])


@pytest.mark.parametrize("part", range(8))
def test_generated_statements(twins, seed, part):
    generator = Generator(Random(f"{seed} {part}"))
    # PostgreSQL 15 prunes too much beside a bound such as (0, MAXVALUE), and loses rows.
    outcome_of(twins.postgres, Statement("SET enable_partition_pruning = off"))
    for statement in generator.setup():
        twins.check(statement)
    for step in range(80):
        change = generator.change()
        is_undone = step % 7 == 0 and not change.startswith("REINDEX")
        if is_undone:
            twins.check("BEGIN")
        twins.check(Statement(change, errors_may_race=True))
        for _ in range(5):
            twins.check(generator.write())
            twins.check(generator.query())
        if is_undone:
            twins.check("ROLLBACK")
        if step % 4 == 0:
            for query in STATE:
                twins.check(query)
