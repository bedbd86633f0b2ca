CREATE TABLE m (id int PRIMARY KEY, g int, i int, b bigint, n numeric, f float8, r real, d interval, t text)
INSERT INTO m SELECT k, k % 7, nullif(k * k % 101, 4), k::bigint * k * k * 1000003, (k * 37 % 1009) / 8.0 - 50, 1e9 + k % 13 / 7.0, k / 3.0, k % 40 * interval '1 day 3 hours', 'v' || k * k % 11 FROM generate_series(1, 300) k
SELECT g, variance(i), var_pop(b), var_samp(n), stddev(i), stddev_pop(n), stddev_samp(b), stddev(i::smallint) FROM m GROUP BY g
SELECT variance(f), var_pop(f), stddev(f), stddev_pop(r) FROM m
SELECT id, stddev(n), stddev_pop(n), var_pop(f), variance(f) FROM m WHERE id < 3 GROUP BY id
SELECT stddev(n), var_pop(f) FROM m WHERE false
SELECT stddev(DISTINCT g), variance(n) FILTER (WHERE g = 1), stddev(5.50), stddev(n * 1e40), stddev(n / 1e30) FROM m
SELECT id, stddev(n) OVER w, var_pop(i) OVER w, stddev(f) OVER (ORDER BY id) FROM m WINDOW w AS (ORDER BY id ROWS 5 PRECEDING) ORDER BY id
SELECT var_pop(x) FROM (VALUES ('infinity'::float8)) v(x)
SELECT stddev(x) FROM (VALUES (1::float8), ('infinity'), (2)) v(x)
SELECT stddev(x) FROM (VALUES (1e300::float8), (-1e300)) v(x)
SELECT stddev(t) FROM m
SELECT stddev(d) FROM m

SELECT g, percentile_cont(0.5) WITHIN GROUP (ORDER BY i), percentile_cont(0.99) WITHIN GROUP (ORDER BY n DESC), percentile_disc(0.25) WITHIN GROUP (ORDER BY t), mode() WITHIN GROUP (ORDER BY t) FROM m GROUP BY g ORDER BY g
SELECT percentile_cont(0.37) WITHIN GROUP (ORDER BY d), percentile_disc(0) WITHIN GROUP (ORDER BY d), percentile_disc(1) WITHIN GROUP (ORDER BY i), mode() WITHIN GROUP (ORDER BY g DESC) FROM m WHERE id < 30
SELECT percentile_cont(ARRAY[0, 0.1, NULL, 1]) WITHIN GROUP (ORDER BY f), percentile_disc(ARRAY[0.9, 0.5]) WITHIN GROUP (ORDER BY n) FILTER (WHERE g > 2) FROM m
SELECT percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY i), percentile_disc(0.5) WITHIN GROUP (ORDER BY NULL::int) FROM m
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY i), mode() WITHIN GROUP (ORDER BY i) FROM m WHERE false
SELECT g FROM m GROUP BY g HAVING percentile_cont(0.5) WITHIN GROUP (ORDER BY i) > 48 ORDER BY g
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY i) FROM m
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY t) FROM m
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY i, n) FROM m
SELECT percentile_cont(0.5, f) FROM m
SELECT sum() WITHIN GROUP (ORDER BY i) FROM m
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY i) OVER () FROM m
SELECT percentile_cont(g / 10.0) WITHIN GROUP (ORDER BY i) FROM m GROUP BY g -- 0A000
SELECT rank(3) WITHIN GROUP (ORDER BY i) FROM m -- 0A000

SELECT regexp_matches('INV-12, inv-7, INV-', '(INV)-(\d+)?', 'gi')
SELECT id, regexp_matches(t, '[45]') FROM m WHERE id < 20
SELECT x[1], n FROM regexp_matches('École élan', 'é\w', 'gi') WITH ORDINALITY v(x, n)
SELECT (regexp_matches('abc', 'x*', 'g'))[1]
SELECT regexp_matches(NULL, 'a')
