SELECT 'a body differs from its seed' FROM document WHERE body <> repeat(md5(seed::text), 64 + (seed % 576)::int) LIMIT 1;
SELECT 'the count is off' FROM document HAVING count(*) <> :ids;
