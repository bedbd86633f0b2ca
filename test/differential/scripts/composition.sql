-- Statements made of several queries: correlated subqueries, UNION, WITH, and writes that join.
CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0), name text UNIQUE)
CREATE TABLE transfer (id serial PRIMARY KEY, source int, target int, amount int, state text DEFAULT 'new')
CREATE INDEX ON transfer (source)
CREATE INDEX ON transfer (target)
INSERT INTO account SELECT n, 100 * n, 'a' || n FROM generate_series(1, 6) AS n
INSERT INTO transfer (source, target, amount) VALUES (1, 2, 5), (2, 1, 6), (1, 1, 7), (3, NULL, 8), (NULL, 1, 9), (4, 5, 10)
UPDATE transfer SET (source, target) = ROW(pair.*) FROM (VALUES (1, 2)) pair WHERE id = 0 -- 0A000

SELECT id FROM transfer WHERE source = 1 OR target = 1
SELECT id FROM transfer WHERE (source = 1 OR target = 1 OR id = 4) AND amount > 5 ORDER BY id DESC LIMIT 3
SELECT id FROM transfer WHERE (source, target) IN ((1, 2), (1, 1), (1, 2), (3, NULL))
SELECT a.id, count(t.id) FROM account a LEFT JOIN transfer t ON t.source = a.id OR t.target = a.id GROUP BY a.id
UPDATE transfer SET source = target, target = source WHERE source = 2 OR target = 2 RETURNING *

SELECT id, (SELECT sum(amount) FROM transfer WHERE source = account.id) FROM account
SELECT id FROM account a WHERE NOT EXISTS (SELECT FROM transfer WHERE source = a.id)
SELECT id FROM account a WHERE 7 IN (SELECT amount FROM transfer WHERE target = a.id)
SELECT id FROM account a WHERE balance > ALL (SELECT amount * 40 FROM transfer WHERE source = a.id)
SELECT (SELECT amount FROM transfer WHERE source = a.id) FROM account a
SELECT id, (SELECT name WHERE balance > 300), (SELECT amount FROM transfer ORDER BY amount LIMIT 1 OFFSET a.id) FROM account a
SELECT id, (SELECT count(*) FROM transfer t WHERE EXISTS (SELECT FROM account WHERE id = t.target AND id > a.id)) FROM account a
SELECT id, (SELECT max(n) FROM (SELECT amount + a.id FROM transfer) AS s (n)) FROM account a
SELECT id, (SELECT sum(n) FROM generate_series(1, a.id) AS n), (SELECT sum(amount * a.id) FROM transfer) FROM account a
SELECT source, (SELECT name FROM account WHERE id = source), count(*) FROM transfer GROUP BY source
SELECT (SELECT name FROM account WHERE id = target) FROM transfer GROUP BY source
SELECT (SELECT a.amount FROM account a LIMIT 1) FROM transfer a
SELECT (SELECT a.nothing FROM transfer) FROM account a
SELECT (SELECT max(a.id) FROM transfer) FROM account a
SELECT * FROM account a, generate_series(1, a.id)
UPDATE account SET balance = balance + coalesce((SELECT sum(amount) FROM transfer WHERE target = account.id), 0) RETURNING *
INSERT INTO account SELECT n, 0 FROM generate_series(5, 8) AS n WHERE NOT EXISTS (SELECT FROM account WHERE id = n) RETURNING id

SELECT source, 'out' FROM transfer UNION ALL SELECT target, 'in' FROM transfer
SELECT source AS who FROM transfer UNION SELECT target FROM transfer ORDER BY who DESC LIMIT 4
SELECT NULL, '5' UNION ALL SELECT 1, 2.5 UNION ALL SELECT balance, NULL FROM account
SELECT NULL UNION SELECT NULL UNION SELECT 1
(SELECT id FROM transfer ORDER BY id DESC LIMIT 2) UNION ALL (SELECT id FROM account ORDER BY id LIMIT 1) ORDER BY 1
SELECT sum(amount) FROM (SELECT amount FROM transfer WHERE target = 1 UNION ALL SELECT -amount FROM transfer WHERE source = 1) AS s
SELECT id FROM account WHERE id IN (SELECT source FROM transfer UNION VALUES (6))
SELECT id, name FROM account UNION SELECT 1
SELECT id FROM account UNION SELECT name FROM account
SELECT id FROM account UNION SELECT 'x'
SELECT id FROM account UNION SELECT 1 ORDER BY id + 1
SELECT id FROM account UNION SELECT 1 ORDER BY balance
SELECT id FROM account UNION SELECT 1 FOR UPDATE
SELECT id FROM account EXCEPT SELECT 1

SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a', 'b'], NULL::int[]) AS u (n, s)
SELECT * FROM unnest(ARRAY[1], ARRAY[2]) AS u
UPDATE account SET balance = balance + u.delta FROM unnest(ARRAY[1, 2, 9], ARRAY[10, -20, 1]) AS u (id, delta) WHERE account.id = u.id RETURNING *
UPDATE account a SET balance = balance + 1 FROM transfer t WHERE t.source = a.id OR t.target = a.id RETURNING a.*
UPDATE account SET balance = balance - v.amount FROM (VALUES (1, 5), (2, 9999)) AS v (id, amount) WHERE v.id = account.id
UPDATE account SET id = account.id + 100 FROM (VALUES (7), (7)) AS v (id) WHERE v.id = account.id RETURNING *
UPDATE account SET balance = 0 FROM transfer WHERE id = 1
UPDATE account SET balance = 0 FROM account
UPDATE account SET balance = s.total FROM (SELECT source, sum(amount) AS total FROM transfer GROUP BY 1) AS s WHERE source = id RETURNING id, balance
DELETE FROM account a USING account b LEFT JOIN transfer t ON t.source = b.id WHERE a.id = b.id AND t.id IS NULL AND a.id > 6 RETURNING a.id, t.id

WITH big AS (SELECT id, balance FROM account WHERE balance > 10) SELECT * FROM big x JOIN big y USING (id)
WITH one (n) AS (SELECT 1), two AS (SELECT n + 1 AS n FROM one), account AS (SELECT n FROM two) SELECT * FROM account, public.account p
WITH r AS (SELECT random() AS x) SELECT (SELECT x FROM r) = (SELECT x FROM r)
WITH unused AS (SELECT 1 / (id - 1) FROM account) SELECT 1
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1
WITH a (x, y) AS (SELECT 1) SELECT 1
WITH a AS (SELECT * FROM b), b AS (SELECT 1) SELECT 1
WITH d AS (UPDATE account SET balance = balance - 3 WHERE id = 5 AND balance >= 3 RETURNING id), c AS (UPDATE account SET balance = balance + 3 WHERE id = 6 AND EXISTS (SELECT FROM d)) INSERT INTO transfer (source, target, amount) SELECT id, 6, 3 FROM d RETURNING *
WITH t AS (INSERT INTO transfer (id, source, amount) VALUES (1, 5, 1), (50, 6, 2) ON CONFLICT DO NOTHING RETURNING *) UPDATE account SET balance = balance - amount FROM t WHERE account.id = source RETURNING account.*
WITH u AS (UPDATE account SET balance = 1 WHERE id = 1 RETURNING balance) SELECT u.balance, a.balance FROM u, account a WHERE id = 1
WITH u AS (UPDATE account SET balance = balance + 1 WHERE id = 1) UPDATE account SET balance = balance + 1 WHERE id = 1 AND EXISTS (SELECT FROM u)
WITH u AS (UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING id) UPDATE account SET balance = balance + 9 WHERE id IN (SELECT id FROM u)
WITH next AS (SELECT id FROM transfer WHERE state = 'new' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE transfer SET state = 'sent' FROM next WHERE transfer.id = next.id RETURNING transfer.id
WITH gone AS (DELETE FROM transfer WHERE state = 'sent' RETURNING amount) SELECT count(*), sum(amount) FROM gone
WITH broke AS (UPDATE account SET balance = -1) SELECT 1
WITH RECURSIVE r AS (SELECT 1) SELECT * FROM r
SELECT * FROM (WITH a AS (SELECT 1) SELECT * FROM a) AS s
BEGIN READ ONLY
WITH gone AS (DELETE FROM transfer) SELECT 1
ROLLBACK
SELECT * FROM account
SELECT * FROM transfer
