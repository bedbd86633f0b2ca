-- AFTER triggers and the checks of foreign keys take turns, by row and then by name
CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent); CREATE TABLE fired (name text, id int)
CREATE FUNCTION supply() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO fired VALUES (TG_NAME, NEW.id); INSERT INTO parent VALUES (NEW.id) ON CONFLICT DO NOTHING; RETURN NULL; END $$
CREATE TRIGGER supply AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION supply()
INSERT INTO child VALUES (1, 1)
INSERT INTO child VALUES (1, NULL), (2, 1), (3, 2)
INSERT INTO child VALUES (4, 5), (5, NULL)
CREATE TRIGGER "Early" AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION supply()
INSERT INTO child VALUES (4, 4)
INSERT INTO child VALUES (5, 6), (6, 6)
INSERT INTO child SELECT n, n FROM generate_series(10, 2000) n
SELECT name, count(*), count(DISTINCT id) FROM fired GROUP BY name
CREATE FUNCTION clear() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM child WHERE parent = OLD.id; RETURN NULL; END $$
CREATE TRIGGER clear AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION clear()
DELETE FROM parent WHERE id = 4
CREATE TRIGGER "0 clear" AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION clear()
DELETE FROM parent
SELECT * FROM child
