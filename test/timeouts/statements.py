"""Random statements that are small to send and dear to run, or large in one dimension.

Most of them fail, and that is fine: an error must come in time too."""
import math
import re

SCHEMA = f"""
CREATE TABLE t (a int, b int, c int, s text, PRIMARY KEY (a, b, c));
CREATE INDEX ON t (b, c); CREATE INDEX ON t (c, a); CREATE INDEX ON t (s);
INSERT INTO t SELECT i, i % 100, i % 7, 'row ' || i FROM generate_series(1, 20000) i;
CREATE TABLE wide (id int PRIMARY KEY, {", ".join(f"c{i} int" for i in range(1000))});
INSERT INTO wide (id) SELECT i FROM generate_series(1, 100) i;
CREATE TABLE sink (id serial PRIMARY KEY, s text, n numeric CHECK (n IS NULL OR n > 0));
"""

# Each X becomes a long text, and each N a large number.
TEXTS = """ltrim(X, X); rtrim(X, X); btrim(X, X); btrim(X); replace(X, X, X); replace(X, 'a', ''); split_part(X, X, N);
split_part(X, X, -N); reverse(X); upper(X); lower(X); lpad(X, N, X); rpad(X, N, X); left(X, -N); right(X, N); substr(X, N, N);
md5(X); encode(sha256(X::bytea), 'hex'); encode(X::bytea, 'hex'); decode(X, 'hex')::text; X::bytea::text; concat(X, X);
concat_ws(X, X, X); (X || X); X::char(10485760)::text; X::varchar(10485760); X::name::text; like_escape(X, '#');
ARRAY[X, X]::text; ('{' || X || '1}')::text[]::text; ('{' || X || '1}')::int[]::numeric[]::text; greatest(X, X);
('{' || X || '1}')::float8[]::text; quote_ident(X); set_config('application_name', X, true); set_config('search_path', X, true);
set_config('TimeZone', X, true); set_config('DateStyle', X, true); current_setting(X); to_regclass(X)::text; nextval(X)::text;
X::numeric::text; X::float8::text; X::int::text; X::interval::text; X::timestamptz::text; X::date::text; X::uuid::text;
X::boolean::text; date_trunc(X, now())::text; timezone(X, now())::text; date_part(X, now())::text; round(1.5, N)::text;
quote_ident(array_to_string(('{' || X || '1}')::text[], X)); strpos(X, X)::text; length(X)::text"""
CONDITIONS = """X LIKE X; X LIKE '%' || X; X LIKE '%' || X || '%'; X ILIKE '%' || X || '_b'; X LIKE '%' || X || '_b%';
X::bytea LIKE ('%' || X || '_b')::bytea; X LIKE X ESCAPE 'a'; X < X; X::bpchar = X::bpchar; starts_with(X, X); strpos(X, X) > 0;
X = ANY (('{' || X || '1}')::text[]); X::bpchar = ANY (('{' || X || '1}')::bpchar[]); quote_ident(X) ~ X;
quote_ident(X) ~* '(a|b|.)*a.{900}c'; X IN (SELECT s FROM t); quote_ident(array_position(('{' || X || '1}')::text[], X)::text) = ''"""
UNITS = ["a", "a", "a", "b", "ab", " ", "é", "1", "0", "1,", "a,", "%", "_", "%a", "a_", "\\\\", '"', "1 day ", "(a*)", "a."]
TEXT_USES = """SELECT length(E); SELECT E; SELECT count(E) FROM generate_series(1, N) i; SELECT max(length(E)) FROM t;
SELECT 1 FROM generate_series(1, N) i ORDER BY E || i; SELECT count(DISTINCT E || i) FROM generate_series(1, N) i;
SELECT 1 FROM t GROUP BY E || a; SELECT 1 FROM t WHERE s = E; SELECT 1 FROM t WHERE s LIKE E; SELECT 1 FROM pg_type ORDER BY E || oid;
INSERT INTO sink (s) SELECT E FROM generate_series(1, N); UPDATE t SET s = E; COPY (SELECT E FROM t) TO STDOUT (FORMAT csv);
EXPLAIN SELECT 1 FROM t WHERE s = E; ALTER TABLE t ADD CHECK (s <> E); ALTER TABLE t ADD COLUMN d text DEFAULT (E)"""

# <item|separator|most> becomes a list of up to `most` items, in which # is the item's number.
# What follows DATA is sent to a COPY.
# [before|core|after|most] becomes `core`, nested that deep at most.
SHAPES = """SELECT <#|,|1600>; SELECT <1 AS c#|,|1600> ORDER BY <c#|,|1600>; SELECT <c# + 1|,|1000> FROM wide GROUP BY <c# + 1|,|1000>;
SELECT DISTINCT <c#|,|1000> FROM wide ORDER BY <c#|,|1000>; SELECT <sum(a + #)|+|100>, <max(b + #)|,|1500> FROM t;
SELECT coalesce(<sum(a + #)|,|60000>) FROM t; SELECT <*|,|3000> FROM wide;
SELECT 1 FROM t WHERE a IN (<#|,|500000>); SELECT 1 FROM t WHERE a IN (<b + #|,|200000>);
SELECT 1 FROM t WHERE a IN (<#|,|2000>) AND b IN (<#|,|2000>) AND c IN (<#|,|2000>);
SELECT 1 FROM t WHERE <a = #| OR |200000>; SELECT 1 FROM t WHERE <a != -#| AND |200000>; SELECT 1 FROM t WHERE <a = b + #| AND |100000>;
SELECT 1 FROM t WHERE <(a = # AND b = #)| OR |100000>; SELECT 1 FROM t WHERE <(a = # OR b = #)| AND |100000>;
SELECT 1 FROM t WHERE (a, b) IN (<(#, #)|,|100000>); SELECT (<#|,|50000>) = (<#|,|50000>);
SELECT 1 FROM wide WHERE <c999 IS NULL| AND |300000>; SELECT 1 FROM <wide w#|,|60> WHERE <w0.c999 IS NULL| AND |200000>;
SELECT count(*) FROM <t t#|,|2000>; SELECT count(*) FROM t <JOIN t t# USING (b)| |140>; SELECT 1 FROM wide <NATURAL JOIN wide w#| |60>;
SELECT count(*) FROM t u <LEFT JOIN t t# ON t#.c = u.c| |140>; SELECT 1 FROM <t t#|,|60> WHERE <t0.a = t1.b + #| AND |50000>;
SELECT count(*) FROM <pg_type t#|,|2000>; SELECT 1 FROM <pg_attribute t#|,|3> ORDER BY 1; SELECT DISTINCT * FROM <pg_type t#|,|4>;
SELECT 1 FROM pg_class WHERE <oid = #| OR |200000>; SELECT (SELECT count(*) FROM generate_series(1, N)) FROM pg_attribute;
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n + 1 FROM r) SELECT count(*) FROM r, pg_am;
WITH <w# AS (SELECT #)|,|100000> SELECT 1; WITH w AS (SELECT * FROM t) SELECT count(*) FROM <w w#|,|50>;
<SELECT #| UNION |990>; <SELECT * FROM wide| UNION |60>; VALUES <(#, 'a')|,|300000>; SELECT <(SELECT #)|+|100>, <(SELECT max(a) FROM t)|,|1500>;
SELECT coalesce(<(SELECT NULL::int + a + #)|,|50000>) FROM t; SELECT CASE a <WHEN -# THEN #| |200000> END FROM t;
SELECT concat(<s|,|500000>) FROM t; SELECT greatest(<a + #|,|200000>) FROM t; SELECT <$#1|,|1600>; SELECT coalesce(<$#1|,|6000>);
SELECT [(|a| BETWEEN 1 AND 2)::int|22] FROM t; SELECT [nullif(|a|, 1)|40] FROM t; SELECT [(SELECT |a| FROM t LIMIT 1)|45] FROM t;
SELECT [(|a| BETWEEN SYMMETRIC 1 AND 2)::int|11] FROM t GROUP BY a; EXPLAIN SELECT 1 FROM t WHERE [(|a| BETWEEN 1 AND 2)::int|21] = 1;
SELECT [CASE |a| WHEN 1 THEN 1 WHEN 2 THEN 2 END|30] FROM t; SELECT a FROM [(SELECT a + a AS a FROM |t|) q|45]; SELECT [(|1|)|900];
SELECT 1 FROM t WHERE [a IN (SELECT b FROM t WHERE |true|)|40]; SELECT [reverse(|s || repeat('é', N)|)|140] FROM t;
SELECT '<a||16000000>'; SELECT 1 </* a */||2000000>; SELECT </*||2000000>; SELECT <'a'|\n|2000000>; SELECT $<a||4000000>$<$aaaaaaaa||900000>;
SELECT $<a||2000000>$<a||9000000>; SELECT 1 <+||2000000> 1; SELECT 1 <+-||30000> 1; SELECT <1||9000000>; SELECT U&'<\\0061||2000000>'; SELECT <a|.|1000000>;
SELECT '{<#|,|1500000>}'::int[]; SELECT 1 FROM t WHERE a = ANY ('{<#|,|1500000>}'); SELECT count(*) FROM unnest('{<#|,|1000000>}'::text[]), t;
SELECT count(*) FROM generate_series(1, 9000000000000); SELECT i FROM generate_series(1, 9000000000) i ORDER BY -i;
SELECT i FROM generate_series(1, 9000000000) i GROUP BY i; SELECT 1 FROM generate_series(1, 9000000000) OFFSET 8000000000;
SELECT count(*) FROM generate_series(timestamptz '2000-01-01', '9000-01-01', '1 second'); SELECT pg_sleep(N);
INSERT INTO sink (n) VALUES <(#1)|,|400000>; INSERT INTO sink (n) SELECT i FROM generate_series(1, 9000000000) i;
INSERT INTO t SELECT i, i, i FROM generate_series(1, N) i ON CONFLICT (a, b, c) DO UPDATE SET s = 'again';
INSERT INTO wide (<c#|,|100000>) VALUES (1); UPDATE wide SET <c# = 1|,|100000>; INSERT INTO wide (id) VALUES <(-#1)|,|100000>;
UPDATE t SET s = 'x' FROM t u, t v; DELETE FROM t USING t u WHERE t.a + u.a = 0; SELECT 1 FROM t, t u FOR UPDATE;
SELECT 1 FROM t FOR UPDATE OF <t|,|500000>; CREATE TABLE u (<c# int|,|100000>); CREATE TABLE u (<c# serial UNIQUE|,|1500>);
CREATE TABLE u (a int, <CHECK (a != #)|,|50000>); CREATE TABLE u (a int, <UNIQUE (a)|,|50000>); CREATE INDEX ON t (<a|,|300000>);
CREATE TABLE u (a int CHECK (a IN (<#|,|400000>))); CREATE TABLE u (a date CHECK (a IN (<'2020-01-01'|,|200000>)));
ALTER TABLE t <ADD CHECK (a != -#1)|,|20000>; ALTER TABLE t <ADD COLUMN d# float8 DEFAULT random()|,|1500>;
ALTER TABLE t <ADD UNIQUE (a, s)|,|500>; DROP TABLE IF EXISTS <u#|,|300000>; TRUNCATE <sink|,|300000>; ANALYZE <wide|,|300000>;
COPY wide (<c#|,|100000>) TO STDOUT; COPY (SELECT * FROM t, t u) TO STDOUT (FORMAT binary); SET LOCAL search_path = <s#|,|500000>;
COPY sink (n) FROM STDIN DATA <#1|\n|1500000>; COPY sink (s) FROM STDIN DATA <\\||15000000>; COPY sink (n) FROM STDIN DATA <1||15000000>;
COPY sink (s) FROM STDIN (FORMAT csv) DATA "<""|\n|5000000>"; COPY sink (s) FROM STDIN DATA <\\|\n|7000000>"""


def forms(text):
    return [form.strip() for form in text.replace(";\n", "; ").split("; ")]


class Generator:
    def __init__(self, random):
        self._random = random

    def every_form(self, part=0, parts=1):
        """One statement of each form, in random order."""
        makers = [lambda form=form: self.shape(form) for form in forms(SHAPES)]
        makers += [lambda form=form: self.use(form) for form in forms(TEXTS)]
        makers += [lambda form=form: self.use(f"({form})::text") for form in forms(CONDITIONS)]
        self._random.shuffle(makers)
        return (make() for make in makers[part::parts])

    def shape(self, form):
        def listed(match):
            return match[2].join(match[1].replace("#", str(i)) for i in range(self._size(int(match[3]))))

        def nested(match):
            depth = self._size(int(match[4]))
            return match[1] * depth + match[2] + match[3] * depth

        form = re.sub(r"\[([^|\[\]]*)\|(.*?)\|([^|]*)\|(\d+)\]", nested, self._numbers(form))
        return re.sub(r"<([^|<>]*)\|([^|]*)\|(\d+)>", listed, form)

    def use(self, form):
        use = self._random.choice(forms(TEXT_USES)) if self._random.random() < 0.5 else "SELECT length(E)"
        return self._numbers(re.sub(r"\bE\b", lambda _: self._fill(form, depth=1), use))

    def _fill(self, form, depth):
        # Texts that are almost the same are the worst case of a search.
        usual_unit = self._random.choice(UNITS)
        return re.sub(r"\bX\b", lambda _: self._text(usual_unit, depth), form)

    def _text(self, usual_unit, depth):
        if depth > 0 and self._random.random() < 0.15:
            return f"({self._fill(self._random.choice(forms(TEXTS)), depth - 1)})"
        unit = usual_unit if self._random.random() < 0.7 else self._random.choice(UNITS)
        end = self._random.choice(["", "", "b", usual_unit])
        # Without random(), the planner computes it.
        zero = self._random.choice(["", " + (random() * 0)::int"])
        return f"(repeat('{unit}', {self._size(30_000_000 // len(unit.encode()))}{zero}) || '{end}')"

    def _numbers(self, form):
        return re.sub(r"\bN\b", lambda _: str(self._size(60_000_000)), form)

    def _size(self, most):
        """Mostly near the largest, but sometimes small enough to get past a limit."""
        return max(1, int(most / math.exp(self._random.expovariate(1) * math.log(most) / 8)))
