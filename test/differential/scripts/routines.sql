CREATE TABLE e (id int PRIMARY KEY, amount numeric, memo text)
INSERT INTO e VALUES (1, 5, 'a'), (2, NULL, 'b'), (3, 7, NULL)

-- Polymorphic functions and aggregates
CREATE FUNCTION first_of(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1'
CREATE FUNCTION twice(x anyelement) RETURNS anyarray LANGUAGE plpgsql AS $$ DECLARE y x%TYPE = x; BEGIN RETURN ARRAY[x, y]; END $$
CREATE FUNCTION head(a anyarray) RETURNS anyelement LANGUAGE plpgsql AS $$ BEGIN RETURN a[1]; END $$
CREATE FUNCTION unknowable(int) RETURNS anyelement LANGUAGE sql AS 'SELECT 1'
SELECT first_of(id, 2), first_of(memo, 'x'), twice(amount), twice(memo), head(twice(id)) FROM e
SELECT first_of(1, 'a'::text)
SELECT head(1)
SELECT pg_get_function_arguments(oid), pg_get_function_result(oid), format_type(prorettype, NULL) FROM pg_proc WHERE proname IN ('twice', 'head')
CREATE AGGREGATE first(anyelement) (sfunc = first_of, stype = anyelement, parallel = safe)
CREATE FUNCTION times(numeric, numeric) RETURNS numeric LANGUAGE sql STRICT AS 'SELECT $1 * $2'
CREATE FUNCTION spelled(numeric) RETURNS text LANGUAGE sql AS $$ SELECT '=' || $1 $$
CREATE AGGREGATE product(numeric) (sfunc = times, stype = numeric, initcond = '1', finalfunc = spelled)
CREATE AGGREGATE merged(jsonb) (sfunc = jsonb_concat, stype = jsonb, initcond = '{}')
SELECT first(memo ORDER BY id DESC), first(amount ORDER BY id), product(amount), product(id) FILTER (WHERE id > 1), merged(jsonb_build_object(id, memo)) FROM e
SELECT id % 2, product(DISTINCT amount) FROM e GROUP BY 1
SELECT first(id), product(amount) FROM e WHERE false
SELECT id FROM e WHERE first(id) = 1
DROP FUNCTION times
DROP FUNCTION product(numeric)
DROP AGGREGATE product(numeric)
DROP FUNCTION times, head(anyarray)
CREATE FUNCTION pg_temp.mine() RETURNS int LANGUAGE sql AS 'SELECT 4'
SELECT pg_temp.mine()
SELECT mine()

-- Cursors
CREATE FUNCTION walked(low int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE c CURSOR (least_id int) FOR SELECT * FROM e WHERE id >= least_id ORDER BY id; r record; s text = ''; BEGIN OPEN c(low); LOOP FETCH c INTO r; EXIT WHEN NOT FOUND; s = s || r.id; END LOOP; CLOSE c; FOR x IN c(least_id := 3) LOOP s = s || x.amount; END LOOP; RETURN s; END $$
SELECT walked(1), walked(2), walked(9)
CREATE FUNCTION second(q text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE c refcursor; n int; BEGIN OPEN c FOR EXECUTE q USING 0; MOVE c; FETCH NEXT FROM c INTO n; CLOSE c; RETURN n; END $$
SELECT second('SELECT id FROM e WHERE id > $1 ORDER BY id')
CREATE FUNCTION opened(c refcursor, low int) RETURNS refcursor LANGUAGE plpgsql AS $$ BEGIN OPEN c FOR SELECT id FROM e WHERE id > low ORDER BY id; low = 9; RETURN c; END $$
BEGIN
SELECT opened('k', 1)
INSERT INTO e VALUES (9)
FETCH ALL k
SELECT opened('k', 1)
ROLLBACK
DO $$ DECLARE c refcursor; n int; BEGIN FETCH c INTO n; END $$
DO $$ DECLARE c refcursor = 'gone'; BEGIN CLOSE c; END $$
DO $$ DECLARE c refcursor; n int; BEGIN BEGIN OPEN c FOR SELECT 1; RAISE 'x'; EXCEPTION WHEN OTHERS THEN NULL; END; FETCH c INTO n; END $$

-- The end of a transaction
CREATE TABLE batches (n int PRIMARY KEY)
CREATE PROCEDURE fill(INOUT last int) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..last LOOP INSERT INTO batches VALUES (i); IF i % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF; END LOOP; last = (SELECT count(*) FROM batches); END $$
CALL fill(5)
DO $$ BEGIN INSERT INTO batches VALUES (10); COMMIT; INSERT INTO batches VALUES (11); INSERT INTO batches VALUES (10); END $$
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM batches ORDER BY n LOOP UPDATE batches SET n = n + 100 WHERE n = r.n; COMMIT; END LOOP; END $$
DO $$ DECLARE n int = 2; BEGIN CALL fill(n); ALTER TABLE batches ADD m int; COMMIT; INSERT INTO batches VALUES (50, n); END $$
SELECT * FROM batches
DO $$ BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN NULL; END $$
CREATE FUNCTION commits() RETURNS void LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$
SELECT commits()
DO $$ BEGIN PERFORM commits(); END $$
BEGIN
CALL fill(1)
ROLLBACK
SELECT 1; CALL fill(1)

-- Transition tables
CREATE TABLE totals (what text, amount numeric)
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF TG_OP <> 'DELETE' THEN INSERT INTO totals SELECT TG_OP || ' new', sum(amount) FROM added; END IF; IF TG_OP <> 'INSERT' THEN INSERT INTO totals SELECT TG_OP || ' old', sum(r.amount) FROM removed r LEFT JOIN e USING (id); END IF; RETURN NULL; END $$
CREATE TRIGGER i AFTER INSERT ON e REFERENCING NEW TABLE AS added EXECUTE FUNCTION total()
CREATE TRIGGER u AFTER UPDATE ON e REFERENCING OLD TABLE removed NEW TABLE added EXECUTE FUNCTION total()
CREATE TRIGGER d AFTER DELETE ON e REFERENCING OLD TABLE removed FOR EACH ROW EXECUTE FUNCTION total()
CREATE TRIGGER x BEFORE INSERT ON e REFERENCING NEW TABLE added EXECUTE FUNCTION total()
CREATE TRIGGER x AFTER INSERT ON e REFERENCING OLD TABLE removed EXECUTE FUNCTION total()
CREATE TRIGGER x AFTER INSERT OR UPDATE ON e REFERENCING NEW TABLE added EXECUTE FUNCTION total()
INSERT INTO e VALUES (4, 10), (5, 20)
UPDATE e SET amount = amount + 1 WHERE id = 4
UPDATE e SET amount = 0 WHERE false
INSERT INTO e VALUES (5, 1), (6, 2) ON CONFLICT (id) DO UPDATE SET amount = 99
DELETE FROM e WHERE id > 4
SELECT * FROM totals
SELECT tgoldtable, tgnewtable, pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgrelid = 'e'::regclass

-- What their bodies often call
SELECT a[2:3], a[:2], a[3:], a[0:9], a[3:2], a[NULL:1], array_replace(a, 2, 9), array_replace(a, NULL, 0) FROM (SELECT ARRAY[1, 2, NULL, 2]) t (a)
SELECT json_strip_nulls('{"b": null, "a": [null, {"c": null, "d": "null"}]}')::text, make_interval(days => 3, secs => 1.5), make_interval(1, 2, 3)
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x", "c": {"d": 1}}, {"a": null}]') AS t (a int, b text, c jsonb)
SELECT * FROM json_to_record('{"a": "2020-01-01"}') AS t (a date, z int)
SELECT * FROM json_to_record('{}') -- 0A000
