-- The ids themselves differ between the servers, so only what follows from them is compared.
SELECT '7'::xid8, ' 12'::xid8 < '9', '{3,4}'::xid8[], '5'::xid8::text, '9223372036854775807'::xid8
SELECT '7'::xid8 + 1
SELECT '7'::xid8::bigint
SELECT min(id), max(id), count(DISTINCT id) FROM (VALUES ('10'::xid8), ('9'), ('10')) given (id)
SELECT '12:20:13,15,15,18'::pg_snapshot, '12:12:'::txid_snapshot, '12:20:13,'::pg_snapshot
SELECT '31:12:'::pg_snapshot
SELECT '0:1:'::pg_snapshot
SELECT '12:13:0'::pg_snapshot
SELECT '12:16:14,13'::txid_snapshot
SELECT '12:16:16'::txid_snapshot
SELECT '12:16'::txid_snapshot
SELECT '1:2:'::pg_snapshot = '1:2:'
SELECT pg_snapshot_xmin(s), pg_snapshot_xmax(s), pg_snapshot_xip(s) FROM CAST('12:20:13,15' AS pg_snapshot) s
SELECT txid_snapshot_xmin('12:20:13'), txid_snapshot_xmax('12:20:13'), * FROM txid_snapshot_xip('12:20:13,19')
SELECT n, txid_visible_in_snapshot(n, '12:16:13,15'), pg_visible_in_snapshot(n::text::xid8, '12:16:12') FROM generate_series(10, 17) n
SELECT txid_current_if_assigned(), pg_current_xact_id_if_assigned()
SELECT txid_status(0), txid_status(1), pg_xact_status('2')
SELECT txid_status(txid_current() + 1000000)
CREATE TABLE event (n int, writer xid8 DEFAULT pg_current_xact_id(), old bigint DEFAULT txid_current(), seen pg_snapshot DEFAULT pg_current_snapshot())
CREATE INDEX ON event (writer)
CREATE INDEX ON event (seen)
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'event'::regclass
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM event
SAVEPOINT s; SELECT set_config('my.first', txid_current()::text, false) IS NULL
ROLLBACK TO s; INSERT INTO event (n) VALUES (1), (2) RETURNING writer::text = old::text, pg_xact_status(writer), pg_visible_in_snapshot(writer, seen)
SELECT count(DISTINCT writer), bool_and(old = txid_current_if_assigned()) FROM event
COMMIT
SELECT pg_xact_status(writer), pg_visible_in_snapshot(writer, pg_current_snapshot()), writer < pg_current_xact_id() FROM event
BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; SELECT set_config('my.reader', txid_current()::text, false) IS NULL; COMMIT
SELECT txid_status(current_setting('my.reader')::bigint)
