-- 2,000 neighbouring rows in one statement, each of which moves between two cold leaves of an index.
\set first random(1, 2 * :ids - 2000)
\set last :first + 1999
UPDATE transfer SET reference = gen_random_uuid() WHERE id BETWEEN :first AND :last;
