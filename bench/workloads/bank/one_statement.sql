-- The same transfer as a single statement.
\set source random(0, :ids - 2)
\set target random(:source + 1, :ids - 1)
\set amount random(1, 20000)
WITH debit AS (UPDATE account SET balance = balance - :amount WHERE id = :source RETURNING id),
     credit AS (UPDATE account SET balance = balance + :amount WHERE id = :target RETURNING id)
INSERT INTO transfer (source, target, amount) SELECT debit.id, credit.id, :amount FROM debit, credit RETURNING id \gset
