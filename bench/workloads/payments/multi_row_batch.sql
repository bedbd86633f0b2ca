-- 100 payments to one merchant in three statements. (pgbench allows a statement 255 parameters.)
\set merchant random(0, :merchants - 1)
\set id random(1, 4000000000000000000)
[[\set w# # * (:wallets / 100) + random(0, :wallets / 100 - 1)
]]{100}
\startpipeline
BEGIN;
INSERT INTO payment (wallet, id, merchant, amount, memo)
  SELECT w, :id, :merchant, 7, :memo FROM (VALUES [[(:w#::bigint)]]{100,}) AS batch (w);
UPDATE wallet SET balance = balance - 7 WHERE id = ANY (ARRAY[ [[:w#::bigint]]{100,} ]);
UPDATE merchant SET balance = balance + 700 WHERE id = :merchant;
COMMIT;
\endpipeline
