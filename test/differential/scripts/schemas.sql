-- Schemas, the search path, and moving relations between schemas.
CREATE SCHEMA a
CREATE SCHEMA a
CREATE SCHEMA IF NOT EXISTS a
CREATE SCHEMA "B b" AUTHORIZATION CURRENT_USER
CREATE SCHEMA c AUTHORIZATION nobody
CREATE SCHEMA pg_mine
CREATE SCHEMA information_schema
CREATE SCHEMA d CREATE TABLE t () CREATE TABLE t () -- 0A000
CREATE TABLE a.t (id serial PRIMARY KEY, n int CHECK (a.t.n > 0)); CREATE TABLE "B b".t (id serial PRIMARY KEY, s text)
CREATE TABLE missing.t ()
INSERT INTO a.t (n) VALUES (1), (2) RETURNING a.t.id
INSERT INTO "B b".t (s) VALUES ('x')
SELECT * FROM t
SELECT * FROM missing.t
SELECT a.t.n, "B b".t.s FROM a.t JOIN "B b".t ON a.t.id = "B b".t.id
SELECT t.n FROM a.t, "B b".t
SELECT public.t.n FROM a.t
SELECT (SELECT a.t.id FROM "B b".t) FROM a.t
UPDATE a.t SET n = a.t.n + 1 WHERE a.t.id = 1 RETURNING *
SET search_path = missing, "B b", a
SELECT *, current_schema(), current_schemas(true), current_schemas(false) FROM t
SELECT 'a.t'::regclass, '"B b".t_pkey'::regclass, '"B b"'::regnamespace, pg_get_serial_sequence('t', 'id'), to_regclass('missing.t')
SELECT pg_get_indexdef('a.t_pkey'::regclass), pg_table_is_visible('a.t'::regclass)
SELECT table_schema::text, column_default::text FROM information_schema.columns WHERE table_name = 't' AND column_name = 'id'
INSERT INTO a.t (n) VALUES (3) RETURNING id
CREATE INDEX i ON a.t (n)
DROP INDEX i
ALTER INDEX a.i RENAME TO j
ALTER TABLE a.t_pkey RENAME TO k
SELECT schemaname, indexname FROM pg_indexes WHERE tablename = 't'
ALTER TABLE a.t SET SCHEMA "B b"
ALTER TABLE a.t SET SCHEMA missing
ALTER TABLE a.j SET SCHEMA public
ALTER SEQUENCE a.t_id_seq SET SCHEMA public
ALTER TABLE a.t SET SCHEMA public
SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace
INSERT INTO public.t (n) VALUES (0)
ALTER SCHEMA "B b" RENAME TO a
ALTER SCHEMA "B b" RENAME TO missing
SELECT * FROM t
SET search_path = ''
CREATE TABLE u ()
RESET search_path
DROP SCHEMA a, missing
DROP SCHEMA nowhere
DROP SCHEMA IF EXISTS nowhere, a, missing CASCADE
DROP TABLE a.t
ALTER TABLE a.t ADD x int
TRUNCATE a.t
DROP TABLE pg_class
-- Comments.
COMMENT ON TABLE t IS 'table'; COMMENT ON COLUMN public.t.n IS 'column'; COMMENT ON INDEX k IS 'index'
COMMENT ON CONSTRAINT k ON t IS 'key'; COMMENT ON CONSTRAINT t_n_check ON t IS 'check'; COMMENT ON SEQUENCE t_id_seq IS 'sequence'
COMMENT ON VIEW t IS 'x'
COMMENT ON COLUMN t.missing IS 'x'
COMMENT ON COLUMN t IS 'x'
COMMENT ON CONSTRAINT j ON t IS 'x'
COMMENT ON SCHEMA nowhere IS 'x'
COMMENT ON FUNCTION f IS 'x'
SELECT classoid, objsubid, description FROM pg_description WHERE objoid >= 16384
SELECT obj_description('k'::regclass, 'pg_class'), col_description('t'::regclass, 2), obj_description('public'::regnamespace, 'pg_namespace')
ALTER TABLE t DROP n, ADD n int; COMMENT ON TABLE t IS NULL; COMMENT ON INDEX k IS ''
SELECT classoid, objsubid, description FROM pg_description WHERE objoid >= 16384
-- CREATE TABLE AS.
CREATE TABLE c1 (x) AS SELECT id, 'a' AS s, 1.5::numeric(4, 2) AS m, NULL AS z FROM t
SELECT * FROM c1
CREATE TABLE c1 AS SELECT 1
CREATE TABLE IF NOT EXISTS c1 AS SELECT 1
CREATE TABLE c2 AS TABLE c1 WITH NO DATA
CREATE TABLE c3 (a, b) AS SELECT 1
CREATE TABLE c3 AS SELECT 1, 2
CREATE TABLE c3 AS SELECT 1 / (id - 2) FROM t
SELECT x INTO c3 FROM c1 UNION SELECT 9
SELECT (SELECT 1 INTO c4)
CREATE TABLE c4 AS WITH later AS (SELECT x FROM c3 WHERE x > 1) SELECT * FROM later
SELECT (SELECT count(*) FROM c2), (SELECT count(*) FROM c3), (SELECT count(*) FROM c4)
BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE TABLE c5 AS SELECT generate_series(1, 3000) AS i; SELECT sum(i) FROM c5
COMMIT
BEGIN; CREATE DATABASE d
ROLLBACK
