-- Triggers see long columns, which are stored by themselves, as they were and as they are.
CREATE TABLE papers (id int PRIMARY KEY, n int, body text)
CREATE TABLE pages (paper int REFERENCES papers ON UPDATE CASCADE ON DELETE CASCADE, n int, body text)
CREATE TABLE seen (id serial, what text, was text, becomes text)
CREATE FUNCTION long_text(seed int) RETURNS text LANGUAGE sql AS $$SELECT string_agg(md5((seed + i)::text), '' ORDER BY i) FROM generate_series(1, 2000) i$$
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO seen (what, was, becomes) VALUES (TG_NAME || TG_OP, md5(OLD.body), md5(NEW.body)); IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; IF NEW.n = 7 THEN NEW.body := long_text(7); ELSIF NEW.n = 8 THEN NEW.body := OLD.body; END IF; RETURN NEW; END$$
CREATE TRIGGER early BEFORE INSERT OR UPDATE OR DELETE ON papers FOR EACH ROW EXECUTE FUNCTION look()
CREATE TRIGGER late AFTER INSERT OR UPDATE OR DELETE ON papers FOR EACH ROW EXECUTE FUNCTION look()
CREATE TRIGGER changed AFTER UPDATE ON papers FOR EACH ROW WHEN (OLD.body <> NEW.body) EXECUTE FUNCTION look()
CREATE CONSTRAINT TRIGGER last AFTER INSERT OR UPDATE OR DELETE ON pages INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION look()
INSERT INTO papers VALUES (1, 0, long_text(1)); INSERT INTO pages VALUES (1, 0, long_text(2))
UPDATE papers SET n = 1
UPDATE papers SET n = 7
SELECT md5(body) FROM papers
UPDATE papers SET n = 8, body = 'short' RETURNING md5(body)
INSERT INTO papers VALUES (1, 0, long_text(3)) ON CONFLICT (id) DO UPDATE SET n = 2, body = excluded.body
INSERT INTO papers VALUES (1, 0, long_text(4)) ON CONFLICT (id) DO UPDATE SET n = 7
UPDATE papers SET id = 2, n = 0; UPDATE pages SET n = 1; UPDATE pages SET body = long_text(5)
SELECT md5(papers.body), md5(pages.body) FROM papers, pages
DROP TRIGGER early ON papers
UPDATE papers SET n = 3
MERGE INTO papers USING (VALUES (2)) v (id) ON papers.id = v.id WHEN MATCHED THEN UPDATE SET n = 4
DO $$DECLARE kept papers; BEGIN FOR kept IN TABLE papers LOOP DELETE FROM papers; ASSERT kept.body = long_text(7); END LOOP; END$$
SELECT what, was, becomes FROM seen ORDER BY id
-- A function follows the search path to a temporary table, unless its own path puts those last.
CREATE TABLE rates AS SELECT 1 AS rate
CREATE FUNCTION any_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN rate FROM rates; END'
CREATE FUNCTION true_rate() RETURNS int SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE plpgsql AS 'BEGIN RETURN any_rate(); END'
SELECT any_rate(), true_rate()
CREATE TEMP TABLE rates AS SELECT 'x' AS other, 2 AS rate
SELECT any_rate(), true_rate()
DROP TABLE rates
SELECT any_rate(), true_rate()
DO $$BEGIN CREATE TEMP TABLE rates AS SELECT 3 AS rate; PERFORM any_rate() / 0; EXCEPTION WHEN division_by_zero THEN ASSERT any_rate() = 1; END$$
CREATE TEMP TABLE drafts (n int, body text); CREATE TRIGGER early BEFORE INSERT ON drafts FOR EACH ROW EXECUTE FUNCTION look()
INSERT INTO drafts VALUES (7) RETURNING md5(body)
DROP FUNCTION look CASCADE
INSERT INTO drafts VALUES (7) RETURNING md5(body)
CREATE FUNCTION first_draft() RETURNS drafts LANGUAGE sql AS 'TABLE drafts' -- 0A000
CREATE FUNCTION pg_temp.fleeting() RETURNS int LANGUAGE sql AS 'SELECT 1'
-- CREATE TABLE AS is using its new table.
CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN 0; END'
CREATE TABLE filled AS SELECT run('CREATE UNIQUE INDEX IF NOT EXISTS once ON filled (run)') FROM generate_series(1, 3)
CREATE TABLE filled AS SELECT run('ALTER TABLE filled ALTER run TYPE text')
CREATE TEMP TABLE filled AS SELECT run('DROP TABLE filled')
SELECT run('TRUNCATE filled') INTO filled
CREATE TABLE filled AS SELECT run('INSERT INTO filled VALUES (1)') FROM generate_series(1, 3)
TABLE filled
-- So is ALTER TABLE.
CREATE FUNCTION quietly(command text) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN run(command); END'
ALTER TABLE filled ADD more int DEFAULT quietly('CREATE INDEX ON filled (run)')
ALTER TABLE filled ADD more int DEFAULT quietly('DROP TABLE filled')
ALTER TABLE filled ADD more int DEFAULT quietly('SELECT 1')
CREATE TABLE parted (n int) PARTITION BY LIST (n)
CREATE TABLE part PARTITION OF parted FOR VALUES IN (run('DROP TABLE parted')) -- 0A000
