"""The rows of a long INSERT do not pass through PostgreSQL's grammar (src/sql/parser/value_rows.h)."""
from concurrent.futures import ThreadPoolExecutor
from random import Random

NUMBERS = ["0", "-0", "007", "- 5", "2147483648", "-2147483648", "99999999999999999999", "1.", ".5", "-1.25e2", "NULL", "DEFAULT"]
TEXTS = ["''", "'a'", "'é, (x'", "'it''s'", "''''", "'a\nb'", "'a\\'", "TRUE", "false", *NUMBERS]
# Each is spelled alike in all rows, but for its number.
FORMS = ["'{}'::int", "{}::numeric(9, 1)", "-{}::text", "'{}'::int + 1", "{}::int::bool", "abs({})", "current_date", "pi()", "(SELECT {})"]
ODD = ["'a'\n'b'", "E'\\n'", "$$x$$", "1x", "1 2", "", "- -1", "-'1'", "-NULL", "$1", "1, 2", "(1)", "'a' || 'b'", "1..2", "'open", "nope"]


def test_a_long_list_of_values_means_the_same(twins, seed):
    random, accepted = Random(seed), 0
    twins.check('CREATE TABLE t (n numeric(25, 1), s varchar(20), f text); CREATE TABLE "values" (a int)')
    for _ in range(200):
        form = random.choice(FORMS)
        rows = [[random.choice(NUMBERS), random.choice(TEXTS), form.format(random.randrange(9))] for _ in range(80)]
        if random.random() < 0.5 and form != "-{}::text":  # Of two errors, either may be reported.
            random.choice([rows[0], rows[-1], random.choice(rows)])[random.randrange(3)] = random.choice(ODD)
        listed = random.choice([",", " /* ) */, ", ", -- '\n"]).join(f"({', '.join(row)})" for row in rows)
        accepted += not twins.check(f"INSERT INTO t VALUES {listed} {random.choice(['', '', 'LIMIT 3'])} RETURNING *").sqlstate
    assert accepted > 40
    assert twins.check(f"INSERT INTO values (a){', (1)' * 300} VALUES (1)").sqlstate == "42601"


def test_eight_connections_can_each_send_half_a_mebibyte_of_short_values(cluster):
    cluster.sql("CREATE TABLE lines (a smallint, b smallint, c smallint, d int, e numeric(6, 2), f timestamp)")
    rows = ",".join(f"({n},{n % 10},{n % 7},{n % 15},{n % 100}.5,now())" for n in range(20_000))
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(cluster.sql, [f"INSERT INTO lines VALUES {rows}"] * 16))
    assert cluster.sql("SELECT count(*) FROM lines") == [(320_000,)]
    cluster.sql("DROP TABLE lines")
