-- Two full scans at one moment.
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
SELECT sum(:opening - balance) AS debited FROM wallet \gset
SELECT sum(amount) AS paid FROM payment \gset
COMMIT;
\set ok CASE WHEN :debited = :paid THEN 1 ELSE :WRONG_wallets_differ_from_payments END
