-- A new body, of another length.
\set id random(0, :ids - 1)
\set seed random(0, 1000000000)
\set copies 64 + :seed % 576
UPDATE document SET seed = :seed, body = repeat(md5(:seed::text), :copies) WHERE id = :id RETURNING version \gset
