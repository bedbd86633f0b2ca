# What the fixes to stored rows and cascades left open

An independent test of those fixes found these. None has had an attempt. Each is an expected failure in `test/differential/test_stored_rows_and_dumps.py`, beside a control that passes.

| Name | How it shows | Brought by a fix? |
|---|---|---|
| a retyped DEFAULT NULL | A domain's column is retyped and retyped back, and then takes the domain's default | Yes |
| dumps of stored rows | A NULL field is printed as `NULL::unknown`, or breaks a NOT NULL domain. A check casts to its own table's type | The last, and padded rows reach the others |
| a change under a stored ROW | ADD COLUMN breaks a view with a ROW, or a row literal. Other changes get `0A000` where they gave wrong data | No |
| an index on a function that calls an overload | Its keys use the built-in function, which can fail for a valid row | The index was refused before |
