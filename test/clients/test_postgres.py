"""Working beside a stock PostgreSQL, by the commands in docs/moving-data.md."""
import os
import re
from pathlib import Path

import psycopg

from . import samples
from .tools import parts, psql, rows, run

GUIDE = (Path(__file__).parents[2] / "docs" / "moving-data.md").read_text()


def example(heading):
    return re.search(rf"## {heading}\n.*?```\w+\n(.*?)```", GUIDE, re.DOTALL)[1]


def test_a_table_moves_in_from_postgres_and_out_again(dsn, postgres_dsn):
    definition = samples.TABLE.replace("sample", "payment")
    with psycopg.connect(postgres_dsn) as postgres:
        postgres.execute(definition)
        postgres.cursor().executemany(f"INSERT INTO payment VALUES ({', '.join(['%s'] * 14)})", samples.ROWS)
        postgres.execute("""INSERT INTO payment (id, exact, words, instant)
                            SELECT n, n / 7.0, repeat(md5(n::text), n % 9), now() - n * interval '1 hour'
                            FROM generate_series(1, 20000) n;
                            CREATE INDEX ON payment (instant)""")
    everything = "SELECT * FROM payment ORDER BY id;\n\\d payment"
    original = rows(postgres_dsn, everything)
    environment = os.environ | {"POSTGRES": postgres_dsn, "SPILLWAY": dsn}

    run("bash", "-euo", "pipefail", "-c", example("In from PostgreSQL"), env=environment)
    assert rows(dsn, everything) == original

    psql(postgres_dsn, "TRUNCATE payment")
    run("bash", "-euo", "pipefail", "-c", example("Out again"), env=environment)
    assert rows(postgres_dsn, everything) == original


def test_postgres_runs_a_window_query_over_our_tables(dsn, postgres_dsn):
    psql(dsn, """CREATE TABLE payment (wallet bigint, id bigint, amount bigint NOT NULL, PRIMARY KEY (wallet, id));
                 COPY payment FROM STDIN CSV;\n""" + "".join(f"{n % 3},{n},{n}\n" for n in range(900)) + "\\.\n")
    variables = [f"--set={name}={value}" for name, value in parts(dsn).items()]
    report = psql(postgres_dsn, example("Reports in PostgreSQL"), "--no-align", "--tuples-only", *variables)
    ids = range(1, 900, 3)
    assert report.splitlines() == [f"{id}|{sum(ids[:i + 1])}" for i, id in enumerate(ids)]
