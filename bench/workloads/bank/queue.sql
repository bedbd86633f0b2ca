-- Each client adds a message at one end of a queue, and takes the first that nobody else is taking.
\set account random(0, :ids - 1)
INSERT INTO outbox (account, body) VALUES (:account, repeat('b', 200));
DELETE FROM outbox WHERE id = (SELECT id FROM outbox ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED);
