"""Numerics of every length give PostgreSQL's digits and scale, and keep their order in rows and indexes."""
from random import Random

from .twins import Statement, difference

CASES = 4000
# Around the limits of 64 bits, of 128 bits, of a column, and of a quotient's scale.
LENGTHS = [0, 1, 2, 3, 5, 9, 17, 18, 19, 20, 36, 37, 38, 39, 40, 41, 77, 300, 1001]
FORMS = ["{} + {}", "{} - {}", "{} * {}", "{} / {}", "{} % {}", "div({}, {})", "{} < {}", "{} = {}", "greatest({}, {})",
         "-{}", "abs({})", "sign({})", "ceil({})", "floor({})", "scale({})", "trim_scale({})", "round({})",
         "round({}, <places>)", "trunc({}, <places>)", "{}::numeric(38, 18)", "{}::numeric(78)", "{}::numeric(1000, 400)"]
LIMITS = ["round(1000.00 * (0.05/12) * (1.0/30), 2)", "200::numeric(38, 18) * 1::numeric(38, 18)",
          "1e131071", "1e131072", "9e131071 + 1e131071", "1e65536 * 1e65535", "1e65536 * 1e65536", "1e-16383", "1e-16384",
          "0e200000", "5e-8192 * 1e-8192", "4e-8192 * 1e-8192", "1e-2000 / 3", "1 / 1e-16383", "1e131071 / 1e-16383",
          "1e131071 % 7e-16383", "round(5e131071, -131072)", "round(4e131071, -131072)", "round(1.5, 20000)",
          "round(1e50, -200000)", "1e400::float8", "1e300::float8::numeric", "1e39::bigint", "1::numeric(1001)",
          "repeat('9', 131072)::numeric / (repeat('7', 60000) || '.' || repeat('3', 16383))::numeric"]


def digits(random):
    length = random.choice(LENGTHS)
    if random.random() < 0.3:
        return (random.choice("1459") + random.choice("09") * length)[:length]
    return "".join(random.choices("0123456789", k=length))


def number(random):
    return f"{random.choice(['', '-'])}{digits(random) or 0}.{digits(random) if random.random() < 0.7 else ''}"


def computation(random, depth=2):
    if depth == 0:
        return f"numeric '{number(random)}'"
    form = random.choice(FORMS if depth == 2 else FORMS[:4]).replace("<places>", str(random.randint(-45, 45)))
    return form.format(*(f"({computation(random, random.randrange(depth))})" for _ in range(2)))


def test_arithmetic(twins, seed):
    random = Random(seed)
    statements = [Statement(f"SELECT {text}", binary=binary) for text in LIMITS for binary in (False, True)]
    statements += [Statement(f"SELECT {computation(random)}", binary=random.random() < 0.3) for _ in range(CASES)]
    outcomes = [(statement, *twins.run(statement)) for statement in statements]
    differences = [difference(*outcome)[:2000] for outcome in outcomes if outcome[1] != outcome[2]]
    assert not differences, "\n".join([f"{len(differences)} differences", *sorted(differences, key=len)[:10]])
    assert sum(theirs.sqlstate is None for _, _, theirs in outcomes) > 0.8 * CASES


def test_rows_indexes_and_aggregates(twins, seed):
    random = Random(seed)
    values = [number(random) for _ in range(600)]
    twins.check("CREATE TABLE amounts (up numeric, id int, down numeric, wei numeric(1000, 18), PRIMARY KEY (up, id))")
    twins.check("CREATE INDEX ON amounts (down DESC, id)")
    for id, value in enumerate(values):
        row = (value, str(id), random.choice(values), f"{random.randrange(10**70)}.{digits(random)}")
        assert twins.check(Statement("INSERT INTO amounts VALUES ($1, $2, $3, $4)", row)).sqlstate is None
    for query in ["SELECT * FROM amounts ORDER BY up, id", "SELECT * FROM amounts ORDER BY down DESC, id",
                  "SELECT id FROM amounts ORDER BY wei - up, id",
                  "SELECT id % 7, sum(up), avg(down), sum(wei), count(DISTINCT down) FROM amounts GROUP BY 1 ORDER BY 1",
                  "SELECT trim_scale(min(up)), trim_scale(max(down)), max(wei) FROM amounts",
                  "SELECT a.id, b.id FROM amounts a JOIN amounts b ON a.up + 0 = b.down + 0 ORDER BY 1, 2"]:
        assert twins.check(Statement(query, ordered=True)).rows
    for value in values[:100]:
        for condition in ["up = $1", "down = $1", "up > $1", "down <= $1"]:
            twins.check(Statement(f"SELECT count(*), sum(id) FROM amounts WHERE {condition}", (value,)))
