-- A balance agrees with the transfers that an OR finds through two indexes.
\set account random(0, :ids - 1)
SELECT balance + (SELECT sum(amount * ((source = a.id)::int - (target = a.id)::int))
                    FROM transfer WHERE source = a.id OR target = a.id) AS total FROM account a WHERE id = :account \gset
\set ok CASE WHEN :total = :opening THEN 1 ELSE :WRONG_balance_differs_from_transfers END
