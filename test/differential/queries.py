"""Random conditions and queries that cannot fail, so that the order of evaluation does not show."""
from .literals import quoted
from .schemas import names

COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">="]
DIRECTIONS = ["", "", "", "DESC", "DESC", "NULLS FIRST", "DESC NULLS LAST"]
WITHOUT_MINIMUM = ("boolean", "bytea", "uuid")


class QueryMaker:
    """Makes the parts of one statement, and collects its parameters if it has any."""

    def __init__(self, random, tables):
        self.random = random
        self.tables = tables
        self.parameters = [] if random.random() < 0.3 else None

    def chance(self, share):
        return self.random.random() < share

    def maybe(self, share, make):
        return make() if self.chance(share) else ""

    def value(self, column, null_share=0.03):
        text = None if self.chance(null_share) else self.random.choice(column.type.values)
        if self.parameters is not None:
            self.parameters.append(text)
            return f"${len(self.parameters)}"
        return text if text and column.type.family == "number" and self.chance(0.8) else quoted(text)

    def comparand(self, column):
        return self.random.choice(column.type.strangers) if column.type.strangers and self.chance(0.2) else self.value(column)

    def kin_of(self, column, columns):
        return [other for other in columns if other.type.family == column.type.family]

    def test(self, column, columns):
        name, compare, negation = column.name, self.random.choice(COMPARISONS), self.maybe(0.2, lambda: "NOT")
        tests = [
            lambda: f"{name} {compare} {self.comparand(column)}",
            lambda: f"{name} {compare} {self.comparand(column)}",
            lambda: f"{self.comparand(column)} {compare} {name}",
            lambda: f"{name} {negation} BETWEEN {self.comparand(column)} AND {self.comparand(column)}",
            lambda: f"{name} {negation} IN ({', '.join(self.comparand(column) for _ in range(self.random.randint(1, 4)))})",
            lambda: f"{name} = ANY (ARRAY[{self.value(column)}, {self.value(column)}]::{column.type.name}[])",
            lambda: f"{name} IS {negation} NULL",
            lambda: f"{name} {compare} {self.random.choice(self.kin_of(column, columns)).name}",
            lambda: self.subquery_test(column, compare, negation),
        ]
        if column.type.family == "string":
            tests.append(lambda: f"{name} {negation} LIKE '{self.random.choice(['a%', 'a', 'a_', '%b%', 'é%', 'a %', '%'])}'")
        return self.random.choice(tests)()

    def subquery_test(self, column, compare, negation):
        table = self.random.choice(self.tables)
        source = f"FROM {table.name} {self.where(table, 0)}"
        if not (kin := self.kin_of(column, table.columns)):
            return f"{negation} EXISTS (SELECT 1 {source})"
        inner = self.random.choice(kin).name
        if self.chance(0.4) and column not in table.columns:
            source = f"FROM {table.name} WHERE {self.random.choice(kin).name} {self.random.choice(COMPARISONS)} {column.name}"
            if self.chance(0.4):
                return f"{negation} EXISTS (SELECT 1 {source} AND {self.condition(table.columns, 0)})"
        return self.random.choice([f"{column.name} {negation} IN (SELECT {inner} {source})",
                                   f"{column.name} {compare} ALL (SELECT {inner} {source})",
                                   f"{column.name} {compare} (SELECT {inner} {source} ORDER BY 1 LIMIT 1)"])

    def condition(self, columns, depth):
        if depth <= 0 or self.chance(0.4):
            return self.test(self.random.choice(columns), columns)
        connective = self.random.choice(["AND", "AND", "AND", "OR", "AND NOT"])
        return f"({self.condition(columns, depth - 1)} {connective} {self.condition(columns, depth - 1)})"

    def key_condition(self, table):
        """Equality on a prefix of a key, and then any test of its next column."""
        key = self.random.choice(table.keys())
        *prefix, last = key[:self.random.randint(1, len(key))]
        if prefix and self.chance(0.15):
            values = ", ".join(self.value(column) for column in [*prefix, last])
            return f"({names([*prefix, last])}) {self.random.choice(COMPARISONS)} ({values})"
        tests = [f"{column.name} = {self.comparand(column)}" if self.chance(0.8) else self.test(column, key) for column in prefix]
        return " AND ".join(tests + [self.test(last, key) for _ in range(self.random.choice([1, 1, 2]))])

    def where(self, table, depth=2):
        if self.chance(0.25):
            return ""
        by_key = depth > 0 and table.keys() and self.chance(0.6)
        if by_key and self.chance(0.25):
            return "WHERE " + " OR ".join(self.key_condition(table) for _ in range(self.random.randint(2, 3)))
        return "WHERE " + (self.key_condition(table) if by_key else self.condition(table.columns, depth))

    def source(self):
        """Returns FROM and WHERE, the first table, and all the columns in scope."""
        first, *others = self.random.sample(self.tables, self.random.choice([1, 1, 1, 2, 2, 3]))
        text, columns = f"FROM {first.name}", list(first.columns)
        for table in others:
            pairs = [(column, other) for column in table.columns for other in self.kin_of(column, columns)]
            columns += table.columns
            tests = [f"{one.name} = {other.name}" for one, other in self.random.sample(pairs, min(len(pairs), self.random.choice([1, 1, 2])))]
            tests += [self.condition(columns, 0)] if not tests or self.chance(0.4) else []
            text += f" {self.random.choice(['JOIN', 'LEFT JOIN'])} {table.name} ON {' AND '.join(tests)}"
        where = f"WHERE {self.condition(columns, 1)}" if others and self.chance(0.5) else self.where(first)
        return f"{text} {where}", first, columns

    def scalar(self, column):
        name = column.name
        forms = [name, name, f"{name} IS NULL", f"{name}::text"]
        forms += {"number": [f"{name} % 3", f"{name}::numeric * 2"], "string": [f"length({name})", f"{name} || 'x'"],
                  "moment": [f"{name}::date"]}.get(column.type.family, [])
        return self.random.choice(forms)

    def aggregate(self, column):
        name = column.name
        forms = ["count(*)", f"count({name})", f"count(DISTINCT {name})", f"count(*) FILTER (WHERE {name} IS NULL)"]
        forms += [] if column.type.family in WITHOUT_MINIMUM else [f"min({name})", f"max({name})"] * 2
        forms += [f"sum({name})", f"avg({name})", f"sum(DISTINCT {name})"] if column.type.family in ("number", "interval") else []
        return self.random.choice(forms)

    def order_by_all(self, outputs):
        """Rows that tie are then identical, so LIMIT has only one right answer."""
        shared = self.random.choice(DIRECTIONS) if self.chance(0.6) else None
        keys = [f"{output if self.chance(0.5) else position} {self.random.choice(DIRECTIONS) if shared is None else shared}"
                for position, output in enumerate(outputs, 1)]
        return (f"ORDER BY {', '.join(keys)} {self.maybe(0.5, lambda: f'LIMIT {self.random.randint(0, 6)}')} "
                f"{self.maybe(0.2, lambda: f'OFFSET {self.random.randint(0, 3)}')}")

    def select(self):
        """Returns the query, and whether it orders its rows."""
        source, first, columns = self.source()
        sample = self.random.sample(columns, self.random.randint(1, 2))
        kind = self.random.choice(["star", "key", "key", "scalars", "distinct", "total", "groups"])
        if kind == "star":
            locks = self.chance(0.2) and "LEFT JOIN" not in source  # We refuse to lock through an outer join.
            return f"SELECT * {source} {f'FOR UPDATE OF {first.name}' if locks else ''}", False
        if kind == "total":
            return f"SELECT {', '.join(map(self.aggregate, sample))} {source}", False
        if kind == "key" and first.keys():
            outputs = [column.name for column in self.random.choice(first.keys())]
            outputs = outputs[self.random.choice([0, 0, len(outputs) - 1]):]
        else:
            outputs = list(map(self.scalar, sample))
        if kind == "groups":
            source += f" GROUP BY {', '.join(outputs)} {self.maybe(0.3, lambda: 'HAVING count(*) > 1')}"
            outputs.append(self.aggregate(self.random.choice(columns)))
        # x::text keeps the name x, and an ORDER BY prefers output names, so these get their own.
        listed = ", ".join(output if output.isalnum() else f"{output} AS o{position}" for position, output in enumerate(outputs))
        order = self.maybe(0.75, lambda: self.order_by_all(outputs))
        return f"SELECT {'DISTINCT' if kind == 'distinct' else ''} {listed} {source} {order}", bool(order)
