-- Three in four find their row at first.
\set account random(0, :ids - 1)
\set day random(1, 4)
INSERT INTO turnover VALUES (:account, :day, 1, 5) ON CONFLICT (account, day)
  DO UPDATE SET entries = turnover.entries + 1, total = turnover.total + excluded.total RETURNING entries, total \gset
\set ok CASE WHEN :total = 5 * :entries THEN 1 ELSE :WRONG_upsert_was_half_applied END
