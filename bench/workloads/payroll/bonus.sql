-- 20 to 200 payments to people who lie far apart, by a function that loops over them.
\set company random(0, (:ids - 1) / 500)
\set id random(5, 4000000000000000000)
\set staff random(20, 200)
\set stride :ids / :staff
\set first random(0, :stride - 1)
\set last :first + (:staff - 1) * :stride
SELECT pay_bonuses(:company, :id, ARRAY(SELECT generate_series(:first::bigint, :last::bigint, :stride::bigint)));
