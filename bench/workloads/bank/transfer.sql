-- From one account to another in one round trip. The new row enters five indexes.
\set source random(0, :ids - 1)
\set target random(0, :ids - 1)
\set amount random(1, 20000)
\startpipeline
BEGIN;
INSERT INTO transfer (source, target, amount) VALUES (:source, :target, :amount);
UPDATE account SET balance = balance - :amount, changed = now() WHERE id = :source;
UPDATE account SET balance = balance + :amount, changed = now() WHERE id = :target;
COMMIT;
\endpipeline
