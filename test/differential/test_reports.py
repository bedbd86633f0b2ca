"""Generated window frames, templates and spellings of dates give what they do in PostgreSQL."""
from datetime import datetime, timedelta
from random import Random

from .twins import Statement, difference


def compare_all(twins, texts, most_refused=0.0):
    outcomes = [(statement, *twins.run(statement)) for statement in map(Statement, texts)]
    differences = [difference(*outcome) for outcome in outcomes if outcome[1] != outcome[2]
                   and not (most_refused and outcome[1].sqlstate == "0A000")]
    assert not differences, f"{len(differences)} differ\n" + "\n".join(differences[:25])
    assert sum(ours.sqlstate == "0A000" for _, ours, _ in outcomes) <= most_refused * len(outcomes)


def test_window_frames(twins, seed):
    random = Random(seed)
    twins.check("CREATE TABLE entry (id int PRIMARY KEY, account int, amount int, note text)")
    rows = (f"({i}, {random.choice([1, 2, 2, 'NULL'])}, {random.choice([*range(-4, 9), 'NULL'])}, 'n{random.randrange(9)}')"
            for i in range(60))
    twins.check("INSERT INTO entry VALUES " + ", ".join(rows))

    def query():
        unit = random.choice(["ROWS", "RANGE", "GROUPS"])
        start, end = (f"{random.randrange(6)} {edge}" if edge != "CURRENT ROW" else edge
                      for _, edge in sorted(random.choices([*enumerate(["PRECEDING", "CURRENT ROW", "FOLLOWING"])], k=2)))
        start, end = random.choice([start, start, "UNBOUNDED PRECEDING"]), random.choice([end, end, "UNBOUNDED FOLLOWING"])
        order = "amount" + random.choice(["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]) + ", id" * (unit == "ROWS")
        calls = ["sum(amount)", "count(*)", "max(note)", "avg(id) FILTER (WHERE amount > 0)", "first_value(amount)",
                 "last_value(amount)", "nth_value(amount, 2)", "array_agg(amount)", "rank()", "cume_dist()"]
        return (f"SELECT id, {', '.join(call + ' OVER w' for call in random.sample(calls, 3))} FROM entry WINDOW w AS "
                f"({random.choice(['', 'PARTITION BY account'])} ORDER BY {order} {unit} BETWEEN {start} AND {end})")

    compare_all(twins, [query() for _ in range(300)])


def test_templates_for_numbers(twins, seed):
    random = Random(seed)

    def query():
        digits = random.choice(["9", "999", "990", "0999", "9,999", "999G999G990"]) + random.choice(["", ".99", ".00", "D909"])
        form = random.choice(["{}", "{}", "S{}", "{}S", "{}MI", "MI{}", "{}PR", "SG{}", "L{}", '{} "EUR"']).format(digits)
        number = random.choice([0, 0.5, 0.004, 1, 12.345, 999.996, 1200, 1234567.5]) * random.choice([1, -1])
        return f"SELECT to_char({number}, '{random.choice(['', 'FM'])}{form}')"

    compare_all(twins, [query() for _ in range(1500)])


def moments(random, count):
    return [datetime(1965, 1, 1) + timedelta(seconds=random.uniform(0, 3.5e9)) for _ in range(count)]


def test_templates_for_dates(twins, seed):
    random = Random(seed)
    twins.check("SET TIME ZONE 'America/St_Johns'")
    written = ("YYYY YY IYYY IW ID MM Mon MONTH month DD DDth DDD D Dy Day W WW Q J HH24 HH12 HH MI SS MS US FF2 SSSS AM pm "
               'BC TZ TZH:TZM OF FMDD FMMonth FMHH12 "at" T').split()
    read = ["DD/MM/YY", "YYYYMMDD", "DD.MM.YYYY HH24:MI:SS", "FMDD Mon YYYY", "Dy, FMMonth DDth YYYY HH12:MI AM", "YYYY DDD",
            "YYMMDD", 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM', "MM-DD-YYYY HH24MISS.MS", "MM/YYYY"]
    texts = []
    for moment in moments(random, 300):
        texts.append(f"SELECT to_char(timestamptz '{moment}', '{' '.join(random.sample(written, 6))}')")
        form = random.choice(read)
        other = form if random.random() < 0.8 else random.choice(read)
        texts.append(f"SELECT to_date(t, '{other}'), to_timestamp(t, '{other}') FROM to_char(timestamptz '{moment}', '{form}') t")
    compare_all(twins, texts)


def test_a_month_or_a_day_of_zero_is_the_first(twins):
    cases = [("20170000", "YYYYMMDD"), ("00000000", "YYYYMMDD"), ("00/02/2017", "DD/MM/YYYY"), ("2017-00-31", "YYYY-MM-DD"),
             ("2017-00-32", "YYYY-MM-DD"), ("2017 000", "YYYY DDD"), ("2017 00 05", "YYYY MM MM"), ("2017-02-27", "YYYYMMDD"),
             ("2017-12-27", "YYYYMMDD"), ("06-07-2045", "YYMMDD")]
    compare_all(twins, [f"SELECT to_date('{text}', '{form}'), to_timestamp('{text}', '{form}')" for text, form in cases])


def test_dates_as_banks_write_them(twins, seed):
    random = Random(seed)
    days = ["%d/%m/%Y", "%m/%d/%Y", "%Y/%m/%d", "%d.%m.%Y", "%d.%m.%y", "%-d/%-m/%y", "%d-%b-%Y", "%d-%b-%y", "%-d %B %Y",
            "%b %-d, %Y", "%a, %d %b %Y", "%Y%m%d", "%y%m%d", "%Y-%m-%d", "%Y %b %d", "%d%b%Y", "%m-%d-%Y", "%d %m %Y"]
    clocks = ["", "", " %H:%M", " %H:%M:%S.%f", " %-I:%M %p", " %I:%M:%S%p", " %H:%M:%S CET", " %H:%M EST", " %H:%M:%S +0530",
              " %H%M%S", "T%H%M%SZ", "T%H:%M:%S-03:00", " %H:%M Europe/Paris"]
    texts = []
    for style in ["ISO, MDY", "DMY", "YMD", "German", "SQL, DMY", "SQL, US", "Postgres, MDY", "Postgres, European"]:
        texts += [f"SET DateStyle = {style}", "SHOW DateStyle", "SET TIME ZONE 'Europe/Berlin'", "SELECT date '3/4/05'"]
        for moment in moments(random, 120):
            day = random.choice(days)
            clock = random.choice([clock for clock in clocks if day.startswith("%Y") or not clock.startswith("T")])
            texts.append(f"SELECT '{moment.strftime(day + clock)}'::{random.choice(['date', 'timestamp', 'timestamptz'])}")
    compare_all(twins, texts, most_refused=0.02)


def test_buckets_periods_and_their_kin(twins, seed):
    random = Random(seed)
    twins.check("SET TIME ZONE 'Europe/Paris'")
    days = ["2026-03-28 02:30", "2026-03-29 02:30", "2026-03-29 03:00", "2026-03-30", "1999-12-31 23:59:59.999999"]
    values = {
        "int": ["-1", "0", "1", "1", "2", "3", "12", "24", "59", "60", "2147483647"],
        "small": ["1", "2", "3", "10", "12"],
        "float8": [f"'{text}'::float8" for text in "0 -0.5 0.3 1 -1 2.75 10 59.9999996 60 1e300 NaN Infinity -Infinity".split()],
        "numeric": ["0.0", "-2.5", "0.25", "1.0", "10.00", "12345678901234567890123456789012345678901.5"],
        "timestamp": [f"timestamp '{day}'" for day in days],
        "timestamptz": [f"timestamptz '{day}'" for day in days],
        "time": ["time '00:00'", "time '10:00'", "time '12:30'", "time '24:00'"],
        "interval": [f"interval '{text}'" for text in ["0", "15 min", "1 day", "-1 hour", "49 hours", "-1 day +3 hours", "65 days -1 s",
                                                       "1 mon -1 hour", "-2 mons 31 days 25 hours"]],
        "stride": ["'0'", "'15 min'", "'7 days'", "'-1 hour'", "'1 day -1 s'"],
        "text": ["''", "'a'", "'banana'", "'été, Nîmes'"],
        "bytea": ["''::bytea", "'an'::bytea", "'banana'::bytea", "'\\x00ff'::bytea"],
        "pattern": ["''", "'a'", "'(a)n'", "'A+'", "', *'", "'n*'"],
        "array": ["'{}'::int[]", "ARRAY[1, 3, 3, 24]", "ARRAY[1, NULL, 1]"],
    }
    nulls = {"small": "int", "stride": "interval", "pattern": "text", "array": "int[]"}

    class Draw(dict):
        def __missing__(self, kind):
            return f"NULL::{nulls.get(kind, kind)}" if random.random() < 0.08 else random.choice(values[kind])

    forms = [
        "width_bucket({numeric}, -{small}, {small}, {int})", "width_bucket({numeric}, {small}, {small}, {int})",
        "width_bucket({float8}, {int}, {small}, {small})", "width_bucket({int}, {array})",
        "date_bin({stride}, {timestamp}, {timestamp})", "date_bin({stride}, {timestamptz}, {timestamptz})",
        "({timestamp}, {timestamp}) OVERLAPS ({timestamp}, {interval})", "({time}, {time}) OVERLAPS ({time}, {time})",
        "({timestamptz}, {interval}) OVERLAPS ({timestamp}::date, {timestamptz})",
        "age({timestamp}) = age(current_date, timestamp '2026-03-30')", "age({timestamptz}) = age(current_date, timestamptz '2026-03-30')",
        "justify_hours({interval})::text", "justify_days({interval})::text", "justify_interval({interval})::text",
        *(f"date_trunc('{unit}', {{interval}} * 7.3)::text, date_trunc('{unit}', {{time}})"
          for unit in "second hour day quarter year".split()),
        "make_time({int}, {int}, {float8})", "make_timestamp(2026, {small}, {small}, {int}, {small}, {float8})",
        "make_timestamptz(2026, 3, 29, {small}, 30, 0)", "make_timestamptz(2026, {small}, 8, {small}, 30, 0, 'America/New_York')",
        "overlay({text} PLACING {text} FROM {int})", "overlay({text} PLACING {text} FROM {int} FOR {int})",
        "overlay({bytea} PLACING {bytea} FROM {int})", "position({bytea} IN {bytea})", "bit_length({text}), bit_length({bytea})",
        "sha224({bytea}), sha384({bytea}), sha512({bytea})",
        "regexp_like({text}, {pattern}), regexp_like({text}, {pattern}, 'i')", "regexp_count({text}, {pattern})",
        "regexp_substr({text}, {pattern})", "ARRAY(SELECT regexp_split_to_table({text}, {pattern}))",
        "array_dims({array}), array_ndims({array})", "array_positions({array}, {int})", "trim_array({array}, {int})",
        "bit_and(n), bit_or(n::int8) FROM (VALUES ({int}), ({int})) t(n)", "atan2({float8}, {float8})",
        *(name + "({float8})" for name in "acos acosh asin asinh atan atanh cbrt cos cosh cot degrees radians sin sinh tan tanh".split()),
    ]
    compare_all(twins, ["SELECT " + form.format_map(Draw()) for form in forms for _ in range(12 * form.count("{"))])


def test_a_default_records_the_clients_address(twins):
    twins.check("CREATE TABLE trail (id int PRIMARY KEY, address inet DEFAULT inet_client_addr(), port int DEFAULT inet_client_port())")
    twins.check("INSERT INTO trail (id) VALUES (1)")
    twins.check("SELECT address IS NOT DISTINCT FROM client_addr::inet, coalesce(port, -1) = client_port "
                "FROM trail, pg_stat_activity WHERE pid = pg_backend_pid()")
