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
