-- A balance agrees with the transfers that two secondary indexes find.
\set account random(0, :ids - 1)
SELECT balance + (SELECT sum(amount) FROM transfer WHERE source = :account)
               - (SELECT sum(amount) FROM transfer WHERE target = :account) AS total FROM account WHERE id = :account \gset
\set ok CASE WHEN :total = :opening THEN 1 ELSE :WRONG_balance_differs_from_transfers END
