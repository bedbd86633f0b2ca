-- A view keeps its meaning, whatever happens to the names in it.
CREATE TABLE t (id int PRIMARY KEY, n int, spare int, s varchar(9)); CREATE TABLE u (id int, m int); CREATE SEQUENCE q
INSERT INTO t VALUES (1, 10, 0, 'a'), (2, 20, 0, 'b'), (3, NULL, 0, 'c'); INSERT INTO u VALUES (1, 5), (4, 6)
CREATE VIEW v (k) AS SELECT id, coalesce(n, 0) AS n, 'x' AS c, s FROM t WHERE id < 4 -- a comment
SELECT * FROM v WHERE k = 2
SELECT * FROM u LEFT JOIN v ON k = id
SELECT * FROM v RIGHT JOIN u ON k = id WHERE c IS NULL
SELECT c, count(*) FROM v GROUP BY c
SELECT public.v.k, (SELECT max(m) + n FROM u WHERE id = k) FROM v
SELECT * FROM v a (x, y), LATERAL generate_series(1, y / 10) g
WITH t AS (SELECT 7 AS id) SELECT * FROM v, t
UPDATE u SET m = n FROM v WHERE k = id RETURNING *
CREATE VIEW v AS SELECT 1
CREATE VIEW bad AS SELECT 1, 2
CREATE VIEW bad (a, b) AS SELECT 1
CREATE VIEW bad AS SELECT missing FROM t
CREATE VIEW bad AS WITH d AS (DELETE FROM t RETURNING id) TABLE d
CREATE OR REPLACE VIEW t AS SELECT 1
CREATE OR REPLACE VIEW v AS SELECT 1 AS k
CREATE OR REPLACE VIEW v (k) AS SELECT id, n, 'y' AS c, s::text FROM t
CREATE VIEW above AS TABLE v; CREATE VIEW joined AS SELECT * FROM u NATURAL JOIN (SELECT id, n FROM t) x
CREATE VIEW grouped AS SELECT t.id, n, count(m) FROM t LEFT JOIN u USING (id) GROUP BY t.id
CREATE VIEW by_place AS SELECT a, d FROM t x (a, b, c, d)
CREATE VIEW drawn AS SELECT nextval('q') AS x, 't'::regclass AS r, ARRAY[id] AS a FROM u WHERE id = 4
CREATE OR REPLACE VIEW v (k) AS SELECT id, n, 'y' AS c, s, 1 AS more FROM t
SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW timed AS SELECT timestamptz '2024-01-01' AS at; SET TIME ZONE 'UTC'
CREATE VIEW late AS SELECT at, at < '2024-01-01' AS is_before FROM timed
TABLE late
CREATE VIEW of_catalog AS SELECT relname FROM pg_class WHERE relname = 'u'
ALTER TABLE t DROP spare; ALTER TABLE u ADD n int; ALTER TABLE t RENAME n TO amount; ALTER TABLE t RENAME TO "T 2"
ALTER SEQUENCE q RENAME TO q2; ALTER VIEW v RENAME k TO key; ALTER VIEW v RENAME TO v2; CREATE TABLE t (id int); CREATE SEQUENCE q START 50
TABLE above
TABLE joined
TABLE grouped
TABLE by_place
TABLE of_catalog
SELECT x, x, r, a FROM drawn
SELECT table_name::text, table_type::text FROM information_schema.tables WHERE table_schema = 'public'
SELECT attname, attnum, atttypid, atttypmod FROM pg_attribute WHERE attrelid = 'v2'::regclass
ALTER TABLE "T 2" ALTER amount TYPE bigint
ALTER TABLE "T 2" DROP amount
ALTER TABLE "T 2" DROP CONSTRAINT t_pkey
ALTER TABLE "T 2" DROP CONSTRAINT t_pkey CASCADE
ALTER TABLE v2 ADD x int
ALTER VIEW v2 RENAME key TO n
ALTER VIEW u RENAME TO x
CREATE INDEX ON v2 (n)
TRUNCATE v2
DROP TABLE v2
DROP VIEW u
DROP VIEW v2
DROP SEQUENCE q2
DELETE FROM v2 WHERE false -- 0A000
BEGIN; DROP VIEW v2, above; ROLLBACK
ALTER TABLE "T 2" DROP s CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'public'
DROP VIEW timed CASCADE
DROP TABLE u CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'public'
CREATE TABLE z (n int CHECK ('z'::regclass IS NOT NULL)); CREATE INDEX by_n ON z (n); INSERT INTO z VALUES (0), (2)
CREATE VIEW guarded AS SELECT 4 / n AS q FROM z WHERE n <> 0; CREATE VIEW of_index AS SELECT 'by_n'::regclass
SELECT * FROM guarded LEFT JOIN z ON n = q WHERE q > 0
DROP TABLE z CASCADE
TABLE of_index
-- A barrier that is taken but not kept would reveal rows.
CREATE VIEW guarded WITH (security_barrier) AS SELECT 1 AS a
CREATE VIEW unguarded AS SELECT 1 AS a
ALTER VIEW unguarded SET (security_barrier)
CREATE OR REPLACE VIEW unguarded WITH (security_barrier = true) AS SELECT 1 AS a
