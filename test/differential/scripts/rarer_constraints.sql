CREATE UNLOGGED TABLE n (id int PRIMARY KEY, a int, b text, UNIQUE NULLS NOT DISTINCT (a, b))
INSERT INTO n VALUES (1, NULL, NULL), (2, 1, NULL), (3, NULL, 'x')
INSERT INTO n VALUES (4, 1, NULL)
UPDATE n SET b = NULL WHERE id = 3
INSERT INTO n VALUES (4, 1, NULL) ON CONFLICT (a, b) DO UPDATE SET a = 2 RETURNING *
INSERT INTO n VALUES (4, NULL, NULL), (5, 1, NULL) ON CONFLICT DO NOTHING RETURNING *
SELECT * FROM n WHERE a IS NULL ORDER BY a, b
CREATE UNIQUE INDEX ON n (a) NULLS NOT DISTINCT
DELETE FROM n WHERE id = 1
CREATE UNIQUE INDEX CONCURRENTLY only_a ON n (a) NULLS NOT DISTINCT
INSERT INTO n VALUES (1, NULL, NULL)
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'n'::regclass
SELECT indnullsnotdistinct, pg_get_indexdef(indexrelid, 0, true) FROM pg_index WHERE indrelid = 'n'::regclass
ALTER TABLE n ADD CONSTRAINT adopted UNIQUE USING INDEX only_a
DROP INDEX adopted
ALTER TABLE n ADD UNIQUE USING INDEX adopted
ALTER TABLE n ADD UNIQUE USING INDEX absent
ALTER TABLE n DROP CONSTRAINT adopted
CREATE TABLE keyless (a int, b int)
INSERT INTO keyless VALUES (2, 1), (1, 2)
CREATE UNIQUE INDEX future_key ON keyless (a)
ALTER TABLE keyless ADD PRIMARY KEY USING INDEX future_key
INSERT INTO keyless VALUES (NULL, 1)
INSERT INTO keyless VALUES (1, 1)
SELECT indexname FROM pg_indexes WHERE tablename = 'keyless'

CREATE TABLE parent (tenant int, id int, PRIMARY KEY (tenant, id))
CREATE TABLE child (tenant int NOT NULL, parent int, CONSTRAINT up FOREIGN KEY (tenant, parent) REFERENCES parent ON DELETE SET NULL (parent))
CREATE TABLE wrong (a int, b int, c int, FOREIGN KEY (a, b) REFERENCES parent ON DELETE SET NULL (c))
ALTER TABLE child ALTER CONSTRAINT up DEFERRABLE INITIALLY DEFERRED
INSERT INTO child VALUES (1, 1); INSERT INTO parent VALUES (1, 1)
DELETE FROM parent
SELECT * FROM child
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'child'::regclass
ALTER TABLE parent ALTER CONSTRAINT parent_pkey DEFERRABLE

CREATE TABLE kept (id int PRIMARY KEY, note text)
CREATE RULE no_change AS ON UPDATE TO kept DO INSTEAD NOTHING
CREATE RULE no_change AS ON DELETE TO kept DO INSTEAD NOTHING
CREATE OR REPLACE RULE no_loss AS ON DELETE TO kept DO INSTEAD NOTHING
INSERT INTO kept VALUES (1, ' A')
UPDATE kept SET note = 'b' WHERE id = 1
DELETE FROM kept
DELETE FROM kept RETURNING id
INSERT INTO kept VALUES (1, 'c') ON CONFLICT (id) DO UPDATE SET note = 'c'
SELECT * FROM kept
SELECT rulename, ev_type, is_instead, pg_get_ruledef(oid, true) FROM pg_rewrite WHERE ev_class = 'kept'::regclass
DROP RULE no_change ON kept
DROP RULE no_change ON kept
DROP RULE IF EXISTS no_change ON kept
UPDATE kept SET note = ' B' WHERE id = 1

CREATE FUNCTION plain(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(btrim(t))'
CREATE UNIQUE INDEX by_plain ON kept (plain(note))
INSERT INTO kept VALUES (2, 'b ')
SELECT id FROM kept WHERE plain(note) = 'b'
SELECT pg_get_indexdef('by_plain'::regclass, 0, true)
DROP FUNCTION plain
DROP FUNCTION plain CASCADE
INSERT INTO kept VALUES (2, 'b ')
DROP EXTENSION IF EXISTS absent
CREATE RULE other AS ON INSERT TO kept DO ALSO DELETE FROM n -- 0A000
