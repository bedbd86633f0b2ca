"""Rows that were written under every earlier definition of a table read as they do in PostgreSQL."""
from random import Random

import pytest

TYPES = ["smallint", "int", "bigint", "numeric(12,1)", "numeric(20,1)", "numeric", "float8", "varchar(12)", "text"]


def any_statement(random, step, columns):
    """The statement, and the columns that the table has if it succeeds."""
    column, new, type_ = random.choice(columns), f"c{step}", random.choice(TYPES)

    def value():
        return "NULL" if random.random() < 0.04 else f"'{random.randrange(10_000)}'"

    others = [name for name in columns if name != column]
    choices = [
        (f"ADD {new} {type_} {random.choice(['', 'NOT NULL'])} DEFAULT {value()}", [*columns, new]),
        (f"RENAME {column} TO {new}", [*others, new]),
        (f"ALTER {column} DROP DEFAULT, ALTER {column} TYPE {type_} USING {column}::{type_}", columns),
        (f"ALTER {column} {random.choice(['SET', 'DROP'])} NOT NULL", columns),
        (f"ADD UNIQUE ({', '.join(random.sample(columns, min(2, len(columns))))})", columns),
    ]
    if others:
        choices.append((f"DROP {column}", others))
    if random.random() < 0.5:
        action, columns = random.choice(choices)
        return f"ALTER TABLE t {action}", columns
    if random.random() < 0.3:
        return f"UPDATE t SET {column} = {value()} WHERE id = {random.randrange(step + 1)}", columns
    return f"INSERT INTO t (id, {', '.join(columns)}) VALUES ({step}, {', '.join(value() for _ in columns)})", columns


@pytest.mark.parametrize("story", range(4))
def test_generated_alterations(twins, seed, story):
    random = Random(f"{seed} {story}")
    columns = ["a", "b"]
    twins.check("CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, b text)")
    for step in range(120):
        statement, afterwards = any_statement(random, step, columns)
        if twins.check(statement).sqlstate is None:
            columns = afterwards
        column = random.choice(columns)
        twins.check("SELECT * FROM t")
        twins.check(f"SELECT id, {column} FROM t WHERE {column} {random.choice(['IS NULL', 'IS NOT NULL'])}")
