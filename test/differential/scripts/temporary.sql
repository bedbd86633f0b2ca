CREATE TABLE t (id int PRIMARY KEY, note text)
INSERT INTO t VALUES (1, 'permanent')
PREPARE notes AS SELECT note FROM t
CREATE TEMP TABLE t (id serial PRIMARY KEY, note text CHECK (note <> ''), parent int REFERENCES t)
INSERT INTO t (note) VALUES ('a'), ('b') RETURNING *
INSERT INTO t (note, parent) VALUES ('c', 2)
INSERT INTO t (note, parent) VALUES ('d', 9)
EXECUTE notes
SELECT * FROM pg_temp.t a JOIN public.t b USING (id)
CREATE UNIQUE INDEX by_note ON t (note)
INSERT INTO t (note) VALUES ('a') ON CONFLICT (note) DO UPDATE SET parent = 1 RETURNING *
ALTER TABLE t ALTER note TYPE varchar(5), ADD n bigint GENERATED ALWAYS AS IDENTITY
SELECT id, note FROM t
SELECT relname, relpersistence, relkind, pg_table_is_visible(oid) FROM pg_class WHERE relnamespace = pg_my_temp_schema()
SELECT table_type FROM information_schema.tables WHERE table_name = 't'
SELECT current_schema(), current_schemas(false), 'public.t'::regclass, 't'::regclass
SET search_path = public, pg_temp
EXECUTE notes
SET search_path = pg_temp, public
CREATE TABLE implied (n int)
RESET search_path
SELECT relpersistence FROM pg_class WHERE relname = 'implied'
TRUNCATE t RESTART IDENTITY
DROP TABLE t
EXECUTE notes

BEGIN
CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT * FROM t
CREATE TEMP TABLE scratch (id serial PRIMARY KEY) ON COMMIT DELETE ROWS
INSERT INTO scratch DEFAULT VALUES
SAVEPOINT s
DROP TABLE staged
CREATE TEMP TABLE undone ()
ROLLBACK TO s
SELECT * FROM staged, scratch
DECLARE open_one CURSOR FOR SELECT * FROM staged, scratch
FETCH open_one
COMMIT
TABLE staged
TABLE undone
TABLE scratch
INSERT INTO scratch DEFAULT VALUES RETURNING id
TABLE scratch
CREATE TEMP TABLE staged (id serial) ON COMMIT DROP
SELECT to_regclass('staged'), to_regclass('staged_id_seq')
BEGIN
DROP TABLE scratch
ROLLBACK
TABLE scratch

SELECT note INTO TEMP copied FROM t
CREATE TEMP TABLE IF NOT EXISTS copied (other int)
TABLE copied
CREATE TEMP SEQUENCE counter START 5
SELECT nextval('counter'), setval('counter', 9), nextval('counter')
CREATE TEMP TABLE public.misplaced ()
CREATE TABLE kept () ON COMMIT DROP
CREATE TEMP TABLE child (id int REFERENCES t)
CREATE TABLE child (id int REFERENCES scratch)
ALTER TABLE copied SET SCHEMA public
ALTER TABLE t SET SCHEMA pg_temp
CREATE VIEW over_it AS TABLE copied -- 0A000
DISCARD TEMP
TABLE copied
CREATE TEMP TABLE copied (n int)
DISCARD ALL
TABLE copied

CREATE FUNCTION staged_sum(n int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN CREATE TEMP TABLE numbers ON COMMIT DROP AS SELECT generate_series(1, n) AS k; RETURN (SELECT sum(k) FROM numbers); END $$
SELECT staged_sum(3)
SELECT staged_sum(4)
CREATE TEMP TABLE pairs AS SELECT 1 AS a, 'b' AS b
SELECT pairs::text, to_json(pairs)::text FROM pairs
DO $$ DECLARE p pairs%ROWTYPE; BEGIN SELECT * INTO p FROM pairs; INSERT INTO pairs VALUES (p.a + 1, p.b); END $$
TABLE pairs
SELECT pg_typeof(pairs)::text, (SELECT array_agg(p)::text FROM pairs p WHERE a = 1) FROM pairs
