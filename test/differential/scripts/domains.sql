-- The elements of an array keep their domain.
CREATE DOMAIN cents AS int CHECK (VALUE > 0); CREATE TABLE t (c cents); INSERT INTO t VALUES (5)
CREATE FUNCTION abs(cents) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 77'
SELECT abs((ARRAY[c])[1]), abs((ARRAY[c, 1])[1]), abs((ARRAY[c, NULL])[1]), abs(unnest((ARRAY[c, c])[1:1])), abs((ARRAY[c]::int[])[1]) FROM t
SELECT abs(a[1]), abs((a::int[])[1]), abs((a || c)[1]), abs((a || 1)[1]), abs((a || a)[1]), abs((array_append(a, c))[1]), abs((coalesce(a, a))[1]) FROM (SELECT ARRAY[c] a, c FROM t) q
SELECT abs((array_agg(c))[1]), abs((array_agg(c ORDER BY c))[1]), abs(min(c)), abs(mode() WITHIN GROUP (ORDER BY c)) FROM t
SELECT abs((array_agg(c) OVER ())[1]), abs((ARRAY(TABLE t))[1]), abs((SELECT ARRAY[c])[1]), abs(unnest(ARRAY[c])) FROM t
SELECT abs(u) FROM (SELECT array_agg(c) a FROM t GROUP BY c) q, unnest(a) u
WITH q AS MATERIALIZED (SELECT ARRAY[c] a FROM t UNION SELECT ARRAY[c] FROM t) SELECT abs(a[1]) FROM q GROUP BY a
CREATE VIEW lists AS SELECT array_agg(c) a FROM t
SELECT abs(a[1]) FROM lists
CREATE FUNCTION negated_first(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT -$1[1]'
SELECT negated_first(ARRAY[c]) FROM t
SELECT negated_first(ARRAY[c + 0]) FROM t
CREATE FUNCTION total(VARIADIC anyarray) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN $1[1] + $1[2]; END'
SELECT abs(total(c, c)), abs(total(VARIADIC ARRAY[c, c])) FROM t
CREATE TABLE firsts AS SELECT a[1] FROM lists
INSERT INTO firsts VALUES (0)
CREATE FUNCTION listed(anyelement) RETURNS anyarray LANGUAGE sql AS 'SELECT ARRAY[$1]'; CREATE FUNCTION size(anyarray) RETURNS int LANGUAGE sql AS 'SELECT abs($1[1])'
CREATE FUNCTION each(anyarray) RETURNS SETOF anyelement LANGUAGE sql AS 'SELECT unnest($1)'
SELECT abs((listed(c))[1]), size(ARRAY[c]), abs(each(ARRAY[c])), abs(e) FROM t, each(ARRAY[c]) e
CREATE FUNCTION second(anyarray) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT $1[2]'; CREATE FUNCTION third(l anyarray) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN l[3]; END'
CREATE DOMAIN present AS int NOT NULL; CREATE TABLE sure (n present); CREATE INDEX ON sure (second(ARRAY[n]))
INSERT INTO sure VALUES (1) RETURNING second(ARRAY[n]), third(ARRAY[n])
CREATE FUNCTION longer(anyarray, anyelement) RETURNS anyarray LANGUAGE sql AS 'SELECT $1 || $2'; CREATE AGGREGATE runner_up(anyelement) (sfunc = longer, stype = anyarray, finalfunc = second)
SELECT abs(runner_up(c)), runner_up(n) FILTER (WHERE g = 1) FROM t, sure, generate_series(1, 2) g
-- So does the key of an index.
CREATE FUNCTION tens(anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 10'
CREATE INDEX ON t (tens(c))
CREATE INDEX ON t (c) WHERE tens(c) > 3
CREATE UNIQUE INDEX ON t (tens(c)) WHERE c <> 5
INSERT INTO t VALUES (5), (50)
INSERT INTO t VALUES (6)
INSERT INTO t VALUES (6) ON CONFLICT DO NOTHING
UPDATE t SET c = 7 WHERE c = 50
CREATE FUNCTION is_odd(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 % 2 = 1; END'; CREATE DOMAIN odd AS int CHECK (is_odd(VALUE))
CREATE TABLE odds (k int, o odd) PARTITION BY LIST (k); CREATE TABLE odds_1 PARTITION OF odds DEFAULT; INSERT INTO odds VALUES (1, 11)
CREATE INDEX ON odds (k, o)
INSERT INTO odds VALUES (1, 22)
INSERT INTO odds VALUES (1, 31)
BEGIN
CREATE INDEX ON odds (tens(o)) -- 0A000
ROLLBACK
-- A BEFORE trigger comes too late to fill a NULL.
CREATE DOMAIN given AS int NOT NULL; CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (9)
CREATE TABLE filled (id int PRIMARY KEY, g given REFERENCES parent ON DELETE SET NULL) PARTITION BY LIST (id); CREATE TABLE filled_1 PARTITION OF filled DEFAULT
CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.g := coalesce(NEW.g, 9); RETURN NEW; END'
CREATE TRIGGER fill BEFORE INSERT OR UPDATE ON filled_1 FOR EACH ROW EXECUTE FUNCTION fill()
INSERT INTO filled VALUES (1, 1)
INSERT INTO filled VALUES (2, NULL)
INSERT INTO filled_1 VALUES (2, 1), (3, 1), (4, NULL)
INSERT INTO filled VALUES (2)
INSERT INTO filled SELECT 2, NULL WHERE false
INSERT INTO filled SELECT 2, f.g FROM (SELECT) one LEFT JOIN filled f ON false
INSERT INTO filled VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET g = NULL
UPDATE filled SET g = NULL WHERE id = 1
UPDATE filled SET g = NULL WHERE id = 7
UPDATE filled SET g = DEFAULT
MERGE INTO filled USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES (5)
DELETE FROM parent WHERE id = 1
TABLE filled
-- No update checks the domain of a column that it leaves alone.
CREATE DOMAIN recent AS int CHECK (VALUE >= current_setting('app.today')::int); SET app.today = 1
CREATE TABLE plan (id int PRIMARY KEY, day recent, n int, p int REFERENCES parent ON UPDATE CASCADE ON DELETE SET NULL) PARTITION BY LIST (id)
CREATE TABLE plan_1 PARTITION OF plan FOR VALUES IN (1); CREATE TABLE plan_2 PARTITION OF plan DEFAULT
INSERT INTO parent VALUES (3); INSERT INTO plan VALUES (1, 1, 0, 3); SET app.today = 2
UPDATE plan SET n = 1
INSERT INTO plan VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET n = 2
MERGE INTO plan USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET n = 3
UPDATE parent SET id = 4 WHERE id = 3
UPDATE plan SET id = 2
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := NEW.n + 1; RETURN NEW; END'
CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON plan FOR EACH ROW EXECUTE FUNCTION touch()
UPDATE plan SET id = 1
DELETE FROM parent WHERE id = 4
UPDATE plan SET day = 1
UPDATE plan_1 SET day = day + 0
TABLE plan
-- No element counts as being of its domain unchecked.
CREATE DOMAIN fare AS numeric(5, 1) CHECK (VALUE > 0); CREATE TABLE ride (f fare); INSERT INTO ride VALUES (1)
CREATE FUNCTION scaled(anyarray, numeric) RETURNS anyarray LANGUAGE sql IMMUTABLE AS 'SELECT ARRAY[$1[1] * $2]'
CREATE FUNCTION patched(l anyarray, n numeric) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN l[1] := n; RETURN l[1]; END'
CREATE FUNCTION replaced(l anyarray, n numeric) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN l := ARRAY[n]; RETURN l[1]; END'
CREATE FUNCTION latter(VARIADIC anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[2]'; CREATE FUNCTION head(anyelement, anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $2[1]'
SELECT (scaled(ARRAY[f], 1.26))[1]::text, patched(ARRAY[f], 1.26)::text, replaced(ARRAY[f], 1.26)::text, latter(f, '1.26')::text, head(f, '{1.26}')::text FROM ride
SELECT (scaled(ARRAY[f], -1))[1] FROM ride
SELECT patched(ARRAY[f], -1) FROM ride
SELECT replaced(ARRAY[f], -1) FROM ride
SELECT latter(f, '-1') FROM ride
SELECT head(f, '{-1}') FROM ride
CREATE UNIQUE INDEX ON ride (scaled(ARRAY[f], 0.1))
INSERT INTO ride VALUES (1.1)
INSERT INTO ride VALUES (0.1)
INSERT INTO ride VALUES (2)

-- A NULL that has its domain already is assigned without a check, unlike that for no row
CREATE DOMAIN needed AS int NOT NULL; CREATE TABLE needs (n needed); INSERT INTO needs VALUES (1)
CREATE FUNCTION beyond(l anyarray, x anyelement) RETURNS text LANGUAGE plpgsql AS 'BEGIN x := l[9]; SELECT l[9] INTO x; l[3] := l[1]; FOREACH x IN ARRAY l LOOP END LOOP; RETURN l::text; END'
SELECT beyond(ARRAY[n], n) FROM needs
CREATE FUNCTION cleared(l anyarray) RETURNS text LANGUAGE plpgsql AS 'BEGIN l[1] := l[9] + 0; RETURN l::text; END'
SELECT cleared(ARRAY[n]) FROM needs
DO 'DECLARE x needed := 1; BEGIN x := (SELECT n FROM needs WHERE false); x := n FROM needs WHERE false; END'
DO 'DECLARE x needed := 1; BEGIN SELECT b.n INTO x FROM needs LEFT JOIN needs b ON false; END'
DO 'DECLARE x needed := 1; BEGIN FOR x IN SELECT b.n FROM needs LEFT JOIN needs b ON false LOOP END LOOP; END'
DO 'DECLARE x needed := 1; y int; BEGIN SELECT 1, n INTO y, x FROM needs WHERE false; END'
DO 'DECLARE x needed := 1; BEGIN EXECUTE ''SELECT n FROM needs WHERE false'' INTO x; END'
DO 'DECLARE x needed := 1; BEGIN FOR x IN SELECT n FROM needs WHERE false LOOP END LOOP; END'
DO 'DECLARE x needed := 1; y int; BEGIN SELECT n INTO y, x FROM needs; END'
DO 'DECLARE x needed := 1; c CURSOR FOR TABLE needs; BEGIN OPEN c; FETCH c INTO x; FETCH c INTO x; END'
DO 'DECLARE x needed := 1; BEGIN x := NULL; END'
