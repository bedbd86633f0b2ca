"""psqlODBC wraps each statement in a savepoint, so an application may repeat one that has failed, unless it is told 40001."""
import contextlib
import glob
import os
import sys

import pyodbc

driver = glob.glob("/usr/lib/*/odbc/psqlodbcw.so")[0]
login = "SERVER={PGHOST};PORT={PGPORT};UID={PGUSER};PWD={PGPASSWORD};DATABASE={PGDATABASE}".format(**os.environ)
connection = pyodbc.connect(f"DRIVER={driver};{login}")
cursor = connection.cursor()


def insist(text, *parameters):
    for attempts_left in reversed(range(4)):
        try:
            return cursor.execute(text, *parameters)
        except pyodbc.Error as error:
            if error.args[0] in ("40001", "23505") or attempts_left == 0:
                raise


def pay(payment):
    insist("INSERT INTO leg VALUES (?, ?)", payment, 1)
    insist("INSERT INTO leg VALUES (?, 2)", payment)
    with contextlib.suppress(pyodbc.IntegrityError):
        insist(f"INSERT INTO leg VALUES ({payment}, 1)")
    insist(f"INSERT INTO leg VALUES ({payment}, 3)")
    connection.commit()


print("ready", flush=True)
for line in sys.stdin:
    try:
        pay(int(line))
        told = "committed 1 2 3"
    except pyodbc.Error as error:
        told = f"failed {error.args[0]}"
        with contextlib.suppress(pyodbc.Error):
            connection.rollback()
    print(told, flush=True)
