-- The domains of fields.
CREATE DOMAIN amount AS numeric(6, 2) CHECK (VALUE > 0); CREATE DOMAIN code AS text NOT NULL; CREATE DOMAIN few AS int[] CHECK (VALUE[1] > 0)
CREATE TABLE t (v amount, c code); CREATE TABLE lists (l few); CREATE TYPE pair AS (v numeric, c text); CREATE TABLE pairs (p pair); CREATE SEQUENCE s
INSERT INTO t VALUES (1, 'a'); INSERT INTO lists VALUES ('{1}')
SELECT ROW(1.239, 'a')::t, '(2,b)'::t, NULL::t, '{"(1,a)",NULL}'::t[]::text
SELECT ROW(-1, 'a')::t
SELECT ROW(1, NULL)::t
SELECT '(1,)'::t
SELECT '{"(1,a)","(-1,a)"}'::t[]::text
SELECT ARRAY[ROW(-1, 'a')]::t[]::text
SELECT x::t FROM (VALUES ('(1,a)'), ('(-1,a)')) v(x)
SELECT ROW(nextval('s'), 'a')::t, nextval('s')
SELECT CASE WHEN v < 0 THEN ROW(-v, c)::t END FROM t
SELECT ROW(v, c)::t, t FROM lists LEFT JOIN t ON false
CREATE FUNCTION sum_of(t) RETURNS numeric LANGUAGE sql AS 'SELECT $1.v'
SELECT sum_of(ROW(-1, 'a'))
SELECT sum_of('(-1,a)')
SELECT sum_of(t), sum_of(t.*), sum_of(s) FROM t, (SELECT * FROM t) s
SELECT sum_of(s) FROM (SELECT -v AS v, c FROM t) s
PREPARE p(t) AS SELECT $1
EXECUTE p('(-1,a)')
EXECUTE p('(1,a)')
INSERT INTO pairs SELECT ROW(v, c)::pair FROM t
SELECT p, (p).v, to_json(p)::text, p = '(1,a)'::pair FROM pairs
DO 'DECLARE r record; BEGIN SELECT * INTO r FROM t; r.v := -1; END'
DO 'DECLARE r record; BEGIN SELECT * INTO r FROM t; r.c := NULL; END'
DO 'DECLARE r record; BEGIN SELECT v + 0 AS v INTO r FROM t; r.v := -1; END'
DO 'DECLARE r record; BEGIN SELECT v::numeric INTO r FROM t; r.v := -1; END'
DO 'DECLARE r record; BEGIN SELECT v INTO r FROM t UNION ALL SELECT 5; r.v := -1; END'
DO 'DECLARE r record; BEGIN SELECT max(v) AS v, sum(v) AS w, coalesce(min(v), 0) AS x INTO r FROM t; r.v := -1; r.w := -1; r.x := -1; END'
DO 'DECLARE r record; BEGIN SELECT +v AS v, nullif(v, 0) AS w, (ARRAY[v + 0])[1] AS x INTO r FROM t; r.v := -1; r.w := -1; r.x := -1; END'
DO 'DECLARE r record; o record; BEGIN FOR r IN TABLE t LOOP o := r; o.v := -1; END LOOP; END'
DO 'DECLARE r record; o t; BEGIN SELECT * INTO o FROM t; r := o; SELECT -1 INTO r.v; END'
DO 'DECLARE r record; a amount := 1; BEGIN SELECT a INTO r; r.a := -1; END'
DO 'DECLARE r record; o t; BEGIN SELECT -1 AS v, ''a'' AS c INTO r; o := r; END'
DO 'DECLARE r record; o t; BEGIN SELECT * INTO r FROM t WHERE false; o := r; o := ROW(r.v, r.c); END'
DO 'DECLARE r record; o pair; BEGIN SELECT * INTO o FROM t; r := o; r.v := -1; END'
DO 'DECLARE o t; BEGIN o := ROW(-1, ''a''); END'
DO 'DECLARE r lists; BEGIN SELECT * INTO r FROM lists; r.l[2] := -1; END'
DO 'DECLARE r lists; BEGIN SELECT * INTO r FROM lists; r.l[1] := -1; END'
CREATE FUNCTION bad() RETURNS t LANGUAGE plpgsql AS 'BEGIN RETURN ROW(-1, ''a'')::t; END'
SELECT bad()
CREATE FUNCTION all_of() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'
DO 'DECLARE r record; BEGIN SELECT * INTO r FROM all_of(); r.v := -1; END'
CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.c := ''z''; NEW.v := NEW.v - 5; NEW.v := NEW.v + 5; RETURN NEW; END'
CREATE TRIGGER fill BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fill()
INSERT INTO t VALUES (2, 'b')
INSERT INTO t VALUES (7, 'b') RETURNING t, to_json(t)::text
-- Polymorphic functions.
CREATE FUNCTION negated(anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN -$1; END'
CREATE FUNCTION third(anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 3'
CREATE FUNCTION latter(anyelement, anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN $2; END'
CREATE FUNCTION same(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1'
CREATE FUNCTION both_signs(x anyelement) RETURNS SETOF anyelement LANGUAGE plpgsql AS 'BEGIN RETURN NEXT x; RETURN NEXT -x; END'
SELECT negated(v::numeric), negated(v + 0) FROM t
SELECT negated(v) FROM t
SELECT negated(third(v)) FROM t
SELECT third(v)::text, third(v::numeric)::text FROM t
SELECT latter(v, '-1') FROM t
SELECT both_signs(v) FROM t
SELECT same(c)::text, latter(c, c)::text FROM lists LEFT JOIN t ON false
SELECT same(same(v))::text FROM t
CREATE DOMAIN positive AS int CHECK (negated(VALUE) < 0)
SELECT 1::positive
CREATE FUNCTION less(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce($1, 0) - $2'
CREATE AGGREGATE debt(anyelement) (SFUNC = less, STYPE = anyelement)
SELECT debt(v) FROM t
-- Views, indexes and generated columns.
CREATE VIEW sums AS SELECT v FROM t
SELECT ROW(-1)::sums
DO 'DECLARE r sums; BEGIN r.v := -1; END'
DO 'DECLARE r record; BEGIN SELECT v INTO r FROM t JOIN (SELECT 1::numeric(6, 2) v) s USING (v); r.v := -1; END'
SELECT CASE WHEN v < 0 THEN ROW(-1, 'a')::t END FROM t
CREATE TABLE counted (n positive); CREATE TABLE w (x int, y amount, n positive); INSERT INTO w VALUES (1, 2, 3)
CREATE FUNCTION first_of(counted) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.n'
CREATE INDEX ON w (third(y))
ALTER TABLE w ADD g numeric GENERATED ALWAYS AS (third(y)) STORED
INSERT INTO w VALUES (2, 5, 6)
INSERT INTO w VALUES (3, 0.01, 6)
SELECT x, g FROM w WHERE third(y) = 1.67
SELECT ROW(-x)::counted FROM w
DO 'DECLARE n sums.v%TYPE; BEGIN n := -1; END'
CREATE TABLE thirds AS SELECT third(v) AS v FROM t
CREATE FUNCTION flip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.v := abs(NEW.v); RETURN NEW; END'
CREATE TRIGGER flip BEFORE INSERT OR UPDATE ON thirds FOR EACH ROW EXECUTE FUNCTION flip()
INSERT INTO thirds VALUES (-1)
UPDATE thirds SET v = -v
-- Overloads on domains.
CREATE DOMAIN cents AS int; CREATE DOMAIN yen AS int; CREATE SCHEMA east
CREATE FUNCTION shown(cents) RETURNS text LANGUAGE sql AS $$SELECT 'cents'$$; CREATE FUNCTION east.shown(yen) RETURNS text LANGUAGE sql AS $$SELECT 'yen'$$
CREATE FUNCTION abs(cents) RETURNS int LANGUAGE sql AS 'SELECT 0'
CREATE FUNCTION concat(text, VARIADIC anyarray) RETURNS text LANGUAGE sql AS 'SELECT array_to_string($2, $1)'
SET search_path = east, public
SELECT shown(1::cents), shown(1::yen), abs(1::cents), abs(1::yen), abs(1), concat('|', 1, 2)
SELECT shown(1)
CREATE FUNCTION public.shown(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$
SELECT shown(1), shown(1::cents), shown(1::yen), shown(1::positive), shown(1::cents + 1)
RESET search_path
-- Whole rows.
SELECT g.*::text AS g, ROW(g.*, 1)::text, to_json(g.*)::text, v.* FROM generate_series(1, 2) g, LATERAL (VALUES (g.*, 5)) v
CREATE TABLE card (n int, m int); INSERT INTO card VALUES (1, 2)
CREATE FUNCTION cards() RETURNS SETOF card LANGUAGE sql AS 'TABLE card'
CREATE FUNCTION to_json(card) RETURNS json LANGUAGE sql AS $$SELECT '{}'::json$$
CREATE VIEW overloaded AS SELECT to_json(a)::text a, to_json(b.*)::text b, to_json(c)::text c FROM cards() a, card b(x), (SELECT c FROM card c) s
CREATE VIEW whole AS SELECT to_jsonb(a) a, to_jsonb(b) b, to_jsonb(c) c, (c).n, a.x, (a).m, to_jsonb(o) o FROM cards() a(x), card b(x), (SELECT c FROM card c) s, cards() WITH ORDINALITY o
CREATE VIEW made AS SELECT (cards()).*, to_jsonb(cards()) c
SELECT * FROM overloaded, whole, made
ALTER TABLE card ADD k int; UPDATE card SET k = 3; ALTER TABLE card RENAME n TO x; ALTER TABLE card RENAME m TO n
TABLE overloaded
SELECT a, b, c, n, x, m FROM whole
TABLE made
-- A function that changes what its variables hold.
CREATE TYPE state AS ENUM ('open'); CREATE TABLE wallet (tier int, balance int, s state, past state[])
DO $$DECLARE s state := 'open'; BEGIN ALTER TYPE state RENAME VALUE 'open' TO 'due'; INSERT INTO wallet VALUES (3, 10, s, ARRAY[s]); END$$
DO $$DECLARE w wallet; e wallet; BEGIN SELECT * INTO w FROM wallet; ALTER TABLE wallet DROP tier, ADD n int; e.n := w.balance; INSERT INTO wallet VALUES (w.*), (e.*); END$$
DO $$DECLARE w wallet; BEGIN SELECT * INTO w FROM wallet WHERE balance = 10; ALTER TABLE wallet ALTER balance TYPE numeric; UPDATE wallet SET s = w.s; END$$
DO $$DECLARE w wallet; BEGIN FOR w IN SELECT g FROM generate_series(1, 2) g LOOP EXECUTE format('ALTER TABLE wallet ADD c%s int', w.balance); INSERT INTO wallet VALUES (w.*); END LOOP; END$$
DO $$DECLARE w wallet; BEGIN w.n := 5; BEGIN ALTER TABLE wallet DROP balance; w.c1 := w.n / 0; EXCEPTION WHEN division_by_zero THEN INSERT INTO wallet VALUES (w.*); END; END$$
SELECT wallet::text FROM wallet
