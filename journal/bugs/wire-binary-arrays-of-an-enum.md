# Binary COPY refused another database's array of an enum

## How it showed

An independent test of the wire protocol found it. A file from PostgreSQL got `42804`.

## Cause

The array had to name its element's own OID, which for a user's type differs between databases.

## Fix

As in PostgreSQL, only two built-in OIDs are compared.

## Tests

`test_binary_copy_moves_an_array_of_an_enum` in `test/clients/test_dump.py`.

## Cost

None.
