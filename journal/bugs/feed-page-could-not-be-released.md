# A damaged page of the feed could not be released, and a new slot then stopped writes

## How it showed

An independent test of the operator's tools found it. `release-page` answered that no table has the page's tree. Once the lost slot was made anew, writes to published tables failed with `XX001`.

## Cause

Repairs knew only the trees of tables, and a new slot went on in the damaged segment.

## Fix

`release-page` gives up the segments up to the damaged one, and loses the slots that need them. A primary that meets the damage as it starts begins a new segment by itself, and empties the old one.

## Tests

`test_a_damaged_page_of_the_feed_is_released_at_the_price_of_its_slots` in `test/operations/test_lost_slots.py`.

## Cost

None.
