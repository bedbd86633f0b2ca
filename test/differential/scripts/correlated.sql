CREATE TABLE t (id int PRIMARY KEY, a int, b numeric, word varchar(5), list int[])
INSERT INTO t SELECT i, nullif(i % 7, 3), round(i % 3, i % 2), nullif('w' || i % 4, 'w0'), ARRAY[i % 2] FROM generate_series(1, 900) i
CREATE TABLE u (id int PRIMARY KEY, n bigint, word text, list int[], twice bigint GENERATED ALWAYS AS (n * 2) STORED)
INSERT INTO u SELECT i, i FROM generate_series(1, 9) i
CREATE INDEX ON u (n)
CREATE SEQUENCE s

-- WITH TIES
SELECT a FROM t ORDER BY a FETCH FIRST 2 ROWS WITH TIES
SELECT count(*), sum(id) FROM (SELECT id FROM t ORDER BY a DESC FETCH FIRST ROW WITH TIES) x
SELECT count(*) FROM (SELECT id FROM t ORDER BY b, word OFFSET 70 FETCH NEXT 6 ROWS WITH TIES) x
SELECT count(*), sum(id) FROM (SELECT id FROM t ORDER BY b FETCH FIRST 300 ROWS WITH TIES) x
SELECT count(*), sum(n) FROM (SELECT (SELECT n FROM u WHERE u.id = t.a) FROM t ORDER BY id / 10 FETCH FIRST 10 ROWS WITH TIES) x
SELECT count(*) FROM (SELECT * FROM t ORDER BY a FETCH FIRST 1 ROW WITH TIES) x WHERE a > 0 OR id < 50
SELECT id FROM t ORDER BY id FETCH FIRST 3 ROWS WITH TIES
SELECT id FROM t ORDER BY a FETCH FIRST 0 ROWS WITH TIES
SELECT id FROM t ORDER BY a OFFSET 900 FETCH FIRST 1 ROW WITH TIES
SELECT id FROM t WHERE id = 4 ORDER BY a FETCH FIRST 1 ROW WITH TIES
SELECT count(*) FROM t GROUP BY a ORDER BY 1 DESC FETCH FIRST 1 ROW WITH TIES
SELECT count(*) FROM (SELECT DISTINCT a, word FROM t ORDER BY a FETCH FIRST 5 ROWS WITH TIES) x
SELECT count(*) FROM (SELECT DISTINCT ON (a, word) id FROM t ORDER BY a FETCH FIRST 5 ROWS WITH TIES) x
SELECT id, generate_series(1, 3) FROM u ORDER BY id FETCH FIRST 4 ROWS WITH TIES
SELECT id FROM u UNION ALL SELECT id FROM t ORDER BY 1 FETCH FIRST 3 ROWS WITH TIES
SELECT n / 4 FROM u ORDER BY n / 4 FETCH FIRST 1 ROW WITH TIES FOR UPDATE
SELECT u.id, count(*) FROM u, LATERAL (SELECT 1 FROM t WHERE a = u.id ORDER BY word FETCH FIRST (u.id * 9) ROWS WITH TIES) l GROUP BY 1
SELECT id FROM u WHERE id IN (SELECT a FROM t ORDER BY word FETCH FIRST 1 ROW WITH TIES) ORDER BY 1
SELECT id FROM u WHERE EXISTS (SELECT FROM t WHERE a = u.id ORDER BY word FETCH FIRST 1 ROW WITH TIES) ORDER BY 1
SELECT (SELECT a FROM t ORDER BY a FETCH FIRST 1 ROW WITH TIES)
SELECT id FROM t FETCH FIRST 1 ROW WITH TIES
SELECT id FROM t ORDER BY a FETCH FIRST NULL ROWS WITH TIES
SELECT id FROM t ORDER BY a FETCH FIRST -1 ROWS WITH TIES
SELECT id FROM u ORDER BY id FETCH FIRST (NULL + 1) ROWS WITH TIES
SELECT id FROM t ORDER BY a FETCH FIRST 1 ROW WITH TIES FOR UPDATE SKIP LOCKED
CREATE VIEW leaders AS SELECT id FROM t ORDER BY a DESC NULLS LAST FETCH FIRST 2 ROWS WITH TIES
SELECT count(*), min(id), max(id), pg_get_viewdef('leaders') LIKE '%WITH TIES%' FROM leaders

-- SET (a, b) = (SELECT ...)
UPDATE u SET (n, word) = (SELECT count(*), max(word) FROM t WHERE a = u.id) RETURNING *
UPDATE u SET (list, word, n) = (SELECT list, word, b FROM t WHERE t.id = u.id * 150) RETURNING *
UPDATE u SET (n, word) = (SELECT u.n + 1, 'x' || u.n) WHERE id = 2 RETURNING *
UPDATE u SET (word, list) = (SELECT 'y', ARRAY[u.id]) WHERE id = 3
UPDATE u SET (word) = (SELECT 7), (n, id) = (SELECT id, id + 100), list = DEFAULT WHERE id = 9 RETURNING *
UPDATE u SET (n, word) = (SELECT v, v FROM nextval('s') v WHERE u.id > 0) WHERE id = 1 RETURNING *
UPDATE u SET (n, word) = (SELECT v, v FROM nextval('s') v) WHERE id IN (4, 5) RETURNING *
UPDATE u SET (n, word) = (SELECT t.a, u.n) FROM t WHERE t.id = u.id + 1 RETURNING u.*
UPDATE u SET (n, word) = (SELECT a, word FROM t)
UPDATE u SET (n, word) = (SELECT a, word FROM t) WHERE id = 77
UPDATE u SET (n, word) = (SELECT 1)
UPDATE u SET (n, word) = (SELECT 1, 2, 3)
UPDATE u SET (n, n) = (SELECT 1, 2)
UPDATE u SET (n, word) = (SELECT 'x'::text, 2)
UPDATE u SET (n, twice) = (SELECT 1, 2)
UPDATE u SET (id, n) = (SELECT 1, 2 WHERE false)
INSERT INTO u VALUES (1, 40), (2, 50), (20, 60) ON CONFLICT (id) DO UPDATE SET (n, word) = (SELECT excluded.n + u.id, u.n) RETURNING *
INSERT INTO u VALUES (3, 40) ON CONFLICT (id) DO UPDATE SET (n, word) = (SELECT a, word FROM t WHERE id = excluded.n)
MERGE INTO u USING t ON t.id = u.id + 3 WHEN MATCHED AND u.id > 5 THEN UPDATE SET (n, list) = (SELECT t.a + u.id, t.list)
SELECT * FROM u
SELECT id, n FROM u WHERE n > 0

-- Arguments that repeat
SELECT id, (SELECT b::text || count(*) FROM u WHERE u.id > b) FROM t WHERE id < 30
SELECT id, EXISTS (SELECT FROM u WHERE n IS NOT DISTINCT FROM a), ARRAY(SELECT id FROM u WHERE id < a ORDER BY 1) FROM t ORDER BY 1
SELECT count(DISTINCT (SELECT nextval('s') WHERE a IS NULL)) FROM t
SELECT count(DISTINCT l.v) FROM t, LATERAL (SELECT nextval('s') + 0 * a AS v) l WHERE l.v = l.v
SELECT set_config('my.id', id::text, true), (SELECT current_setting('my.id') || a) FROM t WHERE id < 30
SELECT (SELECT current_setting('my.id') || a), set_config('my.id', id::text, true) FROM t WHERE id < 30
SELECT t.id, l.* FROM t LEFT JOIN LATERAL (SELECT id, word FROM u WHERE id > a ORDER BY id LIMIT 3) l ON l.id > t.id % 9 WHERE l.id IS NULL ORDER BY 1
SELECT o.id, (WITH w AS (SELECT o.id AS v) SELECT sum((SELECT v + a FROM w)) FROM t) FROM u o
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT l.n FROM u, LATERAL (SELECT r.n + u.id AS n FROM r WHERE r.n < 5 OFFSET 0) l WHERE u.id = 1) SELECT * FROM r
SELECT (SELECT id FROM u WHERE id < a) FROM t
CREATE FUNCTION twice_over() RETURNS SETOF numeric LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..2 LOOP RETURN NEXT (SELECT sum((SELECT n + i FROM u WHERE id = a)) FROM t); UPDATE u SET n = n + 1; END LOOP; END $$
SELECT * FROM twice_over()

-- LATERAL without FROM
SELECT t.id, l.*, m.* FROM t, LATERAL (SELECT a + 1 AS x, word, 5 AS five) l JOIN LATERAL (SELECT x * x AS y) m ON y > 9 WHERE id < 30
SELECT * FROM u JOIN LATERAL (SELECT u.id % 3 AS id, 1 AS one) l USING (id)
SELECT l::text, to_jsonb(l) FROM u CROSS JOIN LATERAL (SELECT n, -n) l (p, q)
SELECT count(*) FROM t, LATERAL (SELECT 12 / a AS x) l WHERE a <> 0 AND x > 2
SELECT x, y, count(*) FROM t, LATERAL (SELECT a AS x, a + 1 AS y OFFSET 0) l GROUP BY ROLLUP (x, y)
SELECT x, y, count(*) FROM t, LATERAL (SELECT a AS x, a + 1 AS y) l GROUP BY ROLLUP (x, y)
CREATE VIEW next_a AS SELECT a AS x, a + 1 AS y, a AS z FROM t
SELECT x, y, z, count(*) FROM next_a GROUP BY CUBE (x, y, z)
SELECT five, x, (SELECT x + five), count(*) FROM t, LATERAL (SELECT a + 1 AS x, 5 AS five) l GROUP BY five, x
SELECT u.id, l.x FROM u LEFT JOIN (t CROSS JOIN LATERAL (SELECT coalesce(t.a, 0) AS x) l) ON t.id = u.id * 200
SELECT u.id, l.x FROM t CROSS JOIN LATERAL (SELECT coalesce(t.a, 0) AS x) l RIGHT JOIN u ON t.id = u.id * 200
SELECT count(x), count(*) FROM t CROSS JOIN LATERAL (SELECT coalesce(t.a, 0) AS x) l FULL JOIN u ON t.id = u.id * 200
SELECT u.id, l.x FROM u LEFT JOIN t ON t.id = u.id * 200, LATERAL (SELECT coalesce(t.a, -1) AS x) l WHERE x < 2
SELECT u.id, x, t.id FROM u, LATERAL (SELECT u.id * 200 AS x) l LEFT JOIN t ON t.id = x
SELECT u.id, x FROM u LEFT JOIN LATERAL (SELECT coalesce(n, 0) AS x) l ON u.id > 4
SELECT u.id, o.id, l.* FROM u o, u LEFT JOIN LATERAL (SELECT 1, a FROM t WHERE t.id = o.id * 150 + u.id) l ON true
SELECT u.id, l.* FROM u LEFT JOIN LATERAL (SELECT 1, coalesce(a, 0) FROM t WHERE t.id = u.id * 150 AND u.n > 3) l ON u.id <> 2

-- Whole rows that an outer join may lack
CREATE TABLE e (id int PRIMARY KEY, owner int, note text)
INSERT INTO e VALUES (1, 1, 'a'), (2, 1, NULL), (3, 2, NULL), (4, NULL, NULL)
CREATE VIEW notes AS SELECT e.note, t.word FROM e LEFT JOIN t ON t.id = e.owner
SELECT u.id, json_agg(e ORDER BY e.id), count(e.*), count(e), jsonb_agg(e.* ORDER BY e.id) FROM u LEFT JOIN e ON owner = u.id GROUP BY 1 ORDER BY 1
SELECT u.id, e, e::text, e IS NULL, e IS NOT NULL, e.* IS NULL, ROW(e.*), (e).note, to_jsonb(e), json_build_object('e', e) FROM u LEFT JOIN e ON owner = u.id
SELECT u.id, row_to_json(x), x::text, x IS NULL FROM u LEFT JOIN LATERAL (SELECT note FROM e WHERE owner = u.id) x ON true
SELECT u.id, row_to_json(x) FROM u LEFT JOIN LATERAL (SELECT note FROM e WHERE owner = u.id ORDER BY id DESC LIMIT 1) x ON true ORDER BY 1
SELECT u.id, to_json(x) FROM (SELECT NULL::int AS nothing) x RIGHT JOIN u ON u.id = 2
SELECT u.id, to_json(v) FROM u LEFT JOIN notes v ON u.id = 2
SELECT to_json(e), to_json(x), to_json(t) FROM e FULL JOIN ((SELECT NULL::int AS k UNION ALL SELECT 2) x LEFT JOIN t ON t.id = k) ON k = owner
SELECT u.id, to_json(e), to_json(t) FROM u LEFT JOIN (e LEFT JOIN t ON t.id = e.owner) ON e.id = u.id
SELECT u.id, to_json(e), to_json(t) FROM u LEFT JOIN (t RIGHT JOIN e ON t.id = e.owner) ON e.id = u.id
SELECT u.id, (SELECT to_json(e)), l.j FROM u LEFT JOIN e ON owner = u.id, LATERAL (SELECT to_jsonb(e) AS j) l
SELECT u.id, to_json(e) FROM u LEFT JOIN e ON owner = u.id AND e::text <> '' WHERE e.id > 0
SELECT to_json(e), count(*) FROM u LEFT JOIN e ON owner = u.id GROUP BY e.id
SELECT u.id FROM u LEFT JOIN e ON owner = u.id WHERE EXISTS (SELECT FROM e o WHERE to_jsonb(o) = to_jsonb(e))
SELECT u.id, count(e.*) OVER (ORDER BY u.id) FROM u LEFT JOIN e ON owner = u.id WHERE e IS NULL OR u.id = 1 ORDER BY 1
SELECT u.id FROM u LEFT JOIN e ON owner = u.id WHERE e.id > 0 AND e IS NOT NULL
SELECT u.id FROM u LEFT JOIN (SELECT * FROM e) x ON owner = u.id WHERE x.id > 0 AND (x IS NULL OR (SELECT x::text) LIKE '%a%')
SELECT u.id FROM u FULL JOIN (t LEFT JOIN e ON owner = t.id) ON t.id = u.id WHERE e.id > 0 AND to_jsonb(e) ->> 'note' = 'a'
CREATE VIEW owned AS SELECT u.id, to_jsonb(e) AS entry FROM u LEFT JOIN e ON owner = u.id
SELECT * FROM owned
SELECT count(*) FROM u LEFT JOIN LATERAL (SELECT sum(id) FROM e WHERE owner = u.id) a ON true LEFT JOIN LATERAL (SELECT note FROM e WHERE id = u.id) b ON true LEFT JOIN LATERAL (SELECT id FROM e WHERE owner = u.id) c ON true

-- Ranks that end the reading
SELECT count(*) FROM (SELECT rank() OVER (ORDER BY a) AS n FROM t) x WHERE n <= 130
SELECT count(*) FROM (SELECT dense_rank() OVER (ORDER BY a DESC) AS n FROM t) x WHERE 3 > n
SELECT count(*) FROM (SELECT dense_rank() OVER (ORDER BY a DESC) AS n FROM t) x WHERE 3 < n
SELECT id FROM (SELECT id, dense_rank() OVER (ORDER BY a) AS n FROM t) x WHERE 2 = n ORDER BY id DESC LIMIT 3

-- Indexes with literals
CREATE TABLE document (id int PRIMARY KEY, data jsonb, state varchar(9), price numeric, is_open boolean, deleted date)
INSERT INTO document SELECT i, jsonb_build_object('a', i, 'b', i + 1), 's' || i % 3, round(1, i % 3), i % 2 = 0, CASE WHEN i % 5 = 0 THEN date '2020-01-01' END FROM generate_series(1, 500) i
CREATE INDEX ON document ((data ->> 'a'))
CREATE INDEX ON document (id) WHERE state = 's1' AND NOT is_open AND deleted IS NULL
CREATE INDEX ON document (id) WHERE price = 1 AND is_open
PREPARE member (text, text) AS SELECT id, $1 FROM document WHERE data ->> $1 = $2
EXECUTE member ('a', '7')
EXECUTE member ('b', '7')
EXECUTE member (NULL, '7')
EXECUTE member ('a', '8')
SET enable_seqscan = off
SELECT id, state, is_open, deleted FROM document WHERE state = 's1' AND NOT is_open AND deleted IS NULL
SELECT id, price, is_open FROM document WHERE price = 1 AND is_open
SELECT * FROM (SELECT 'd' AS kind, id FROM document UNION ALL SELECT 'e', -id FROM e) x ORDER BY id LIMIT 7
SELECT * FROM (SELECT 'd' AS kind, id FROM document UNION ALL SELECT 't', -id FROM t) x WHERE kind = 'd' ORDER BY id LIMIT 7
SELECT * FROM (SELECT 'd' AS kind, id FROM document UNION ALL SELECT 't', -id FROM t) x WHERE kind = 't' ORDER BY id LIMIT 7

-- NOT MATERIALIZED, and EXISTS that is compared
WITH o AS (SELECT * FROM e), e (k) AS NOT MATERIALIZED (SELECT e.id, o.owner FROM e JOIN o USING (id)) SELECT * FROM e a JOIN e b ON a.k = b.owner, LATERAL (WITH o AS (SELECT 1) SELECT count(*) FROM e, o WHERE k < a.k + b.k) l
WITH n AS NOT MATERIALIZED (SELECT nextval('s') AS v) SELECT a.v - b.v FROM n a, n b
SELECT (WITH n AS NOT MATERIALIZED (SELECT e.id + u.id AS v FROM e) SELECT sum(a.v * b.v) FROM n a, n b) FROM u
SELECT (WITH n AS NOT MATERIALIZED (SELECT id FROM e) SELECT sum(a.id * u.id + (SELECT max(id) FROM n WHERE id < a.id)) FROM n a) FROM u
WITH n AS NOT MATERIALIZED (SELECT id, owner FROM e) UPDATE e SET owner = (SELECT sum(owner) FROM n WHERE id <= e.id) WHERE id IN (SELECT id FROM n) RETURNING *
SELECT id FROM u WHERE EXISTS (SELECT FROM e WHERE owner = u.id) = true
SELECT id FROM u WHERE EXISTS (SELECT FROM e WHERE owner = u.id) = false
SELECT id FROM u WHERE EXISTS (SELECT FROM e WHERE owner = u.id) <> (1 = 2)
SELECT id FROM u WHERE EXISTS (SELECT FROM e WHERE owner = u.id) = (id > 1)
SELECT id FROM u WHERE EXISTS (SELECT FROM e WHERE owner = u.id) = NULL
