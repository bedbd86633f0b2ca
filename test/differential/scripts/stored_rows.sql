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
