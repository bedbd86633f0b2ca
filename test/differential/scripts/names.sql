-- What a name in a query refers to, and the errors when it refers to nothing or to too much.
CREATE TABLE t (id int PRIMARY KEY, g int, v text, "Mixed Case" int)
CREATE TABLE u (id int PRIMARY KEY, g bigint, w varchar(3))
INSERT INTO t VALUES (1, 10, 'b', 1), (2, 10, 'a', 2), (3, NULL, NULL, 3), (4, 5, 'c', NULL)
INSERT INTO u VALUES (1, 10, 'x'), (3, NULL, 'y'), (9, 5, NULL)
SELECT
SELECT FROM t
SELECT *
SELECT nothing FROM t
SELECT t.nothing FROM t
SELECT x.id FROM t
SELECT t.id FROM t AS x
SELECT x.* FROM t
SELECT public.t.id FROM public.t
SELECT * FROM nowhere
SELECT * FROM elsewhere.t
SELECT "Mixed Case", ID FROM T
SELECT id FROM t, u
SELECT * FROM t, t
SELECT t.*, u.w FROM t, u WHERE t.id = u.id
SELECT * FROM t CROSS JOIN u
SELECT * FROM t JOIN u USING (id)
SELECT * FROM t LEFT JOIN u USING (g)
SELECT * FROM t JOIN u USING (v)
SELECT * FROM t JOIN u ON 1
SELECT * FROM t a JOIN t b ON a.id = c.id JOIN t c ON true
SELECT * FROM t a, t b JOIN t c ON a.id = c.id
SELECT * FROM t LEFT JOIN u ON false
SELECT * FROM t LEFT JOIN u ON t.g = 10 WHERE u.id IS NULL
SELECT * FROM t LEFT JOIN u ON t.id = u.id WHERE coalesce(u.g, 0) = 0
SELECT * FROM t LEFT JOIN u ON t.id = u.id FOR UPDATE
SELECT * FROM t WHERE 1
SELECT * FROM t WHERE NULL
SELECT * FROM t WHERE 't'
SELECT id AS g FROM t ORDER BY g DESC
SELECT id AS g FROM t ORDER BY g + 0, id
SELECT id AS x FROM t ORDER BY x + 1
SELECT id AS x, g AS x FROM t ORDER BY x
SELECT id, id FROM t ORDER BY id
SELECT id FROM t ORDER BY 2
SELECT id FROM t ORDER BY 0
SELECT id FROM t ORDER BY 'x'
SELECT id FROM t ORDER BY 1.5
SELECT id FROM t ORDER BY v NULLS FIRST
SELECT DISTINCT g FROM t ORDER BY id
SELECT DISTINCT g + 1 FROM t ORDER BY g + 1
SELECT id FROM t ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM t ORDER BY id LIMIT ALL OFFSET 3
SELECT id FROM t ORDER BY id LIMIT 1.5
SELECT id FROM t ORDER BY id LIMIT '2'
SELECT id FROM t ORDER BY id FETCH FIRST 2 ROWS ONLY
SELECT id FROM t ORDER BY id DESC LIMIT (SELECT count(*) FROM u)
SELECT id FROM t ORDER BY v LIMIT 9223372036854775807 OFFSET 1
SELECT id FROM t LIMIT -1
SELECT id FROM t OFFSET -1
SELECT id FROM t LIMIT id
SELECT id FROM t LIMIT true
SELECT id FROM t LIMIT count(*)
-- Grouping.
SELECT g, v FROM t GROUP BY g
SELECT * FROM t GROUP BY id
SELECT t.v, count(u.id) FROM t LEFT JOIN u ON t.g = u.g GROUP BY t.id
SELECT g + 1, count(*) FROM t GROUP BY g + 1
SELECT g + 2 FROM t GROUP BY g + 1
SELECT g + 1 AS k, count(*) FROM t GROUP BY k
SELECT id AS g FROM t GROUP BY g
SELECT g, count(*) FROM t GROUP BY 1 ORDER BY count(*) DESC, 1
SELECT g, count(*) FROM t GROUP BY 2
SELECT g FROM t GROUP BY 3
SELECT g FROM t GROUP BY g ORDER BY max(v)
SELECT g FROM t GROUP BY g HAVING id > 1
SELECT g FROM t GROUP BY g HAVING g IN (5, 10) AND sum(id) BETWEEN 1 AND 3
SELECT 1 FROM t HAVING true
SELECT 1 FROM t WHERE false HAVING count(*) = 0
SELECT 1 FROM t ORDER BY count(*)
SELECT count(*), sum(1), max('a'), count(NULL)
SELECT count(*), sum(g), avg(g), min(v), bool_and(g > 0) FROM t WHERE false
SELECT g, count(*) FROM t WHERE false GROUP BY g
SELECT id, count(*) FROM t
SELECT max(id), min(id), max(id) - min(id) FROM t
SELECT max(id) FILTER (WHERE g = 10) FROM t
SELECT max(id) FROM t HAVING max(id) > 9
SELECT max(id) FROM t LIMIT 0
SELECT max(count(*)) FROM t
SELECT id FROM t WHERE count(*) > 1
SELECT * FROM t JOIN u ON count(*) > 1
SELECT sum(v) FROM t
SELECT count() FROM t
SELECT abs(DISTINCT g) FROM t
SELECT count(*) FROM t FOR UPDATE
SELECT DISTINCT g FROM t FOR UPDATE
SELECT * FROM t FOR UPDATE OF u
-- Subqueries.
SELECT (SELECT id FROM u)
SELECT (SELECT id, g FROM u)
SELECT (SELECT w FROM u WHERE id = 1), (SELECT w FROM u WHERE false), (SELECT 'a'), EXISTS (SELECT)
SELECT (SELECT id FROM u) FROM t WHERE false
SELECT id, (SELECT max(id) FROM u) FROM t GROUP BY id
SELECT id FROM t WHERE g NOT IN (SELECT g FROM u)
SELECT id FROM t WHERE v IN (SELECT g FROM u)
SELECT id FROM t WHERE id IN (SELECT id, g FROM u)
SELECT id FROM t WHERE id IN (SELECT id FROM u WHERE g IN (SELECT g FROM t))
SELECT id FROM t WHERE EXISTS (SELECT FROM u WHERE u.id = t.id)
SELECT (SELECT v FROM u LIMIT 1) IS NULL FROM t
SELECT count(row_number) FROM (SELECT row_number() OVER () FROM t) s
SELECT g FROM t GROUP BY ROLLUP (g)
SELECT * FROM t FULL JOIN u ON t.id = u.id
SELECT t FROM t
-- A quoted literal is read anew for each comparison.
CREATE TABLE span (first date, last timestamp)
INSERT INTO span VALUES ('2024-01-01', '2024-01-01 06:00')
SELECT * FROM span WHERE ('2024-01-01 12:00' BETWEEN first AND last)
-- An unknown type fails even if no row needs it. One that only PostgreSQL has does not.
SELECT CASE WHEN false THEN 'absent'::regtype END
DO $$BEGIN FOR i IN 1..2 LOOP IF to_regtype('later') IS NOT NULL THEN PERFORM 'later'::regtype; ELSE CREATE TYPE public.later AS ENUM (); END IF; END LOOP; END$$
SELECT 1 FROM pg_proc WHERE proname = 'absent' AND prorettype IN ('point'::regtype, 'internal'::regtype, '"any"'::regtype, 'anyrange'::regtype, 'cstring[]'::regtype, 'fdw_handler'::regtype, 'pg_catalog.internal'::regtype, 'pg_node_tree'::regtype, 'time with time zone'::regtype, 'bit varying'::regtype, 'oidvector'::regtype)
SELECT 1 FROM pg_proc WHERE proname = 'absent' AND prorettype = 'INTERNAL'::regtype
