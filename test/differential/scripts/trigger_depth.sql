-- A trigger that guards itself against recursion in its condition.
CREATE TABLE leg (id serial PRIMARY KEY, depth int, maker text)
CREATE FUNCTION again() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO leg (depth, maker) VALUES (pg_trigger_depth(), TG_NAME); RETURN NEW; END$$
CREATE TRIGGER early BEFORE INSERT ON leg FOR EACH ROW WHEN (pg_trigger_depth() < 1) EXECUTE FUNCTION again()
CREATE TRIGGER late AFTER INSERT ON leg FOR EACH ROW WHEN (pg_catalog.pg_trigger_depth() < 3 AND NEW.depth >= 0) EXECUTE FUNCTION again()
CREATE TRIGGER whole AFTER INSERT ON leg WHEN (pg_trigger_depth() = '0') EXECUTE FUNCTION again()
CREATE CONSTRAINT TRIGGER last AFTER INSERT ON leg INITIALLY DEFERRED FOR EACH ROW WHEN (pg_trigger_depth() < 1) EXECUTE FUNCTION again()
INSERT INTO leg (depth) VALUES (0), (0)
INSERT INTO leg (depth) VALUES (0)
SET CONSTRAINTS ALL IMMEDIATE
SELECT * FROM leg ORDER BY id
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'leg'::regclass ORDER BY tgname
ALTER TABLE leg RENAME depth TO level
ALTER TABLE leg ALTER id TYPE bigint
SELECT pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgrelid = 'leg'::regclass ORDER BY tgname
CREATE TRIGGER x BEFORE INSERT ON leg WHEN (pg_trigger_depth(1) < 1) EXECUTE FUNCTION again()
CREATE TRIGGER x BEFORE INSERT ON leg WHEN (public.pg_trigger_depth() < 1) EXECUTE FUNCTION again()
