-- The whole row.
\set id random(0, :ids - 1)
SELECT (body = repeat(md5(seed::text), 64 + (seed % 576)::int))::int AS agrees, body FROM document WHERE id = :id \gset
\set ok CASE WHEN :agrees = 1 THEN 1 ELSE :WRONG_body_differs_from_its_seed END
