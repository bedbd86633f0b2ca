-- 100 payments in no order, to merchants of which a few are in every batch. The statements take arrays.
-- Without the ORDER BY and the FOR UPDATE, PostgreSQL runs into deadlocks.
\set id random(1, 4000000000000000000)
[[\set w# random(0, :wallets - 1)
\set m# least(:merchants - 1, int(5 * exp(random(0, 999999) * :zipf_step)) - 5)
]]{100}
\startpipeline
BEGIN;
INSERT INTO payment (wallet, id, merchant, amount, memo) SELECT w, :id + n, m, 7, :memo
  FROM unnest(ARRAY[ [[:w#::bigint]]{100,} ], ARRAY[ [[:m#::int]]{100,} ]) WITH ORDINALITY AS batch (w, m, n);
UPDATE wallet SET balance = balance - total
  FROM (SELECT w, 7 * count(*) AS total FROM unnest(ARRAY[ [[:w#::bigint]]{100,} ]) AS w GROUP BY w ORDER BY w) AS debit WHERE id = w;
SELECT id FROM merchant WHERE id = ANY (ARRAY[ [[:m#::int]]{100,} ]) ORDER BY id FOR UPDATE;
UPDATE merchant SET balance = balance + total
  FROM (SELECT m, 7 * count(*) AS total FROM unnest(ARRAY[ [[:m#::int]]{100,} ]) AS m GROUP BY m ORDER BY m) AS credit WHERE id = m;
COMMIT;
\endpipeline
