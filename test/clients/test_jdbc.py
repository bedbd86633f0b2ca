from pathlib import Path

from .tools import parts, run


def java(program, dsn):
    server = parts(dsn)
    return run("java", "-Duser.timezone=Asia/Kolkata", "--class-path=/usr/share/java/postgresql.jar",
               Path(__file__).with_name(program),
               "jdbc:postgresql://{host}:{port}/{dbname}".format(**server), server["user"], server.get("password", ""))


def test_jdbc_sees_what_it_sees_in_postgres(dsn, postgres_dsn):
    theirs = java("Tour.java", postgres_dsn)
    assert "entry_pkey" in theirs
    assert java("Tour.java", dsn) == theirs


def test_an_updatable_result_set_writes_the_right_column_after_another_was_dropped(dsn):
    assert java("Credit.java", dsn) == "fee 1, balance 120"


def test_a_callable_statement_reads_results_and_out_parameters(dsn):
    assert java("Calls.java", dsn).splitlines() == ["5", "10", "[5]"]
