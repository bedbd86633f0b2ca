"""A random session: queries, writes, transactions and changes to the schema."""
from .queries import QueryMaker
from .schemas import Table, names
from .twins import Statement


class StatementMaker(QueryMaker):
    def statement(self, text, **options):
        return Statement(text, tuple(self.parameters or ()), binary=self.chance(0.2), **options)

    def returning(self, table):
        return self.random.choice(["", "RETURNING *", f"RETURNING {self.scalar(self.random.choice(table.columns))}"])

    def stored_value(self, column):
        return "DEFAULT" if self.chance(0.03) else self.value(column, 0.15 if column.nullable else 0.005)

    def query(self, _table):
        text, ordered = self.select()
        return self.statement(text, ordered=ordered)

    def on_conflict(self, table):
        keys = [key for key in [table.primary_key, *table.unique_keys] if key]
        if not keys or self.chance(0.4):
            return "ON CONFLICT DO NOTHING"
        column = self.random.choice(table.columns)
        update = (f"UPDATE SET {column.name} = excluded.{column.name} "
                  + self.maybe(0.3, lambda: f"WHERE {table.name}.{column.name} < excluded.{column.name}"))
        return f"ON CONFLICT ({names(self.random.choice(keys))}) DO {update if self.chance(0.7) else 'NOTHING'}"

    def insert(self, table):
        columns = table.columns if self.chance(0.85) else table.some_columns()
        rows = [f"({', '.join(map(self.stored_value, columns))})" for _ in range(self.random.choice([1, 1, 2, 5]))]
        return self.statement(f"INSERT INTO {table.name} ({names(columns)}) VALUES {', '.join(rows)} "
                              f"{self.maybe(0.7, lambda: self.on_conflict(table))} {self.returning(table)}")

    def insert_from_itself(self, table):
        changed = self.random.choice(table.columns)
        outputs = [f"({self.value(column)})::{column.type.name}" if column is changed else column.name for column in table.columns]
        order = ", ".join(str(position + 1) for position in range(len(outputs)))
        return self.statement(f"INSERT INTO {table.name} SELECT {', '.join(outputs)} FROM {table.name} {self.where(table)} "
                              f"ORDER BY {order} LIMIT 8 ON CONFLICT DO NOTHING {self.returning(table)}")

    def update(self, table):
        # Whether "unique = unique + 1" collides depends on the order in which rows are visited.
        column = self.random.choice(table.columns)
        is_unique = any(column in key for key in [table.primary_key, *table.unique_keys])
        counts = column.type.family == "number" and not is_unique and self.chance(0.6)
        value = f"{column.name} + 1" if counts else self.stored_value(column)
        return self.statement(f"UPDATE {table.name} SET {column.name} = {value} {self.where(table)} {self.returning(table)}",
                              errors_may_race=True)

    def delete(self, table):
        return self.statement(f"DELETE FROM {table.name} WHERE {self.condition(table.columns, 0)} "
                              f"AND {self.condition(table.columns, 1)} {self.returning(table)}")

    def write_by_join(self, table):
        other = self.random.choice([other for other in self.tables if other is not table])
        pairs = [(one, two) for one in table.columns for two in self.kin_of(one, other.columns)]
        tests = [f"{one.name} = {two.name}" for one, two in self.random.sample(pairs, min(len(pairs), 1))]
        column = self.random.choice(table.columns)
        head = (f"DELETE FROM {table.name} USING" if self.chance(0.2)
                else f"UPDATE {table.name} SET {column.name} = {self.stored_value(column)} FROM")
        where = " AND ".join([*tests, self.condition(table.columns + other.columns, 0)])
        return self.statement(f"{head} {other.name} WHERE {where} RETURNING {table.name}.*", errors_may_race=True)

    def control(self, _table):
        return Statement(self.random.choice(["BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE", "COMMIT", "ROLLBACK",
                                             "SAVEPOINT s", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s"]))


class Session:
    def __init__(self, twins, random):
        self.twins = twins
        self.random = random
        self.tables = [Table(random, name) for name in "abc"]
        self.index_count = 0

    def run(self, steps):
        for table in self.tables:
            self.twins.check(table.definition())
            for _ in range(25):
                self.step(StatementMaker.insert, table)
            self.create_index(table)
        kinds = {StatementMaker.query: 50, StatementMaker.insert: 15, StatementMaker.insert_from_itself: 3,
                 StatementMaker.update: 10, StatementMaker.delete: 3, StatementMaker.write_by_join: 3,
                 StatementMaker.control: 8}
        for kind in self.random.choices(list(kinds), list(kinds.values()), k=steps):
            table = self.random.choice(self.tables)
            self.step(kind, table)
            if self.random.random() < 0.03:
                self.change_schema(table)
        self.twins.check("COMMIT")
        for table in self.tables:
            self.twins.check(f"SELECT * FROM {table.name}")
            self.twins.check(f"DROP TABLE {table.name}")

    def step(self, kind, table):
        outcome = self.twins.check(kind(StatementMaker(self.random, self.tables), table))
        if outcome.sqlstate == "25P02" and self.twins.check("ROLLBACK TO s").sqlstate:
            self.twins.check("ROLLBACK")

    def change_schema(self, table):
        self.twins.check("COMMIT")
        self.random.choice([self.create_index] * 4 + [self.drop_index, self.add_column, self.add_primary_key, self.undo_changes])(table)

    def succeeds(self, text, **options):
        return self.twins.check(Statement(text, **options)).sqlstate is None

    def create_index(self, table):
        self.index_count += 1
        columns, unique = table.some_columns(), self.random.random() < 0.2
        keys = ", ".join(column.name + self.random.choice(["", "", "", " DESC"]) for column in columns)
        if self.succeeds(f"CREATE {'UNIQUE' if unique else ''} INDEX i{self.index_count} ON {table.name} ({keys})"):
            (table.unique_keys if unique else table.indexes).append(columns)

    def drop_index(self, _table):
        self.twins.check(f"DROP INDEX i{self.random.randint(1, self.index_count)}")

    def add_column(self, table):
        column = table.new_column()
        if self.succeeds(f"ALTER TABLE {table.name} ADD COLUMN {column.definition(self.random)}"):
            table.columns.append(column)

    def add_primary_key(self, table):
        columns = table.some_columns()
        if self.succeeds(f"ALTER TABLE {table.name} ADD PRIMARY KEY ({names(columns)})", errors_may_race=not table.primary_key):
            table.primary_key = columns

    def undo_changes(self, table):
        self.twins.check("BEGIN")
        self.twins.check(self.random.choice([f"TRUNCATE {table.name}", f"CREATE INDEX ON {table.name} ({names(table.some_columns())})"]))
        for kind in [StatementMaker.insert, StatementMaker.query] * 3:
            self.twins.check(kind(StatementMaker(self.random, self.tables), table))
        self.twins.check("ROLLBACK")
