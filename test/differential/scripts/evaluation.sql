-- When and how often a value is computed, and which of two equal values is shown.
CREATE TABLE item (id serial PRIMARY KEY, rank int, label text, price numeric)
INSERT INTO item (rank, label, price) VALUES (3, 'c', 1.0), (1, 'a', 2.00), (2, 'b', NULL), (0, NULL, 3)
CREATE TABLE ticket (id serial, label text)

-- A sequence numbers the rows in their final order, and only as far as they are wanted.
SELECT nextval('ticket_id_seq'), label FROM item ORDER BY rank
SELECT label || nextval('ticket_id_seq') || price FROM item ORDER BY rank DESC LIMIT 2 OFFSET 1
SELECT nextval('ticket_id_seq') + id, label FROM item ORDER BY rank FOR UPDATE
SELECT nextval('ticket_id_seq') + count(*), rank FROM item GROUP BY rank ORDER BY rank
SELECT nextval('ticket_id_seq'), id FROM item ORDER BY 1 DESC
SELECT (SELECT outside.label || nextval('ticket_id_seq') || label FROM item ORDER BY rank DESC LIMIT 1) FROM item outside ORDER BY rank
INSERT INTO ticket SELECT nextval('ticket_id_seq'), label FROM item ORDER BY label RETURNING *

-- A correlated subquery is as volatile as what it holds.
SELECT nullif((SELECT nextval('ticket_id_seq')), 0) FROM item
SELECT nullif((SELECT nextval('ticket_id_seq') WHERE rank >= 0), 0) FROM item -- 0A000
SELECT CASE (SELECT nextval('ticket_id_seq') WHERE rank >= 0) WHEN 1 THEN 1 WHEN 2 THEN 2 END FROM item -- 0A000

SELECT rank FROM item JOIN (SELECT price AS rank FROM item) priced USING (rank)
SELECT rank FROM (SELECT price AS rank FROM item) priced JOIN item USING (rank)
SELECT rank FROM item LEFT JOIN (SELECT price AS rank FROM item) priced USING (rank)
SELECT avg(zero), sum(zero) FROM (VALUES ('-0'::float8)) AS given (zero)

SELECT EXISTS (SELECT item.* FROM ticket) FROM item -- 0A000
SELECT (SELECT item FROM ticket LIMIT 1) FROM item
SELECT EXISTS (SELECT absent.* FROM ticket) FROM item

SELECT set_config('application_name', 'shop', false), current_setting('application_name')
SELECT set_config('application_name', NULL, false)
SELECT set_config('application_name', label, false) FROM item WHERE rank = 0
SELECT 65::"char" -- 0A000
SELECT '7'::"char"::int -- 0A000
SELECT format_type(1042, -1), format_type(1042, NULL), format_type(1042, 7), format_type(1014, -1)

SELECT n, pg_size_pretty(n), pg_size_pretty(-n), pg_size_pretty(n + 0.5) FROM (SELECT (10240 * unit + offby)::bigint AS n FROM unnest('{1,1024,1048576,1073741824,1099511627776}'::bigint[]) unit, LATERAL unnest(ARRAY[0, -1, -unit / 2, -unit / 2 - 1, unit / 2]) offby) sizes ORDER BY 1
SELECT pg_size_pretty(0::bigint), pg_size_pretty(-9223372036854775808), pg_size_pretty(1e30)
SELECT a, b, age(a, b), age(a::timestamp, b::timestamp) FROM (SELECT '2023-12-30'::timestamptz + n * interval '397 hours 1.5 seconds' AS a FROM generate_series(0, 30) n) later, (SELECT '2024-01-31 12:00'::timestamptz + n * interval '29 days' AS b FROM generate_series(0, 5) n) earlier ORDER BY 1, 2

-- A zone to the west needs a space after the day.
SELECT '2020-01-01-05'::timestamptz
SELECT '2020-01-01 -05'::timestamptz, '2020-01-01+05'::timestamptz
-- Doubles whose shortest digits would lie halfway between two of them.
SELECT 1e23::float8, -1e23::float8::text::float8, 9007199254740993::float8, 1e22::float8
SELECT md5(string_agg((n || 'e' || e)::float8::text, ' ' ORDER BY n, e)) FROM generate_series(1, 999) n, generate_series(14, 26) e
SELECT md5(string_agg((n * 7919 + 4503599627370496::numeric * e)::float8::text, ' ' ORDER BY n, e)) FROM generate_series(0, 30) n, generate_series(1, 3000, 7) e
SELECT right('abc', -2147483648), right('abc', -2147483647), left('abc', -2147483648)
SELECT 1 FROM pg_class WHERE relname = 'absent' AND oid = 'absent'::regclass
SELECT CASE WHEN false THEN 'absent'::regnamespace END
DO 'BEGIN PERFORM FROM generate_series(1, 0) WHERE ''absent''::regclass IS NULL OR true; END'
SELECT timestamptz '2026-07-01 12:00+00' AT TIME ZONE 'posix/Europe/Paris', timestamptz '2026-07-01 12:00+00' AT TIME ZONE 'POSIX/America/Argentina/Salta'
SELECT set_config('timezone', 'posix/europe/paris', true)
