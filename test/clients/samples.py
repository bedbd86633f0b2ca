"""A table with a column of every type, and rows for it, as Python drivers see them."""
import datetime
import uuid
from decimal import Decimal

TABLE = """CREATE TABLE sample (
  id bigint PRIMARY KEY, small smallint, middle int, yes boolean, exact numeric(38, 4), words text, short varchar(9),
  padded char(3), blob bytea, key uuid, day date, local timestamp, instant timestamptz, span interval)"""

ROWS = [
    (-2**63, -2**15, 2**31 - 1, True, Decimal("-123456789012345678901234567890.1234"), 'tab\t"quote", \\N\nné 💶',
     "", "abc", bytes(range(256)), uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"), datetime.date(1999, 12, 31),
     datetime.datetime(2024, 2, 29, 23, 59, 59, 999999),
     datetime.datetime(1969, 7, 20, 20, 17, tzinfo=datetime.timezone.utc), datetime.timedelta(days=-3, microseconds=7)),
    (2**63 - 1, *[None] * 13),
]
