from pathlib import Path

from .tools import parts, run


def tour(dsn):
    server = parts(dsn)
    return run("java", "-Duser.timezone=Asia/Kolkata", "--class-path=/usr/share/java/postgresql.jar",
               Path(__file__).with_name("Tour.java"),
               "jdbc:postgresql://{host}:{port}/{dbname}".format(**server), server["user"], server.get("password", ""))


def test_jdbc_sees_what_it_sees_in_postgres(dsn, postgres_dsn):
    theirs = tour(postgres_dsn)
    assert "entry_pkey" in theirs
    assert tour(dsn) == theirs
