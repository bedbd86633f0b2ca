-- What a variable or a cursor holds follows RENAME VALUE.
CREATE TYPE state AS ENUM ('a', 'other'); CREATE TABLE t (s state, past state[]); INSERT INTO t VALUES ('a', '{a,other,NULL}'), ('a', NULL); CREATE TABLE log (line text)
DO $$DECLARE s state; l state[]; w t; r record; BEGIN SELECT * INTO w FROM t WHERE past IS NOT NULL; s := w.s; l := w.past; SELECT w AS w INTO r; ALTER TYPE state RENAME VALUE 'a' TO 'b'; INSERT INTO log VALUES (concat(s, l, w, r, to_json(r))); END$$
DO $$DECLARE s state := 'b'; BEGIN BEGIN ALTER TYPE state RENAME VALUE 'b' TO 'undone'; RAISE '%', s; EXCEPTION WHEN OTHERS THEN INSERT INTO log VALUES (SQLERRM || s); END; END$$
TABLE log
DECLARE held CURSOR WITH HOLD FOR SELECT s, past, ROW(s, 1) FROM t
ALTER TYPE state RENAME VALUE 'b' TO 'c'
FETCH ALL FROM held
MOVE BACKWARD ALL IN held
DO $$DECLARE c refcursor := 'held'; r record; BEGIN FETCH c INTO r; INSERT INTO log VALUES (r.s); END$$
DO $$DECLARE s state; BEGIN FOREACH s IN ARRAY '{c,c}'::state[] LOOP EXECUTE format('ALTER TYPE state RENAME VALUE %L TO %L', s, s || 'c'); END LOOP; END$$
DO $$DECLARE s state; BEGIN FOR s IN SELECT unnest('{other,other}'::state[]) LOOP EXECUTE format('ALTER TYPE state RENAME VALUE %L TO %L', s, s || 's'); END LOOP; END$$
SELECT line FROM log UNION ALL SELECT enumlabel::text FROM pg_enum
-- A variable of %TYPE keeps its type for the whole call.
CREATE TABLE fee (amount int)
DO $$DECLARE v fee.amount%TYPE; BEGIN ALTER TABLE fee ALTER amount TYPE numeric; v := 1.5; INSERT INTO fee VALUES (v); END$$
TABLE fee
