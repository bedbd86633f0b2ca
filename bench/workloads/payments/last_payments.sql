-- A wallet's last 20 payments: a short range, read backward.
\set wallet random(0, :wallets - 1)
SELECT count(*) AS found, max(wallet) AS owner
  FROM (SELECT * FROM payment WHERE wallet = :wallet ORDER BY id DESC LIMIT 20) AS last \gset
\set ok CASE WHEN :found >= 4 AND :owner = :wallet THEN 1 ELSE :WRONG_payments_are_missing END
