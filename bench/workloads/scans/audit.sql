SELECT 'a body differs from its seed' FROM document
  WHERE body <> substr((SELECT letters FROM noise), 1 + (seed % 4001)::int, 32 * (64 + (seed % 576)::int)) LIMIT 1;
SELECT 'the count is off' FROM document HAVING count(*) <> :ids;
