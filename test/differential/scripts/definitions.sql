-- Making and changing tables and indexes.
CREATE TABLE t (a int, a int)
CREATE TABLE t (a nothing)
CREATE TABLE t (a varchar(0))
CREATE TABLE t (a int PRIMARY KEY, b int PRIMARY KEY)
CREATE TABLE t (a int, PRIMARY KEY (b))
CREATE TABLE t (a int, PRIMARY KEY (a, a))
CREATE TABLE t (a int NULL NOT NULL)
CREATE TABLE t (a int DEFAULT 1 DEFAULT 2)
CREATE TABLE t (a int DEFAULT 'x')
CREATE TABLE t (a int DEFAULT true)
CREATE TABLE t (a int, b int DEFAULT a)
CREATE TABLE t (a int DEFAULT (SELECT 1))
CREATE TABLE t (a int DEFAULT count(*))
CREATE TABLE t (a int DEFAULT $1)
CREATE TABLE t (a int CHECK (a))
CREATE TABLE t (a int CHECK (b > 0))
CREATE TABLE t (a int CHECK (a > (SELECT 1)))
CREATE TABLE t (a int CHECK (max(a) > 1))
CREATE TABLE t (a int CONSTRAINT c CHECK (a > 1), CONSTRAINT c CHECK (a > 2))
CREATE TABLE t (a text GENERATED ALWAYS AS IDENTITY)
CREATE TABLE t (a serial DEFAULT 1)
CREATE TABLE elsewhere.t (a int)
CREATE TABLE t ()
INSERT INTO t DEFAULT VALUES
SELECT * FROM t
CREATE TABLE t (a int)
CREATE TABLE IF NOT EXISTS t (a int)
DROP TABLE t, nowhere
DROP TABLE IF EXISTS t, nowhere
DROP TABLE t
CREATE TABLE t (a int DEFAULT 1 / 0, b varchar(2) DEFAULT 'abc', c int DEFAULT -5, p bool, q bool, CHECK ((p OR q) IS NOT NULL))
INSERT INTO t (b, p) VALUES ('', true)
INSERT INTO t (a, p) VALUES (1, true)
INSERT INTO t (a, b, p) VALUES (1, '', true) RETURNING *
INSERT INTO t (a, b, p) VALUES (1, '', false)
INSERT INTO t (a, b, p, q) VALUES (1, NULL, false, false)
CREATE INDEX i ON t (nothing)
CREATE INDEX i ON nowhere (a)
CREATE INDEX t ON t (a)
CREATE UNIQUE INDEX i ON t (a)
CREATE UNIQUE INDEX i ON t (a, b)
CREATE INDEX i ON t (b)
CREATE INDEX IF NOT EXISTS i ON t (b)
CREATE INDEX ON t (a, a)
CREATE TABLE i (a int)
SELECT * FROM i
DROP TABLE i
DROP INDEX t
DROP INDEX i, t_a_a1_idx
DROP INDEX i
DROP INDEX IF EXISTS i
ALTER TABLE t ADD PRIMARY KEY (a)
ALTER TABLE t ADD PRIMARY KEY (p, b)
ALTER TABLE t ADD PRIMARY KEY (nothing)
ALTER TABLE t ADD PRIMARY KEY (p)
ALTER TABLE t ADD PRIMARY KEY (p)
DROP INDEX t_pkey
INSERT INTO t (a, b, q) VALUES (1, '', true)
ALTER TABLE t ADD COLUMN a int
ALTER TABLE t ADD COLUMN IF NOT EXISTS a int
ALTER TABLE t ADD COLUMN d int NOT NULL
ALTER TABLE t ADD COLUMN d int DEFAULT 0 CHECK (d > 0)
ALTER TABLE t ADD COLUMN d int DEFAULT 0 UNIQUE
ALTER TABLE t ADD COLUMN d numeric(3,1) NOT NULL DEFAULT 1.25, ADD COLUMN e text
ALTER TABLE t ADD COLUMN f uuid DEFAULT gen_random_uuid()
SELECT count(DISTINCT f), min(d), max(e) FROM t
ALTER TABLE nowhere ADD COLUMN a int
ALTER TABLE IF EXISTS nowhere ADD COLUMN a int
TRUNCATE nowhere
VACUUM ANALYZE t
VACUUM nowhere
ANALYZE
-- A literal in a definition is read once, whatever the time zone of later sessions.
SET TimeZone = 'Asia/Tokyo'
CREATE TABLE z (at timestamptz DEFAULT '2024-01-01' CHECK (at >= '2024-01-01'))
SET TimeZone = 'UTC'
INSERT INTO z DEFAULT VALUES RETURNING *
INSERT INTO z VALUES ('2023-12-31 16:00')
CREATE TABLE f (a int UNIQUE DEFERRABLE) -- 0A000
CREATE TABLE g (a int UNIQUE DEFERRABLE) -- 0A000
CREATE UNLOGGED TABLE unlogged (a int)
CREATE INDEX ON t (a) WHERE a > 0
CREATE INDEX ON t ((a + 1))
CREATE TABLE spelled_out (a text COLLATE pg_catalog."default" NOT NULL, PRIMARY KEY (a) USING INDEX TABLESPACE pg_default) USING heap TABLESPACE pg_default
CREATE INDEX ON spelled_out USING btree (a COLLATE pg_catalog."default" ASC NULLS LAST) TABLESPACE pg_default
ALTER TABLE spelled_out ALTER a TYPE varchar(9) COLLATE "default"
SELECT indexdef FROM pg_indexes WHERE tablename = 'spelled_out'
CREATE TABLE collated (a text COLLATE "POSIX") -- 0A000
