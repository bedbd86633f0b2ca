# How long may a numeric be?

## The problem

A numeric was a coefficient of 128 bits and a scale, and a result with more than 38 digits failed with 22003. That sounds
roomy, but scales add up in a product and a quotient has at least 16 digits. So a day's interest,
`round(1000.00 * (0.05/12) * (1.0/30), 2)`, failed, and so did 200 times 1 in `numeric(38,18)`.

## Three forms

A coefficient of 64 bits still lies in the value itself, and one of up to 38 digits is still 16 bytes. A longer one is its
sign and its digits as text. The range is now PostgreSQL's: 131,072 digits before the point and 16,383 after it.

We chose text over binary limbs because printing, parsing, rounding on input and making a key are then simple passes, and
because the stored form depends on no library. The price is a conversion for each step of arithmetic, and one byte for
each digit. Long numbers are mostly steps on the way to a rounded one, so neither matters to a ledger.

GMP does the arithmetic. Boost's `cpp_int`, which served for wide steps before, converts to and from decimal in quadratic
time, and a client may send 131,072 digits. We did not measure the two against each other. GMP cannot be interrupted, so
a statement gives way before each step on more than 4,000 digits.

## Keys had to change

A key was 19 bytes, with the first 38 digits in 16 of them. We looked for an extension that would keep old indexes
valid, and there is none: two neighbouring numbers of 38 digits have neighbouring keys, so a longer number between them
would have the smaller key as its prefix, and whatever column follows would then decide the order. Keys are now of
variable length, which takes 8 bytes for 1234.56. A table with a numeric in an index has catalog format 2, and a program
refuses such a table in the other format rather than misread it. Other tables, and all rows, are as they were.

## Small values are no slower

`sql_bench`, before and after this change and the [descriptors](type-descriptors.md) together. Each figure is CPU time on
a busy machine, the least and the median of 15 runs, with both programs running at once. The differences are within the noise.

| Benchmark | Least, before | Least, after | Median, before | Median, after |
|---|---|---|---|---|
| `pay/prepared`, µs | 5.27 | 5.12 | 7.83 | 7.75 |
| `pay/text`, µs | 6.89 | 6.62 | 10.36 | 10.27 |
| `read/prepared`, µs | 0.95 | 0.99 | 1.26 | 1.33 |
| `report/numerics`, ms | 40.4 | 36.9 | 44.8 | 44.5 |
| `report/group_by_numeric`, ms | 42.1 | 37.4 | 54.8 | 50.0 |

## What comparing with PostgreSQL found

`test/differential/test_numerics.py` compares 4,000 computations on lengths around each limit, and the edges of the range.
Its first run found one mistake: a number that rounds to zero at a place beyond the range, as in `round(1e50, -200000)`,
was reported as an overflow.

NaN, the infinities and a negative scale in a column's type are still refused with 0A000.
