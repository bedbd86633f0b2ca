-- The books at one moment, while transfers go on. The scans end in the leaves that have been added since.
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
SELECT sum(id * (balance - :opening)) AS held FROM account \gset
SELECT sum((target - source) * amount) AS moved, count(*) FILTER (WHERE posted_at > now() - interval '5 s') AS by_key FROM transfer \gset
SELECT count(*) AS by_time FROM transfer WHERE posted_at > now() - interval '5 s' \gset
COMMIT;
\set ok CASE WHEN :held = :moved THEN 1 ELSE :WRONG_accounts_differ_from_transfers END
\set ok CASE WHEN :by_key = :by_time THEN 1 ELSE :WRONG_the_index_on_time_differs_from_its_table END
