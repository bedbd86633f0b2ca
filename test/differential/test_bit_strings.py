"""Bit strings are read, cast, combined, stored and shown as in PostgreSQL."""

from random import Random

from .twins import Statement

TYPES = ["bit", '"bit"', "varbit", "bit(1)", "bit(4)", "bit(8)", "bit(32)", "bit(33)", "bit(64)", "bit(70)", "varbit(3)", "bit varying(8)"]
NUMBERS = [0, 1, -1, 5, 200, -200, 2**31 - 1, -(2**31), 2**31, 2**63 - 1, -(2**63) + 1]


def digits(random, alphabet="01"):
    return "".join(random.choices(alphabet, k=random.choice([0, 1, 3, 4, 4, 8, 8, 9, 16])))


def bits(random, depth):
    def inner():
        return bits(random, depth - 1)

    leaves = [
        lambda: f"B'{digits(random)}'",
        lambda: f"X'{digits(random, '0123456789abcdefABCDEF')}'",
        lambda: "NULL::bit(4)",
        lambda: (
            f"'{random.choice(['', 'b', 'x', 'X'])}{digits(random, random.choice(['01', '01', '01', '01f ']))}'::{random.choice(TYPES)}"
        ),
        lambda: f"({random.choice(NUMBERS)})::{random.choice(TYPES[:1] + TYPES[3:10])}",
    ]
    branches = [
        lambda: f"({inner()})::{random.choice(TYPES)}",
        lambda: f"(~ {inner()})",
        lambda: f"({inner()} || {inner()})",
        lambda: f"(({inner()})::bit(8) {random.choice('&|#')} ({inner()})::bit({random.choice([8, 8, 8, 4])}))",
        lambda: f"({inner()} {random.choice(['<<', '>>'])} {random.choice([0, 1, 3, -2, 99, -99])})",
        lambda: f"set_bit({inner()}, {random.randint(-1, 4)}, {random.choice([0, 1, 1, 2])})",
        lambda: f"coalesce({inner()}, {inner()})",
    ]
    return random.choice(branches if depth > 0 else leaves)()


def test_generated_expressions(twins):
    random = Random(1)
    uses = [
        "{}",
        "{}",
        "({})::int",
        "({})::bigint",
        "({})::text",
        "({})::smallint",
        "length({})",
        "octet_length({})",
        "bit_length({})",
        "bit_count({})",
        "get_bit({}, 2)",
        "{} < B'0101'",
        "{} = '0101'",
        "{} >= B'1'::varbit",
        "to_jsonb({})",
        "ARRAY[{}]",
        "{} || 'a'::text",
    ]
    for _ in range(2500):
        text = "SELECT " + random.choice(uses).format(bits(random, random.randint(0, 2)))
        twins.check(Statement(text, binary=random.random() < 0.3, errors_may_race=True))


def test_columns_keys_and_definitions(twins):
    twins.check("""CREATE TABLE job (id int, states bit(4) DEFAULT B'0100' CHECK (states & X'8' = 0::bit(4)),
                mask varbit(6) PRIMARY KEY, one bit, many bit(2)[] DEFAULT '{01,10}',
                low bit(3) GENERATED ALWAYS AS (id::bit(3)) STORED)""")
    twins.check(
        "CREATE INDEX ON job (states) WHERE get_bit(states, 1) = 1;"
        "CREATE VIEW seen AS SELECT B'01' AS two, states | B'0001' AS odd, mask FROM job"
    )
    for number, mask in enumerate(["", "0", "1", "00", "01", "10", "011", "111111", "1111111", "1", "2"]):
        twins.check(Statement("INSERT INTO job (id, mask) VALUES ($1, $2)", (str(number), mask)))
    for text in [
        "UPDATE job SET states = B'01'",
        "UPDATE job SET states = B'1000'",
        "UPDATE job SET states = 3",
        "UPDATE job SET one = '1', states = id::bit(4)",
        "SELECT * FROM job WHERE mask = '01'",
        "SELECT * FROM job WHERE mask > B'01'",
        "SELECT id FROM job WHERE states = B'0101' AND get_bit(states, 1) = 1",
        "SELECT states & B'0110', count(*) FROM job GROUP BY 1",
        "TABLE seen",
        "ALTER TABLE job ALTER states TYPE varbit",
        "TABLE job",
        "SELECT ('x' || md5('a'))::bit(64)::bigint",
        "SELECT 1::bit(0)",
        "SELECT 1::smallint::bit(2)",
        "SELECT B'1'::varbit::int",
        "SELECT min(one) FROM job",
        "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute "
        "WHERE attrelid IN ('job'::regclass, 'seen'::regclass) AND attnum > 0",
        "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'job'::regclass AND adnum > 2",
        """SELECT column_name, data_type, character_maximum_length FROM information_schema.columns
                    WHERE table_schema = current_schema AND table_name = 'job'""",
    ]:
        twins.check(text)
    twins.check(Statement("SELECT mask FROM job ORDER BY mask DESC", ordered=True, binary=True))


def test_definitions_are_shown_so_that_they_restore(twins):
    twins.check(
        "CREATE TABLE job (id int, states bit(4) DEFAULT B'0100' CHECK (states & X'8' = id::bit(4)), "
        "mask varbit DEFAULT '01' CHECK (mask <> B'1'))"
    )
    twins.check("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'job'::regclass")
    twins.check("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'job'::regclass")
