CREATE TABLE g (id int PRIMARY KEY, debit int NOT NULL, credit int, net numeric(9, 1) GENERATED ALWAYS AS (debit - credit) STORED CHECK (net < 100), memo text)
CREATE UNIQUE INDEX ON g (net)
INSERT INTO g (id, debit, credit) VALUES (1, 5, 2), (2, 7, NULL) RETURNING *
INSERT INTO g VALUES (3, 9, 1, DEFAULT, 'x') RETURNING *
INSERT INTO g VALUES (4, 9, 2, 7)
INSERT INTO g VALUES (4, 9, 2, DEFAULT), (5, 9, 3, 6)
INSERT INTO g OVERRIDING SYSTEM VALUE VALUES (4, 9, 2, 7)
INSERT INTO g SELECT id + 10, debit, credit, net FROM g
INSERT INTO g VALUES (4, 4, 1)
INSERT INTO g VALUES (4, 400, 1)
UPDATE g SET debit = debit + 1 WHERE id = 1
UPDATE g SET credit = 0, net = DEFAULT WHERE id = 2 RETURNING *
UPDATE g SET net = 1
INSERT INTO g VALUES (1, 30, 1) ON CONFLICT (id) DO UPDATE SET debit = excluded.net RETURNING *
SELECT * FROM g WHERE net = 27
CREATE FUNCTION doubled() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.debit = NEW.debit * 2; NEW.net = 0; RETURN NEW; END $$
CREATE TRIGGER doubled BEFORE INSERT OR UPDATE ON g FOR EACH ROW EXECUTE FUNCTION doubled()
INSERT INTO g VALUES (6, 20, 1) RETURNING *
UPDATE g SET memo = 'y' WHERE id = 6 RETURNING *
DROP TRIGGER doubled ON g
ALTER TABLE g ADD loud text GENERATED ALWAYS AS (upper(memo)) STORED
ALTER TABLE g RENAME memo TO note
UPDATE g SET note = 'z' WHERE id = 1
SELECT * FROM g ORDER BY id
ALTER TABLE g ADD bad float8 GENERATED ALWAYS AS (random()) STORED
ALTER TABLE g ADD bad numeric GENERATED ALWAYS AS (net) STORED
ALTER TABLE g ADD bad int DEFAULT 1 GENERATED ALWAYS AS (id) STORED
ALTER TABLE g ALTER net SET DEFAULT 1
ALTER TABLE g ALTER net DROP DEFAULT
ALTER TABLE g ALTER debit TYPE bigint
ALTER TABLE g DROP note
SELECT attname, attgenerated, pg_get_expr(adbin, adrelid) FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 'g'::regclass
SELECT column_name::text, is_generated::text, generation_expression::text, column_default::text FROM information_schema.columns WHERE table_name = 'g'
CREATE TABLE bad (a int, b int GENERATED ALWAYS AS (a) STORED REFERENCES g ON UPDATE CASCADE)
CREATE TABLE bad (a int, b int GENERATED ALWAYS AS (a) STORED REFERENCES g ON DELETE SET NULL)
CREATE TABLE bare (first int, LIKE g, last int)
CREATE TABLE whole (LIKE g INCLUDING ALL)
INSERT INTO bare (id, debit, credit, net) VALUES (1, 1, 1, 500), (1, 1, 1, 500) RETURNING *
INSERT INTO whole VALUES (1, 5, 2) RETURNING *
INSERT INTO whole VALUES (2, 5, 2)
INSERT INTO whole VALUES (2, 500, 2)
SELECT indexname FROM pg_indexes WHERE tablename IN ('bare', 'whole')
ALTER TABLE g DROP note CASCADE
ALTER TABLE g ALTER net DROP EXPRESSION
UPDATE g SET net = 50, debit = 0 WHERE id = 1 RETURNING *
-- A stored value outlasts a change in what its expression gives, until it is computed again.
CREATE FUNCTION taxed(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 1'; CREATE TABLE receipt (net int, gross int GENERATED ALWAYS AS (taxed(net)) STORED)
INSERT INTO receipt VALUES (1); CREATE OR REPLACE FUNCTION taxed(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 2'; TABLE receipt
