-- A dump and ALTER TYPE both read these texts back, so each must keep its meaning.
CREATE TYPE e AS ENUM ('x','y')
CREATE DOMAIN d AS int
CREATE TYPE p AS (x int,y int)
CREATE FUNCTION f(x int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION g(d) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION h(x int, y int default 1, z bigint default 2) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION vs(VARIADIC int[]) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION poly(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1'
CREATE TABLE t (a int,b int,c int,s text,n numeric,o bool,j jsonb,l int[],ts timestamptz,en e,dm d,v varchar)
ALTER TABLE t ADD CONSTRAINT k4 CHECK (ROW(a) IS DISTINCT FROM ROW(b)); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k4'
ALTER TABLE t ADD CONSTRAINT k5 CHECK ((a,b,c,s) IS NOT DISTINCT FROM (1,2,3,'x')); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k5'
ALTER TABLE t ADD CONSTRAINT k7 CHECK ((a,b) IS DISTINCT FROM NULL); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k7'
ALTER TABLE t ADD CONSTRAINT k15 CHECK ((ROW(a,b)).f1 > f(a)); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k15'
ALTER TABLE t ADD CONSTRAINT k56 CHECK (f(dm) > 0 AND g(dm) > 0); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k56'
ALTER TABLE t ADD CONSTRAINT k57 CHECK (g(a) > 0 AND g('1'::d) > 0); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k57'
ALTER TABLE t ADD CONSTRAINT k59 CHECK (h(a, z => 2) > 0 AND h(z => a, x => b) > 0); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k59'
ALTER TABLE t ADD CONSTRAINT k60 CHECK (vs(a,b) > 0 AND vs(VARIADIC l) > 0); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k60'
ALTER TABLE t ADD CONSTRAINT k62 CHECK (concat(a,s,'x') <> format('%s', a)); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k62'
ALTER TABLE t ADD CONSTRAINT k76 CHECK (make_interval(days => a) > '1 day' AND f(a) > 0); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k76'
ALTER TABLE t ADD CONSTRAINT k79 CHECK (s::e::text <> ''); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k79'
ALTER TABLE t ADD CONSTRAINT k80 CHECK (s::e[]::text <> ''); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k80'
ALTER TABLE t ADD CONSTRAINT k86 CHECK (num_nulls(a) + n > '1'); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k86'
ALTER TABLE t ADD CONSTRAINT k87 CHECK (make_interval(1, 2, secs => a) > '1 day'); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k87'
ALTER TABLE t ADD CONSTRAINT k110 CHECK (NULLIF(ROW(a,b), ROW(1,2)) IS NULL); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k110'
ALTER TABLE t ADD CONSTRAINT k114 CHECK (g(NULL) > vs(dm,1)); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k114'
ALTER TABLE t ADD CONSTRAINT k120 CHECK (ROW(a, NULL)::p <> ROW('5', b)::p); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k120'
ALTER TABLE t ADD CONSTRAINT k121 CHECK ((ROW(n, b)::p).x > 0 AND ROW(a, b)::p IS DISTINCT FROM '(1,)'::p); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname='k121'
CREATE TABLE loan (days int CHECK (make_interval(days => days) < '1 year'), grace interval DEFAULT make_interval(mins => 5))
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
ALTER TABLE loan ALTER days TYPE smallint
INSERT INTO loan VALUES (30) RETURNING grace
CREATE DOMAIN price AS numeric(9, 2) DEFAULT 4; CREATE TABLE item (p price DEFAULT NULL CHECK (abs(p) < 9)); CREATE UNIQUE INDEX ON item (round(p::numeric))
CREATE FUNCTION abs(price) RETURNS numeric LANGUAGE sql AS 'SELECT 77'
SELECT pg_get_constraintdef(oid), (SELECT count(*) FROM pg_attrdef WHERE adrelid = conrelid) FROM pg_constraint WHERE conrelid = 'item'::regclass
INSERT INTO item VALUES (1), (1.1), (DEFAULT) ON CONFLICT (round(p)) DO NOTHING RETURNING p
-- A function with a syntax of its own keeps no cast to the old type.
CREATE DOMAIN calendar_day AS date; CREATE TABLE shift (s calendar_day CHECK (extract(epoch FROM s) <= 86400)); CREATE UNIQUE INDEX ON shift (extract(epoch FROM s))
ALTER TABLE shift ALTER s TYPE timestamp
INSERT INTO shift VALUES ('1970-01-02 12:00')
INSERT INTO shift VALUES ('1970-01-01 01:00'), ('1970-01-01 02:00')
CREATE TABLE offer (p numeric DEFAULT NULL, q numeric(9, 2) DEFAULT NULL); ALTER TABLE offer ALTER p TYPE price, ALTER q TYPE price
INSERT INTO offer DEFAULT VALUES RETURNING *
-- DEFAULT NULL is kept, through any later types, only by a column that had a domain or a modifier when it was set.
CREATE DOMAIN word AS text DEFAULT 'w'; CREATE TABLE label (a word DEFAULT NULL, b varchar(3) DEFAULT NULL, c text DEFAULT NULL::text, d text, e word)
ALTER TABLE label ALTER d SET DEFAULT NULL, ALTER e SET DEFAULT NULL; ALTER TABLE label ALTER a TYPE text, ALTER b TYPE varchar, ALTER e TYPE varchar
ALTER TABLE label ALTER a TYPE word, ALTER b TYPE word, ALTER c TYPE word, ALTER d TYPE word, ALTER e TYPE word
INSERT INTO label DEFAULT VALUES RETURNING *
