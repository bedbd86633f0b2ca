# A primary that crawled could stay for an hour if its standby had crawled too

## How it showed
Found by an independent test of [slow machines](../slow-machines.md).

## Cause
A node that had handed over declined trials, four times as long after each relapse within an hour. That is meant for slowness that follows the lead, but it counted every handover.

## Fix
A minute of leading well shows that the lead is not the cause, and clears the count. Only the third handover without such a minute begins the rests.

## Tests
`test_it_is_replaced_by_a_standby_that_has_crawled_and_recovered` and `CrawlPolicy.ANodeThatLeadsWell*`.

## Cost
Slowness that follows the lead moves it four more times before the rests begin.
