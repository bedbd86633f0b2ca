# `replace-storage` answered with an old order, and said that a voter's directory may be deleted

## How it showed

A script rotated three keepers through a spare machine. On its second run each command returned at once with success, and
the script deleted all three voters' directories.

## Cause

A command may be repeated, so an order that was done and asked the same was taken for the answer, although a later order
had brought its node back. `abort` of an old order, and a command that had been suspended while watching, had the same
flaw: they told every database node that the order's node had left, and with `--dir` stopped it.

## Fix

OB5 in `order_book.h`. An order that has ended is overtaken by any later one that names one of its nodes or addresses. It
then answers no repetition, and the commands act on nothing in it. Nor does it answer one while another node has the
address of the one that it removed, since a page store joins without an order.

## Tests

`test/log/test_reused_node_name.py`, `test/operations/test_orders.py`, and `Orders.OneThatHasEndedSaysWhichLaterOneWasAboutItsNode`.

## Cost

None known. The answer to an order has one more field.
