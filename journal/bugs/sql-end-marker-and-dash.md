# COPY dropped a last CSV row of `\.`, and a date with a fourth field was accepted

## How it showed

A CSV file whose last line was `\.`, without a newline, lost that row. `'2020-01-01-05'` was read as a day and a zone. PostgreSQL
takes the first as a value, and refuses the second.

## Cause

The end marker was recognized without its line's end, and a zone directly after the day.

## Fix

In CSV the marker needs its newline. A dash directly after the day is `22007`.

## Tests

`CopyCsv.ALastLineThatOnlyLooksLikeTheEndMarkerIsNotDropped`, and the end of `test/differential/scripts/evaluation.sql`.

## Cost

None known.
