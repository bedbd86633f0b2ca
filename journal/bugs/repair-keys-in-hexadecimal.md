# Rows in doubt were named in hexadecimal for many types of primary key

## How it showed

An independent test of the operator's tools got "the rows from the stored key 020040030c1c" for numeric, char(n), floats and others.

## Cause

A key of such a type does not hold its whole value, which the row keeps too. A leaf's fence has no row.

## Fix

Such a bound is named by the nearest sound row outside the range, which works for every type without a decoder for each.

## What is left

A long row that cannot be read, and a bound without a readable neighbour, are still named by their stored key.

## Tests

`Repairs.RowsInDoubtAreNamedAlsoIfTheirKeyCannotBeDecoded`.

## Cost

None.
