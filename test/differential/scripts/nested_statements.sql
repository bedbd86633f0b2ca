-- A write that a cursor makes under a BEFORE trigger
CREATE TABLE account (id int PRIMARY KEY, code int UNIQUE, note text); INSERT INTO account VALUES (1, 1)
CREATE FUNCTION renumber(int) RETURNS int LANGUAGE sql AS 'UPDATE account SET code = code + 100 WHERE id = $1 RETURNING code'
CREATE FUNCTION by_cursor(k int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT renumber(k); BEGIN OPEN c; MOVE c; CLOSE c; RETURN k; END $$
UPDATE account SET id = by_cursor(id) WHERE id = 1
CREATE FUNCTION prepare() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT renumber(OLD.id); BEGIN FOR r IN c LOOP END LOOP; RETURN coalesce(NEW, OLD); END $$
CREATE TRIGGER prepare BEFORE UPDATE OF note OR DELETE ON account FOR EACH ROW EXECUTE FUNCTION prepare()
UPDATE account SET note = 'closed' WHERE id = 1
DELETE FROM account
SELECT * FROM account WHERE code > 0
-- What a STABLE function sees through a cursor, and as a trigger
CREATE TABLE wallet (id int PRIMARY KEY, balance int); INSERT INTO wallet VALUES (1, 50), (2, 50)
CREATE FUNCTION balance_of(k int) RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT balance FROM wallet WHERE id = k; BEGIN FOR r IN c LOOP k := r.balance; END LOOP; RETURN k; END $$
UPDATE wallet SET balance = balance + balance_of(3 - id) RETURNING *
CREATE FUNCTION wallets() RETURNS refcursor STABLE LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT * FROM wallet ORDER BY id; BEGIN OPEN c; RETURN c; END $$
BEGIN
UPDATE wallet SET balance = 0 WHERE id = 1 RETURNING wallets()
DELETE FROM wallet
FETCH ALL c
ROLLBACK
CREATE FUNCTION count_wallets() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN ASSERT (SELECT count(*) FROM wallet) = TG_ARGV[0]::int; RETURN NULL; END $$
CREATE TRIGGER soon AFTER INSERT ON wallet FOR EACH ROW EXECUTE FUNCTION count_wallets(2)
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON wallet INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_wallets(3)
BEGIN
INSERT INTO wallet VALUES (3, 0)
COMMIT
-- A write by key does not reach the row that its own function makes
CREATE TABLE parent (id int PRIMARY KEY, n int)
CREATE FUNCTION opened() RETURNS int LANGUAGE sql AS 'INSERT INTO parent VALUES (500) RETURNING id'
INSERT INTO parent SELECT generate_series(1, 64)
UPDATE parent SET n = 1 WHERE id = (SELECT opened())
-- Many parents cascade as few do
CREATE TABLE child (parent int PRIMARY KEY REFERENCES parent ON DELETE CASCADE); CREATE TABLE seen (n int)
CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES (1); RETURN NULL; END'
CREATE TRIGGER see AFTER DELETE ON child EXECUTE FUNCTION see()
DELETE FROM parent WHERE id <= 64
TABLE seen
CREATE TABLE chain (id int PRIMARY KEY, up int REFERENCES chain ON UPDATE CASCADE); CREATE INDEX ON chain (up)
INSERT INTO chain SELECT i, nullif(i - 1, 0) FROM generate_series(1, 200) i
UPDATE chain SET id = id - 1, up = up - 1
SELECT sum(up) FROM chain
