CREATE TYPE pair AS (a int, b text)
CREATE TYPE mood AS ENUM ('low', 'high')
CREATE TABLE m (id int PRIMARY KEY, n int, p pair, ps pair[], mood mood, moods mood[])
INSERT INTO m VALUES (1, 1, (1, 'a'), ARRAY[(2, 'b')::pair], 'low', '{low,high}')
PREPARE bump AS UPDATE m SET n = n + 1 WHERE id = 1
EXECUTE bump
ALTER TABLE m ADD twice int GENERATED ALWAYS AS (n * 2) STORED
EXECUTE bump
CREATE RULE still AS ON UPDATE TO m DO INSTEAD NOTHING
EXECUTE bump
MERGE INTO m USING (SELECT 1 AS k) s ON id = k WHEN MATCHED THEN UPDATE SET n = 0
DROP RULE still ON m
MERGE INTO m USING (VALUES (1), (2)) s (k) ON id = k WHEN MATCHED THEN UPDATE SET n = n + 10 WHEN NOT MATCHED THEN INSERT VALUES (k, 4)
SELECT * FROM m
CREATE VIEW lows AS SELECT id, p FROM m
BEGIN
SAVEPOINT s
ALTER TYPE mood RENAME VALUE 'low' TO 'down'
SELECT mood, moods FROM m
ROLLBACK TO s
SELECT mood, moods FROM m
COMMIT
SELECT (p).b FROM lows
CREATE TABLE copied AS SELECT p, ps FROM m
SELECT * FROM copied
CREATE TABLE history (was m); DROP TABLE history -- 0A000
CREATE TABLE part (k int, v int, w int GENERATED ALWAYS AS (v + k) STORED) PARTITION BY RANGE (k)
CREATE TABLE part0 PARTITION OF part FOR VALUES FROM (0) TO (5)
CREATE TABLE part1 PARTITION OF part DEFAULT
INSERT INTO part VALUES (1, 1); INSERT INTO part0 VALUES (2, 2); UPDATE part SET k = 7 WHERE k = 1
SELECT * FROM part
CREATE TABLE below (id int REFERENCES m ON UPDATE CASCADE, next int GENERATED ALWAYS AS (id + 1) STORED)
INSERT INTO below VALUES (2); UPDATE m SET id = 20 WHERE id = 2
SELECT * FROM below
DO $$ BEGIN CREATE TEMP TABLE brief (a int) ON COMMIT DROP; SET LOCAL lock_timeout = 9; COMMIT; ASSERT to_regclass('brief') IS NULL AND current_setting('lock_timeout') <> '9ms'; END $$
CREATE PROCEDURE gone() LANGUAGE plpgsql AS $$ BEGIN DROP PROCEDURE gone; COMMIT; CREATE TABLE undone (a int); INSERT INTO undone VALUES (1); ROLLBACK; INSERT INTO undone VALUES (1); END $$
CALL gone()
CREATE PROCEDURE deep() LANGUAGE plpgsql AS $$ BEGIN COMMIT; CALL deep(); END $$
CALL deep()
CREATE PROCEDURE as_owner() LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN COMMIT; END $$
CALL as_owner()
CREATE FUNCTION closes() RETURNS int LANGUAGE plpgsql AS $$ DECLARE c refcursor = 'own'; BEGIN CLOSE c; RETURN 1; END $$
DO $$ DECLARE c refcursor = 'own'; n int; BEGIN OPEN c FOR SELECT closes(); FETCH c INTO n; END $$
DO $$ DECLARE c refcursor; n int; BEGIN OPEN c FOR SELECT id FROM m; COMMIT; FETCH c INTO n; END $$
DO $$ DECLARE c refcursor; n int; BEGIN OPEN c FOR SELECT * FROM copied; DROP TABLE copied; END $$

CREATE FUNCTION secret(int, int) RETURNS int LANGUAGE sql AS 'SELECT 1'
REVOKE EXECUTE ON FUNCTION secret FROM PUBLIC
CREATE AGGREGATE private(int) (sfunc = secret, stype = int)
REVOKE EXECUTE ON FUNCTION private(int) FROM PUBLIC
CREATE ROLE passer_by
GRANT CREATE ON SCHEMA public TO passer_by
CREATE TABLE half_open (a int, b int); GRANT SELECT (a) ON half_open TO passer_by
SET ROLE passer_by
CREATE TABLE spy (LIKE half_open)
CREATE RULE still AS ON UPDATE TO m DO INSTEAD NOTHING
ALTER TYPE mood RENAME VALUE 'low' TO 'down'
CREATE TABLE spy (LIKE m)
CREATE AGGREGATE spy(int) (sfunc = secret, stype = int)
SELECT private(1)
DROP AGGREGATE private(int)
RESET ROLE
DROP OWNED BY passer_by; DROP ROLE passer_by
