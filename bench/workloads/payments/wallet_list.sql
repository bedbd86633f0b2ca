-- Ten wallets that lie apart, and their payments.
[[\set w# random(0, :wallets - 1)
]]{10}
SELECT (SELECT sum(:opening - balance) FROM wallet WHERE id IN ([[:w#]]{10,})) AS debited,
       (SELECT sum(amount) FROM payment WHERE wallet IN ([[:w#]]{10,})) AS paid \gset
\set ok CASE WHEN :debited = :paid THEN 1 ELSE :WRONG_wallets_differ_from_payments END
