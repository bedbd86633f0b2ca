-- Partial, expression and INCLUDE indexes.
CREATE TYPE state AS ENUM ('open', 'done')
CREATE TABLE t (id int PRIMARY KEY, email varchar(40), gone timestamptz, s state, n int, meta jsonb, live boolean)
INSERT INTO t VALUES (1, 'A@x', NULL, 'open', 1, '{"k": "v"}', true), (2, 'a@X', '2020-01-01', 'done', 0, '{}', false), (3, NULL, NULL, 'open', 5, NULL, NULL)
CREATE UNIQUE INDEX ON t (lower(email))
CREATE UNIQUE INDEX ON t (lower((email)::text)) WHERE gone IS NULL
CREATE INDEX ON t ((meta ->> 'k') DESC, n) INCLUDE (email) WHERE s = 'open' AND n > 0
CREATE INDEX ON t ((10 / n))
CREATE INDEX tenth ON t ((10 / n), (n + 1)) WHERE n <> 0
CREATE INDEX ON t (email varchar_pattern_ops)
CREATE INDEX ON t USING hash (n)
CREATE INDEX search ON t USING gin (meta jsonb_path_ops)
CREATE INDEX IF NOT EXISTS search ON t USING gin (meta)
CREATE UNIQUE INDEX ON t USING gin (meta)
CREATE INDEX ON t USING magic (n)
CREATE INDEX ON t (n) WHERE gone > now()
CREATE INDEX ON t ((gone::date))
CREATE INDEX ON t ((random()))
CREATE INDEX ON t ((sum(n)))
CREATE INDEX ON t (n) WHERE n
CREATE INDEX ON t (n) WHERE n IN (SELECT 1)
CREATE INDEX ON t (n) INCLUDE (nothing)
CREATE INDEX recent ON t (n) WHERE gone > '2019-01-01' AND live
ALTER TABLE t ADD UNIQUE (n) INCLUDE (s, live)
SELECT pg_get_indexdef(indexrelid), indkey, indnatts, indnkeyatts, pg_get_expr(indpred, indrelid), pg_get_expr(indexprs, indrelid), pg_get_indexdef(indexrelid, 2, true) FROM pg_index WHERE indrelid = 't'::regclass
SELECT pg_get_constraintdef(oid), conkey FROM pg_constraint WHERE conrelid = 't'::regclass
INSERT INTO t (id, email) VALUES (4, 'a@x')
INSERT INTO t (id, email, gone) VALUES (4, 'a@x', now())
UPDATE t SET gone = NULL WHERE id = 2
INSERT INTO t (id, email) VALUES (5, 'a@x') ON CONFLICT (lower(email)) DO NOTHING
INSERT INTO t (id, email) VALUES (5, 'a@x') ON CONFLICT (lower(email)) WHERE gone IS NULL DO NOTHING
INSERT INTO t (id, email) VALUES (5, 'a@x'), (6, NULL) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO t AS o (id, email, n) VALUES (5, 'a@x', 7) ON CONFLICT (lower(email)) WHERE o.gone IS NULL AND true DO UPDATE SET n = excluded.n RETURNING id, n
INSERT INTO t (id, email, gone) VALUES (5, 'a@x', '2021-01-01') ON CONFLICT (lower(email)) WHERE gone IS NULL DO UPDATE SET n = 99 RETURNING id, n
SELECT id FROM t WHERE lower(email) = 'a@x'
SELECT id FROM t WHERE lower(email) = 'a@x' AND gone IS NULL
SELECT id FROM t WHERE meta ->> 'k' = 'v' AND s = 'open' AND n >= 1
SELECT id FROM t WHERE meta @> '{"k": "v"}'
ALTER TABLE t RENAME email TO address
ALTER TABLE t ALTER n TYPE numeric
SELECT id FROM t WHERE 10 / n = 2 AND n <> 0
ALTER TABLE t ALTER n TYPE text
ALTER TABLE t ALTER address TYPE text
ALTER TABLE t DROP live
SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 't'::regclass
INSERT INTO t (id, address) VALUES (9, 'A@X')
CREATE INDEX by_cast ON t (id) WHERE 'open'::state IS NOT NULL
DROP TYPE state CASCADE
DROP INDEX search
ALTER TABLE t DROP gone
SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 't'::regclass
REINDEX INDEX t_pkey
REINDEX INDEX CONCURRENTLY tenth
REINDEX TABLE t
REINDEX TABLE tenth
REINDEX INDEX nothing
SELECT id FROM t WHERE 10 / n = 2 AND n <> 0
-- ctid tells rows apart.
CREATE TABLE d (a int, b int)
INSERT INTO d VALUES (1, 1), (2, 2), (2, 3)
SELECT x.b, y.b FROM d x LEFT JOIN d y ON x.a = y.a AND x.ctid <> y.ctid
SELECT ctid FROM d, t
SELECT a FROM d GROUP BY a HAVING ctid IS NULL
DELETE FROM d WHERE ctid IN (SELECT ctid FROM d WHERE b = 1 LIMIT 1)
SELECT max(ctid) IS NULL FROM d -- 0A000
SELECT ctid FROM d -- 0A000
SELECT a FROM d ORDER BY ctid -- 0A000
SELECT xmin FROM d -- 0A000
DELETE FROM d WHERE ctid NOT IN (SELECT max(ctid) FROM d WHERE b < 3 GROUP BY a) RETURNING *
-- An index keeps its entries when a name in its function's body gets an overload.
CREATE TABLE login (name varchar); CREATE FUNCTION folded(v varchar) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(v)'
CREATE UNIQUE INDEX ON login (folded(name)); INSERT INTO login VALUES ('Ann')
CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1::text'
INSERT INTO login VALUES ('ann')
SELECT folded(name), folded(name) = 'Ann' FROM login
