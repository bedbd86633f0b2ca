-- A star in a ROW stands for the columns that the table has when the definition is stored.
CREATE TABLE t (a int, b int, CONSTRAINT c CHECK (ROW(t.*) <> ROW(0, 0))); CREATE TABLE log (name text)
CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (TG_NAME); RETURN NEW; END'
CREATE TRIGGER unequal AFTER UPDATE ON t FOR EACH ROW WHEN (ROW(NEW.*) <> ROW(OLD.*)) EXECUTE FUNCTION noted()
CREATE TRIGGER stars AFTER UPDATE ON t FOR EACH ROW WHEN (ROW(NEW.*) IS DISTINCT FROM ROW(OLD.*)) EXECUTE FUNCTION noted()
CREATE TRIGGER whole AFTER UPDATE ON t FOR EACH ROW WHEN (NEW.* IS DISTINCT FROM OLD.*) EXECUTE FUNCTION noted()
CREATE TRIGGER listed AFTER UPDATE ON t FOR EACH ROW WHEN ((NEW.a, NEW.b, 1) IS NOT DISTINCT FROM (OLD.a, NULL, 1)) EXECUTE FUNCTION noted()
CREATE UNIQUE INDEX i ON t (a) WHERE ROW(t.*) IS NOT NULL
CREATE VIEW shown AS SELECT pg_get_triggerdef(oid) FROM pg_trigger UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid > 16383 UNION ALL SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'
TABLE shown
INSERT INTO t VALUES (0, 0)
INSERT INTO t VALUES (1, NULL); UPDATE t SET b = 2; ALTER TABLE t ADD c int; UPDATE t SET c = 3
INSERT INTO t VALUES (0, 0, 1)
INSERT INTO t VALUES (1, 5, NULL)
TABLE log
ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME a TO first; CREATE TABLE copy (LIKE u INCLUDING CONSTRAINTS)
INSERT INTO copy VALUES (0, 0, 1)
TABLE shown
ALTER TABLE u DROP b
ALTER TABLE u DROP b CASCADE; UPDATE u SET c = 4
TABLE shown
-- Rows are printed so that they mean the same when read back, as ALTER TYPE does.
DROP TABLE u, copy; CREATE TABLE pair (a int, b int, c int, d int, CHECK ((a, b) IS DISTINCT FROM (c, d)), CHECK ((a, (b, c)) <> (7, (b, c))))
TABLE shown
ALTER TABLE pair ALTER a TYPE bigint
INSERT INTO pair VALUES (1, 2, 3, 4)
INSERT INTO pair VALUES (1, NULL, 1, NULL)
INSERT INTO pair VALUES (7, NULL, 1, 1)
-- A whole row follows its table.
CREATE TABLE w (a int, b int, CONSTRAINT star CHECK (w.*::text <> '(0,0)'), CONSTRAINT bare CHECK (w::text <> '(1,1)'))
TABLE shown
CREATE FUNCTION is_small(w) RETURNS bool LANGUAGE sql AS 'SELECT $1.a < 9'; ALTER TABLE w ADD CHECK (is_small(w)), ADD CHECK (is_small(w.*))
ALTER TABLE w RENAME TO x
TABLE shown
INSERT INTO x VALUES (9, 0)
INSERT INTO x VALUES (0, 0)
INSERT INTO x VALUES (1, 1)
INSERT INTO x VALUES (1, 2)
CREATE TABLE parts (a int, b int, CHECK (ROW(parts.*) <> ROW(0, 0))) PARTITION BY LIST (a); CREATE TABLE part PARTITION OF parts DEFAULT
INSERT INTO part VALUES (0, 0)
INSERT INTO part VALUES (0, 1)
-- Stored text would not follow the rename of a field.
CREATE TABLE point (x int, y int); CREATE FUNCTION at(int) RETURNS public.point LANGUAGE sql AS 'SELECT $1, 0'; CREATE TABLE mark (a int CHECK ((at(a)).x > 0))
ALTER TABLE point RENAME y TO height
ALTER TABLE point RENAME x TO width -- 0A000
CREATE FUNCTION same(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1'; CREATE TABLE passed (a int, b int, c int); ALTER TABLE passed ADD CHECK ((same(passed)).a > 0)
CREATE TRIGGER either AFTER UPDATE ON passed FOR EACH ROW WHEN ((coalesce(NEW, OLD)).b > 0) EXECUTE FUNCTION noted()
ALTER TABLE passed RENAME c TO z
ALTER TABLE passed RENAME a TO x -- 0A000
ALTER TABLE passed RENAME b TO y -- 0A000
-- A ROW that is cast to a table's type has NULL for later columns.
CREATE TABLE grown (a int, b int); CREATE FUNCTION first_of(grown) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.a'
ALTER TABLE grown ADD CHECK (first_of(ROW(grown.*)) > 0), ADD CONSTRAINT padded CHECK (ROW(grown.*)::grown::text <> '(5,5,)'); CREATE UNIQUE INDEX ON grown (first_of(ROW(grown.*)))
CREATE TRIGGER cast_row AFTER INSERT ON grown FOR EACH ROW WHEN (first_of(ROW(NEW.*)) > 0) EXECUTE FUNCTION noted()
INSERT INTO grown VALUES (1, 1); ALTER TABLE grown ADD c int
INSERT INTO grown VALUES (2, 1, 1)
INSERT INTO grown VALUES (1, 1, 1)
INSERT INTO grown VALUES (0, 1, 1)
INSERT INTO grown VALUES (5, 5, 5)
SELECT pg_get_constraintdef(oid) LIKE '%ROW(a, b, NULL)%' FROM pg_constraint WHERE conrelid = 'grown'::regclass
-- No column captures the name of a whole row.
CREATE TABLE h1 (a int, b int, CHECK (h1 IS NOT NULL)); CREATE TABLE h2 (a int, b int, CHECK (h2 IS NOT NULL)); CREATE TABLE h3 (a int, b int, CHECK (h3 IS NOT NULL))
CREATE FUNCTION is_low(h2) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1.b < 9'; ALTER TABLE h2 ADD CHECK (is_low(h2)); CREATE INDEX ON h2 (is_low(h2))
ALTER TABLE h1 RENAME TO a; ALTER TABLE h2 RENAME a TO h2; ALTER TABLE h3 ADD h3 int; ALTER TABLE a ALTER b TYPE bigint
INSERT INTO a VALUES (1, NULL)
INSERT INTO h2 VALUES (1, NULL)
INSERT INTO h2 VALUES (1, 9)
INSERT INTO h3 VALUES (1, NULL, 1)
INSERT INTO a VALUES (1, 1); INSERT INTO h2 VALUES (1, 1); INSERT INTO h3 VALUES (1, 1, 1)
SELECT pg_get_constraintdef(oid) LIKE '%h2.*%' FROM pg_constraint WHERE conrelid = 'h2'::regclass
-- The row keeps its type when no column hides its name any more.
ALTER TABLE h2 RENAME h2 TO a; INSERT INTO h2 VALUES (2, 2)
ALTER TABLE h2 ADD h2 int; ALTER TABLE h2 DROP h2; ALTER TABLE h2 RENAME TO b; ALTER TABLE b RENAME TO h2
SELECT * FROM h2 WHERE is_low(h2)
INSERT INTO h2 VALUES (1, 9)
-- The values of a stored ROW stay in their fields, and the keys of other tables stay right.
CREATE TABLE shape (a int, b int); CREATE FUNCTION second_of(shape) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b'
CREATE UNIQUE INDEX own ON shape (second_of(ROW(0, b)))
BEGIN
ALTER TABLE shape DROP a, ADD c int -- 0A000
ROLLBACK
DROP INDEX own; CREATE TABLE shaped (x int, y int, g int GENERATED ALWAYS AS (second_of(ROW(x, y))) STORED)
BEGIN
ALTER TABLE shape DROP a, ADD c int, ADD d int -- 0A000
ROLLBACK
CREATE INDEX ON shaped (second_of(ROW(x, y)::shape))
BEGIN
ALTER TABLE shape ADD c int -- 0A000
ROLLBACK
INSERT INTO shaped VALUES (1, 2) RETURNING g
DROP TABLE shaped; CREATE INDEX ON shape (second_of(ROW(a, b))); ALTER TABLE shape DROP a
-- An array of a domain keeps the name of its OUT parameter.
CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE DOMAIN price AS numeric(5, 2) CHECK (VALUE > 0)
CREATE FUNCTION listed(x anyelement, OUT l anyarray) LANGUAGE sql AS 'SELECT ARRAY[x]'
SELECT l::text FROM listed(1::positive)
SELECT l::text FROM listed(1::price)
