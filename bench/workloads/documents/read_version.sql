-- Only a narrow column of a wide row.
\set id random(0, :ids - 1)
SELECT version FROM document WHERE id = :id \gset
