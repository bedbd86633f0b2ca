-- The client reads both balances and writes new ones, so an update that was lost shows in the audit.
\set source random(0, :ids - 2)
\set target random(:source + 1, :ids - 1)
\set amount random(1, 20000)
BEGIN;
SELECT balance AS source_balance FROM account WHERE id = :source \gset
SELECT balance AS target_balance FROM account WHERE id = :target \gset
\set source_balance :source_balance - :amount
\set target_balance :target_balance + :amount
\startpipeline
UPDATE account SET balance = :source_balance WHERE id = :source;
UPDATE account SET balance = :target_balance WHERE id = :target;
INSERT INTO transfer (source, target, amount) VALUES (:source, :target, :amount);
COMMIT;
\endpipeline
