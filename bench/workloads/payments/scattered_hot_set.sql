-- 80% of the traffic goes to 1/384 of the wallets, of which no two share a page.
\set chosen CASE WHEN random(1, 100) <= 80 THEN 384 * random(0, :wallets / 384 - 1) ELSE random(0, :wallets - 1) END
