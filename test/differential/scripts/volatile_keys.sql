-- What repeats a volatile key has that key's value. Two outputs that are both keys stay two.
CREATE TABLE t (id serial)
SELECT nextval('t_id_seq'), nextval('t_id_seq') FROM generate_series(1, 3) ORDER BY 2 DESC
SELECT nextval('t_id_seq') + 100 FROM generate_series(1, 3) ORDER BY nextval('t_id_seq') DESC
SELECT nextval('t_id_seq'), nextval('t_id_seq'), nextval('t_id_seq') FROM generate_series(1, 3) ORDER BY 2, 1
SELECT nextval('t_id_seq'), nextval('t_id_seq') FROM generate_series(1, 3) n ORDER BY n DESC
SELECT nextval('t_id_seq') % 2, count(*) FROM generate_series(1, 5) GROUP BY nextval('t_id_seq') % 2
SELECT nextval('t_id_seq'), nextval('t_id_seq') FROM generate_series(1, 3) GROUP BY 1, 1
SELECT nextval('t_id_seq'), nextval('t_id_seq'), nextval('t_id_seq') FROM generate_series(1, 3) GROUP BY 1, 2
SELECT nextval('t_id_seq'), nextval('t_id_seq') FROM generate_series(1, 3) GROUP BY nextval('t_id_seq'), 2
SELECT nextval('t_id_seq') + 100, row_number() OVER (ORDER BY nextval('t_id_seq') DESC), rank() OVER (ORDER BY nextval('t_id_seq')) FROM generate_series(1, 3) ORDER BY nextval('t_id_seq')
SELECT count(*) FILTER (WHERE nextval('t_id_seq') % 2 = 0), count(*) FILTER (WHERE nextval('t_id_seq') % 2 = 0) FROM generate_series(1, 4)
SELECT count(*) FILTER (WHERE nextval(pg_get_serial_sequence(a, b)) % n = z), count(*) FILTER (WHERE nextval(pg_get_serial_sequence(a, b)) % n = z) FROM (VALUES ('t', 'id', 2, 0)) v (a, b, n, z)
