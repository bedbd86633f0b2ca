-- Looks up a merchant, as it was when the report began, for each payment of a tenth of the wallets.
SELECT count(*) - count(m.id) AS unknown
  FROM payment p LEFT JOIN merchant m ON m.id = p.merchant WHERE p.wallet < :wallets::bigint / 10 \gset
\set ok CASE WHEN :unknown = 0 THEN 1 ELSE :WRONG_merchant_is_missing END
