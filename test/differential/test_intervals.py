"""Intervals are read, and computed with, as in PostgreSQL, up to the very edges of their range."""
import re
from random import Random

from .literals import quoted
from .twins import Statement, difference

CASES = 6000
UNITS = ["us", "microseconds", "ms", "s", "sec", "seconds", "m", "min", "h", "hours", "d", "day", "Days", "w", "week",
         "mon", "months", "y", "years", "dec", "decades", "c", "centuries", "mil", "millennium", "quarter", "ago"]
# The largest count of some unit that fits, and other numbers at which a field is full.
EDGES = [2**63, 2**63 // 10**3, 2**63 // 10**6, 2**63 // (60 * 10**6), 2**63 // (3600 * 10**6), 2**31, 2**31 // 7,
         2**31 // 12, 2**31 // 120, 2**31 // 12000, 2**53, 10**15, 10**22, 60, 12]
FRACTIONS = [".", ".0", ".5", ".25", ".1", ".999999", ".9999995", ".0000005", ".0000015", ".775807", ".775808", ".33333333"]
FACTORS = ["0", "1", "-1", "2", "0.5", "-0.3", "7", "1.0000001", "0.999999999999", "1e-9", "1e9", "1e19", "1e-300",
           "3.3333333333", "NaN", "Infinity", "-Infinity"]
MOMENTS = ["2000-01-01", "2024-01-31 12:00", "4714-11-24 BC", "294276-12-31 23:59:59.999999", "0001-01-01", "infinity"]


def whole(random):
    return str(random.choice(EDGES) + random.randint(-2, 1) if random.random() < 0.25 else random.randint(0, 130))


def number(random):
    return random.choice(["", "", "", "-", "-", "+"]) + whole(random) + (random.choice(FRACTIONS) * (random.random() < 0.3))


def clock(random):
    if random.random() < 0.2:
        return random.choice(["", "-"]) + "2562047788:00:54" + random.choice(FRACTIONS)
    parts = [whole(random)] + [f"{random.randint(0, 61):02}" for _ in range(random.randint(1, 2))]
    return random.choice(["", "", "-", "+"]) + ":".join(parts) + random.choice(["", "", *FRACTIONS])


def phrase(random):
    forms = [lambda: number(random) + random.choice([" ", " ", ""]) + random.choice(UNITS)] * 6 + [
        lambda: number(random), lambda: clock(random), lambda: clock(random), lambda: random.choice(UNITS + ["@"]),
        lambda: f"{random.choice(['', '-'])}{whole(random)}-{random.randint(0, 12)}"]
    return random.choice([" ", " ", " ", ", ", ""]).join(random.choice(forms)() for _ in range(random.randint(1, 3)))


def iso_8601(random):
    def half(designators, separator, width):
        return random.choice([
            "", "".join(number(random) + unit for unit in random.sample(designators, random.randint(1, 2))),
            separator.join(number(random) for _ in range(random.randint(1, 3))),
            f"{random.randrange(10**width):0{width}}" + random.choice(["", ".5"])])
    return "P" + half("YMWD", "-", 8) + random.choice(["", "T" + half("HMS", ":", 6)])


def spelling(random):
    text = iso_8601(random) if random.random() < 0.25 else phrase(random)
    if random.random() < 0.15:
        at = random.randrange(len(text))
        text = text[:at] + random.choice([*" -+.:/,eT0", ""]) + text[at + random.randint(0, 1):]
    return text


def edge_value(random):
    def part(bits):
        return random.choice([0, 0, random.randint(-40, 40), random.randint(-2**bits, 2**bits - 1),
                              2**bits - random.randint(1, 3), random.randint(0, 2) - 2**bits])
    return f"interval '{part(31)} mons {part(31)} days {part(63)} us'"


def computation(random):
    one, other, factor = edge_value(random), edge_value(random), f"float8 '{random.choice(FACTORS)}'"
    moment = f"{random.choice(['timestamp', 'timestamptz'])} '{random.choice(MOMENTS)}'"
    field = random.choice(["epoch", "microseconds", "milliseconds", "second", "minute", "hour", "day", "month", "quarter",
                           "year", "decade", "century", "millennium"])
    return random.choice([
        f"{one} + {other}", f"{one} - {other}", f"- {one}", f"{one} * {factor}", f"{one} / {factor}", f"{one} < {other}",
        f"{one}::text::interval", f"extract({field} FROM {one})", f"date_part('{field}', {one})", f"{moment} + {one}",
        f"{moment} - {one}", f"avg(x) FROM (VALUES ({one}), ({other})) v(x)", f"sum(x) FROM (VALUES ({one}), ({other})) v(x)"])


def compare(twins, expressions, is_excused=lambda statement, ours, theirs: False):
    differences, values = [], 0
    for expression in expressions:
        statement = Statement(f"SELECT {expression}")
        ours, theirs = twins.run(statement)
        values += theirs.sqlstate is None
        if ours != theirs and not is_excused(statement, ours, theirs):
            differences.append(difference(statement, ours, theirs))
    assert not differences, "\n".join([f"{len(differences)} differences", *sorted(differences, key=len)[:20]])
    assert values > CASES / 4


def is_malformed_in_another_way(statement, ours, theirs):
    """PostgreSQL first tries to read a broken ISO 8601 text as a phrase, and it takes "+1:-0" for a time."""
    return ours.sqlstate == "22007" and re.search(":-|'.*[PT]" if theirs.sqlstate == "22015" else ":-", statement.text)


def wraps_around_in_postgres(statement, ours, theirs):
    """PostgreSQL 15 negates the least interval without a check. We refuse."""
    return ours.sqlstate == "22008" and re.search(r"timestamp.* - interval .*-(9223372036854775808|2147483648)", statement.text)


def test_input(twins, seed):
    random = Random(seed)
    texts = ["123 11", *(spelling(random) for _ in range(CASES))]
    compare(twins, (f"interval {quoted(text)}" for text in texts), is_excused=is_malformed_in_another_way)


def test_arithmetic(twins, seed):
    random = Random(seed)
    compare(twins, (computation(random) for _ in range(CASES)), is_excused=wraps_around_in_postgres)
