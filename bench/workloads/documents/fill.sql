INSERT INTO document SELECT id, 0, id, repeat(md5(id::text), 64 + id % 576) FROM generate_series(:first, :last) AS id;
