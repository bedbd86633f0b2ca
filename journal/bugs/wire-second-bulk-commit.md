# A second bulk commit disconnected a listener that had read everything

## How it showed

An independent test of earlier fixes found it. A bystander in a transaction had one unread notification. Another listener heard one commit of 21 MB, and was disconnected by the next.

## Cause

The first commit stayed in the queue behind the unread entry, and kept its exemption from the bound (NO4).

## Fix

An entry gives up its payload once all have read it, and a commit gets the exemption if it is larger than what is unread of the exempt one.

## Tests

`test/clients/test_second_bulk_commit.py`.

## Cost

None.
