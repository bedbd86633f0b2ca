"""Generated documents give the same answers as in PostgreSQL, under every operator and in an index."""
import json
import re
from dataclasses import replace
from random import Random

from .twins import Statement

KEYS = ["a", "b", "ab", "", "é", "0", 'q"\\', "\n"]
NUMBERS = ["0", "1", "1.0", "1.50", "-1", "15e-1", "1E+2", "100", "-0.0", "12345678901234567890123"]
EXPRESSIONS = [
    "$1::jsonb, $2::json, $2::json::jsonb",
    "$1::jsonb @> $2, $1::jsonb <@ $2, $1::jsonb < $2, $1::jsonb = $2, $1::jsonb || $2",
    "$1::jsonb -> {key}, $1::jsonb ->> {key}, $2::json -> {key}, $2::json ->> {key}",
    "$1::jsonb -> {index}, $1::jsonb ->> {index}, $2::json -> {index}, $2::json ->> {index}",
    "$1::jsonb #> {path}, $1::jsonb #>> {path}, $2::json #> {path}, $2::json #>> {path}",
    "$1::jsonb ? {key}, $1::jsonb ?| {path}, $2::jsonb ?& {path}",
    "$1::jsonb - {key}::text, $1::jsonb - {path}, $2::json",
    "$1::jsonb - {index}, $2::json",
    "$1::jsonb #- {path}, json_typeof($2)",
    "jsonb_set($1, {path}, $2, {flag})",
    "jsonb_insert($1, {path}, $2, {flag})",
    "jsonb_strip_nulls($1), jsonb_pretty($2)",
    "jsonb_array_length($1), jsonb_typeof($2)",
    "* FROM jsonb_each_text($1), json_each($2)",
    "* FROM jsonb_array_elements_text($1) a, json_array_elements($2) b",
    "json_build_object({key}::text, $1::json), jsonb_build_array($2::json, {path})",
]


def document(random, depth=3):
    def gap():
        return random.choice(["", "", " ", "\n\t"])

    def string():
        return json.dumps(random.choice(KEYS), ensure_ascii=random.random() < 0.5)

    kind = random.random() if depth else 1
    parts = range(random.randrange(4))
    if kind < 0.35:
        return "{" + ",".join(f"{gap()}{string()}{gap()}:{document(random, depth - 1)}" for _ in parts) + gap() + "}"
    if kind < 0.65:
        return "[" + ",".join(document(random, depth - 1) for _ in parts) + gap() + "]"
    return gap() + random.choice([string(), random.choice(NUMBERS), random.choice(["null", "true", "false"])]) + gap()


def test_generated_expressions(twins, seed):
    random = Random(seed)
    for _ in range(3000):
        steps = [random.choice(["a", "b", "0", "1", "-1", "-5", "7"]) for _ in range(random.randrange(4))]
        text = random.choice(EXPRESSIONS).format(
            key=f"'{random.choice(KEYS)}'", index=f"({random.randrange(-3, 3)})", flag=random.random() < 0.5,
            path="'{" + ",".join(steps) + "}'::text[]")
        # PostgreSQL keeps the space before a scalar json at an empty path, and nowhere else.
        documents = (document(random), document(random, random.randrange(3)).strip())
        statement = Statement("SELECT " + text, documents, binary=random.random() < 0.2)
        if sides := re.fullmatch(r"\* FROM (.*), (.*)", text):
            ours, theirs = twins.run(statement)
            # Either side of a join may be read first, and after an empty one the other has no occasion to fail.
            if ours.sqlstate and theirs.rows == [] or theirs.sqlstate and ours.rows == []:
                swapped = twins.run(replace(statement, text=f"SELECT * FROM {sides[2]}, {sides[1]}"))[1]
                assert (ours.sqlstate, ours.rows) == (swapped.sqlstate, swapped.rows), statement
                continue
        twins.check(statement)


def test_a_set_fails_only_if_it_is_read(twins):
    twins.check("CREATE TABLE nothing (id int)")
    for text in ["SELECT * FROM jsonb_each_text('{}') LEFT JOIN json_each($1) ON true",
                 "SELECT * FROM jsonb_array_elements($1) WHERE jsonb_typeof($1) = 'array'",
                 "SELECT * FROM jsonb_to_recordset($1) AS r(a int) WHERE jsonb_typeof($1) = 'array'",
                 "SELECT jsonb_object_keys($1) FROM nothing",
                 "SELECT (SELECT count(*) FROM json_array_elements($1)) FROM nothing",
                 "SELECT * FROM jsonb_each($1) LIMIT 0",
                 "SELECT regexp_split_to_table($1, '(') FROM nothing"]:
        for value in ['[{"a": 1}]', "1", '{"a": 1}', "[]"]:
            twins.check(Statement(text, (value,)))
            twins.check(text.replace("$1", f"'{value}'"))
    # Its arguments are constants like any other.
    twins.check("SELECT * FROM jsonb_each(to_jsonb(1 / 0)) LIMIT 0")
    twins.check("SELECT * FROM generate_series(1, jsonb_array_length('1')) LIMIT 0")


def test_limit_zero_calls_no_function(twins):
    twins.check("CREATE TABLE calls (id int);"
                "CREATE FUNCTION noted() RETURNS SETOF int LANGUAGE sql AS 'INSERT INTO calls VALUES (1) RETURNING id'")
    for count in (0, 1):
        twins.check(f"SELECT * FROM noted() LIMIT {count}")
        twins.check("TABLE calls")


def test_text_with_one_wrong_character_is_judged_alike(twins, seed):
    random = Random(seed)
    for _ in range(1000):
        text = document(random)
        place = random.randrange(len(text))
        changed = text[:place] + random.choice(["", ",", ":", '"', "]", "}", "\\", "-", ".", "0"]) + text[place + 1:]
        twins.check(Statement("SELECT $1::jsonb", (changed,)))


def test_an_index_has_the_order_of_the_documents(twins, seed):
    random = Random(seed)
    twins.check("CREATE TABLE d (id int PRIMARY KEY, b jsonb); CREATE INDEX ON d (b DESC)")
    for number in range(300):
        twins.check(Statement(f"INSERT INTO d VALUES ({number}, $1)", (document(random),)))
    for _ in range(30):
        twins.check(Statement("SELECT id FROM d WHERE b <= $1 ORDER BY b DESC, id", (document(random),), ordered=True))
