-- 80% of the traffic goes to 1/96 of the wallets, and each client moves on to others within 1,000 transactions.
\set step :step + 1
\set hot (:step * :wallets / 96000 + random(0, :wallets / 96)) % :wallets
\set chosen CASE WHEN random(1, 100) <= 80 THEN :hot ELSE random(0, :wallets - 1) END
