# A stored value stopped a binary consumer for good

## How it showed

An independent test of earlier fixes found it. JSON of over 1,000 levels ended the stream with `54001`, and the least interval with `22007`.

## Cause

The sender parses the stored text to convert it, and functions can make values that the parser refuses.

## Fix

Such a value is sent as text, which the protocol allows for each value.

## Tests

`test_a_value_that_cannot_be_converted_reaches_a_binary_consumer`.

## Cost

None.
