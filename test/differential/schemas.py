"""Random tables over small sets of values, so that keys collide and conditions often hold."""
from dataclasses import dataclass

from .literals import quoted


@dataclass(frozen=True)
class ColumnType:
    name: str
    family: str  # Types of one family can be compared.
    values: list
    strangers: list = ()  # Typed expressions to compare with, which the column cannot hold.


def numbers(*more):
    return [str(number) for number in (*range(-2, 9), *more)]


NUMBER_STRANGERS = ["2.5", "-0.5", "3.0", "40000", "-3000000000", "1e20", "2::smallint", "7::bigint"]
STRINGS = ["", "a", "a ", "ab", "abc", "b", "B", "a\x01", "a%", "é", "it's", "zz"]
STRING_STRANGERS = ["'a'::char(3)", "'ab'::varchar", "'a '::text", "'abcdefghij'"]
MOMENTS = ["1999-12-31 23:59:59.5", "2000-01-01", "2024-02-29 12:00", "2024-03-01", "1969-01-01", "infinity", "-infinity"]
MOMENT_STRANGERS = ["date '2024-03-01'", "timestamp '2024-02-29 00:00:01'", "timestamptz '2000-01-01 00:00+01'"]

# No two values of a type are equal but spelled differently: either might stand for its group.
COLUMN_TYPES = [
    *[ColumnType("int", "number", numbers(255, 256, -256, 2**31 - 1, -2**31), NUMBER_STRANGERS)] * 3,
    *[ColumnType("bigint", "number", numbers(2**32, 2**63 - 1, -2**63), NUMBER_STRANGERS)] * 2,
    ColumnType("smallint", "number", numbers(32767, -32768), NUMBER_STRANGERS),
    ColumnType("numeric(8,2)", "number", numbers(0.25, -0.75, 2.5, 99999.99), NUMBER_STRANGERS + ["0.251"]),
    ColumnType("numeric", "number", numbers("1.50", "-0.001", "100", "12345678901234567890.5"), NUMBER_STRANGERS),
    *[ColumnType("text", "string", STRINGS + ["long " * 30], STRING_STRANGERS)] * 2,
    ColumnType("varchar(4)", "string", STRINGS, STRING_STRANGERS),
    ColumnType("char(4)", "string", STRINGS, STRING_STRANGERS),
    ColumnType("boolean", "boolean", ["t", "f"]),
    ColumnType("bytea", "bytea", ["\\x", "\\x00", "\\x0000", "\\x0001", "\\x00ff", "\\x01", "\\xff", "\\xffff"]),
    ColumnType("uuid", "uuid", [digit * 32 for digit in "0178af"]),
    ColumnType("date", "moment", MOMENTS, MOMENT_STRANGERS),
    ColumnType("timestamp", "moment", MOMENTS, MOMENT_STRANGERS),
    ColumnType("timestamptz", "moment", MOMENTS, MOMENT_STRANGERS),
    ColumnType("interval", "interval", ["0", "-1 day", "1 mon", "29 days", "25 hours", "1 day", "1 year -1 sec"],
               ["interval '24 hours'", "interval '30 days'"]),
]


@dataclass
class Column:
    name: str
    type: ColumnType
    nullable: bool

    def definition(self, random):
        parts = [self.name, self.type.name] + ([] if self.nullable else ["NOT NULL"])
        if random.random() < 0.3:
            parts.append(f"DEFAULT {quoted(random.choice(self.type.values))}")
        if random.random() < 0.1:
            parts.append(f"CHECK ({self.name} <> {quoted(random.choice(self.type.values))})")
        return " ".join(parts)


class Table:
    def __init__(self, random, name):
        self.random = random
        self.name = name
        self.columns = []
        for _ in range(random.randint(2, 5)):
            self.columns.append(self.new_column())
        self.primary_key = self.some_columns() if random.random() < 0.8 else []
        self.unique_keys = [self.some_columns()] if random.random() < 0.3 else []
        self.indexes = []
        for column in self.primary_key:
            column.nullable = False

    def new_column(self):
        return Column(f"{self.name}{len(self.columns)}", self.random.choice(COLUMN_TYPES), self.random.random() < 0.7)

    def some_columns(self):
        return self.random.sample(self.columns, self.random.randint(1, min(3, len(self.columns))))

    def keys(self):
        return [key for key in [self.primary_key, *self.unique_keys, *self.indexes] if key]

    def definition(self):
        parts = [column.definition(self.random) for column in self.columns]
        parts += [f"PRIMARY KEY ({names(self.primary_key)})"] if self.primary_key else []
        parts += [f"UNIQUE ({names(key)})" for key in self.unique_keys]
        return f"CREATE TABLE {self.name} ({', '.join(parts)})"


def names(columns):
    return ", ".join(column.name for column in columns)
