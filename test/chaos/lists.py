"""Lists of numbers, kept in tables, and the statements that append to them and read them.

The lists lie far apart among filler rows, in tables much larger than the cache, so that their pages leave the primary
between touches and come back from a memory node or from storage. One more, the wide list, is kept in thousands of rows
alike: a commit to it is too large for the cache, and a reader sees at once if it has been applied to only some."""
import random

from harness import noise

from .connection import Connection

KEYS, TABLES = 2000, 2
WIDE_KEY, _WIDE_ROWS = -1, 6000
_SPACING = 40  # Rows from one list to the next: about a page.
_COLUMNS = "(id bigint PRIMARY KEY, items text NOT NULL, filler text NOT NULL)"
_READ_WIDE = "SELECT items, count(*) FROM wide GROUP BY items"
READ_FILLER = "SELECT sum(length(filler)) FROM list_1"
APPEND_A_STRANGER = [f"UPDATE list_{table} SET items = items || ' -1' WHERE id % {_SPACING} = 0" for table in range(TABLES)]


def create_tables(dsns):
    connection = Connection.to_leader(dsns)
    connection.run([f"DROP TABLE IF EXISTS wide, {', '.join(f'list_{table}' for table in range(TABLES))}"])
    for table in range(TABLES):
        connection.run([f"CREATE TABLE list_{table} {_COLUMNS}"])
        for first in range(0, KEYS * _SPACING // TABLES, 2000):
            rows = ",".join(f"({id}, '', '{random.randbytes(200).hex()}')" for id in range(first, first + 2000) if id % _SPACING)
            connection.run([f"INSERT INTO list_{table} VALUES {rows}"])
    rows = ",".join(f"({id}, '', repeat('w', 800))" for id in range(_WIDE_ROWS))
    connection.run([f"CREATE TABLE wide {_COLUMNS}", f"INSERT INTO wide VALUES {rows}"])
    connection.close()


def read_lists(dsns):
    connection = Connection.to_leader(dsns, timeout_s=60)
    tables = connection.run([f"SELECT id, items FROM list_{table} WHERE id % {_SPACING} = 0" for table in range(TABLES)])
    lists = {int(id) // _SPACING * TABLES + table: items for table, rows in enumerate(tables) for id, items in rows}
    lists[WIDE_KEY] = common_list(connection.run([_READ_WIDE])[0], _WIDE_ROWS)
    connection.close()
    return lists


def touch_filler(places):
    """A statement that changes about one page for each place, and no list."""
    return f"UPDATE list_0 SET filler = upper(filler) || 'x' WHERE id IN ({', '.join(str(place * _SPACING + 1) for place in places)})"


def _place(key):
    return f"list_{key % TABLES}", key // TABLES * _SPACING


class Statement:
    """Its text, the appends that it makes, and the keys whose lists it returns. A list without a row is empty."""

    def __init__(self, text, appends=(), reads=()):
        self.text, self.appends, self.reads = text, appends, reads

    @classmethod
    def append(cls, key, element, returning):
        table, id = _place(key)
        filler = 5000 if key % 16 == 0 else 100  # Some rows are too large for one entry of a page.
        return cls(f"INSERT INTO {table} VALUES ({id}, ' {element}', {noise(filler)}) ON CONFLICT (id) "
                   f"DO UPDATE SET items = {table}.items || excluded.items" + returning * " RETURNING id, items",
                   [["append", key, element]], returning * [key])

    @classmethod
    def read(cls, key, locking):
        table, id = _place(key)
        return cls(f"SELECT id, items FROM {table} WHERE id = {id}" + locking * " FOR UPDATE", reads=[key])

    @classmethod
    def scan(cls, key):
        table, id = _place(key)
        return cls(f"SELECT id, items FROM {table} WHERE id BETWEEN {id} AND {id + 2 * _SPACING} AND items <> ''",
                   reads=range(key, key + 3 * TABLES, TABLES))

    def steps(self, rows):
        lists = {int(id): items for id, items in rows}
        return [*self.appends, *(["read", key, lists.get(_place(key)[1], "")] for key in self.reads)]


class PreparedStatement(Statement):
    """Its text is one of a few, and it has parameters."""

    def __init__(self, text, parameters, appends=(), reads=()):
        super().__init__(text, appends, reads)
        self.parameters = parameters

    @classmethod
    def append(cls, key, element, returning):
        table, id = _place(key)
        return cls(f"INSERT INTO {table} VALUES ($1, $2, '') ON CONFLICT (id) DO UPDATE SET items = {table}.items || excluded.items"
                   + returning * " RETURNING id, items", [id, f" {element}"], [["append", key, element]], returning * [key])

    @classmethod
    def read(cls, key, locking):
        table, id = _place(key)
        return cls(f"SELECT id, items FROM {table} WHERE id = $1" + locking * " FOR UPDATE", [id], reads=[key])

    @classmethod
    def scan(cls, key):
        return cls.read(key, locking=False)


class WideStatement(Statement):
    @classmethod
    def append(cls, element):
        return cls(f"UPDATE wide SET items = items || ' {element}'", [["append", WIDE_KEY, element]])

    @classmethod
    def read(cls):
        return cls(_READ_WIDE, reads=[WIDE_KEY])

    def steps(self, rows):
        return [*self.appends, *(["read", key, common_list(rows, _WIDE_ROWS)] for key in self.reads)]


def common_list(rows, row_count):
    """The list that a whole table holds, given each different one with its count of rows.

    If they disagree, or rows are missing, the counts as negative elements, which nobody has appended."""
    is_whole = [count for _, count in rows] == [str(row_count)]
    return rows[0][0] if is_whole else " ".join(["-1", *(f"-{count}" for _, count in rows)])
