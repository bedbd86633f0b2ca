-- What tools ask of the catalog, asked of ordinary tables, and the two together.
CREATE TABLE node (id int PRIMARY KEY, parent int, name text, weight numeric(6, 2), tag char(3))
INSERT INTO node VALUES (1, NULL, 'root', 1.5, 'a'), (2, 1, 'Left', 2, 'b'), (3, 1, 'right', 2, NULL), (4, 2, NULL, NULL, 'b'), (5, 4, 'leaf 5', 0.25, 'a')
CREATE TABLE wanted (name text, id serial)
INSERT INTO wanted VALUES ('node'), ('wanted'), ('nothing')

-- The catalog beside tables.
SELECT w.name, c.relnatts FROM wanted w LEFT JOIN pg_class c ON c.relname = w.name
SELECT name, (SELECT count(*) FROM pg_attribute WHERE attrelid = to_regclass(name) AND attnum > 0) FROM wanted
SELECT tablename FROM pg_tables WHERE tablename IN (SELECT name FROM wanted)
SELECT id, attname FROM pg_attribute JOIN node ON id = attnum WHERE attrelid = 'node'::regclass
INSERT INTO wanted SELECT attname FROM pg_attribute WHERE attrelid = 'node'::regclass AND attnum > 0 ORDER BY attnum RETURNING *
UPDATE wanted SET name = format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'node'::regclass AND attname = name RETURNING id, name
DELETE FROM wanted WHERE to_regclass(quote_ident(name)) IS NULL RETURNING id
SELECT w.id FROM wanted w, pg_class WHERE relname = name FOR UPDATE OF w
WITH pg_class AS (SELECT 1 AS mine) SELECT mine, tablename FROM pg_class, pg_tables WHERE tablename = 'node'
SELECT (SELECT count(*) FROM pg_tables WHERE tablename = n.relname) FROM (SELECT 'node' AS relname, 'x' AS relkind) n
SELECT relkind, relnamespace::regnamespace FROM pg_class WHERE oid IN ('pg_tables'::regclass, 'information_schema.columns'::regclass)
SELECT attname, atttypid::regtype FROM pg_attribute WHERE attrelid = 'pg_indexes'::regclass AND attname IN ('tablename', 'indexdef')
SELECT id, (SELECT string_agg(attname, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'node'::regclass AND attnum = id % 3 + 1 AND attlen < id + 1) FROM node
SELECT id, (SELECT attname FROM pg_attribute WHERE attrelid = 'node'::regclass AND attnum + parent = id AND attnum > 0) FROM node
SELECT w.name, n.id, l.* FROM wanted w, node n, LATERAL (SELECT attname FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid WHERE relname = w.name AND attnum BETWEEN 1 AND n.id) l
SELECT name, (SELECT count(*) FROM pg_indexes WHERE tablename = name) FROM wanted
BEGIN
DECLARE names CURSOR FOR SELECT attname FROM pg_attribute WHERE attrelid = 'node'::regclass AND attnum > 0 ORDER BY attnum
FETCH 2 FROM names
FETCH ALL FROM names
COMMIT
UPDATE pg_class SET relname = 'x' -- 0A000
SELECT * FROM pg_catalog.pg_largeobject

-- regclass and its kin.
SELECT 'node'::regclass, 'public.node_pkey'::regclass, 'wanted_id_seq'::regclass, 'int'::regtype, 'varchar(3)[]'::regtype, 'public'::regnamespace
SELECT 0::regclass, '-'::regtype, 7::regclass, '1259'::regclass, 1259::bigint::regclass, 23::smallint::regtype, NULL::regclass, 'pg_am'::regclass::int
SELECT name::regclass, concat(name::regclass, 1), name::regclass::varchar(3), 'x' || name::regclass, coalesce(NULL, name::regclass) FROM wanted
SELECT '{node,wanted}'::regclass[], ARRAY['int8', 'text']::regtype[], array_position('{node,wanted}'::regclass[], 'wanted')
SELECT DISTINCT atttypid::regtype FROM pg_attribute WHERE attrelid IN ('node'::regclass, 'wanted'::regclass) AND attnum > 0 ORDER BY 1
SELECT atttypid::regtype, count(*) FROM pg_attribute WHERE attrelid = 'node'::regclass AND attnum > 0 GROUP BY 1
SELECT 'int'::regtype IN ('text', 'int4'), 'int'::regtype = 23, 'int'::regtype < 'text'::regtype, max('int'::regtype)
SELECT 'node'::regclass UNION SELECT 'public.node'
SELECT typname, typinput, typinput::oid, typtype, typarray FROM pg_type WHERE oid IN (16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 30, 701, 1042, 1043, 1082, 1114, 1184, 1186, 1700, 2205, 2206, 2249, 2950, 4089) AND typname NOT LIKE '%vector'
SELECT typinput::oid FROM pg_type WHERE oid IN (22, 30, 1007, 2210)
SELECT 'nobody'::regclass
SELECT 'nowhere.node'::regclass
SELECT 'nothing'::regtype
SELECT 'nowhere'::regnamespace
SELECT 'node'::regclass = 'node'
SELECT 'node'::regclass::regtype
SELECT 'node'::regclass::numeric
SELECT 'node'::regclass + 1
SELECT to_regclass('nowhere.node'), nextval('wanted_id_seq'::regclass), currval('wanted_id_seq'::regclass)
CREATE TABLE refers (r regclass) -- 0A000
CREATE TABLE dumped (id int DEFAULT nextval('public.wanted_id_seq'::regclass), code text CHECK (code ~ '^[A-Z]{3}$'), n int CHECK ((ARRAY[1, 2])[n] > 0 AND cardinality(ARRAY[n] || 1) = 2 AND ARRAY[n] <> '{7}'))
INSERT INTO dumped (code, n) VALUES ('EUR', 1) RETURNING *
INSERT INTO dumped (code) VALUES ('euro')
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'dumped'::regclass
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 'dumped'::regclass
CREATE TABLE described (t text DEFAULT format_type(23, NULL)) -- 0A000

-- Regular expressions.
SELECT 'abc' ~ 'b', 'abc' !~ 'b', 'abc' ~* 'B', 'abc' !~* 'B', NULL ~ 'a', E'\x0b' ~ '\s', U&'\212a' ~* 'k', U&'\017f' ~* '[^s]'
SELECT id, name ~ '^[a-z]+$', name ~* '^l', tag ~ 'a $', tag ~ 'a$', 'right' ~ name FROM node
UPDATE node SET weight = weight WHERE name ~ '\d' RETURNING id
SELECT 'a' ~ '('
SELECT 'a' ~ 'a{1001}'
SELECT 1 ~ 'a'
SELECT id, name ~ ANY ('{^r,5$}'), name LIKE ALL (ARRAY['r%', NULL]), name NOT ILIKE ALL (ARRAY['l%', tag]), name ~ ALL ('{}'), name ~ ANY (NULL), 'leaf' ~ ANY (ARRAY[name]) FROM node
SELECT id, name ~ ANY (SELECT tag::text FROM node), name !~ ALL (SELECT name FROM node o WHERE o.id > node.id) FROM node
SELECT 'a' LIKE ANY (ARRAY['b', 'a']), 'a' ~ ANY (ARRAY[NULL, 'b'])
SELECT 1 + ANY (ARRAY[1])
SELECT 1 ~ ANY (ARRAY['a'])
SELECT ARRAY[1] || ANY (ARRAY[1])
CREATE TABLE prefixed (code varchar(9) CHECK (code LIKE ANY (ARRAY['a%', 'b%'])))
INSERT INTO prefixed VALUES ('c')
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'prefixed'::regclass

-- Arrays.
SELECT id, (ARRAY[10, 20, 30])[id], (ARRAY[name, 'x'])[parent], (ARRAY[1])[1.4], (ARRAY[weight])[1] FROM node
SELECT ARRAY[id] || parent, parent || ARRAY[id], ARRAY[id] || ARRAY[weight], ARRAY[name] || '{x}', NULL::int[] || id, ARRAY[id] || NULL FROM node
SELECT array_append(NULL, 1), array_prepend('a', ARRAY['b']), array_cat(NULL::int[], NULL), array_cat('{}'::int[], NULL), 1 || 'a'
SELECT array_length('{}'::int[], 1), array_length(ARRAY[1], 2), array_lower(ARRAY[1], 1), array_upper(ARRAY['a', 'b'], 1), cardinality('{}'::int[])
SELECT array_position(ARRAY[1.0, 2.0], 2), array_position(ARRAY[1, NULL], NULL), array_position(ARRAY[tag], 'b'), array_position(NULL::int[], 1) FROM node
SELECT array_to_string(ARRAY[true, NULL], ','), array_to_string(ARRAY[tag, 'x'], '|', '-'), array_to_string(ARRAY[weight], NULL), array_to_string(ARRAY[id, NULL], ',', NULL) FROM node
SELECT id, ARRAY[id, parent] = ARRAY[2, 1], ARRAY[id] < '{3}', ARRAY[parent] <> ARRAY[NULL::int], ARRAY[id] IN ('{1}', '{2}'), ARRAY[id] IS DISTINCT FROM NULL FROM node
SELECT a.id, b.id FROM node a JOIN node b ON ARRAY[a.weight] = ARRAY[b.weight]
SELECT id FROM node WHERE ARRAY[id] IN (SELECT ARRAY[parent] FROM node)
SELECT ARRAY[1] = ARRAY[1.0]
SELECT ARRAY[1] = ANY ('{1}')
SELECT ARRAY[1] || 'x'::text
SELECT id[1] FROM node
SELECT id, ARRAY(SELECT c.name FROM node c WHERE c.parent = p.id ORDER BY c.id DESC) FROM node p
SELECT id, id = ANY (ARRAY(SELECT parent FROM node ORDER BY 1 DESC)) FROM node
SELECT (ARRAY[1, 2])[1:2]

-- Aggregates that collect.
SELECT string_agg(name, ', ' ORDER BY id), array_agg(name ORDER BY weight DESC NULLS LAST, id), array_agg(weight ORDER BY id) FROM node
SELECT tag, string_agg(name, id::text ORDER BY id DESC), array_agg(id ORDER BY id) FILTER (WHERE id > 2) FROM node GROUP BY tag
SELECT array_agg(DISTINCT parent), array_agg(DISTINCT weight ORDER BY weight DESC), string_agg(DISTINCT tag, ','), string_agg(name::bytea, NULL ORDER BY id) FROM node
SELECT array_agg(id), string_agg(name, ',') FROM node WHERE false
SELECT string_agg(name, ','), array_agg(name), string_agg('', ',') FROM node WHERE id = 4
SELECT array_agg(id ORDER BY id), array_agg(id ORDER BY id DESC), count(DISTINCT tag) FROM node HAVING array_agg(id ORDER BY id) > '{0}'
SELECT array_agg(DISTINCT id ORDER BY name) FROM node
SELECT string_agg(id, ',') FROM node
SELECT array_agg(id ORDER BY sum(id)) FROM node

-- WITH, wherever a query may stand, and with recursion.
WITH RECURSIVE up AS (SELECT id, parent, 0 AS depth FROM node WHERE id = 5 UNION ALL SELECT n.id, n.parent, depth + 1 FROM node n JOIN up ON n.id = up.parent) SELECT * FROM up
WITH RECURSIVE down (id, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT n.id, path || n.id FROM down d, node n WHERE n.parent = d.id) SELECT * FROM down ORDER BY path
WITH RECURSIVE ring (n) AS (VALUES (0), (0) UNION SELECT (n + 3) % 7 FROM ring) SELECT * FROM ring
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless) SELECT * FROM endless LIMIT 3
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless), few AS (SELECT * FROM endless LIMIT 3) SELECT * FROM few a, few b
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless) INSERT INTO wanted SELECT 'n', n FROM endless LIMIT 2 RETURNING *
WITH RECURSIVE plain AS (SELECT 1 AS n UNION SELECT 1.0 UNION SELECT 2), other AS (SELECT * FROM plain) SELECT count(*) FROM other
WITH RECURSIVE s (t) AS (SELECT 'a' UNION ALL SELECT t || x FROM s, LATERAL (SELECT length(t) AS x) l WHERE x < 4) SELECT * FROM s
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH last AS (SELECT * FROM r) SELECT (SELECT max(n) FROM last) + 1 FROM last WHERE n < 4)) SELECT * FROM r
SELECT id, (WITH RECURSIVE up (id) AS (SELECT o.parent UNION ALL SELECT parent FROM node JOIN up USING (id)) SELECT count(id) FROM up) FROM node o
SELECT id, (WITH mine AS (SELECT o.id * 2 AS twice) SELECT (SELECT (SELECT twice FROM mine))) FROM node o
SELECT id, x FROM node o, LATERAL (WITH kids AS (SELECT id FROM node WHERE parent = o.id) SELECT (SELECT sum(id) FROM kids) AS x) l
WITH a AS (SELECT 1 AS n) SELECT * FROM a, (WITH a AS (SELECT n + 1 AS n FROM a) SELECT * FROM a) inner_a
(WITH a AS (SELECT 1) SELECT * FROM a) UNION ALL (WITH a AS (SELECT 2) SELECT * FROM a)
WITH once AS (SELECT random() AS r FROM node) SELECT count(*) FROM once a JOIN once b USING (r)
WITH empty AS (SELECT FROM node) SELECT count(*) FROM empty
INSERT INTO wanted WITH a AS (SELECT 'w', 0) SELECT * FROM a RETURNING *
WITH RECURSIVE r (n) AS (SELECT n FROM r UNION ALL SELECT 1) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT a.n FROM r a, r b) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT (SELECT n FROM r)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM r) SELECT * FROM r
WITH RECURSIVE r (n, m) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT * FROM r
SELECT * FROM (WITH gone AS (DELETE FROM node RETURNING id) SELECT * FROM gone) s
WITH RECURSIVE a AS (SELECT * FROM node), node AS (SELECT 1) SELECT * FROM a -- 0A000

-- LATERAL, and functions in FROM.
SELECT p.id, c.* FROM node p, LATERAL (SELECT id FROM node WHERE parent = p.id ORDER BY id DESC LIMIT 1) c
SELECT p.id, c.* FROM node p LEFT JOIN LATERAL (SELECT a.id, b.name FROM node a JOIN node b ON a.weight = b.weight AND b.id > p.id) c ON c.id < 3
SELECT a.id, b.id, l.* FROM node a, node b LEFT JOIN LATERAL (SELECT a.id + b.id AS s WHERE a.id < b.id) l ON true WHERE b.id = 3
SELECT n.id, s, c.name FROM node n, generate_series(n.id, 3) s, node c WHERE c.id = s
SELECT * FROM node JOIN unnest(ARRAY[id, parent]) WITH ORDINALITY u (x, n) ON x > 1
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY
SELECT * FROM generate_subscripts(ARRAY['a', 'b'], 1), generate_series(5, 1, -3) WITH ORDINALITY s
SELECT * FROM current_schema(), lower('A') l, coalesce(1, 2) WITH ORDINALITY, greatest(1, 2)
SELECT * FROM information_schema._pg_expandarray(ARRAY['a', 'b'])
SELECT * FROM node p, (SELECT p.id) s
SELECT * FROM node p RIGHT JOIN LATERAL (SELECT p.id) s ON true
UPDATE node SET weight = x FROM wanted w, LATERAL (SELECT w.id + 0.5 AS x) s WHERE w.id = node.id AND w.id = 1 RETURNING weight
SELECT * FROM abs(generate_series(1, 2))
SELECT * FROM generate_series(1, 2, 0)

-- Sets in the select list, and windows.
SELECT id, generate_series(1, id), unnest(ARRAY[name, 'x']) FROM node ORDER BY id DESC
SELECT tag, unnest(array_agg(id ORDER BY id)) * 2 FROM node GROUP BY tag
SELECT DISTINCT generate_series(1, parent) FROM node ORDER BY 1 DESC
SELECT generate_series(3, 1, -1) AS n ORDER BY n LIMIT 2
SELECT id FROM node WHERE id IN (SELECT unnest(ARRAY[1, 2]))
SELECT k, (k).x, (k).n FROM (SELECT information_schema._pg_expandarray(ARRAY['a b', NULL, '"']) AS k) s ORDER BY k
SELECT (information_schema._pg_expandarray(indkey)).n, information_schema._pg_expandarray(indkey) FROM pg_index WHERE indrelid = 'node'::regclass
SELECT (information_schema._pg_expandarray(ARRAY[1])).y
SELECT id FROM node WHERE generate_series(1, 2) = id
SELECT CASE WHEN id > 1 THEN generate_series(1, 2) END FROM node
SELECT sum(generate_series(1, 2))
SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER (ORDER BY weight), dense_rank() OVER (ORDER BY weight), row_number() OVER (PARTITION BY tag ORDER BY id) FROM node ORDER BY id
SELECT tag, rank() OVER (ORDER BY sum(weight) DESC), rank() OVER () FROM node GROUP BY tag ORDER BY row_number() OVER (ORDER BY tag)
SELECT max(n) FROM (SELECT row_number() OVER () AS n FROM node) s
SELECT id, (SELECT rank() OVER (ORDER BY c.id = p.id) FROM node c ORDER BY c.id LIMIT 1) FROM node p ORDER BY id
SELECT rank() OVER (ORDER BY id) FROM node GROUP BY tag
SELECT id FROM node WHERE row_number() OVER () = 1
SELECT row_number() OVER () FROM node GROUP BY 1
SELECT max(row_number() OVER ()) FROM node
SELECT rank() OVER (ORDER BY rank() OVER ()) FROM node
SELECT row_number() FROM node
SELECT row_number() OVER () FROM node FOR UPDATE
SELECT sum(id) OVER () FROM node
SELECT row_number() OVER (ORDER BY id ROWS 1 PRECEDING) FROM node
SELECT 'elsewhere.pg_catalog.pg_class'::regclass -- 0A000
-- JDBC's getSQLKeywords(), without which Liquibase does not start.
SELECT * FROM pg_get_keywords()
SELECT string_agg(word, ',') FROM pg_catalog.pg_get_keywords() WHERE word <> ALL ('{abort,select}'::text[])
SELECT count(*) FROM pg_get_keywords() WHERE (quote_ident(word) = word) <> (catcode = 'U')
-- Liquibase orders a generated changelog by pg_depend and pg_identify_object.
CREATE SCHEMA "Named"
CREATE TYPE "Named".side AS ENUM ('debit')
CREATE DOMAIN "Named".cents AS int CHECK (VALUE > 0)
CREATE TABLE "Named"."order" (gone int, id serial PRIMARY KEY, up int REFERENCES "Named"."order", "Sum" int DEFAULT 1 CHECK ("Sum" > 0))
ALTER TABLE "Named"."order" DROP gone
CREATE INDEX by_up ON "Named"."order" (up)
CREATE VIEW "Named".open AS SELECT id FROM "Named"."order"
SELECT i.* FROM pg_class c, pg_identify_object('pg_class'::regclass, c.oid, 0) i WHERE relnamespace = '"Named"'::regnamespace
SELECT pg_identify_object('pg_class'::regclass, '"Named"."order"'::regclass, n)::text FROM generate_series(2, 5) n
SELECT * FROM pg_identify_object('pg_class'::regclass, '"Named".open'::regclass, 1)
SELECT pg_identify_object('pg_constraint'::regclass, oid, 0)::text FROM pg_constraint WHERE connamespace = '"Named"'::regnamespace
SELECT pg_identify_object('pg_attrdef'::regclass, oid, 0)::text FROM pg_attrdef WHERE adrelid = '"Named"."order"'::regclass
SELECT pg_identify_object('pg_rewrite'::regclass, oid, 0)::text FROM pg_rewrite WHERE ev_class = '"Named".open'::regclass
SELECT pg_identify_object('pg_type'::regclass, oid, 0)::text FROM pg_type WHERE typname IN ('side', 'cents')
SELECT pg_identify_object('pg_namespace'::regclass, oid, 0)::text FROM pg_namespace WHERE nspname IN ('Named', 'public')
SELECT pg_identify_object(c::regclass, o, 0)::text FROM unnest('{pg_class,pg_type,pg_attrdef,pg_constraint,pg_rewrite,pg_namespace}'::text[]) c, unnest('{0,4000000000,NULL}'::oid[]) o
SELECT pg_identify_object('pg_type'::regclass, 23, 0) -- 0A000
SELECT pg_identify_object('pg_proc'::regclass, 1, 0) -- 0A000
CREATE TABLE collated (name varchar(9), memo text, n int)
SELECT attname, (SELECT collcollate FROM pg_collation WHERE oid = attcollation) FROM pg_attribute WHERE attrelid = 'collated'::regclass AND attnum > 0
