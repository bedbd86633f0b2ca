-- What fires, and which foreign keys hold, under session_replication_role and DISABLE TRIGGER ALL.
CREATE TABLE parent (id int PRIMARY KEY, marks text DEFAULT '' CHECK (id < 100))
CREATE TABLE child (id int, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY LIST (id)
CREATE TABLE child_one PARTITION OF child FOR VALUES IN (1); CREATE TABLE child_rest PARTITION OF child DEFAULT
CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.marks := NEW.marks || TG_NAME; RETURN NEW; END$$
CREATE FUNCTION add_parent(n int) RETURNS text LANGUAGE plpgsql AS $$DECLARE m text; BEGIN INSERT INTO parent VALUES (n) RETURNING marks INTO m; RETURN m; END$$
CREATE TRIGGER o BEFORE INSERT ON parent FOR EACH ROW EXECUTE FUNCTION mark()
CREATE TRIGGER r BEFORE INSERT ON parent FOR EACH ROW EXECUTE FUNCTION mark(); ALTER TABLE parent ENABLE REPLICA TRIGGER r
CREATE TRIGGER a BEFORE INSERT ON parent FOR EACH ROW EXECUTE FUNCTION mark(); ALTER TABLE parent ENABLE ALWAYS TRIGGER a
CREATE TABLE kept (n int); INSERT INTO kept VALUES (1), (2); CREATE RULE stay AS ON DELETE TO kept DO INSTEAD NOTHING
PREPARE adding AS INSERT INTO parent VALUES ($1) RETURNING marks
EXECUTE adding (1)
SELECT add_parent(2)
DELETE FROM kept WHERE n = 1
SET session_replication_role = nonsense
SET session_replication_role = replica
EXECUTE adding (3)
SELECT add_parent(4)
EXECUTE adding (3)
EXECUTE adding (100)
DELETE FROM kept WHERE n = 1
INSERT INTO child VALUES (1, 1), (2, 2), (3, 3), (4, 77)
DELETE FROM parent WHERE id = 1
UPDATE parent SET id = 20 WHERE id = 2
TRUNCATE parent
SELECT * FROM child
SET session_replication_role = local
EXECUTE adding (5)
INSERT INTO child VALUES (1, 78)
RESET session_replication_role
BEGIN; SET LOCAL session_replication_role = replica; SELECT add_parent(6); SAVEPOINT s; SET LOCAL session_replication_role = origin
SELECT add_parent(7)
ROLLBACK TO s; SELECT add_parent(8)
COMMIT; SELECT add_parent(9)
ALTER TABLE child DISABLE TRIGGER USER
INSERT INTO child VALUES (1, 79)
ALTER TABLE child_one DISABLE TRIGGER ALL
INSERT INTO child VALUES (1, 79)
INSERT INTO child VALUES (2, 79)
ALTER TABLE child DISABLE TRIGGER ALL
INSERT INTO child VALUES (2, 79), (5, 4), (1, 5)
DELETE FROM parent WHERE id = 3
ALTER TABLE child ENABLE TRIGGER ALL
ALTER TABLE parent DISABLE TRIGGER ALL
INSERT INTO child VALUES (1, 80)
EXECUTE adding (10)
DELETE FROM parent WHERE id = 4
SELECT * FROM child
ALTER TABLE parent ENABLE TRIGGER ALL
DELETE FROM parent WHERE id = 5
EXECUTE adding (11)
SELECT * FROM child
CREATE ROLE keeper_of_parents; ALTER TABLE parent OWNER TO keeper_of_parents; DO $$BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO keeper_of_parents', current_schema); END$$
SET ROLE keeper_of_parents
SET session_replication_role = replica
ALTER TABLE parent DISABLE TRIGGER ALL
ALTER TABLE parent DISABLE TRIGGER USER
RESET ROLE; DROP OWNED BY keeper_of_parents CASCADE; DROP ROLE keeper_of_parents; DEALLOCATE adding
