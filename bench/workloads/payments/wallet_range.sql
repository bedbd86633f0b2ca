-- 200 neighbouring wallets and their payments: ranges of a few leaves.
\set first random(0, :wallets - 200)
\set last :first + 199
SELECT (SELECT sum(:opening - balance) FROM wallet WHERE id BETWEEN :first AND :last) AS debited,
       (SELECT sum(amount) FROM payment WHERE wallet BETWEEN :first AND :last) AS paid \gset
\set ok CASE WHEN :debited = :paid THEN 1 ELSE :WRONG_wallets_differ_from_payments END
