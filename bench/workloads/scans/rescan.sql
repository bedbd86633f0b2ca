-- A new body, of another length.
\set id random(0, :ids - 1)
\set seed random(0, 1000000000)
UPDATE document SET seed = :seed, body = substr((SELECT letters FROM noise), 1 + (:seed::bigint % 4001)::int, 32 * (64 + (:seed::bigint % 576)::int))
  WHERE id = :id RETURNING version \gset
