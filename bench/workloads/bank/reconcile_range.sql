-- All that 2,000 accounts have been paid, whose rows lie all over the table. Each was paid 5 twice at the start.
\set first random(0, :ids - 2000)
SELECT count(*) AS found, sum(amount) AS total FROM transfer WHERE target BETWEEN :first AND :first::bigint + 1999 \gset
\set ok CASE WHEN :found >= 4000 AND :total >= 20000 THEN 1 ELSE :WRONG_transfers_are_missing END
