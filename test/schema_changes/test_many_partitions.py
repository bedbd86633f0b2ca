"""Hundreds of clients whose plans cover hundreds of partitions all plan anew after each change."""
import subprocess

from harness import eventually


def test_clients_share_their_new_plans(start_cluster):
    cluster = start_cluster()

    def add(day):
        return f"CREATE TABLE day_{day} PARTITION OF entry FOR VALUES FROM ({day}) TO ({day + 1});"

    cluster.sql("CREATE TABLE entry (day int, id bigint, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);" + "".join(map(add, range(800))))
    script = cluster.directory / "post.sql"
    script.write_text("\\set day random(0, 799)\n\\set id random(1, 4000000000000000000)\n"
                      "INSERT INTO entry VALUES (:day, :id);\nUPDATE entry SET id = -id WHERE day = :day AND id = :id;")
    with subprocess.Popen(["pgbench", "-n", "-Mprepared", "-c400", "-T600", f"-f{script}", cluster.dsn],
                          stderr=subprocess.PIPE, text=True) as clients:
        try:
            for day in range(800, 805):
                [(rows,)] = cluster.sql("SELECT count(*) FROM entry")
                eventually(lambda rows=rows: cluster.sql("SELECT count(*) FROM entry")[0][0] > rows + 1000)
                cluster.sql(add(day))
        finally:
            clients.kill()
        assert clients.stderr.read(500) == ""
