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
CREATE TABLE parts (a int, b int, CHECK (ROW(parts.*) <> ROW(0, 0))) PARTITION BY LIST (a); CREATE TABLE part PARTITION OF parts DEFAULT
INSERT INTO part VALUES (0, 0)
INSERT INTO part VALUES (0, 1)
-- In WHEN, a whole row follows its table, and no column captures its name.
CREATE TABLE w (a int, b int); CREATE FUNCTION is_small(w) RETURNS bool LANGUAGE sql AS 'SELECT $1.b < 9'; TRUNCATE log
CREATE TRIGGER bare AFTER INSERT ON w FOR EACH ROW WHEN (is_small(NEW) AND (NEW).b > 0) EXECUTE FUNCTION noted()
CREATE TRIGGER star AFTER INSERT ON w FOR EACH ROW WHEN (is_small(NEW.*) AND to_jsonb(NEW) ? 'c') EXECUTE FUNCTION noted()
INSERT INTO w VALUES (9, 1), (1, 9); ALTER TABLE w DROP a, ADD c int, ADD new int; ALTER TABLE w RENAME TO x; INSERT INTO x VALUES (1, 9), (9, 1)
TABLE log
-- An array of a domain keeps the name of its OUT parameter.
CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE DOMAIN price AS numeric(5, 2) CHECK (VALUE > 0)
CREATE FUNCTION listed(x anyelement, OUT l anyarray) LANGUAGE sql AS 'SELECT ARRAY[x]'
SELECT l::text FROM listed(1::positive)
SELECT l::text FROM listed(1::price)
