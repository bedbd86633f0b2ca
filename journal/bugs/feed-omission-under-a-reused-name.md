# A reused name of a publication hid a write

## How it showed

An independent test of earlier fixes found it. While a writer of an unpublished table was open, a publication was dropped and a slot made. After the commit, the publication was made anew with that table. The slot got neither the row nor an error.

## Cause

The omission's description listed the former publication as one that left the table out, and the reader goes by names.

## Fix

A transaction that learns of the drop strikes the name from the descriptions of its omissions. Marking it as a gap would also stop consumers that do not ask for the table.

## Tests

`test/operations/test_omission_under_a_reused_name.py`.

## Cost

None, unless publications change during the transaction.
