-- Each account has paid 5 to two others, and has been paid 5 by two. Most index entries arrive in random order.
INSERT INTO account SELECT id, md5(id::text), :opening, repeat(md5(id::text), 14) FROM generate_series(:first, :last) AS id;
INSERT INTO transfer (source, target, amount)
  SELECT id, (id::bigint * 1000003 + n) % :ids, 5 FROM generate_series(:first, :last) AS id, generate_series(1, 2) AS n;
INSERT INTO turnover SELECT id, day, 1, 5 FROM generate_series(:first, :last) AS id, generate_series(1, 3) AS day;
