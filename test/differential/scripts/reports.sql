CREATE TABLE entry (id int PRIMARY KEY, account int, day date, cents numeric, note text)
INSERT INTO entry SELECT i, nullif(i % 4, 3), date '2026-01-30' + i / 3, nullif(i * 37 % 11, 5) * 1.25, 'n' || i % 7 FROM generate_series(1, 40) i
CREATE TABLE bank (id bigint, cents numeric)
INSERT INTO bank VALUES (1, 5), (2, 10), (2, 10), (NULL, 1), (77, 2), (NULL, NULL)
SELECT DISTINCT ON (account) account, id FROM entry ORDER BY account, day DESC, id
SELECT DISTINCT ON (account, day) cents FROM entry ORDER BY day, account, id DESC LIMIT 7 OFFSET 2
SELECT DISTINCT ON (1) note FROM entry
SELECT DISTINCT ON (id / 10) id FROM entry ORDER BY id / 10, id
SELECT DISTINCT ON (id) id FROM entry ORDER BY id DESC LIMIT 3
SELECT DISTINCT ON (count(*)) count(*), account FROM entry GROUP BY account ORDER BY count(*), account
SELECT DISTINCT ON (account) id FROM entry ORDER BY id
SELECT DISTINCT ON (account) id FROM entry FOR UPDATE
SELECT id, trim_scale(cents) FROM entry INTERSECT SELECT * FROM bank
SELECT id FROM bank EXCEPT SELECT account FROM entry ORDER BY 1
SELECT account FROM entry EXCEPT ALL SELECT id FROM bank
SELECT account FROM entry INTERSECT ALL SELECT id FROM bank ORDER BY account DESC
SELECT 1 UNION SELECT 2 INTERSECT SELECT 2 EXCEPT SELECT '1'
SELECT note FROM entry EXCEPT SELECT id FROM bank
SELECT id FROM bank b WHERE EXISTS (SELECT b.id INTERSECT SELECT account FROM entry)
SELECT e.id, b.id, b.cents FROM entry e FULL JOIN bank b ON e.id = b.id
SELECT * FROM entry FULL JOIN bank USING (id) WHERE note IS NULL OR id < 3
SELECT * FROM bank NATURAL FULL JOIN (SELECT id, cents FROM entry) e
SELECT count(*), count(e.id), count(b.id) FROM entry e FULL JOIN bank b ON e.id = b.id AND e.cents > b.cents
SELECT id, count(*) FROM bank a FULL JOIN bank b USING (id) FULL JOIN entry USING (id) GROUP BY id
SELECT a.id, e.id, b.id FROM bank a LEFT JOIN (entry e FULL JOIN bank b ON e.id = b.id) ON a.id = b.id
SELECT id, (SELECT count(*) FROM bank FULL JOIN (SELECT e.id) x USING (id)) FROM entry e
SELECT * FROM bank a FULL JOIN (SELECT 1 WHERE false) b ON true
SELECT e.id, e.note, sum(b.cents) FROM entry e FULL JOIN bank b ON e.id = b.id GROUP BY e.id HAVING e.day IS NULL OR e.account > 0
SELECT e.*, count(*) FROM bank a FULL JOIN (bank b FULL JOIN entry e ON e.id = b.id) ON a.id = e.id GROUP BY e.id
SELECT x.note, y.note FROM entry x FULL JOIN entry y ON x.id = y.id + 30 GROUP BY x.id, y.id
SELECT y.note FROM entry x FULL JOIN entry y ON x.id = y.id + 30 GROUP BY x.id
SELECT e.note FROM entry e FULL JOIN bank b USING (id) GROUP BY id
SELECT e.note FROM (SELECT * FROM entry) e FULL JOIN bank b ON e.id = b.id GROUP BY e.id
CREATE VIEW matched AS SELECT e.note, count(*) FROM entry e FULL JOIN bank b ON e.id = b.id GROUP BY e.id
SELECT * FROM matched
ALTER TABLE entry DROP CONSTRAINT entry_pkey
DROP VIEW matched
SELECT * FROM entry e, LATERAL (SELECT e.id) x FULL JOIN bank b ON x.id = b.id -- 0A000
SELECT * FROM entry e JOIN (bank a FULL JOIN (bank b FULL JOIN generate_series(1, account) n ON n = b.id) ON n = a.id) ON true -- 0A000
SELECT (SELECT max(n) FROM (VALUES (7)) v (account), LATERAL (SELECT account AS n) x FULL JOIN bank b ON n = b.id) FROM entry -- 0A000
SELECT * FROM entry e, (SELECT e.id) x FULL JOIN bank b ON x.id = b.id
SELECT e.id, n, b.id FROM entry e, (bank a CROSS JOIN LATERAL (SELECT a.id + 1 AS n) x) FULL JOIN bank b ON n = b.id WHERE e.id < 3
SELECT (SELECT max(n) FROM bank a, LATERAL (SELECT e.id AS n) x FULL JOIN bank b ON n = b.id) FROM entry e
SELECT e.id, x.*, x.id FROM entry e, LATERAL (SELECT account AS id, id AS account FROM entry WHERE id = e.id) x
SELECT e.id, share FROM entry e, LATERAL (SELECT 6 / account AS share FROM entry WHERE account = e.id) x
SELECT id FROM entry e WHERE id IN (SELECT 4 / account FROM entry WHERE account = e.id)
SELECT id, sum(cents) OVER w, count(*) OVER (), lag(note) OVER w, lead(cents, 2, 0) OVER w FROM entry WINDOW w AS (PARTITION BY account ORDER BY id) ORDER BY 1
SELECT id, avg(cents) OVER (w ROWS 2 PRECEDING), string_agg(note, ',') OVER (w ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM entry WINDOW w AS (ORDER BY id) ORDER BY 1
SELECT id, sum(cents) OVER (ORDER BY day RANGE '2 days' PRECEDING), count(*) FILTER (WHERE cents > 5) OVER (ORDER BY day) FROM entry ORDER BY 1
SELECT account, sum(sum(cents)) OVER (ORDER BY account), rank() OVER (ORDER BY sum(cents)) FROM entry GROUP BY account ORDER BY 1
SELECT id, ntile(3) OVER w, ntile(100) OVER w, percent_rank() OVER (ORDER BY cents), cume_dist() OVER (ORDER BY cents) FROM entry WINDOW w AS (ORDER BY id) ORDER BY 1
SELECT id, lag(id, account) OVER (ORDER BY id), nth_value(id, 3) OVER (ORDER BY id) FROM entry ORDER BY 1
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM entry
SELECT sum(id) OVER (ROWS id PRECEDING) FROM entry
SELECT sum(id) OVER (RANGE 1 PRECEDING) FROM entry
SELECT sum(id) OVER nowhere FROM entry
SELECT sum(rank() OVER ()) OVER () FROM entry
SELECT abs(id) OVER () FROM entry
SELECT lag(id) FROM entry
SELECT sum(id) OVER (ORDER BY id ROWS 1 PRECEDING EXCLUDE TIES) FROM entry -- 0A000
SET work_mem = '64kB'
SELECT sum(s), sum(l), max(m) FROM (SELECT sum(i) OVER (w ROWS BETWEEN 900 PRECEDING AND 70 FOLLOWING) s, lead(i, 5000) OVER w l, min(repeat('x', i % 50)) OVER (w ROWS 3 PRECEDING) m FROM generate_series(1, 30000) i WINDOW w AS (PARTITION BY i % 2 ORDER BY i)) x
RESET work_mem
SELECT generate_series(timestamp '2026-01-31', '2026-06-01', '1 month')
SELECT d::date FROM generate_series(date '2026-03-04', date '2026-02-26', '-2 days') d
SELECT generate_series(1, 2, 0.25)
SELECT generate_series(now(), now(), '0')
SELECT power(10::numeric, 2), 2 ^ 10, power(1.05, 30), power(2.5, 0.5), power(0.15, 9), power(-2.0, -3), power(0.0, 0), 1.0001 ^ 3650.5
SELECT sqrt(2.0), sqrt(2), sqrt(123456789.123), sqrt(0.00001), exp(1.0), exp(-20.5), exp(50.0), ln(2.0), ln(1.001), ln(1e20), log(1000.0), log(2, 64), log(100)
SELECT power(-1.0, 0.5)
SELECT power(0, -1)
SELECT ln(0.0)
SELECT power(10.0, 200000)
SELECT to_number('1,234.50', '9,999.99'), to_number('-12', 'S99'), to_number('12.345', '99.99')
SELECT format('%s owes %L to %I, %%', 5, 'it''s', 'A b'), format('%2$s %1$5s|%1$-5s|', 'a', NULL), quote_literal('a\b'), quote_nullable(NULL), quote_literal(4)
SELECT format('%s %s', 1)
SELECT hashtext(repeat('abcde', i) || i), hashtext(left('abcdefghijklmnopqrstuvwxyz', i)), hashtextextended(repeat('é', i), i * 4000000000) FROM generate_series(0, 26) i
SELECT string_to_array('a,,b,', ','), string_to_array('aé', NULL), string_to_array('a x', ' ', 'x'), string_to_array('', ','), array_remove(ARRAY[1, NULL, 2], NULL)
SELECT translate('école', 'éle', 'EL'), ascii('é'), chr(8364), to_hex(-1), initcap('éCOLE du-soir'), encode(repeat('x', 120)::bytea, 'base64'), decode('aGk=', 'base64')
SELECT convert_to('€é', 'WIN1252'), convert_from('\xe9', 'LATIN1')
SELECT convert_to('€', 'LATIN1')
SELECT 'ÉCOLE' ILIKE 'école', upper('müller ß ǆ'), lower('İΣ'), 'É' ~* 'é', 'é' ~ '^\w$', 'é' ~ '[[:upper:]]'
SELECT lower(string_agg(w, ',' ORDER BY w COLLATE "C")), lower(string_agg(w COLLATE "C", ',' ORDER BY w)) FROM (VALUES ('É')) v (w)
SELECT lower(first_value(w) OVER (ORDER BY w COLLATE "C")), lower(min(w) OVER (PARTITION BY w COLLATE "C")) FROM (VALUES ('É')) v (w)
SELECT lower(CASE w COLLATE "C" WHEN 'x' THEN w ELSE w END), lower(CASE w WHEN 'x' COLLATE "C" THEN w ELSE w END) FROM (VALUES ('É')) v (w)
SELECT lower(mode() WITHIN GROUP (ORDER BY w COLLATE "C")) FROM (VALUES ('É')) v (w)
SELECT upper('é' COLLATE "C"), upper('é'), lower('É' || 'È' COLLATE "POSIX"), 'É' ILIKE 'é' COLLATE "C", 'É' COLLATE "C" ILIKE upper('é'), 'é' COLLATE "C" ~ '\w', upper(left('éé', length('a' COLLATE "C"))), upper('é' COLLATE "C" COLLATE "default")
SELECT regexp_replace('a1b22', '\d+', '<\&>', 'g'), regexp_replace('abc', 'x*', '-', 'g'), regexp_replace('Ab', '(a)(x)?', '\2\1\\', 'i'), substring('foobar' from 'o+(b.)'), substring('ab' from 'a|ab')
SELECT regexp_match('a=1', '(\w)=(\d)(x)?'), regexp_match('a', 'b'), regexp_split_to_array(' a  b', '\s+'), regexp_split_to_array('abc', ''), substring('<a><b>' from '<.*?>')
SELECT 'abc' SIMILAR TO '%(b|d)%', 'abc' NOT SIMILAR TO 'a', 'a.c' SIMILAR TO 'a.[a-c]', 'a%' SIMILAR TO 'a!%' ESCAPE '!'
-- Where features meet.
CREATE TABLE met AS SELECT n, n::float8 AS f FROM generate_series(1, 3) n
SELECT x.n FROM met x FULL JOIN met y ON x.ctid = y.ctid -- 0A000
SELECT DISTINCT ON (n) n, generate_series(1, 2) FROM met -- 0A000
SELECT count(*) OVER (ORDER BY f RANGE 'Infinity' PRECEDING) FROM met -- 0A000
SET timezone = 'UTC'
PREPARE new_year AS SELECT '2020-01-01 00:00'::timestamptz
SET timezone = 'Asia/Tokyo'
EXECUTE new_year
