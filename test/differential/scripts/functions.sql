-- Defining and calling functions and procedures.
CREATE TABLE account (id int PRIMARY KEY, name varchar(8) UNIQUE, balance numeric(10,2) NOT NULL DEFAULT 0 CHECK (balance >= 0))
INSERT INTO account VALUES (1, 'ann', 100), (2, 'bob', 50), (3, NULL, 0)

CREATE FUNCTION add(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2'
SELECT add(1, 2), add(1), add(b => 5, a => 1), add(1, b := 7), public.add('4'), add(NULL)
SELECT add(id, id) FROM account WHERE id = add(1, 1)
SELECT add(id % 2), count(*) FROM account GROUP BY add(id % 2)
SELECT add()
SELECT add(1.5)
SELECT add(c => 1)
SELECT add(1, a => 1)
SELECT add(a => 1, 2)
SELECT public.nothing(1)
SELECT nowhere.add(1)
SELECT add(DISTINCT 1)
CREATE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION add(x int, b int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 1) RETURNS text LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 20) RETURNS int LANGUAGE sql IMMUTABLE STRICT AS 'SELECT coalesce(a + b, 0)'
SELECT add(1), add(NULL)
CREATE FUNCTION add(a numeric, b numeric) RETURNS numeric LANGUAGE sql AS 'SELECT a + b + 0.5'
CREATE FUNCTION add(a text, b text) RETURNS text LANGUAGE sql AS 'SELECT a || b'
SELECT add(1, 2), add(1, 2.0), add('1', '2'), add(1::int8, 2), add('1', 2)
CREATE FUNCTION add(a int) RETURNS int LANGUAGE sql AS 'SELECT -a'
SELECT add(1)
DROP FUNCTION add
DROP FUNCTION add(int)
DROP FUNCTION add(int)
DROP FUNCTION IF EXISTS add(int), nothing
DROP FUNCTION IF EXISTS add(no_such_type)
DROP PROCEDURE add(text, text)
DROP ROUTINE add(text, text)

-- Built-in functions come first.
CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$
CREATE FUNCTION lower(int) RETURNS text LANGUAGE sql AS $$SELECT 'number'$$
CREATE FUNCTION nextval(text, text) RETURNS int LANGUAGE sql AS 'SELECT 7'
SELECT lower('A'), lower(1), public.lower('A'), nextval('a', 'b')
DROP FUNCTION public.lower(text), lower(int), nextval(text, text)

-- Mistakes in a definition.
CREATE FUNCTION f() RETURNS int AS 'SELECT 1'
CREATE FUNCTION f() RETURNS int LANGUAGE sql
CREATE FUNCTION f() LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f() RETURNS int LANGUAGE cobol AS 'SELECT 1'
CREATE FUNCTION f() RETURNS int LANGUAGE sql STABLE VOLATILE AS 'SELECT 1'
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT now()'
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'DELETE FROM account'
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT id FROM nothing'
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT $1'
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS ''
CREATE FUNCTION f() RETURNS nothing LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(a int, a int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(a int DEFAULT 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(a int DEFAULT 'x') RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(VARIADIC a int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(VARIADIC a int[], b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(OUT a int) RETURNS text LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(a int) RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'
CREATE FUNCTION f(a anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT a'; DROP FUNCTION f
CREATE FUNCTION f(a int) RETURNS int RETURN a; DROP FUNCTION f -- 0A000
SET check_function_bodies = off
CREATE FUNCTION early() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM late'
RESET check_function_bodies
SELECT early()
CREATE TABLE late AS SELECT 1 AS n
SELECT early()
DROP TABLE late
SELECT early()

-- Outputs, sets and rows.
CREATE FUNCTION divide(a int, INOUT b int, OUT rest int, OUT text) LANGUAGE sql AS $$SELECT a / b, a % b, 'x'$$
SELECT divide(7, 2), (divide(7, 2)).rest
SELECT * FROM divide(7, 2)
SELECT (divide(9, 4)).*
CREATE FUNCTION total(VARIADIC numbers int[], OUT sum bigint) LANGUAGE sql AS 'SELECT sum(n) FROM unnest(numbers) n'
SELECT total(1), total(1, 2, '3'), total(VARIADIC ARRAY[4, 5]), total(VARIADIC numbers => '{6}')
SELECT * FROM total(1, 2) t
SELECT total()
SELECT total(ARRAY[1])
CREATE FUNCTION richer(than account.balance%TYPE) RETURNS SETOF account LANGUAGE sql STABLE AS 'SELECT * FROM account WHERE balance > than ORDER BY id'
SELECT * FROM richer(10)
SELECT richer(60)
SELECT a.id, r.id, r.ordinality FROM account a, richer(a.balance) WITH ORDINALITY r
SELECT a.id, r.id FROM account a LEFT JOIN richer(a.balance) r ON true
SELECT 1 WHERE richer(1) IS NULL
CREATE FUNCTION named(id int) RETURNS TABLE (id int, label text) LANGUAGE sql AS 'SELECT id, name FROM account WHERE id <= named.id'
SELECT * FROM named(2) n (a)
CREATE FUNCTION one(int) RETURNS account LANGUAGE sql AS 'SELECT * FROM account WHERE id >= $1 ORDER BY id'
SELECT one(2), one(9), one(9) IS NULL, one(3) IS NULL, one(3) IS NOT NULL, (one(1)).name, to_jsonb(one(3))
SELECT * FROM one(9)
CREATE FUNCTION pay(payer int, amount numeric) RETURNS account LANGUAGE sql AS 'UPDATE account SET balance = balance + amount WHERE id = 3; UPDATE account SET balance = balance - amount WHERE id = payer RETURNING *'
SELECT * FROM pay(1, 5)
SELECT pay(2, 500)
SELECT id, balance, (pay(1, 1)).balance FROM account ORDER BY id
SELECT * FROM account
BEGIN READ ONLY
SELECT pay(1, 1)
ROLLBACK

-- A stable function sees what its caller sees, and a volatile one all that came before.
CREATE FUNCTION stable_sum() RETURNS numeric LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT sum(balance) FROM account); END'
CREATE FUNCTION volatile_sum() RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN stable_sum(); END'
UPDATE account SET balance = balance + 1 RETURNING stable_sum(), volatile_sum()
UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING stable_sum(), volatile_sum()
ALTER FUNCTION pay STABLE
SELECT pay(1, 1)
ALTER FUNCTION pay(int, numeric) VOLATILE COST 5
UPDATE account SET balance = (pay(1, 1)).balance WHERE id = 1

-- Composite types.
CREATE TYPE entry AS (account int, amount numeric(6,1), note text)
SELECT (1, 2, 'a b')::entry, '(1,2.25,"x,""y")'::entry, '(,,)'::entry IS NULL, ('(1,2,)'::entry).note, ROW(1, 'a', NULL)
SELECT '(1,2)'::entry
SELECT '(1,2,3,4)'::entry
SELECT '(x,2,3)'::entry
SELECT (1, 2)::entry
SELECT (now(), 2, 3)::entry
SELECT ARRAY[(1, 2, 'a')::entry, NULL], '{"(1,2,a)"}'::entry[] = ARRAY[(1, 2.0, 'a')::entry], pg_typeof('{}'::entry[])::text
SELECT * FROM unnest(ARRAY[(1, 2, 'a'), (3, 4, 'b')]::entry[]) WITH ORDINALITY
SELECT array_agg((id, balance, name)::entry ORDER BY id), json_agg((id, name) ORDER BY id) FROM account
SELECT DISTINCT (id % 2, 0, '')::entry e FROM account ORDER BY e DESC
SELECT (a).name, a::text, (a.*) IS NOT NULL, ROW(a.*, 1)::text FROM account a
SELECT (1, NULL) IS DISTINCT FROM (1, NULL), (1, 2) IS DISTINCT FROM (1, 3), (1, 2, 'a')::entry < (1, 3, 'a')::entry
SELECT ((1, 2, 'a')::entry).nothing
SELECT (id).nothing FROM account
CREATE FUNCTION post(VARIADIC entries entry[]) RETURNS numeric LANGUAGE sql AS 'SELECT sum(amount) FROM unnest(entries)'
CREATE FUNCTION label(a account) RETURNS text LANGUAGE sql AS $$SELECT a.id || ':' || ($1).name$$
SELECT post((1, '2', 'a'), (2, 3.55, NULL)), label(account) FROM account
CREATE TYPE entry AS (a int)
CREATE TYPE twice AS (a int, a int)
CREATE TABLE holder (e entry); DROP TABLE holder
DROP TYPE entry
DROP TABLE account

-- Procedures.
CREATE PROCEDURE deposit(who int, amount numeric, OUT now_has numeric, INOUT calls int DEFAULT 0) LANGUAGE plpgsql AS 'BEGIN UPDATE account SET balance = balance + amount WHERE id = who RETURNING balance INTO now_has; calls := calls + 1; END'
CREATE PROCEDURE reset(who int) LANGUAGE sql AS 'UPDATE account SET balance = 0 WHERE id = who'
CALL reset(2)
CALL deposit(2, 5, NULL)
CALL deposit(amount => 1, who => 2, now_has => NULL, calls => 4)
CALL add(1, 2)
CALL nothing()
SELECT reset(1)
DO $$DECLARE has numeric; n int := 0; BEGIN CALL deposit(2, 1, has, n); CALL deposit(2, has, has, n); CALL reset(3); ASSERT has = 14 AND n = 2; END$$
DO $$BEGIN CALL deposit(2, 1, 0, 0); END$$

-- Defaults, checks and views keep their function through a rename.
CREATE TABLE uses (n int DEFAULT add(1, b => 2) CHECK (add(n, 0) < 9), m int)
CREATE VIEW sums AS SELECT add(n, m), r.name FROM uses, richer(50) r
ALTER FUNCTION add(int, int) RENAME TO plus
CREATE SCHEMA tools
ALTER FUNCTION plus SET SCHEMA tools
INSERT INTO uses (m) VALUES (4)
INSERT INTO uses VALUES (9)
SELECT * FROM sums
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'uses'::regclass
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'uses'::regclass
SELECT pg_get_viewdef('sums') LIKE '%tools.plus(%'
ALTER TABLE uses RENAME n TO number
INSERT INTO uses VALUES (9)
COMMENT ON FUNCTION tools.plus IS 'adds'
SELECT obj_description('tools.plus'::regproc, 'pg_proc'), 'tools.plus(int,int)'::regprocedure, to_regproc('plus')
CREATE FUNCTION with_path() RETURNS text LANGUAGE sql SET search_path = tools, public SET lock_timeout = '3s' AS $$SELECT plus(1) || current_setting('lock_timeout')$$
SELECT with_path(), current_setting('lock_timeout'), current_schema()
SELECT pg_get_functiondef(oid), pg_get_function_identity_arguments(oid), pg_function_is_visible(oid) FROM pg_proc WHERE oid >= 16384
SELECT proname, prokind, provolatile, proisstrict, proretset, pronargs, pronargdefaults, prorettype::regtype::text, proargmodes, proargnames, proconfig, procost, prorows FROM pg_proc WHERE oid >= 16384
SELECT routine_name::text, routine_type::text, routine_body::text, external_language::text, security_type::text FROM information_schema.routines WHERE routine_schema = 'public'
SELECT parameter_name::text, parameter_mode::text, ordinal_position::int FROM information_schema.parameters WHERE specific_schema = 'public'
CREATE TABLE odd (n numeric CHECK (n < 'Infinity'::numeric AND (divide(n::int, 2)).rest = 1)); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'odd'::regclass
DROP FUNCTION tools.plus
DROP SCHEMA tools CASCADE
INSERT INTO uses (m) VALUES (5) RETURNING *
SELECT * FROM sums
BEGIN; DROP FUNCTION total; CREATE FUNCTION total(int) RETURNS int LANGUAGE sql AS 'SELECT 0'; SELECT total(5)
ROLLBACK
SELECT total(5)

SELECT get_byte('\x01ff', 1), set_byte('\x0102', 0, 511), int2send(1::int2), int4send(-2), int8send(3), uuid_send('00000000-0000-0000-0000-0000000000ff')
SELECT get_byte('\x01', 1)
CREATE VIEW finite AS SELECT balance < 'Infinity'::numeric a, '-Infinity'::numeric >= id b, NULL < 'Infinity'::numeric c FROM account; TABLE finite

-- A view keeps the fields that a row type had.
CREATE VIEW rich AS SELECT * FROM richer(50)
ALTER TABLE account ADD extra int
ALTER TABLE account RENAME name TO title
SELECT * FROM rich
ALTER TABLE account DROP title
SELECT * FROM richer(50)

-- Rights.
CREATE ROLE teller; CREATE ROLE banker; CREATE SCHEMA vault AUTHORIZATION banker; GRANT USAGE, CREATE ON SCHEMA public TO teller, banker
SET ROLE banker
CREATE TABLE secret AS SELECT 7 AS n
CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN n FROM secret; END'
CREATE FUNCTION wrapped() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN peek(); END'
CREATE FUNCTION lent() RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS 'BEGIN RETURN current_user || wrapped(); END'
CREATE FUNCTION failing() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT n / 0 FROM secret'
CREATE FUNCTION turncoat() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RESET ROLE; END'
CREATE FUNCTION vault.hidden() RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
CREATE VIEW shown AS SELECT lent(); GRANT SELECT ON shown TO teller
SELECT wrapped()
SET ROLE teller
SELECT wrapped()
SELECT lent(), current_user
SELECT lent(), wrapped()
SELECT * FROM shown
SELECT turncoat()
CREATE FUNCTION impostor() RETURNS name LANGUAGE sql SET role = banker AS 'SELECT current_user'
SELECT impostor(), current_user
SET SESSION AUTHORIZATION teller
SELECT impostor()
CREATE FUNCTION second_impostor() RETURNS name LANGUAGE sql SET role = banker AS 'SELECT current_user'
RESET SESSION AUTHORIZATION; DROP FUNCTION impostor; SET ROLE teller
DO $$BEGIN PERFORM failing(); EXCEPTION WHEN division_by_zero THEN PERFORM FROM secret; END$$
DO $$BEGIN EXECUTE 'DELETE FROM secret'; END$$
SELECT vault.hidden()
DO $$BEGIN ASSERT vault.hidden() = 1; END$$
CREATE TABLE sneaky (n int DEFAULT vault.hidden())
CREATE OR REPLACE FUNCTION lent() RETURNS text LANGUAGE sql AS 'SELECT 1'
ALTER FUNCTION wrapped SECURITY DEFINER
ALTER FUNCTION lent RENAME TO mine
DROP FUNCTION peek
CREATE TRIGGER spy BEFORE INSERT ON secret FOR EACH ROW EXECUTE FUNCTION keep()
SET ROLE banker; REVOKE EXECUTE ON FUNCTION lent(), keep FROM PUBLIC; GRANT TRIGGER ON secret TO teller; SET ROLE teller
SELECT lent()
SELECT * FROM shown
SELECT has_function_privilege('lent()', 'EXECUTE'), has_function_privilege('peek()', 'EXECUTE'), proacl::text, proowner::regrole FROM pg_proc WHERE proname = 'lent'
CREATE TRIGGER spy BEFORE INSERT ON secret FOR EACH ROW EXECUTE FUNCTION keep()
RESET ROLE; GRANT ALL ON ALL FUNCTIONS IN SCHEMA public TO teller; SET ROLE teller
CREATE TRIGGER spy BEFORE INSERT ON secret FOR EACH ROW EXECUTE FUNCTION keep()
DROP TRIGGER spy ON secret
ALTER TABLE secret DISABLE TRIGGER spy
RESET ROLE; ALTER FUNCTION lent OWNER TO teller
SELECT lent()
DROP ROLE teller
DROP OWNED BY teller, banker CASCADE; DROP ROLE teller, banker
CREATE EXTENSION IF NOT EXISTS plpgsql
CREATE TABLE either (card int, iban text, CHECK (num_nonnulls(card, iban) = 1)) WITH (autovacuum_enabled = false)
ALTER TABLE either SET (fillfactor = 70, toast.autovacuum_vacuum_scale_factor = 0.01), RESET (autovacuum_enabled)
ALTER TABLE missing SET (fillfactor = 70)
CREATE INDEX ON either (num_nulls(card, iban))
INSERT INTO either VALUES (1, 'x')
INSERT INTO either VALUES (1, NULL) RETURNING num_nulls(card, iban, NULL, 'x', ROW(NULL)), num_nonnulls(ARRAY[NULL])
SELECT num_nulls()
