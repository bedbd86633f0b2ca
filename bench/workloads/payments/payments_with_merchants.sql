-- A join of three tables.
\set wallet random(0, :wallets - 1)
SELECT max(w.balance) + sum(p.amount) AS total
  FROM wallet w JOIN payment p ON p.wallet = w.id JOIN merchant m ON m.id = p.merchant WHERE w.id = :wallet \gset
\set ok CASE WHEN :total = :opening THEN 1 ELSE :WRONG_balance_differs_from_payments END
