-- Enums sort as they were declared, and keep their meaning through renames.
CREATE TYPE state AS ENUM ('new', 'posted', 'failed')
CREATE TYPE state AS ENUM ()
CREATE TABLE state ()
CREATE TYPE twice AS ENUM ('a', 'a')
CREATE TYPE other AS ENUM ('new')
CREATE TABLE p (id int PRIMARY KEY, s state NOT NULL DEFAULT 'new', was state[] CHECK (NOT 'failed'::state = ANY (was)))
CREATE INDEX ON p (s)
INSERT INTO p VALUES (1, 'failed', '{new,posted}'), (2, DEFAULT, ARRAY['new'::state]), (3, 'posted', NULL) RETURNING *
INSERT INTO p VALUES (4, 'lost')
INSERT INTO p VALUES (4, 'new'::text)
INSERT INTO p VALUES (4, 'new', '{failed}')
SELECT * FROM state
SELECT s, s::text, s > 'new', s IN ('new', 'failed'), CASE s WHEN 'new' THEN 1 END, to_json(s), s || '' FROM p ORDER BY s
SELECT min(s), max(s), array_agg(s ORDER BY s DESC), count(DISTINCT s) FROM p
SELECT 'new'::state = 'new'::other
SELECT coalesce('new'::state, 'new'::other)
SELECT s = 'new'::text FROM p
SELECT 'posted'::text::state, '{new}'::text[]::state[]
ALTER TYPE state ADD VALUE 'held' BEFORE 'posted'
ALTER TYPE state ADD VALUE 'draft' BEFORE 'new'
ALTER TYPE state ADD VALUE 'seen' AFTER 'new'
ALTER TYPE state ADD VALUE 'new'
ALTER TYPE state ADD VALUE IF NOT EXISTS 'new'
ALTER TYPE state ADD VALUE 'x' AFTER 'y'
BEGIN; ALTER TYPE state ADD VALUE 'undone'; ROLLBACK
SELECT 'undone'::state
INSERT INTO p VALUES (4, 'held'), (5, 'draft'), (6, 'seen')
SELECT id, s FROM p WHERE s BETWEEN 'draft' AND 'posted' ORDER BY s
SELECT enumlabel FROM pg_enum WHERE enumtypid = 'state'::regtype ORDER BY enumsortorder
CREATE VIEW open AS SELECT id, 'new'::state AS first FROM p WHERE s < 'posted'::state
CREATE SCHEMA s
ALTER TYPE state RENAME TO phase
ALTER TYPE phase SET SCHEMA s
CREATE TYPE state AS ENUM ('posted', 'failed', 'new')
SELECT * FROM open
INSERT INTO p (id, was) VALUES (7, '{failed}')
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'p'::regclass AND attnum > 0
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'p'::regclass
DROP TYPE s.phase
DROP VIEW open
DELETE FROM p WHERE id > 3
ALTER TABLE p ALTER s TYPE state
ALTER TABLE p ALTER s DROP DEFAULT, ALTER s TYPE state USING s::text::state
SELECT id FROM p ORDER BY s
DROP TYPE s.phase CASCADE
SELECT * FROM p
DROP TYPE IF EXISTS phase
DROP TYPE phase
DROP DOMAIN other
ALTER TYPE other RENAME VALUE 'new' TO 'old'
CREATE TYPE pair AS (a int, b int)
-- Domains.
CREATE DOMAIN amount AS numeric(10, 2) NOT NULL DEFAULT 1 CHECK (VALUE > 0)
CREATE DOMAIN small amount CONSTRAINT below CHECK (VALUE < 100)
CREATE DOMAIN code AS varchar(3) CHECK (VALUE ~ '^[A-Z]+$')
CREATE DOMAIN wrong AS int CHECK (x > 0)
CREATE DOMAIN done AS state CHECK (VALUE <> 'new')
CREATE TABLE m (a amount, b small DEFAULT 2, c code, d done)
INSERT INTO m DEFAULT VALUES RETURNING *
INSERT INTO m VALUES (0)
INSERT INTO m VALUES (NULL)
INSERT INTO m VALUES (1.239, 100)
INSERT INTO m VALUES (1, -1)
INSERT INTO m VALUES (1, 1, 'eur')
INSERT INTO m VALUES (1, 1, 'EURO')
INSERT INTO m VALUES (1, 1, 'EUR', 'new')
INSERT INTO m VALUES (1.239, 1, 'EUR', 'posted') RETURNING *, a + b
CREATE TABLE copied AS SELECT a, b, c, a + 0 AS plain FROM (SELECT * FROM m) s
INSERT INTO copied (a) VALUES (0)
INSERT INTO copied (c) VALUES ('eur')
INSERT INTO copied (plain) VALUES (-1) RETURNING *
DROP TABLE copied
UPDATE m SET a = a - 1
SELECT 5::amount, 'AB'::code, NULL::code
SELECT (-5)::amount
SELECT NULL::small
SELECT (a - 1)::amount FROM m WHERE false
ALTER TABLE m ADD e amount, ADD f int DEFAULT 500
ALTER TABLE m ADD g small DEFAULT 500
ALTER TABLE m ALTER f TYPE small
ALTER TABLE m ALTER a TYPE numeric
UPDATE m SET a = -1 RETURNING *
ALTER DOMAIN small RENAME TO tiny
SELECT typname, typtype, typbasetype::regtype, typtypmod, typnotnull, typdefault FROM pg_type WHERE typname IN ('amount', 'code', 'state')
SELECT atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'm'::regclass AND attnum > 0
ALTER DOMAIN code SET NOT NULL -- 0A000
DROP DOMAIN amount
DROP DOMAIN amount CASCADE
SELECT * FROM m

CREATE TYPE phase AS ENUM ('new', 'held', 'done')
CREATE TABLE phased (id int, now phase DEFAULT 'held' CHECK (now <> 'done' OR id > 1), PRIMARY KEY (now, id))
CREATE INDEX ON phased (id) WHERE now = 'held'
CREATE FUNCTION label(phase) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1::text'
CREATE INDEX ON phased (label(now))
INSERT INTO phased VALUES (1, 'new'), (2, 'held'), (3, 'done')
SELECT id FROM phased WHERE label(now) = 'held'
ALTER TYPE phase RENAME VALUE 'held' TO 'pending'
ALTER TYPE phase RENAME VALUE 'done' TO 'closed'
ALTER TYPE phase RENAME VALUE 'held' TO 'x'
ALTER TYPE phase RENAME VALUE 'new' TO 'closed'
INSERT INTO phased VALUES (4)
INSERT INTO phased VALUES (0, 'closed')
SELECT * FROM phased ORDER BY now, id
SELECT * FROM phased WHERE now = 'pending' AND id = 2

CREATE TYPE volumes AS (inputs numeric, outputs numeric, asset text)
CREATE TABLE moves (id int PRIMARY KEY, after volumes, before volumes DEFAULT (0, 0, 'USD'))
INSERT INTO moves (id, after) VALUES (1, (5, 2, 'a b')), (2, '(1,,x)'), (3, NULL), (4, ROW(NULL, NULL, NULL)) RETURNING *
UPDATE moves SET after = ((after).inputs + 1, (before).outputs, 'c') WHERE id = 2 RETURNING (after).*
SELECT id, (after).inputs, after IS NULL, after IS NOT NULL, to_jsonb(after), to_json(moves)::text, after::text FROM moves
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'moves'::regclass AND attnum > 0
ALTER TABLE moves ADD later volumes
UPDATE moves SET later = after RETURNING later
DROP TYPE volumes
DROP TYPE volumes CASCADE
SELECT * FROM moves
