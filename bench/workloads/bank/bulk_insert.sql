-- 2,000 rows in one statement, each into three cold leaves.
\set first random(0, :ids - 1)
INSERT INTO transfer (source, target, amount)
  SELECT (:first + n::bigint * 1000003) % :ids, (:first + n::bigint * 2000003) % :ids, 0 FROM generate_series(1, 2000) AS n;
