-- A change to a narrow column of a wide row.
\set id random(0, :ids - 1)
UPDATE document SET version = version + 1 WHERE id = :id RETURNING version \gset
