-- Literals in a CASE and in the list of a SELECT, which must not keep the text from finding its plan.
\set first random(0, :wallets - 2)
\set second random(:first + 1, :wallets - 1)
\set id random(1, 4000000000000000000)
\set merchant random(0, :merchants - 1)
BEGIN\;
INSERT INTO payment (wallet, id, merchant, amount, memo) SELECT :first, :id, :merchant, 3, 'a' UNION ALL SELECT :second, :id, :merchant, 4, 'b'\;
UPDATE wallet SET balance = CASE id WHEN :first THEN balance - 3 ELSE balance - 4 END WHERE id IN (:first, :second)\;
UPDATE merchant SET balance = balance + 7 WHERE id = :merchant\;
COMMIT;
