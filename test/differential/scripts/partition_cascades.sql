CREATE TABLE region (id int PRIMARY KEY)
INSERT INTO region VALUES (0), (1), (2), (11), (12)
CREATE TABLE shop (region int DEFAULT 0 REFERENCES region ON UPDATE CASCADE ON DELETE SET DEFAULT, id int, note text, PRIMARY KEY (region, id)) PARTITION BY RANGE (region)
CREATE TABLE near PARTITION OF shop FOR VALUES FROM (0) TO (10)
CREATE TABLE far PARTITION OF shop (CHECK (note <> 'local')) FOR VALUES FROM (10) TO (20)
CREATE INDEX ON shop (note)
INSERT INTO shop VALUES (1, 1, 'a'), (1, 2, 'b'), (2, 3, 'local'), (11, 4, 'c'), (12, 4, 'd')
UPDATE region SET id = 15 WHERE id = 1
SELECT tableoid::regclass, * FROM shop ORDER BY note
UPDATE region SET id = 16 WHERE id = 2
UPDATE region SET id = 99 WHERE id = 15
CREATE TABLE fired (place serial, what text)
CREATE FUNCTION note_firing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO fired (what) VALUES (concat_ws(' ', TG_TABLE_NAME, TG_WHEN, TG_OP, TG_LEVEL)); RETURN coalesce(NEW, OLD); END $$
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON shop FOR EACH ROW EXECUTE FUNCTION note_firing()
CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON shop FOR EACH ROW EXECUTE FUNCTION note_firing()
CREATE TRIGGER c AFTER INSERT OR UPDATE OR DELETE ON shop EXECUTE FUNCTION note_firing()
CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE ON far EXECUTE FUNCTION note_firing()
DELETE FROM region WHERE id = 11
SELECT what FROM fired ORDER BY place
DELETE FROM region WHERE id = 12
UPDATE region SET id = 5 WHERE id = 15
SELECT what FROM fired ORDER BY place
SELECT tableoid::regclass, * FROM shop ORDER BY note
SELECT * FROM shop WHERE note = 'b'
-- A row that one key moves gets the action of the next, and the table's default
CREATE TABLE wallet (id int PRIMARY KEY); INSERT INTO wallet VALUES (11), (21), (40)
CREATE TABLE entry (owner int REFERENCES wallet ON UPDATE CASCADE, payee int DEFAULT 30 REFERENCES wallet ON UPDATE CASCADE ON DELETE SET DEFAULT) PARTITION BY RANGE (owner)
CREATE TABLE low (owner int, payee int); ALTER TABLE entry ATTACH PARTITION low FOR VALUES FROM (0) TO (10)
CREATE TABLE high PARTITION OF entry DEFAULT; INSERT INTO entry VALUES (11, 11), (11, 21)
UPDATE wallet SET id = id - 10
TABLE entry
DELETE FROM wallet WHERE id = 11
TABLE entry
