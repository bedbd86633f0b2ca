"""The jsonpaths that are supported match as in PostgreSQL, and all others are refused."""

import json
from random import Random

import pytest

from .twins import Statement

SCALARS = [None, True, False, 0, 1, 1.0, -2.5, "a", "b", 'é"\\']


def document(random, depth):
    shape = random.random()
    if depth == 0 or shape < 0.2:
        return random.choice(SCALARS)
    parts = [document(random, depth - 1) for _ in range(random.randint(0, 3))]
    return parts if shape < 0.65 else dict(zip(random.sample(["a", "b", "c d"], len(parts)), parts, strict=True))


def path(random):
    steps = "".join(random.choices([".a", ".b", '."c d"', "[0]", "[1]", "[ 2 ]", "[*]", " .a"], k=random.randint(0, 3)))
    text = f"${steps}{random.choice([' == ', '=='])}{json.dumps(random.choice(SCALARS))}"
    return f"({text})" if random.random() < 0.1 else text


def test_generated_paths(twins):
    random = Random(1)
    for _ in range(3000):
        twins.check(
            Statement(
                "SELECT $1::jsonb @@ $2::jsonpath, $2::jsonpath",
                (json.dumps(document(random, 3)), path(random)),
                binary=random.random() < 0.2,
            )
        )


def test_a_segment_of_an_address(twins):
    twins.check(
        """CREATE TABLE account (address jsonb); INSERT INTO account VALUES ('["users", "1"]'), ('["world"]'), ('["a", "users"]'), (NULL)"""
    )
    twins.check("""SELECT * FROM account WHERE address @@ ('$[0] == "users"')::jsonpath AND address @@ '$[1] == "1"'""")


@pytest.mark.parametrize(
    "text",
    [
        "$.a",
        "strict $.a == 1",
        "$.a > 1",
        "$.a == 1 && $.b == 2",
        "$[last] == 1",
        "$.a.size() == 1",
        "$.* == 1",
        "$[0,1] == 1",
        "$.a == $.b",
        "$.a == [1]",
        "($.a == 1) || ($.b == 1)",
        '$."a == 1',
        r'$.a == "\x41"',
        "",
    ],
)
def test_other_paths_are_refused(twins, text):
    ours, _ = twins.run(Statement("SELECT '{}'::jsonb @@ $1::jsonpath", (text,)))
    assert ours.sqlstate == "0A000"
