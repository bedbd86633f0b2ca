-- 50 payments to one merchant in one transaction, as a pipeline of 103 statements. The wallets ascend.
\set merchant random(0, :merchants - 1)
\set id random(1, 4000000000000000000)
[[\set w# # * (:wallets / 50) + random(0, :wallets / 50 - 1)
]]{50}
\startpipeline
BEGIN;
[[INSERT INTO payment (wallet, id, merchant, amount, memo) VALUES (:w#, :id, :merchant, 7, :memo);
UPDATE wallet SET balance = balance - 7 WHERE id = :w#;
]]{50}
UPDATE merchant SET balance = balance + 350 WHERE id = :merchant;
COMMIT;
\endpipeline
