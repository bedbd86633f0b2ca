"""Every operator, function and cast gives PostgreSQL's value, type and SQLSTATE."""
from collections import Counter
from random import Random

import pytest

from .expressions import ExpressionMaker
from .literals import TYPES, quoted, spelling
from .twins import Statement, difference

EXPRESSIONS_PER_CASE = 2500
COLUMNS_PER_TYPE = 8


def declined(ours):
    """What we lack is refused by name."""
    return ours.sqlstate == "0A000"


def judge(twins, statement_of, expression, operands):
    statement = statement_of(expression)
    ours, theirs = twins.run(statement)
    if ours == theirs:
        return "same error" if ours.sqlstate else "same value"
    if declined(ours):
        return "declined"
    # PostgreSQL computes some constants while it plans and others only if it reaches them, and
    # promises no order. So an operand that fails alike in both may be reached in one alone.
    failures = {ours.sqlstate, theirs.sqlstate} - {None}
    if all(sqlstate.startswith(("22", "0A")) for sqlstate in failures):
        outcomes = [twins.run(statement_of(operand)) for operand in operands if operand != expression]
        if failures & {one.sqlstate for one, other in outcomes if one == other}:
            return "other operand failed first"
    return difference(statement, ours, theirs)


def check_expressions(twins, maker, statement_of):
    verdicts = Counter(judge(twins, statement_of, *maker.any_expression()) for _ in range(EXPRESSIONS_PER_CASE))
    differences = sorted((verdict for verdict in verdicts if "\n" in verdict), key=len)
    assert not differences, "\n".join(differences[:20])
    assert verdicts["same value"] > 0.7 * EXPRESSIONS_PER_CASE, verdicts
    assert verdicts["same value"] + verdicts["same error"] > 0.97 * EXPRESSIONS_PER_CASE, verdicts


@pytest.mark.parametrize("zone", ["UTC", "America/New_York", "Australia/Lord_Howe"])
def test_over_literals(twins, seed, zone):
    twins.check(f"SET TimeZone = '{zone}'")
    maker = ExpressionMaker(Random(f"{seed} {zone}"))
    check_expressions(twins, maker, lambda expression: Statement(f"SELECT {expression}"))


def test_over_columns_in_binary(twins, seed):
    random = Random(seed)
    types = TYPES * COLUMNS_PER_TYPE
    twins.check(f"CREATE TABLE one_row ({', '.join(f'c{index} {name}' for index, name in enumerate(types))})")
    values = (f"{quoted(spelling(random, name, broken_share=0))}::{name}" for name in types)
    assert twins.check(f"INSERT INTO one_row VALUES ({', '.join(values)})").sqlstate is None

    def column_of(type_name):
        return f"c{TYPES.index(type_name) + len(TYPES) * random.randrange(COLUMNS_PER_TYPE)}" if random.random() < 0.8 else None

    check_expressions(twins, ExpressionMaker(random, column_of),
                      lambda expression: Statement(f"SELECT {expression} FROM one_row", binary=True))
