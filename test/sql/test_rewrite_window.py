"""A plain SELECT that arrives just as a rewrite of its table commits must not fail with XX000 "tree N does not exist".

It did while the engine forgot the old tree before the SQL catalog named the new one. Other tables in the schema lengthen that
moment, which is otherwise microseconds."""
from concurrent.futures import ThreadPoolExecutor
import random
import threading
import time

import psycopg



def test_a_reader_is_not_failed_by_the_commit_of_a_rewrite(connect):
    administrator = connect()
    for batch in range(20):
        administrator.execute("".join(f"CREATE TABLE other_{batch}_{n} (id serial PRIMARY KEY, a int UNIQUE);" for n in range(50)))
    administrator.execute("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    done, failures = threading.Event(), []

    def read(connection):
        while not done.wait(random.uniform(0, 0.1)):
            try:
                assert connection.execute("SELECT id FROM t WHERE id = 1").fetchall() == [(1,)]
            except psycopg.Error as error:
                failures.append(f"{error.sqlstate}: {error}")
                done.set()

    with ThreadPoolExecutor(40) as pool:
        readers = [pool.submit(read, connect()) for _ in range(40)]
        deadline, rewrites = time.monotonic() + 45, 0
        try:
            while time.monotonic() < deadline and not done.is_set():
                administrator.execute(f"ALTER TABLE t ALTER v TYPE {'int' if rewrites % 2 else 'numeric'}")
                rewrites += 1
        finally:
            done.set()
    for reader in readers:
        reader.result()
    assert not failures, f"after {rewrites} rewrites"
