# A long error was cut in the middle of a character

**Found by:** An independent test of drivers.

**How it showed:** asyncpg raised `UnicodeDecodeError`, and the SQLSTATE was lost.

**Cause:** A field of an error was cut at 8 KiB, whatever lay there.

**Fix:** The cut goes back to the start of the character.

**Test:** `test_a_long_error_ends_with_a_whole_character` in `test/differential/test_values.py`.
