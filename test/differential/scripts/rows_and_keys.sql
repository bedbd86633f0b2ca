-- A star in VALUES.
SELECT v.* FROM (SELECT 7 AS a, 8 AS b) t, LATERAL (VALUES (t.*, 9), (1, 2, 3)) v
SELECT to_json(v) FROM (SELECT 7 AS a) t, LATERAL (VALUES (t.*)) v
SELECT v.* FROM (SELECT 7 AS a, 8 AS b) t, LATERAL (VALUES (t.*), (1)) v
VALUES (1), (1, 2)
CREATE TABLE pair (a int, b int)
INSERT INTO pair VALUES (1), (1, 2)
INSERT INTO pair VALUES (1, 2), (1)
INSERT INTO pair VALUES (1, 2), (2, DEFAULT)

-- Whole rows with two columns of one name.
SELECT json_agg(s), jsonb_agg(s) FROM (SELECT sum(a), sum(b) FROM pair) s
SELECT s, row_to_json(s), ROW(s.*), (SELECT to_json(s)) FROM (SELECT * FROM pair x, pair y) s
SELECT s FROM pair LEFT JOIN (SELECT 1, 2) s ON a = 1
SELECT (s).* FROM (SELECT * FROM pair x, pair y) s
SELECT (s).a FROM (SELECT * FROM pair x, pair y) s
SELECT (r).f1 FROM (SELECT ROW(1, 2) AS r) s -- 0A000

-- Outputs that are written alike, as keys of grouping sets.
SELECT a AS p, a AS q, count(*) FROM pair GROUP BY GROUPING SETS ((p), (q))
SELECT a AS p, a AS q, grouping(a) FROM pair GROUP BY ROLLUP (1, 2)
SELECT a + 1 AS p, a + 1 AS q, sum(b) FROM pair GROUP BY CUBE (q, p)
SELECT a AS p, a AS q FROM pair GROUP BY GROUPING SETS ((a), (q), (q, 2), (p))
SELECT a AS p, a AS q FROM pair GROUP BY ROLLUP (a)
SELECT DISTINCT a AS p, a AS q FROM pair GROUP BY CUBE (p, q)
SELECT (SELECT grouping(a)) FROM pair GROUP BY ROLLUP (a) -- 0A000

-- Values that a type does not have.
CREATE DOMAIN needed AS int NOT NULL; CREATE DOMAIN checked AS int CHECK (VALUE IS NOT NULL); CREATE DOMAIN positive AS int CHECK (VALUE > 0)
DO 'DECLARE v needed; BEGIN END'
DO 'DECLARE v checked; BEGIN END'
DO 'DECLARE v positive; w needed := 1; BEGIN END'
SELECT extract(day FROM time '10:00')
SELECT date_part('year', time '10:00')
SELECT extract(fortnight FROM time '10:00')
SELECT extract(epoch FROM t), extract(hour FROM t), extract(second FROM t), date_part('epoch', t), date_part('milliseconds', t) FROM CAST('10:11:12.345678' AS time) t

-- Half a surrogate pair.
SELECT '["cut \ud83d", "\uDE00", "\\ud"]'::json
SELECT '"\ud83"'::json
SELECT '"\ud83d"'::jsonb
SELECT '"\ud83d"'::json::jsonb
SELECT '["\ud83d"]'::json ->> 0
SELECT n AS p, n AS q, grouping(n) FROM generate_series(1, 2) n GROUP BY GROUPING SETS ((q), (p), ())
SELECT n + 1 AS p, n + 1 AS q FROM generate_series(1, 2) n GROUP BY GROUPING SETS ((q), (p), (n + 1))
SELECT n + 1 AS p, n + 1 AS q, grouping(n + 1) FROM generate_series(1, 2) n GROUP BY CUBE (q, p)
SELECT ROW(t.*) = ROW(u.*), ROW(t.*) <> ROW(u.*), ROW(t.*) > ROW(u.*), ROW(t.*) IS DISTINCT FROM ROW(u.*), t.* = u.* FROM (VALUES (1, NULL::int)) t, (VALUES (1, NULL), (1, 2)) u
SELECT ROW(t.*) = ROW(1, 2), ROW(t.*, 3) IS DISTINCT FROM (1, 2, 3), ROW(t.*) IN (SELECT 1, 2), ROW(t.*) = (SELECT 1, 2), ROW(t.*) IN ((1, 2), (3, 4)) FROM (VALUES (1, NULL), (1, 2)) t
