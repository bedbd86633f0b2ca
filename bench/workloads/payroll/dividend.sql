-- 20 to 400 payments to people who lie far apart, statement by statement. It locks their rows before it reads their balances.
\set company random(0, (:ids - 1) / 500)
\set id random(5, 4000000000000000000)
\set holders random(20, 400)
\set stride :ids / :holders
\set first random(0, :stride - 1)
\set last :first + (:holders - 1) * :stride
\set total 3 * :holders
BEGIN;
SELECT count(*) AS locked FROM (
  SELECT balance FROM person WHERE id = ANY (ARRAY(SELECT generate_series(:first::bigint, :last::bigint, :stride::bigint)))
    ORDER BY id FOR UPDATE) AS holder \gset
\set ok CASE WHEN :locked = :holders THEN 1 ELSE :WRONG_holders_are_missing END
INSERT INTO entry SELECT n, :id, :company, 3, 'dividend' FROM generate_series(:first::bigint, :last::bigint, :stride::bigint) AS n;
UPDATE person SET balance = balance + 3 WHERE id = ANY (ARRAY(SELECT generate_series(:first::bigint, :last::bigint, :stride::bigint)));
UPDATE company SET balance = balance - :total WHERE id = :company;
COMMIT;
