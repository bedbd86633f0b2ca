-- json keeps its text, and jsonb has one form.
CREATE TABLE d (id int PRIMARY KEY, j json, b jsonb NOT NULL DEFAULT '{}'::jsonb CHECK (jsonb_typeof(b) <> 'null'))
INSERT INTO d VALUES (1, ' {"b": 1,  "a":[1, 2.50, {"x": null}], "b": "\u00e9\n"} ', ' {"bb": 1e2, "a":[1, 2.50, {"x": null}], "c": 1, "c": "\u00e9\n"} ')
INSERT INTO d (id) VALUES (2) RETURNING *
INSERT INTO d VALUES (3, '[]', 'null')
INSERT INTO d VALUES (3, '{"a"}', '1')
INSERT INTO d VALUES (3, '"\u0000"', '"\u0000"')
INSERT INTO d VALUES (3, '"\ud83d\ude00"', '[-0, -0.0, 1E-3, 123456789012345678901234567890, 1e400, "\ud83d\ude00\u001f/"]') RETURNING *
SELECT '01'::json
SELECT ''::jsonb
SELECT '1 2'::jsonb
SELECT *, j->'b', j->>'b', j->'a'->2, j#>>'{a,-2}', b->>'c', b['a'][1], b['c'], b#>'{a,2,x}', b#>>'{a,2,x}' FROM d
SELECT id FROM d WHERE b @> '{"a": [2.5]}' AND b ? 'c' AND b ?| ARRAY['z', 'c'] AND b ?& '{a,bb}'
SELECT j = j FROM d
SELECT DISTINCT j FROM d
CREATE INDEX ON d (j)
CREATE INDEX ON d (b)
SELECT id FROM d WHERE b = '{}'
SELECT id FROM d WHERE b > '[]' ORDER BY b DESC
UPDATE d SET b = jsonb_set(b, '{n}', to_jsonb(coalesce((b->'bb')::int, 0) + 1)) || '{"z": true}' WHERE id < 3 RETURNING b
SELECT ('"1"'::jsonb)::int
SELECT '1.5'::jsonb::int, '1.5'::jsonb::numeric, '1.5'::jsonb::float8, 'true'::jsonb::bool, j::jsonb, b::json, b::text FROM d
SELECT to_json(d), to_jsonb(d.*), row_to_json(d) FROM d
SELECT json_agg(d ORDER BY id), jsonb_agg(d ORDER BY id DESC), json_agg(j ORDER BY id), json_agg(ARRAY[id] ORDER BY id) FROM d
SELECT json_object_agg(id, b ORDER BY id), jsonb_object_agg(id % 2, id ORDER BY id), jsonb_agg(DISTINCT id / 2), json_agg(id) FILTER (WHERE false) FROM d
SELECT (SELECT json_agg(t) FROM (SELECT id AS "a b", NULL AS n FROM d WHERE id = 1) t)
SELECT json_agg(e) FROM d LEFT JOIN d e ON false
SELECT json_build_object('a', 1, 2, ARRAY[1.0, NULL], 'c', NULL, true, 'x"y'), jsonb_build_object('b', 1, 'a', '{"k":1}'::json), json_build_object(), json_build_array(), json_build_array(1, 'a', NULL)
SELECT json_build_object('a')
SELECT jsonb_build_object(NULL, 1)
SET timezone = 'Asia/Kolkata'
SELECT jsonb_build_array('2020-01-02 03:04:05.6'::timestamptz, '2020-01-02 03:04'::timestamp, '2020-01-02'::date, 'infinity'::timestamp, '1 day'::interval, 'NaN'::float8, 1e20::float8, '\x01'::bytea, '03:04'::time)
SET timezone = 'UTC'
SELECT to_json('2020-01-02 03:04:05'::timestamptz), to_json('0010-01-02 03:04:05 BC'::timestamptz), to_jsonb(NULL::int), array_to_json(ARRAY['a', NULL])
SELECT to_json('a')
SELECT e, value, e->'x' FROM d, jsonb_array_elements(b->'a') e
SELECT * FROM json_array_elements_text('[1, "a", null, [2,  3]]') WITH ORDINALITY
SELECT * FROM d, jsonb_each(b) WHERE id < 3
SELECT key, value FROM json_each_text('{"a": 1, "a": null, "b": "c"}')
SELECT jsonb_object_keys(b), jsonb_array_elements('[1, 2]') FROM d WHERE id = 1
SELECT jsonb_each('{"a": "b c"}')
SELECT jsonb_array_elements('{}')
SELECT * FROM jsonb_array_elements(NULL)
SELECT count(*) FROM jsonb_array_elements((SELECT jsonb_agg(n) FROM generate_series(1, 100000) n))
SELECT jsonb_extract_path_text(b, 'a', '1'), json_extract_path(j, 'a'), jsonb_pretty(b) FROM d WHERE id = 1
SELECT (repeat('[', 900) || repeat(']', 900))::jsonb @> '[[[]]]'
SELECT (repeat('[', 1000000) || repeat(']', 1000000))::jsonb
SELECT jsonb_path_query(b, '$') FROM d -- 0A000
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'd'::regclass
ALTER TABLE d ALTER j TYPE jsonb
ALTER TABLE d ALTER j TYPE text
SELECT * FROM d
