from concurrent.futures import ThreadPoolExecutor

from harness import eventually
from harness.marks import known_bug


@known_bug("a partition that is being detached")
def test_new_readers_do_not_see_the_partition_while_the_detach_waits(connect):
    holder, detacher, reader = connect(), connect(), connect()
    reader.execute("SET statement_timeout = '10s'")
    holder.execute("CREATE TABLE t (id int) PARTITION BY LIST (id); CREATE TABLE p PARTITION OF t FOR VALUES IN (1);"
                   "INSERT INTO t VALUES (1)")
    with ThreadPoolExecutor() as threads, holder.transaction():
        holder.execute("TABLE t")
        detach = threads.submit(detacher.execute, "ALTER TABLE t DETACH PARTITION p CONCURRENTLY")
        eventually(lambda: reader.execute("TABLE t").fetchall() == [], timeout_s=3)
    detach.result()
