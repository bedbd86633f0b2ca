"""Whatever is done to random tables at the publisher, the subscriber comes to have the same rows."""
import contextlib
from random import Random

import psycopg
import pytest

VALUES = {
    "int": ["0", "-2147483648", "7"],
    "numeric": ["1.0", "1.00", "-12345678901234567890.000001"],
    "numeric(12, 2)": ["0.005", "99.99"],
    "float8": ["0.1", "'-0'", "'NaN'", "1e-300"],
    "real": ["0.1", "3.4e38"],
    "text": ["''", r"E'tab\t line\n back\\slash \\.'", "'żółć'", "'\\N'",
             "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 400) n)"],
    "varchar(8)": ["'a '", "'a'"],
    "char(4)": ["'a'", "''"],
    "bytea": [r"'\x00ff'", "''"],
    "bool": ["true", "false"],
    "date": ["'2024-02-03'", "'infinity'", "'0044-03-15 BC'"],
    "timestamptz": ["'2024-02-03 04:05:06.789+02'", "'-infinity'"],
    "interval": ["'-1 year 2 days -03:04:05'", "'1 day'", "'24 hours'"],
    "uuid": ["'00000000-0000-0000-0000-000000000001'"],
    "json": ["""'{"a":  1}'""", "'null'"],
    "jsonb": ["""'{"a": [1, 2.50]}'""", "'null'"],
    "text[]": ["'{}'", """'{a,NULL,"b c"}'"""],
    "mood": ["'calm'", "'tense'"],
    "price": ["1.5", "2"],
    "spot": ["ROW(1, 'a b')::spot", "ROW(NULL, NULL)::spot"],
}
TYPES = """CREATE TYPE mood AS ENUM ('calm', 'tense'); CREATE DOMAIN price AS numeric(8, 2) CHECK (VALUE > 0);
           CREATE TYPE spot AS (x int, y text)"""


class Table:
    def __init__(self, random, number):
        self.random, self.name = random, f'"Table {number}"'
        self.columns = {f'"c {i}"': random.choice(list(VALUES)) for i in range(random.randint(1, 5))}
        key = ["PRIMARY KEY (id)", "PRIMARY KEY (part, id)", None][number % 3]
        is_partitioned = key != "PRIMARY KEY (id)" and random.random() < 0.5
        self.has_serial = random.random() < 0.3
        parts = ["id int", "part int", *(f"{name} {kind}" for name, kind in self.columns.items()), key,
                 self.has_serial and "serial int GENERATED ALWAYS AS IDENTITY",
                 key and random.random() < 0.3 and "twice int GENERATED ALWAYS AS (id * 2) STORED"]
        is_full = not key or ("twice" not in str(parts) and random.random() < 0.3)
        self.definition = f"CREATE TABLE {self.name} ({', '.join(filter(None, parts))}) {'PARTITION BY LIST (part)' * is_partitioned};"
        leaves = [f"leaf_{number}_{part}" for part in range(2 * is_partitioned)]
        self.definition += "".join(f"CREATE TABLE {leaf} PARTITION OF {self.name} FOR VALUES IN ({part});"
                                   for part, leaf in enumerate(leaves))
        self.definition += "".join(f"ALTER TABLE {name} REPLICA IDENTITY FULL;" for name in [self.name, *leaves] if is_full)

    def value(self, column):
        return self.random.choice(["NULL", *VALUES[self.columns[column]] * 2])

    def change(self):
        random = self.random
        column, where = random.choice(list(self.columns)), f"WHERE id % 7 = {random.randrange(7)}"
        row = f"({random.randrange(60)}, {random.randrange(2)}, {', '.join(map(self.value, self.columns))})"
        return random.choices([
            f"INSERT INTO {self.name} (id, part, {', '.join(self.columns)}) VALUES {row}, {row} ON CONFLICT DO NOTHING",
            f"UPDATE {self.name} SET {column} = {self.value(column)} {where}",
            f"UPDATE {self.name} SET id = id + {random.randrange(3)} {where}",
            f"UPDATE {self.name} SET part = 1 - part {where}",
            f"UPDATE {self.name} SET {'serial = DEFAULT' if self.has_serial else 'id = id'} {where}",
            f"DELETE FROM {self.name} {where}",
            f"TRUNCATE {self.name}"], weights=[50, 15, 8, 5, 4, 5, 0.5])[0]


@pytest.mark.parametrize("seed", range(4))
def test_the_subscriber_gets_the_same_rows(any_pair, seed):
    pair, random = any_pair, Random(seed)
    tables = [Table(random, number) for number in range(6)]
    pair.both(TYPES + ";" + "".join(table.definition for table in tables))
    pair.source(f"ALTER DATABASE {pair.name} SET DateStyle = 'SQL, DMY'; ALTER DATABASE {pair.name} SET IntervalStyle = iso_8601")
    with psycopg.connect(pair.source_dsn, autocommit=True) as source:
        for step in range(300):
            if step == 60:
                pair.subscribe(f"FOR ALL TABLES WITH (publish_via_partition_root = {seed % 2 == 0})")
            if step > 60 and random.random() < 0.03:
                random.choice([lambda: pair.alter("SET (disable_on_error = false)"), lambda: pair.alter("REFRESH PUBLICATION"),
                               lambda: pair.target("SELECT pg_terminate_backend(pid) FROM pg_stat_subscription")])()
            with source.transaction(force_rollback=random.random() < 0.1):
                for _ in range(random.randint(1, 5)):
                    with contextlib.suppress(psycopg.errors.UniqueViolation), source.transaction():
                        source.execute(random.choice(tables).change())
    pair.source(f"ALTER DATABASE {pair.name} RESET ALL")
    pair.assert_same(*(table.name for table in tables))
