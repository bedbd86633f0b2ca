-- A lookup through a unique index on random text.
\set account random(0, :ids - 1)
SELECT id AS found FROM account WHERE number = md5(:account::text) \gset
\set ok CASE WHEN :found = :account THEN 1 ELSE :WRONG_account_for_the_number END
