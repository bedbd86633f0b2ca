CREATE TABLE t (n int, u uuid, s text, b bigint); INSERT INTO t VALUES (1, '00000000-0000-0000-0000-000000000001', 'a', 5), (2, '00000000-0000-0000-0000-000000000002', 'b', 6)
CREATE VIEW earlier AS SELECT count(n), make_interval(days => 2::smallint) FROM t
CREATE FUNCTION count(int) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT 7::bigint'
CREATE FUNCTION sum(int) RETURNS bigint LANGUAGE sql AS 'SELECT 8::bigint'
CREATE FUNCTION rank(text) RETURNS int LANGUAGE sql AS 'SELECT 9'
CREATE FUNCTION lag(text) RETURNS int LANGUAGE sql AS 'SELECT 10'
CREATE FUNCTION max(int, int) RETURNS int LANGUAGE sql AS 'SELECT greatest($1, $2)'
CREATE FUNCTION make_interval(days smallint) RETURNS interval LANGUAGE sql AS $$SELECT interval '1 hour'$$
CREATE FUNCTION later(uuid, uuid) RETURNS uuid LANGUAGE sql STRICT AS 'SELECT greatest($1, $2)'
CREATE FUNCTION joined(text, text) RETURNS text LANGUAGE sql STRICT AS 'SELECT $1 || $2'
CREATE AGGREGATE max(uuid) (SFUNC = later, STYPE = uuid); CREATE AGGREGATE sum(text) (SFUNC = joined, STYPE = text)
SELECT count(n), rank(s), lag(s), max(n, 2) FROM t
SELECT count(*), count(b), count(s), pg_catalog.count(n), sum(n), sum(b), max(n), max(s), max(u), sum(s ORDER BY s DESC), max(max(n), 0) FROM t
SELECT max(u) OVER (ORDER BY n), max(n) OVER (ORDER BY n), rank() OVER (ORDER BY n), lag(n) OVER (ORDER BY n) FROM t
SELECT sum((SELECT sum(b) FROM t)), sum(sum(b)) OVER () FROM t
SELECT count(n) OVER () FROM t
SELECT count(DISTINCT n) FROM t
SELECT sum(sum(b)) FROM t
SELECT make_interval(1), make_interval(1::smallint), make_interval(days => 2), make_interval(days => 2::smallint), make_interval(secs => 1.5), make_interval()
CREATE VIEW later AS SELECT count(n), (SELECT max(u) FROM t) FROM t
CREATE TABLE defaults (n bigint DEFAULT count(1), i interval DEFAULT make_interval(1::smallint), j interval DEFAULT make_interval(1))
INSERT INTO defaults DEFAULT VALUES RETURNING *
SET search_path = public, pg_catalog
SELECT sum(n) FROM t
SELECT sum(b) FROM t
TABLE earlier
TABLE later
