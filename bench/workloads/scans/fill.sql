INSERT INTO document SELECT id, 0, id, substr((SELECT letters FROM noise), 1 + (id % 4001)::int, 32 * (64 + (id % 576)::int))
  FROM generate_series(:first, :last) AS id;
