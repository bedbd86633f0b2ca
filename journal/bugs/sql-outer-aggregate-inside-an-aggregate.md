# An outer query's aggregate inside another aggregate gave a number

`SELECT sum((SELECT max(a.id))) FROM a` answered 10, where PostgreSQL says that aggregates cannot be nested. A comparison of about 240 handwritten statements with PostgreSQL 15 found it.

The inner aggregate has only columns of the outer query, so it was moved there. The check for nesting looks only within one query's text. So both became aggregates of one query, and `sum` read the result of `max` while that was still being computed.

A subquery inside an aggregate now hands no aggregate outward, and the statement gets `0A000`. `Select.MistakesGetPostgresCodesAndMissingFeaturesGet0A000` has two such statements.
