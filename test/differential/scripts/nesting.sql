-- Correlated subqueries, UNION, WITH, writes with joins, and OR and IS NULL through indexes, in odd combinations.
CREATE TABLE a (id int PRIMARY KEY, u int UNIQUE, g int, s text, n numeric(10,2))
CREATE INDEX ON a (g DESC, s)
CREATE TABLE b (k int, v int, w text)
CREATE INDEX ON b (k)
CREATE TABLE c (x int, y int, z int, PRIMARY KEY (x, y))
CREATE UNIQUE INDEX ON c (z, y)
INSERT INTO a SELECT i, CASE WHEN i % 3 > 0 THEN 100 - i END, CASE WHEN i % 5 > 0 THEN i % 4 END, CASE WHEN i % 7 > 0 THEN 's' || i % 3 END, i / 3.0 FROM generate_series(1, 60) i
INSERT INTO b SELECT CASE WHEN i % 6 > 0 THEN i % 20 END, i, 'w' || i FROM generate_series(1, 50) i
INSERT INTO c SELECT i / 5, i % 5, CASE WHEN i % 2 = 0 THEN i END FROM generate_series(1, 40) i
SELECT id FROM a WHERE u IS NULL ORDER BY id DESC LIMIT 4
SELECT id, s FROM a WHERE u IS NULL ORDER BY s, id LIMIT 9
SELECT min(id), max(id) FROM a WHERE u IS NULL
SELECT max(s), min(s) FROM a WHERE g IS NULL
SELECT max(u) FROM a WHERE u IS NULL
SELECT * FROM a WHERE u IS NULL AND u = 98
SELECT * FROM a WHERE u IS NULL AND u > 3
SELECT * FROM a WHERE g IS NULL AND s IS NULL
SELECT * FROM a WHERE g IN (1, 2, NULL) AND s IS NULL ORDER BY g, id
SELECT * FROM c WHERE z IS NULL AND y = 3 ORDER BY x DESC
SELECT * FROM c WHERE z IS NULL AND y IN (1, 3) ORDER BY y DESC, x DESC
SELECT a.id, b.v FROM a LEFT JOIN b ON b.k = a.id WHERE b.k IS NULL
SELECT a.id, b.v FROM a LEFT JOIN b ON b.k IS NULL AND b.v = a.id
SELECT a.id, b.v FROM b RIGHT JOIN a ON b.k = a.id OR b.k = a.g WHERE b.k IS NULL OR b.k = 3
SELECT a.id, b.v FROM b JOIN a ON a.id = b.k OR a.u = b.v + 40 OR a.u IS NULL AND b.v = 1
SELECT a.id, b.v FROM b LEFT JOIN a ON (a.id = b.k OR a.u = b.v + 40) AND a.g = 1 AND b.v > 9
SELECT count(*) FROM a WHERE id = 3 OR id = 3 OR u IS NULL OR g = 1 OR id IN (1, 2, 3)
SELECT id FROM a WHERE (id = 1 OR g = 2) AND (u = 98 OR g = 1 OR g = 2) ORDER BY id LIMIT 5
SELECT min(id), max(u) FROM a WHERE id = 7 OR g = 2
SELECT id FROM a WHERE id = (SELECT max(k) FROM b) OR g = (SELECT min(k) FROM b WHERE v = a.id)
SELECT id, (SELECT sum(v) FROM b WHERE k = a.id) FROM a
SELECT id, (SELECT max(v) FROM b WHERE k = a.g), (SELECT min(k) FROM b WHERE k > a.id) FROM a
SELECT g, count(*), (SELECT count(*) FROM b WHERE k = a.g) FROM a GROUP BY g
SELECT g, (SELECT count(*) FROM b WHERE k = a.id) FROM a GROUP BY g
SELECT id, (SELECT count(*) FROM b WHERE k = a.g) FROM a GROUP BY id
SELECT g + 1, (SELECT count(*) FROM b WHERE k = a.g + 1) FROM a GROUP BY g + 1
SELECT g FROM a GROUP BY g HAVING count(*) > (SELECT count(*) * 4 FROM b WHERE k = a.g)
SELECT sum((SELECT count(*) FROM b WHERE k = a.g)) FROM a
SELECT (SELECT count(*) FROM b WHERE k = a.g) q, count(*) FROM a GROUP BY 1
SELECT id, (SELECT count(*) FROM b WHERE a.id > 30) FROM a
SELECT id, (SELECT a.id + count(*) FROM b WHERE k = 1) FROM a
SELECT id, (SELECT a.id + k FROM b WHERE k = 1 GROUP BY k) FROM a
SELECT id, (SELECT a.id + sum(v) FROM b WHERE k = a.g GROUP BY k HAVING sum(v) > a.id) FROM a
SELECT id, (SELECT min(k) + a.id FROM b) FROM a
SELECT id, (SELECT v FROM b ORDER BY abs(v - a.id), v LIMIT 1 OFFSET a.g) FROM a
SELECT id, (SELECT count(*) FROM b b1 LEFT JOIN b b2 ON b2.v = b1.v AND a.id > 30 WHERE b2.v IS NULL) FROM a
SELECT id, (SELECT count(t.i) FROM b LEFT JOIN (SELECT a.id i, k FROM b WHERE v < 5) t ON t.k = b.k) FROM a
SELECT id, (SELECT count(*) FROM b b1 JOIN b b2 ON b2.v = b1.v + a.g WHERE b2.v > a.id) FROM a
SELECT id, (SELECT count(*) FROM b WHERE v IN (a.id, a.g, 7)) FROM a
SELECT id, (SELECT count(*) FROM b WHERE k IN (a.id, a.g, 7)) FROM a
SELECT id, (SELECT count(*) FROM b WHERE w LIKE 'w' || a.g || '%') FROM a
SELECT id, (SELECT count(*) FROM b WHERE k IN (SELECT x FROM c WHERE y = a.g)) FROM a
SELECT id, (SELECT count(*) FROM b WHERE k = (SELECT max(x) FROM c WHERE y = a.g)) FROM a
SELECT id, (SELECT count(*) FROM b WHERE EXISTS (SELECT FROM c WHERE x = b.k AND y = a.g)) FROM a
SELECT id FROM a WHERE g NOT IN (SELECT k FROM b WHERE v > a.id)
SELECT id FROM a WHERE g > ALL (SELECT k FROM b WHERE v = a.id)
SELECT id FROM a WHERE id = (SELECT max(id) FROM a a2 WHERE a2.g = a.g)
SELECT id FROM a WHERE id IN (SELECT v FROM b WHERE k = a.g)
SELECT id, (SELECT sum(i) FROM generate_series(1, a.id) i), (SELECT count(*) FROM unnest(ARRAY[a.id, a.g]) e WHERE e > 1) FROM a
SELECT id, (SELECT sum(x) FROM (VALUES (a.id), (a.g)) t (x)), (SELECT a.s), (SELECT a.s || 'x' WHERE a.g = 1) FROM a
SELECT id, (SELECT count(DISTINCT k + a.g) FROM b), (SELECT count(*) FROM (SELECT k FROM b WHERE v < a.id UNION SELECT a.g) t) FROM a
SELECT a.id, b.v FROM a LEFT JOIN b ON b.k = a.id WHERE EXISTS (SELECT FROM c WHERE x = b.k) OR b.k IS NULL AND a.id > 55
SELECT a.id, b.v FROM a LEFT JOIN b ON b.k = a.id AND EXISTS (SELECT FROM c WHERE x = b.k AND y = a.g)
SELECT k, (SELECT count(*) FROM c WHERE x = k) FROM b JOIN (SELECT id k FROM a) t USING (k)
SELECT id FROM a ORDER BY (SELECT max(v) FROM b WHERE k = a.id), id LIMIT 25
SELECT DISTINCT (SELECT max(w) FROM b WHERE k = a.g) FROM a
SELECT 1 UNION SELECT 1.0 UNION ALL SELECT NULL
SELECT n FROM a UNION SELECT k FROM b ORDER BY 1 DESC LIMIT 7
SELECT s FROM a UNION SELECT 'x' UNION SELECT NULL
SELECT NULL UNION SELECT NULL UNION SELECT 1
SELECT count(*), '5' FROM a UNION SELECT 60, 5
SELECT id FROM a UNION ALL SELECT k FROM b ORDER BY u
SELECT a.id, t.x FROM a LEFT JOIN (SELECT 1 x UNION SELECT '2') t ON t.x = a.id
WITH t AS (SELECT g, count(*) n FROM a GROUP BY g) SELECT * FROM t t1 JOIN t t2 ON t1.n = t2.n
WITH a AS (SELECT id FROM a WHERE id < 3), b AS (SELECT id + 1 id FROM a) SELECT *, (SELECT count(*) FROM b WHERE b.id > a.id) FROM a
WITH t AS (SELECT ARRAY[id, g] r FROM a) SELECT * FROM t
WITH t AS (SELECT 'x' r, NULL q) SELECT r || 'y', q FROM t
WITH t AS (SELECT id FROM a WHERE false) SELECT count(*) FROM b LEFT JOIN t ON true
WITH d AS (DELETE FROM b WHERE k = 1 RETURNING *) INSERT INTO b SELECT k + 100, v, w FROM d RETURNING *
WITH d AS (UPDATE a SET g = g + 1 WHERE id < 9 RETURNING id, g) SELECT d.g, a.g FROM d JOIN a USING (id)
WITH d AS (UPDATE a SET n = n + 1 WHERE id = 1) UPDATE a SET n = n - 1 WHERE id = 2 RETURNING *
WITH d AS (DELETE FROM a WHERE id = 60 RETURNING *) INSERT INTO a SELECT * FROM d RETURNING *
WITH i AS (INSERT INTO a VALUES (61) RETURNING id) UPDATE a SET g = 9 FROM i WHERE a.id = i.id
WITH i AS (UPDATE a SET g = 3 WHERE id = 5 RETURNING id) INSERT INTO a SELECT id FROM i ON CONFLICT (id) DO UPDATE SET g = 5
WITH i AS (INSERT INTO a VALUES (7) ON CONFLICT (id) DO UPDATE SET g = 8 RETURNING id) DELETE FROM a USING i WHERE a.id = i.id
SELECT * FROM a
UPDATE a SET g = t.v FROM (SELECT k, max(v) v FROM b GROUP BY k) t WHERE t.k = a.id RETURNING *
UPDATE a SET s = 'hit' FROM b WHERE b.k = a.id RETURNING a.id
UPDATE a SET g = o.g, s = o.s FROM a o WHERE o.id = a.id + 1 RETURNING a.*
UPDATE a SET id = a.id + 1000 FROM b WHERE b.v = a.g RETURNING a.id
UPDATE b SET v = b.v + 1 FROM c WHERE c.x = b.k RETURNING b.*
UPDATE b SET w = a.s FROM a LEFT JOIN c ON c.z = a.id WHERE a.id = b.k AND c.z IS NULL RETURNING b.*, c.z
UPDATE a SET n = (SELECT sum(v) FROM b WHERE k = a.id) WHERE g = 1 OR u IS NULL RETURNING id, n, (SELECT count(*) FROM b WHERE v < a.n)
UPDATE a SET g = t.g FROM unnest(ARRAY[21, 22, 23], ARRAY[5, 6]) t (id, g) WHERE a.id = t.id RETURNING *
UPDATE a SET g = 2 WHERE g = 1 OR g = 2 OR g = 3 RETURNING id
UPDATE a SET u = NULL WHERE u IS NULL OR u = 50 RETURNING id
UPDATE c SET z = z + 1000 WHERE z IS NULL AND y = 3
DELETE FROM c WHERE z IS NULL AND y = 1 RETURNING *
DELETE FROM b USING b o WHERE o.k = b.k AND o.v < b.v RETURNING b.*
DELETE FROM a WHERE NOT EXISTS (SELECT FROM b WHERE k = a.id) AND id > 50
INSERT INTO a VALUES (30) ON CONFLICT (id) DO UPDATE SET g = (SELECT count(*) FROM b WHERE v > excluded.id AND k <> a.id) RETURNING *
SELECT * FROM a
SELECT * FROM b
SELECT * FROM c
