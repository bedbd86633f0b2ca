-- An update that moves a row in two secondary indexes.
\set id random(1, 2 * :ids)
UPDATE transfer SET posted_at = now(), reference = gen_random_uuid() WHERE id = :id;
