-- An account's last 20 transfers, backward through a secondary index.
\set account random(0, :ids - 1)
SELECT count(*) AS found, max(source) AS payer
  FROM (SELECT * FROM transfer WHERE source = :account ORDER BY posted_at DESC LIMIT 20) AS last \gset
\set ok CASE WHEN :found >= 2 AND :payer = :account THEN 1 ELSE :WRONG_transfers_are_missing END
